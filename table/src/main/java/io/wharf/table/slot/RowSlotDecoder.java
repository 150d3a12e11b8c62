package io.wharf.table.slot;

import com.google.protobuf.UnsafeByteOperations;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.RowSlots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes some columns of chosen rows from the row slots of one file. One thread at a time uses it. */
public final class RowSlotDecoder {
    private final int slotRowCount;
    private final int fileRowCount;
    private final int[] positions;

    /** For each requested column, its index in a slot, or -1. */
    private final int[] columnIndexes;

    /** Null for a column of which the slots lack a requested value. */
    private final @Nullable VectorBuilder[] builders;

    /** For each column of the current slot up to the last requested one, its start and its end. */
    private final int[] columnBounds;

    private int decodedRowCount;

    /** {@code columns} have the types with which the file stores them. {@code positions} ascend and may repeat. */
    public RowSlotDecoder(RowSlots slots, int fileRowCount, List<ColumnDefinition> columns, int[] positions) {
        this.fileRowCount = fileRowCount;
        this.positions = positions;
        slotRowCount = slots.getSlotRowCount();
        columnIndexes = new int[columns.size()];
        builders = new VectorBuilder[columns.size()];
        int lastIndex = -1;
        for (int index = 0; index < builders.length; index++) {
            ColumnDefinition column = columns.get(index);
            columnIndexes[index] = findColumnIndex(slots, column.id());
            builders[index] = columnIndexes[index] < 0 ? null : new VectorBuilder(column.type(), positions.length);
            lastIndex = Math.max(lastIndex, columnIndexes[index]);
        }
        columnBounds = new int[2 * (lastIndex + 1)];
    }

    /** Returns the index in a slot of the column {@code columnId}, or -1 if the slots do not have it. */
    public static int findColumnIndex(RowSlots slots, int columnId) {
        int index = 0;
        for (int bound = 0; bound < slots.getColumnIdBoundsCount(); bound += 2) {
            int firstId = slots.getColumnIdBounds(bound);
            int endId = slots.getColumnIdBounds(bound + 1);
            if (columnId >= firstId && columnId < endId) {
                return index + columnId - firstId;
            }
            index += endId - firstId;
        }
        return -1;
    }

    /** Returns the distinct indexes of the slots that hold the ascending {@code positions}. */
    public static int[] listSlotIndexes(RowSlots slots, int[] positions) {
        int[] slotIndexes = new int[Math.min(positions.length, slots.getSlots().getSlotCount())];
        int count = 0;
        for (int position : positions) {
            int slotIndex = position / slots.getSlotRowCount();
            if (count == 0 || slotIndexes[count - 1] != slotIndex) {
                slotIndexes[count++] = slotIndex;
            }
        }
        return count == slotIndexes.length ? slotIndexes : Arrays.copyOf(slotIndexes, count);
    }

    /** Decodes {@code content}, which is that of the next of {@link #listSlotIndexes}. */
    public void decodeSlot(ByteBuffer content) {
        int firstPosition = positions[decodedRowCount] - positions[decodedRowCount] % slotRowCount;
        int rowCount = Math.min(slotRowCount, fileRowCount - firstPosition);
        int endIndex = decodedRowCount + 1;
        while (endIndex < positions.length && positions[endIndex] < firstPosition + rowCount) {
            endIndex++;
        }
        ByteReader reader = new ByteReader(content.slice());
        for (int bound = 0; bound < columnBounds.length; bound += 2) {
            columnBounds[bound] = reader.skipBytes((int) reader.readVarint());
            columnBounds[bound + 1] = reader.getBuffer().position();
        }
        for (int index = 0; index < builders.length; index++) {
            VectorBuilder builder = builders[index];
            if (builder != null) {
                reader.getBuffer().position(columnBounds[2 * columnIndexes[index]]);
                int endOffset = columnBounds[2 * columnIndexes[index] + 1];
                builders[index] =
                        tryDecodeColumn(reader, endOffset, firstPosition, rowCount, endIndex, builder) ? builder : null;
            }
        }
        decodedRowCount = endIndex;
    }

