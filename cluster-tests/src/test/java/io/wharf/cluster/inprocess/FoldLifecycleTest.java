package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.LogFollower;
import io.wharf.commit.log.ManifestLog;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.store.ObjectStore;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Maintenance moves masks and id sets to storage, and the other tools keep them. */
@Tag("slow")
class FoldLifecycleTest extends InProcessCluster {
    private static final int ROW_COUNT = 2_000_000;
    private static final long MAX_TAIL_BYTES = 1 << 20;

    private final Map<Long, Long> expectedValues = new TreeMap<>();

    @Test
    void foldsBoundTheHeapAndSurviveCollectionAndRestore() throws IOException {
        setMaxTailBytes(MAX_TAIL_BYTES);
        InProcessNode owner = startNode("ingest-0");
        InProcessNode maintenance = startNode("maintenance-0");
        CounterTable counters = owner.createCounters(DATABASE);
        counters.putRange(0, ROW_COUNT, 0);
        Random random = new Random(1);
        putValues(counters, 100, 10, 1);
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            // The compaction leaves gaps in the ids.
            counters.database.commitMaintenance(counters.prepareCompaction(snapshot, true));
        }
        try (MaintenanceService _ = MaintenanceService.start(maintenance.service)) {
            for (int round = 0; round < 200; round++) {
                int count = round % 50 == 0 ? 20_000 : 1 + random.nextInt(20);
                putValues(counters, random.nextInt(ROW_COUNT - count), count, round);
            }
            waitUntilAsserted(() -> {
                SegmentTree tree = getTree(readState(counters));
                assertThat(tree.getFoldableBytes()).isLessThan(MAX_TAIL_BYTES / 8);
                assertThat(tree.listSegments()).anyMatch(file -> file.hasStoredIds());
            });
        }

        GarbageCollector collector = new GarbageCollector(maintenance.service, Duration.ZERO);
        waitUntilAsserted(() -> {
            collector.collectGarbage();
            assertThat(listKeys(openLog(counters).getDataPrefix()))
                    .hasSameElementsAs(readState(counters).listObjects().stream()
                            .map(ObjectReference::getKey)
                            .toList());
        });
        Map<Long, Long> values = startNode("dev-0").openCounters(DATABASE).readCounters();
        assertThat(values).hasSize(ROW_COUNT);
        assertThat(values.entrySet().stream()
                        .filter(row -> !row.getValue().equals(expectedValues.getOrDefault(row.getKey(), 0L))))
                .isEmpty();

        ObjectStore restored = restoreFromBackup();
        LogFollower follower =
                new LogFollower(new ManifestLog(restored, counters.database.getId()), createTableStorage(restored));
        follower.readToEnd();
        assertThat(listLiveCounts(follower.getHead().state())).isEqualTo(listLiveCounts(readState(counters)));
    }

    private void putValues(CounterTable counters, long firstId, int count, long value) {
        counters.putRange(firstId, count, value);
        LongStream.range(firstId, firstId + count).forEach(id -> expectedValues.put(id, value));
    }

    /** It reads the masks. */
    private static List<Long> listLiveCounts(DatabaseState state) {
        return getTree(state).listSegments().stream()
                .map(segment ->
                        segment.streamLivePositions(0, segment.getRowCount()).count())
                .toList();
    }

    private static SegmentTree getTree(DatabaseState state) {
        return state.getTableState(CounterTable.TABLE_ID).getTree();
    }

    private static DatabaseState readState(CounterTable counters) {
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            return snapshot.getState();
        }
    }
}
