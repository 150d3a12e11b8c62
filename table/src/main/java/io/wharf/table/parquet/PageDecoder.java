package io.wharf.table.parquet;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes chosen rows of the data pages that {@link ChunkEncoder} writes. One thread uses it. */
final class PageDecoder {
    /** Between values that are this far apart on average, differences are only summed. */
    private static final int MIN_SPARSE_DISTANCE = 16;

    private long[] decodedValues = {};
    private int[] ascendingIndexes = {};
    private int[] offsets = {};

    /**
     * Returns the values at the first {@code count} of {@code rowIndexes}, which ascend and may repeat.
     *
     * @param optional whether the page has definition levels
     */
    ColumnVector decodeRows(
            PageHeaderFields header,
            ByteReader page,
            SqlType type,
            boolean optional,
            @Nullable ColumnVector dictionary,
            int[] rowIndexes,
            int count) {
        SqlType valueType = Objects.requireNonNullElse(type.elementType(), type);
        Levels.ValueDecoder decoder =
                (indexes, valueCount) -> decodeValues(header, page, valueType, dictionary, indexes, valueCount);
        if (type.elementType() != null) {
            return Levels.decodeArrays(page, header.valueCount(), rowIndexes, count, decoder);
        }
        return optional
                ? Levels.decodeScalars(page, rowIndexes, count, decoder)
                : decoder.decodeValues(rowIndexes, count);
    }

    /**
     * Returns all values of a page of scalars, or their entry numbers if {@code dictionary} holds strings. The result is valid
     * until the next call, and while {@code page} is.
     */
    ColumnVector decodePage(
            PageHeaderFields header,
            ByteReader page,
            SqlType type,
            boolean optional,
            @Nullable ColumnVector dictionary) {
        int rowCount = header.valueCount();
        if (ascendingIndexes.length < rowCount) {
            ascendingIndexes = Indexes.createRange(0, rowCount);
        }
        Levels.ValueDecoder decoder = (indexes, count) -> switch (header.encoding()) {
            case DELTA_BINARY_PACKED -> decodeDeltas(header, page, type, count);
            case DELTA_LENGTH_BYTE_ARRAY -> decodeStrings(header, page, type, count);
            default ->
                dictionary == null || dictionary instanceof DoubleVector
                        ? decodeValues(header, page, type, dictionary, indexes, count)
                        : decodeEntries(page, dictionary, count);
        };
        return optional
                ? Levels.decodeScalars(page, ascendingIndexes, rowCount, decoder)
                : decoder.decodeValues(ascendingIndexes, rowCount);
    }

    private long[] reserveValues(int count) {
        if (decodedValues.length < count) {
            decodedValues = new long[count];
        }
        return decodedValues;
    }

    /** Returns the first {@code count} values if {@code dictionary} is LONG, and otherwise their entry numbers. */
    private LongVector decodeEntries(ByteReader page, ColumnVector dictionary, int count) {
        ByteBuffer input = page.getBuffer();
        int width = input.get();
        int offset = BitPacking.skipRun(page, width);
        long[] entries = dictionary instanceof LongVector longs ? longs.getValues() : null;
        long[] values = reserveValues(count);
        BitPacking.unpackValues(input, offset, width, values, 0, count);
        for (int index = 0; entries != null && index < count; index++) {
            values[index] = entries[(int) values[index]];
        }
        return new LongVector(entries == null ? SqlType.BIGINT : dictionary.getType(), count, null, values);
    }

    private ColumnVector decodeValues(
            PageHeaderFields header,
            ByteReader page,
            SqlType type,
            @Nullable ColumnVector dictionary,
            int[] indexes,
            int count) {
        int endIndex = count == 0 ? 0 : indexes[count - 1] + 1;
        return switch (header.encoding()) {
            case RLE_DICTIONARY ->
                Objects.requireNonNull(dictionary).gather(decodeEntryNumbers(page, indexes, count), count);
            case DELTA_BINARY_PACKED ->
                count < endIndex / MIN_SPARSE_DISTANCE
                        ? new LongVector(type, count, null, DeltaEncoding.selectValues(page, indexes, count))
                        : decodeDeltas(header, page, type, endIndex).gather(indexes, count);
            case DELTA_LENGTH_BYTE_ARRAY ->
                decodeStrings(header, page, type, endIndex).gather(indexes, count);
            case PLAIN -> PlainEncoding.decodeValues(type, page, indexes, count);
            default ->
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, "a data page has the unexpected encoding " + header.encoding());
        };
    }

    private static int[] decodeEntryNumbers(ByteReader page, int[] indexes, int count) {
        ByteBuffer input = page.getBuffer();
        int width = input.get();
        int offset = BitPacking.skipRun(page, width);
        int[] entryNumbers = new int[count];
        for (int index = 0; index < count; index++) {
            entryNumbers[index] = (int) BitPacking.unpackValue(input, offset, indexes[index], width);
        }
        return entryNumbers;
    }

    private LongVector decodeDeltas(PageHeaderFields header, ByteReader page, SqlType type, int maxCount) {
        long[] values = reserveValues(header.valueCount());
        return new LongVector(type, DeltaEncoding.decodeValues(page, maxCount, values), null, values);
    }

    private BytesVector decodeStrings(PageHeaderFields header, ByteReader page, SqlType type, int maxCount) {
        int valueCount = DeltaEncoding.decodeValues(page, maxCount, reserveValues(header.valueCount()));
        if (offsets.length <= valueCount) {
            offsets = new int[valueCount + 1];
        }
        ByteBuffer input = page.getBuffer();
        offsets[0] = input.arrayOffset() + input.position();
        for (int index = 1; index <= valueCount; index++) {
            offsets[index] = offsets[index - 1] + (int) decodedValues[index - 1];
        }
        return new BytesVector(type, valueCount, null, offsets, input.array());
    }
}
