package io.wharf.table.parquet;

import io.wharf.data.vector.ColumnVector;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** The repetition and definition levels of a data page, which locate NULLs and the elements of arrays. */
final class Levels {
    /** The number of levels in a page, and the number of those that have a value. */
    record Counts(int levelCount, int valueCount) {}

    /** Decodes the non-NULL values of a page at the first {@code count} of {@code indexes}, which ascend. */
    interface ValueDecoder {
        ColumnVector decodeValues(int[] indexes, int count);
    }

    private static final int NULL_ARRAY = 0;
    private static final int EMPTY_ARRAY = 1;
    private static final int NULL_ELEMENT = 2;
    private static final int ELEMENT = 3;
    private static final int ARRAY_DEFINITION_WIDTH = 2;

    private Levels() {}

    static Counts encodeScalars(ColumnVector column, int start, int rowCount, ByteWriter page) {
        byte[] levels = new byte[Math.ceilDiv(rowCount, Byte.SIZE)];
        Arrays.fill(levels, (byte) -1);
        levels[levels.length - 1] = (byte) (0xFF >>> (-rowCount & 7));
        int valueCount = rowCount;
        boolean[] nulls = column.getNulls();
        for (int index = 0; nulls != null && index < rowCount; index++) {
            int nullBit = nulls[start + index] ? 1 : 0;
            levels[index >>> 3] ^= (byte) (nullBit << (index & 7));
            valueCount -= nullBit;
        }
        writeWithLength(page, () -> {
            page.writeVarint((long) levels.length << 1 | 1);
            page.reserveBytes(levels.length).put(levels);
        });
        return new Counts(rowCount, valueCount);
    }

    static Counts encodeArrays(ColumnVector column, int start, int rowCount, ByteWriter page) {
        LongArrayList repetitions = new LongArrayList(rowCount);
        LongArrayList definitions = new LongArrayList(rowCount);
        int valueCount = 0;
        for (int row = start; row < start + rowCount; row++) {
            List<?> array = (List<?>) column.getValue(row);
            if (array == null || array.isEmpty()) {
                repetitions.add(0);
                definitions.add(array == null ? NULL_ARRAY : EMPTY_ARRAY);
                continue;
            }
            for (int index = 0; index < array.size(); index++) {
                repetitions.add(index == 0 ? 0 : 1);
                definitions.add(array.get(index) == null ? NULL_ELEMENT : ELEMENT);
                valueCount += array.get(index) == null ? 0 : 1;
            }
        }
        writeLevels(repetitions, 1, page);
        writeLevels(definitions, ARRAY_DEFINITION_WIDTH, page);
        return new Counts(definitions.size(), valueCount);
    }

    /** Returns the values at the first {@code count} of {@code rowIndexes}, which ascend and may repeat. */
    static ColumnVector decodeScalars(ByteReader page, int[] rowIndexes, int count, ValueDecoder decoder) {
        int levelOffset = skipLevels(page, 1);
        if (count > Long.SIZE && hasNoNulls(page.getBuffer(), levelOffset, rowIndexes[count - 1] + 1)) {
            return decoder.decodeValues(rowIndexes, count);
        }
        int[] valueIndexes = new int[count];
        int[] resultIndexes = new int[count];
        int valueCount = 0;
        int wordIndex = 0;
        int earlierValueCount = 0;
        for (int index = 0; index < count; index++) {
            int row = rowIndexes[index];
            for (; wordIndex < row / Long.SIZE; wordIndex++) {
                earlierValueCount += Long.bitCount(page.getBuffer().getLong(levelOffset + wordIndex * Long.BYTES));
            }
            long levels = page.getBuffer().getLong(levelOffset + wordIndex * Long.BYTES);
            boolean hasValue = (levels >>> row & 1) != 0;
            resultIndexes[index] = hasValue ? valueCount : -1;
            valueIndexes[valueCount] = earlierValueCount + Long.bitCount(levels & ((1L << row) - 1));
            valueCount += hasValue ? 1 : 0;
        }
        ColumnVector values = decoder.decodeValues(valueIndexes, valueCount);
        return valueCount == count ? values : values.gather(resultIndexes, count);
    }

    private static boolean hasNoNulls(ByteBuffer page, int levelOffset, int rowCount) {
        for (int row = 0; row < rowCount; row += Long.SIZE) {
            int valueCount = Long.numberOfTrailingZeros(~page.getLong(levelOffset + row / Byte.SIZE));
            if (valueCount < Math.min(Long.SIZE, rowCount - row)) {
                return false;
            }
        }
        return true;
    }

    /** Like {@link #decodeScalars}, for a page of arrays with {@code levelCount} levels. */
    static ColumnVector decodeArrays(
            ByteReader page, int levelCount, int[] rowIndexes, int count, ValueDecoder decoder) {
        int repetitionOffset = skipLevels(page, 1);
        int definitionOffset = skipLevels(page, ARRAY_DEFINITION_WIDTH);
        ByteBuffer input = page.getBuffer();
        IntArrayList lengths = new IntArrayList(count);
        IntArrayList valueIndexes = new IntArrayList();
        IntArrayList elementIndexes = new IntArrayList();
        int[] arrayIndexes = new int[count];
        int levelIndex = 0;
        int valueIndex = 0;
        for (int row = 0, resultIndex = 0; resultIndex < count; row++) {
            boolean isSelected = rowIndexes[resultIndex] == row;
            int elementStart = elementIndexes.size();
            long definition;
            do {
                definition = BitPacking.unpackValue(input, definitionOffset, levelIndex++, ARRAY_DEFINITION_WIDTH);
                if (isSelected && definition == ELEMENT) {
                    elementIndexes.add(valueIndexes.size());
                    valueIndexes.add(valueIndex);
                } else if (isSelected && definition == NULL_ELEMENT) {
                    elementIndexes.add(-1);
                }
                valueIndex += definition == ELEMENT ? 1 : 0;
            } while (levelIndex < levelCount && BitPacking.unpackValue(input, repetitionOffset, levelIndex, 1) != 0);
            for (; resultIndex < count && rowIndexes[resultIndex] == row; resultIndex++) {
                arrayIndexes[resultIndex] = lengths.size();
            }
            if (isSelected) {
                lengths.add(definition == NULL_ARRAY ? ArrayVectors.NULL_LENGTH : elementIndexes.size() - elementStart);
            }
        }
        ColumnVector elements = decoder.decodeValues(valueIndexes.elements(), valueIndexes.size())
                .gather(elementIndexes.elements(), elementIndexes.size());
        return ArrayVectors.groupElements(elements, lengths.toIntArray()).gather(arrayIndexes, count);
    }

    private static void writeLevels(LongArrayList levels, int width, ByteWriter page) {
        writeWithLength(page, () -> BitPacking.writeRun(levels.elements(), 0, levels.size(), width, page));
    }

    private static void writeWithLength(ByteWriter page, Runnable writeRun) {
        int lengthOffset = page.getSize();
        page.reserveBytes(Integer.BYTES).putInt(0);
        writeRun.run();
        page.reserveBytes(0).putInt(lengthOffset, page.getSize() - lengthOffset - Integer.BYTES);
    }

    /** Returns the offset of the first level. */
    private static int skipLevels(ByteReader page, int width) {
        page.skipBytes(Integer.BYTES);
        return BitPacking.skipRun(page, width);
    }
}
