package io.wharf.engine.session;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Role;
import io.wharf.catalog.Topology;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ColumnGrant;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.UserObject;
import io.wharf.data.ViewStates;
import io.wharf.engine.access.CurrentObjects;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.engine.access.SessionAccess;
import io.wharf.sql.function.PrivilegeFunctions;
import io.wharf.sql.system.ClusterInformation.Ownership;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the system tables show about owners, grants and role memberships. */
final class PrivilegeViews {
    /** The order in which PostgreSQL prints the letters of privileges in an {@code aclitem}. */
    private static final String LETTER_ORDER = "arwdDUCTc";

    private final SessionState session;
    private final SessionAccess access;
    private final AccessPolicy policy;
    private final Map<String, String> roleNamesById;

    PrivilegeViews(SessionState session, SessionAccess access, AccessPolicy policy) {
        this.access = access;
        this.session = session;
        this.policy = policy;
        this.roleNamesById = policy.indexRoleNames();
    }

    Ownership describeOwnership(Securable object) {
        String ownerName = getOwner(object);
        AccessList list = object.getAccessList(policy);
        // The initial grant on the schema public is not part of acldefault.
        if (object.databaseKey() == null
                && list.privilegesByGrantee().equals(object.getDefaultPrivileges())
                && list.revokedOwnerPrivileges().isEmpty()) {
            return new Ownership(ownerName, List.of());
        }
        return new Ownership(ownerName, formatAclItems(listGrants(object), ownerName));
    }

    /** Returns the grants on one column of {@code relation}, as {@code aclitem}s. */
    List<String> describeColumnGrants(Securable relation, int columnId) {
        Set<ColumnGrant> grants = relation.getAccessList(policy).getColumnGrants();
        if (grants.isEmpty()) {
            return List.of();
        }
        AccessList list = new AccessList(
                null,
                grants.stream()
                        .filter(grant -> grant.columnId() == columnId)
                        .collect(Collectors.groupingBy(
                                ColumnGrant::grantee, Collectors.mapping(ColumnGrant::privilege, Collectors.toSet()))));
        return formatAclItems(listGrants(list, Map.of()), getOwner(relation));
    }

    /** Returns the rows of {@code wharf_column_grants}. */
    List<Map<String, Object>> listColumnGrants(CurrentObjects objects) {
        List<Map<String, Object>> rows = new ArrayList<>();
        ObjectIdentifiers oids = new ObjectIdentifiers(objects.snapshot());
        for (RelationDefinition relation : objects.snapshot().getRelations()) {
            Map<Integer, ColumnDefinition> columnsById = Maps.uniqueIndex(relation.columns(), ColumnDefinition::id);
            for (ColumnGrant grant :
                    objects.getRelation(relation).getAccessList(policy).getColumnGrants()) {
                String grantee =
                        grant.grantee().equals(AccessList.PUBLIC) ? "PUBLIC" : roleNamesById.get(grant.grantee());
                ColumnDefinition column = columnsById.get(grant.columnId());
                if (grantee != null && column != null) {
                    rows.add(Map.of(
                            "object_oid", oids.getRelationOid(relation),
                            "column_number", column.id(),
                            "column_name", column.name(),
                            "grantee", grantee,
                            "privilege_type", grant.privilege().name()));
                }
            }
        }
        return rows;
    }

    /** Returns the rows of {@code pg_default_acl}. Only an entry for all schemas includes the owner's own privileges. */
    List<Map<String, Object>> listDefaultPrivileges(SchemaCatalog catalog) {
        List<Map<String, Object>> rows = new ArrayList<>();
        catalog.getAccessLists().forEach((key, list) -> {
            if (key instanceof AccessKey.DefaultPrivileges defaults && roleNamesById.containsKey(defaults.roleId())) {
                String ownerName = Objects.requireNonNull(roleNamesById.get(defaults.roleId()));
                String schemaName = defaults.schemaName();
                Map<String, Set<Privilege>> grants = listGrants(
                        list,
                        schemaName == null
                                ? Map.of(
                                        ownerName,
                                        Securable.Kind.selectForRelations(defaults.forSequences())
                                                .getPrivileges())
                                : Map.of());
                long schemaOid = schemaName == null ? 0 : ObjectIdentifiers.getSchemaOid(schemaName);
                rows.add(Map.of(
                        "oid",
                        ObjectIdentifiers.hashName(
                                defaults.roleId() + (defaults.forSequences() ? "/S" : "/") + schemaOid),
                        "defaclobjtype",
                        defaults.forSequences() ? "S" : "r",
                        "defaclrole",
                        ObjectIdentifiers.hashName(ownerName),
                        "defaclnamespace",
                        schemaOid,
                        "defaclacl",
                        formatAclItems(grants, ownerName)));
            }
        });
        return rows;
    }

