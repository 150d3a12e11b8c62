package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.Lease;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The log and the catalog are available, but checkpoints are not, as in an outage of the data bucket. */
class BucketOutageTest extends InProcessCluster {
    @Test
    void takeoverThatWaitsForACheckpointLeavesOtherLeasesUnchanged() throws InterruptedException {
        setOptions(AUTOMATIC_FAILOVER);
        InProcessNode owner = startNode("ingest-0");
        InProcessNode successor = startNode("etl-0");
        InProcessNode watcher = startNode("dev-0");

        successor.createCounters("loaded").putRange(0, 10, 1);
        Lease expectedLease = readLease("loaded");
        successor.store.injectAlways(Operation.READ, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        watcher.store.injectAlways(Operation.READ, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        // A standby that read the log before its first checkpoint would take over without one.
        AtomicBoolean hasCheckpoint = new AtomicBoolean();
        for (InProcessNode node : List.of(successor, watcher)) {
            node.store.injectAlways(
                    Operation.READ,
                    "/manifests/",
                    request ->
                            hasCheckpoint.get() ? request.get() : FaultyStore.LOSE_REQUEST.interceptRequest(request));
        }
        CounterTable counters = owner.createCounters(DATABASE);
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() > 0);
        hasCheckpoint.set(true);

        pauseNode(owner);
        evictNode(owner, successor);
        Thread.sleep(AUTOMATIC_FAILOVER.failureTimeout().multipliedBy(5));

        assertThat(readLease("loaded")).as("the lease of the loaded database").isEqualTo(expectedLease);

        watcher.store.clearFaults();
        waitUntil(() -> watcher.ownsDatabase(counters));
    }
}
