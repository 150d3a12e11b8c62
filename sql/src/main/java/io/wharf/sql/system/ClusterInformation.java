package io.wharf.sql.system;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import java.util.List;
import java.util.Map;

/** What the system tables show besides the schema. */
public interface ClusterInformation {
    /** {@code aclItems} are grants in PostgreSQL's text form. There are none while the object has its default privileges. */
    record Ownership(String ownerName, List<String> aclItems) {
        /** Sets the owner and ACL columns of the object's {@code row}, which it returns. */
        @CanIgnoreReturnValue
        public Map<String, Object> addColumns(Map<String, Object> row, String ownerColumn, String aclColumn) {
            row.put(ownerColumn, ObjectIdentifiers.hashName(ownerName));
            if (!aclItems.isEmpty()) {
                row.put(aclColumn, aclItems);
            }
            return row;
        }
    }

    /**
     * Returns the rows of a system table that does not derive from the schema, such as {@code pg_roles}; none if the
     * implementation has no such objects. A row maps column names to boxed values, and may omit columns.
     */
    List<Map<String, Object>> listRows(String tableName);

    Ownership getSchemaOwnership(String schemaName);

    Ownership getRelationOwnership(RelationDefinition relation);

    /** Returns the grants on one column in PostgreSQL's text form. */
    List<String> listColumnGrants(RelationDefinition relation, int columnId);

    /** Returns the rows of {@code pg_policy}, whose conditions name relations as {@code searchPath} requires. */
    List<Map<String, Object>> listPolicies(SchemaCatalog catalog, List<String> searchPath);

    /** Returns the size of the table's files and in-memory rows. */
    long getTableSizeBytes(TableDefinition table);

    /** Returns 0 for an index that has no runs. */
    long getIndexSizeBytes(TableDefinition table, String indexName);
}