    private static List<String> formatAclItems(Map<String, Set<Privilege>> grants, String ownerName) {
        return grants.entrySet().stream()
                .map(grant -> "%s=%s/%s"
                        .formatted(
                                grant.getKey().equals(AccessList.PUBLIC)
                                        ? ""
                                        : PrivilegeFunctions.quoteGrantee(grant.getKey()),
                                formatLetters(grant.getValue()),
                                PrivilegeFunctions.quoteGrantee(ownerName)))
                .toList();
    }

    /** Returns the grants that apply to the user, and those on the objects that the user owns. */
    List<Map<String, Object>> listVisiblePrivileges(CurrentObjects objects) {
        Principal user = access.getPrincipal();
        return listPrivileges(objects).stream()
                .filter(row -> "PUBLIC".equals(row.get("grantee"))
                        || user.actsAs((String) row.get("grantee"))
                        || user.actsAs((String) row.get("owner_name")))
                .toList();
    }

    /** Returns the rows of {@code wharf_all_privileges}: those of all databases and groups, and of this database's objects. */
    List<Map<String, Object>> listPrivileges(CurrentObjects objects) {
        List<Map<String, Object>> rows = new ArrayList<>();
        Topology topology = session.services.commitService().getTopology();
        topology.nodes().values().stream()
                .map(NodeRecord::getGroupName)
                .distinct()
                .forEach(name -> addRows(rows, Securable.createForGroup(name), Map.of()));
        for (DatabaseRecord database : topology.getLiveDatabases()) {
            addRows(
                    rows,
                    Securable.createForDatabase(database.id(), database.name()),
                    Map.of("object_oid", ObjectIdentifiers.hashName(database.id())));
        }
        SchemaCatalog catalog = objects.snapshot();
        for (String name : catalog.getSchemaNames()) {
            addRows(rows, objects.getSchema(name), Map.of("object_oid", ObjectIdentifiers.getSchemaOid(name)));
        }
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        for (RelationDefinition relation : Iterables.concat(
                Iterables.filter(ViewStates.listUserRelations(catalog), each -> !(each instanceof UserObject)),
                Iterables.filter(RelationIndex.of(catalog).getSequences(), SequenceDefinition::implicit))) {
            addRows(
                    rows,
                    objects.getRelation(relation),
                    Map.of(
                            "object_oid",
                            oids.getRelationOid(relation),
                            "schema_name",
                            relation.schemaName(),
                            "object_name",
                            relation.name()));
        }
        return rows;
    }

    /** Returns the rows of {@code wharf_unowned_objects}. */
    List<Map<String, Object>> listUnownedObjects(CurrentObjects objects) {
        List<Map<String, Object>> rows = new ArrayList<>();
        SchemaCatalog catalog = objects.snapshot();
        for (String name : catalog.getSchemaNames()) {
            addUnownedRow(rows, objects.getSchema(name), name, ObjectIdentifiers.getSchemaOid(name));
        }
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        for (RelationDefinition relation : ViewStates.listUserRelations(catalog)) {
            addUnownedRow(rows, objects.getRelation(relation), relation.schemaName(), oids.getRelationOid(relation));
        }
        return rows;
    }

    private void addUnownedRow(List<Map<String, Object>> rows, Securable object, String schemaName, long oid) {
        if (!access.ownsObject(object, schemaName)) {
            Principal user = access.getPrincipal();
            List<Privilege> held = object.kind().getPrivileges().stream()
                    .filter(privilege -> user.hasPrivilege(object, privilege)
                            || !user.listGrantedColumnIds(object, privilege).isEmpty())
                    .toList();
            rows.add(Map.of(
                    "object_type",
                    object.kind().getDisplayName(),
                    "object_oid",
                    oid,
                    "covers_columns",
                    Stream.of(Privilege.SELECT, Privilege.INSERT, Privilege.UPDATE)
                            .anyMatch(privilege -> user.hasPrivilege(object, privilege)),
                    "has_privilege",
                    !held.isEmpty(),
                    "may_write",
                    held.stream().anyMatch(privilege -> privilege != Privilege.SELECT)));
        }
    }

