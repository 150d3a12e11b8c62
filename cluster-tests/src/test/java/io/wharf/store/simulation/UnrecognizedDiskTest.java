package io.wharf.store.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that lack or add acknowledged writes, and that no node can tell from a harmless history. */
class UnrecognizedDiskTest extends ScenarioFixture {
    private static final String NODE_STAYS_OUT = "the node keeps its records and stays out";

    @Test
    @KnownIssue(failurePattern = NODE_STAYS_OUT)
    void keepsSingleCommitThatATrustedDiskHasLost() {
        startCluster(3, 3, 0);
        crashAndExcludeNode(1);
        nodes.get(0).takeSnapshot();
        assertThat(tryCreateKey("log/00000000000000000001")).isTrue();
        nodes.get(2).crashNode();
        nodes.get(0).restoreLastSnapshot();
        for (int node : List.of(0, 1)) {
            nodes.get(node).trustDisk();
            faults.startNode(node);
        }
        awaitCondition(() -> nodes.get(0).isUp() && nodes.get(1).isUp());

        faults.startNode(2);
        advanceTime(Duration.ofSeconds(5));

        assertThat(nodes.get(2).isUp()).as(NODE_STAYS_OUT).isFalse();
    }
}
