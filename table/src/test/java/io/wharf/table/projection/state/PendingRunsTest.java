package io.wharf.table.projection.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.wharf.table.ProjectionStateTest;
import io.wharf.table.TestDatabase;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.projection.run.MemoryRun;
import io.wharf.table.proto.PendingRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingRunsTest {
    private static final int DELTA_ROW_COUNT = 500;
    private static final int DELTA_COUNT = 400;

    @Test
    void computesEachRunOnceForConcurrentQueriesOnSnapshotsOfAllAges(@TempDir Path directory) throws Exception {
        List<PendingList> versions = createVersions();
        List<PendingList> queried = new ArrayList<>();
        Collections.nCopies(3, versions).forEach(queried::addAll);
        Collections.shuffle(queried, new Random(1));
        Set<MemoryRun> distinctRuns = Sets.newIdentityHashSet();

        try (TestDatabase database = new TestDatabase(directory);
                ExecutorService sessions = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<List<MemoryRun>>> results = queried.stream()
                    .map(pending -> sessions.submit(
                            () -> new PendingRuns(database.storage, ProjectionStateTest.LAYOUT, pending).getRuns()))
                    .toList();
            for (int index = 0; index < queried.size(); index++) {
                List<MemoryRun> runs = results.get(index).get();
                assertThat(runs.stream().mapToLong(MemoryRun::getEntryCount).sum())
                        .isEqualTo(queried.get(index).getRowCount());
                distinctRuns.addAll(runs);
            }
        }

        // One run for each delta, for each 4, for each 16, and so on.
        assertThat(distinctRuns).hasSizeBetween(DELTA_COUNT / 2, DELTA_COUNT * 4 / 3);
    }

    /** Returns the list after each commit, with a refresh whenever one is due. */
    private static List<PendingList> createVersions() {
        List<PendingList> versions = new ArrayList<>();
        PendingList pending = PendingList.createEmpty(5);
        long dueRowCount = 100 * DELTA_ROW_COUNT;
        for (long index = 0; index < DELTA_COUNT; index++) {
            LongStream keys = LongStream.range(index * DELTA_ROW_COUNT, (index + 1) * DELTA_ROW_COUNT);
            pending = pending.appendDelta(PendingRows.newBuilder()
                    .addAddedRows(RowBatchEncoding.encodeRows(TestDatabase.createRows(keys)))
                    .build());
            versions.add(pending);
            if (pending.isRefreshDue(dueRowCount)) {
                pending = pending.removePrefix(pending.chooseRefreshEnd(dueRowCount));
                assertThat(pending.getFirstNumber() % 16).isZero();
                assertThat(pending.getRowCount()).isLessThan(dueRowCount / 2);
            }
        }
        return versions;
    }
}
