package io.wharf.table.index;

import com.google.common.base.Suppliers;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.TableSnapshot;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drops the entries of deleted rows from the steps of one merge. Keys visit the files in random order, so it reads each file's id set and
 * mask once, and keeps a bit for each id. It keeps the entries of rows that are deleted after that, and those of files whose bits do not
 * fit in memory. Thread-safe, but the steps run one after another.
 */
public final class LiveRowFilter implements AutoCloseable {
    private static final MemoryAccount MEMORY = MemoryPool.HEAP.openAccount(MemoryUse.LIVE_ROW_BITMAPS);

    /** A thread remembers the file of each block of ids in a direct-mapped table. A block has 2^10 ids, and up to 2^16 in a large table. */
    private static final int MIN_BLOCK_BITS = 10;

    private static final int MAX_BLOCK_BITS = 16;
    private static final int SLOTS_PER_BLOCK = 16;
    private static final int MAX_SLOT_COUNT = 1 << 18;

    /** A file with more ids for each row is tested without a bitmap. */
    private static final int MAX_IDS_PER_ROW = 256;

    private record IdBounds(long firstId, long endId) {}

    private record SegmentTest(long firstId, long endId, LongPredicate mayBeLive) {}

    private final Map<IdBounds, Supplier<LongPredicate>> testsByBounds = new ConcurrentHashMap<>();

    // Guarded by this.
    private long reservedBytes;
    private boolean isClosed;
    private long definitionVersion = -1;

    /** Returns {@code entries} without most of those whose rows are not live in the table {@code tableId}. */
    EntryCursor filterEntries(DatabaseState state, long tableId, EntryCursor entries) {
        forgetOtherDefinitions(state.getPersistentCatalog().getDefinitionVersion(tableId));
        SegmentTree tree = state.getTableState(tableId).getTree();
        long slottedIdCount = SLOTS_PER_BLOCK * tree.getRowCount();
        int blockBits = Math.clamp(
                Long.SIZE - Long.numberOfLeadingZeros(slottedIdCount / MAX_SLOT_COUNT), MIN_BLOCK_BITS, MAX_BLOCK_BITS);
        @Nullable
        SegmentTest[] slots =
                new SegmentTest[Integer.highestOneBit(Math.clamp(slottedIdCount >>> blockBits, 1, MAX_SLOT_COUNT))];
        return entries.filterEntries(entry -> {
            long rowId = entry.getRowId();
            int slot = Long.hashCode(rowId >>> blockBits) & (slots.length - 1);
            SegmentTest test = slots[slot];
            if (test == null || rowId < test.firstId || rowId >= test.endId) {
                TableSegment segment = tree.findFloor(rowId);
                if (segment == null || rowId >= segment.getEndRowId()) {
                    return false;
                }
                test = new SegmentTest(segment.getFirstRowId(), segment.getEndRowId(), findTest(tree, segment));
                slots[slot] = test;
            }
            return test.mayBeLive.test(rowId);
        });
    }

    /** {@code TRUNCATE} and {@code RESTORE TABLE} can give an id to another row. */
    private synchronized void forgetOtherDefinitions(long newVersion) {
        if (newVersion != definitionVersion) {
            definitionVersion = newVersion;
            releaseBitmaps();
        }
    }

    private LongPredicate findTest(SegmentTree tree, TableSegment segment) {
        long idCount = segment.getEndRowId() - segment.getFirstRowId();
        if (segment.getLiveRowCount() == 0) {
            return _ -> false;
        } else if (segment.getLiveRowCount() == idCount) {
            return _ -> true;
        } else if (idCount > (long) MAX_IDS_PER_ROW * segment.getRowCount()) {
            return rowId -> tree.findLiveAddress(rowId) != TableSnapshot.ABSENT;
        }
        return testsByBounds
                .computeIfAbsent(
                        new IdBounds(segment.getFirstRowId(), segment.getEndRowId()),
                        _ -> Suppliers.memoize(() -> readBitmap(segment)))
                .get();
    }

    private LongPredicate readBitmap(TableSegment segment) {
        long firstWordIndex = segment.getFirstRowId() >>> 6;
        int wordCount = Math.toIntExact((segment.getEndRowId() >>> 6) - firstWordIndex + 1);
        if (!tryReserveBytes((long) Long.BYTES * wordCount)) {
            return _ -> true;
        }
        RowIdSet.Builder builder = new RowIdSet.Builder();
        segment.collectLiveIds(builder);
        RowIdSet liveIds = builder.build();
        long[] words = new long[wordCount];
        for (int slot = 0; slot < liveIds.getSlotCount(); slot++) {
            words[(int) (liveIds.getWordIndex(slot) - firstWordIndex)] = liveIds.getWord(slot);
        }
        return rowId -> (words[(int) ((rowId >>> 6) - firstWordIndex)] >>> rowId & 1) != 0;
    }

    private synchronized boolean tryReserveBytes(long sizeBytes) {
        boolean isReserved = !isClosed && MEMORY.tryAcquireBytes(sizeBytes);
        reservedBytes += isReserved ? sizeBytes : 0;
        return isReserved;
    }

    private synchronized void releaseBitmaps() {
        testsByBounds.clear();
        MEMORY.addBytes(-reservedBytes);
        reservedBytes = 0;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        releaseBitmaps();
    }
}
