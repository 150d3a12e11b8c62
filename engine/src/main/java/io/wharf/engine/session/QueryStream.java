package io.wharf.engine.session;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.transaction.Transaction;
import io.wharf.store.StoreUnavailableException;
import org.jspecify.annotations.Nullable;

/** The rows of a query. It keeps the query's snapshot pinned, and makes the query active while it is read. */
final class QueryStream implements RowStream {
    private final RowStream rows;
    private final StatementRun run;
    private final ActiveStatement activeStatement;
    private final Transaction transaction;
    private boolean closed;

    QueryStream(RowStream rows, StatementRun run, ActiveStatement activeStatement, Transaction transaction) {
        this.rows = rows;
        this.run = run;
        this.activeStatement = activeStatement;
        this.transaction = transaction;
        transaction.retainStream();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (closed) {
            return null;
        }
        activeStatement.activateRun(run);
        run.getCancellation().throwIfCancelled();
        try {
            RowBatch batch = rows.readBatch();
            if (batch == null) {
                close();
            }
            return batch;
        } catch (StoreUnavailableException e) {
            throw StorageErrors.translateError(e);
        }
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            transaction.releaseStream();
            rows.close();
        }
    }
}
