package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A statement with its parameter values, and the position in its result. */
final class Portal implements SessionClient.NamedPortal, AutoCloseable {
    private static final RowBatch EMPTY_BATCH = new RowBatch(List.of(), 0);

    /** The rows of one SQL FETCH. The portal's next use skips those that are unread. */
    private final class Fetch implements RowStream {
        private long remainingCount;
        private boolean skipped;

        Fetch(long rowCount) {
            this.remainingCount = rowCount;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            if (skipped) {
                throw new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the portal has advanced past the rows of this FETCH");
            }
            if (remainingCount == 0 || !hasNextRow()) {
                return null;
            }
            int rowCount = (int) Math.min(remainingCount, batch.rowCount() - nextRowIndex);
            remainingCount -= rowCount;
            nextRowIndex += rowCount;
            return batch.gather(
                    IntStream.range(nextRowIndex - rowCount, nextRowIndex).toArray(), rowCount);
        }

        void skipRemainingRows() {
            long unreadCount = remainingCount;
            for (; remainingCount > 0 && hasNextRow(); remainingCount--) {
                nextRowIndex++;
            }
            skipped |= remainingCount < unreadCount;
        }
    }

    private final @Nullable PreparedStatement statement;
    private final List<@Nullable Object> parameters;
    private final FormatCodes resultFormats;
    private @Nullable StatementResult result;
    private @Nullable RowStream rows;
    private RowBatch batch = EMPTY_BATCH;
    private int nextRowIndex;
    private long bindNumber;
    private boolean describesOnStart;
    private boolean deferred;
    private @Nullable WharfException startError;
    private @Nullable StatementResult earlyResult;
    private @Nullable Fetch lastFetch;

    /** {@code statement} is null for an empty query. */
    Portal(@Nullable PreparedStatement statement, List<@Nullable Object> parameters, FormatCodes resultFormats) {
        this.statement = statement;
        this.parameters = parameters;
        this.resultFormats = resultFormats;
    }

    /** Returns the portal of a simple query, which describes its rows once the statement has started. */
    static Portal createSimple(PreparedStatement statement) {
        Portal portal = new Portal(statement, List.of(), FormatCodes.ALL_TEXT);
        portal.describesOnStart = true;
        return portal;
    }

    long getBindNumber() {
        return bindNumber;
    }

    void setBindNumber(long number) {
        bindNumber = number;
    }

    boolean isStarted() {
        return result != null;
    }

    /** Returns what an Execute with {@code maxRowCount} runs to completion, or null if it may do anything else. */
    SqlSession.@Nullable Execution findWholeExecution(int maxRowCount) {
        return statement == null || deferred || isStarted() || (maxRowCount > 0 && statement.getResultColumns() != null)
                ? null
                : new SqlSession.Execution(statement, parameters);
    }

    boolean receivesCopyData() {
        return statement != null && statement.receivesCopyData();
    }

    boolean isQuery() {
        return statement != null && statement.isQuery();
    }

    /** Fixes the snapshot of a query before its Execute, which also reports any error. */
    void startQuery(SqlSession session) {
        try {
            earlyResult = session.executeStatement(Objects.requireNonNull(statement), parameters, false);
            rows = earlyResult.getRows();
        } catch (WharfException e) {
            if (e.getSqlState() == SqlState.QUERY_CANCELED || e.getSqlState() == SqlState.SERIALIZATION_FAILURE) {
                throw e;
            }
            startError = e;
        }
    }

    @Override
    public @Nullable List<ResultColumn> findQueryColumns() {
        return statement != null && statement.isQuery() ? statement.getResultColumns() : null;
    }

    /** A bound query has started before any later statement runs. */
    @Override
    public RowStream fetchRows(long maxRowCount) {
        if (!isQuery()) {
            throw WharfException.createUnsupported("FETCH or MOVE on the portal of a statement that is not a query");
        }
        prepareRead();
        lastFetch = new Fetch(maxRowCount);
        return lastFetch;
    }

    private void prepareRead() {
        if (startError != null) {
            throw startError;
        }
        if (lastFetch != null) {
            lastFetch.skipRemainingRows();
        }
    }

    void markDeferred() {
        deferred = true;
    }

    /** Writes all of {@code batchResult}, which a batch has produced for this portal. */
    void writeResult(StatementResult batchResult, ZoneId timeZone, MessageWriter writer) {
        writeResult(batchResult, Long.MAX_VALUE, timeZone, writer);
    }

    void writeResult(StatementResult newResult, long maxRowCount, ZoneId timeZone, MessageWriter writer) {
        result = newResult;
        rows = newResult.getRows();
        writeRows(newResult, maxRowCount, timeZone, writer);
    }

    void writeDescription(MessageWriter writer) {
        writer.writeRowDescription(statement == null ? null : statement.getResultColumns(), resultFormats);
    }

    /** Runs the statement unless it has started, and writes up to {@code maxRowCount} rows and the closing message. */
    void executePortal(SqlSession session, long maxRowCount, boolean endsImplicitTransaction, MessageWriter writer) {
        if (statement == null) {
            writer.writeMessage('I');
            return;
        }
        prepareRead();
        // The commit of a write ends the effect of SET LOCAL.
        ZoneId timeZone = session.getTimeZone();
        if (result == null) {
            result = earlyResult != null
                    ? earlyResult
                    : session.executeStatement(statement, parameters, endsImplicitTransaction);

            if (describesOnStart && statement.getResultColumns() != null) {
                writeDescription(writer);
            }
            if (maxRowCount == Long.MAX_VALUE && result.tryWithhold()) {
                StatementResult withheld = result;
                writer.deferMessages(() -> writeResult(withheld, timeZone, writer));
                return;
            }
            rows = result.getRows();
        } else if (statement.getResultColumns() == null) {
            throw new WharfException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "portal cannot be run again");
        }
        writeRows(result, maxRowCount, isQuery() ? session.getTimeZone() : timeZone, writer);
    }

    private void writeRows(StatementResult result, long maxRowCount, ZoneId timeZone, MessageWriter writer) {
        long sentRowCount = 0;
        for (; sentRowCount < maxRowCount && hasNextRow(); sentRowCount++) {
            writer.writeDataRow(batch, nextRowIndex++, resultFormats, timeZone);
        }
        if (sentRowCount == maxRowCount) {
            writer.writeMessage('s');
        } else {
            writer.writeMessage('C', result.getCommandTag(sentRowCount));
        }
    }

    @Override
    public void close() {
        RowStream openRows = rows;
        rows = null;
        batch = EMPTY_BATCH;
        nextRowIndex = 0;
        if (openRows != null) {
            openRows.close();
        }
    }

    private boolean hasNextRow() {
        while (nextRowIndex == batch.rowCount()) {
            RowBatch nextBatch = rows == null ? null : rows.readBatch();
            if (nextBatch == null) {
                close();
                return false;
            }
            batch = nextBatch;
            nextRowIndex = 0;
        }
        return true;
    }
}
