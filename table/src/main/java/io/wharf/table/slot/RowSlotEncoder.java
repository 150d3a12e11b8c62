package io.wharf.table.slot;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.proto.RowSlots;
import io.wharf.table.proto.SlotArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the rows of one file as row slots. See journal/row-slots.md. */
public final class RowSlotEncoder {
    private static final int MIN_TARGET_BYTES = 3 << 10;
    private static final int MAX_TARGET_BYTES = 16 << 10;

    /** Keeps the headers of a slot's columns near a tenth of it. */
    private static final int TARGET_BYTES_PER_COLUMN = 40;

    private static final int MAX_SLOT_ROW_COUNT = 1024;
    private static final int SAMPLE_SLOT_COUNT = 5;
    private static final int SAMPLE_ROUND_COUNT = 3;

    /** The slots omit a column if more than one in this many of its values are large, since reads would often need its pages. */
    private static final int MIN_VALUES_PER_LARGE_VALUE = 32;

    private static final int MAX_SAMPLED_VALUE_COUNT = 4096;
    private static final int SLOTS_PER_GROUP = 512;

    private final List<ColumnDefinition> columns;
    private final List<RowBatch> batches;

    /** The position of the first row of each batch, and then the row count. */
    private final int[] firstPositions;

    /** The indexes in {@link #columns} of those that the slots have, by ascending id. */
    private final int[] columnIndexes;

    private final int rowCount;
    private final int slotRowCount;

    /** {@code allBatches} have {@code columns}, and at least one row. */
    public RowSlotEncoder(List<ColumnDefinition> columns, List<RowBatch> allBatches) {
        this.columns = columns;
        batches = allBatches.stream().filter(batch -> batch.rowCount() > 0).toList();
        firstPositions = new int[batches.size() + 1];
        for (int index = 0; index < batches.size(); index++) {
            firstPositions[index + 1] =
                    firstPositions[index] + batches.get(index).rowCount();
        }
        rowCount = firstPositions[batches.size()];
        columnIndexes = IntStream.range(0, columns.size())
                .filter(index -> !hasManyLargeValues(index))
                .boxed()
                .sorted(Comparator.comparingInt(index -> columns.get(index).id()))
                .mapToInt(Integer::intValue)
                .toArray();
        slotRowCount = chooseSlotRowCount();
    }

    private boolean hasManyLargeValues(int columnIndex) {
        VectorKind kind = columns.get(columnIndex).type().getVectorKind();
        int sampleCount =
                kind == VectorKind.BYTES || kind == VectorKind.OBJECT ? Math.min(rowCount, MAX_SAMPLED_VALUE_COUNT) : 0;
        int largeCount = 0;
        for (int sample = 0; sample < sampleCount; sample++) {
            int position = (int) ((long) sample * rowCount / sampleCount);
            int batchIndex = findBatchIndex(position);
            ColumnVector vector = batches.get(batchIndex).getColumn(columnIndex);
            int index = position - firstPositions[batchIndex];
            largeCount += !vector.isNull(index) && ColumnEncoder.isLargeValue(vector, index) ? 1 : 0;
        }
        return largeCount * MIN_VALUES_PER_LARGE_VALUE > sampleCount;
    }

    /** Scales a row count by the ratio of the target size to the median size of some slots. */
    private int chooseSlotRowCount() {
        int targetBytes =
                Math.clamp((long) TARGET_BYTES_PER_COLUMN * columnIndexes.length, MIN_TARGET_BYTES, MAX_TARGET_BYTES);
        int maxRowCount = Math.min(rowCount, MAX_SLOT_ROW_COUNT);
        int count = Math.min(maxRowCount, 32);
        for (int round = 0; round < SAMPLE_ROUND_COUNT; round++) {
            SlotContents samples = new SlotContents(targetBytes * SAMPLE_SLOT_COUNT);
            SlotEncoder encoder = new SlotEncoder(count);
            for (int sample = 0; sample < SAMPLE_SLOT_COUNT; sample++) {
                encoder.addSlot((int) ((long) (rowCount - count) * sample / (SAMPLE_SLOT_COUNT - 1)), count, samples);
            }
            int[] sizes = samples.streamSizes().sorted().toArray();
            count = Math.clamp((long) count * targetBytes / Math.max(1, sizes[sizes.length / 2]), 1, maxRowCount);
        }
        return count;
    }

