package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.node.CommitOptions;
import io.wharf.common.SqlState;
import io.wharf.table.DatabaseSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How followers learn of new versions, and what that costs in storage requests. */
class FreshnessTest extends InProcessCluster {
    @Test
    void receivesPushedVersionsWithoutReadingTheLog() {
        CounterTable writer = startNode("ingest-0").createCounters(DATABASE);
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable reader = dashboards.openCounters(DATABASE);
        reader.putCounter(0, 0);
        reader.readCounters();
        dashboards.store.injectAlways(Operation.READ, "/manifests/", FaultyStore.LOSE_REQUEST);
        // A clock that runs behind keeps the head confirmation valid for the whole test.
        dashboards.advanceClock(TIMEOUT.negated());
        long version = writer.putCounter(1, 1);
        waitUntil(() -> reader.readVersion() == version);
    }

    @Test
    void readsStorageWithinThreeSecondsWhenPushesAreLost() {
        CounterTable writer = startNode("ingest-0").createCounters(DATABASE);
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable reader = dashboards.openCounters(DATABASE);
        network.isolateNode("ingest-0");
        long version = writer.putCounter(1, 1);
        dashboards.advanceClock(Duration.ofSeconds(3));
        assertThat(reader.readVersion()).isEqualTo(version);
    }

    @Test
    void evictsTheLeastRecentlyUsedDatabaseWhenUnflushedRowsExceedTheBudget() {
        InProcessNode owner = startNode("ingest-0");
        List<String> names = List.of("pinned", "old", "recent");
        for (int index = 0; index < names.size(); index++) {
            CounterTable writer = owner.createCounters(names.get(index));
            for (int id = 0; id < 10 + index; id++) {
                writer.putCounter(id, 1);
            }
        }
        setMaxTailBytes(20 * 2 * Long.BYTES);
        InProcessNode dashboards = startNode("dashboards-0");
        try (PinnedSnapshot pinned = dashboards.openCounters("pinned").acquireSnapshot()) {
            CounterTable old = dashboards.openCounters("old");
            long recentVersion = dashboards.openCounters("recent").readVersion();
            dashboards.advanceClock(Duration.ofSeconds(5));

            waitUntil(() -> dashboards.service.listFollowedSnapshots().size() < names.size());
            assertThat(dashboards.service.listFollowedSnapshots())
                    .extracting(DatabaseSnapshot::getVersion)
                    .containsExactlyInAnyOrder(pinned.getState().getVersion(), recentVersion);
            assertThat(old.readCounters()).hasSize(11);
        }
    }

    @Test
    void refusesReadsThatItCannotConfirm() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.store.injectEverywhere(FaultyStore.LOSE_REQUEST);
        owner.advanceClock(Duration.ofSeconds(3));
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> counters.readVersion());
    }

    @Test
    void countsAConfirmationFromWhenItWasSent() {
        CounterTable writer = startNode("ingest-0").createCounters(DATABASE);
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable reader = dashboards.openCounters(DATABASE);
        network.isolateNode("ingest-0");
        Gate response = dashboards.store.pauseAfter(Operation.READ, "/manifests/");
        CompletableFuture<Map<Long, Long>> earlyRead = runInBackground(reader::readCounters);
        response.awaitArrival();
        long version = writer.putCounter(1, 1);
        dashboards.advanceClock(Duration.ofSeconds(20));
        response.openGate();
        getResult(earlyRead);
        assertThat(reader.readVersion()).isEqualTo(version);
    }

    @Test
    void sharesConfirmationsAmongAllQueries() {
        startNode("ingest-0").createCounters(DATABASE);
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable reader = dashboards.openCounters(DATABASE);
        AtomicInteger probeCount = new AtomicInteger();
        dashboards.store.injectAlways(Operation.READ, "/manifests/", request -> {
            probeCount.incrementAndGet();
            return request.get();
        });
        long startNanos = System.nanoTime();
        for (int queryIndex = 0; queryIndex < 100_000; queryIndex++) {
            reader.acquireSnapshot().close();
        }
        assertThat(probeCount.get())
                .isLessThanOrEqualTo(2
                        + (int) Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    }

    @Test
    void idlesBelowOneHundredRequestsASecondWithFortyDatabases() {
        setOptions(CommitOptions.DEFAULT);
        List<InProcessNode> nodes = Stream.of("ingest", "etl", "dashboards", "science", "dev", "maintenance")
                .map(group -> startNode(group + "-0"))
                .toList();
        for (int index = 0; index < 40; index++) {
            String name = "database" + index;
            nodes.get(index % nodes.size()).createCounters(name);
            nodes.forEach(node -> node.openCounters(name));
        }
        long startNanos = System.nanoTime();
        long startCount = countRequests(nodes);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
        assertThat((countRequests(nodes) - startCount) * 1e9 / (System.nanoTime() - startNanos))
                .isLessThan(100);
    }

    private static long countRequests(List<InProcessNode> nodes) {
        return nodes.stream().mapToLong(node -> node.store.getRequestCount()).sum();
    }
}
