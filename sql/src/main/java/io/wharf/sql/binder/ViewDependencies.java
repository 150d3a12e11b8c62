package io.wharf.sql.binder;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ties a view to the relations and columns that its names meant when it was created, so that it keeps its meaning when
 * they are renamed, gain columns or are shadowed on the search path.
 */
final class ViewDependencies {
    private record Scan(String writtenName, RelationDefinition relation, List<Expression> columns) {}

    private final List<Scan> scans = new ArrayList<>();
    private final Set<Expression> usedColumns = new HashSet<>();
    private boolean hasUntrackedLiteral;

    static String formatName(QualifiedName name) {
        return name.parts().stream().map(Keywords::quoteIdentifier).collect(Collectors.joining("."));
    }

    static Optional<ViewDefinition.Dependency> findDependency(
            List<ViewDefinition.Dependency> dependencies, QualifiedName name) {
        String writtenName = formatName(name);
        return dependencies.stream()
                .filter(dependency -> dependency.writtenName().equals(writtenName))
                .findFirst();
    }

    /** Returns the schema by which a text with {@code dependencies} qualifies the columns of the relation written as {@code name}, which may have moved since. */
    static String getColumnQualifier(
            List<ViewDefinition.Dependency> dependencies, QualifiedName name, long relationId) {
        return Optional.ofNullable(name.getQualifier())
                .or(() -> findWrittenSchema(dependencies, relationId))
                .orElse(Namespace.UNKNOWN_SCHEMA);
    }

    /** Returns the schema of the relation {@code relationId} at the creation of the text, if one of its {@code dependencies} names that. */
    private static Optional<String> findWrittenSchema(List<ViewDefinition.Dependency> dependencies, long relationId) {
        return dependencies.stream()
                .filter(dependency -> dependency.relationId() == relationId
                        && dependency.writtenName().contains("."))
                .map(dependency -> (ExpressionSyntax.ColumnReference) Parser.parseExpression(dependency.writtenName()))
                .flatMap(reference -> Stream.ofNullable(reference.name().getQualifier()))
                .findFirst();
    }

    /** Returns the fields that {@code dependency} had, given the present {@code columns} of its {@code relation}. */
    static List<Field> restoreFields(
            ViewDefinition.Dependency dependency, RelationDefinition relation, List<Field> columns) {
        List<Integer> columnIds =
                relation.columns().stream().map(ColumnDefinition::id).toList();
        // A dropped column is one that the view does not use; it only keeps its position.
        return dependency.columns().stream()
                .map(column -> columnIds.contains(column.id())
                        ? columns.get(columnIds.indexOf(column.id())).withName(column.name())
                        : new Field(column.name(), Coercions.createNull(SqlType.TEXT)))
                .toList();
    }

    void recordScan(QualifiedName name, RelationDefinition relation, List<Expression> columns) {
        scans.add(new Scan(formatName(name), relation, columns));
    }

    /** Records a {@code regclass} literal. {@code relation} is null for an index or a sequence. */
    void recordLiteral(QualifiedName name, @Nullable RelationDefinition relation) {
        if (relation == null
                || relation instanceof SequenceDefinition
                || SystemCatalog.isTemporarySchema(relation.schemaName())) {
            hasUntrackedLiteral = true;
        } else {
            recordScan(name, relation, List.of());
        }
    }

    void clearScans() {
        scans.clear();
    }

    /** Returns the dependency on {@code table} of a text that sees {@code row} without a FROM item. */
    ViewDefinition.Dependency describeRow(RelationDefinition table, List<Expression> row) {
        return createDependency(List.of(new Scan(table.name(), table, row)));
    }

    void recordUse(Expression column) {
        usedColumns.add(column);
    }

    /** Returns the dependencies of the query that was bound. */
    List<ViewDefinition.Dependency> listDependencies() {
        if (hasUntrackedLiteral) {
            throw WharfException.createUnsupported(
                            "in a view, a regclass literal for an index, a sequence or a temporary relation")
                    .withHint("Call to_regclass, which resolves the name each time that the view is read.");
        }
        Map<String, List<Scan>> scansByName = scans.stream()
                .collect(Collectors.groupingBy(Scan::writtenName, LinkedHashMap::new, Collectors.toList()));
        return scansByName.values().stream().map(this::createDependency).toList();
    }

    private ViewDefinition.Dependency createDependency(List<Scan> sameNameScans) {
        RelationDefinition relation = sameNameScans.getFirst().relation();
        List<ViewDefinition.DependencyColumn> columns = IntStream.range(
                        0, relation.columns().size())
                .mapToObj(index -> new ViewDefinition.DependencyColumn(
                        relation.columns().get(index).id(),
                        relation.columns().get(index).name(),
                        sameNameScans.stream()
                                .anyMatch(scan -> !scan.columns().isEmpty()
                                        && usedColumns.contains(scan.columns().get(index)))))
                .toList();
        return new ViewDefinition.Dependency(sameNameScans.getFirst().writtenName(), relation.id(), columns);
    }
}
