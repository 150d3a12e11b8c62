package io.wharf.data;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's schema.
 *
 * @param primaryKey the indexes in {@code columns} of the key columns; empty if the table has no primary key
 * @param nextColumnId the id that the next added column gets
 * @param keyName the name of the primary key; null stands for {@code <name>_pkey}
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
        @Nullable String keyName,
        List<IndexDefinition> indexes,
        Map<Integer, String> comments,
        List<ForeignKey> foreignKeys,
        @Nullable TableVariant variant,
        @Nullable RowRetention retention)
        implements RelationDefinition {
    public TableDefinition(
            long id,
            String schemaName,
            String name,
            List<ColumnDefinition> columns,
            List<Integer> primaryKey,
            int nextColumnId,
            List<CheckConstraint> checks,
            List<Identity> identities,
            @Nullable String keyName,
            List<IndexDefinition> indexes,
            Map<Integer, String> comments,
            List<ForeignKey> foreignKeys) {
        this(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                null,
                null);
    }

    public TableDefinition(
            long id,
            String schemaName,
            String name,
            List<ColumnDefinition> columns,
            List<Integer> primaryKey,
            int nextColumnId) {
        this(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                List.of(),
                List.of(),
                null,
                List.of(),
                Map.of(),
                List.of());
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
        return keyName == null ? name + "_pkey" : keyName;
    }

    /** Returns the index that stands for the primary key, which the table has. */
    public IndexDefinition describePrimaryKey() {
        return IndexDefinition.createForColumns(
                getPrimaryKeyName(),
                IndexDefinition.Kind.PRIMARY_KEY,
                primaryKey.stream().map(index -> columns.get(index).id()).toList(),
                List.of(),
                false);
    }

    /** Returns whether an index other than the primary key is unique. */
    public boolean hasUniqueIndex() {
        return !indexes.isEmpty() && indexes.stream().anyMatch(IndexDefinition::isUnique);
    }

    /** Returns the primary key or unique index on exactly {@code columnIds}, in any order. */
    public Optional<IndexDefinition> findUniqueKey(List<Integer> columnIds) {
        return Stream.concat(primaryKey.isEmpty() ? Stream.empty() : Stream.of(describePrimaryKey()), indexes.stream())
                .filter(index -> index.isUnique()
                        && !index.hasExpressions()
                        && index.keys().size() == columnIds.size()
                        && index.keys().stream()
                                .map(IndexDefinition.Key::columnId)
                                .toList()
                                .containsAll(columnIds))
                .findFirst();
    }

    /** Returns the ids below {@code nextColumnId} that no column has. */
    public Set<Integer> listDroppedColumnIds() {
        Set<Integer> columnIds = new TreeSet<>();
        IntStream.range(1, nextColumnId).forEach(columnIds::add);
        columns.forEach(column -> columnIds.remove(column.id()));
        return columnIds;
    }

    public ColumnDefinition getColumnById(int columnId) {
        return columns.stream()
                .filter(column -> column.id() == columnId)
                .findFirst()
                .orElseThrow();
    }

    public List<SqlType> getColumnTypes() {
        return columns.stream().map(ColumnDefinition::type).toList();
    }

    public List<SqlType> getPrimaryKeyTypes() {
        return primaryKey.stream().map(index -> columns.get(index).type()).toList();
    }

    /** Returns the names of the indexes, including that of the primary key. */
    public List<String> listIndexNames() {
        return Stream.concat(
                        primaryKey.isEmpty() ? Stream.empty() : Stream.of(getPrimaryKeyName()),
                        indexes.stream().map(IndexDefinition::name))
                .toList();
    }

    @Override
    public TableDefinition withComments(Map<Integer, String> newComments) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                newComments,
                foreignKeys,
                variant,
                retention);
    }

    public TableDefinition withIdentities(List<Identity> newIdentities) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                newIdentities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    public TableDefinition mapColumns(UnaryOperator<ColumnDefinition> mapColumn) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns.stream().map(mapColumn).toList(),
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    public TableDefinition withChecks(List<CheckConstraint> newChecks) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                newChecks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    public TableDefinition withIndexes(List<IndexDefinition> newIndexes) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                newIndexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    public TableDefinition withForeignKeys(List<ForeignKey> newKeys) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                newKeys,
                variant,
                retention);
    }

    public TableDefinition withId(long newId) {
        return new TableDefinition(
                newId,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    /** The primary key keeps its name. */
    @Override
    public TableDefinition withName(String newSchemaName, String newName) {
        return new TableDefinition(
                id,
                newSchemaName,
                newName,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                primaryKey.isEmpty() ? null : getPrimaryKeyName(),
                indexes,
                comments,
                foreignKeys,
                variant,
                retention);
    }

    /** Returns a new set of the ids of the columns that the primary key, an index or a foreign key reads, and of the generated ones. */
    public BitSet getIndexedColumnIds() {
        BitSet columnIds = new BitSet();
        primaryKey.forEach(index -> columnIds.set(columns.get(index).id()));
        indexes.forEach(index -> index.columnIds().forEach(columnIds::set));
        foreignKeys.forEach(key -> key.columnIds().forEach(columnIds::set));
        columns.stream().filter(column -> column.generation() != null).forEach(column -> columnIds.set(column.id()));
        return columnIds;
    }

    public TableDefinition withVariant(TableVariant newVariant) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                newVariant,
                retention);
    }

    public TableDefinition withRetention(@Nullable RowRetention newRetention) {
        return new TableDefinition(
                id,
                schemaName,
                name,
                columns,
                primaryKey,
                nextColumnId,
                checks,
                identities,
                keyName,
                indexes,
                comments,
                foreignKeys,
                variant,
                newRetention);
    }

    @Override
    public RelationDefinition describeAsView() {
        return !(variant instanceof Materialization materialization)
                ? this
                : new ViewDefinition(
                        id, schemaName, name, columns, materialization.querySql(), materialization.dependencies());
    }

    public boolean isMaterializedView() {
        return variant instanceof Materialization;
    }

    /** Returns null unless this is a materialized view with a target lag. */
    public @Nullable RefreshSchedule findSchedule() {
        return variant instanceof Materialization materialization ? materialization.schedule() : null;
    }

    public boolean isPartitioned() {
        return variant instanceof TableVariant.PartitionKey;
    }

    public boolean isPartition() {
        return variant instanceof TableVariant.Partition;
    }
}
