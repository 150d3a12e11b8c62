package io.wharf.cluster.differential;

import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** Runs each step on both servers, and keeps its effects only if both succeed, so that their states stay equal. */
record SessionPair(Connection postgres, Connection wharf) implements AutoCloseable {
    private static final Pattern TRANSACTION_CONTROL = Pattern.compile(
            "(?i)(begin|start|commit|end|rollback|abort|savepoint|release|(set|prepare)\\s+transaction)\\b");

    /** Statements that act on other sessions, name files or URLs, or change settings that the driver depends on. */
    private static final Pattern EXCLUDED_SQL = Pattern.compile(
            "(?i)^((create|alter|drop)\\s+(role|user|group|database|system|subscription)|reassign|drop\\s+owned"
                    + "|attach|install|load|export|import)\\b|\\w://|\\bread_\\w+\\s*\\(|pg_(terminate|cancel)_backend"
                    + "|datestyle|client_encoding|standard_conforming_strings|statement_timeout|^(reset|discard)\\s+all");

    /** A missing privilege, a statement that cannot run in a transaction block, a timeout, or a resource limit. */
    private static final Pattern ORACLE_LIMIT_STATE = Pattern.compile("42501|25001|57014|5[34]...");

    private static final Pattern CURSOR_MOVEMENT = Pattern.compile("(?is)(?:fetch|move)\\b.*\\s(\\S+)");

    private static final Pattern WRITE = Pattern.compile("(?is)(insert|update|merge|copy|commit|create.*\\bselect)\\b");
    private static final Result SKIPPED = new Result(Verdict.SKIPPED, "");

    record Result(Verdict verdict, String description) {}

    private boolean isOpen() throws SQLException {
        return !postgres.isClosed() && !wharf.isClosed();
    }

    Result compareStep(Step step) throws SQLException, IOException {
        if (!isOpen() || EXCLUDED_SQL.matcher(step.text()).find()) {
            return SKIPPED;
        }
        if (TRANSACTION_CONTROL.matcher(step.text()).lookingAt()) {
            return compareTransactionControl(step);
        }
        boolean isInBlock = getTransactionState(postgres) != TransactionState.IDLE;
        String begin = getBeginSql(isInBlock);
        String commit = isInBlock ? "RELEASE suite_step" : "COMMIT";
        String rollback = getRollbackSql(isInBlock);
        executeIfOpen(postgres, begin);
        Outcome expected = Outcome.observeStep(step, postgres);
        if (postgres.isClosed()
                || ORACLE_LIMIT_STATE.matcher(expected.sqlState()).matches()) {
            executeIfOpen(postgres, rollback);
            return SKIPPED;
        }
        // Random values would differ between the servers.
        boolean needsRollback = expected.isError() || new QueryText(step.text()).callsRandomFunction();
        boolean usesAutocommit = !isInBlock && !needsRollback;
        if (!usesAutocommit) {
            executeIfOpen(wharf, begin);
        }
        Outcome actual = Outcome.observeStep(step, wharf);
        String end = needsRollback || actual.isError() ? rollback : commit;
        executeIfOpen(postgres, end);
        if (!usesAutocommit) {
            executeIfOpen(wharf, end);
        }
        Matcher cursorMovement = CURSOR_MOVEMENT.matcher(step.text());
        if (expected.isError() != actual.isError() && cursorMovement.matches()) {
            // A rollback does not restore the position of a cursor.
            compareStatement("CLOSE " + cursorMovement.group(1));
        }
        return createResult(step, expected, actual);
    }

    Verdict compareStatement(String sql) throws SQLException, IOException {
        return compareStep(new Step(sql, connection -> Probes.runStatement(connection, sql)))
                .verdict();
    }

    /** Moves the rows that {@code step} may have committed from Wharf's tails into files. */
    void flushWrittenRows(Step step) throws SQLException {
        if (isOpen()
                && getTransactionState(wharf) == TransactionState.IDLE
                && WRITE.matcher(step.text()).lookingAt()) {
            TestCluster.executeSql(wharf, "VACUUM FULL");
        }
    }

    /** Returns whether both databases now hold only an empty schema public. */
    boolean dropAllObjects() throws SQLException, IOException {
        String sql;
        try (Statement statement = postgres.createStatement();
                ResultSet rows = statement.executeQuery("""
                SELECT concat('DROP SCHEMA ' || string_agg(quote_ident(nspname), ', ') || ' CASCADE;', 'CREATE SCHEMA public')
                FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema)'""")) {
            rows.next();
            sql = rows.getString(1);
        }
        return compareStatement(sql) == Verdict.SAME;
    }

    @Override
    public void close() throws SQLException {
        try (postgres) {
            wharf.close();
        }
    }

    private Result compareTransactionControl(Step step) throws SQLException, IOException {
        Outcome actual = Outcome.observeStep(step, wharf);
        boolean isRefused = actual.sqlState().equals("0A000");
        Outcome expected = isRefused ? actual : Outcome.observeStep(step, postgres);
        if (expected.isError() || actual.isError()) {
            executeIfOpen(postgres, "ROLLBACK");
            executeIfOpen(wharf, "ROLLBACK");
        }
        return isRefused ? new Result(Verdict.REFUSED, step.text()) : createResult(step, expected, actual);
    }

    private Result createResult(Step step, Outcome expected, Outcome actual) throws SQLException, IOException {
        Verdict verdict = wharf.isClosed()
                ? Verdict.CRASH
                : new NondeterminismCheck(this::runOracleQuery, new QueryText(step.text()), expected, actual)
                        .refineVerdict(Verdict.compareOutcomes(step.text(), expected, actual));
        return new Result(
                verdict,
                verdict == Verdict.SAME || verdict == Verdict.SAME_ERROR
                        ? ""
                        : Outcome.describeDifference(step, expected, actual));
    }

    private Outcome runOracleQuery(String setupSql, String sql) throws SQLException, IOException {
        boolean isInBlock = !postgres.isClosed() && getTransactionState(postgres) != TransactionState.IDLE;
        executeIfOpen(postgres, getBeginSql(isInBlock));
        Step step = new Step(sql, connection -> {
            TestCluster.executeSql(connection, setupSql + "; SET TRANSACTION READ ONLY");
            return Probes.runStatement(connection, sql);
        });
        Outcome outcome = Outcome.observeStep(step, postgres);
        executeIfOpen(postgres, getRollbackSql(isInBlock));
        return outcome;
    }

    private static String getBeginSql(boolean isInBlock) {
        return isInBlock ? "SAVEPOINT suite_step" : "BEGIN";
    }

    private static String getRollbackSql(boolean isInBlock) {
        return isInBlock ? "ROLLBACK TO suite_step; RELEASE suite_step" : "ROLLBACK";
    }

    private static TransactionState getTransactionState(Connection connection) throws SQLException {
        return connection.unwrap(BaseConnection.class).getTransactionState();
    }

    private static void executeIfOpen(Connection connection, String sql) throws SQLException {
        if (!connection.isClosed()) {
            TestCluster.executeSql(connection, sql);
        }
    }
}
