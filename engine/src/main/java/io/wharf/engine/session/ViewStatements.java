package io.wharf.engine.session;

import io.wharf.common.WharfException;
import io.wharf.engine.refresh.RefreshCycle;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.write.WriteStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets a user's CREATE or REFRESH of a scheduled view first refresh the scheduled views that it reads, so that they reflect one version. */
record ViewStatements(SessionState session, StatementRun run) {
    /** Each attempt can lose to a scheduled refresh of one of the views. */
    private static final int MAX_ATTEMPT_COUNT = 20;

    /** Returns the result of {@code write}, which executes {@code run}. Any other statement just runs. */
    WriteStatement runAfterSources(Supplier<WriteStatement> write) {
        RefreshService service = session.services.refreshes().get();
        if (service == null
                || findScheduledInsert(run.getStatement().getLastPlan().getCommand()) == null) {
            return write.get();
        }
        Transaction transaction = session.transactions.getTransaction();
        if (!session.client.actsForUser()
                || !transaction.canAdvanceSnapshot()
                || transaction.isReadOnly()
                || transaction.hasChanges()) {
            return write.get();
        }
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                // The binding checks the user's privileges.
                Write insert = findScheduledInsert(
                        run.bindPlan(transaction.peekCatalog(true)).getCommand());
                Optional<RefreshCycle> cycle = insert == null
                        ? Optional.empty()
                        : service.refreshSources(session.database.getDatabase(), insert.table(), run.getCancellation());
                run.setRefreshCycle(cycle.map(RefreshCycle::getStart).orElse(null));
                cycle.ifPresent(joined -> transaction
                        .getChangeRanges()
                        .retainState(joined.getStart().state(), joined::close));
                // The snapshot of a failed attempt lacks the refreshes of this cycle.
                transaction.renewStatementSnapshot();
                return write.get();
            } catch (WharfException error) {
                if (!WriteStatement.isConflict(error)
                        || attemptCount == MAX_ATTEMPT_COUNT
                        || transaction.isCommitting()) {
                    throw error;
                }
            }
        }
    }

    private static @Nullable Write findScheduledInsert(Command command) {
        Write write = CommandQueries.findWrite(command);
        return write != null && write.table().findSchedule() != null ? write : null;
    }
}
