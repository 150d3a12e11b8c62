package io.wharf.engine.access;

import io.wharf.catalog.AccessList;
import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Privilege;
import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Checks the statements of one session against the current policy, and records who owns what they create. */
public final class SessionAccess {
    private final PolicyCache policies;
    private final Securable database;
    private final String groupName;
    private final Predicate<String> temporarySchemaFilter;
    /** The keys of the objects that the current transaction creates and drops. */
    private final Map<String, Securable> createdObjects = new HashMap<>();

    private final Set<String> droppedKeys = new HashSet<>();
    private Principal principal;

    /** Throws unless {@code userName} may connect to {@code database} through {@code groupName}. */
    public SessionAccess(
            PolicyCache policies,
            String userName,
            Securable database,
            String groupName,
            Predicate<String> temporarySchemaFilter) {
        this.policies = policies;
        this.database = database;
        this.groupName = groupName;
        this.temporarySchemaFilter = temporarySchemaFilter;
        this.principal = new Principal(AccessPolicy.EMPTY, userName);
        this.principal = getPrincipal();
    }

    public Securable getDatabase() {
        return database;
    }

    /** Returns the user's rights. It throws once the user has lost the right to this session. */
    public Principal getPrincipal() {
        try {
            return adoptPolicy(policies.getPolicy());
        } catch (WharfException _) {
            return getCurrentPrincipal();
        }
    }

    /** As {@link #getPrincipal}, with every change made before the call. */
    public Principal getCurrentPrincipal() {
        return adoptPolicy(policies.readCurrentPolicy());
    }

    /** Throws 42501 unless the user may execute {@code statement}. A denial is confirmed on the current policy. */
    public void checkStatement(BoundStatement statement, SchemaCatalog catalog) {
        Principal user = getPrincipal();
        Command.ChangeSchema schemaChange = CommandQueries.findSchemaChange(statement.command());
        if (!user.isSuperuser()) {
            try {
                new StatementChecker(user, this, catalog).checkStatement(statement);
            } catch (WharfException _) {
                new StatementChecker(getCurrentPrincipal(), this, catalog).checkStatement(statement);
            }
        }
        if (schemaChange != null) {
            trackChanges(schemaChange.changes(), catalog);
        }
    }

    /** Returns whether the user owns {@code object}, which is the schema {@code schemaName} or a relation in it. */
    public boolean ownsObject(Securable object, String schemaName) {
        return isTemporary(schemaName)
                || isCreatedHere(object)
                || getPrincipal().isOwner(object);
    }

    /** Returns whether the policy may need {@link #recordOwnership}. */
    public boolean hasSchemaChanges() {
        return !createdObjects.isEmpty() || !droppedKeys.isEmpty();
    }

    /** Updates the policy after a commit. {@code catalog} tells which of the tracked changes took effect. */
    public void recordOwnership(SchemaCatalog catalog) {
        Set<String> liveKeys = new HashSet<>();
        catalog.getSchemaNames()
                .forEach(name -> liveKeys.add(database.getSchema(name).key()));
        catalog.getRelations()
                .forEach(relation -> liveKeys.add(database.getRelation(relation).key()));
        UnaryOperator<AccessPolicy> update = policy -> {
            AccessPolicy updated = policy.removeAccessLists(
                    key -> droppedKeys.contains(key) && (!liveKeys.contains(key) || createdObjects.containsKey(key)));
            for (Securable object : createdObjects.values()) {
                if (liveKeys.contains(object.key()) && !updated.accessLists().containsKey(object.key())) {
                    updated = updated.putAccessList(object.key(), new AccessList(principal.getRoleName(), Map.of()));
                }
            }
            return updated;
        };
        policies.updatePolicy(update);
    }

    public void forgetSchemaChanges() {
        createdObjects.clear();
        droppedKeys.clear();
    }

    boolean isTemporary(String schemaName) {
        return temporarySchemaFilter.test(schemaName);
    }

    /** Returns whether the current transaction creates {@code object}, which then has no access list yet. */
    boolean isCreatedHere(Securable object) {
        return createdObjects.containsKey(object.key())
                && (droppedKeys.contains(object.key())
                        || !principal.getPolicy().accessLists().containsKey(object.key()));
    }

    private Principal adoptPolicy(AccessPolicy policy) {
        if (!policy.equals(principal.getPolicy())) {
            Principal candidate = new Principal(policy, principal.getRoleName());
            if (!policy.findRole(candidate.getRoleName()).map(Role::canLogin).orElse(false)) {
                throw new WharfException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "role \"%s\" is not permitted to log in".formatted(candidate.getRoleName()));
            }
            candidate.requirePrivilege(database, Privilege.CONNECT);
            candidate.requireGroupUsage(groupName);
            principal = candidate;
        }
        return principal;
    }

    private void trackChanges(List<SchemaChange> changes, SchemaCatalog catalog) {
        for (SchemaChange change : changes) {
            switch (change) {
                case SchemaChange.CreateSchema(String name)
                when !isTemporary(name) -> trackCreation(database.getSchema(name));
                case SchemaChange.CreateRelation(RelationDefinition relation)
                when !isTemporary(relation.schemaName()) && !principal.isSuperuser() ->
                    trackCreation(database.getRelation(relation));
                case SchemaChange.DropSchema(String name)
                when !isTemporary(name) ->
                    droppedKeys.add(database.getSchema(name).key());
                case SchemaChange.DropRelation(long id) ->
                    droppedKeys.add(database.getRelation(StatementChecker.getRelation(catalog, id))
                            .key());
                default -> {}
            }
        }
    }

    private void trackCreation(Securable object) {
        createdObjects.put(object.key(), object);
    }
}
