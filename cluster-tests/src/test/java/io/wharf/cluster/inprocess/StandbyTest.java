package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a standby holds, and what it costs. {@code FailoverSimulation} times its takeovers. */
class StandbyTest extends InProcessCluster {
    private InProcessNode owner;
    private CounterTable counters;

    @BeforeEach
    void startOwner() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ZERO, TIMEOUT, TIMEOUT));
        owner = startNode("ingest-0");
        counters = owner.createCounters(DATABASE);
        counters.putCounter(0, 1);
    }

    @Test
    void followsTheLogEvenWithoutPushes() {
        InProcessNode standby = startStandby("maintenance-0");
        InProcessNode dashboards = startNode("dashboards-0");
        network.cutLink("ingest-0", "maintenance-0");
        long version = counters.putCounter(1, 1);

        waitUntil(() -> standby.service
                        .findFollowedState(counters.database.getId())
                        .orElseThrow()
                        .getVersion()
                == version);
        assertThat(dashboards.service.listFollowedSnapshots()).isEmpty();
    }

    @Test
    void prefetchesKeyIndexesOnlyInTheOwnersGroup() {
        AtomicInteger otherGroupReadCount = countDataReads(startStandby("maintenance-0"));
        flushSparseKeys(1);
        InProcessNode sibling = startNode("ingest-1");
        AtomicInteger readCount = countDataReads(sibling);
        waitUntil(() -> sibling.service.countStandbyDatabases() == 1);
        assertThat(otherGroupReadCount).hasValue(0);

        AtomicLong firstId = new AtomicLong(1);
        waitUntil(() -> {
            flushSparseKeys(firstId.incrementAndGet());
            return readCount.get() > 0;
        });
    }

    @Test
    void releasesADatabaseThatWouldFillItsHeap() {
        setHeapLimits(1 << 20, 4 << 20);
        InProcessNode standby = startStandby("ingest-1");
        AtomicLong firstId = new AtomicLong(1);
        waitUntil(() -> {
            counters.putRange(firstId.getAndAdd(4000), 4000, 1);
            return standby.service.listFollowedSnapshots().isEmpty();
        });
    }

    private InProcessNode startStandby(String nodeId) {
        InProcessNode standby = startNode(nodeId);
        waitUntil(() -> standby.service.countStandbyDatabases() == 1 && owner.service.countOwnerSubscribers() == 1);
        return standby;
    }

    private void flushSparseKeys(long firstId) {
        LongStream.of(3, 1, 2).forEach(factor -> counters.putCounter(firstId + factor * 1_000_000, 1));
        counters.compactTable();
    }

    private static AtomicInteger countDataReads(InProcessNode node) {
        AtomicInteger readCount = new AtomicInteger();
        node.store.injectAlways(FaultyStore.Operation.READ, "/data/", request -> {
            readCount.incrementAndGet();
            return request.get();
        });
        return readCount;
    }
}
