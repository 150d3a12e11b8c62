package io.wharf.table.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.io.CountingOutputStream;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.parquet.ChunkEncoder.Page;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.IntFunction;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The encoded and compressed pages of a row group, which do not depend on its offset in the file. */
public final class EncodedRowGroup {
    /** A compressed page must be decompressed whole to read one row, so compression must reach this ratio. */
    private static final double MIN_COMPRESSION_RATIO = 1.5;

    private record StoredPage(PageHeader header, ByteBuffer content, int firstRow) {}

    private record Chunk(
            FileSchema.Leaf leaf,
            Encoding encoding,
            boolean compressed,
            Statistics statistics,
            @Nullable ColumnIndex pageBounds,
            List<StoredPage> pages) {}

    private final List<Chunk> chunks = new ArrayList<>();
    private final List<ColumnVector> bounds = new ArrayList<>();
    private final int rowCount;

    /** {@code columns} returns the values for an index in {@code layouts}. */
    EncodedRowGroup(
            FileSchema schema,
            List<ColumnLayout> layouts,
            Encoding stringEncoding,
            int rowCount,
            IntFunction<ColumnVector> columns) {
        this.rowCount = rowCount;
        try (ZstdCompressCtx compressor = new ZstdCompressCtx()) {
            compressor.setLevel(1);
            for (int index = 0; index < layouts.size(); index++) {
                ColumnVector column = columns.apply(index);
                ColumnVector columnBounds = column instanceof ObjectVector ? ColumnBounds.findBounds(column) : null;
                for (ColumnVector leaf : layouts.get(index).splitColumn(column)) {
                    ChunkEncoder encoder =
                            new ChunkEncoder(leaf, layouts.get(index).optional(), stringEncoding);
                    chunks.add(encodeChunk(schema.getLeaves().get(chunks.size()), encoder, compressor));
                    columnBounds = Objects.requireNonNullElse(columnBounds, encoder.getBounds());
                }
                bounds.add(Objects.requireNonNull(columnBounds));
            }
        }
    }

    /** Returns two rows with the least and the greatest value of each column. */
    public RowBatch getBounds() {
        return new RowBatch(bounds, 2);
    }

    @Nullable
    ColumnIndex findPageBounds(int leafIndex) {
        return chunks.get(leafIndex).pageBounds;
    }

    /** Writes the column chunks, adds their {@code offsetIndexes}, and returns their part of the footer. */
    RowGroup writeChunks(CountingOutputStream output, Queue<OffsetIndex> offsetIndexes) throws IOException {
        List<ColumnChunk> columns = new ArrayList<>();
        for (Chunk chunk : chunks) {
            columns.add(writeChunk(chunk, output, offsetIndexes));
        }
        return new RowGroup(
                columns,
                columns.stream()
                        .mapToLong(column -> column.getMeta_data().getTotal_uncompressed_size())
                        .sum(),
                rowCount);
    }

    /** The dictionary and the first data page decide on compression. */
    private static Chunk encodeChunk(FileSchema.Leaf leaf, ChunkEncoder encoder, ZstdCompressCtx compressor) {
        List<Page> pages = encoder.encodePages();
        List<Page> samples = pages.subList(0, encoder.getEncoding() == Encoding.RLE_DICTIONARY ? 2 : 1);
        List<ByteBuffer> compressedSamples =
                samples.stream().map(page -> compressPage(page, compressor)).toList();
        boolean compresses = (double) samples.stream()
                        .mapToLong(page -> page.content().getSize())
                        .sum()
                >= MIN_COMPRESSION_RATIO
                        * (double) compressedSamples.stream()
                                .mapToLong(ByteBuffer::remaining)
                                .sum();
        List<StoredPage> storedPages = new ArrayList<>();
        // Each page leaves the heap once it is compressed.
        Queue<Page> remainingPages = new ArrayDeque<>(pages);
        pages.clear();
        while (!remainingPages.isEmpty()) {
            int index = storedPages.size();
            Page page = remainingPages.remove();
            ByteBuffer content = !compresses
                    ? page.content().getContent()
                    : index < compressedSamples.size() ? compressedSamples.get(index) : compressPage(page, compressor);
            storedPages.add(new StoredPage(
                    page.header()
                            .setUncompressed_page_size(page.content().getSize())
                            .setCompressed_page_size(content.remaining()),
                    content,
                    page.firstRow()));
        }
        return new Chunk(
                leaf,
                encoder.getEncoding(),
                compresses,
                encoder.describeValues(leaf.element().isSetPrecision()),
                encoder.describePages(),
                storedPages);
    }

    private static ByteBuffer compressPage(Page page, ZstdCompressCtx compressor) {
        ByteBuffer content = page.content().getContent();
        byte[] compressed = new byte[(int) Zstd.compressBound(content.remaining())];
        int length = compressor.compressByteArray(
                compressed, 0, compressed.length, content.array(), content.arrayOffset(), content.remaining());
        return ByteBuffer.wrap(Arrays.copyOf(compressed, length));
    }

    private ColumnChunk writeChunk(Chunk chunk, CountingOutputStream output, Queue<OffsetIndex> offsetIndexes)
            throws IOException {
        long startOffset = output.getCount();
        long savedBytes = 0;
        long levelCount = 0;
        List<PageLocation> locations = new ArrayList<>();
        for (StoredPage page : chunk.pages) {
            long offset = output.getCount();
            Util.writePageHeader(page.header, output);
            ByteBuffer content = page.content;
            output.write(content.array(), content.arrayOffset(), content.remaining());
            savedBytes += page.header.getUncompressed_page_size() - page.content.remaining();
            if (page.header.isSetData_page_header()) {
                levelCount += page.header.getData_page_header().getNum_values();
                locations.add(new PageLocation(offset, (int) (output.getCount() - offset), page.firstRow));
            }
        }
        long endOffset = output.getCount();
        boolean hasDictionary = chunk.encoding == Encoding.RLE_DICTIONARY;
        ColumnMetaData metadata = new ColumnMetaData(
                        chunk.leaf.element().getType(),
                        hasDictionary
                                ? List.of(chunk.encoding, Encoding.PLAIN, Encoding.RLE)
                                : List.of(chunk.encoding, Encoding.RLE),
                        chunk.leaf.path(),
                        chunk.compressed ? CompressionCodec.ZSTD : CompressionCodec.UNCOMPRESSED,
                        levelCount,
                        endOffset - startOffset + savedBytes,
                        endOffset - startOffset,
                        locations.getFirst().getOffset())
                .setStatistics(chunk.statistics);
        if (hasDictionary) {
            metadata.setDictionary_page_offset(startOffset);
        }
        offsetIndexes.add(new OffsetIndex(locations));
        return new ColumnChunk(0).setMeta_data(metadata);
    }
}
