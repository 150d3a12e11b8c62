package io.wharf.table.projection.run;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.RowBatchEncoding;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encoded rows, whose columns are decoded on demand. Leaves, nodes and totals all consist of such pages. One thread uses an instance. */
final class ColumnPage implements ColumnSource {
    // The first byte of a column.
    private static final int INTEGERS = 0;
    private static final int NULLABLE_INTEGERS = 1;
    private static final int DICTIONARY = 2;
    private static final int ROW_BATCH = 3;

    private final List<SqlType> types;
    private final ByteBuffer content;
    private final int storedRowCount;
    private final int firstRow;
    private final int rowCount;
    private final int[] offsets;
    private final @Nullable ColumnVector[] columns;

    /** For a column with a dictionary, that and the code of each row. */
    private final @Nullable Selected[] dictionaries;

    /** Reads the page at the position of {@code content}, which is from {@link #wrapContent}, and advances the position past it. */
    ColumnPage(ByteBuffer content, List<SqlType> types) {
        this.types = types;
        this.content = content.duplicate();
        ByteReader reader = new ByteReader(content);
        rowCount = (int) reader.readVarint();
        storedRowCount = rowCount;
        firstRow = 0;
        int columnCount = (int) reader.readVarint();
        if (columnCount != types.size()) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "a projection page has %d columns, but %d were expected".formatted(columnCount, types.size()));
        }
        offsets = new int[columnCount + 1];
        for (int index = 0; index < columnCount; index++) {
            offsets[index + 1] = offsets[index] + (int) reader.readVarint();
        }
        int start = reader.skipBytes(offsets[columnCount]);
        for (int index = 0; index <= columnCount; index++) {
            offsets[index] += start;
        }
        columns = new ColumnVector[columnCount];
        dictionaries = new Selected[columnCount];
    }

    private ColumnPage(ColumnPage page, int start, int end) {
        types = page.types;
        content = page.content;
        offsets = page.offsets;
        storedRowCount = page.storedRowCount;
        firstRow = page.firstRow + start;
        rowCount = end - start;
        columns = new ColumnVector[types.size()];
        dictionaries = new Selected[types.size()];
    }

    /** Returns the rows from {@code start} to before {@code end}, whose columns are decoded without the other rows. */
    ColumnPage sliceRows(int start, int end) {
        return end - start == rowCount ? this : new ColumnPage(this, start, end);
    }

    /** Returns the remaining bytes of {@code content}, which end with {@link BitPacking#PADDING_BYTES}, in a buffer with an array. */
    static ByteBuffer wrapContent(ByteBuffer content) {
        return content.hasArray()
                ? content.slice()
                : ByteBuffer.allocate(content.remaining())
                        .put(content.duplicate())
                        .flip();
    }

    int getRowCount() {
        return rowCount;
    }

    ColumnVector getColumn(int index) {
        ColumnVector column = columns[index];
        if (column == null) {
            column = decodeColumn(index);
            columns[index] = column;
        }
        return column;
    }

    @Override
    public ColumnVector apply(int index) {
        return getColumn(index);
    }

    @Override
    public Selected selectRows(int columnIndex, int[] rows, int count) {
        if (content.get(offsets[columnIndex]) != DICTIONARY) {
            return new Selected(getColumn(columnIndex), rows);
        }
        Selected dictionary = getDictionary(columnIndex);
        int[] codes = new int[count];
        for (int index = 0; index < count; index++) {
            codes[index] = dictionary.rows()[rows[index]];
        }
        return new Selected(dictionary.values(), codes);
    }

    private Selected getDictionary(int index) {
        Selected dictionary = dictionaries[index];
        if (dictionary == null) {
            long[] values = readIntegers(new ByteReader(content.position(offsets[index] + 1)));
            int[] codes = new int[rowCount];
            for (int row = 0; row < rowCount; row++) {
                codes[row] = (int) values[row];
            }
            dictionary = new Selected(decodeRowBatch(types.get(index), offsets[index + 1]), codes);
            dictionaries[index] = dictionary;
        }
        return dictionary;
    }

    private long[] readIntegers(ByteReader reader) {
        return IntegerPacking.readValues(reader, storedRowCount, firstRow, firstRow + rowCount);
    }

    long[] getLongs(int index) {
        return ((LongVector) getColumn(index)).getValues();
    }

    RowBatch getLeadingColumns(int columnCount) {
        List<ColumnVector> leadingColumns = new ArrayList<>(columnCount);
        for (int index = 0; index < columnCount; index++) {
            leadingColumns.add(getColumn(index));
        }
        return new RowBatch(leadingColumns, rowCount);
    }

    private ColumnVector decodeColumn(int index) {
        SqlType type = types.get(index);
        ByteReader reader = new ByteReader(content.position(offsets[index]));
        int encoding = content.get();
        if (encoding == ROW_BATCH) {
            ColumnVector stored = decodeRowBatch(type, offsets[index + 1]);
            return rowCount == storedRowCount
                    ? stored
                    : stored.gather(Indexes.createRange(firstRow, firstRow + rowCount), rowCount);
        } else if (encoding == DICTIONARY) {
            Selected dictionary = getDictionary(index);
            return dictionary.values().gather(dictionary.rows(), rowCount);
        }
        long[] values = readIntegers(reader);
        boolean[] nulls = null;
        if (encoding == NULLABLE_INTEGERS) {
            long[] flags = readIntegers(reader);
            nulls = new boolean[rowCount];
            for (int row = 0; row < rowCount; row++) {
                nulls[row] = flags[row] != 0;
                values[row] = nulls[row] ? 0 : values[row];
            }
        }
        if (type.getVectorKind() == VectorKind.LONG) {
            return new LongVector(type, rowCount, nulls, values);
        }
        VectorBuilder decimals = new VectorBuilder(type, rowCount);
        for (int row = 0; row < rowCount; row++) {
            if (nulls != null && nulls[row]) {
                decimals.appendNull();
            } else {
                decimals.appendDecimalSlot(values[row]);
            }
        }
        return decimals.build();
    }

    private ColumnVector decodeRowBatch(SqlType type, int endOffset) {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(
                content.array(), content.arrayOffset() + content.position(), endOffset - content.position());
        return RowBatchEncoding.decodeRows(bytes, List.of(type)).getColumn(0);
    }

    /** Writes pages. One thread uses it. */
    static final class Encoder {
        private final IntegerPacking integers = new IntegerPacking();
        private int expectedSizeBytes = 256;

        /** Appends the rows of {@code columns} from {@code start} to before {@code end} to {@code writer}. */
        void writePage(List<ColumnVector> columns, int start, int end, ByteWriter writer) {
            writer.writeVarint(end - start);
            writer.writeVarint(columns.size());
            ByteWriter body = new ByteWriter(expectedSizeBytes);
            for (ColumnVector column : columns) {
                int offset = body.getSize();
                writeColumn(column, start, end - start, body);
                writer.writeVarint(body.getSize() - offset);
            }
            expectedSizeBytes = Math.min(body.getSize(), 1 << 14) * 5 / 4;
            writer.reserveBytes(body.getSize()).put(body.getContent());
        }

        private void writeColumn(ColumnVector column, int start, int count, ByteWriter writer) {
            long[] slots = switch (column) {
                case LongVector longs -> longs.getValues();
                case ObjectVector objects -> objects.findDecimalSlots();
                default -> null;
            };
            if (slots != null) {
                writeIntegers(slots, column.getNulls(), start, count, writer);
                return;
            }
            int[] rows = Indexes.createRange(start, start + count);
            if (column instanceof BytesVector) {
                ValueCodes dictionary = new ValueCodes(column.getType());
                long[] codes = dictionary.findCodes(column, rows, count);
                if (dictionary.getSize() <= count / 2) {
                    writer.writeByte(DICTIONARY);
                    integers.writeValues(codes, 0, count, writer);
                    writeBytes(RowBatchEncoding.encodeUncompressedRows(wrapColumn(dictionary.buildValues())), writer);
                    return;
                }
            }
            writer.writeByte(ROW_BATCH);
            writeBytes(RowBatchEncoding.encodeRows(wrapColumn(column.gather(rows, count))), writer);
        }

        private void writeIntegers(long[] values, boolean @Nullable [] nulls, int start, int count, ByteWriter writer) {
            if (nulls == null || Arrays.equals(nulls, start, start + count, new boolean[count], 0, count)) {
                writer.writeByte(INTEGERS);
                integers.writeValues(values, start, count, writer);
                return;
            }
            // A NULL repeats a neighbor, so that it does not widen the range.
            long[] filledValues = new long[count];
            long[] flags = new long[count];
            long neighbor = 0;
            for (int row = start + count - 1; row >= start; row--) {
                neighbor = nulls[row] ? neighbor : values[row];
            }
            for (int index = 0; index < count; index++) {
                flags[index] = nulls[start + index] ? 1 : 0;
                neighbor = nulls[start + index] ? neighbor : values[start + index];
                filledValues[index] = neighbor;
            }
            writer.writeByte(NULLABLE_INTEGERS);
            integers.writeValues(filledValues, 0, count, writer);
            integers.writeValues(flags, 0, count, writer);
        }

        private static RowBatch wrapColumn(ColumnVector column) {
            return new RowBatch(List.of(column), column.size());
        }

        private static void writeBytes(ByteString bytes, ByteWriter writer) {
            bytes.copyTo(writer.reserveBytes(bytes.size()));
        }
    }
}
