package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.api.SqlSession.TransactionStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class TransactionTest extends EngineTestBase {
    @Test
    void hidesChangesUntilCommit() {
        local.execute("BEGIN");
        local.execute("UPDATE accounts SET balance = balance - 30 WHERE id = 1");
        local.execute("CREATE TABLE transfers AS SELECT 30 AS amount");
        assertThat(readAccounts()).containsExactly("1|70", "2|200");
        assertThat(remote.queryValue("SELECT sum(balance) FROM accounts")).isEqualTo("300");
        remote.expectError("SELECT * FROM transfers", "42P01");

        local.execute("COMMIT");

        assertThat(remote.queryValue("SELECT sum(balance) + (SELECT amount FROM transfers) FROM accounts"))
                .isEqualTo("300");
    }

    @Test
    void rollsBackDataAndSchemaChanges() {
        local.execute("BEGIN; DELETE FROM accounts WHERE id = 1; DROP TABLE accounts; ROLLBACK");
        assertThat(readAccounts()).containsExactly("1|100", "2|200");
    }

    @Test
    void rollsBackEveryStatementOfFailedImplicitTransaction() {
        local.expectError("INSERT INTO accounts VALUES (3, 0); INSERT INTO accounts VALUES (1, 0)", "23505");
        assertThat(local.session.getTransactionStatus()).isEqualTo(TransactionStatus.IDLE);
        assertThat(readAccounts()).containsExactly("1|100", "2|200");
    }

    @Test
    void refusesStatementsInFailedBlock() {
        local.execute("BEGIN; DELETE FROM accounts");
        local.expectError("SELECT 1 / 0", "22012");
        assertThat(local.session.getTransactionStatus()).isEqualTo(TransactionStatus.FAILED);
        local.expectError("SELECT 1", "25P02");
        local.expectError("SHOW TimeZone", "25P02");

        assertThat(local.execute("COMMIT").tag()).isEqualTo("ROLLBACK");
        assertThat(readAccounts()).hasSize(2);
    }

    @Test
    void recoversFromErrorAtSavepoint() {
        local.execute("BEGIN; INSERT INTO accounts VALUES (3, 300); SAVEPOINT a; DELETE FROM accounts; SAVEPOINT b");
        local.expectError("INSERT INTO accounts VALUES (4, NULL)", "23502");
        local.execute("ROLLBACK TO a");
        local.expectError("RELEASE b", "3B001");
        local.execute("ROLLBACK TO a; RELEASE a; COMMIT");
        assertThat(readAccounts()).containsExactly("1|100", "2|200", "3|300");
    }

    @Test
    void warnsAboutMisplacedTransactionControl() {
        local.execute("COMMIT");
        local.execute("BEGIN; BEGIN; ROLLBACK");
        assertThat(local.notices).containsExactly("WARNING 25P01", "WARNING 25001");
        local.expectError("SAVEPOINT a", "25P01");
        local.expectError("BEGIN; CREATE DATABASE other", "25001");
    }

    @Test
    void refusesWritesInReadOnlyTransaction() {
        local.expectError("BEGIN READ ONLY; DELETE FROM accounts", "25006");
        local.expectError("ROLLBACK; BEGIN READ ONLY; SELECT 1; SET TRANSACTION READ WRITE", "25001");
        local.execute("ROLLBACK; SET default_transaction_read_only = on");
        local.expectError("CREATE TABLE t (a int)", "25006");
    }

    @Test
    void reportsRowCountsAndReturnedRows() {
        assertThat(local.execute(
                        "INSERT INTO accounts VALUES (2, 0), (3, 1), (3, 2) ON CONFLICT DO NOTHING RETURNING *"))
                .isEqualTo(new TestSession.Result("INSERT 0 1", List.of("3|1")));
        assertThat(local.execute("UPDATE accounts SET balance = 5 FROM (VALUES (1), (1)) s (k) WHERE id = k")
                        .tag())
                .isEqualTo("UPDATE 1");
        assertThat(local.execute("DELETE FROM accounts WHERE id = 2 RETURNING balance"))
                .isEqualTo(new TestSession.Result("DELETE 1", List.of("200")));
        assertThat(local.execute("CREATE TABLE copied AS SELECT * FROM accounts")
                        .tag())
                .isEqualTo("SELECT 2");
        assertThat(local.execute("COPY accounts TO STDOUT").tag()).isEqualTo("COPY 2");
        assertThat(local.copyRows("accounts", streamAccounts(10, 2, 3, () -> {}))
                        .tag())
                .isEqualTo("COPY 6");
    }

    @Test
    void refusesToChangeOneRowTwice() {
        local.expectError(
                "INSERT INTO accounts VALUES (9, 1), (9, 2) ON CONFLICT (id) DO UPDATE SET balance = 0", "21000");
        local.expectError(
                "MERGE INTO accounts USING (VALUES (1), (1)) s (k) ON id = k WHEN MATCHED THEN UPDATE SET balance = 0",
                "21000");
    }

    @Test
    void executesOnlyAnalyzedExplain() {
        assertThat(local.query("EXPLAIN DELETE FROM accounts")).isNotEmpty();
        assertThat(readAccounts()).hasSize(2);
        assertThat(local.query("EXPLAIN ANALYZE DELETE FROM accounts")).contains("Rows: 2");
        assertThat(readAccounts()).isEmpty();
    }

    @Test
    void rebindsPreparedStatementAfterSchemaChange() {
        PreparedStatement select = local.prepare("SELECT balance FROM accounts WHERE id = $1");
        assertThat(local.execute(select, 1L).rows()).containsExactly("100");

        remote.execute("DROP TABLE accounts; CREATE TABLE accounts AS SELECT 7::bigint AS balance, 1::bigint AS id");
        assertThat(local.execute(select, 1L).rows()).containsExactly("7");

        remote.execute("DROP TABLE accounts; CREATE TABLE accounts (id bigint, balance text)");
        TestSession.expectError(() -> local.execute(select, 1L), "0A000");
    }

    @Test
    void validatesAddedConstraintsAgainstRows() {
        local.execute("CREATE TABLE t (a int, b int); INSERT INTO t VALUES (1, NULL), (1, 2)");
        local.expectError("ALTER TABLE t ADD PRIMARY KEY (a)", "23505");
        local.expectError("ALTER TABLE t ALTER b SET NOT NULL", "23502");
        local.execute("DELETE FROM t WHERE b IS NULL; ALTER TABLE t ADD PRIMARY KEY (a)");
        remote.expectError("INSERT INTO t VALUES (1, 3)", "23505");
    }

    @Test
    void createsAndDropsDatabases() {
        local.execute("CREATE DATABASE other WITH ENCODING = 'UTF8' TEMPLATE template0");
        remote.expectError("CREATE DATABASE other", "42P04");
        local.expectError("DROP DATABASE " + databaseName, "55006");
        remote.execute("DROP DATABASE other");
        local.expectError("DROP DATABASE other", "3D000");
        local.execute("DROP DATABASE IF EXISTS other");
        assertThat(local.notices).containsExactly("NOTICE 00000");
    }
}
