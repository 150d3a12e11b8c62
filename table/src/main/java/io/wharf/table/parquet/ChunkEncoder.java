package io.wharf.table.parquet;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.Dictionary;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Encodes one leaf column of one row group as uncompressed pages, in the smallest encoding that suits its values. */
final class ChunkEncoder {
    /** The header lacks the sizes. */
    record Page(PageHeader header, ByteWriter content, int firstRow) {}

    /** Dictionary indexes allow random access and differences do not, so the latter must save this many bits a value. */
    private static final int MIN_DELTA_SAVED_BITS = 2;

    /** A read of one row fetches and decompresses a whole data page and dictionary. */
    private static final int TARGET_PAGE_BYTES = 12 << 10;

    /** DuckDB's vector size. Shorter pages would slow its scans, so only {@link #MAX_MEAN_PAGE_BYTES} divides them further. */
    private static final int MIN_TARGET_ROW_COUNT = 2048;

    private static final int MAX_MEAN_PAGE_BYTES = 160 << 10;

    private static final int MAX_DICTIONARY_BYTES = 2 << 20;
    private static final int PAGE_HEADROOM_BYTES = 1024;

    private final ColumnVector column;
    private final boolean optional;
    private final Type type;

    /** The non-NULL values, in physical form. */
    private final ColumnVector values;

    private final ColumnVector bounds;
    private final @Nullable Dictionary dictionary;
    private final Encoding encoding;

    /** If {@code optional}, the pages have definition levels. {@code stringEncoding} is for strings without a dictionary. */
    ChunkEncoder(ColumnVector column, boolean optional, Encoding stringEncoding) {
        this.column = column;
        this.optional = optional;
        ColumnVector nonNullValues =
                removeNulls(column.getType().elementType() == null ? column : ArrayVectors.flattenArrays(column));
        type = ParquetTypes.getPhysicalType(nonNullValues.getType());
        values = ParquetTypes.convertToPhysical(nonNullValues);
        Dictionary candidate = type == Type.BOOLEAN ? null : Dictionary.buildDictionary(values);
        bounds = ColumnBounds.findBounds(candidate == null ? nonNullValues : candidate.gatherEntries(nonNullValues));
        encoding = chooseEncoding(candidate, stringEncoding);
        dictionary = encoding == Encoding.RLE_DICTIONARY ? candidate : null;
    }

    /** Returns the result of {@link ColumnBounds#findBounds}. */
    ColumnVector getBounds() {
        return bounds;
    }

    Encoding getEncoding() {
        return encoding;
    }

    /**
     * Floats get no bounds, because readers disagree on how NaN compares with them. Nor do 16-byte decimals of both
     * signs, whose order is not that of their bytes.
     */
    Statistics describeValues(boolean isDecimal) {
        Statistics statistics = new Statistics().setNull_count(column.size() - values.size());
        ColumnVector storedBounds = ColumnBounds.removeLongStrings(bounds);
        if (!(bounds instanceof DoubleVector)
                && !storedBounds.isNull(0)
                && !storedBounds.isNull(1)
                && !(isDecimal && bounds instanceof BytesVector decimals && haveDifferentSigns(decimals))) {
            statistics
                    .setMin_value(encodeBound(0))
                    .setMax_value(encodeBound(1))
                    .setIs_min_value_exact(true)
                    .setIs_max_value_exact(true);
        }
        return statistics;
    }

    /** Returns the dictionary page if there is one, and then the data pages. */
    List<Page> encodePages() {
        List<Page> pages = new ArrayList<>();
        if (dictionary != null) {
            ColumnVector entries = dictionary.gatherEntries(values);
            ByteWriter content = new ByteWriter((int) entries.getSizeBytes() + PAGE_HEADROOM_BYTES);
            PlainEncoding.encodeValues(type, entries, 0, entries.size(), content);
            pages.add(new Page(
                    new PageHeader()
                            .setType(PageType.DICTIONARY_PAGE)
                            .setDictionary_page_header(new DictionaryPageHeader(entries.size(), Encoding.PLAIN)),
                    content,
                    0));
        }
        int valueStart = 0;
        int pageRowCount = choosePageRowCount();
        for (int start = 0; start < column.size(); start += pageRowCount) {
            int rowCount = Math.min(pageRowCount, column.size() - start);
            ByteWriter content = new ByteWriter(PAGE_HEADROOM_BYTES
                    + (start == 0 ? 0 : pages.getLast().content.getSize()));
            Levels.Counts counts = encodeLevels(start, rowCount, content);
            encodeValues(valueStart, valueStart + counts.valueCount(), content);
            valueStart += counts.valueCount();
            pages.add(new Page(
                    new PageHeader()
                            .setType(PageType.DATA_PAGE)
                            .setData_page_header(
                                    new DataPageHeader(counts.levelCount(), encoding, Encoding.RLE, Encoding.RLE)),
                    content,
                    start));
        }
        return pages;
    }

