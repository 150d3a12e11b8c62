package io.wharf.engine.session;

import io.wharf.common.Cancellation;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The past versions and the other databases for preparing one statement. It does not fix the transaction's snapshot of a database. */
final class PreparationCatalogs implements SchemaHistory {
    private final SessionState session;
    private final SchemaCatalog catalog;
    private final boolean confirmsHead;
    private final Map<String, DatabaseCatalog> catalogsByName = new HashMap<>(0);

    PreparationCatalogs(SessionState session, SchemaCatalog catalog, boolean confirmsHead) {
        this.session = session;
        this.catalog = catalog;
        this.confirmsHead = confirmsHead;
    }

    /** Parameters have no values yet, so a point that depends on them is described by the current catalog. */
    @Override
    public PastCatalog openVersion(Plan point) {
        return Plans.usesParameters(point)
                ? new PastCatalog(0, catalog)
                : new StatementVersions(session, session.transactions.getTransaction())
                        .openVersion(point, new StatementContext(session, List.of(), new Cancellation()));
    }

    @Override
    public PastCatalog openSnapshotVersion() {
        return new PastCatalog(0, catalog);
    }

    @Override
    public ChangeBounds openPosition(RelationDefinition holder, long tableId) {
        return new ChangeBounds(null, openSnapshotVersion());
    }

    @Override
    public DatabaseCatalog openDatabase(String databaseName) {
        return catalogsByName.computeIfAbsent(
                databaseName,
                _ -> session.otherDatabases.readDatabase(databaseName, session.getAccess(), this::peekCatalog));
    }

    private DatabaseCatalog peekCatalog(OtherDatabases.Connection connection) {
        Transaction transaction = session.transactions.getTransaction();
        return new DatabaseCatalog(
                connection.database().getDatabase().getId(),
                transaction
                        .getOtherSnapshots()
                        .findFixedCatalog(connection.database(), transaction.getIsolationLevel())
                        .orElseGet(() ->
                                connection.database().getCatalog(confirmsHead || !transaction.canAdvanceSnapshot())));
    }
}
