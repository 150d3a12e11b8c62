package io.wharf.executor.local.scan;

import com.google.common.primitives.Bytes;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.binder.IndexZones;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexReader;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How one stored index can narrow one scan. One instance serves all executions. */
final class IndexAccess {
    /** Further fields are not searched once the combinations of values would exceed this. */
    private static final int MAX_PREFIX_COUNT = 10_000;

    /** The fields that follow some earlier ones in the searched keys. */
    private record FieldValues(int fieldCount, List<byte[]> alternatives) {}

    private final Plan.TableScan scan;
    private final List<Expression> conditions;
    private final IndexLayout layout;
    private final BoundIndex index;
    private final Predicate<ZoneId> sessionZoneTest;

    /** The key columns. An expression is a column with a negative id. */
    private final List<ColumnDefinition> keyColumns = new ArrayList<>();

    /** The conditions on the expressions, in terms of their columns. */
    private final ScanFilter expressionFilter;

    /** The parameter values for which {@link #expressionFilter} holds. */
    private final ConstantMatches constantMatches = new ConstantMatches();

    private IndexAccess(Plan.TableScan scan, List<Expression> conditions, IndexLayout layout, BoundIndex index) {
        this.scan = scan;
        this.conditions = conditions;
        this.layout = layout;
        this.index = index;
        this.sessionZoneTest = IndexZones.createMatchTest(index);
        List<ColumnDefinition> columns = new ArrayList<>(scan.table().columns());
        List<Symbol> symbols = new ArrayList<>(scan.columns());
        Map<Expression, Expression> replacements = new HashMap<>();
        for (Expression key : index.keys()) {
            if (key instanceof Expression.Column(Symbol symbol)) {
                keyColumns.add(Objects.requireNonNull(ScanColumns.findColumn(scan, symbol)));
            } else {
                // Neither a table nor a plan has a negative id.
                columns.add(new ColumnDefinition(-columns.size(), "", key.type(), false));
                symbols.add(new Symbol(Integer.MIN_VALUE + symbols.size(), key.type()));
                keyColumns.add(columns.getLast());
                replacements.putIfAbsent(key, new Expression.Column(symbols.getLast()));
            }
        }
        expressionFilter = ScanFilter.analyzeConditions(
                new Plan.TableScan(new TableDefinition(0, "", "", columns, List.of(), 0), symbols, scan.rowAddress()),
                replacements.isEmpty()
                        ? List.of()
                        : conditions.stream()
                                .flatMap(condition -> Stream.of(replaceKeys(condition, replacements))
                                        .filter(replaced -> !replaced.equals(condition)))
                                .toList());
    }

    private Expression replaceKeys(Expression expression, Map<Expression, Expression> columnsByKey) {
        for (Map.Entry<Expression, Expression> key : columnsByKey.entrySet()) {
            if (constantMatches.tryMatch(expression, key.getKey())) {
                return key.getValue();
            }
        }
        return Expressions.mapOperands(expression, operand -> replaceKeys(operand, columnsByKey));
    }

    static List<IndexAccess> listAccesses(Plan.TableScan scan, List<Expression> conditions) {
        return IndexLayout.listLayouts(scan.table()).stream()
                .filter(IndexLayout::isStorable)
                .flatMap(layout -> BoundIndex.tryBindIndex(scan.table(), layout.getDefinition(), scan.columns())
                        .map(index -> new IndexAccess(scan, conditions, layout, index))
                        .stream())
                .toList();
    }

    /** Returns whether the index may narrow the scan in a way that the structures of single columns cannot. */
    boolean narrowsByExpression() {
        return !expressionFilter.ranges().isEmpty()
                || !expressionFilter.probes().isEmpty()
                || (isPartial()
                        && Expressions.splitConjuncts(index.predicate()).stream()
                                .allMatch(conjunct -> conditions.stream()
                                        .anyMatch(condition -> new ConstantMatches().tryMatch(condition, conjunct))));
    }

    /** Returns whether one of {@code probes} lists the values of the first key. */
    boolean hasEquality(List<IndexProbe> probes) {
        for (IndexProbe probe : probes) {
            if (probe instanceof IndexProbe.Keys keys
                    && keys.filter().columns().getFirst().id()
                            == keyColumns.getFirst().id()) {
                return !isPartial();
            }
        }
        return false;
    }

    String getIndexName() {
        return layout.getDefinition().name();
    }

    private boolean isPartial() {
        return !index.predicate().equals(Expressions.TRUE);
    }

    /** Returns the index of the field from which {@code column} can be restored, or -1. */
    int findField(ColumnDefinition column) {
        if (keyColumns.contains(column)) {
            return KeyFields.isDecodable(column.type()) ? keyColumns.indexOf(column) : -1;
        }
        int includedIndex = layout.listIncludedColumns().indexOf(column);
        return includedIndex < 0 ? -1 : keyColumns.size() + includedIndex;
    }

