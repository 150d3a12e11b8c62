package io.wharf.engine.session;

import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.command.Command;
import io.wharf.store.StoreUnavailableException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a query. It keeps the query's snapshot pinned, makes the query active while it is read, and accounts for
 * the rows that wait for the client. Only a large result is refused, and only before its first row. */
final class QueryStream implements RowStream {
    private static final long MAX_UNACCOUNTED_BYTES = 32 << 10;

    private final RowStream rows;
    private final StatementRun run;
    private final ActiveStatement activeStatement;
    private final Runnable releaseSnapshot;
    private final MemoryAccount resultAccount;
    private long accountedBytes;
    private boolean closed;

    QueryStream(
            RowStream rows,
            StatementRun run,
            ActiveStatement activeStatement,
            Transaction transaction,
            MemoryAccount resultAccount) {
        if (rows.getBufferedBytes() > MAX_UNACCOUNTED_BYTES) {
            try {
                resultAccount.requireFreeBytes();
            } catch (WharfException refusal) {
                rows.close();
                throw refusal;
            }
        }
        this.resultAccount = resultAccount;
        this.rows = rows;
        this.run = run;
        this.activeStatement = activeStatement;
        this.releaseSnapshot = transaction.retainStream();
        accountBytes(rows.getBufferedBytes());
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (closed) {
            return null;
        }
        activeStatement.activateRun(run);
        run.getCancellation().throwIfCancelled();
        try {
            RowBatch batch =
                    run.measureWork(() -> Optional.ofNullable(rows.readBatch())).orElse(null);
            if (batch == null) {
                // An export to a bucket uploads its files after the last row.
                if (!(run.getStatement().getLastPlan().getCommand() instanceof Command.CopyTo copy
                        && copy.bucket() != null)) {
                    activeStatement.stopTimeout();
                }
                close();
            } else {
                run.addReturnedRows(batch.rowCount());
                accountBytes(batch.getSizeBytes() + rows.getBufferedBytes());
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
            accountBytes(0);
            releaseSnapshot.run();
            rows.close();
        }
    }

    private void accountBytes(long heldBytes) {
        long newBytes = heldBytes > MAX_UNACCOUNTED_BYTES ? heldBytes : 0;
        if (newBytes != accountedBytes) {
            resultAccount.addBytes(newBytes - accountedBytes);
            accountedBytes = newBytes;
        }
    }
}
