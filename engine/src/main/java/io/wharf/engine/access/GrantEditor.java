package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Topology;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessList;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.PrivilegeChange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Executes GRANT, REVOKE and OWNER TO on databases and compute groups, which their owner or a superuser may do. */
public final class GrantEditor {
    private final PolicyStore policies;
    private final Principal user;
    private final Topology topology;

    /** {@code user} has the current policy. */
    public GrantEditor(PolicyStore policies, Principal user, Topology topology) {
        this.policies = policies;
        this.user = user;
        this.topology = topology;
    }

    /** Returns the database named {@code name}, or throws 3D000. */
    public static Securable resolveDatabase(Topology topology, String name) {
        return topology.findDatabase(name)
                .map(database -> Securable.createForDatabase(database.id(), name))
                .orElseThrow(() -> createUndefined(SqlState.INVALID_CATALOG_NAME, "database", name));
    }

    public void changeDatabasePrivileges(AccessCommand.ChangeDatabasePrivileges command) {
        changePrivileges(
                command.change(),
                command.databaseNames().stream()
                        .map(name -> resolveDatabase(topology, name))
                        .toList());
    }

    public void changeGroupPrivileges(AccessCommand.ChangeGroupPrivileges command) {
        changePrivileges(
                command.change(),
                command.groupNames().stream().map(this::resolveGroup).toList());
    }

    public void setDatabaseOwner(AccessCommand.SetDatabaseOwner command) {
        Securable database = resolveDatabase(topology, command.databaseName());
        user.requireOwnership(database);
        user.requireDatabaseCreation();
        String ownerId = user.resolveOwnRole(command.ownerName()).id();
        policies.updatePolicy(policy -> policy.putAccessList(
                database.key(), database.getAccessList(policy).withOwner(ownerId)));
    }

    /** Returns {@code policy} after what REASSIGN OWNED or DROP OWNED does to databases and compute groups. */
    public static AccessPolicy editOwnedObjects(AccessPolicy policy, Principal user, AccessEdit edit) {
        Map<String, AccessList> lists = new TreeMap<>(policy.accessLists());
        lists.replaceAll((_, list) -> switch (edit) {
            case AccessEdit.ReassignOwned reassign
            when user.resolveOwnRoleIds(reassign.roleNames()).contains(list.owner()) -> {
                user.requireDatabaseCreation();
                yield AccessEditPlanner.transferList(list, user.resolveOwnRole(reassign.ownerName()));
            }
            case AccessEdit.DropOwned drop
            when user.isOwner(list) -> AccessEditPlanner.removeGrantees(list, user.resolveOwnRoleIds(drop.roleNames()));
            default -> list;
        });
        return policy.withAccessLists(lists);
    }

    private void changePrivileges(PrivilegeChange change, List<Securable> objects) {
        objects.forEach(user::requireOwnership);
        ResolvedGrant grant =
                ResolvedGrant.resolveChange(change, objects.getFirst().kind(), user);
        policies.updatePolicy(policy -> {
            AccessPolicy updated = policy;
            for (Securable object : objects) {
                updated = updated.putAccessList(object.key(), grant.updateList(object.getAccessList(policy), Set.of()));
            }
            return updated;
        });
    }

    private Securable resolveGroup(String name) {
        if (topology.nodes().values().stream()
                .noneMatch(node -> node.getGroupName().equals(name))) {
            throw createUndefined(SqlState.UNDEFINED_OBJECT, "compute group", name);
        }
        return Securable.createForGroup(name);
    }

    static WharfException createUndefined(SqlState sqlState, String kindName, String name) {
        return new WharfException(sqlState, "%s \"%s\" does not exist".formatted(kindName, name));
    }
}
