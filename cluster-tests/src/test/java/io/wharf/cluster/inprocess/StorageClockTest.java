package io.wharf.cluster.inprocess;

import static io.wharf.cluster.inprocess.ClockSkewTest.readTrueMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.node.ClusterClock;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The clocks of storage correct the commit times of compute nodes, or mark them as uncertain. */
class StorageClockTest extends InProcessCluster {
    private final List<InProcessNode> nodes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, -2", "1, 2", "2, -2", "2, 2"})
    void storageNodesOutvoteOneWrongClock(int nodeCount, int offsetHours) {
        CounterTable counters = startNodes(nodeCount);
        setClocks(1, offsetHours, 3, 0);
        long expectedVersion = counters.putCounter(1, 1);
        long epochMicros = waitForTolerance();
        var _ = waitForTolerance();
        counters.putCounter(1, 2);
        setClocks(0, 0, 3, 0);

        assertThat(counters.database.getHistory().findVersion(epochMicros)).isEqualTo(expectedVersion);
    }

    @ParameterizedTest
    @CsvSource({"1, -2, 1, 0", "1, 2, 1, 0", "3, -2, 1, 0", "4, -2, 3, 0", "4, 2, 3, 0", "2, 0, 3, -2", "2, 0, 3, 2"})
    void aTimeAmongDisputedCommitsIsRefused(int nodeCount, int offsetHours, int storageCount, int storageOffsetHours) {
        CounterTable counters = startNodes(nodeCount);
        DatabaseHistory history = counters.database.getHistory();
        setClocks(nodeCount, offsetHours, storageCount, storageOffsetHours);
        counters.putCounter(1, 1);
        long disputedMicros = readTrueMicros();
        counters.putCounter(1, 2);
        setClocks(0, 0, storageCount, 0);
        assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> history.findVersion(disputedMicros));

        long expectedVersion = counters.putCounter(1, 3);
        long laterMicros = readTrueMicros();
        counters.putCounter(1, 4);
        assertThat(history.findVersion(laterMicros)).isEqualTo(expectedVersion);
        assertThatThrownBy(() -> history.findVersion(disputedMicros)).isInstanceOf(WharfException.class);
    }

    private CounterTable startNodes(int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(startNode("ingest-" + index));
        }
        return nodes.getFirst().createCounters(DATABASE);
    }

    /** Sets the clocks of the first {@code wrongCount} nodes and of storage, and waits until the owner has sampled them. */
    private void setClocks(int wrongCount, int offsetHours, int storageCount, int storageOffsetHours) {
        for (int index = 0; index < nodes.size(); index++) {
            InProcessNode node = nodes.get(index);
            node.setWallClockOffset(Duration.ofHours(index < wrongCount ? offsetHours : 0));
            node.store.setClockOffsets(Collections.nCopies(storageCount, Duration.ofHours(storageOffsetHours)));
            node.service.getEnvironment().clock().sampleStorage(node.store);
        }
        // The owner pings its peers between its heartbeats.
        long sequence = readOwnerHeartbeatSequence();
        waitUntil(() -> readOwnerHeartbeatSequence() > sequence + 20);
    }

    private long readOwnerHeartbeatSequence() {
        return catalog.findHeartbeat("ingest-0").orElseThrow().sequence();
    }

    private static long waitForTolerance() {
        Uninterruptibles.sleepUninterruptibly(ClusterClock.TOLERANCE_MICROS, TimeUnit.MICROSECONDS);
        return readTrueMicros();
    }
}
