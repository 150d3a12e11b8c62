package io.wharf.data;

import java.util.List;

/**
 * A view, which the binder expands on each use.
 *
 * @param querySql the text of the defining query
 * @param searchPath the schema search path under which {@code querySql} is bound
 * @param dependencyIds the ids of the relations that the query names
 */
public record ViewDefinition(
        long id,
        String schemaName,
        String name,
        List<ColumnDefinition> columns,
        String querySql,
        List<String> searchPath,
        List<Long> dependencyIds)
        implements RelationDefinition {}
