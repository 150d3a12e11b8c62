package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Writes in WITH, under privileges and concurrent commits. The differential script has their results. */
class CompoundWriteTest extends AccessTestBase {
    @Test
    void eachWriteNeedsItsPrivilege() {
        local.execute("GRANT SELECT, INSERT ON accounts TO PUBLIC");
        first.expectError("WITH d AS (DELETE FROM accounts) SELECT 1", "42501");
        first.expectError("WITH u AS (UPDATE accounts SET balance = 0) INSERT INTO accounts VALUES (3, 0)", "42501");
        first.expectError("WITH i AS (INSERT INTO accounts VALUES (3, 0)) DELETE FROM accounts", "42501");
        assertThat(first.queryValue("WITH i AS (INSERT INTO accounts VALUES (3, 0) RETURNING id) TABLE i"))
                .isEqualTo("3");
    }

    @Test
    void changingOneRowTwiceIsAnError() {
        local.expectError(
                "WITH u AS (UPDATE accounts SET balance = 0 WHERE id = 1) UPDATE accounts SET id = id + 10", "21000");
        local.expectError("WITH d AS (DELETE FROM accounts) UPDATE accounts SET id = id + 10", "21000");
    }

    @Test
    void concurrentTransfersLoseNoUpdate() throws Exception {
        local.execute("CREATE TABLE transfers (balance bigint)");
        runConcurrently(4, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            for (int count = 0; count < 20; count++) {
                session.execute("""
                        WITH debit AS (UPDATE accounts SET balance = balance - 1 WHERE id = 1 RETURNING balance),
                             credit AS (UPDATE accounts SET balance = balance + 1 WHERE id = 2)
                        INSERT INTO transfers TABLE debit""");
            }
        });
        assertThat(local.query("SELECT balance FROM accounts ORDER BY id")).containsExactly("20", "280");
        assertThat(local.queryValue("SELECT count(DISTINCT balance) FROM transfers"))
                .isEqualTo("80");
    }
}
