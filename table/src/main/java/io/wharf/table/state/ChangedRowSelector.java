package io.wharf.table.state;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.common.FormatFeature;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredPositions;
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.write.UploadScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a table of the rows that one version of a table has and another lacks, which every executor scans like any other. It copies
 * scattered rows to the heap while {@code account} has room. Any other segment is kept, with its unchanged rows masked, and such
 * masks are uploaded once they would fill the account. So the heap is bounded, and the time depends only on the segments that differ.
 */
public final class ChangedRowSelector {
    /** A scan of a segment in which more than this share of the rows has changed is cheaper than a copy. */
    private static final int MIN_ROWS_PER_COPIED_ROW = 8;

    /** The same after a bulk write, whose rows do not all fit the heap. At this density, a copy is about as large as a mask. */
    private static final int MIN_ROWS_PER_COPIED_BULK_ROW = 512;

    private static final long MIN_BULK_ROW_COUNT = 2_000_000;

    private static final int MAX_BATCH_ROW_COUNT = 1 << 16;
    private static final long MAX_BATCH_BYTES = 16 << 20;
    private static final int ESTIMATED_VALUE_BYTES = 16;
    private static final int SEGMENTS_PER_PAGE_LOAD = 32;

    private final TableState table;
    private final TableState other;
    private final List<ColumnDefinition> columns;
    private final UploadScope scope;
    private final MemoryAccount account;
    private final StoredSetWriter setWriter;
    private final int minRowsPerCopiedRow;
    private final LongArrayList pendingAddresses = new LongArrayList();
    private long pendingBytes;
    private TableState result;

    private ChangedRowSelector(
            TableState table, TableState other, TableDefinition definition, UploadScope scope, MemoryAccount account) {
        this.table = table;
        this.other = other;
        this.columns = definition.columns();
        this.scope = scope;
        this.account = account;
        this.setWriter = scope.openSetWriter();
        this.minRowsPerCopiedRow = TableDifference.estimateRowCount(other, table) < MIN_BULK_ROW_COUNT
                ? MIN_ROWS_PER_COPIED_ROW
                : MIN_ROWS_PER_COPIED_BULK_ROW;
        this.result = TableState.createEmpty(definition);
    }

    /**
     * Returns the rows that are live in {@code table} and not in {@code other}, as a table with {@code definition}. Both are committed
     * states of one table, and null stands for one without rows.
     *
     * @param definition has no key and no index. Its columns are matched by id
     * @param scope is pinned while the result is read
     * @param account is charged with the heap of the result
     */
    public static TableState selectRows(
            @Nullable TableState table,
            @Nullable TableState other,
            TableDefinition definition,
            UploadScope scope,
            MemoryAccount account) {
        TableState empty = TableState.createEmpty(definition);
        if (table == null || other == null) {
            return table == null ? empty : empty.withTree(table.getTree());
        }
        return table.getChangeCount() == other.getChangeCount()
                ? empty
                : new ChangedRowSelector(table, other, definition, scope, account).selectRows();
    }

    private TableState selectRows() {
        for (List<TableSegment> segments :
                Lists.partition(table.getTree().subtractTree(other.getTree()), SEGMENTS_PER_PAGE_LOAD)) {
            Cancellation.checkWait();
            loadMaskPages(segments);
            segments.forEach(this::addSegment);
        }
        copyPendingRows();
        setWriter.uploadSets();
        return result;
    }

    private void loadMaskPages(List<TableSegment> segments) {
        PageLoads loads = new PageLoads();
        for (TableSegment segment : segments) {
            TableSegment counterpart = other.getTree().findSegment(segment.getFirstRowId());
            if (counterpart != null && segment.getLiveRowCount() > 0 && counterpart.getLiveRowCount() > 0) {
                segment.getMask().requestDifference(counterpart.getMask(), loads);
                counterpart.getMask().requestDifference(segment.getMask(), loads);
            }
        }
        loads.loadPages();
    }

