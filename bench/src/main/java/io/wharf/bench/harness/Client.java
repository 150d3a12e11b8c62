package io.wharf.bench.harness;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.BaseStatement;
import org.postgresql.core.CachedQuery;
import org.postgresql.core.NativeQuery;
import org.postgresql.core.Query;
import org.postgresql.core.QueryExecutor;
import org.postgresql.core.SqlCommand;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection that reconnects after a failure and retries what the server did not apply. One thread uses it. */
public final class Client implements AutoCloseable {
    /** One attempt of a request. */
    @FunctionalInterface
    public interface Attempt<T> {
        T run(Connection connection) throws SQLException;
    }

    /** The session ended before a COPY had sent any row. pgjdbc reports that as a lost connection, without the server's error. */
    private static final class CopyNotStartedException extends SQLException {
        private static final long serialVersionUID = 1;

        CopyNotStartedException(SQLException cause) {
            super(cause.getMessage(), cause.getSQLState(), cause);
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Client.class);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_BACKOFF_MILLIS = 200;
    private static final Set<String> CONFLICT_STATES = Set.of("40001", "40P01");
    private static final Set<String> REFUSAL_STATES = Set.of("53000", "53300", "57P03");

    private final Target target;
    private final Group group;
    private final String database;
    private volatile @Nullable Connection connection;
    private volatile boolean closed;
    private long missCount;

    public Client(Target target, Group group, String database) {
        this.target = target;
        this.group = group;
        this.database = database;
    }

    /** Returns {@code count} connected clients. */
    public static List<Client> connectClients(Target target, Group group, String database, int count) {
        List<Client> clients = Stream.generate(() -> new Client(target, group, database))
                .limit(count)
                .toList();
        Tasks.runConcurrently(clients, client -> client.sendRequest(_ -> true));
        return clients;
    }

    public static boolean isRefusal(SQLException exception) {
        return REFUSAL_STATES.contains(String.valueOf(exception.getSQLState()));
    }

    /** Returns whether no session could be opened, so that the request was never sent. */
    public static boolean isConnectFailure(SQLException exception) {
        return "08001".equals(exception.getSQLState());
    }

    /** Returns whether the session has ended without applying the request, as at a planned restart of its node. */
    public static boolean isSessionEnd(SQLException exception) {
        return "57P01".equals(exception.getSQLState()) || exception instanceof CopyNotStartedException;
    }

    /** Returns whether a write that failed with {@code exception} may nevertheless have committed. */
    public static boolean isOutcomeUnknown(SQLException exception) {
        String state = String.valueOf(exception.getSQLState());
        return state.equals("40003")
                || (state.startsWith("08") && !isConnectFailure(exception) && !isSessionEnd(exception));
    }

