package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.catalog.ClusterStatus;
import io.wharf.catalog.Lease;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.store.StoreFullException;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits from several groups, without failures. */
class CommitOrderTest extends InProcessCluster {
    private InProcessNode owner;
    private InProcessNode etl;
    private CounterTable atOwner;
    private CounterTable atEtl;

    @BeforeEach
    void startNodes() {
        owner = startNode("ingest-0");
        etl = startNode("etl-0");
        atOwner = owner.createCounters(DATABASE);
        atEtl = etl.openCounters(DATABASE);
    }

    @Test
    void commitsExactlyOneOfTwoConflictingUpdates() {
        atEtl.putCounter(1, 10);
        try (PinnedSnapshot first = atEtl.acquireSnapshot();
                PinnedSnapshot second = atOwner.acquireSnapshot()) {
            atEtl.commitWorkspace(CounterTable.stageRange(first, 1, 1, 11));
            assertFailsWith(
                    SqlState.SERIALIZATION_FAILURE,
                    () -> atOwner.commitWorkspace(CounterTable.stageRange(second, 1, 1, 12)));
        }
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 11L));
    }

    @Test
    void leavesOneRowWhenTwoBulkWritersInsertTheSameAbsentKey() {
        int count = CounterTable.BULK_ROW_COUNT;
        try (PinnedSnapshot first = atEtl.acquireSnapshot();
                PinnedSnapshot second = atOwner.acquireSnapshot()) {
            Workspace overlapping = CounterTable.stageRange(second, count - 1, count, 2);
            atEtl.commitWorkspace(CounterTable.stageRange(first, 0, count, 1));
            assertFailsWith(SqlState.SERIALIZATION_FAILURE, () -> atOwner.commitWorkspace(overlapping));
        }
        assertThat(atOwner.readCounters()).hasSize(count).containsEntry(count - 1L, 1L);
    }

    @Test
    void losesNoUpdateOfHotKeysAndStarvesNoWriter() {
        IncrementLoad load = new IncrementLoad(this, owner, etl, startNode("dev-0"));
        load.awaitProgress(1000);
        load.stopAndCheck(this);
        assertThat(load.getRefusalCount()).isZero();
    }

    @Test
    void groupsTheRequestsThatArriveDuringAPut() {
        Gate put = owner.store.pauseBefore(Operation.WRITE, "/manifests/");
        CompletableFuture<Long> first = runInBackground(() -> atOwner.putCounter(0, 0));
        put.awaitArrival();
        long requestBytes = owner.service.getCommitRequestBytes();
        CompletableFuture<Long> second = runInBackground(() -> atEtl.putCounter(1, 1));
        waitUntil(() -> owner.service.getCommitRequestBytes() > requestBytes);
        assertThat(atEtl.readCounters())
                .as("nothing is visible before it is durable")
                .isEmpty();
        assertThat(first).isNotDone();
        put.openGate();
        assertThat(getResult(second)).isEqualTo(getResult(first) + 1);
    }

    @Test
    void sendsNoBulkRowToTheOwnerAndAnnouncesFilesBeforeTheCommit() {
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable atDashboards = dashboards.openCounters(DATABASE);
        AtomicInteger visibleRowCountAtPrefetch = new AtomicInteger(-1);
        dashboards.service.setPrefetchListener((table, files) ->
                visibleRowCountAtPrefetch.set(atDashboards.readCounters().size()));
        // This commit returns only after the owner has served the subscription, which was sent first.
        atDashboards.putCounter(-1, 0);
        long bytesBefore = owner.service.getCommitRequestBytes();

        atEtl.putRange(0, CounterTable.BULK_ROW_COUNT, 1);
        assertThat(visibleRowCountAtPrefetch).hasValue(1);
        atEtl.putRange(0, CounterTable.BULK_ROW_COUNT, 2);

        assertThat(owner.service.getCommitRequestBytes() - bytesBefore).isLessThan(10_000);
        assertThat(readFromStorage(DATABASE))
                .hasSize(CounterTable.BULK_ROW_COUNT + 1)
                .containsEntry(5L, 2L);
    }

    @Test
    void waitsForAPausedFollowersPrefetchOnlyOnce() {
        InProcessNode dashboards = startNode("dashboards-0");
        CounterTable atDashboards = dashboards.openCounters(DATABASE);
        Gate prefetch = new Gate();
        dashboards.service.setPrefetchListener((_, _) -> prefetch.passGate());
        atDashboards.putCounter(-1, 0);
        atOwner.compactTable();
        prefetch.awaitArrival();

        atOwner.putCounter(-1, 1);
        atOwner.sealTail();
        try (PinnedSnapshot snapshot = atOwner.acquireSnapshot()) {
            TransactionChanges compaction = atOwner.prepareCompaction(snapshot);
            long startNanos = System.nanoTime();
            atOwner.database.commitMaintenance(compaction);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isLessThan(MANUAL_FAILOVER.announcementTimeout());
        }
        prefetch.openGate();
    }

    @Test
    void commitsABulkWriteWhileOthersWriteInsideItsKeyRange() {
        IncrementLoad load = new IncrementLoad(this, owner);
        load.awaitProgress(10);
        try (PinnedSnapshot snapshot = atEtl.acquireSnapshot()) {
            Workspace below =
                    CounterTable.stageRange(snapshot, -CounterTable.BULK_ROW_COUNT, CounterTable.BULK_ROW_COUNT, 1);
            atEtl.commitWorkspace(
                    CounterTable.stageRange(below, IncrementLoad.COUNTER_COUNT, CounterTable.BULK_ROW_COUNT, 1));
        }
        load.awaitProgress(10);
        load.stopAndCheck(this);
        assertThat(atOwner.readCounters()).hasSize(2 * CounterTable.BULK_ROW_COUNT + IncrementLoad.COUNTER_COUNT);
    }

    @Test
    void flushStopsWaitingForASlowFollowerBeforeTheTailIsFull() {
        setMaxTailBytes(1 << 20);
        CounterTable writer = startNode("dev-0").createCounters("small");
        InProcessNode slow = startNode("science-0");
        Gate prefetch = new Gate();
        slow.service.setPrefetchListener((_, _) -> prefetch.passGate());
        slow.openCounters("small").putCounter(-1, 0);
        long startNanos = System.nanoTime();
        var flush = CompletableFuture.supplyAsync(etl.openCounters("small")::compactTable);
        prefetch.awaitArrival();
        assertThat(flush).isNotDone();

        for (long firstKey = 0, tailBytes = 0; tailBytes <= 1 << 19; firstKey += 500) {
            writer.putRange(firstKey, 500, 1);
            try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
                tailBytes = snapshot.getState().getTailBytes();
            }
        }

        getResult(flush);
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(MANUAL_FAILOVER.announcementTimeout());
        prefetch.openGate();
    }

    @Test
    void refusesTheGroupThatFillsTheTailUntilItIsFlushed() {
        setMaxTailBytes(1 << 20);
        CounterTable flooding = startNode("dev-0").createCounters("small");
        CounterTable modest = etl.openCounters("small");
        assertFailsWith(
                SqlState.INSUFFICIENT_RESOURCES,
                () -> LongStream.range(0, 1000).forEach(batch -> flooding.putRange(batch * 500, 500, 1)));
        modest.putCounter(-1, 1);
        modest.compactTable();
        flooding.putCounter(-2, 1);
    }

    @Test
    void reportsFullStorageAsTheCauseOfAFullTail() {
        setMaxTailBytes(1 << 10);
        InProcessNode node = startNode("dev-0");
        CounterTable table = node.createCounters("small");
        node.store.injectAlways(FaultyStore.Operation.WRITE, "write-probe", _ -> {
            throw new StoreFullException("injected");
        });
        table.putRange(0, 500, 1);
        waitUntilAsserted(() -> assertFailsWith(SqlState.DISK_FULL, () -> table.putCounter(-1, 1)));

        node.store.clearFaults();
        waitUntilAsserted(() -> assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> table.putCounter(-1, 1)));
    }

    @Test
    void refusesWritesWhileCheckpointsFailForTooLong() {
        InProcessNode node = startNode("science-0");
        CounterTable table = node.createCounters("unbounded");
        node.store.injectAlways(FaultyStore.Operation.WRITE, "/checkpoints/", FaultyStore.LOSE_REQUEST);
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> {
            for (long id = 0; id < 21_000; id++) {
                table.putCounter(id, 0);
            }
        });
        node.store.clearFaults();
        waitUntilAsserted(() -> table.putCounter(-1, 0));
    }

    @Test
    void managesDatabaseNames() {
        assertFailsWith(SqlState.DUPLICATE_DATABASE, () -> etl.service.createDatabase(DATABASE));
        assertFailsWith(SqlState.UNDEFINED_OBJECT, () -> etl.service.setOwnerGroup(DATABASE, "absent"));
        assertThat(etl.service.dropDatabase(DATABASE)).isTrue();
        assertThat(owner.service.dropDatabase(DATABASE)).isFalse();
        assertFailsWith(SqlState.INVALID_CATALOG_NAME, () -> owner.service.openDatabase(DATABASE));
        assertFailsWith(SqlState.DATABASE_DROPPED, () -> atOwner.putCounter(1, 1));
        assertFailsWith(SqlState.DATABASE_DROPPED, () -> atOwner.readCounters());
    }

    @Test
    void reportsVersionsAndOwnersThroughTheCatalog() {
        long version = atEtl.putCounter(1, 1);
        waitUntilAsserted(() -> assertThat(
                        etl.service.readLatestVersions(etl.service.getTopology().getLiveDatabases()))
                .isEqualTo(Map.of(DATABASE, version)));
        assertThat(ClusterStatus.readStatus(catalog).databases())
                .singleElement()
                .satisfies(status -> {
                    assertThat(status.writable()).isTrue();
                    assertThat(status.database().lease()).isEqualTo(new Lease("ingest", "ingest-0", 1, 1));
                });
    }
}