    private void addSegment(TableSegment segment) {
        int liveRowCount = segment.getLiveRowCount();
        if (liveRowCount == 0 || hasOnlyEarlierRows(segment)) {
            return;
        }
        if (other.getTree().listSegments(segment.getFirstRowId(), segment.getEndRowId()).stream()
                        .allMatch(candidate -> candidate.getLiveRowCount() == 0)
                && liveRowCount > segment.getRowCount() / minRowsPerCopiedRow) {
            putSegment(segment);
            return;
        }
        IntArrayList positions = RowDifference.subtractSegment(segment, table.getDefinition(), other);
        if (positions.isEmpty()) {
            return;
        }
        if (positions.size() > segment.getRowCount() / minRowsPerCopiedRow || !tryCopyRows(segment, positions)) {
            addMaskedSegment(segment, positions);
        }
    }

    /** Returns whether the segment belongs to the later version, and all of its rows were written before the other one. No row returns after its delete. */
    private boolean hasOnlyEarlierRows(TableSegment segment) {
        return table.getChangeCount() > other.getChangeCount()
                && segment.getEndRowId()
                        <= other.getCounters().getNextId(RowIdSpace.findSpace(segment.getFirstRowId()));
    }

    private boolean tryCopyRows(TableSegment segment, IntArrayList positions) {
        long rowBytes = 1;
        for (ColumnDefinition column : columns) {
            rowBytes += ESTIMATED_VALUE_BYTES + segment.asSegment().data().estimateLargeValueBytes(column);
        }
        if (segment.getRows() instanceof MemoryChunk chunk) {
            rowBytes = Math.max(rowBytes, chunk.getSizeBytes() / chunk.getRowCount());
        }
        long sizeBytes = rowBytes * positions.size();
        // A quarter of the account remains for masks.
        if (sizeBytes > 2 * MAX_BATCH_BYTES || !account.tryAcquireBytes(sizeBytes, account.getLimitBytes() / 4 * 3)) {
            return false;
        }
        positions.forEach((int position) -> pendingAddresses.add(segment.getFirstRowId() + position));
        pendingBytes += sizeBytes;
        if (pendingAddresses.size() >= MAX_BATCH_ROW_COUNT || pendingBytes >= MAX_BATCH_BYTES) {
            copyPendingRows();
        }
        return true;
    }

    private void copyPendingRows() {
        if (!pendingAddresses.isEmpty()) {
            RowBatch rows = RowReader.readAddresses(table, columns, pendingAddresses.toLongArray());
            account.addBytes(rows.getSizeBytes() - pendingBytes);
            result = result.appendRows(RowIdSpace.STAGED, rows);
            pendingAddresses.clear();
            pendingBytes = 0;
        }
    }

    private void addMaskedSegment(TableSegment segment, IntArrayList positions) {
        if (positions.size() == segment.getLiveRowCount()) {
            putSegment(segment);
            return;
        }
        int rowCount = segment.getRowCount();
        SparseBitmap.Editor unchanged = SparseBitmap.EMPTY.createEditor();
        for (int first = 0; first < rowCount; first += Long.SIZE) {
            unchanged.setWordBits(first / Long.SIZE, -1L >>> Math.max(0, first + Long.SIZE - rowCount));
        }
        positions.forEach((int position) -> unchanged.clearWordBits(position / Long.SIZE, 1L << position));
        SparseBitmap mask = unchanged.build();
        if (account.tryAcquireBytes(mask.getHeapBytes())
                || segment.getRows() instanceof MemoryChunk
                || !scope.storage().getClusterFormat().allowsFeature(FormatFeature.DELETE_RUNS)) {
            putSegment(segment.withMask(PagedMask.EMPTY.withRecent(mask)));
        } else {
            setWriter.addSet(
                    mask.toSet(),
                    record -> putSegment(segment.withMask(PagedMask.EMPTY.addLayers(List.of(new MaskLayer(
                            new StoredPositions(scope.storage().getStoredSetCache(), record),
                            SparseBitmap.EMPTY,
                            0))))));
        }
    }

    private void putSegment(TableSegment segment) {
        result = result.withTree(result.getTree().putSegment(segment));
    }
}
