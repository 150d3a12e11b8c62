package io.wharf.engine.api;

import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.format.EncodedValues;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.parser.Parser;
import java.time.ZoneId;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's session. One thread calls it, except for {@link #cancelStatement}. After any error that it reports to
 * the client, from whatever source, the caller calls {@link #failTransaction}.
 */
public interface SqlSession extends AutoCloseable {
    enum TransactionStatus {
        IDLE,
        IN_TRANSACTION,
        FAILED
    }

    /** One syntactically valid statement. */
    interface ParsedStatement {}

    /** A statement with resolved types. The session binds it again if the schema changes. */
    interface PreparedStatement {
        List<SqlType> getParameterTypes();

        /** Returns null if the statement returns no rows. */
        @Nullable
        List<ResultColumn> getResultColumns();

        /** Returns whether the statement is a query that writes nothing. */
        default boolean isQuery() {
            return false;
        }

        /**
         * Returns the parameters of an execution in a form that only the session understands, or null if the caller must box
         * them. The result does not refer to the bytes of {@code parameters}.
         */
        default @Nullable List<@Nullable Object> tryDecodeParameters(EncodedValues parameters) {
            return null;
        }

        /** Returns the heap of the statement's plan. */
        default long estimatePlanBytes() {
            return 0;
        }

        /** Returns whether the statement is COPY FROM STDIN. */
        default boolean receivesCopyData() {
            return false;
        }
    }

    /** The outcome of a statement. The caller closes {@link #getRows}, at the latest when the transaction ends. */
    interface StatementResult {
        /** Returns the rows, which are produced as they are read; none if the statement returns no rows. */
        RowStream getRows();

        /** Returns the tag, such as {@code INSERT 0 5}, given the number of rows that were sent. */
        String getCommandTag(long sentRowCount);

        /** Returns whether the result is complete, stays readable after the transaction, and may change until it is first read. The caller then reads it as late as it can, which lets the transaction catch up with concurrent commits. */
        default boolean tryWithhold() {
            return false;
        }
    }

    /** A statement with the values of its parameters. */
    record Execution(PreparedStatement statement, List<@Nullable Object> parameters) {}

    /** Heap that counts against a limit of the node until this is closed, once. */
    interface Retention extends AutoCloseable {
        @Override
        void close();
    }

    /** Parses zero or more statements separated by semicolons. */
    List<ParsedStatement> parseStatements(String sql);

    /** Like {@link #parseStatements(String)}, after passing the size of the syntax tree to {@code reserveTokens}, which may throw. */
    default List<ParsedStatement> parseStatements(String sql, LongConsumer reserveTokens) {
        reserveTokens.accept(Parser.countTokens(sql));
        return parseStatements(sql);
    }

    /** {@code parameterTypes} may be short or hold UNKNOWN; the session infers those types. */
    PreparedStatement prepareStatement(ParsedStatement statement, List<SqlType> parameterTypes);

    /**
     * Accounts for a {@code statement} that the caller keeps under a name, with {@code extraBytes} of its own data. Throws
     * 53000 if the node's sessions keep too much.
     */
    Retention retainStatement(@Nullable PreparedStatement statement, long extraBytes);

    /**
     * Runs a statement. Outside a transaction block it joins the implicit transaction.
     *
     * @param endsImplicitTransaction whether no further statement will join the implicit transaction. If so, a write
     *     commits before this method returns, and can be run again after a conflict
     */
    StatementResult executeStatement(
            PreparedStatement statement, List<@Nullable Object> parameters, boolean endsImplicitTransaction);

    /** Returns whether {@link #tryExecuteBatch} takes an execution of {@code next} after one of {@code previous}. */
    boolean canBatch(PreparedStatement previous, PreparedStatement next);

    /**
     * Runs {@code executions} with the effect of one {@link #executeStatement} for each, but faster.
     *
     * @return the result of each; or none, without any effect, if one fails. The caller then runs them one by one
     */
    List<StatementResult> tryExecuteBatch(List<Execution> executions, boolean endsImplicitTransaction);

    /** Commits the implicit transaction, if there is one. Called at Sync and after a simple query. */
    void finishImplicitTransaction();

    /** Rolls back the implicit transaction, or marks the transaction block as failed. */
    void failTransaction();

    /** Returns whether a commit was sent, and not refused, since {@link #acknowledgeCommit}. A failure must then be reported as 40003. */
    boolean mayHaveCommitted();

    /** Notes that the responses so far tell the client the outcome of each commit, so that a later error cannot be taken for it. */
    void acknowledgeCommit();

    TransactionStatus getTransactionStatus();

    ZoneId getTimeZone();

    /** Returns the catalog of the transaction's snapshot, or the current one if the transaction has no snapshot yet. */
    default SchemaCatalog peekCatalog() {
        throw new UnsupportedOperationException("this session has no catalog");
    }

    /** Returns the columns of the cursor that DECLARE opened as {@code name}, or null if there is none. */
    @Nullable
    List<ResultColumn> findCursorColumns(String name);

    /** Returns the next {@code maxRowCount} rows of a cursor that {@link #findCursorColumns} finds. */
    StatementResult fetchCursor(String name, long maxRowCount);

    /** Closes a cursor that {@link #findCursorColumns} finds. */
    void closeCursor(String name);

    /** Returns the statement that PREPARE created as {@code name}, or null if there is none. */
    @Nullable
    PreparedStatement findStatement(String name);

    /** Deallocates a statement that {@link #findStatement} finds. */
    void closeStatement(String name);

    /** Counts the time for which a request has waited for a core toward the timeout of its first statement. */
    void addQueueDelay(long delayNanos);

    /** Returns how long the client may now stay idle before it is disconnected; 0 if there is no limit. */
    long getIdleTimeoutMillis();

    /** Cancels the running statement, if there is one, with error 57014. */
    void cancelStatement();

    @Override
    void close();
}
