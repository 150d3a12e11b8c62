package io.wharf.table.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.proto.RowSlots;
import io.wharf.table.proto.SlotArray;
import io.wharf.table.slot.RowSlotDecoder;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.StoredFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads columns that a file stores from its row slots, and the large values that those omit from its pages. Thread-safe. */
record SlotRowReader(BlockCache cache, PagedRowReader pagedRows) {
    /** The CPU time of one more range of a request, on both nodes, as a number of transferred bytes. */
    private static final int RANGE_COST_BYTES = 2 << 10;

    /** The trailer and the offset indexes. */
    private static final int METADATA_BYTES = 64 << 10;

    /**
     * Returns whether the slots at the ascending {@code slotIndexes} are cheaper than the pages of {@code columnCount} columns of their rows.
     *
     * @param missingBytes the uncached part of those columns
     */
    boolean areSlotsCheaper(StoredFile file, int columnCount, int[] slotIndexes, long missingBytes) {
        if (slotIndexes.length == 0 || missingBytes == 0) {
            return false;
        }
        SlotArray slots = file.getHead().getRowSlots().getSlots();
        long slotBytes = (long) slotIndexes.length * (slots.getSlotBytes() + RANGE_COST_BYTES);
        // Each row needs at most about a block of each column, and all rows at most what lies between the first and the
        // last.
        long blockBytes = (long) columnCount * ObjectTrailer.BLOCK_BYTES;
        long spannedBytes =
                missingBytes * (slotIndexes[slotIndexes.length - 1] - slotIndexes[0]) / slots.getSlotCount();
        long pageBytes = Math.min(blockBytes * slotIndexes.length, blockBytes + spannedBytes);
        boolean hasMetadata = cache.findMetadata(file.getHead().getObject(), PageIndex.class) != null;
        return slotBytes < Math.min(pageBytes, missingBytes) + (hasMetadata ? 0 : METADATA_BYTES);
    }

    /** {@code slotIndexes} is the result of {@link RowSlotDecoder#listSlotIndexes}. */
    Supplier<RowBatch> startRowRead(
            StoredFile file, List<ColumnDefinition> columns, int[] positions, int[] slotIndexes, SlotBatch batch) {
        RowSlots slots = file.getHead().getRowSlots();
        List<Supplier<ByteBuffer>> contents = new ArrayList<>(slotIndexes.length);
        for (int slotIndex : slotIndexes) {
            contents.add(batch.addSlot(file.getHead().getObject(), slots.getSlots(), slotIndex));
        }
        List<ColumnDefinition> largeColumns = listLargeColumns(file, columns);
        Supplier<RowBatch> largeValues =
                largeColumns.isEmpty() ? null : pagedRows.startRowRead(file, largeColumns, positions);
        return () -> {
            RowSlotDecoder decoder = new RowSlotDecoder(slots, file.getRowCount(), columns, positions);
            contents.forEach(content -> decoder.decodeSlot(content.get()));
            List<@Nullable ColumnVector> vectors = decoder.buildColumns();
            if (largeValues != null) {
                RowBatch values = largeValues.get();
                for (int index = 0; index < largeColumns.size(); index++) {
                    vectors.set(columns.indexOf(largeColumns.get(index)), values.getColumn(index));
                }
            }
            return completeRows(file, columns, positions, vectors);
        };
    }

    /** Returns those of the stored {@code columns} that the slots of {@code file} do not have. */
    static List<ColumnDefinition> listLargeColumns(StoredFile file, List<ColumnDefinition> columns) {
        List<ColumnDefinition> largeColumns = new ArrayList<>(0);
        for (ColumnDefinition column : columns) {
            if (RowSlotDecoder.findColumnIndex(file.getHead().getRowSlots(), column.id()) < 0) {
                largeColumns.add(column);
            }
        }
        return largeColumns;
    }

    /** Reads the columns whose {@code vectors} are null from their pages. */
    private RowBatch completeRows(
            StoredFile file, List<ColumnDefinition> columns, int[] positions, List<@Nullable ColumnVector> vectors) {
        Iterator<ColumnVector> pagedVectors = vectors.contains(null)
                ? pagedRows
                        .startRowRead(
                                file,
                                IntStream.range(0, columns.size())
                                        .filter(index -> vectors.get(index) == null)
                                        .mapToObj(columns::get)
                                        .toList(),
                                positions)
                        .get()
                        .columns()
                        .iterator()
                : null;
        List<ColumnVector> completed = new ArrayList<>(vectors.size());
        for (ColumnVector vector : vectors) {
            completed.add(
                    vector != null
                            ? vector
                            : Objects.requireNonNull(pagedVectors).next());
        }
        return new RowBatch(completed, positions.length);
    }
}
