package io.wharf.commit.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.commit.LargeCommits;
import io.wharf.commit.proto.LoggedTransaction;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commits of one log entry add several times the rows that the reader has heap for. */
class LargeEntryReplayTest {
    private static final int COMMIT_COUNT = 120;
    private static final long ENTRY_ROW_BYTES = (long) COMMIT_COUNT * LargeCommits.ROW_BYTES;
    private static final long MAX_STATE_BYTES = ENTRY_ROW_BYTES / 4;

    private final ManifestLog log = new ManifestLog(new InMemoryObjectStore(), "test");
    private DuckDbInstance duckDb;
    private TableStorage storage;
    private LogHead expectedHead;

    private static final class RecordingLimit implements StateLimit {
        private final boolean allowsSpill;
        long maxObservedBytes;

        RecordingLimit(boolean allowsSpill) {
            this.allowsSpill = allowsSpill;
        }

        @Override
        public long getMaxBytes() {
            return MAX_STATE_BYTES;
        }

        @Override
        public boolean spillsRows(long sizeBytes) {
            maxObservedBytes = Math.max(maxObservedBytes, sizeBytes);
            return allowsSpill && sizeBytes > MAX_STATE_BYTES / 2;
        }

        @Override
        public void checkGrowth(long oldBytes, long newBytes) {
            if (newBytes > MAX_STATE_BYTES) {
                throw new WharfException(SqlState.INSUFFICIENT_RESOURCES, "the state exceeds MAX_STATE_BYTES");
            }
        }
    }

    @BeforeEach
    void writeLog(@TempDir Path directory) {
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
        storage = new TableStorage(log.getStore(), duckDb, TableStorage.Options.createDefault(directory, 1 << 20));
        LogFollower writer = new LogFollower(log, storage);
        appendEntry(writer, LargeCommits.createTable(writer.appendFence(1).state()), 1);
        appendEntry(writer, LargeCommits.createInsert(writer.getHead().state()), COMMIT_COUNT);
        expectedHead = writer.getHead();
    }

    @AfterEach
    void closeStorage() {
        storage.close();
        duckDb.close();
    }

    @Test
    void lastResortSpillsBetweenCommits() {
        RecordingLimit limit = new RecordingLimit(true);
        LogFollower follower = new LogFollower(log, storage, limit);

        follower.readToEnd();

        assertThat(limit.maxObservedBytes).isLessThan(ENTRY_ROW_BYTES / 2);
        assertAllRows(follower.getHead().state());
    }

    @Test
    void followerRefusesBetweenCommits() {
        RecordingLimit limit = new RecordingLimit(false);
        LogFollower follower = new LogFollower(log, storage, limit);

        assertThatThrownBy(follower::readToEnd).hasMessageContaining("MAX_STATE_BYTES");

        assertThat(limit.maxObservedBytes).isLessThan(ENTRY_ROW_BYTES / 2);
        assertThat(follower.isOverLimit()).isTrue();
        assertThat(follower.getHead().getVersion()).isEqualTo(expectedHead.getVersion() - 1);
    }

    @Test
    void pastVersionSpillsWhatThePoolCannotHold() {
        MemoryAccount otherUses = MemoryPool.HEAP.openAccount(MemoryUse.OPEN_SNAPSHOTS, Long.MAX_VALUE);
        long initialBytes = MemoryPool.HEAP.getUsedBytes(MemoryUse.OPEN_SNAPSHOTS);
        otherUses.addBytes(MemoryPool.HEAP.getHeapBytes());
        DatabaseState state;
        try {
            state = new HistoryReader(log, storage)
                    .readVersion(expectedHead.getVersion())
                    .state();
        } finally {
            otherUses.setUsedBytes(0);
        }

        assertThat(state.getTailHeapBytes()).isLessThan(ENTRY_ROW_BYTES * 3 / 4);
        assertThat(MemoryPool.HEAP.getUsedBytes(MemoryUse.OPEN_SNAPSHOTS)).isEqualTo(initialBytes);
        assertAllRows(state);
    }

    private void appendEntry(LogFollower writer, TransactionChanges changes, int commitCount) {
        LoggedTransaction transaction = LoggedTransaction.newBuilder()
                .setChanges(changes.toByteString())
                .build();
        log.appendEntry(StoredEntry.encodeEntry(writer.getHead()
                .startEntry(1)
                .addAllTransactions(Collections.nCopies(commitCount, transaction))
                .build()));
        writer.readToEnd();
    }

    /** All nodes must divide the rows into the same chunks. */
    private void assertAllRows(DatabaseState state) {
        assertThat(state.getTable(1).getRowCount()).isEqualTo(COMMIT_COUNT);
        assertThat(listSegmentRowCounts(state)).isEqualTo(listSegmentRowCounts(expectedHead.state()));
    }

    private static List<Integer> listSegmentRowCounts(DatabaseState state) {
        return state.getTable(1).getSegments().stream()
                .map(segment -> segment.data().getRowCount())
                .toList();
    }
}
