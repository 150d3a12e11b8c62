package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Autocommit statements whose runs outlast the owner's reservation, as on an overloaded machine. */
@Tag("slow")
class SlowRerunTest extends EngineTestBase {
    private static final Duration SLOW_RUN_DURATION = Duration.ofMillis(60);
    private static final int VACUUM_COUNT = 5;

    /** A round sends at most a commit and a reservation, so these are more than the 30 rounds of one commit. */
    private static final int OVERTAKEN_REQUEST_COUNT = 70;

    @AfterEach
    void resetHooks() {
        cluster.beforePut = _ -> {};
        cluster.beforeRemoteOwnerRequest = () -> {};
        cluster.setMinInheritedColumnCount(Integer.MAX_VALUE);
    }

    @Test
    void commitsABulkUpdateWhoseRunsEachOverlapAVacuum() {
        cluster.setMinInheritedColumnCount(2);
        local.execute("CREATE TABLE people (id int PRIMARY KEY, code int, score int, note text)");
        local.execute("INSERT INTO people SELECT i, i, 0, 'note' FROM generate_series(1, 30000) i");
        AtomicInteger vacuumCount = new AtomicInteger();
        AtomicBoolean isVacuuming = new AtomicBoolean();
        cluster.beforePut = key -> {
            if (key.endsWith(".parquet") && vacuumCount.get() < VACUUM_COUNT && !isVacuuming.getAndSet(true)) {
                local.execute("VACUUM FULL people");
                Uninterruptibles.sleepUninterruptibly(SLOW_RUN_DURATION);
                vacuumCount.incrementAndGet();
                isVacuuming.set(false);
            }
        };

        assertThat(remote.execute("UPDATE people SET score = score + 1").tag()).isEqualTo("UPDATE 30000");

        assertThat(vacuumCount).hasValue(VACUUM_COUNT);
        assertThat(local.queryValue("SELECT sum(score), count(note) FROM people"))
                .isEqualTo("30000|30000");
    }

    @Test
    void commitsAPointWriteThatOutlastsEveryReservationOfACommit() {
        AtomicInteger requestCount = new AtomicInteger();
        cluster.beforeRemoteOwnerRequest = () -> updateRowFirst(requestCount);

        remote.execute("UPDATE accounts SET balance = balance + 1000 WHERE id = 1");

        assertThat(readAccounts()).containsExactly("1|" + (1100 + OVERTAKEN_REQUEST_COUNT), "2|200");
    }

    /** The update waits until the reservation of the remote node, if there is one, has expired. */
    private void updateRowFirst(AtomicInteger requestCount) {
        if (requestCount.incrementAndGet() <= OVERTAKEN_REQUEST_COUNT) {
            local.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
        }
    }
}
