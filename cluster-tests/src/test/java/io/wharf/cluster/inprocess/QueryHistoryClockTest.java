package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.node.ClusterClock;
import io.wharf.engine.history.HistoryEntry;
import io.wharf.engine.history.QueryHistory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One wrong wall clock neither deletes the query history nor makes its own entries expire. */
class QueryHistoryClockTest extends InProcessCluster {
    private static final Duration RETENTION = Duration.ofDays(30);

    @ParameterizedTest
    @CsvSource({"0, 40", "-40, 0"})
    void keepsANewSegment(int writerOffsetDays, int deleterOffsetDays) {
        InProcessNode writer = startSkewedNode("ingest-0", writerOffsetDays);
        try (QueryHistory history = openHistory(writer)) {
            long nowMicros = writer.service.getEnvironment().clock().readLocalMicros();
            history.addEntry(
                    new HistoryEntry.Key(
                            HistoryEntry.Kind.DEFINITION, DATABASE, "admin", "admin", "DROP TABLE t", "", nowMicros),
                    HistoryEntry.Usage.createForCalls(1, nowMicros, nowMicros, 0, 0));
        }
        waitUntil(() -> listKeys("query-history/").size() == 1);

        try (QueryHistory history = openHistory(startSkewedNode("dashboards-0", deleterOffsetDays))) {
            history.deleteExpiredSegments(RETENTION);
            assertThat(listKeys("query-history/")).hasSize(1);

            history.deleteExpiredSegments(Duration.ofHours(-2));
            assertThat(listKeys("query-history/")).isEmpty();
        }
    }

    private InProcessNode startSkewedNode(String nodeId, int offsetDays) {
        InProcessNode node = startNode(nodeId);
        node.setWallClockOffset(Duration.ofDays(offsetDays));
        node.store.setClockOffsets(List.of(Duration.ZERO, Duration.ZERO, Duration.ZERO));
        ClusterClock clock = node.service.getEnvironment().clock();
        waitUntil(() -> {
            clock.sampleStorage(node.store);
            return clock.isOutvoted() == (offsetDays != 0);
        });
        return node;
    }

    private static QueryHistory openHistory(InProcessNode node) {
        return new QueryHistory(node.store, node.service.getEnvironment().clock(), node.nodeId, "group");
    }
}
