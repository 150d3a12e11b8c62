package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Moves money through every commit path at once, and compares the balances with the acknowledged transfers. */
@Tag("slow")
class TransferTest extends EngineTestBase {
    private static final int ACCOUNT_COUNT = 6;
    private static final int THREAD_COUNT = 10;
    private static final int TRANSFERS_PER_THREAD = 40;

    /** Each moves 1 from account {@code %1$d} to account {@code %2$d}. */
    private static final List<String> TRANSFERS = List.of(
            "INSERT INTO accounts VALUES (%1$d, -1), (%2$d, 1)"
                    + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance",
            "UPDATE accounts SET balance = balance - 1 WHERE id = %1$d;"
                    + " UPDATE accounts SET balance = balance + 1 WHERE id = %2$d",
            "UPDATE accounts SET balance = balance + CASE id WHEN %1$d THEN -1 ELSE 1 END WHERE id + 0 IN (%1$d, %2$d)",
            "BEGIN; UPDATE accounts SET balance = balance - 1 WHERE id = %1$d;"
                    + " UPDATE accounts SET balance = balance + 1 WHERE id = %2$d; COMMIT",
            "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = balance - 1 WHERE id = %1$d;"
                    + " UPDATE accounts SET balance = balance + 1 WHERE id = %2$d; COMMIT");

    @Test
    void appliesExactlyTheAcknowledgedTransfers() throws Exception {
        local.execute("TRUNCATE accounts; INSERT INTO accounts SELECT generate_series(0, %d), 0"
                .formatted(ACCOUNT_COUNT - 1));
        AtomicLongArray expectedBalances = new AtomicLongArray(ACCOUNT_COUNT);
        runConcurrently(THREAD_COUNT, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            Random random = new Random(threadIndex);
            for (int iteration = 0; iteration < TRANSFERS_PER_THREAD; iteration++) {
                int fromId = random.nextInt(ACCOUNT_COUNT);
                int toId = (fromId + 1 + random.nextInt(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT;
                if (tryTransfer(
                        session, TRANSFERS.get(random.nextInt(TRANSFERS.size())).formatted(fromId, toId))) {
                    expectedBalances.decrementAndGet(fromId);
                    expectedBalances.incrementAndGet(toId);
                }
                assertThat(session.queryValue("SELECT count(*), sum(balance) FROM accounts"))
                        .isEqualTo(ACCOUNT_COUNT + "|0");
            }
        });
        assertThat(readAccounts())
                .isEqualTo(IntStream.range(0, ACCOUNT_COUNT)
                        .mapToObj(id -> id + "|" + expectedBalances.get(id))
                        .toList());
    }

    /** Only a transaction block may lose a conflict. */
    private static boolean tryTransfer(TestSession session, String sql) {
        try {
            session.execute(sql);
            return true;
        } catch (WharfException e) {
            assertThat(e.getSqlState()).as(e.getMessage()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
            assertThat(sql).startsWith("BEGIN");
            session.execute("ROLLBACK");
            return false;
        }
    }
}
