package io.wharf.engine.access;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.wharf.catalog.AccessPolicy;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.system.SystemCatalog;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An object on which privileges are granted.
 *
 * @param key identifies the object in {@link AccessPolicy#accessLists}, where a schema or relation has an entry only until
 *     {@link AccessMigration} has run. Those of a database's objects start with its key
 * @param databaseKey for the schema {@code public}, the key of the database whose owner owns it by default
 * @param catalogList the list of a schema or relation in its {@link SchemaCatalog}
 * @param relation the current definition of a relation; null if it has been dropped, and for other objects
 */
public record Securable(
        Kind kind,
        String name,
        String key,
        @Nullable String databaseKey,
        @Nullable AccessList catalogList,
        @Nullable RelationDefinition relation) {
    private static final AccessList SUPERUSERS_ONLY = new AccessList(null, Map.of());

    public enum Kind {
        TABLE(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE),
        SEQUENCE(Privilege.SELECT, Privilege.UPDATE, Privilege.USAGE),
        SCHEMA(Privilege.USAGE, Privilege.CREATE),
        DATABASE(Privilege.CONNECT, Privilege.CREATE, Privilege.TEMPORARY),
        COMPUTE_GROUP(Privilege.USAGE);

        private final ImmutableSet<Privilege> privileges;

        Kind(Privilege first, Privilege... others) {
            privileges = Sets.immutableEnumSet(first, others);
        }

        public static Kind selectForRelations(boolean areSequences) {
            return areSequences ? SEQUENCE : TABLE;
        }

        public Set<Privilege> getPrivileges() {
            return privileges;
        }

        public String getDisplayName() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    /** Returns whether {@code schemaName} is Wharf's own schema. It and its relations have no owner and no grant, whatever is stored. */
    static boolean isStateSchema(String schemaName) {
        return schemaName.equals(SystemCatalog.STATE_SCHEMA);
    }

    /** Returns whether {@code key} identifies the list of Wharf's own schema, or of a relation in it. */
    static boolean isStateKey(SchemaCatalog catalog, AccessKey key) {
        return switch (key) {
            case AccessKey.Schema(String schemaName) -> isStateSchema(schemaName);
            case AccessKey.Relation(long id) ->
                catalog.findRelation(id)
                        .filter(relation -> isStateSchema(relation.schemaName()))
                        .isPresent();
            default -> false;
        };
    }

    public static Securable createForDatabase(String databaseId, String name) {
        return new Securable(Kind.DATABASE, name, AccessPolicy.createDatabaseKey(databaseId), null, null, null);
    }

    public static Securable createForGroup(String name) {
        return new Securable(Kind.COMPUTE_GROUP, name, "group/" + name, null, null, null);
    }

    /** Returns a schema of this database. */
    public Securable getSchema(SchemaCatalog catalog, String schemaName) {
        return new Securable(
                Kind.SCHEMA,
                schemaName,
                key + "/schema/" + schemaName,
                schemaName.equals("public") ? key : null,
                isStateSchema(schemaName)
                        ? SUPERUSERS_ONLY
                        : catalog.getAccessLists().get(new AccessKey.Schema(schemaName)),
                null);
    }

    /** Returns a relation of this database. */
    public Securable getRelation(SchemaCatalog catalog, RelationDefinition relation) {
        AccessKey accessKey = AccessKey.createForRelation(relation);
        AccessList list = catalog.getAccessLists().get(accessKey);
        if (accessKey instanceof AccessKey.ColumnSequence sequence) {
            AccessList empty = new AccessList(null, Map.of());
            list = Objects.requireNonNullElse(list, empty)
                    .withOwner(catalog.getAccessLists()
                            .getOrDefault(new AccessKey.Relation(sequence.tableId()), empty)
                            .owner());
        }
        return new Securable(
                Kind.selectForRelations(relation instanceof SequenceDefinition),
                relation.name(),
                key + "/relation/" + relation.id(),
                null,
                isStateSchema(relation.schemaName()) ? SUPERUSERS_ONLY : list,
                catalog.findRelation(
                                        accessKey instanceof AccessKey.ColumnSequence sequence
                                                ? sequence.tableId()
                                                : relation.id())
                                .isPresent()
                        ? relation
                        : null);
    }

    /** Returns the schemas and relations of this database. */
    Map<AccessKey, Securable> listObjects(SchemaCatalog catalog) {
        Map<AccessKey, Securable> objects = new LinkedHashMap<>();
        catalog.getSchemaNames()
                .forEach(schemaName -> objects.put(new AccessKey.Schema(schemaName), getSchema(catalog, schemaName)));
        ViewStates.listUserRelations(catalog)
                .forEach(
                        relation -> objects.put(new AccessKey.Relation(relation.id()), getRelation(catalog, relation)));
        return objects;
    }

    /** Returns the list in effect. Unless the schema {@code public} has an owner of its own, the database's owner owns it. */
    public AccessList getAccessList(AccessPolicy policy) {
        AccessList own = getOwnList(policy);
        AccessList databaseList = databaseKey == null || own.owner() != null
                ? null
                : policy.accessLists().get(databaseKey);
        return databaseList == null ? own : own.withOwner(databaseList.owner());
    }

    /** Returns the stored list, or else the default one. */
    AccessList getOwnList(AccessPolicy policy) {
        AccessList stored = catalogList != null ? catalogList : findPolicyList(policy);
        return stored != null ? stored : new AccessList(null, getDefaultPrivileges());
    }

    /** {@code policy} does not record whether a grant preceded a DROP COLUMN, so its grants cover no dropped column. */
    private @Nullable AccessList findPolicyList(AccessPolicy policy) {
        AccessList stored = kind == Kind.TABLE && relation == null
                ? null
                : policy.accessLists().get(key);
        return stored != null && relation instanceof TableDefinition table
                ? stored.hideColumns(table.listDroppedColumnIds())
                : stored;
    }

    /** Returns the grants of a new object, as in PostgreSQL. Every role may use a compute group. */
    public Map<String, Set<Privilege>> getDefaultPrivileges() {
        Set<Privilege> publicPrivileges = switch (kind) {
            case TABLE, SEQUENCE -> Set.of();
            case SCHEMA -> databaseKey == null ? Set.of() : Set.of(Privilege.USAGE);
            case DATABASE -> Set.of(Privilege.CONNECT, Privilege.TEMPORARY);
            case COMPUTE_GROUP -> Set.of(Privilege.USAGE);
        };
        return publicPrivileges.isEmpty() ? Map.of() : Map.of(AccessList.PUBLIC, publicPrivileges);
    }
}
