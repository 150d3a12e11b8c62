package io.wharf.sql.system;

import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import java.util.List;
import java.util.Map;

/** What the system tables show besides the schema. */
public interface ClusterInformation {
    /**
     * Returns the rows of a system table that does not derive from the schema, such as {@code pg_roles}; none if the
     * implementation has no such objects. A row maps column names to boxed values, and may omit columns.
     */
    List<Map<String, Object>> listRows(String tableName);

    String getSchemaOwner(String schemaName);

    String getRelationOwner(RelationDefinition relation);

    /** Returns the size of the table's files and in-memory rows. */
    long getTableSizeBytes(TableDefinition table);
}
