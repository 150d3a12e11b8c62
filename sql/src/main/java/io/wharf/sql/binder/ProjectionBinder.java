package io.wharf.sql.binder;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.ProjectionDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.parser.ColumnRenaming;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Symbol;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Binds the groups and measures of one new projection, and checks projections. */
final class ProjectionBinder {
    private final BindContext context;
    private final TableDefinition table;
    private final IndexDefinition index;
    private final List<Symbol> symbols;
    private final ExpressionBinder binder;
    private final Set<Integer> columnIds;

    /** {@code index} has the keys, the included columns and the predicate. */
    ProjectionBinder(BindContext context, TableDefinition table, IndexDefinition index) {
        this.context = context;
        this.table = table;
        this.index = index;
        symbols = context.createSymbols(table.getColumnTypes());
        binder = IndexBinder.createExpressionBinder(context, table, Field.referenceSymbols(symbols));
        columnIds = new LinkedHashSet<>(index.columnIds());
    }

    IndexDefinition bindOptions(SchemaSyntax.ProjectionOptions options) {
        List<List<IndexDefinition.Key>> groupings = options.groupings() == null
                ? listDefaultGroupings()
                : options.groupings().stream()
                        .map(grouping -> grouping.stream().map(this::bindValue).toList())
                        .toList();
        List<ProjectionDefinition.Measure> measures = options.measures() == null
                ? listDefaultMeasures()
                : options.measures().stream().map(this::bindMeasure).toList();
        requireAtMost("groups", groupings.size(), ProjectionDefinition.MAX_GROUPING_COUNT);
        requireAtMost("measures", measures.size(), ProjectionDefinition.MAX_MEASURE_COUNT);
        IndexDefinition unhashed =
                index.withProjection(new ProjectionDefinition(groupings, measures, 0), List.copyOf(columnIds));
        checkProjection(context, table, unhashed);
        return index.withProjection(
                new ProjectionDefinition(groupings, measures, hashExpressions(unhashed)), List.copyOf(columnIds));
    }

