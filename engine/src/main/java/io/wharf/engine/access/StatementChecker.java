package io.wharf.engine.access;

import io.wharf.catalog.Privilege;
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

    StatementChecker(Principal principal, SessionAccess session, SchemaCatalog catalog) {
        this.principal = principal;
        this.session = session;
        this.catalog = catalog;
        this.database = session.getDatabase();
    }

    static RelationDefinition getRelation(SchemaCatalog catalog, long relationId) {
        for (RelationDefinition relation : catalog.getRelations()) {
            if (relation.id() == relationId) {
                return relation;
            }
        }
        throw new IllegalArgumentException("the catalog has no relation with id " + relationId);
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
            requireSchemaPrivilege(relation.schemaName(), Privilege.USAGE);
            checkRead(principal, relation);
        }
    }

    private void checkWrite(Write write, BoundStatement statement) {
        requireSchemaPrivilege(write.table().schemaName(), Privilege.USAGE);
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
        }
    }

    /** A view reads its relations with the privileges of its owner. */
    private void checkRead(Principal reader, RelationDefinition relation) {
        requireRelationPrivilege(reader, relation, Privilege.SELECT);
        if (!(relation instanceof ViewDefinition view)) {
            return;
        }
        String ownerName = isOwnedBySession(view)
                ? principal.getRoleName()
                : database.getRelation(view)
                        .getAccessList(principal.getPolicy())
                        .owner();
        if (ownerName != null) {
            Principal owner = new Principal(principal.getPolicy(), ownerName);
            view.dependencyIds().forEach(id -> checkRead(owner, getRelation(catalog, id)));
        }
    }

    private void checkChange(SchemaChange change) {
        switch (change) {
            case SchemaChange.CreateSchema(String name) ->
                principal.requirePrivilege(
                        database, session.isTemporary(name) ? Privilege.TEMPORARY : Privilege.CREATE);
            case SchemaChange.DropSchema(String name) -> {
                if (!ownsSchema(name)) {
                    principal.requireOwnership(database.getSchema(name));
                }
            }
            case SchemaChange.CreateRelation(RelationDefinition relation) ->
                requireSchemaPrivilege(relation.schemaName(), Privilege.CREATE);
            case SchemaChange.AlterRelation(RelationDefinition altered) -> {
                RelationDefinition relation = getRelation(catalog, altered.id());
                requireOwnership(relation);
                if (!relation.schemaName().equals(altered.schemaName())) {
                    requireSchemaPrivilege(altered.schemaName(), Privilege.CREATE);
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
        }
    }

    private boolean ownsSchema(String schemaName) {
        Securable schema = database.getSchema(schemaName);
        return session.isTemporary(schemaName) || session.isCreatedHere(schema) || principal.isOwner(schema);
    }

    private boolean isOwnedBySession(RelationDefinition relation) {
        return session.isTemporary(relation.schemaName()) || session.isCreatedHere(database.getRelation(relation));
    }

    private void requireSchemaPrivilege(String schemaName, Privilege privilege) {
        if (!ownsSchema(schemaName)) {
            principal.requirePrivilege(database.getSchema(schemaName), privilege);
        }
    }

    private void requireOwnership(RelationDefinition relation) {
        if (!isOwnedBySession(relation)) {
            principal.requireOwnership(database.getRelation(relation));
        }
    }

    private void requireRelationPrivilege(Principal user, RelationDefinition relation, Privilege privilege) {
        if (!(user.getRoleName().equals(principal.getRoleName()) && isOwnedBySession(relation))) {
            user.requirePrivilege(database.getRelation(relation), privilege);
        }
    }
}
