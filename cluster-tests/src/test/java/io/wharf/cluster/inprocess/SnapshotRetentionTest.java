package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.catalog.NodePins;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.DatabaseHistory;
import io.wharf.common.SqlState;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which versions stay readable, and which one a time selects. */
class SnapshotRetentionTest extends InProcessCluster {
    private InProcessNode owner;
    private CounterTable counters;

    @BeforeEach
    void createTable() {
        owner = startNode("ingest-0");
        counters = owner.createCounters(DATABASE);
    }

    @Test
    void aReplacedProcessLeavesItsSuccessorsPins() {
        InProcessNode replaced = startNode("dashboards-0");
        CounterTable atReplaced = replaced.openCounters(DATABASE);
        Gate publication = replaced.store.pauseBefore(Operation.READ, "/pins/");
        counters.putCounter(1, 1);
        publication.awaitArrival();
        owner.createCounters("other");
        String otherId =
                startNode("dashboards-0").openCounters("other").database.getId();

        publication.openGate();

        for (int value = 0; value < 20; value++) {
            counters.putCounter(1, value);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            assertThat(catalog.findPins("dashboards-0").orElseThrow().databases())
                    .containsKey(otherId);
        }
        waitUntilAsserted(() -> assertFailsWith(SqlState.CANNOT_CONNECT_NOW, atReplaced::readCounters));
    }

    @Test
    void aPastVersionIsPinnedInStorageBeforeItIsRead() {
        long version = counters.putCounter(1, 1);
        long headVersion = counters.putCounter(1, 2);
        waitUntil(() -> readOwnerPins().equals(new NodePins.DatabasePins(headVersion, List.of())));

        try (var _ = counters.database.getHistory().acquireSnapshot(version)) {
            assertThat(readOwnerPins().heldVersions()).contains(version);
        }
    }

    @Test
    void aPastVersionIsRefusedOnceItsCollectorHasReadThePins() {
        long version = counters.putCounter(1, 1);
        long headVersion = counters.putCounter(1, 2);
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() >= headVersion);
        InProcessNode maintenance = startNode("maintenance-0");
        Gate pinRead = maintenance.store.pauseAfter(
                Operation.READ, listKeys("catalog/pins/").getFirst());
        CompletableFuture<Boolean> round = runInBackground(() -> {
            new GarbageCollector(maintenance.service, Duration.ZERO).collectGarbage();
            return true;
        });
        pinRead.awaitArrival();

        assertFailsWith(
                SqlState.SNAPSHOT_TOO_OLD, () -> counters.database.getHistory().acquireSnapshot(version));
        pinRead.openGate();
        getResult(round);
    }

    @Test
    void theRetentionDoesNotRunWhileTheClusterIsStopped() {
        counters.database.getHistory().setRetention(Duration.ofHours(1));
        long version = counters.putCounter(1, 1);
        long epochMicros = owner.service.getEnvironment().clock().readMicros();
        counters.putCounter(1, 2);
        owner.stopNode();
        InProcessNode restarted = startNode("ingest-0");
        restarted.setWallClockOffset(Duration.ofHours(2));
        DatabaseHistory history = restarted.openCounters(DATABASE).database.getHistory();

        assertThat(history.findVersion(epochMicros)).isEqualTo(version);
        history.acquireSnapshot(version).close();
        restarted.advanceClock(Duration.ofHours(1));
        assertFailsWith(SqlState.SNAPSHOT_TOO_OLD, () -> history.acquireSnapshot(version));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, -2})
    void aRecentTimeIsRefusedWhileTheClocksOfTwoNodesDisagree(int offsetHours) {
        InProcessNode reader = startNode("dashboards-0");
        DatabaseHistory history = reader.openCounters(DATABASE).database.getHistory();
        owner.setWallClockOffset(Duration.ofHours(offsetHours));
        counters.putCounter(1, 1);
        long epochMicros = reader.service.getEnvironment().clock().readMicros();
        counters.putCounter(1, 2);

        waitUntilAsserted(
                () -> assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> history.findVersion(epochMicros)));
    }

    @Test
    void aTimeIsRefusedOnANodeWhoseClockIsOutvoted() {
        startNode("etl-0");
        InProcessNode reader = startNode("dashboards-0");
        DatabaseHistory history = reader.openCounters(DATABASE).database.getHistory();
        reader.setWallClockOffset(Duration.ofHours(-2));
        long localMicros = reader.service.getEnvironment().clock().readLocalMicros();

        waitUntilAsserted(
                () -> assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> history.findVersion(localMicros)));
    }

    private NodePins.DatabasePins readOwnerPins() {
        return catalog.findPins(owner.nodeId).orElseThrow().databases().get(counters.database.getId());
    }
}
