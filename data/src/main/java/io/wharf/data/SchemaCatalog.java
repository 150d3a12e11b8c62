package io.wharf.data;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The schemas, tables and views of one database at one version. Immutable. */
public interface SchemaCatalog {
    SchemaCatalog WITHOUT_SCHEMAS = new SchemaCatalog() {
        @Override
        public Set<String> getSchemaNames() {
            return Set.of();
        }

        @Override
        public Collection<RelationDefinition> getRelations() {
            return List.of();
        }

        @Override
        public Optional<RelationDefinition> findRelation(String schemaName, String relationName) {
            return Optional.empty();
        }

        @Override
        public Optional<RelationDefinition> findRelation(long relationId) {
            return Optional.empty();
        }

        @Override
        public Map<AccessKey, AccessList> getAccessLists() {
            return Map.of();
        }
    };

    Set<String> getSchemaNames();

    Collection<RelationDefinition> getRelations();

    Optional<RelationDefinition> findRelation(String schemaName, String relationName);

    Optional<RelationDefinition> findRelation(long relationId);

    /** Returns the owners and grants. An object without an entry has the default list of its kind. */
    Map<AccessKey, AccessList> getAccessLists();

    default RowSecurity getRowSecurity(long tableId) {
        AccessList list = getAccessLists().get(new AccessKey.Relation(tableId));
        return list == null ? RowSecurity.NONE : list.getRowSecurity();
    }

    /** Returns the comments on schemas, indexes and constraints. A comment that was removed may have an empty text. */
    default Map<CommentKey, String> getComments() {
        return Map.of();
    }

    /** Returns the foreign keys of the table {@code tableId}, and those that refer to it. */
    default List<TableReference> listReferences(long tableId) {
        return TableReference.indexReferences(this).get(tableId);
    }

    /** Returns the functions named {@code functionName} in all schemas. */
    default List<FunctionDefinition> listFunctions(String functionName) {
        return FunctionDefinition.indexFunctions(this).get(functionName);
    }

    /** Returns the default of {@code column}, or else that of its domain. The domain of a past table may have been dropped. */
    default @Nullable String findDefaultSql(ColumnDefinition column) {
        return column.defaultSql() != null || column.domainId() == 0
                ? column.defaultSql()
                : findRelation(column.domainId())
                        .map(domain -> ((TypeDefinition) domain).base())
                        .map(this::findDefaultSql)
                        .orElse(null);
    }

    /** Returns the partitions of the table {@code parentId}. */
    default List<TableDefinition> listPartitions(long parentId) {
        return Streams.stream(Iterables.filter(getRelations(), TableDefinition.class))
                .filter(table ->
                        table.variant() instanceof TableVariant.Partition partition && partition.parentId() == parentId)
                .sorted(Comparator.comparing(TableDefinition::name))
                .toList();
    }

    /** Returns the table that stores the rows of {@code table}: its parent if it is a partition, and otherwise itself. */
    default TableDefinition getStorageTable(TableDefinition table) {
        return table.variant() instanceof TableVariant.Partition partition
                ? (TableDefinition) findRelation(partition.parentId()).orElseThrow()
                : table;
    }
}
