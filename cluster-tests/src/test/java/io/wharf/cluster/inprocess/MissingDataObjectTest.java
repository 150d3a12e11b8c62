package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.collection.GarbageCollector;
import io.wharf.store.DataKeys;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Some data objects arrive late, as after a failover to a replica of the data bucket that copies them in any order. */
class MissingDataObjectTest extends InProcessCluster {
    private static final int ROW_COUNT = CounterTable.BULK_ROW_COUNT;

    @ParameterizedTest
    @CsvSource({
        ".*/data/.*\\.parquet, SNAPSHOT_TOO_OLD",
        ".*/data/.*, SNAPSHOT_TOO_OLD",
        ".*\\.manifest, DATA_CORRUPTED",
        ".*/checkpoints/.*(?<!\\.manifest), SNAPSHOT_TOO_OLD"
    })
    void failsUntilTheObjectsArriveAndLosesNothing(String missingKeyPattern, SqlState expectedState) {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        counters.putRange(0, ROW_COUNT, 1);
        long version = counters.putRange(ROW_COUNT / 2, ROW_COUNT, 2);
        Map<Long, Long> expectedCounters = new HashMap<>();
        LongStream.range(0, ROW_COUNT * 3 / 2).forEach(id -> expectedCounters.put(id, id < ROW_COUNT / 2 ? 1L : 2L));
        trimLog(owner, counters, version);
        waitUntil(() -> openLog(counters).readRoot().checkpointVersion() == counters.readVersion());
        owner.store.injectAlways(FaultyStore.Operation.WRITE, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        Map<String, ByteString> missingObjects = new HashMap<>();
        for (String key : listKeys("")) {
            if (DataKeys.isDataKey(key) && key.matches(missingKeyPattern)) {
                missingObjects.put(key, store.getObject(key).orElseThrow().content());
            }
        }
        store.deleteObjects(List.copyOf(missingObjects.keySet()));

        InProcessNode reader = startNode("etl-0");
        assertFailsWith(expectedState, () -> reader.openCounters(DATABASE).readCounters());
        assertThat(verifyStorage().problems()).isNotEmpty();
        counters.putCounter(-1, 3);
        expectedCounters.put(-1L, 3L);
        try {
            reader.openCounters(DATABASE).putCounter(0, 4);
            expectedCounters.put(0L, 4L);
        } catch (WharfException error) {
            assertThat(error.getSqlState()).isEqualTo(expectedState);
        }
        for (InProcessNode node : List.of(owner, reader)) {
            GarbageCollector collector = new GarbageCollector(node.service, Duration.ZERO);
            for (int round = 0; round < 3; round++) {
                collector.collectGarbage();
            }
        }

        missingObjects.forEach(store::putObject);

        assertThat(reader.openCounters(DATABASE).readCounters().equals(expectedCounters))
                .as("the node that failed reads all rows")
                .isTrue();
        assertThat(readFromStorage(DATABASE).equals(expectedCounters))
                .as("a new node reads all rows")
                .isTrue();
    }
}