    /** Returns the bounds of each data page, or null unless the column has integer scalars. */
    @Nullable
    ColumnIndex describePages() {
        return column instanceof LongVector longs && type != Type.BOOLEAN
                ? PageBounds.describePages(longs, type, choosePageRowCount())
                : null;
    }

    private int choosePageRowCount() {
        if (dictionary != null) {
            return BitPacking.computeByteCount(ParquetWriter.PAGE_ROW_COUNT, dictionary.getWidth()) <= TARGET_PAGE_BYTES
                    ? ParquetWriter.PAGE_ROW_COUNT
                    : ParquetWriter.PAGE_ROW_COUNT / 2;
        }
        int rowCount = ParquetWriter.SHORT_PAGE_ROW_COUNT;
        long bytesPerRow = encoding == Encoding.DELTA_BINARY_PACKED
                ? (long) DeltaEncoding.estimateWidth(
                                ((LongVector) values).getValues(), Math.min(rowCount, values.size()))
                        / Byte.SIZE
                : values.getSizeBytes() / column.size();
        // Each compressed page of strings has a fixed cost in a scan.
        int minTargetRowCount = type == Type.BYTE_ARRAY ? rowCount : MIN_TARGET_ROW_COUNT;
        while (rowCount > 1
                && rowCount * bytesPerRow > (rowCount > minTargetRowCount ? TARGET_PAGE_BYTES : MAX_MEAN_PAGE_BYTES)) {
            rowCount /= 2;
        }
        return rowCount;
    }

    private static ColumnVector removeNulls(ColumnVector column) {
        boolean[] nulls = column.getNulls();
        if (nulls == null) {
            return column;
        }
        int[] indexes = new int[column.size()];
        int count = 0;
        for (int index = 0; index < indexes.length; index++) {
            indexes[count] = index;
            count += nulls[index] ? 0 : 1;
        }
        return count == column.size() ? column : column.gather(indexes, count);
    }

    private Encoding chooseEncoding(@Nullable Dictionary candidate, Encoding stringEncoding) {
        if (values.size() > 0 && (type == Type.INT32 || type == Type.INT64)) {
            int width = ParquetTypes.getWidth(type);
            double otherWidth = candidate == null
                    ? width
                    : candidate.getWidth() + (double) width * candidate.getEntryCount() / values.size();
            long[] boundValues = ((LongVector) bounds).getValues();
            if (DeltaEncoding.canEncode(boundValues[0], boundValues[1], width)
                    && DeltaEncoding.estimateWidth(((LongVector) values).getValues(), values.size())
                                    + MIN_DELTA_SAVED_BITS
                            <= otherWidth) {
                return Encoding.DELTA_BINARY_PACKED;
            }
        }
        if (candidate != null && candidate.gatherEntries(values).getSizeBytes() <= MAX_DICTIONARY_BYTES) {
            return Encoding.RLE_DICTIONARY;
        }
        return type == Type.BYTE_ARRAY ? stringEncoding : Encoding.PLAIN;
    }

    private static boolean haveDifferentSigns(BytesVector bounds) {
        return (bounds.getBytes()[bounds.getOffsets()[0]] ^ bounds.getBytes()[bounds.getOffsets()[1]]) < 0;
    }

    private Levels.Counts encodeLevels(int start, int rowCount, ByteWriter content) {
        if (column.getType().elementType() != null) {
            return Levels.encodeArrays(column, start, rowCount, content);
        }
        return optional
                ? Levels.encodeScalars(column, start, rowCount, content)
                : new Levels.Counts(rowCount, rowCount);
    }

    private void encodeValues(int start, int end, ByteWriter content) {
        switch (encoding) {
            case RLE_DICTIONARY -> Objects.requireNonNull(dictionary).encodeValues(start, end, content);
            case DELTA_BINARY_PACKED ->
                DeltaEncoding.encodeValues(((LongVector) values).getValues(), start, end, content);
            case DELTA_LENGTH_BYTE_ARRAY -> encodeStrings((BytesVector) values, start, end, content);
            default -> PlainEncoding.encodeValues(type, values, start, end, content);
        }
    }

    private static void encodeStrings(BytesVector strings, int start, int end, ByteWriter content) {
        long[] lengths = new long[end - start];
        for (int index = 0; index < lengths.length; index++) {
            lengths[index] = strings.getLength(start + index);
        }
        DeltaEncoding.encodeValues(lengths, 0, lengths.length, content);
        int[] offsets = strings.getOffsets();
        content.reserveBytes(offsets[end] - offsets[start])
                .put(strings.getBytes(), offsets[start], offsets[end] - offsets[start]);
    }

    private byte[] encodeBound(int index) {
        ByteWriter writer = new ByteWriter(ParquetTypes.UUID_BYTES);
        PlainEncoding.encodeValues(type, bounds, index, index + 1, writer);
        return writer.finishBytes()
                .substring(type == Type.BYTE_ARRAY ? Integer.BYTES : 0)
                .toByteArray();
    }
}
