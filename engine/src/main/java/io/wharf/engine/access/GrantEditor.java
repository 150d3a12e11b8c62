package io.wharf.engine.access;

import io.wharf.catalog.AccessList;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Privilege;
import io.wharf.catalog.Topology;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.command.AccessCommand;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Executes GRANT and REVOKE on objects, which their owner or a superuser may do. */
public final class GrantEditor {
    private final PolicyCache policies;
    private final SessionAccess session;
    private final BindEnvironment environment;
    private final Topology topology;

    public GrantEditor(PolicyCache policies, SessionAccess session, BindEnvironment environment, Topology topology) {
        this.policies = policies;
        this.session = session;
        this.environment = environment;
        this.topology = topology;
    }

    /** Returns the database named {@code name}, or throws 3D000. */
    public static Securable resolveDatabase(Topology topology, String name) {
        return topology.findDatabase(name)
                .map(database -> Securable.createForDatabase(database.id(), name))
                .orElseThrow(() -> createUndefined(SqlState.INVALID_CATALOG_NAME, "database", name));
    }

    public void changePrivileges(AccessCommand.ChangePrivileges command) {
        List<Securable> objects = command.targetNames().stream()
                .flatMap(name -> resolveTarget(command.targetKind(), name).stream())
                .toList();
        objects.forEach(session.getCurrentPrincipal()::requireOwnership);
        policies.updatePolicy(policy -> {
            command.granteeNames().stream()
                    .filter(name -> !name.equals(AccessList.PUBLIC))
                    .forEach(name -> RoleEditor.getRole(policy, name));
            Map<String, AccessList> accessLists = new TreeMap<>(policy.accessLists());
            for (Securable object : objects) {
                Set<Privilege> privileges = resolvePrivileges(command.privilegeNames(), object.kind());
                AccessList accessList = object.getAccessList(policy);
                for (String granteeName : command.granteeNames()) {
                    accessList = accessList.changePrivileges(granteeName, privileges, command.grant());
                }
                accessLists.put(object.key(), accessList);
            }
            return new AccessPolicy(policy.roles(), accessLists);
        });
    }

    private List<Securable> resolveTarget(AccessCommand.TargetKind kind, List<String> nameParts) {
        String name = String.join(".", nameParts);
        Securable database = session.getDatabase();
        return switch (kind) {
            case TABLE -> List.of(database.getRelation(resolveRelation(nameParts)));
            case SCHEMA -> List.of(resolveSchema(name));
            case ALL_TABLES_IN_SCHEMA -> {
                Securable schema = resolveSchema(name);
                yield environment.catalog().getRelations().stream()
                        .filter(relation -> relation.schemaName().equals(schema.name()))
                        .map(database::getRelation)
                        .toList();
            }
            case DATABASE -> List.of(resolveDatabase(topology, name));
            case COMPUTE_GROUP -> {
                if (topology.nodes().values().stream()
                        .noneMatch(node -> node.getGroupName().equals(name))) {
                    throw createUndefined(SqlState.UNDEFINED_OBJECT, "compute group", name);
                }
                yield List.of(Securable.createForGroup(name));
            }
        };
    }

    private Securable resolveSchema(String name) {
        if (!environment.catalog().getSchemaNames().contains(name)) {
            throw createUndefined(SqlState.INVALID_SCHEMA_NAME, "schema", name);
        }
        return session.getDatabase().getSchema(name);
    }

    private RelationDefinition resolveRelation(List<String> nameParts) {
        List<String> schemaNames = nameParts.size() == 1
                ? environment.searchPath()
                : List.of(String.join(".", nameParts.subList(0, nameParts.size() - 1)));
        return schemaNames.stream()
                .flatMap(schemaName -> environment.catalog().findRelation(schemaName, nameParts.getLast()).stream())
                .findFirst()
                .orElseThrow(() -> createUndefined(SqlState.UNDEFINED_TABLE, "relation", String.join(".", nameParts)));
    }

    private static Set<Privilege> resolvePrivileges(List<String> privilegeNames, Securable.Kind kind) {
        if (privilegeNames.isEmpty()) {
            return kind.getPrivileges();
        }
        return privilegeNames.stream()
                .map(name -> kind.getPrivileges().stream()
                        .filter(privilege -> privilege.name().equals(name.equals("TEMP") ? "TEMPORARY" : name))
                        .findAny()
                        .orElseThrow(() -> new WharfException(
                                SqlState.INVALID_GRANT_OPERATION,
                                "invalid privilege type %s for %s".formatted(name, kind.getDisplayName()))))
                .collect(Collectors.toUnmodifiableSet());
    }

    private static WharfException createUndefined(SqlState sqlState, String kindName, String name) {
        return new WharfException(sqlState, "%s \"%s\" does not exist".formatted(kindName, name));
    }
}