    List<Map<String, Object>> listEffectiveRoles() {
        return listMemberships(role -> policy.getEffectiveRoles(role.name()));
    }

    /** Returns a row for each role and each of the roles that {@code listRoleNames} yields for it. */
    List<Map<String, Object>> listMemberships(Function<Role, Set<String>> listRoleNames) {
        return policy.roles().values().stream()
                .flatMap(member -> listRoleNames.apply(member).stream()
                        .map(roleName -> Map.<String, Object>of(
                                "roleid", ObjectIdentifiers.hashName(roleName),
                                "member", ObjectIdentifiers.hashName(member.name()))))
                .toList();
    }

    private void addRows(List<Map<String, Object>> rows, Securable object, Map<String, Object> identity) {
        String ownerName = getOwner(object);
        listGrants(object)
                .forEach((grantee, privileges) -> privileges.forEach(privilege -> {
                    Map<String, Object> row = new HashMap<>(identity);
                    row.put("object_type", object.kind().getDisplayName());
                    row.putIfAbsent("object_name", object.name());
                    row.put("owner_name", ownerName);
                    row.put("grantee", grantee.equals(AccessList.PUBLIC) ? "PUBLIC" : grantee);
                    row.put("privilege_type", privilege.name());
                    rows.add(row);
                }));
    }

    /** Returns the privileges by grantee, starting with the owner. */
    private Map<String, Set<Privilege>> listGrants(Securable object) {
        return listGrants(
                object.getAccessList(policy),
                Map.of(getOwner(object), object.kind().getPrivileges()));
    }

    private Map<String, Set<Privilege>> listGrants(AccessList list, Map<String, Set<Privilege>> ownerGrant) {
        Map<String, Set<Privilege>> grants = new LinkedHashMap<>(ownerGrant);
        grants.replaceAll((_, privileges) -> Sets.difference(privileges, list.revokedOwnerPrivileges()));
        Map<String, Set<Privilege>> grantsByName = new TreeMap<>();
        list.privilegesByGrantee().forEach((granteeId, privileges) -> {
            String granteeName = granteeId.equals(AccessList.PUBLIC) ? granteeId : roleNamesById.get(granteeId);
            if (granteeName != null) {
                grantsByName.put(granteeName, privileges);
            }
        });
        grantsByName.forEach((name, privileges) -> grants.merge(name, privileges, Sets::union));
        grants.values().removeIf(Set::isEmpty);
        return grants;
    }

    /** A temporary object belongs to its session. Any other without a recorded owner belongs to the superusers, for whom the first by name stands. */
    private String getOwner(Securable object) {
        RelationDefinition relation = object.relation();
        if (relation != null
                ? session.isOwnTemporarySchema(relation.schemaName())
                : object.kind() == Securable.Kind.SCHEMA && session.isOwnTemporarySchema(object.name())) {
            long relationId = relation == null
                    ? 0
                    : AccessKey.createForRelation(relation) instanceof AccessKey.ColumnSequence sequence
                            ? sequence.tableId()
                            : relation.id();
            return session.temporaryOwnerNames.getOrDefault(relationId, session.userName);
        }
        String owner = roleNamesById.get(object.getAccessList(policy).owner());
        return owner != null
                ? owner
                : policy.roles().values().stream()
                        .filter(Role::superuser)
                        .map(Role::name)
                        .min(Comparator.naturalOrder())
                        .orElse(session.userName);
    }

    private static String formatLetters(Set<Privilege> privileges) {
        return privileges.stream()
                .map(PrivilegeViews::getLetter)
                .sorted(Comparator.comparingInt(LETTER_ORDER::indexOf))
                .collect(Collectors.joining());
    }

    static String getLetter(Privilege privilege) {
        return switch (privilege) {
            case INSERT -> "a";
            case SELECT -> "r";
            case UPDATE -> "w";
            case DELETE -> "d";
            case TRUNCATE -> "D";
            case USAGE -> "U";
            case CREATE -> "C";
            case TEMPORARY -> "T";
            case CONNECT -> "c";
        };
    }
}
