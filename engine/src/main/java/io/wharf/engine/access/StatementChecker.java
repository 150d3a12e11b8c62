package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import java.util.List;

/** Derives the privileges that a bound statement needs, and requires them of one principal. */
final class StatementChecker {
    private final Principal principal;
    private final SessionAccess session;
    private final SchemaCatalog catalog;
    private final Securable database;
    private final CurrentObjects objects;

    StatementChecker(Principal principal, SessionAccess session, CurrentObjects objects) {
        this.principal = principal;
        this.session = session;
        this.objects = objects;
        this.catalog = objects.snapshot();
        this.database = session.getDatabase();
    }

    static RelationDefinition getRelation(SchemaCatalog catalog, long relationId) {
        return catalog.findRelation(relationId)
                .orElseThrow(() -> new IllegalArgumentException("the catalog has no relation with id " + relationId));
    }

    RelationDefinition getCurrentDefinition(RelationDefinition relation) {
        return objects.getDefinition(relation);
    }

    void checkStatement(BoundStatement statement) {
        Command.ChangeSchema schemaChange = CommandQueries.findSchemaChange(statement.command());
        Write write = CommandQueries.findWrite(statement.command());
        if (schemaChange != null) {
            schemaChange.changes().forEach(this::checkChange);
        } else if (write != null) {
            checkWrite(write, statement);
        }
        for (RelationDefinition relation : statement.scannedRelations()) {
            requireSchemaUsage(relation);
            checkRead(principal, relation);
            checkDroppedColumns(relation, statement);
        }
    }

    private void requireSchemaUsage(RelationDefinition relation) {
        requireSchemaPrivilege(principal, objects.getDefinition(relation).schemaName(), Privilege.USAGE);
    }

    /** {@code scanned} can have dropped columns if it comes from a past version or from an old snapshot. */
    private void checkDroppedColumns(RelationDefinition scanned, BoundStatement statement) {
        List<ColumnDefinition> currentColumns = objects.getDefinition(scanned).columns();
        if (currentColumns.equals(scanned.columns())) {
            return;
        }
        for (ColumnDefinition column : scanned.columns()) {
            if (!principal.canReadColumn(objects.getRelation(scanned), column.id())
                    && currentColumns.stream().noneMatch(current -> current.id() == column.id())
                    && ColumnReads.readsColumn(statement, scanned.id(), column.id())) {
                throw Principal.createDenial("permission denied for table " + scanned.name())
                        .withDetail(
                                "The statement reads a column that was dropped before role \"%s\" was granted SELECT."
                                        .formatted(principal.getRoleName()))
                        .withHint("Select only columns that the table still has.");
            }
        }
    }

    private void checkWrite(Write write, BoundStatement statement) {
        requireSchemaUsage(write.table());
        List<Privilege> privileges = switch (write.kind()) {
            case INSERT ->
                write.repeatPolicy() == Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION
                        ? List.of(Privilege.INSERT, Privilege.UPDATE)
                        : List.of(Privilege.INSERT);
            case UPDATE -> List.of(Privilege.UPDATE);
            case DELETE -> List.of(Privilege.DELETE);
            case MERGE -> List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);
        };
        privileges.forEach(privilege -> requireRelationPrivilege(principal, write.table(), privilege));
        if (!write.returning().isEmpty()
                || statement.readTableIds().contains(write.table().id())) {
            requireRelationPrivilege(principal, write.table(), Privilege.SELECT);
            checkDroppedColumns(write.table(), statement);
        }
    }

    /** A view reads its relations with the privileges of its owner. */
    private void checkRead(Principal reader, RelationDefinition relation) {
        requireRelationPrivilege(reader, relation, Privilege.SELECT);
        if (!(relation instanceof ViewDefinition view)) {
            return;
        }
        AccessPolicy policy = principal.getPolicy();
        if (objects.isChangedConcurrently(view)
                && !reader.hasPrivilege(database.getRelation(catalog, view), Privilege.SELECT)) {
            // The grant is for the new definition, which may expose less than the one in the snapshot.
            throw createConflict(view);
        }
        String ownerId = isOwnedBySession(view)
                ? principal.getRoleId()
                : objects.getRelation(view).getAccessList(policy).owner();
        if (ownerId != null) {
            String ownerName = policy.roles().values().stream()
                    .filter(role -> role.id().equals(ownerId))
                    .map(Role::name)
                    .findAny()
                    .orElseThrow(() ->
                            Principal.createDenial("the owner of view %s has been dropped".formatted(view.name())));
            Principal owner = new Principal(policy, ownerName);
            view.dependencyIds().forEach(id -> checkRead(owner, getRelation(catalog, id)));
        }
    }

    private void checkChange(SchemaChange change) {
        switch (change) {
            case SchemaChange.CreateSchema(String name) ->
                principal.requirePrivilege(
                        database, session.isTemporary(name) ? Privilege.TEMPORARY : Privilege.CREATE);
            case SchemaChange.DropSchema(String name) -> requireSchemaOwnership(name);
            case SchemaChange.CreateRelation(RelationDefinition relation) ->
                requireSchemaPrivilege(principal, relation.schemaName(), Privilege.CREATE);
            case SchemaChange.AlterRelation(RelationDefinition altered) -> {
                RelationDefinition relation = getRelation(catalog, altered.id());
                requireOwnership(relation);
                if (!relation.schemaName().equals(altered.schemaName())) {
                    requireSchemaPrivilege(principal, altered.schemaName(), Privilege.CREATE);
                }
            }
            case SchemaChange.DropRelation(long id) -> {
                RelationDefinition relation = getRelation(catalog, id);
                if (!ownsSchema(relation.schemaName())) {
                    requireOwnership(relation);
                }
            }
            case SchemaChange.TruncateTable(long id) ->
                requireRelationPrivilege(principal, getRelation(catalog, id), Privilege.TRUNCATE);
            case SchemaChange.ReplaceAccessList _, SchemaChange.RequireOwner _ ->
                throw new IllegalArgumentException("a bound statement has the access change " + change);
        }
    }

    private static WharfException createConflict(RelationDefinition relation) {
        return new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of relation " + relation.name());
    }

    private boolean ownsSchema(String schemaName) {
        return session.isTemporary(schemaName) || principal.isOwner(objects.getSchema(schemaName));
    }

    private boolean isOwnedBySession(RelationDefinition relation) {
        return session.isTemporary(relation.schemaName());
    }

    void requireSchemaOwnership(String schemaName) {
        if (!session.isTemporary(schemaName)) {
            principal.requireOwnership(objects.getSchema(schemaName));
        }
    }

    void requireSchemaPrivilege(Principal user, String schemaName, Privilege privilege) {
        if (!session.isTemporary(schemaName)) {
            user.requirePrivilege(objects.getSchema(schemaName), privilege);
        }
    }

    void requireOwnership(RelationDefinition relation) {
        if (!isOwnedBySession(relation)) {
            principal.requireOwnership(objects.getRelation(relation));
        }
    }

    private void requireRelationPrivilege(Principal user, RelationDefinition relation, Privilege privilege) {
        if (objects.isDroppedConcurrently(relation)
                && !user.isSuperuser()
                && user.hasPrivilege(database.getRelation(catalog, relation), privilege)) {
            // The grants ended with the relation, so a revocation before the drop cannot be ruled out.
            throw createConflict(relation);
        }
        if (!(user.getRoleName().equals(principal.getRoleName()) && isOwnedBySession(relation))) {
            user.requirePrivilege(objects.getRelation(relation), privilege);
        }
    }
}