    /** Returns null if the index has no runs, or may lack rows that the scan needs. */
    @Nullable
    IndexSearch bindSearch(ScanBounds columnBounds, Execution execution) {
        IndexReader reader = IndexReader.tryOpenIndex(
                execution.getContext().snapshot(), scan.table().id(), layout.getId());
        if (reader == null
                || !sessionZoneTest.test(execution.getContext().session().getTimeZone())
                || !new PredicateProver(scan, conditions, columnBounds, execution).isImplied(index.predicate())) {
            return null;
        }
        ScanBounds bounds = addExpressionBounds(columnBounds, execution);
        List<byte[]> prefixes = List.<byte[]>of(new byte[0]);
        int fieldCount = 0;
        while (fieldCount < keyColumns.size()) {
            FieldValues values = findValues(fieldCount, bounds);
            if (values == null
                    || (fieldCount > 0
                            && values.alternatives.size() > 1
                            && (long) prefixes.size() * values.alternatives.size() > MAX_PREFIX_COUNT)) {
                break;
            }
            prefixes = prefixes.stream()
                    .flatMap(prefix -> values.alternatives.stream().map(fields -> Bytes.concat(prefix, fields)))
                    .toList();
            fieldCount += values.fieldCount;
        }
        Function<byte[], KeySpan> range =
                fieldCount < keyColumns.size() ? findRange(keyColumns.get(fieldCount), bounds) : null;
        return new IndexSearch(
                this,
                reader,
                prefixes,
                fieldCount,
                KeySpan.normalizeSpans(prefixes.stream()
                        .map(range == null ? KeySpan::createForPrefix : range)
                        .toList()),
                range != null,
                fieldCount > 0 || range != null || isPartial());
    }

    private ScanBounds addExpressionBounds(ScanBounds bounds, Execution execution) {
        if (!constantMatches.holdIn(execution)) {
            return bounds;
        }
        try {
            List<ColumnRange> ranges = expressionFilter.bindRanges(execution);
            return bounds.addBounds(ranges, expressionFilter.bindProbes(ranges, null, execution));
        } catch (WharfException _) {
            // No row may need the value that fails.
            execution.getContext().cancellation().throwIfCancelled();
            return bounds;
        }
    }

    /** Returns the values of as many fields from {@code firstField} as one condition lists, or null if none does. */
    private @Nullable FieldValues findValues(int firstField, ScanBounds bounds) {
        if (conditions.contains(new Expression.IsNull(index.keys().get(firstField)))) {
            return new FieldValues(
                    1, List.<byte[]>of(new KeyWriter().appendNull().copyKey()));
        }
        RowBatch values = bounds.findValues(keyColumns.subList(firstField, keyColumns.size()));
        if (values == null) {
            return null;
        }
        List<byte[]> alternatives = new ArrayList<>(values.rowCount());
        KeyWriter writer = new KeyWriter();
        for (int row = 0; row < values.rowCount(); row++) {
            writer.clearKey();
            for (ColumnVector column : values.columns()) {
                writer.appendValue(column, row);
            }
            alternatives.add(writer.copyKey());
        }
        return new FieldValues(values.columns().size(), alternatives);
    }

    /** Returns the function from the fields before {@code column} to the span of its range, or null if it has none. */
    private static @Nullable Function<byte[], KeySpan> findRange(ColumnDefinition column, ScanBounds bounds) {
        ColumnRange range = bounds.findRange(column);
        if (range != null) {
            return prefix -> KeySpan.createForPrefixes(
                    new KeyWriter()
                            .appendFields(prefix)
                            .appendLong(range.minimum())
                            .copyKey(),
                    new KeyWriter()
                            .appendFields(prefix)
                            .appendLong(range.maximum())
                            .copyKey());
        }
        ByteRange bytes = bounds.findByteRange(column);
        if (bytes == null) {
            return null;
        }
        BinaryOperator<byte[]> appendValue = (prefix, value) -> new KeyWriter()
                .appendFields(prefix)
                .appendBytes(column.type(), value, 0, value.length)
                .copyKey();
        byte[] maximum = bytes.maximum();
        return prefix -> maximum == null
                ? KeySpan.createUpToNull(appendValue.apply(prefix, bytes.minimum()), prefix)
                : KeySpan.createForPrefixes(
                        appendValue.apply(prefix, bytes.minimum()), appendValue.apply(prefix, maximum));
    }

    /** Returns the index of the key that {@code expression} is, or -1. */
    int findKey(Expression expression) {
        return Math.max(index.keys().indexOf(expression), index.keys().indexOf(LosslessCasts.stripCasts(expression)));
    }

    /** Returns the LONG column that {@code expression} is, or null. */
    @Nullable
    ColumnDefinition findLongColumn(Expression expression) {
        return expression instanceof Expression.Column(Symbol symbol)
                        && symbol.type().getVectorKind() == VectorKind.LONG
                ? ScanColumns.findColumn(scan, symbol)
                : null;
    }

    boolean isNullable(int keyIndex) {
        return !keyColumns.get(keyIndex).notNull();
    }
}
