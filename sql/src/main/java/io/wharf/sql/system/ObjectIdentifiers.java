package io.wharf.sql.system;

import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Assigns OIDs. Each is a hash of the object's permanent identity, so it is the same on every node and survives a
 * rename. Colliding relations take the next free value in the order of their ids.
 */
public final class ObjectIdentifiers {
    private static final long FIRST_USER_OID = 16_384;
    private static final Map<String, Long> FIXED_SCHEMA_OIDS =
            Map.of(SystemCatalog.CATALOG_SCHEMA, 11L, "public", 2200L, SystemCatalog.INFORMATION_SCHEMA, 13_000L);

    private final Map<String, Long> oidsByKey = new HashMap<>();
    private final Set<Long> usedOids = new HashSet<>();
    private final List<RelationDefinition> relations;

    public ObjectIdentifiers(SchemaCatalog catalog) {
        relations = Stream.concat(SystemCatalog.getRelations().stream(), catalog.getRelations().stream())
                .sorted(Comparator.comparingLong(RelationDefinition::id))
                .toList();
        relations.forEach(this::getRelationOid);
        relations.forEach(this::getIndexOid);
        relations.forEach(relation -> getPartOid(relation, "primary key"));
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

    public long getRelationOid(RelationDefinition relation) {
        return getPartOid(relation, "relation");
    }

    long getIndexOid(RelationDefinition relation) {
        return getPartOid(relation, "index");
    }

    /** Returns the OID of the constraint or default that {@code partName} identifies within {@code relation}. */
    long getPartOid(RelationDefinition relation, String partName) {
        return oidsByKey.computeIfAbsent(relation.id() + "/" + partName, key -> {
            long oid = hashName(key);
            while (!usedOids.add(oid)) {
                oid++;
            }
            return oid;
        });
    }
}
