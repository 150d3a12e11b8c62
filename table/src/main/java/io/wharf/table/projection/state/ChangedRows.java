package io.wharf.table.projection.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.DataFileCache;
import io.wharf.table.RowReader;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Rows of one segment of {@code tree} that a delta adds or removes.
 *
 * @param positions computes the {@code rowCount} ascending positions, which for all segments of a bulk write would not fit in memory
 */
record ChangedRows(SegmentTree tree, TableSegment segment, boolean isAdded, int rowCount, Supplier<int[]> positions) {
    /** From this share of a file's rows on, a scan is faster than reads by position. */
    private static final int SCAN_DIVISOR = 16;

    private static final int MAX_SHARED_ROW_COUNT = 8192;
    private static final int MAX_SLICE_ROW_COUNT = 1 << 16;
    private static final int MAX_SLICE_BYTES = 4 << 20;

    static ChangedRows selectPositions(SegmentTree tree, TableSegment segment, boolean isAdded, int[] positions) {
        return new ChangedRows(tree, segment, isAdded, positions.length, () -> positions);
    }

    static ChangedRows selectLiveRows(SegmentTree tree, TableSegment segment, boolean isAdded) {
        return new ChangedRows(
                tree,
                segment,
                isAdded,
                segment.getLiveRowCount(),
                () -> segment.streamLivePositions(0, segment.getRowCount()).toArray());
    }

    static long countRows(List<ChangedRows> changes) {
        return changes.stream().mapToLong(ChangedRows::rowCount).sum();
    }

    static long estimateSizeBytes(List<ChangedRows> changes, List<ColumnDefinition> columns) {
        return changes.stream()
                .mapToLong(rows -> rows.rowCount * estimateRowBytes(rows.segment, columns))
                .sum();
    }

    /** Passes {@code columns} of all {@code changes} to {@code consumer}, with {@link #isAdded}. The row slots of several files share a request. */
    static void forEachBatch(
            List<ChangedRows> changes, List<ColumnDefinition> columns, BiConsumer<RowBatch, Boolean> consumer) {
        for (int index = 0; index < changes.size(); ) {
            List<Runnable> reads = new ArrayList<>();
            SlotBatch slots = null;
            for (long rowCount = 0; index < changes.size() && rowCount < MAX_SHARED_ROW_COUNT; index++) {
                ChangedRows change = changes.get(index);
                rowCount += change.rowCount;
                Runnable read = () -> change.forEachBatch(columns, rows -> consumer.accept(rows, change.isAdded));
                if (change.rowCount <= MAX_SHARED_ROW_COUNT && change.segment.getRows() instanceof StoredFile file) {
                    DataFileCache files = file.getStorage().getFileCache();
                    int[] selected = change.positions.get();
                    if (files.readsOnlySlots(file, columns, selected)) {
                        slots = slots == null ? files.createSlotBatch() : slots;
                        Supplier<RowBatch> rows = files.startRowRead(file, columns, selected, slots);
                        read = () -> consumer.accept(rows.get(), change.isAdded);
                    }
                }
                reads.add(read);
            }
            reads.forEach(Runnable::run);
        }
    }

    /** Passes {@code columns} of the rows to {@code consumer}, in batches of bounded size. */
    private void forEachBatch(List<ColumnDefinition> columns, Consumer<RowBatch> consumer) {
        if (rowCount < segment.getRowCount() / SCAN_DIVISOR) {
            int[] selected = positions.get();
            int sliceRowCount =
                    Math.clamp(MAX_SLICE_BYTES / estimateRowBytes(segment, columns), 1, MAX_SLICE_ROW_COUNT);
            for (int start = 0; start < rowCount; start += sliceRowCount) {
                consumer.accept(RowReader.readPositions(
                        segment.asSegment().data(),
                        columns,
                        Arrays.copyOfRange(selected, start, Math.min(rowCount, start + sliceRowCount))));
            }
            return;
        }
        try (RowStream rows = scanRows(columns)) {
            for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                consumer.accept(batch);
            }
        }
    }

    private RowStream scanRows(List<ColumnDefinition> columns) {
        if (rowCount == segment.getRowCount()) {
            return segment.getRows().readColumns(columns);
        }
        BitSet selected = new BitSet(segment.getRowCount());
        for (int position : positions.get()) {
            selected.set(position);
        }
        return segment.readRows(columns, 0, selected::get);
    }

    static long estimateRowBytes(TableSegment segment, List<ColumnDefinition> columns) {
        long rowBytes = 0;
        for (ColumnDefinition column : columns) {
            rowBytes += Long.BYTES + segment.asSegment().data().estimateLargeValueBytes(column);
        }
        return rowBytes;
    }
}
