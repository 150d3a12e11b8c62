package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of a bulk write that never commits are deleted although its database has no further commit. */
class AbandonedUploadTest extends InProcessCluster {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesTheUploadsOfAnIdleDatabase(boolean wasCollectedBefore) {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        if (wasCollectedBefore) {
            waitUntil(() -> {
                collector.collectGarbage();
                return openLog(table).readRoot().trimmedVersion() >= table.readVersion();
            });
            // These rounds delete the superseded checkpoints.
            IntStream.range(0, 3).forEach(_ -> collector.collectGarbage());
        }
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            var _ = CounterTable.stageRange(snapshot, 0, CounterTable.BULK_ROW_COUNT, 1);
        }
        assertThat(listKeys(openLog(table).getDataPrefix())).isNotEmpty();
        node.advanceClock(Duration.ofSeconds(10));

        waitUntil(() -> {
            collector.collectGarbage();
            return listKeys(openLog(table).getDataPrefix()).isEmpty();
        });

        table.putRange(0, CounterTable.BULK_ROW_COUNT, 1);
        assertThat(readFromStorage(DATABASE)).hasSize(CounterTable.BULK_ROW_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesUploadsOnFullStorageDespiteManySnapshots(boolean hasLaterSnapshots) {
        InProcessNode node = startNode("ingest-0");
        CounterTable table = node.createCounters(DATABASE);
        GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
        String dataPrefix = openLog(table).getDataPrefix();
        try (PinnedSnapshot writerSnapshot = table.acquireSnapshot()) {
            Workspace openWrite = CounterTable.stageRange(writerSnapshot, 0, CounterTable.BULK_ROW_COUNT, 1);
            List<String> pinnedKeys = listKeys(dataPrefix);
            Runnable awaitCollection = () -> waitUntil(() -> {
                collector.collectGarbage();
                return listKeys(dataPrefix).equals(pinnedKeys);
            });
            List<PinnedSnapshot> earlierSnapshots = pinVersions(table, 200);
            abandonUpload(table);
            awaitCollection.run();
            earlierSnapshots.forEach(PinnedSnapshot::close);

            abandonUpload(table);
            List<PinnedSnapshot> laterSnapshots = pinVersions(table, hasLaterSnapshots ? 200 : 0);
            node.store.setMaxLogEntryBytes(256);
            collector.collectGarbage();
            laterSnapshots.forEach(PinnedSnapshot::close);
            awaitCollection.run();

            node.store.setMaxLogEntryBytes(Integer.MAX_VALUE);
            // The owner refuses rows for a second after storage has refused an entry.
            node.advanceClock(Duration.ofSeconds(1));
            table.commitWorkspace(openWrite);
        }
        assertThat(readFromStorage(DATABASE)).hasSize(CounterTable.BULK_ROW_COUNT + 1);
    }

    private static List<PinnedSnapshot> pinVersions(CounterTable table, int versionCount) {
        return IntStream.range(0, versionCount)
                .mapToObj(index -> {
                    table.putCounter(-1, index);
                    return table.acquireSnapshot();
                })
                .toList();
    }

    private static void abandonUpload(CounterTable table) {
        try (PinnedSnapshot snapshot = pinVersions(table, 1).getFirst()) {
            var _ = CounterTable.stageRange(snapshot, 0, CounterTable.BULK_ROW_COUNT, 1);
        }
    }
}
