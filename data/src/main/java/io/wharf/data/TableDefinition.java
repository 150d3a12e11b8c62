package io.wharf.data;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema.
 *
 * @param primaryKey the indexes in {@code columns} of the key columns; empty if the table has no primary key
 * @param nextColumnId the id that the next added column gets
 * @param declaredKeyName the name that a CONSTRAINT clause gave the primary key, or null
 */
public record TableDefinition(
        long id,
        String schemaName,
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        int nextColumnId,
        List<CheckConstraint> checks,
        List<Identity> identities,
        @Nullable String declaredKeyName)
        implements RelationDefinition {
    public TableDefinition(
            long id,
            String schemaName,
            String name,
            List<ColumnDefinition> columns,
            List<Integer> primaryKey,
            int nextColumnId) {
        this(id, schemaName, name, columns, primaryKey, nextColumnId, List.of(), List.of(), null);
    }

    public Optional<Identity> findIdentity(ColumnDefinition column) {
        for (Identity identity : identities) {
            if (identity.columnId() == column.id()) {
                return Optional.of(identity);
            }
        }
        return Optional.empty();
    }

    /** Returns the name of the primary key's constraint and index. */
    public String getPrimaryKeyName() {
        return declaredKeyName == null ? name + "_pkey" : declaredKeyName;
    }

    public List<SqlType> getColumnTypes() {
        return columns.stream().map(ColumnDefinition::type).toList();
    }
}
