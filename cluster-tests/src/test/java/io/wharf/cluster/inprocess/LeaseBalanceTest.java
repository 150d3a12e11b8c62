package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Topology;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Databases spread over the nodes of their group. */
class LeaseBalanceTest extends InProcessCluster {
    private static final int DATABASE_COUNT = 40;

    @Test
    void joiningNodeTakesDatabasesWithoutLosingCommits() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofMillis(200), TIMEOUT, TIMEOUT));
        InProcessNode first = startNode("ingest-0");
        InProcessNode etl = startNode("etl-0");
        for (int index = 0; index < DATABASE_COUNT; index++) {
            first.createCounters("database" + index).putCounter(1, index);
        }
        InProcessNode second = startNode("ingest-1");

        waitUntil(() -> second.service.getOwnedVersions().size() >= 5
                && first.service.getOwnedVersions().size()
                                + second.service.getOwnedVersions().size()
                        == DATABASE_COUNT);
        assertThat(second.service.getOwnedVersions()).hasSizeLessThanOrEqualTo(DATABASE_COUNT / 2);
        assertThat(etl.service.getOwnedVersions()).isEmpty();
        for (long index = 0; index < DATABASE_COUNT; index++) {
            CounterTable counters = etl.openCounters("database" + index);
            waitUntilAsserted(() -> counters.putCounter(2, 1));
            assertThat(counters.readCounters()).isEqualTo(Map.of(1L, index, 2L, 1L));
            assertThat(readLease("database" + index).epoch())
                    .as("the database moves at most once")
                    .isBetween(1L, 2L);
        }
    }

    @Test
    void aBusyDatabaseGetsANodeOfItsOwn() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofMillis(200), TIMEOUT, TIMEOUT));
        InProcessNode first = startNode("ingest-0");
        startNode("ingest-1");
        IntStream.range(0, 3).forEach(index -> first.createCounters("idle" + index));
        CounterTable counters = first.createCounters(DATABASE);

        waitUntilAsserted(() -> {
            IntStream.range(0, 20).forEach(_ -> counters.incrementCounter(1));
            Topology topology = catalog.readTopology();
            assertThat(topology.listHeldDatabases(
                            topology.findHolder(readLease(DATABASE)).orElseThrow()))
                    .extracting(DatabaseRecord::name)
                    .containsExactly(DATABASE);
        });
    }

    @Test
    void stoppingNodeServesWritesWhileItsSuccessorLoads() {
        InProcessNode first = startNode("ingest-0");
        List<CounterTable> tables = IntStream.range(0, DATABASE_COUNT)
                .mapToObj(index -> first.createCounters("database" + index))
                .toList();
        InProcessNode second = startNode("ingest-1");
        waitUntil(() -> first.service.getTopology().isUp(second.service.getNode()));
        Gate replay = second.store.pauseAfter(Operation.READ, "/manifests/");

        CompletableFuture<InProcessNode> stopped = runInBackground(() -> {
            first.stopNode();
            return first;
        });
        replay.awaitArrival();
        tables.forEach(counters -> counters.putCounter(1, 1));
        replay.openGate();
        getResult(stopped);

        waitUntil(() -> second.service.getOwnedVersions().size() == DATABASE_COUNT);
        assertThat(second.openCounters("database0").readCounters()).isEqualTo(Map.of(1L, 1L));
    }
}
