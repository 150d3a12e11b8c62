package io.wharf.data;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A view, which the binder expands on each use.
 *
 * @param querySql the text of the defining query
 * @param dependencies what the relation names in {@code querySql} meant when the view was created
 * @param stream present if the view is a stream
 */
public record ViewDefinition(
        long id,
        String schemaName,
        String name,
        List<ColumnDefinition> columns,
        String querySql,
        List<Dependency> dependencies,
        Map<Integer, String> comments,
        Set<Option> options,
        @Nullable StreamOptions stream)
        implements RelationDefinition {
    /** The names are stored. */
    public enum Option {
        /** It only appears in the catalog, because every view is a barrier. */
        SECURITY_BARRIER,
        /** The view reads its relations as the statement's user, not as its owner. */
        SECURITY_INVOKER
    }

    public ViewDefinition(
            long id,
            String schemaName,
            String name,
            List<ColumnDefinition> columns,
            String querySql,
            List<Dependency> dependencies) {
        this(id, schemaName, name, columns, querySql, dependencies, Map.of(), Set.of(), null);
    }

    /** The relation that {@code writtenName} stands for, with the columns that it had then. */
    public record Dependency(String writtenName, long relationId, List<DependencyColumn> columns) {
        /** Returns whether {@code actual} has each used column, with the type that it has in {@code expected}, if any. */
        public boolean hasSameUsedColumns(RelationDefinition expected, RelationDefinition actual) {
            return columns.stream()
                    .filter(DependencyColumn::used)
                    .allMatch(column -> findType(actual, column.id())
                            .filter(type ->
                                    findType(expected, column.id()).orElse(type).equals(type))
                            .isPresent());
        }

        private static Optional<SqlType> findType(RelationDefinition relation, int columnId) {
            return relation.columns().stream()
                    .filter(column -> column.id() == columnId)
                    .map(ColumnDefinition::type)
                    .findAny();
        }
    }

    /** {@code used} tells whether the query refers to the column. */
    public record DependencyColumn(int id, String name, boolean used) {}

    public boolean readsAsInvoker() {
        return options.contains(Option.SECURITY_INVOKER);
    }

    public ViewDefinition withOptions(Set<Option> newOptions) {
        return new ViewDefinition(
                id, schemaName, name, columns, querySql, dependencies, comments, Set.copyOf(newOptions), stream);
    }

    public ViewDefinition withColumns(List<ColumnDefinition> newColumns) {
        return new ViewDefinition(id, schemaName, name, newColumns, querySql, dependencies, comments, options, stream);
    }

    /** Returns the ids of the relations that the query names. */
    public List<Long> dependencyIds() {
        return dependencies.stream().map(Dependency::relationId).distinct().toList();
    }

    @Override
    public ViewDefinition withComments(Map<Integer, String> newComments) {
        return new ViewDefinition(id, schemaName, name, columns, querySql, dependencies, newComments, options, stream);
    }

    @Override
    public ViewDefinition withName(String newSchemaName, String newName) {
        return new ViewDefinition(
                id, newSchemaName, newName, columns, querySql, dependencies, comments, options, stream);
    }
}
