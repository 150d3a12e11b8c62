package io.wharf.table.parquet;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.parquet.format.DataPageHeader;
import org.jspecify.annotations.Nullable;

/** Decodes chosen rows of the data pages that {@link ChunkEncoder} writes. One thread uses it. */
final class PageDecoder {
    private long[] decodedValues = new long[ParquetWriter.PAGE_ROW_COUNT];
    private int[] offsets = {};

    /**
     * Returns the values at the first {@code count} of {@code rowIndexes}, which ascend and may repeat.
     *
     * @param optional whether the page has definition levels
     */
    ColumnVector decodeRows(
            DataPageHeader header,
            ByteReader page,
            SqlType type,
            boolean optional,
            @Nullable ColumnVector dictionary,
            int[] rowIndexes,
            int count) {
        if (decodedValues.length < header.getNum_values()) {
            decodedValues = new long[header.getNum_values()];
        }
        SqlType valueType = Objects.requireNonNullElse(type.elementType(), type);
        Levels.ValueDecoder decoder =
                (indexes, valueCount) -> decodeValues(header, page, valueType, dictionary, indexes, valueCount);
        if (type.elementType() != null) {
            return Levels.decodeArrays(page, header.getNum_values(), rowIndexes, count, decoder);
        }
        return optional
                ? Levels.decodeScalars(page, rowIndexes, count, decoder)
                : decoder.decodeValues(rowIndexes, count);
    }

    private ColumnVector decodeValues(
            DataPageHeader header,
            ByteReader page,
            SqlType type,
            @Nullable ColumnVector dictionary,
            int[] indexes,
            int count) {
        return switch (header.getEncoding()) {
            case RLE_DICTIONARY ->
                Objects.requireNonNull(dictionary).gather(decodeEntryNumbers(page, indexes, count), count);
            case DELTA_BINARY_PACKED -> decodeDeltas(page, type, indexes, count);
            case DELTA_LENGTH_BYTE_ARRAY -> decodeStrings(page, type, indexes, count);
            case PLAIN -> PlainEncoding.decodeValues(type, page, indexes, count);
            default ->
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, "a data page has the unexpected encoding " + header.getEncoding());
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

    private ColumnVector decodeDeltas(ByteReader page, SqlType type, int[] indexes, int count) {
        return new LongVector(type, DeltaEncoding.decodeValues(page, decodedValues), null, decodedValues)
                .gather(indexes, count);
    }

    private ColumnVector decodeStrings(ByteReader page, SqlType type, int[] indexes, int count) {
        int valueCount = DeltaEncoding.decodeValues(page, decodedValues);
        if (offsets.length <= valueCount) {
            offsets = new int[valueCount + 1];
        }
        ByteBuffer input = page.getBuffer();
        offsets[0] = input.arrayOffset() + input.position();
        for (int index = 1; index <= valueCount; index++) {
            offsets[index] = offsets[index - 1] + (int) decodedValues[index - 1];
        }
        return new BytesVector(type, valueCount, null, offsets, input.array()).gather(indexes, count);
    }
}
