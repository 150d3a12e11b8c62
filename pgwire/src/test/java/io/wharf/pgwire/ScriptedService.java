package io.wharf.pgwire;

import io.wharf.catalog.ScramVerifier;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A service with a tiny language: "count N" yields N rows, "echo" yields its integer parameter, "array" has an int[] parameter, "copy" reads COPY
 * input, "begin" and "commit" change the status, "conflict" makes the commit fail, "fail" raises 22012, "write" runs out of memory after its commit, and anything else is a syntax error.
 */
final class ScriptedService implements SqlService {
    static final String PASSWORD = "secret";

    private static final ScramVerifier VERIFIER = ScramVerifier.createFromPassword(PASSWORD);
    private static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("n", SqlType.INTEGER));

    /** What the sessions were asked to do, in order. */
    final List<String> events = Collections.synchronizedList(new ArrayList<>());

    /** Whether an Execute waits for the end of its batch. */
    volatile boolean defersExecutions;

    final AtomicInteger openStreamCount = new AtomicInteger();
    final AtomicInteger retainedCount = new AtomicInteger();
    private final AtomicInteger lastProcessId = new AtomicInteger();
    private final Map<Integer, SessionClient> clients = new ConcurrentHashMap<>();

    @Override
    public int allocateProcessId() {
        return lastProcessId.incrementAndGet();
    }

    @Override
    public void cancelStatement(int processId, int secretKey) {
        if (clients.get(processId).hasSecretKey(secretKey)) {
            events.add("cancel");
        }
    }

    @Override
    public Optional<ScramVerifier> findVerifier(String userName) {
        return Optional.of(VERIFIER).filter(_ -> userName.equals("admin"));
    }

    @Override
    public SqlSession openSession(
            String userName, String databaseName, int processId, Map<String, String> settings, SessionClient client) {
        settings.forEach(client::reportSetting);
        clients.put(processId, client);
        return new ScriptedSession(client);
    }

    private record Statement(String text) implements SqlSession.ParsedStatement, SqlSession.PreparedStatement {
        @Override
        public List<SqlType> getParameterTypes() {
            return switch (text) {
                case "echo" -> List.of(SqlType.INTEGER);
                case "array" -> List.of(SqlType.findByOid(1007).orElseThrow());
                default -> List.of();
            };
        }

        @Override
        public boolean isQuery() {
            return text.startsWith("count");
        }

        @Override
        public boolean receivesCopyData() {
            return text.equals("copy");
        }

        @Override
        public List<ResultColumn> getResultColumns() {
            return text.equals("echo") || text.startsWith("count") ? COLUMNS : null;
        }
    }

    private final class Result implements SqlSession.StatementResult, RowStream {
        private final Iterator<?> values;

        Result(List<?> values) {
            this.values = values.iterator();
            openStreamCount.incrementAndGet();
        }

        @Override
        public RowStream getRows() {
            return this;
        }

        @Override
        public String getCommandTag(long sentRowCount) {
            return "DONE " + sentRowCount;
        }

        @Override
        public RowBatch readBatch() {
            return values.hasNext()
                    ? RowBatch.of(List.of(SqlType.INTEGER), List.of(Collections.singletonList(values.next())))
                    : null;
        }

        @Override
        public void close() {
            openStreamCount.decrementAndGet();
        }
    }

    private final class ScriptedSession implements SqlSession {
        private final SessionClient client;
        private TransactionStatus status = TransactionStatus.IDLE;
        private boolean committed;
        private boolean conflicts;

        ScriptedSession(SessionClient client) {
            this.client = client;
        }

        @Override
        public List<ParsedStatement> parseStatements(String commentedSql) {
            String sql = commentedSql.replaceFirst("--.*", "");
            if (!sql.matches(
                    "((count \\d{1,7}|echo|array|copy|begin|commit|fail|write|conflict|BEGIN READ ONLY|BEGIN|COMMIT|ROLLBACK)(;|$))*+")) {
                throw new WharfException(SqlState.SYNTAX_ERROR, "syntax error");
            }
            return Arrays.stream(sql.split(";", -1))
                    .filter(text -> !text.isEmpty())
                    .<ParsedStatement>map(Statement::new)
                    .toList();
        }

        @Override
        public PreparedStatement prepareStatement(ParsedStatement statement, List<SqlType> parameterTypes) {
            return (Statement) statement;
        }

        @Override
        public Retention retainStatement(PreparedStatement statement, long extraBytes) {
            retainedCount.incrementAndGet();
            return retainedCount::decrementAndGet;
        }

        @Override
        public StatementResult executeStatement(
                PreparedStatement statement, List<Object> parameters, boolean endsImplicitTransaction) {
            String text = ((Statement) statement).text();
            events.add(text + (endsImplicitTransaction ? " (last)" : ""));
            switch (text) {
                case "fail" -> throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
                case "write" -> {
                    committed = true;
                    throw new OutOfMemoryError("injected");
                }
                case "conflict" -> conflicts = true;
                case "begin" -> status = TransactionStatus.IN_TRANSACTION;
                case "commit" -> {
                    status = TransactionStatus.IDLE;
                    committed = true;
                }
                case "copy" -> {
                    CopyOptions options = new CopyOptions(
                            CopyOptions.Format.TEXT,
                            '\t',
                            "\\N",
                            CopyOptions.Header.ABSENT,
                            '"',
                            '"',
                            Set.of(),
                            Set.of(),
                            Set.of());
                    CancellationPoints.runCancellable(
                                    () -> {
                                        if (events.contains("cancel")) {
                                            throw new WharfException(SqlState.QUERY_CANCELED, "cancelled");
                                        }
                                    },
                                    client.receiveCopy("t", COLUMNS, options)::readAllBatches)
                            .forEach(batch -> events.add("copied " + batch.rowCount()));
                }
                default -> {
                    return new Result(
                            text.equals("echo")
                                    ? parameters
                                    : LongStream.rangeClosed(1, Long.parseLong(text.substring("count ".length())))
                                            .boxed()
                                            .toList());
                }
            }
            return new Result(List.of());
        }

        @Override
        public boolean canBatch(PreparedStatement previous, PreparedStatement next) {
            return defersExecutions;
        }

        @Override
        public List<StatementResult> tryExecuteBatch(
                List<SqlSession.Execution> executions, boolean endsImplicitTransaction) {
            return List.of();
        }

        @Override
        public void finishImplicitTransaction() {
            if (conflicts) {
                conflicts = false;
                throw new WharfException(SqlState.SERIALIZATION_FAILURE, "conflict");
            }
            events.add("finish");
        }

        @Override
        public void failTransaction() {
            events.add("rollback");
            status = status == TransactionStatus.IDLE ? status : TransactionStatus.FAILED;
        }

        @Override
        public boolean mayHaveCommitted() {
            return committed;
        }

        @Override
        public void acknowledgeCommit() {
            committed = false;
        }

        @Override
        public TransactionStatus getTransactionStatus() {
            return status;
        }

        @Override
        public ZoneId getTimeZone() {
            return ZoneOffset.UTC;
        }

        @Override
        public List<ResultColumn> findCursorColumns(String name) {
            return null;
        }

        @Override
        public StatementResult fetchCursor(String name, long maxRowCount) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void closeCursor(String name) {}

        @Override
        public PreparedStatement findStatement(String name) {
            return null;
        }

        @Override
        public void closeStatement(String name) {}

        @Override
        public void addQueueDelay(long delayNanos) {}

        @Override
        public long getIdleTimeoutMillis() {
            return 0;
        }

        @Override
        public void cancelStatement() {
            events.add("cancel");
        }

        @Override
        public void close() {}
    }
}
