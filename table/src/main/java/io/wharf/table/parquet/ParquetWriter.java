package io.wharf.table.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.CountingOutputStream;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.parquet.ChunkEncoder.Page;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.apache.parquet.format.Util;

/** Writes a Parquet file in the paged layout, from which {@link ParquetReader} reads single rows cheaply. See docs/formats.md. */
public final class ParquetWriter {
    /** Every page but the last of a file has this many rows. It is a multiple of DuckDB's vector size. */
    public static final int PAGE_ROW_COUNT = 20_480;

    static final int PAGES_PER_ROW_GROUP = 6;
    private static final int ROW_GROUP_ROW_COUNT = PAGES_PER_ROW_GROUP * PAGE_ROW_COUNT;
    private static final byte[] MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);
    private static final int OUTPUT_BUFFER_BYTES = 1 << 18;

    /** A compressed page must be decompressed whole to read one row, so compression must reach this ratio. */
    private static final double MIN_COMPRESSION_RATIO = 1.5;

    private final CountingOutputStream output;
    private final ZstdCompressCtx compressor;
    private final List<SchemaElement> schema = new ArrayList<>();
    private final List<RowGroup> rowGroups = new ArrayList<>();

    private ParquetWriter(CountingOutputStream output, ZstdCompressCtx compressor) {
        this.output = output;
        this.compressor = compressor;
    }

    /** Returns whether the paged layout has all of {@code types}. */
    public static boolean supportsTypes(List<SqlType> types) {
        return !types.isEmpty() && types.stream().allMatch(type -> type.getVectorKind() != VectorKind.OBJECT);
    }

    /** Writes {@code batches}, and returns for each row group two rows with the bounds of its columns. */
    @CanIgnoreReturnValue
    public static List<RowBatch> writeFile(Path path, List<String> names, List<SqlType> types, List<RowBatch> batches)
            throws IOException {
        try (CountingOutputStream output = new CountingOutputStream(
                        new BufferedOutputStream(Files.newOutputStream(path), OUTPUT_BUFFER_BYTES));
                ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            return new ParquetWriter(output, compressor.setLevel(1)).writeRows(names, types, batches);
        }
    }

    private List<RowBatch> writeRows(List<String> names, List<SqlType> types, List<RowBatch> batches)
            throws IOException {
        boolean[] optional = new boolean[types.size()];
        schema.add(new SchemaElement("schema").setNum_children(types.size()));
        for (int index = 0; index < types.size(); index++) {
            optional[index] = ColumnBounds.countNulls(batches, index) > 0;
            schema.add(ParquetTypes.describeColumn(names.get(index), types.get(index), optional[index]));
        }
        output.write(MAGIC);
        int rowCount = batches.stream().mapToInt(RowBatch::rowCount).sum();
        List<RowBatch> bounds = new ArrayList<>();
        for (int start = 0; start < rowCount; start += ROW_GROUP_ROW_COUNT) {
            int groupRowCount = Math.min(ROW_GROUP_ROW_COUNT, rowCount - start);
            List<ColumnChunk> chunks = new ArrayList<>();
            List<ColumnVector> groupBounds = new ArrayList<>();
            for (int index = 0; index < types.size(); index++) {
                ChunkEncoder encoder = new ChunkEncoder(
                        sliceColumn(batches, index, types.get(index), start, groupRowCount), optional[index]);
                chunks.add(writeChunk(encoder, schema.get(index + 1), groupRowCount));
                groupBounds.add(encoder.getBounds());
            }
            long sizeBytes = chunks.stream()
                    .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
                    .sum();
            rowGroups.add(new RowGroup(chunks, sizeBytes, groupRowCount));
            bounds.add(new RowBatch(groupBounds, 2));
        }
        writeFooter(rowCount);
        return bounds;
    }

    private static ColumnVector sliceColumn(
            List<RowBatch> batches, int columnIndex, SqlType type, int start, int count) {
        VectorBuilder builder = new VectorBuilder(type, count);
        int batchStart = 0;
        for (RowBatch batch : batches) {
            int first = Math.max(start - batchStart, 0);
            int end = Math.min(start + count - batchStart, batch.rowCount());
            if (first < end) {
                builder.appendRange(batch.getColumn(columnIndex), first, end - first);
            }
            batchStart += batch.rowCount();
        }
        return builder.build();
    }

    /** Writes the pages and then their offset index. The dictionary and the first data page decide on compression. */
    private ColumnChunk writeChunk(ChunkEncoder encoder, SchemaElement element, int rowCount) throws IOException {
        List<Page> pages = encoder.encodePages();
        boolean hasDictionary = encoder.getEncoding() == Encoding.RLE_DICTIONARY;
        List<Page> samples = pages.subList(0, hasDictionary ? 2 : 1);
        List<ByteBuffer> compressedSamples =
                samples.stream().map(this::compressPage).toList();
        boolean compresses =
                samples.stream().mapToLong(page -> page.content().getSize()).sum()
                        >= MIN_COMPRESSION_RATIO
                                * compressedSamples.stream()
                                        .mapToLong(ByteBuffer::remaining)
                                        .sum();

        long startOffset = output.getCount();
        long savedBytes = 0;
        List<PageLocation> locations = new ArrayList<>();
        for (int index = 0; index < pages.size(); index++) {
            Page page = pages.get(index);
            ByteBuffer content = !compresses
                    ? page.content().getContent()
                    : index < samples.size() ? compressedSamples.get(index) : compressPage(page);
            long offset = output.getCount();
            Util.writePageHeader(
                    page.header()
                            .setUncompressed_page_size(page.content().getSize())
                            .setCompressed_page_size(content.remaining()),
                    output);
            output.write(content.array(), content.arrayOffset(), content.remaining());
            savedBytes += page.content().getSize() - content.remaining();
            if (page.header().isSetData_page_header()) {
                locations.add(new PageLocation(
                        offset, (int) (output.getCount() - offset), (long) locations.size() * PAGE_ROW_COUNT));
            }
        }
        long endOffset = output.getCount();
        ColumnMetaData metadata = new ColumnMetaData(
                        element.getType(),
                        hasDictionary
                                ? List.of(Encoding.RLE_DICTIONARY, Encoding.PLAIN, Encoding.RLE)
                                : List.of(encoder.getEncoding(), Encoding.RLE),
                        List.of(element.getName()),
                        compresses ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                        rowCount,
                        endOffset - startOffset + savedBytes,
                        endOffset - startOffset,
                        locations.getFirst().getOffset())
                .setStatistics(encoder.describeValues());
        if (hasDictionary) {
            metadata.setDictionary_page_offset(startOffset);
        }
        Util.writeOffsetIndex(new OffsetIndex(locations), output);
        return new ColumnChunk(0)
                .setMeta_data(metadata)
                .setOffset_index_offset(endOffset)
                .setOffset_index_length((int) (output.getCount() - endOffset));
    }

    private ByteBuffer compressPage(Page page) {
        ByteBuffer content = page.content().getContent();
        byte[] compressed = new byte[(int) Zstd.compressBound(content.remaining())];
        return ByteBuffer.wrap(
                compressed,
                0,
                compressor.compressByteArray(
                        compressed, 0, compressed.length, content.array(), content.arrayOffset(), content.remaining()));
    }

    private void writeFooter(int rowCount) throws IOException {
        long offset = output.getCount();
        Util.writeFileMetaData(
                new FileMetaData(2, schema, rowCount, rowGroups)
                        .setCreated_by("Wharf")
                        .setColumn_orders(
                                Collections.nCopies(schema.size() - 1, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()))),
                output);
        output.write(ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt((int) (output.getCount() - offset))
                .array());
        output.write(MAGIC);
    }
}
