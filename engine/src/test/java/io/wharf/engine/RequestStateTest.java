package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.vector.RowStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks the access mode, cursor position and cancellation that one statement leaves to the next. */
@Tag("slow")
class RequestStateTest extends EngineTestBase {
    @Test
    void readOnlyTransactionWritesOnlyRowsOfTemporaryTables() {
        local.execute("CREATE TEMP TABLE scratch (id int)");
        local.execute("BEGIN READ ONLY; INSERT INTO scratch SELECT id FROM accounts; COMMIT");
        assertThat(local.query("TABLE scratch")).hasSize(2);
        local.expectError("BEGIN READ ONLY; DROP TABLE scratch", "25006");
        local.expectError("ROLLBACK; BEGIN READ ONLY; DELETE FROM accounts", "25006");
    }

    @Test
    void preparedDdlUsesCatalogOfItsExecution() {
        var create = local.prepare("CREATE TABLE accounts (id int)");
        TestSession.expectError(() -> local.execute(create), "42P07");
        local.execute("DROP TABLE accounts");
        assertThat(local.execute(create).tag()).isEqualTo("CREATE TABLE");
    }

    @Test
    void eachExecutionOfBatchHasItsStatementTimestamp() {
        local.execute("CREATE TABLE events (id bigint, created_at timestamptz DEFAULT statement_timestamp())");
        var _ = local.executeBatch(local.prepare("INSERT INTO events VALUES ($1)"), List.of(List.of(1L), List.of(2L)));
        assertThat(local.queryValue("SELECT count(DISTINCT created_at) FROM events"))
                .isEqualTo("2");
    }

    @Test
    void cursorUsesCurrentTimeout() {
        local.execute("BEGIN; DECLARE c CURSOR FOR SELECT g, md5(g::text) FROM generate_series(1, 30000000) g");
        local.execute("SET LOCAL statement_timeout = '200ms'");
        local.expectError("MOVE ALL c", "57014");
    }

    @Test
    void savepointBoundsTransactionMode() {
        local.execute("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s; DELETE FROM accounts; COMMIT");
        local.expectError("BEGIN READ ONLY; SAVEPOINT s; SET TRANSACTION READ WRITE", "25001");
        local.expectError("ROLLBACK TO s; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "25001");
    }

    @Test
    void partlyReadFetchAdvancesCursorByItsWholeCount() {
        local.execute("BEGIN; DECLARE c CURSOR FOR SELECT g, md5(g::text) FROM generate_series(1, 3000000) g");
        try (RowStream rows = local.session
                .executeStatement(local.prepare("FETCH 200000 c"), List.of(), false)
                .getRows()) {
            assertThat(rows.readBatch().rowCount()).isLessThan(200_000);
        }
        assertThat(local.queryValue("FETCH 1 c")).startsWith("200001|");
    }

    @Test
    void cancelRequestBetweenStatementsAppliesToTheNext() {
        local.session.cancelStatement();
        local.executeWithoutSync("SELECT 1");
        local.session.cancelStatement();
        local.expectError("INSERT INTO accounts VALUES (4, 0)", "57014");
        assertThat(readAccounts()).hasSize(2);
    }

    @Test
    void timeoutIgnoresFinishedStatement() throws InterruptedException {
        String upsert =
                "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1";
        local.execute(upsert + "; SET statement_timeout = '3s'");
        local.executeWithoutSync(upsert);
        Thread.sleep(Duration.ofMillis(3500));
        local.sync();
        assertThat(remote.queryValue("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo("102");
    }

    @Test
    void cancelRequestDoesNotFailTransactionControl() {
        for (String sql : List.of("BEGIN", "SAVEPOINT s", "ROLLBACK TO s", "RELEASE s", "ROLLBACK")) {
            var statement = local.session.prepareStatement(
                    local.session.parseStatements(sql).getFirst(), List.of());
            local.session.cancelStatement();
            assertThat(sql).startsWith(local.execute(statement).tag());
        }
    }
}
