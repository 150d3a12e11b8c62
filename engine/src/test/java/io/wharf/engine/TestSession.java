package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Drives a session as the wire protocol does, and renders rows as {@code a|b}. */
final class TestSession implements SessionClient, AutoCloseable {
    record Result(String tag, List<String> rows) {}

    static final int SECRET_KEY = 4711;

    final Map<String, String> reportedSettings = new HashMap<>();
    final List<String> notices = new ArrayList<>();
    final SqlSession session;
    final int processId;
    volatile boolean disconnected;
    private RowStream copyInput;

    TestSession(Engine engine, String userName, String databaseName, Map<String, String> settings) {
        processId = engine.allocateProcessId();
        session = engine.openSession(userName, databaseName, processId, settings, this);
    }

    /** Runs a simple query, and returns the result of its last statement. */
    @CanIgnoreReturnValue
    Result execute(String sql) {
        return abortOnError(() -> {
            List<SqlSession.ParsedStatement> statements = session.parseStatements(sql);
            Result result = null;
            for (int index = 0; index < statements.size(); index++) {
                PreparedStatement prepared = session.prepareStatement(statements.get(index), List.of());
                result = runStatement(prepared, List.of(), index == statements.size() - 1);
            }
            session.finishImplicitTransaction();
            return result;
        });
    }

    @CanIgnoreReturnValue
    Result execute(PreparedStatement statement, Object... parameters) {
        return abortOnError(() -> {
            Result result = runStatement(statement, Arrays.asList(parameters), true);
            session.finishImplicitTransaction();
            return result;
        });
    }

    /** Runs one statement of a pipeline, which {@link #sync} ends. */
    @CanIgnoreReturnValue
    Result executeWithoutSync(String sql) {
        return abortOnError(() -> runStatement(
                session.prepareStatement(session.parseStatements(sql).getFirst(), List.of()), List.of(), false));
    }

    /** Runs one statement of a query string. If the session allows it, the result is read only on request. */
    Supplier<Result> executeWithheld(String sql) {
        return abortOnError(() -> {
            StatementResult result = session.executeStatement(
                    session.prepareStatement(session.parseStatements(sql).getFirst(), List.of()), List.of(), false);
            return result.tryWithhold() ? () -> readResult(result) : Suppliers.ofInstance(readResult(result));
        });
    }

    /** Runs {@code statement} for each of {@code parameterRows} in one pipeline. */
    List<Result> executeBatch(PreparedStatement statement, List<List<Object>> parameterRows) {
        return abortOnError(() -> {
            List<StatementResult> batchResults = session.canBatch(statement, statement)
                    ? session.tryExecuteBatch(
                            parameterRows.stream()
                                    .map(row -> new SqlSession.Execution(statement, row))
                                    .toList(),
                            true)
                    : List.of();
            List<Result> results = batchResults.isEmpty()
                    ? parameterRows.stream()
                            .map(row -> runStatement(statement, row, false))
                            .toList()
                    : batchResults.stream().map(TestSession::readResult).toList();
            session.finishImplicitTransaction();
            return results;
        });
    }

    /** Runs {@code statements} as one batch, and returns no result if the session declines that. */
    List<Result> executeBatch(List<String> statements) {
        return abortOnError(() -> {
            List<SqlSession.Execution> executions = statements.stream()
                    .map(sql -> new SqlSession.Execution(prepare(sql), List.of()))
                    .toList();
            PreparedStatement first = executions.getFirst().statement();
            assertThat(executions).allMatch(execution -> session.canBatch(first, execution.statement()));
            List<Result> results = session.tryExecuteBatch(executions, true).stream()
                    .map(TestSession::readResult)
                    .toList();
            session.finishImplicitTransaction();
            return results;
        });
    }

    boolean canBatch(String sql) {
        PreparedStatement statement = prepare(sql);
        return session.canBatch(statement, statement);
    }

    void sync() {
        session.finishImplicitTransaction();
    }

    PreparedStatement prepare(String sql) {
        PreparedStatement statement =
                session.prepareStatement(session.parseStatements(sql).getFirst(), List.of());
        session.finishImplicitTransaction();
        return statement;
    }

    @CanIgnoreReturnValue
    Result copyRows(String tableName, RowStream rows) {
        copyInput = rows;
        return execute("COPY " + tableName + " FROM STDIN");
    }

    List<String> query(String sql) {
        return execute(sql).rows();
    }

    String queryValue(String sql) {
        List<String> rows = query(sql);
        assertThat(rows).hasSize(1);
        return rows.getFirst();
    }

    @CanIgnoreReturnValue
    WharfException expectError(String sql, String sqlStateCode) {
        return expectError(() -> execute(sql), sqlStateCode);
    }

    @CanIgnoreReturnValue
    static WharfException expectError(Runnable action, String sqlStateCode) {
        WharfException error = catchThrowableOfType(WharfException.class, action::run);
        assertThat(error).as("expected error %s", sqlStateCode).isNotNull();
        assertThat(error.getSqlState().getCode()).as(error.getMessage()).isEqualTo(sqlStateCode);
        return error;
    }

    @Override
    public boolean isConnection() {
        return true;
    }

    @Override
    public void reportSetting(String name, String value) {
        reportedSettings.put(name, value);
    }

    @Override
    public void sendNotice(String severity, String sqlStateCode, String message) {
        notices.add(severity + " " + sqlStateCode);
    }

    @Override
    public RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options) {
        return copyInput;
    }

    @Override
    public long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows) {
        return rows.readAllBatches().stream().mapToLong(RowBatch::rowCount).sum();
    }

    @Override
    public void deallocateStatement(String name) {}

    @Override
    public boolean hasSecretKey(int key) {
        return key == SECRET_KEY;
    }

    @Override
    public void closeConnection() {
        disconnected = true;
        session.cancelStatement();
    }

    @Override
    public void close() {
        session.close();
    }

    private Result runStatement(PreparedStatement statement, List<Object> parameters, boolean isLast) {
        return readResult(session.executeStatement(statement, parameters, isLast));
    }

    private static Result readResult(StatementResult result) {
        List<String> rows = new ArrayList<>();
        for (RowBatch batch : result.getRows().readAllBatches()) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                rows.add(batch.getRow(rowIndex).stream().map(String::valueOf).collect(Collectors.joining("|")));
            }
        }
        return new Result(result.getCommandTag(rows.size()), rows);
    }

    private <T> T abortOnError(Supplier<T> action) {
        try {
            return action.get();
        } catch (WharfException e) {
            session.failTransaction();
            throw e;
        }
    }
}