    private static void requireAtMost(String option, int count, int maxCount) {
        if (count > maxCount) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "parameter \"%s\" may have at most %d items, but has %d".formatted(option, maxCount, count));
        }
    }

    /** Each included column that has few values by its declaration: a boolean, an enum, or a text with a check of its own. */
    private List<List<IndexDefinition.Key>> listDefaultGroupings() {
        return streamIncludedColumns()
                .filter(column -> ProjectionColumns.isKeyType(column.type())
                        && (column.type().kind() == TypeKind.BOOLEAN
                                || column.type().getEnumId() != 0
                                || (column.type().getVectorKind() == VectorKind.BYTES && hasValueList(column))))
                .map(column -> List.of(IndexDefinition.Key.createValue(column.id(), null)))
                .limit(ProjectionDefinition.MAX_GROUPING_COUNT)
                .toList();
    }

    private boolean hasValueList(ColumnDefinition column) {
        return table.checks().stream()
                .filter(check -> check.columnIds().equals(List.of(column.id())))
                .map(check -> context.bindStoredText(
                        () -> binder.bindCondition(Parser.parseExpression(check.sql()), "CHECK")))
                .anyMatch(check -> check instanceof Expression.InList || check instanceof Expression.ArrayComparison);
    }

    /** The first and the last time, and the sum of each included integer or numeric column that is no identifier. */
    private List<ProjectionDefinition.Measure> listDefaultMeasures() {
        IndexDefinition.Key time = IndexDefinition.Key.createValue(
                index.keys().getLast().columnId(), index.keys().getLast().expressionSql());
        return Stream.concat(
                        Stream.of(
                                new ProjectionDefinition.Measure("count", null),
                                new ProjectionDefinition.Measure("min", time),
                                new ProjectionDefinition.Measure("max", time)),
                        streamIncludedColumns()
                                .filter(column -> ProjectionColumns.supportsMeasure("sum", column.type())
                                        && !isIdentifier(column))
                                .map(column -> new ProjectionDefinition.Measure(
                                        "sum", IndexDefinition.Key.createValue(column.id(), null))))
                .limit(ProjectionDefinition.MAX_MEASURE_COUNT)
                .toList();
    }

    private boolean isIdentifier(ColumnDefinition column) {
        return column.name().equals("id")
                || column.name().endsWith("_id")
                || table.primaryKey().contains(table.columns().indexOf(column))
                || table.foreignKeys().stream().anyMatch(key -> key.columnIds().contains(column.id()));
    }

    private Stream<ColumnDefinition> streamIncludedColumns() {
        return index.includedColumnIds().stream()
                .distinct()
                .filter(id -> index.keys().stream().noneMatch(key -> key.columnId() == id))
                .map(table::getColumnById);
    }

    private ProjectionDefinition.Measure bindMeasure(SchemaSyntax.ProjectionMeasure measure) {
        IndexDefinition.Key argument = measure.argument() == null ? null : bindValue(measure.argument());
        boolean sumsIntervals = measure.argument() != null
                && (measure.function().equals("sum") || measure.function().equals("avg"))
                && binder.bindTyped(measure.argument().expression()).type().kind() == TypeKind.INTERVAL;
        String filterSql = null;
        if (measure.filter() != null) {
            context.getZonedLiterals().startRecording();
            filterSql = recordExpression(
                    measure.filter(), binder.bindCondition(measure.filter().expression(), "FILTER"));
        }
        return new ProjectionDefinition.Measure(measure.function(), argument, filterSql, sumsIntervals);
    }

    private IndexDefinition.Key bindValue(SchemaSyntax.SourceExpression source) {
        context.getZonedLiterals().startRecording();
        Expression expression = binder.bindTyped(source.expression());
        String sql = recordExpression(source, expression);
        return expression instanceof Expression.Column(Symbol symbol)
                ? IndexDefinition.Key.createValue(getColumnId(symbol), null)
                : IndexDefinition.Key.createValue(0, sql);
    }

    /** Adds the columns of {@code expression} to the projection's input, and returns the text to store. */
    private String recordExpression(SchemaSyntax.SourceExpression source, Expression expression) {
        IndexBinder.checkExpression(expression);
        Expressions.getReferencedSymbols(expression).forEach(symbol -> columnIds.add(getColumnId(symbol)));
        return ColumnRenaming.removeQualifier(
                context.getZonedLiterals().finishRecording(source.sql(), source.sqlOffset()), table.name());
    }

    private int getColumnId(Symbol symbol) {
        return table.columns().get(symbols.indexOf(symbol)).id();
    }

    /** Each column is named by its position in the projection's input, which neither a rename nor a copy of the table changes. */
    private long hashExpressions(IndexDefinition projection) {
        List<String> names = new ArrayList<>();
        projection.columnIds().forEach(id -> names.add(table.getColumnById(id).name()));
        Hasher hasher = Hashing.sha256().newHasher();
        ProjectionColumns columns = new ProjectionColumns(table, projection);
        columns.describeEntries(columns.listValues().size()).streamTexts().forEach(sql -> {
            String text = sql;
            for (int position = 0; position < names.size(); position++) {
                text = ColumnRenaming.renameColumn(text, names.get(position), "\u0001" + position);
            }
            hasher.putInt(text.length()).putString(text, StandardCharsets.UTF_8);
        });
        return hasher.hash().asLong();
    }

    /** Throws unless each projection of {@code table} can be stored. */
    static void checkProjections(BindContext context, TableDefinition table) {
        table.indexes().stream()
                .filter(index -> index.projection() != null)
                .forEach(index -> checkProjection(context, table, index));
    }

    private static void checkProjection(BindContext context, TableDefinition table, IndexDefinition index) {
        ProjectionColumns columns = new ProjectionColumns(table, index);
        IndexDefinition entries = columns.describeEntries(columns.listValues().size());
        List<Symbol> symbols = context.createSymbols(table.getColumnTypes());
        BoundIndex bound = BoundIndex.tryBindIndex(table, entries, symbols).orElse(null);
        if (bound == null) {
            // An error of the text itself is more specific.
            var _ = BoundIndex.bindIndex(context, table, entries, Field.referenceSymbols(symbols));
            throw WharfException.createUnsupported(
                    "a SQL function, a cast to a user-defined type or the order of an enum in a projection");
        }
        columns.findTypeError(bound.keys().stream().map(Expression::type).toList())
                .ifPresent(error -> {
                    throw error;
                });
        Stream.concat(bound.keys().stream(), Stream.of(bound.predicate()))
                .forEach(expression -> Expressions.forEachNode(expression, ProjectionBinder::requireJavaForm));
        if (!Stream.concat(bound.keys().stream().limit(index.keys().size()), Stream.of(bound.predicate()))
                .allMatch(Fallibility::isLeakproof)) {
            throw new WharfException(
                            SqlState.INVALID_OBJECT_DEFINITION,
                            "the keys and the predicate of a projection must not be able to raise an error")
                    .withHint("Store the value in a generated column, and use that.");
        }
    }

    private static void requireJavaForm(Expression node) {
        String feature = switch (node) {
            case Expression.Call call
            when call.function().implementation() == null ->
                "function " + call.function().name();
            case Expression.Comparison comparison
            when comparison.left().type().kind() == TypeKind.JSONB
                    || comparison.left().type().kind() == TypeKind.ARRAY ->
                "a comparison of type " + comparison.left().type();
            case Expression.InList list
            when list.items().stream()
                    .anyMatch(item -> !Expressions.getReferencedSymbols(item).isEmpty()) ->
                "IN with a column in its list";
            case Expression.ArrayComparison comparison
            when !Expressions.getReferencedSymbols(comparison.array()).isEmpty() -> "ANY or ALL of a column";
            default -> null;
        };
        if (feature != null) {
            throw WharfException.createUnsupported(feature + " in a projection");
        }
    }
}
