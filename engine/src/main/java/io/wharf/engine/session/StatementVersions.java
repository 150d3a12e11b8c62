package io.wharf.engine.session;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.plan.Plan;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSubsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The past versions that one binding or execution of a statement reads. Its transaction keeps them pinned. */
final class StatementVersions {
    private final SessionState session;

    private final Map<Plan, SchemaHistory.PastCatalog> catalogsByPoint = new HashMap<>();
    private final Transaction transaction;

    StatementVersions(SessionState session, Transaction transaction) {
        this.session = session;
        this.transaction = transaction;
    }

    /** Returns the catalog at the argument of AS OF. Each later binding of the statement gets the same version. */
    SchemaHistory.PastCatalog openVersion(Plan point, StatementContext context) {
        if (session.isAdministrative()) {
            throw AdministrativeSessions.createRefusal(session.getDatabaseName());
        }
        if (catalogsByPoint.isEmpty()) {
            transaction.releasePastStates();
        }
        return catalogsByPoint.computeIfAbsent(point, _ -> evaluatePoint(point, context));
    }

    private SchemaHistory.PastCatalog evaluatePoint(Plan point, StatementContext context) {
        Long value;
        try (PinnedSnapshot pin = session.database.acquireSnapshot(false)) {
            RowStream rows = session.services
                    .executor()
                    .prepareQuery(point)
                    .execute(context.createContext(pin.getState(), Map.of()));
            value = (Long) RowBatch.concatenate(point.getOutputTypes(), rows.readAllBatches())
                    .getRow(0)
                    .getFirst();
        }
        if (value == null) {
            throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "the argument of AS OF must not be null");
        }
        try {
            long version = point.getOutputTypes().getFirst().kind() == TypeKind.BIGINT
                    ? value
                    : Cancellation.callCancellably(
                            () -> session.database.getDatabase().getHistory().findVersion(value));
            DatabaseState state = transaction.pinPastVersion(version);

            return new SchemaHistory.PastCatalog(version, state.getCatalog());
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    DatabaseState getState(long version) {
        return transaction.pinPastVersion(version);
    }

    /** Returns {@code snapshot} with each of {@code tables} under its scan id. */
    DatabaseSnapshot addTables(DatabaseSnapshot snapshot, List<PastTable> tables) {
        DatabaseSnapshot result = snapshot;
        for (PastTable table : tables) {
            result = TableSubsets.addTable(
                    result, getState(table.version()), table.definition().id(), table.scanId());
        }
        return result;
    }
}
