package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.DatabaseSnapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New queries are refused while earlier ones keep waiting for an update, and those get their answers after it. */
@Tag("slow")
class SummaryOverloadTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final Duration ARRIVAL_INTERVAL = Duration.ofMillis(50);
    private static final int MAX_QUERY_COUNT = 600;

    @Test
    void refusesQueriesBehindTheUpdateOfASummary(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, 1)) {
            String sql = "SELECT min(price), max(price) FROM facts";
            fixture.repeatQuery(sql);
            fixture.getDatabase().insertFacts(5000);
            UpdateQueue queue = fixture.listEntries().getFirst().currentUpdates;
            assertThat(queue.tryAcquireLock()).isTrue();

            expectRefusal(() -> fixture.runLocally(sql, fixture.getDatabase().getSnapshot()), queue::releaseLock);
        }
    }

    /** All queries arrive before the overload begins, so none is refused on arrival. */
    @Test
    void refusesTheAdmittedExcessWhileAnUpdateIsBlocked(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, 1)) {
            String sql = "SELECT min(price), max(price) FROM facts";
            fixture.repeatQuery(sql);
            fixture.getDatabase().insertFacts(5000);
            UpdateQueue queue = fixture.listEntries().getFirst().currentUpdates;
            assertThat(queue.tryAcquireLock()).isTrue();
            Supplier<List<String>> query =
                    () -> fixture.runLocally(sql, fixture.getDatabase().getSnapshot());
            List<CompletableFuture<List<String>>> runs = IntStream.range(0, 40)
                    .mapToObj(_ -> CompletableFuture.supplyAsync(
                            () -> new Cancellation().runWithCancellableWaits(query), Thread::startVirtualThread))
                    .toList();

            try {
                await().atMost(TIMEOUT)
                        .until(() -> runs.stream().filter(Future::isDone).count() >= 40 - 16);
            } finally {
                queue.releaseLock();
            }

            await().atMost(TIMEOUT).until(() -> runs.stream().allMatch(Future::isDone));
            List<String> expectedRows = query.get();
            assertThat(runs)
                    .anyMatch(run -> !run.isCompletedExceptionally())
                    .allMatch(run -> run.isCompletedExceptionally()
                            ? run.exceptionNow() instanceof WharfException refusal
                                    && refusal.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
                            : run.resultNow().equals(expectedRows));
        }
    }

    @Test
    void refusesQueriesBehindTheUpdateOfRollups(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, 1, SummaryFixture.ROLLUP_SETTINGS)) {
            List<String> statements = IntStream.range(0, 30)
                    .mapToObj("SELECT flag, sum(price) FROM facts WHERE status <> 's%d' GROUP BY 1"::formatted)
                    .toList();
            for (int run = 0; run < 3; run++) {
                statements.forEach(
                        sql -> fixture.runLocally(sql, fixture.getDatabase().getSnapshot()));
            }
            assertThat(fixture.getRollups().getAnswerCount()).isPositive();
            fixture.getDatabase().insertFacts(200);
            CompletableFuture<Boolean> release = new CompletableFuture<>();
            DatabaseSnapshot slowSnapshot = Reflection.newProxy(DatabaseSnapshot.class, (_, method, arguments) -> {
                if (Thread.currentThread().getName().startsWith("summary-queue-")) {
                    release.join();
                }
                return method.invoke(fixture.getDatabase().getSnapshot(), arguments);
            });

            expectRefusal(() -> fixture.runLocally(statements.getFirst(), slowSnapshot), () -> release.complete(true));
        }
    }

    @Test
    void buildsOnceInTheBackgroundAndRefusesOtherRunsWithAProjection(@TempDir Path directory) {
        try (SummaryFixture fixture = new SummaryFixture(directory, 1, new SummaryCache.Settings(256 << 20, 0, 64))) {
            fixture.getDatabase().insertFacts(60_000);
            String sql = "SELECT flag, min(price), max(price) FROM facts WHERE created > '2000-01-01' GROUP BY 1";
            BiFunction<DatabaseSnapshot, Cancellation, List<String>> query = fixture.prepareQuery(sql);
            DatabaseSnapshot snapshot = fixture.getDatabase().getSnapshot();
            List<String> expectedRows = query.apply(snapshot, new Cancellation());
            assertThat(query.apply(snapshot, new Cancellation())).isEqualTo(expectedRows);

            // The statement that starts the build is cancelled, and the build is blocked.
            CompletableFuture<Boolean> release = new CompletableFuture<>();
            Cancellation starter = new Cancellation();
            WharfException timeout = new WharfException(SqlState.QUERY_CANCELED, "injected timeout");
            DatabaseSnapshot slowSnapshot = Reflection.newProxy(DatabaseSnapshot.class, (_, method, arguments) -> {
                if (Thread.currentThread().getName().startsWith("summary-queue-")) {
                    starter.cancel(timeout);
                    release.join();
                }
                return method.invoke(snapshot, arguments);
            });
            try {
                assertThatThrownBy(() -> query.apply(slowSnapshot, starter)).isSameAs(timeout);
                assertThatThrownBy(() -> query.apply(snapshot, new Cancellation()))
                        .isInstanceOfSatisfying(WharfException.class, refusal -> {
                            assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
                            assertThat(refusal.getHint())
                                    .startsWith("retry_after_ms=2000. To avoid the scan: CREATE INDEX ON ")
                                    .endsWith(
                                            "USING projection (created) WITH (groups='flag', measures='count(*), min(price), max(price)')");
                        });
            } finally {
                release.complete(true);
            }
            await().atMost(TIMEOUT)
                    .until(() -> fixture.listEntries().getFirst().runningBuild.get() == null);
            long builtRowCount = fixture.getStatistics().rowCount();
            assertThat(query.apply(snapshot, new Cancellation())).isEqualTo(expectedRows);
            assertThat(fixture.getStatistics().answerCount()).isEqualTo(1);
            assertThat(fixture.getStatistics().rowCount()).isEqualTo(builtRowCount);
        }
    }

    private static void expectRefusal(Supplier<List<String>> query, Runnable resumeUpdate) {
        List<CompletableFuture<List<String>>> runs = new ArrayList<>();
        while (runs.size() < MAX_QUERY_COUNT && runs.stream().noneMatch(Future::isDone)) {
            runs.add(CompletableFuture.supplyAsync(
                    () -> new Cancellation().runWithCancellableWaits(query), Thread::startVirtualThread));
            Uninterruptibles.sleepUninterruptibly(ARRIVAL_INTERVAL);
        }
        List<CompletableFuture<List<String>>> endedRuns =
                runs.stream().filter(Future::isDone).toList();
        resumeUpdate.run();

        assertThat(endedRuns)
                .isNotEmpty()
                .allMatch(run -> run.isCompletedExceptionally()
                        && run.exceptionNow() instanceof WharfException refusal
                        && refusal.getSqlState() == SqlState.INSUFFICIENT_RESOURCES);
        assertThat(runs.getFirst()).succeedsWithin(TIMEOUT).isEqualTo(query.get());
        assertThat(CompletableFuture.allOf(runs.toArray(CompletableFuture<?>[]::new))
                        .exceptionally(_ -> null))
                .succeedsWithin(TIMEOUT);
    }
}
