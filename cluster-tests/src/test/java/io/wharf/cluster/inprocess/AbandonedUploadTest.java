package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.maintenance.collection.GarbageCollector;
import java.time.Duration;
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
}
