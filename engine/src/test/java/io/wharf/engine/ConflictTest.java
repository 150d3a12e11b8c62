package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConflictTest extends EngineTestBase {
    private static final String UPSERT = "INSERT INTO accounts VALUES ($1, 1), ($2, 1)"
            + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1";

    @Test
    void losesNoIncrementOfHotRowAcrossNodes() throws Exception {
        Set<String> returnedBalances = ConcurrentHashMap.newKeySet();
        runConcurrently(16, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            for (int iteration = 0; iteration < 20; iteration++) {
                returnedBalances.add(
                        session.queryValue("UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance"));
            }
        });
        assertThat(returnedBalances).hasSize(320);
        assertThat(readAccounts()).containsExactly("1|420", "2|200");
    }

    @Test
    void isolatesFailureWithinCombinedCommit() throws Exception {
        runConcurrently(8, threadIndex -> {
            TestSession session = openSession(0);
            for (int iteration = 0; iteration < 10; iteration++) {
                if (threadIndex % 2 == 0) {
                    session.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
                } else {
                    session.expectError("UPDATE accounts SET balance = NULL WHERE id = 1", "23502");
                }
            }
        });
        assertThat(readAccounts()).containsExactly("1|140", "2|200");
    }

    @Test
    void admitsOneOfRacingInserts() throws Exception {
        AtomicInteger successCount = new AtomicInteger();
        runConcurrently(8, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            for (int id = 10; id < 30; id++) {
                try {
                    session.execute("INSERT INTO accounts VALUES (%d, 0)".formatted(id));
                    successCount.incrementAndGet();
                } catch (WharfException e) {
                    assertThat(e.getSqlState()).isEqualTo(SqlState.UNIQUE_VIOLATION);
                }
            }
        });
        assertThat(successCount).hasValue(20);
    }

    @Test
    void replaysBatchWhoseReportedOutcomesStillHold() {
        local.executeWithoutSync("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        local.executeWithoutSync("UPDATE accounts SET balance = balance * 2 WHERE id = 1");
        remote.execute("UPDATE accounts SET balance = 10 WHERE id = 1");
        local.sync();
        assertThat(readAccounts()).containsExactly("1|22", "2|200");
    }

    @Test
    void abortsBatchWhoseRowCountWouldChange() {
        local.executeWithoutSync("UPDATE accounts SET balance = 0 WHERE id = 1");
        remote.execute("DELETE FROM accounts WHERE id = 1");
        TestSession.expectError(local::sync, "40001");
    }

    @Test
    void abortsBatchWhoseReturnedRowsWouldChange() {
        local.executeWithoutSync("UPDATE accounts SET balance = balance + 1 WHERE id = 1 RETURNING balance");
        remote.execute("UPDATE accounts SET balance = 10 WHERE id = 1");
        TestSession.expectError(local::sync, "40001");
    }

    @Test
    void abortsBatchThatIncludesQuery() {
        local.executeWithoutSync("SELECT balance FROM accounts WHERE id = 1");
        local.executeWithoutSync("UPDATE accounts SET balance = 101 WHERE id = 1");
        remote.execute("UPDATE accounts SET balance = 10 WHERE id = 1");
        TestSession.expectError(local::sync, "40001");
    }

    @Test
    void reportsKeyInsertedDuringStreamedCopyAsDuplicate() {
        RowStream rows = streamAccounts(10, 40, 10_000, () -> remote.execute("INSERT INTO accounts VALUES (77, 1)"));
        TestSession.expectError(() -> local.copyRows("accounts", rows), "23505");
        assertThat(readAccounts()).containsExactly("1|100", "2|200", "77|1");
    }

    @Test
    void recomputesChangedKeysAndRowCountOfBulkStatement() {
        local.execute("INSERT INTO accounts SELECT g, 0 FROM generate_series(10, 1009) g");
        local.executeWithoutSync("UPDATE accounts SET balance = balance + 1 WHERE balance < 50");
        remote.execute(
                "UPDATE accounts SET balance = 60 WHERE id = 10; UPDATE accounts SET balance = 5 WHERE id IN (1, 11)");
        local.sync();
        assertThat(local.query("SELECT * FROM accounts WHERE id <= 12 ORDER BY id"))
                .containsExactly("1|6", "2|200", "10|60", "11|6", "12|1");
    }

    @Test
    void runsBulkStatementAgainIfItsSourceChanged() {
        local.execute("CREATE TABLE deltas AS SELECT id, 1::bigint AS delta FROM accounts");
        local.executeWithoutSync(
                "MERGE INTO accounts a USING deltas d ON a.id = d.id WHEN MATCHED THEN UPDATE SET balance = balance + delta");
        remote.execute("UPDATE deltas SET delta = 5; UPDATE accounts SET balance = 0 WHERE id = 1");
        local.sync();
        assertThat(readAccounts()).containsExactly("1|5", "2|205");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO accounts a USING deltas d ON a.id = d.id WHEN MATCHED THEN UPDATE SET balance = balance + delta"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (d.id, delta)",
                "MERGE INTO accounts a USING (SELECT g AS id, 1000000 AS delta FROM generate_series(1, 300000) g) d"
                        + " ON a.id = d.id WHEN MATCHED THEN UPDATE SET balance = balance + delta"
                        + " WHEN NOT MATCHED THEN INSERT VALUES (d.id, delta)",
                "INSERT INTO accounts SELECT id, sum(delta) FROM deltas GROUP BY id"
                        + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance"
            })
    void commitsBulkStatementUnderConstantUpserts(String bulkSql) throws Exception {
        local.execute("CREATE TABLE deltas (id bigint PRIMARY KEY, delta bigint)");
        local.execute("INSERT INTO deltas SELECT g, 1000000 FROM generate_series(1, 300000) g");
        AtomicBoolean finished = new AtomicBoolean();
        AtomicLong incrementCount = new AtomicLong();
        runConcurrently(3, threadIndex -> {
            if (threadIndex == 0) {
                try {
                    assertThat(remote.execute(bulkSql).tag()).endsWith(" 300000");
                } finally {
                    finished.set(true);
                }
                return;
            }
            TestSession session = openSession(0);
            PreparedStatement upsert = session.prepare(UPSERT);
            Random random = new Random(threadIndex);
            while (!finished.get()) {
                session.execute(upsert, 1L + random.nextInt(5), 10L + random.nextInt(200_000));
                incrementCount.addAndGet(2);
            }
        });
        assertThat(local.queryValue("SELECT count(*), sum(balance) FROM accounts"))
                .isEqualTo("300000|" + (300_000L * 1_000_000 + 300 + incrementCount.get()));
    }
}
