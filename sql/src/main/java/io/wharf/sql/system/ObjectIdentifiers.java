package io.wharf.sql.system;

import com.google.common.collect.Iterables;
import io.wharf.data.CheckConstraint;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.IndexDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Assigns OIDs. Each is a hash of the object's permanent identity, so it is the same on every node and survives a
 * rename. Colliding relations take the next free value in the order of their ids.
 */
public final class ObjectIdentifiers {
    private static final long FIRST_USER_OID = 16_384;
    private static final Map<String, Long> FIXED_SCHEMA_OIDS =
            Map.of(SystemCatalog.CATALOG_SCHEMA, 11L, "public", 2200L, SystemCatalog.INFORMATION_SCHEMA, 13_000L);

    /** Clients compare {@code classoid} and {@code classid} with these numbers. */
    private static final Map<String, Long> FIXED_TABLE_OIDS = Map.ofEntries(
            Map.entry("pg_default_acl", 826L),
            Map.entry("pg_type", 1247L),
            Map.entry("pg_attribute", 1249L),
            Map.entry("pg_proc", 1255L),
            Map.entry("pg_class", 1259L),
            Map.entry("pg_database", 1262L),
            Map.entry("pg_am", 2601L),
            Map.entry("pg_attrdef", 2604L),
            Map.entry("pg_constraint", 2606L),
            Map.entry("pg_index", 2610L),
            Map.entry("pg_namespace", 2615L),
            Map.entry("pg_rewrite", 2618L),
            Map.entry("pg_extension", 3079L),
            Map.entry("pg_collation", 3456L));

    /** System relations get their OIDs first, so those do not depend on the catalog. */
    private static final Map<Long, Long> SYSTEM_OIDS_BY_ID = SystemCatalog.getRelations().stream()
            .collect(Collectors.toMap(
                    RelationDefinition::id, new ObjectIdentifiers(SchemaCatalog.WITHOUT_SCHEMAS)::getRelationOid));

    private final Map<String, Long> oidsByKey = new HashMap<>();
    private final Set<Long> usedOids = new HashSet<>();
    private final List<RelationDefinition> relations;

    public ObjectIdentifiers(SchemaCatalog catalog) {
        relations = Stream.concat(SystemCatalog.getRelations().stream(), catalog.getRelations().stream())
                .filter(relation -> !(relation instanceof UserObject) && !ViewStates.isStateTable(relation))
                .map(relation -> PartitionRows.inheritConstraints(catalog, relation))
                .sorted(Comparator.comparingLong(RelationDefinition::id))
                .toList();
        relations.forEach(this::getRelationOid);
        relations.forEach(this::getPrimaryIndexOid);
        relations.forEach(this::getPrimaryKeyOid);
        for (TableDefinition table : Iterables.filter(relations, TableDefinition.class)) {
            table.identities()
                    .forEach(identity -> getRelationOid(SequenceDefinition.describeIdentity(table, identity, "")));
        }
    }

    /** Returns null unless {@code relation} is a system relation. */
    public static @Nullable Long findSystemOid(RelationDefinition relation) {
        return SystemCatalog.isSystemSchema(relation.schemaName()) ? SYSTEM_OIDS_BY_ID.get(relation.id()) : null;
    }

    /** Returns the OID of the role or database {@code name}. */
    public static long hashName(String name) {
        CRC32C checksum = new CRC32C();
        checksum.update(name.getBytes(StandardCharsets.UTF_8));
        // Some clients read an OID as a signed 32-bit integer.
        return FIRST_USER_OID + checksum.getValue() % (Integer.MAX_VALUE - 2 * FIRST_USER_OID);
    }

    public static long getSchemaOid(String schemaName) {
        return FIXED_SCHEMA_OIDS.getOrDefault(schemaName, hashName(schemaName));
    }

    /** Returns the system and user relations, in the order of their ids. */
    List<RelationDefinition> getRelations() {
        return relations;
    }

    /** Returns the name of the system table that lists {@code relation}. */
    static String getCatalogTableName(RelationDefinition relation) {
        return relation instanceof TypeDefinition
                ? "pg_type"
                : relation instanceof FunctionDefinition ? "pg_proc" : "pg_class";
    }

    public long getRelationOid(RelationDefinition relation) {
        if (relation instanceof UserObject) {
            return UserObject.computeOid(relation.id());
        }
        Long fixedOid = relation.schemaName().equals(SystemCatalog.CATALOG_SCHEMA)
                ? FIXED_TABLE_OIDS.get(relation.name())
                : null;
        return fixedOid != null ? fixedOid : getPartOid(relation, "relation");
    }

    /** Returns the OID of the index {@code name} in {@code schemaName}. */
    public Optional<Long> findIndex(String schemaName, String name) {

        for (RelationDefinition relation : relations) {
            if (relation instanceof TableDefinition table && table.schemaName().equals(schemaName)) {
                if (!table.primaryKey().isEmpty() && table.getPrimaryKeyName().equals(name)) {
                    return Optional.of(getPrimaryIndexOid(table));
                }
                for (IndexDefinition index : table.indexes()) {
                    if (index.name().equals(name)) {
                        return Optional.of(getIndexOid(table, index));
                    }
                }
            }
        }
        return Optional.empty();
    }

    /** Returns {@code attnum}, or 0 for a negative {@code columnId}. A table's column keeps its number when another is dropped. */
    static long getColumnNumber(RelationDefinition relation, int columnId) {
        return relation instanceof TableDefinition
                ? Math.max(0, columnId)
                : relation.columns().stream().map(ColumnDefinition::id).toList().indexOf(columnId) + 1L;
    }

    long getSystemTableOid(String tableName) {
        return getRelationOid(SystemCatalog.getTable(SystemCatalog.CATALOG_SCHEMA + "." + tableName));
    }

    long getPrimaryIndexOid(RelationDefinition relation) {
        return getPartOid(relation, "index");
    }

    long getPrimaryKeyOid(RelationDefinition relation) {
        return getPartOid(relation, "primary key");
    }

    long getIndexOid(TableDefinition table, IndexDefinition index) {
        return getPartOid(table, "index " + index.name());
    }

    long getUniqueConstraintOid(TableDefinition table, IndexDefinition index) {
        return getPartOid(table, "unique " + index.name());
    }

    long getCheckOid(TableDefinition table, CheckConstraint check) {
        return getPartOid(table, "check " + check.name());
    }

    long getForeignKeyOid(TableReference reference) {
        return getPartOid(reference.child(), "foreign key " + reference.key().name());
    }

    long getNotNullOid(TableDefinition table, ColumnDefinition column) {
        return getPartOid(table, "not null " + column.id());
    }

    long getDefaultOid(TableDefinition table, ColumnDefinition column) {
        return getPartOid(table, "default " + column.id());
    }

    long getRuleOid(ViewDefinition view) {
        return getPartOid(view, "rule");
    }

    private long getPartOid(RelationDefinition relation, String partName) {
        return oidsByKey.computeIfAbsent(relation.id() + "/" + partName, key -> {
            long oid = hashName(key);
            while (!usedOids.add(oid)) {
                oid++;
            }
            return oid;
        });
    }
}