    /** Returns the requested columns. One is null if the slots lack one of its values. */
    public List<@Nullable ColumnVector> buildColumns() {
        List<@Nullable ColumnVector> vectors = new ArrayList<>(builders.length);
        for (VectorBuilder builder : builders) {
            vectors.add(builder == null ? null : builder.build());
        }
        return vectors;
    }

    private boolean tryDecodeColumn(
            ByteReader reader, int endOffset, int firstPosition, int rowCount, int endIndex, VectorBuilder output) {
        ByteBuffer content = reader.getBuffer();
        int flags = content.get();
        int bitmapBytes = Math.ceilDiv(rowCount, Byte.SIZE);
        int nullsOffset = (flags & ColumnEncoder.NULLS_FLAG) == 0 ? -1 : reader.skipBytes(bitmapBytes);
        int omissionsOffset = (flags & ColumnEncoder.OMISSIONS_FLAG) == 0 ? -1 : reader.skipBytes(bitmapBytes);
        IntConsumer appendValue = null;
        for (int index = decodedRowCount; index < endIndex; index++) {
            int row = positions[index] - firstPosition;
            if (flags == ColumnEncoder.ALL_NULL_FLAG || hasBit(content, nullsOffset, row)) {
                output.appendNull();
                continue;
            } else if (hasBit(content, omissionsOffset, row)) {
                return false;
            } else if (appendValue == null) {
                int valueCount = rowCount
                        - countBits(content, nullsOffset, rowCount)
                        - countBits(content, omissionsOffset, rowCount);
                appendValue = openValues(reader, endOffset, flags, valueCount, output);
            }
            appendValue.accept(row - countBits(content, nullsOffset, row) - countBits(content, omissionsOffset, row));
        }
        return true;
    }

    /** Returns the action that appends the stored value with a given rank to {@code output}. */
    private static IntConsumer openValues(
            ByteReader reader, int endOffset, int flags, int valueCount, VectorBuilder output) {
        return switch (output.getVectorKind()) {
            case LONG -> {
                PackedIntegers values = new PackedIntegers(reader, valueCount);
                yield rank -> output.appendLong(values.getValue(rank));
            }
            case DOUBLE -> {
                PackedIntegers bits = new PackedIntegers(reader, valueCount);
                yield rank -> output.appendDouble(Double.longBitsToDouble(bits.getValue(rank)));
            }
            case BYTES -> {
                PackedStrings strings = new PackedStrings(reader, valueCount);
                yield rank -> strings.appendString(rank, output);
            }
            case OBJECT -> {
                if ((flags & ColumnEncoder.DECIMALS_FLAG) != 0) {
                    PackedIntegers unscaledValues = new PackedIntegers(reader, valueCount);
                    PackedIntegers scales = new PackedIntegers(reader, valueCount);
                    yield rank -> output.appendDecimal(unscaledValues.getValue(rank), (int) scales.getValue(rank));
                }
                ByteBuffer content = reader.getBuffer();
                RowBatch values = RowBatchEncoding.decodeRows(
                        UnsafeByteOperations.unsafeWrap(
                                content.slice(content.position(), endOffset - content.position())),
                        List.of(output.getType()));
                yield rank -> output.appendFrom(values.getColumn(0), rank);
            }
        };
    }

    /** A negative {@code offset} stands for an empty bitmap. */
    private static boolean hasBit(ByteBuffer content, int offset, int index) {
        return offset >= 0 && (content.get(offset + index / Byte.SIZE) >> (index % Byte.SIZE) & 1) != 0;
    }

    private static int countBits(ByteBuffer content, int offset, int endIndex) {
        int count = 0;
        for (int index = 0; offset >= 0 && index < endIndex; index += Byte.SIZE) {
            int mask = (1 << Math.min(Byte.SIZE, endIndex - index)) - 1;
            count += Integer.bitCount(content.get(offset + index / Byte.SIZE) & mask);
        }
        return count;
    }
}