    public static PreparedStatement prepareStatement(Connection connection, String sql, List<?> parameters)
            throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.size(); index++) {
            statement.setObject(index + 1, parameters.get(index));
        }
        return statement;
    }

    /** Runs {@code body} in a transaction block, and commits it. After a failure, it rolls the block back. */
    public static <T> T runTransaction(Connection connection, Attempt<T> body) throws SQLException {
        connection.setAutoCommit(false);
        try {
            T result = body.run(connection);
            connection.commit();
            return result;
        } finally {
            if (!connection.isClosed()) {
                connection.rollback();
                connection.setAutoCommit(true);
            }
        }
    }

    /** Runs {@code attempt} until it neither conflicts, nor is refused, nor meets the end of its session, or until the retry timeout. */
    public <T> T sendRequest(Attempt<T> attempt) throws SQLException {
        long deadline = Long.MAX_VALUE;
        SQLException sessionEnd = null;
        for (long backoffMillis = 1; ; backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
            try {
                T result = attempt.run(getConnection());
                if (sessionEnd != null && target.reportSessionEnd(group, sessionEnd)) {
                    missCount++;
                }
                return result;
            } catch (SQLException exception) {
                Connection failedConnection = connection;
                if (failedConnection != null
                        && (isSessionEnd(exception)
                                || String.valueOf(exception.getSQLState()).startsWith("08"))) {
                    // The driver does not mark a connection as closed after an I/O error in COPY.
                    failedConnection.abort(Runnable::run);
                }
                boolean refused = isRefusal(exception);
                missCount += refused ? 1 : 0;
                sessionEnd = isSessionEnd(exception) ? exception : sessionEnd;
                deadline = Math.min(deadline, Clock.getNanos() + RETRY_TIMEOUT.toNanos());
                if (closed
                        || Clock.getNanos() > deadline
                        || !(refused
                                || isSessionEnd(exception)
                                || CONFLICT_STATES.contains(String.valueOf(exception.getSQLState())))) {
                    throw exception;
                }
                Clock.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextLong(backoffMillis + 1)));
            }
        }
    }

    /** Runs one statement, with {@code parameters} bound if there are any, and returns its row count. */
    public long executeUpdate(String sql, List<?> parameters) throws SQLException {
        return sendRequest(connection -> {
            if (parameters.isEmpty()) {
                return executeUnparsed(connection, sql);
            }
            try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
                return statement.executeLargeUpdate();
            }
        });
    }

    /** Sends the statements of {@code sql} unnamed and as one transaction, and returns the sum of their row counts. */
    public long executeUnnamedUpdates(String sql, List<?> parameters) throws SQLException {
        return sendRequest(connection -> {
            try (PreparedStatement statement = prepareStatement(connection, sql, parameters)) {
                statement.unwrap(BaseStatement.class).setPrepareThreshold(0);
                statement.execute();
                long rowCount = 0;
                while (statement.getLargeUpdateCount() >= 0) {
                    rowCount += statement.getLargeUpdateCount();
                    statement.getMoreResults();
                }
                return rowCount;
            }
        });
    }

    /** Skips pgjdbc's parser, which costs more CPU than the generation of a large INSERT. */
    private static long executeUnparsed(Connection connection, String sql) throws SQLException {
        try (BaseStatement statement = connection.createStatement().unwrap(BaseStatement.class)) {
            // A text that is sent once must not stay on the server as a named statement.
            statement.setPrepareThreshold(0);
            Query query = connection
                    .unwrap(BaseConnection.class)
                    .getQueryExecutor()
                    .wrap(List.of(new NativeQuery(sql, new int[0], false, SqlCommand.BLANK)));
            statement.executeWithFlags(new CachedQuery(sql, query, false), QueryExecutor.QUERY_NO_RESULTS);
            return statement.getLargeUpdateCount();
        }
    }

    public void executeStatements(String... statements) throws SQLException {
        for (String sql : statements) {
            executeUpdate(sql, List.of());
        }
    }

    /** Returns the first column of a query's first row. */
    public long queryLong(String sql) throws SQLException {
        return sendRequest(connection -> {
            try (PreparedStatement statement = connection.prepareStatement(sql);
                    ResultSet rows = statement.executeQuery()) {
                if (!rows.next()) {
                    throw new SQLException("no row from " + sql);
                }
                return rows.getLong(1);
            }
        });
    }

    /** Sends blocks of rows in text format, as one COPY, and returns the row count. A retry requests the blocks again. */
    public long copyRows(String table, int blockCount, IntFunction<byte[]> formatBlock) throws SQLException {
        return sendRequest(connection -> copyRows(connection, table, blockCount, formatBlock));
    }

    /** Makes one attempt of a COPY. */
    public static long copyRows(Connection connection, String table, int blockCount, IntFunction<byte[]> formatBlock)
            throws SQLException {
        CopyIn copy;
        try {
            copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + table + " FROM STDIN");
        } catch (SQLException exception) {
            throw "08006".equals(exception.getSQLState()) ? new CopyNotStartedException(exception) : exception;
        }
        for (int blockIndex = 0; blockIndex < blockCount; blockIndex++) {
            byte[] block = formatBlock.apply(blockIndex);
            copy.writeToCopy(block, 0, block.length);
        }
        return copy.endCopy();
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns how many attempts so far were refused, or were reported as failed because their session had ended. */
    public long getMissCount() {
        return missCount;
    }

    /** Returns the open connection, for requests that must not be retried. */
    public Connection getConnection() throws SQLException {
        Connection current = connection;
        if (!closed && (current == null || current.isClosed())) {
            current = target.connect(group, database);
            connection = current;
        }
        if (closed || current == null) {
            close();
            throw new SQLException("the client is closed", "08003");
        }
        return current;
    }

    /** Asks the server to cancel the running statement, and closes the client. Any thread may call it. */
    public void cancelAndClose() throws SQLException {
        closed = true;
        try {
            if (connection instanceof PGConnection current) {
                current.cancelQuery();
            }
        } catch (SQLException exception) {
            LOGGER.debug("the connection was already closed", exception);
        }
        close();
    }

    /** Closes the socket, which fails a running request. Any thread may call it. */
    @Override
    public void close() throws SQLException {
        closed = true;
        Connection current = connection;
        if (current != null) {
            current.abort(Runnable::run);
        }
    }
}
