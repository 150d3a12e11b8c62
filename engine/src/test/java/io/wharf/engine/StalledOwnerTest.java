package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StalledOwnerTest extends EngineTestBase {
    @Test
    void aPointWriteDoesNotQueueBehindAnUndecidedCommit() {
        CompletableFuture<Void> release = new CompletableFuture<>();
        cluster.beforePut = key -> {
            if (key.contains("/manifests/")) {
                release.join();
            }
        };
        CompletableFuture<?> undecided =
                CompletableFuture.runAsync(() -> remote.execute("UPDATE accounts SET balance = 0 WHERE id = 1"));
        TestSession session = openSession(1);
        try {
            // A write can still be sent until the owner's put has been stuck for 2 s.
            await().atMost(Duration.ofSeconds(30)).until(() -> release.getNumberOfDependents() > 0);
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            Duration minDuration = Duration.ofHours(1);
            for (int attempt = 0; attempt < 5; attempt++) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                session.expectError("UPDATE accounts SET balance = 0 WHERE id = 2", "57P03");
                minDuration = Comparators.min(minDuration, stopwatch.elapsed());
            }

            assertThat(minDuration)
                    .as("the fastest refusal, against the queue's timeout")
                    .isLessThan(Duration.ofSeconds(1));
        } finally {
            release.complete(null);
            undecided.exceptionally(_ -> null).join();
        }
    }

    /** A write that leaves the queue conflicts with the others, and so draws another value. A pause of the machine can cause that too, hence the retries. */
    @Test
    void pointWritesStayQueuedBehindASlowBatch() {
        int sessionCount = 16;
        local.execute("CREATE SEQUENCE runs");
        String sql = "UPDATE accounts SET balance = balance + nextval('runs') + length(pg_sleep(0.1)) WHERE id = 1";
        local.execute(sql);
        await().atMost(Duration.ofSeconds(60)).untilAsserted(() -> {
            long firstValue = Long.parseLong(local.queryValue("SELECT nextval('runs')"));
            runConcurrently(sessionCount, _ -> openSession(0).execute(sql));
            assertThat(Long.parseLong(local.queryValue("SELECT nextval('runs')")))
                    .isEqualTo(firstValue + sessionCount + 1);
        });
    }
}
