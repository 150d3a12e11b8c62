package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.maintenance.MaintenanceService;
import io.wharf.table.Segment;
import io.wharf.table.write.TableWriter;
import io.wharf.table.write.Workspace;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node uses a database whose owner has a much larger limit of unflushed rows. */
class FollowerHeapTest extends InProcessCluster {
    private static final long MAX_TAIL_BYTES = 64 << 10;

    /** Half of the rows of this range fit the limit on inline deletes, so their mask stays in the heap until a fold. */
    private static final int ROWS_PER_INLINE_DELETE = 500_000;

    private InProcessNode owner;
    private InProcessNode follower;
    private CounterTable table;

    /** The tail is too small to be sealed for its size or for being idle. */
    @BeforeEach
    void fillTail() {
        owner = startNode("maintenance-0");
        CounterTable writer = owner.createCounters(DATABASE);
        for (long firstId = 0; firstId < 40_000; firstId += 4000) {
            writer.putRange(firstId, 4000, 1);
        }
        setHeapLimits(MAX_TAIL_BYTES, 3 * MAX_TAIL_BYTES);
        follower = startNode("dashboards-0");
        table = new CounterTable(
                follower.service.openDatabase(DATABASE),
                follower.service.getEnvironment().tableStorage());
    }

    @Test
    void followerHasTheRowsFlushed() {
        setHeapLimits(MAX_TAIL_BYTES, MANUAL_FAILOVER.maxResidentBytes());
        follower = startNode("dev-0");
        table = follower.openCounters(DATABASE);
        try (MaintenanceService _ = MaintenanceService.start(owner.service);
                MaintenanceService _ = MaintenanceService.start(follower.service)) {
            waitUntilAsserted(() -> assertThat(readTailBytes()).isLessThan(MAX_TAIL_BYTES));
            assertThat(table.readCounters()).hasSize(40_000);
        }
    }

    @Test
    void followerBoundsItsRowsWhileNothingIsFlushed() {
        try {
            assertThat(readTailBytes())
                    .as("the unflushed bytes on the follower")
                    .isLessThan(3 * MAX_TAIL_BYTES);
        } catch (WharfException refusal) {
            assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        }
    }

    /** A random half of the rows is deleted, so no encoding of the masks takes less than one bit for each row. */
    @Test
    void followerBoundsItsDeletionMasks() {
        CounterTable writer = owner.createCounters("deletions");
        writer.putRange(0, 2_000_000, 1);
        long tableId = deleteRandomRows(writer, ROWS_PER_INLINE_DELETE);
        try (PinnedSnapshot snapshot = follower.openCounters("deletions").acquireSnapshot()) {
            long maskBytes = snapshot.getState().getTable(tableId).getSegments().stream()
                    .filter(segment -> segment.deletions().getDeletedCount() > 0)
                    .mapToLong(segment -> segment.data().getRowCount() / Byte.SIZE)
                    .sum();
            assertThat(maskBytes)
                    .as("the bytes of deletion masks on the follower")
                    .isLessThan(3 * MAX_TAIL_BYTES);
        } catch (WharfException refusal) {
            assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        }
    }