    public int getGroupCount() {
        return Math.ceilDiv(rowCount, slotRowCount * SLOTS_PER_GROUP);
    }

    /** Returns consecutive slots. Several threads may encode different groups. */
    public SlotContents encodeGroup(int groupIndex) {
        int start = groupIndex * slotRowCount * SLOTS_PER_GROUP;
        int end = Math.min(rowCount, start + slotRowCount * SLOTS_PER_GROUP);
        SlotContents contents = new SlotContents(Math.ceilDiv(end - start, slotRowCount) * MIN_TARGET_BYTES * 17 / 16);
        SlotEncoder encoder = new SlotEncoder(slotRowCount);
        for (int position = start; position < end; position += slotRowCount) {
            encoder.addSlot(position, Math.min(slotRowCount, end - position), contents);
        }
        return contents;
    }

    /** Returns the descriptor, given that of the slots of all groups. */
    public RowSlots describeSlots(SlotArray slots) {
        IntArrayList idBounds = new IntArrayList();
        for (int columnIndex : columnIndexes) {
            int id = columns.get(columnIndex).id();
            if (!idBounds.isEmpty() && idBounds.topInt() == id) {
                idBounds.set(idBounds.size() - 1, id + 1);
            } else {
                idBounds.addAll(IntArrayList.of(id, id + 1));
            }
        }
        return RowSlots.newBuilder()
                .setSlots(slots)
                .setSlotRowCount(slotRowCount)
                .addAllColumnIdBounds(idBounds)
                .build();
    }

    private int findBatchIndex(int position) {
        int searchResult = Arrays.binarySearch(firstPositions, position);
        return searchResult < 0 ? -searchResult - 2 : searchResult;
    }

    /** The state of one thread. */
    private final class SlotEncoder {
        private final List<ColumnEncoder> encoders = new ArrayList<>();
        private final ByteWriter column = new ByteWriter(MIN_TARGET_BYTES);

        SlotEncoder(int maxRowCount) {
            IntegerEncoder integers = new IntegerEncoder();
            while (encoders.size() < columnIndexes.length) {
                encoders.add(new ColumnEncoder(integers, maxRowCount));
            }
        }

        void addSlot(int position, int count, SlotContents output) {
            int batchIndex = findBatchIndex(position);
            boolean isInOneBatch = position + count <= firstPositions[batchIndex + 1];
            for (int index = 0; index < columnIndexes.length; index++) {
                column.reserveBytes(0).clear();
                encoders.get(index)
                        .writeColumn(
                                isInOneBatch
                                        ? batches.get(batchIndex).getColumn(columnIndexes[index])
                                        : copyValues(columnIndexes[index], position, count),
                                isInOneBatch ? position - firstPositions[batchIndex] : 0,
                                count,
                                column);
                output.getWriter().writeVarint(column.getSize());
                output.getWriter().reserveBytes(column.getSize()).put(column.getContent());
            }
            output.endSlot();
        }

        private ColumnVector copyValues(int columnIndex, int position, int count) {
            VectorBuilder values = new VectorBuilder(columns.get(columnIndex).type(), count);
            for (int batchIndex = findBatchIndex(position); values.size() < count; batchIndex++) {
                RowBatch batch = batches.get(batchIndex);
                int start = position + values.size() - firstPositions[batchIndex];
                values.appendRange(
                        batch.getColumn(columnIndex), start, Math.min(count - values.size(), batch.rowCount() - start));
            }
            return values.build();
        }
    }
}
