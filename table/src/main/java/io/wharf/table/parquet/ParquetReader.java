package io.wharf.table.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.BitPacking;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.ByteReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of a file that {@link ParquetWriter} wrote, and only the pages that hold them. One thread uses it. */
public final class ParquetReader implements AutoCloseable {
    /** Supplies stored pages. */
    public interface PageSource {
        /** Copies {@code range} of the file to the start of {@code target}. */
        void copyRange(ByteRange range, byte[] target);
    }

    private record DecodedDictionary(ByteRange range, ColumnVector entries) {}

    /** The content is valid until the next read. */
    private record Page(PageHeader header, ByteReader content) {}

    /** Creating a context takes longer than decompressing a page. */
    private static final Queue<ZstdDecompressCtx> IDLE_DECOMPRESSORS =
            new ArrayBlockingQueue<>(Runtime.getRuntime().availableProcessors());

    private final PageIndex pageIndex;
    private final PageSource source;
    private final Map<Integer, DecodedDictionary> lastDictionaries = new HashMap<>();
    private final PageDecoder decoder = new PageDecoder();
    private @Nullable ZstdDecompressCtx decompressor;
    private byte[] storedBytes = {};
    private byte[] decompressedBytes = {};

    public ParquetReader(PageIndex pageIndex, PageSource source) {
        this.pageIndex = pageIndex;
        this.source = source;
    }

    /** Returns the values at {@code positions}, which ascend and may repeat. */
    public ColumnVector readColumn(String name, SqlType type, int[] positions) {
        FileSchema schema = pageIndex.getSchema();
        ColumnLayout layout = schema.getLayout(name, type);
        return layout.joinLeaves(field -> readLeaf(
                schema.getFirstLeafIndex(name) + field, layout.getLeafType(field), layout.optional(), positions));
    }

    /** Passes all {@code rowCount} values of a column to {@code consumer}, and returns whether it accepted them. */
    public boolean streamColumn(String name, SqlType type, int rowCount, ColumnConsumer consumer) {
        ColumnLayout layout = pageIndex.getSchema().getLayout(name, type);
        int leafIndex = pageIndex.getSchema().getFirstLeafIndex(name);
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        boolean hasOneLeaf = layout.listFields().size() == 1;
        boolean accepted = true;
        for (int start = 0, end; accepted && start < rowCount; start = end) {
            int pageNumber = leaf.findPage(start);
            // The pages of several leaves share only these boundaries.
            end = hasOneLeaf
                    ? leaf.getEndRow(pageNumber, rowCount)
                    : Math.min(rowCount, start + ParquetWriter.PAGE_ROW_COUNT);
            if (type.getVectorKind() != VectorKind.OBJECT) {
                accepted = streamPage(leafIndex, pageNumber, layout, consumer);
            } else {
                accepted = consumer.addValues(readColumn(name, type, Indexes.createRange(start, end)));
            }
        }
        return accepted;
    }

    private boolean streamPage(int leafIndex, int pageNumber, ColumnLayout layout, ColumnConsumer consumer) {
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        PageIndex.Chunk chunk = leaf.getChunk(pageNumber);
        ColumnVector dictionary = loadDictionary(leafIndex, chunk, layout.type());
        Page page = readPage(leaf.getRange(pageNumber), chunk.compressed());
        ColumnVector values = decoder.decodePage(
                page.header.getData_page_header(), page.content, layout.type(), layout.optional(), dictionary);
        return dictionary instanceof BytesVector strings
                ? consumer.addCodes(strings, (LongVector) values)
                : consumer.addValues(values);
    }

    @Override
    public void close() {
        if (decompressor != null && !IDLE_DECOMPRESSORS.offer(decompressor)) {
            decompressor.close();
        }
        decompressor = null;
    }

    private ColumnVector readLeaf(int leafIndex, SqlType type, boolean optional, int[] positions) {
        PageIndex.LeafPages leaf = pageIndex.getLeaf(leafIndex);
        List<RowBatch> parts = new ArrayList<>();
        for (int start = 0; start < positions.length; ) {
            int pageNumber = leaf.findPage(positions[start]);
            int[] rowIndexes = subtractFirstRow(
                    positions, start, leaf.findPageEnd(pageNumber, positions, start), leaf.getFirstRow(pageNumber));
            PageIndex.Chunk chunk = leaf.getChunk(pageNumber);
            ColumnVector dictionary =
                    loadDictionary(leafIndex, chunk, Objects.requireNonNullElse(type.elementType(), type));
            Page page = readPage(leaf.getRange(pageNumber), chunk.compressed());
            parts.add(new RowBatch(
                    List.of(decoder.decodeRows(
                            page.header.getData_page_header(),
                            page.content,
                            type,
                            optional,
                            dictionary,
                            rowIndexes,
                            rowIndexes.length)),
                    rowIndexes.length));
            start += rowIndexes.length;
        }
        return (parts.size() == 1 ? parts.getFirst() : RowBatch.concatenate(List.of(type), parts)).getColumn(0);
    }

    /** Inside {@link #readLeaf}, this loop would run unoptimized until that large method is compiled. */
    private static int[] subtractFirstRow(int[] positions, int start, int end, int firstRow) {
        int[] rowIndexes = new int[end - start];
        for (int index = 0; index < rowIndexes.length; index++) {
            rowIndexes[index] = positions[start + index] - firstRow;
        }
        return rowIndexes;
    }

    private @Nullable ColumnVector loadDictionary(int leafIndex, PageIndex.Chunk chunk, SqlType type) {
        ByteRange range = chunk.dictionary();
        if (range == null) {
            return null;
        }
        DecodedDictionary dictionary = lastDictionaries.get(leafIndex);
        if (dictionary == null || !dictionary.range.equals(range)) {
            Page page = readPage(range, chunk.compressed());
            int entryCount = page.header.getDictionary_page_header().getNum_values();
            dictionary = new DecodedDictionary(
                    range,
                    PlainEncoding.decodeValues(type, page.content, Indexes.createRange(0, entryCount), entryCount));
            lastDictionaries.put(leafIndex, dictionary);
        }
        return dictionary.entries;
    }

    private Page readPage(ByteRange range, boolean compressed) {
        int length = range.length();
        storedBytes = ensureCapacity(storedBytes, length);
        source.copyRange(range, storedBytes);
        PageHeader header;
        try {
            header = Util.readPageHeader(new ByteArrayInputStream(storedBytes, 0, length));
        } catch (IOException exception) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "the page header at offset %d cannot be parsed".formatted(range.offset()),
                    exception);
        }
        int headerLength = length - header.getCompressed_page_size();
        if (!compressed) {
            return new Page(header, new ByteReader(ByteBuffer.wrap(storedBytes).position(headerLength)));
        }
        int size = header.getUncompressed_page_size();
        decompressedBytes = ensureCapacity(decompressedBytes, size);
        if (decompressor == null) {
            decompressor = Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.poll(), ZstdDecompressCtx::new);
        }
        decompressor.decompressByteArray(decompressedBytes, 0, size, storedBytes, headerLength, length - headerLength);
        return new Page(header, new ByteReader(ByteBuffer.wrap(decompressedBytes)));
    }

    private static byte[] ensureCapacity(byte[] bytes, int length) {
        int capacity = length + BitPacking.PADDING_BYTES;
        return bytes.length >= capacity ? bytes : new byte[capacity + capacity / 8];
    }
}