    @Test
    void ownerBoundsItsDeletionMasks() {
        CounterTable writer = follower.createCounters("deletions");
        writer.putRange(0, 2_000_000, 1);
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> deleteRandomRows(writer, ROWS_PER_INLINE_DELETE));
        writer.putRange(2_000_000, 10, 1);
        try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
            assertThat(snapshot.getState().getMetadataBytes()).isLessThan(3 * MAX_TAIL_BYTES);
        }
    }

    @Test
    void bulkDeleteAddsNoMasksToTheHeap() {
        CounterTable writer = follower.createCounters("deletions");
        writer.putRange(0, 2_000_000, 1);
        long tableId = deleteRandomRows(writer, Integer.MAX_VALUE);
        try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
            assertThat(snapshot.getState().getTable(tableId).getSegments())
                    .allMatch(file ->
                            file.deletions().getDeletedCount() > file.data().getRowCount() / 3);
            assertThat(snapshot.getState().getMetadataBytes()).isLessThan(10_000);
        }
    }

    @Test
    void refusesOnlyTheLargeDatabaseAndResumesAfterItsFlush() {
        CounterTable writer = owner.createCounters("growing");
        CounterTable smallWriter = owner.createCounters("small");
        writer.putRange(0, 10, 1);
        CounterTable reader = follower.openCounters("growing");
        try (PinnedSnapshot _ = reader.acquireSnapshot()) {
            for (long firstId = 10; firstId < 60_010; firstId += 1000) {
                writer.putRange(firstId, 1000, 1);
            }
            assertFailsWith(
                    SqlState.INSUFFICIENT_RESOURCES,
                    () -> reader.database.acquireSnapshot(0, true).close());
            smallWriter.putRange(0, 100, 1);
            assertThat(follower.openCounters("small").readCounters()).hasSize(100);
            try (MaintenanceService _ = MaintenanceService.start(owner.service)) {
                waitUntilAsserted(() -> assertThat(reader.readCounters()).hasSize(60_010));
            }
        }
    }

    @Test
    void refusingFollowerTakesOverWithinTheHigherLimit() {
        long residentBytes = owner.service
                .findFollowedState(table.database.getId())
                .orElseThrow()
                .getResidentBytes();
        setHeapLimits(MAX_TAIL_BYTES, residentBytes * 3 / 4);
        follower = startNode("dev-0");
        table = new CounterTable(follower.service.openDatabase(DATABASE), follower.tableStorage);
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, this::readTailBytes);
        failOverToFollower();
        waitUntilAsserted(() -> assertThat(table.readCounters()).hasSize(40_000));
    }

    @Test
    void refusedDropLeavesTheDatabase() {
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> follower.service.dropDatabase(DATABASE));
        assertThat(owner.service.dropDatabase(DATABASE)).isTrue();
    }

    @Test
    void smallMaintenanceNodePassesItsWorkOn() {
        setHeapLimits(MAX_TAIL_BYTES, MANUAL_FAILOVER.maxResidentBytes());
        InProcessNode largeNode = startNode("ingest-0");
        largeNode.service.setOwnerGroup(DATABASE, "ingest");
        owner.stopNode();
        follower.store.injectAlways(FaultyStore.Operation.WRITE, "/data/", FaultyStore.LOSE_REQUEST);
        try (MaintenanceService _ = MaintenanceService.start(largeNode.service);
                MaintenanceService _ = MaintenanceService.start(follower.service)) {
            waitUntilAsserted(() -> assertThat(readTailBytes()).isLessThan(MAX_TAIL_BYTES));
        }
    }

    @Test
    void smallNodePassesOnlyTheLargeDatabaseToALargerNode() {
        CounterTable smallTable = owner.createCounters("small");
        // This node is not of the preferred group, so only an offer moves the lease.
        InProcessNode largeNode = startLargeNode("science-0");
        failOverToFollower();

        waitUntil(() -> largeNode.ownsDatabase(table) && follower.ownsDatabase(smallTable));
        largeNode.openCounters(DATABASE).putCounter(-1, 1);
        follower.openCounters("small").putCounter(1, 1);
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, this::readTailBytes);
        assertThat(readFromStorage(DATABASE)).hasSize(40_001);
        assertThat(follower.service.countOversizedDatabases()).isZero();
    }

    @Test
    void refusingFollowerTakesOverIfAllNodesRefuse() {
        startNode("dev-0");
        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, this::readTailBytes);
        failOverToFollower();

        waitUntil(() -> follower.ownsDatabase(table));
        assertThat(table.readCounters()).hasSize(40_000);
        assertThat(follower.service.countOversizedDatabases()).isOne();
        try (MaintenanceService _ = MaintenanceService.start(startLargeNode("etl-0").service);
                MaintenanceService _ = MaintenanceService.start(follower.service)) {
            waitUntilAsserted(() -> table.putCounter(-1, 1));
            assertThat(follower.service.countOversizedDatabases()).isZero();
        }
    }

    @Test
    void smallNodeBoundsItsRowsAfterTakeover() {
        failOverToFollower();
        waitUntilAsserted(this::readTailBytes);
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            assertThat(snapshot.getState().measureTailHeapBytes())
                    .as("the unflushed bytes in the heap of the new owner")
                    .isLessThan(3 * MAX_TAIL_BYTES);
        }
        assertThat(table.readCounters()).hasSize(40_000);
    }

    @Test
    void smallNodeBoundsItsPartialRowsAfterTakeover() {
        CounterTable writer = owner.openCounters(DATABASE);
        writer.sealTail();
        try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
            writer.database.commitMaintenance(writer.prepareCompaction(snapshot, false));
        }
        for (long firstId = 0; firstId < 12_000; firstId += 4000) {
            try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
                writer.commitWorkspace(CounterTable.stagePartialUpdate(
                        Workspace.begin(snapshot.getState()),
                        LongStream.range(firstId, firstId + 4000).toArray(),
                        2L));
            }
        }
        try (PinnedSnapshot snapshot = writer.acquireSnapshot()) {
            // NULL keeps the value, which the replay of this commit must read from a spilled row.
            writer.commitWorkspace(
                    CounterTable.stagePartialUpdate(Workspace.begin(snapshot.getState()), new long[] {7}, null));
        }
        failOverToFollower();
        Awaitility.await("the takeover of unflushed partial rows")
                .atMost(Duration.ofSeconds(10))
                .until(() -> follower.ownsDatabase(table));
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            assertThat(snapshot.getState().measureTailHeapBytes())
                    .as("the partial rows in the heap of the new owner")
                    .isLessThan(3 * MAX_TAIL_BYTES);
        }
        Map<Long, Long> expectedCounters =
                LongStream.range(0, 40_000).boxed().collect(Collectors.toMap(id -> id, id -> id < 12_000 ? 2L : 1L));
        assertThat(table.readCounters()).isEqualTo(expectedCounters);
        try (MaintenanceService _ = MaintenanceService.start(follower.service)) {
            waitUntilAsserted(() -> assertThat(readTailBytes()).isLessThan(MAX_TAIL_BYTES));
        }
        assertThat(readFromStorage(DATABASE)).isEqualTo(expectedCounters);
    }

    /** The limit of a takeover admits more unflushed rows than an owner accepts writes with, or has the heap to checkpoint. */
    @Test
    void takeoverWithinTheLimitLeavesOtherDatabasesWritable() {
        setHeapLimits(MAX_TAIL_BYTES, MANUAL_FAILOVER.maxResidentBytes());
        follower = startNode("dev-0");
        CounterTable smallTable = follower.createCounters("small");
        InProcessNode largeNode = startLargeNode("science-0");
        failOverToFollower();

        waitUntil(() -> follower.ownsDatabase(table) || largeNode.ownsDatabase(table));
        assertThat(smallTable.putCounter(1, 1)).isPositive();
    }

    @Test
    void stoppingOwnerSkipsAWatcherThatRefusesTheDatabase() {
        // A node of the owner's group is its first watcher.
        startNode("maintenance-1");
        startLargeNode("science-0");
        waitUntil(() -> owner.service.getTopology().nodes().containsKey("science-0"));
        owner.stopNode();
        assertThat(readLease(DATABASE).nodeId()).isEqualTo("science-0");
        assertThat(readLease(DATABASE).epoch()).isEqualTo(2);
    }

    @Test
    void lastNodeThatCanFlushLoadsTheDatabase() {
        follower.service.setMaintainedDatabases(Set.of(table.database.getId()));
        assertThat(table.readCounters()).hasSize(40_000);
    }

    /** The eviction comes before the closed port, for which another watcher would evict the owner. */
    private void failOverToFollower() {
        owner.store.injectEverywhere(FaultyStore.LOSE_REQUEST);
        evictNode(owner, follower);
        owner.killNode();
    }

    @CanIgnoreReturnValue
    private InProcessNode startLargeNode(String nodeId) {
        setHeapLimits(MANUAL_FAILOVER.maxTailBytes(), MANUAL_FAILOVER.maxResidentBytes());
        return startNode(nodeId);
    }

    /** Deletes half of the rows, with one commit for each {@code rowsPerCommit} rows, and returns the id of the table. */
    private static long deleteRandomRows(CounterTable counters, int rowsPerCommit) {
        Random random = new Random(1);
        try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
            long tableId = snapshot.getState()
                    .getCatalog()
                    .getRelations()
                    .iterator()
                    .next()
                    .id();
            long[] addresses = snapshot.getState().getTable(tableId).getSegments().stream()
                    .map(Segment::data)
                    .flatMapToLong(
                            data -> LongStream.range(data.getFirstRowId(), data.getFirstRowId() + data.getRowCount()))
                    .filter(_ -> random.nextBoolean())
                    .toArray();
            for (int start = 0; start < addresses.length; start += rowsPerCommit / 2) {
                long[] part =
                        Arrays.copyOfRange(addresses, start, Math.min(addresses.length, start + rowsPerCommit / 2));
                try (TableWriter writer = Workspace.begin(snapshot.getState())
                        .openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                    var _ = writer.deleteRows(part, part.length);
                    counters.commitWorkspace(writer.finish());
                }
            }

            return tableId;
        }
    }

    private long readTailBytes() {
        try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
            return snapshot.getState().getTailBytes();
        }
    }
}
