package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the results of blocks that lose a conflict, and which of them get 40001. */
class ConflictOutcomeTest extends EngineTestBase {
    private static final String CONFLICTING_WRITE = "UPDATE accounts SET balance = balance + 1";

    @Test
    void countsBothChangesOfKeyThatMergeDeletesAndInserts() {
        local.execute("CREATE TABLE source AS SELECT id, 0 AS balance FROM accounts");
        remote.execute("BEGIN");
        var merge = remote.executeWithheld(
                "MERGE INTO accounts t USING source s ON t.id = s.id AND t.balance = s.balance"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.balance) WHEN NOT MATCHED BY SOURCE THEN DELETE");
        local.execute("UPDATE accounts SET balance = 3 WHERE id = 1");
        remote.execute("COMMIT");
        assertThat(merge.get().tag()).isEqualTo("MERGE 4");
        assertThat(readAccounts()).containsExactly("1|0", "2|0");
    }

    @Test
    void updateByKeyConflictsAfterEarlierWriteOfItsRow() {
        remote.execute("BEGIN; SELECT id FROM accounts FOR UPDATE; UPDATE accounts SET balance = 10 WHERE id = 1");
        local.execute("UPDATE accounts SET balance = 20 WHERE id = 1");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void keepsGeneratedValuesOfManyInserts() {
        local.execute("CREATE TABLE orders (id serial PRIMARY KEY)");
        remote.execute("BEGIN;" + "INSERT INTO orders DEFAULT VALUES RETURNING id;".repeat(110) + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE);
        remote.execute("COMMIT");
        assertThat(local.queryValue("SELECT count(*), max(id) FROM orders")).isEqualTo("110|110");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TEMP TABLE staging (id serial) ON COMMIT DROP",
                "CREATE TEMP VIEW recent AS TABLE accounts",
                "TRUNCATE orders RESTART IDENTITY"
            })
    void catchesUpAfterUnrelatedDdl(String ddl) {
        local.execute("CREATE TABLE orders (id serial)");
        remote.execute("BEGIN;" + ddl + ";" + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE + "; CREATE TEMP TABLE unrelated (id int)");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|102", "2|202");
    }

    @Test
    void serializableCountsCaughtDuplicateAsRead() {
        local.execute("CREATE TABLE orders (id int)");
        remote.expectError(
                "BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s; INSERT INTO accounts VALUES (1, 0)", "23505");
        remote.execute("ROLLBACK TO s; INSERT INTO orders VALUES (1)");
        local.execute("DELETE FROM accounts WHERE id = 1");
        remote.expectError("COMMIT", "40001");
    }
}
