package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationTest extends EngineTestBase {
    @Test
    void readsOneSnapshotByDefault() {
        local.execute("BEGIN");
        assertThat(readAccounts()).containsExactly("1|100", "2|200");
        remote.execute("UPDATE accounts SET balance = 0; INSERT INTO accounts VALUES (3, 0)");
        assertThat(readAccounts()).containsExactly("1|100", "2|200");
    }

    @Test
    void readsNewSnapshotInEachReadCommittedStatement() {
        local.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = 1 WHERE id = 1");
        remote.execute("UPDATE accounts SET balance = 2 WHERE id = 2");
        assertThat(readAccounts()).containsExactly("1|1", "2|2");
        local.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2; COMMIT");
        assertThat(readAccounts()).containsExactly("1|1", "2|3");
    }

    @Test
    void abortsSecondWriterOfRow() {
        local.execute("BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        remote.execute("BEGIN; UPDATE accounts SET balance = balance + 10 WHERE id = 1; COMMIT");
        local.expectError("COMMIT", "40001");
        assertThat(readAccounts()).containsExactly("1|110", "2|200");
    }

    @Test
    void abortsSecondTransactionThatSelectsRowForUpdate() {
        for (String level : List.of("READ COMMITTED", "REPEATABLE READ")) {
            for (String clause : List.of("WHERE id = 1", "ORDER BY balance LIMIT 1")) {
                String start =
                        "BEGIN ISOLATION LEVEL %s; SELECT id FROM accounts %s FOR UPDATE".formatted(level, clause);
                local.execute(start);
                remote.execute(start + "; COMMIT");
                local.expectError("COMMIT", "40001");
                local.execute(start);
                remote.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
                local.expectError("COMMIT", "40001");
                local.execute(start);
                remote.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 2");
                local.execute("COMMIT");
            }
        }
        assertThat(readAccounts()).containsExactly("1|104", "2|204");
    }

    @Test
    void abortsIfOneOfSeveralRowsSelectedForUpdateChanges() {
        local.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
        assertThat(local.query("SELECT balance FROM accounts ORDER BY id FOR UPDATE"))
                .containsExactly("100", "200");
        remote.execute("UPDATE accounts SET balance = 0 WHERE id = 2");
        local.expectError("UPDATE accounts SET balance = 201 WHERE id = 2; COMMIT", "40001");
    }

    @Test
    void abortsSecondInserterOfAbsentKey() {
        remote.execute("BEGIN; INSERT INTO accounts VALUES (3, 1)");
        local.execute("INSERT INTO accounts VALUES (3, 2)");
        remote.expectError("COMMIT", "40001");
        assertThat(readAccounts()).contains("3|2").hasSize(3);
    }

    @Test
    void leavesOneRowWhenTwoMergesInsertTheSameAbsentKey() {
        String merge =
                "MERGE INTO accounts a USING (VALUES (3, %d)) s (id, amount) ON a.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, amount)";
        remote.execute("BEGIN; " + merge.formatted(1));
        local.execute(merge.formatted(2));
        remote.expectError("COMMIT", "40001");
        assertThat(readAccounts()).contains("3|2").hasSize(3);
    }

    @Test
    void allowsWriteSkewUnderSnapshotIsolation() {
        startWriteSkew("REPEATABLE READ");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|0", "2|0");
    }

    @Test
    void abortsWriteSkewUnderSerializable() {
        startWriteSkew("SERIALIZABLE");
        remote.expectError("COMMIT", "40001");
        assertThat(readAccounts()).containsExactly("1|0", "2|200");
    }

    @Test
    void validatesReadsOfRolledBackSavepoint() {
        local.execute("CREATE TABLE audit (total bigint)");
        local.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a; SELECT * FROM accounts; ROLLBACK TO a");
        remote.execute("DELETE FROM accounts WHERE id = 1");
        local.expectError("INSERT INTO audit VALUES (300); COMMIT", "40001");
    }

    @Test
    void fixesIsolationLevelAtFirstQuery() {
        local.execute("BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE");
        assertThat(local.queryValue("SHOW transaction_isolation")).isEqualTo("serializable");
        local.expectError("SELECT 1; SET TRANSACTION ISOLATION LEVEL READ COMMITTED", "25001");
    }

    @Test
    void findsRowsJustCommittedOnAnotherNode() {
        TestSession reader = openSession(1);
        for (int id = 10; id < 40; id++) {
            local.execute("INSERT INTO accounts VALUES (%d, 0)".formatted(id));
            assertThat(reader.execute("DELETE FROM accounts WHERE id = " + id).tag())
                    .isEqualTo("DELETE 1");
            assertThat(reader.queryValue("SELECT count(*) FROM accounts")).isEqualTo("2");
        }
    }

    private void startWriteSkew(String isolationLevel) {
        for (TestSession session : List.of(local, remote)) {
            session.execute("BEGIN ISOLATION LEVEL " + isolationLevel + "; SELECT sum(balance) FROM accounts");
        }
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        remote.execute("UPDATE accounts SET balance = 0 WHERE id = 2");
        local.execute("COMMIT");
    }
}
