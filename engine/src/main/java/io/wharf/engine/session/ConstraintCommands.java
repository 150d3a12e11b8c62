package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CommentKey;
import io.wharf.data.ForeignKey;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableReference;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.command.Command;
import java.util.List;

/** Executes SET CONSTRAINTS. */
record ConstraintCommands(SessionState session) {
    void setConstraints(Command.SetConstraints command) {
        Transaction transaction = session.transactions.getTransaction();
        List<TableReference> references = session.bindInEnvironment(
                transaction.peekCatalog(!command.names().isEmpty()),
                session.settings.getValues(),
                new SearchPathFilter(session.getAccess(), false),
                environment -> command.names().stream()
                        .flatMap(name -> resolveName(name, command.deferred(), environment).stream())
                        .toList());
        if (command.names().isEmpty() || !references.isEmpty()) {
            transaction.setConstraints(references, command.deferred());
        }
    }

    /** Returns the deferrable constraints named {@code nameParts} in the first schema that has any constraint of that name. */
    private static List<TableReference> resolveName(
            List<String> nameParts, boolean deferred, BindEnvironment environment) {
        String name = nameParts.getLast();
        SchemaCatalog catalog = environment.catalog();
        for (String schemaName :
                nameParts.size() == 1 ? environment.searchPath() : List.of(nameParts.get(nameParts.size() - 2))) {
            List<Long> tableIds = catalog.getRelations().stream()
                    .filter(table -> table.schemaName().equals(schemaName)
                            && CommentKey.listKeys(table)
                                    .contains(new CommentKey(CommentKey.Kind.CONSTRAINT, table.id(), name)))
                    .map(RelationDefinition::id)
                    .toList();
            List<TableReference> references = tableIds.stream()
                    .flatMap(id -> catalog.listReferences(id).stream()
                            .filter(reference -> reference.child().id() == id))
                    .filter(reference -> reference.key().name().equals(name)
                            && reference.key().deferral() != ForeignKey.Deferral.NOT_DEFERRABLE)
                    .toList();
            if (deferred && references.size() < tableIds.size()) {
                throw new WharfException(
                        SqlState.WRONG_OBJECT_TYPE, "constraint \"%s\" is not deferrable".formatted(name));
            } else if (!tableIds.isEmpty()) {
                return references;
            }
        }
        throw new WharfException(SqlState.UNDEFINED_OBJECT, "constraint \"%s\" does not exist".formatted(name));
    }
}
