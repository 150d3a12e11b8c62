package io.wharf.data;

import java.util.List;

/**
 * A table's schema.
 *
 * @param primaryKey the indexes in {@code columns} of the key columns; empty if the table has no primary key
 * @param nextColumnId the id that the next added column gets
 */
public record TableDefinition(
        long id,
        String schemaName,
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        int nextColumnId)
        implements RelationDefinition {
    /** Returns the name of the primary key's constraint and index. */
    public String getPrimaryKeyName() {
        return name + "_pkey";
    }

    public List<SqlType> getColumnTypes() {
        return columns.stream().map(ColumnDefinition::type).toList();
    }
}
