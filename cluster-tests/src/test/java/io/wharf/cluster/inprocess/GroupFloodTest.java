package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** One group writes faster than its rows are flushed or checkpointed, and another group must still commit. */
class GroupFloodTest extends InProcessCluster {
    private static final long MAX_TAIL_BYTES = 256 << 10;

    @Test
    void floodOfSeveralDatabases() {
        setMaxTailBytes(MAX_TAIL_BYTES);
        InProcessNode flooder = startNode("dev-0");
        List<CounterTable> tables = IntStream.range(0, 4)
                .mapToObj(index -> flooder.createCounters("d" + index))
                .toList();
        assertFailsWith(
                SqlState.INSUFFICIENT_RESOURCES,
                () -> LongStream.range(0, 100)
                        .forEach(batch -> tables.forEach(table -> table.putRange(batch * 500, 500, 1))));
        assertOtherGroupCommits("d0");
    }

    @Test
    void floodOfTransactionsWithFilesAndInlineRows() {
        setMaxTailBytes(MAX_TAIL_BYTES);
        CounterTable table = startNode("dev-0").createCounters(DATABASE);
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> {
            for (long firstId = 0; firstId < 2_000_000; firstId += 100_000) {
                try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
                    Workspace files = CounterTable.stageRange(snapshot, firstId, 90_000, 1);
                    table.commitWorkspace(CounterTable.stageRange(files, firstId + 90_000, 4000, 1));
                }
            }
        });
        assertOtherGroupCommits(DATABASE);
    }

    /** The rows compress so well that all commits fit the quota of one log entry. */
    @Test
    void floodWithinOneLogEntry() {
        setMaxTailBytes(MAX_TAIL_BYTES);
        InProcessNode flooder = startNode("dev-0");
        CounterTable table = flooder.createCounters(DATABASE);
        Gate logWrite = new Gate();
        flooder.store.injectOnce(FaultyStore.Operation.WRITE, "/manifests/", request -> {
            logWrite.passGate();
            return request.get();
        });
        AtomicInteger stagedCount = new AtomicInteger();
        List<CompletableFuture<Long>> commits = LongStream.range(0, 60)
                .mapToObj(batch -> runInBackground(() -> {
                    try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
                        Workspace workspace = CounterTable.stageRange(snapshot, batch * 4000, 4000, 1);
                        stagedCount.incrementAndGet();
                        return table.commitWorkspace(workspace);
                    }
                }))
                .toList();
        logWrite.awaitArrival();
        waitUntil(() -> stagedCount.get() == commits.size());
        logWrite.openGate();
        commits.forEach(commit -> getResult(commit.exceptionally(_ -> 0L)));
        assertOtherGroupCommits(DATABASE);
    }

    @Test
    void floodDuringASlowCheckpoint() {
        InProcessNode flooder = startNode("dev-0");
        CounterTable table = flooder.createCounters(DATABASE);
        Gate checkpoint = new Gate();
        flooder.store.injectAlways(FaultyStore.Operation.WRITE, "/checkpoints/", request -> {
            checkpoint.passGate();
            return request.get();
        });
        try {
            assertFailsWith(
                    SqlState.INSUFFICIENT_RESOURCES,
                    () -> LongStream.range(0, 21_000).forEach(id -> table.putCounter(id, 0)));
            assertOtherGroupCommits(DATABASE);
        } finally {
            checkpoint.openGate();
        }
    }

    private void assertOtherGroupCommits(String databaseName) {
        CounterTable table = startNode("ingest-0").openCounters(databaseName);
        table.putCounter(-1, 7);
        assertThat(table.readCounters().get(-1L)).isEqualTo(7);
    }
}
