package io.wharf.cluster.inprocess;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Increments under a seeded schedule of faults, evictions, compaction and collection. The seed fixes the schedule but
 * not the thread interleaving. The system property {@code wharf.faultSeeds} sets the number of seeds.
 */
class RandomFaultTest extends InProcessCluster {
    private static final int FAULT_COUNT = 25;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.faultSeeds", 2));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsEveryAcknowledgedIncrementAndNoRefusedOne(long seed) {
        setOptions(createOptions(Duration.ofMillis(300), Duration.ofMillis(50), Duration.ofMillis(100), TIMEOUT));
        InProcessNode[] nodes = {startNode("ingest-0"), startNode("etl-0"), startNode("dev-0")};
        nodes[0].createCounters(DATABASE).putCounter(-1, 0);
        InProcessNode maintenance = startNode("maintenance-0");
        CounterTable counters = maintenance.openCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(maintenance.service, Duration.ofMillis(seed % 2 * 300));
        IncrementLoad load = new IncrementLoad(this, nodes);
        Random random = new Random(seed);
        for (int faultIndex = 0; faultIndex < FAULT_COUNT; faultIndex++) {
            InProcessNode victim = nodes[random.nextInt(nodes.length)];
            injectFault(random, victim, nodes[random.nextInt(nodes.length)]);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(random.nextInt(150)));
            collector.collectGarbage();
            resumeNode(victim);
            load.awaitProgress(3);
            if (faultIndex % 5 == 0) {
                waitUntilAsserted(counters::compactTable);
            }
        }
        load.stopAndCheck(this);
    }

    private void injectFault(Random random, InProcessNode victim, InProcessNode other) {
        switch (random.nextInt(6)) {
            case 0 -> pauseNode(victim);
            case 1 -> network.cutLink(victim.nodeId, FaultyNetwork.ANY_NODE);
            case 2 -> network.cutLink(FaultyNetwork.ANY_NODE, victim.nodeId);
            case 3 -> victim.store.injectAlways(Operation.WRITE, "", FaultyStore.LOSE_RESPONSE);
            case 4 -> victim.store.pauseBefore(Operation.WRITE, "/manifests/");
            default -> victim.store.pauseAfter(Operation.WRITE, "/manifests/");
        }
        if (random.nextBoolean() && !victim.equals(other)) {
            evictNode(victim, other);
        }
    }
}
