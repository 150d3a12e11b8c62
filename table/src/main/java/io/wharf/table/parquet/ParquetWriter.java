package io.wharf.table.parquet;

import com.google.common.io.CountingOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Writes a Parquet file in the paged layout, from which {@link ParquetReader} reads single rows cheaply. See docs/internals/formats.md. */
public final class ParquetWriter {
    /** The most rows of a page. It is a multiple of DuckDB's vector size. */
    public static final int PAGE_ROW_COUNT = 20_480;

    /** The most rows of a page without a dictionary, whose values are wide or are decoded from the start of the page. */
    public static final int SHORT_PAGE_ROW_COUNT = PAGE_ROW_COUNT / 5;

    private static final int PAGES_PER_ROW_GROUP = 6;
    public static final int ROW_GROUP_ROW_COUNT = PAGES_PER_ROW_GROUP * PAGE_ROW_COUNT;
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int OUTPUT_BUFFER_BYTES = 1 << 18;

    /** Appends to a file. The count of the stream is the offset in the file. */
    public interface PrefixWriter {
        void writePrefix(CountingOutputStream output) throws IOException;
    }

    private final List<ColumnLayout> layouts;
    private final List<RowBatch> batches;
    private final FileSchema schema;
    private final int rowCount;
    private Encoding stringEncoding = Encoding.DELTA_LENGTH_BYTE_ARRAY;

    public ParquetWriter(List<String> names, List<SqlType> types, List<RowBatch> batches) {
        rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        this.batches = batches;
        layouts = IntStream.range(0, types.size())
                .mapToObj(index -> ColumnLayout.chooseLayout(types.get(index), batches, index))
                .toList();
        schema = FileSchema.describeColumns(names, layouts);
    }

    /** Returns the 8-byte decimal type that this file stores instead of the 16-byte one of a column, if any. */
    public @Nullable SqlType findShortDecimalType(int columnIndex) {
        return layouts.get(columnIndex).shortDecimalType();
    }

    /** Gives the columns, which are scalars, the ids by which Iceberg readers find them. */
    public void setFieldIds(int... fieldIds) {
        for (int index = 0; index < fieldIds.length; index++) {
            schema.getElements().get(index + 1).setField_id(fieldIds[index]);
        }
    }

    /** Encodes the strings without a dictionary as PLAIN, for a file that only other programs read. */
    public void usePlainStrings() {
        stringEncoding = Encoding.PLAIN;
    }

    public int getRowGroupCount() {
        return Math.ceilDiv(rowCount, ROW_GROUP_ROW_COUNT);
    }

    /** Several threads may encode different row groups. */
    public EncodedRowGroup encodeRowGroup(int rowGroupIndex) {
        int start = rowGroupIndex * ROW_GROUP_ROW_COUNT;
        int count = Math.min(ROW_GROUP_ROW_COUNT, rowCount - start);
        return new EncodedRowGroup(schema, layouts, stringEncoding, count, index -> sliceColumn(index, start, count));
    }

    /** {@code rowGroups} are all results of {@link #encodeRowGroup}, in order. Returns the length of the footer, to the end of the file. */
    @CanIgnoreReturnValue
    public int writeFile(Path path, List<EncodedRowGroup> rowGroups) throws IOException {
        return writeFile(Files.newOutputStream(path), rowGroups);
    }

    /** Like {@link #writeFile(Path, List)}. It closes {@code file}. */
    public int writeFile(OutputStream file, List<EncodedRowGroup> rowGroups) throws IOException {
        return writeFile(file, _ -> {}, rowGroups);
    }

    /** Like {@link #writeFile(OutputStream, List)}. {@code prefix} writes bytes that Parquet readers ignore, before the first row group. */
    public int writeFile(OutputStream file, PrefixWriter prefix, List<EncodedRowGroup> rowGroups) throws IOException {
        try (CountingOutputStream output =
                new CountingOutputStream(new BufferedOutputStream(file, OUTPUT_BUFFER_BYTES))) {
            output.write(MAGIC);
            prefix.writePrefix(output);
            List<RowGroup> descriptions = new ArrayList<>();
            Queue<OffsetIndex> offsetIndexes = new ArrayDeque<>();
            for (EncodedRowGroup rowGroup : rowGroups) {
                descriptions.add(rowGroup.writeChunks(output, offsetIndexes));
            }
            for (int leafIndex = 0; leafIndex < schema.getLeaves().size(); leafIndex++) {
                for (int groupIndex = 0; groupIndex < rowGroups.size(); groupIndex++) {
                    ColumnIndex bounds = rowGroups.get(groupIndex).findPageBounds(leafIndex);
                    if (bounds != null) {
                        long offset = output.getCount();
                        Util.writeColumnIndex(bounds, output);
                        descriptions
                                .get(groupIndex)
                                .getColumns()
                                .get(leafIndex)
                                .setColumn_index_offset(offset)
                                .setColumn_index_length((int) (output.getCount() - offset));
                    }
                }
            }
            for (RowGroup rowGroup : descriptions) {
                for (ColumnChunk chunk : rowGroup.getColumns()) {
                    long offset = output.getCount();
                    Util.writeOffsetIndex(offsetIndexes.remove(), output);
                    chunk.setOffset_index_offset(offset).setOffset_index_length((int) (output.getCount() - offset));
                }
            }

            long footerOffset = output.getCount();
            Util.writeFileMetaData(
                    new FileMetaData(2, schema.getElements(), rowCount, descriptions)
                            .setCreated_by("Wharf")
                            .setColumn_orders(Collections.nCopies(
                                    schema.getLeaves().size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                    output);
            output.write(ByteBuffer.allocate(Integer.BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putInt((int) (output.getCount() - footerOffset))
                    .array());
            output.write(MAGIC);
            return (int) (output.getCount() - footerOffset);
        }
    }

    private ColumnVector sliceColumn(int columnIndex, int start, int count) {
        VectorBuilder builder = new VectorBuilder(layouts.get(columnIndex).type(), count);
        int batchStart = 0;
        for (RowBatch batch : batches) {
            int first = Math.max(start - batchStart, 0);
            int end = Math.min(start + count - batchStart, batch.rowCount());
            if (first < end) {
                if (builder.size() == 0 && batch.getColumn(columnIndex) instanceof BytesVector) {
                    builder.reserveBytes(countBytes(columnIndex, start, count));
                }
                builder.appendRange(batch.getColumn(columnIndex), first, end - first);
            }
            batchStart += batch.rowCount();
        }
        return builder.build();
    }

    private int countBytes(int columnIndex, int start, int count) {
        int byteCount = 0;
        int batchStart = 0;
        for (RowBatch batch : batches) {
            int[] offsets = ((BytesVector) batch.getColumn(columnIndex)).getOffsets();
            byteCount += offsets[Math.clamp((long) start + count - batchStart, 0, batch.rowCount())]
                    - offsets[Math.clamp((long) start - batchStart, 0, batch.rowCount())];
            batchStart += batch.rowCount();
        }
        return byteCount;
    }
}
