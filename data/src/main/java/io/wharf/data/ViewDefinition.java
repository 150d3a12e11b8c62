package io.wharf.data;

import java.util.List;
import java.util.Map;

/**
 * A view, which the binder expands on each use.
 *
 * @param querySql the text of the defining query
 * @param dependencies what the relation names in {@code querySql} meant when the view was created
 */
public record ViewDefinition(
        long id,
        String schemaName,
        String name,
        List<ColumnDefinition> columns,
        String querySql,
        List<Dependency> dependencies,
        Map<Integer, String> comments)
        implements RelationDefinition {
    public ViewDefinition(
            long id,
            String schemaName,
            String name,
            List<ColumnDefinition> columns,
            String querySql,
            List<Dependency> dependencies) {
        this(id, schemaName, name, columns, querySql, dependencies, Map.of());
    }

    /** The relation that {@code writtenName} stands for, with the columns that it had then. */
    public record Dependency(String writtenName, long relationId, List<DependencyColumn> columns) {}

    /** {@code used} tells whether the query refers to the column. */
    public record DependencyColumn(int id, String name, boolean used) {}

    /** Returns the ids of the relations that the query names. */
    public List<Long> dependencyIds() {
        return dependencies.stream().map(Dependency::relationId).distinct().toList();
    }

    @Override
    public ViewDefinition withComments(Map<Integer, String> newComments) {
        return new ViewDefinition(id, schemaName, name, columns, querySql, dependencies, newComments);
    }

    @Override
    public ViewDefinition withName(String newSchemaName, String newName) {
        return new ViewDefinition(id, newSchemaName, newName, columns, querySql, dependencies, comments);
    }
}
