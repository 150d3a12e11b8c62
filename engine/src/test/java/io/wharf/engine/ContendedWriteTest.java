package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Point writes of two nodes to the same rows. */
class ContendedWriteTest extends EngineTestBase {
    private static final String UPSERT = "INSERT INTO accounts VALUES (1, 1), (2, 1)"
            + " ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + excluded.balance";

    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();

    @BeforeEach
    void addRegistry() {
        Metrics.addRegistry(registry);
    }

    @AfterEach
    void removeRegistry() {
        Metrics.removeRegistry(registry);
        cluster.beforeRemoteOwnerRequest = () -> {};
    }

    @Test
    void reservesTheTableInsteadOfConflicting() throws Exception {
        long staleCount = countSteps("stale_commit");
        long reservationCount = countSteps("reservation");
        long upsertCount = runBesideLocalUpserts(300);

        assertThat(readAccounts()).containsExactly("1|" + (100 + upsertCount), "2|" + (200 + upsertCount));
        assertThat(countSteps("reservation") - reservationCount).isGreaterThan(200);
        assertThat(countSteps("stale_commit") - staleCount).isLessThan(100);
    }

    @Test
    void commitsOnANodeThatOutlastsItsFirstReservation() throws Exception {
        cluster.beforeRemoteOwnerRequest = () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(60));
        long upsertCount = runBesideLocalUpserts(3);

        assertThat(readAccounts()).containsExactly("1|" + (100 + upsertCount), "2|" + (200 + upsertCount));
    }

    /** Returns the number of all upserts. Those of the owner's node continue until the other node has committed {@code remoteCount}. */
    private long runBesideLocalUpserts(int remoteCount) throws Exception {
        AtomicLong upsertCount = new AtomicLong();
        AtomicBoolean isFinished = new AtomicBoolean();
        runConcurrently(3, index -> {
            TestSession session = openSession(index == 0 ? 1 : 0);
            try {
                for (int count = 0; index == 0 ? count < remoteCount : !isFinished.get(); count++) {
                    session.execute(UPSERT);
                    upsertCount.incrementAndGet();
                }
            } finally {
                isFinished.set(true);
            }
        });
        return upsertCount.get();
    }

    private long countSteps(String phase) {
        return registry.get("wharf.phase").tag("phase", phase).timer().count();
    }
}
