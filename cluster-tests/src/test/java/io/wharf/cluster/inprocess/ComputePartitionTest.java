package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.Lease;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The compute nodes split into two parts that both reach storage. The lease goes to the part with writes, and stays there. */
class ComputePartitionTest extends InProcessCluster {
    private static final CommitOptions OPTIONS =
            createOptions(Duration.ofSeconds(3), Duration.ofSeconds(5), Duration.ofSeconds(1), Duration.ofSeconds(1));

    @ParameterizedTest
    @CsvSource({"2, 2", "5, 1", "1, 5"})
    void theLeaseStaysWithTheWriters(int ingestCount, int etlCount) {
        setOptions(OPTIONS);
        List<InProcessNode> ingestNodes = startGroup("ingest", ingestCount);
        ingestNodes.getFirst().createCounters(DATABASE);
        List<InProcessNode> etlNodes = startGroup("etl", etlCount);
        Topology topology = catalog.readTopology();
        List<NodeRecord> watchers =
                topology.getWatchers(topology.findHolder(readLease(DATABASE)).orElseThrow());
        CounterTable counters = etlNodes.stream()
                .filter(node -> !watchers.contains(node.service.getNode()))
                .findFirst()
                .orElse(etlNodes.getLast())
                .openCounters(DATABASE);
        splitNodes(ingestNodes, etlNodes);

        waitUntilAsserted(() -> counters.incrementCounter(1));
        Lease lease = readLease(DATABASE);
        for (Stopwatch stopwatch = Stopwatch.createStarted();
                stopwatch.elapsed().toSeconds() < 10; ) {
            waitUntilAsserted(() -> counters.incrementCounter(1));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
        }

        assertThat(readLease(DATABASE)).isEqualTo(lease);
    }

    @Test
    void aMajorityWithWritesTakesTheLeaseBackFromABusyMinority() {
        setOptions(OPTIONS);
        List<InProcessNode> ingestNodes = startGroup("ingest", 2);
        CounterTable atMajority = ingestNodes.getFirst().createCounters(DATABASE);
        InProcessNode etl = startNode("etl-0");
        CounterTable atMinority = etl.openCounters(DATABASE);
        splitNodes(ingestNodes, List.of(etl));
        waitUntilAsserted(() -> atMinority.incrementCounter(1));

        waitUntilAsserted(() -> {
            if (etl.ownsDatabase(atMinority)) {
                atMinority.incrementCounter(1);
            }
            atMajority.incrementCounter(2);
        });
    }

    private List<InProcessNode> startGroup(String groupName, int nodeCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> startNode(groupName + "-" + index))
                .toList();
    }

    private void splitNodes(List<InProcessNode> firstPart, List<InProcessNode> secondPart) {
        for (InProcessNode first : firstPart) {
            for (InProcessNode second : secondPart) {
                network.cutLink(first.nodeId, second.nodeId);
                network.cutLink(second.nodeId, first.nodeId);
            }
        }
    }
}
