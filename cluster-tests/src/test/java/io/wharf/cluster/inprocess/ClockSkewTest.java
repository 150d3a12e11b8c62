package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.node.ClusterClock;
import io.wharf.common.SqlState;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockSkewTest extends InProcessCluster {
    @ParameterizedTest
    @ValueSource(ints = {2, -2})
    void peersOutvoteTheOwnersClock(int offsetHours) {
        InProcessNode owner = startNode("ingest-0");
        startNode("etl-0");
        InProcessNode reader = startNode("dashboards-0");
        CounterTable counters = owner.createCounters(DATABASE);
        owner.setWallClockOffset(Duration.ofHours(offsetHours));
        ClusterClock ownerClock = owner.service.getEnvironment().clock();
        waitUntil(() -> Math.abs(ownerClock.readMicros() - readTrueMicros()) < ClusterClock.TOLERANCE_MICROS);

        long firstVersion = counters.putCounter(1, 1);
        long betweenMicros = readTrueMicros();
        waitUntil(() -> readTrueMicros() > betweenMicros + ClusterClock.TOLERANCE_MICROS);
        long secondVersion = counters.putCounter(1, 2);

        DatabaseHistory history = reader.openCounters(DATABASE).database.getHistory();
        assertThat(history.findVersion(betweenMicros)).isEqualTo(firstVersion);
        assertThat(history.findVersion(readTrueMicros())).isEqualTo(secondVersion);
    }

    @Test
    void timesAreRightAgainAfterTheOnlyClockWasAhead() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        long earlyVersion = counters.putCounter(1, 0);
        long earlyMicros = readTrueMicros();
        owner.setWallClockOffset(Duration.ofHours(2));
        counters.putCounter(1, 1);
        owner.setWallClockOffset(Duration.ZERO);
        long expectedVersion = counters.putCounter(1, 2);
        long epochMicros = readTrueMicros();
        long lastVersion = counters.putCounter(1, 3);
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() >= lastVersion);

        InProcessNode reader = startNode("dashboards-0");
        DatabaseHistory history = reader.openCounters(DATABASE).database.getHistory();
        assertThat(history.findVersion(epochMicros)).isEqualTo(expectedVersion);
        assertThat(history.findVersion(earlyMicros)).isEqualTo(earlyVersion);

        // Once the wrong time has passed, nothing tells which of the two clocks was right.
        reader.setWallClockOffset(Duration.ofHours(3));
        assertFailsWith(SqlState.INVALID_PARAMETER_VALUE, () -> history.findVersion(epochMicros));
        assertThat(history.findVersion(earlyMicros)).isEqualTo(earlyVersion);
    }

    @Test
    void onlyElapsedTimeExpiresHistory() {
        InProcessNode node = startNode("ingest-0");
        CounterTable counters = node.createCounters(DATABASE);
        counters.database.getHistory().setRetention(Duration.ofHours(1));
        long version = counters.putCounter(1, 1);
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() >= version);
        GarbageCollector first = new GarbageCollector(node.service, Duration.ZERO);
        GarbageCollector second = new GarbageCollector(node.service, Duration.ZERO);

        for (int round = 0; round < 6; round++) {
            node.setWallClockOffset(Duration.ofDays(round));
            node.advanceClock(Duration.ofMinutes(10));
            first.collectGarbage();
            second.collectGarbage();
        }
        assertThat(openLog(counters).readRoot().floorVersion()).isZero();

        node.advanceClock(Duration.ofMinutes(21));
        first.collectGarbage();
        assertThat(openLog(counters).readRoot().floorVersion()).isEqualTo(version);
    }

    static long readTrueMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
