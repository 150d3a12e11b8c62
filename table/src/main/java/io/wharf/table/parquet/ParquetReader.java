package io.wharf.table.parquet;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.ByteReader;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Reads chosen rows of a file that {@link ParquetWriter} wrote, and only the pages that hold them. One thread uses it. */
public final class ParquetReader implements AutoCloseable {
    /** The length of the footer, and the magic number. */
    private static final int TRAILER_BYTES = 8;

    private record Chunk(
            int rowGroupIndex,
            boolean compressed,
            List<PageLocation> pages,
            @Nullable ColumnVector dictionary) {}

    /** The content is valid until the next read. */
    private record Page(PageHeader header, ByteReader content) {}

    private final FileChannel channel;
    private final FileMetaData metadata;
    private final FileSchema schema;
    private final Map<Integer, Chunk> lastChunks = new HashMap<>();
    private final PageDecoder decoder = new PageDecoder();
    private final ZstdDecompressCtx decompressor;
    private byte[] storedBytes = {};
    private byte[] decompressedBytes = {};

    public ParquetReader(Path path) throws IOException {
        channel = FileChannel.open(path);
        try {
            metadata = readFooter(channel);
        } catch (IOException | RuntimeException exception) {
            channel.close();
            throw exception;
        }
        schema = new FileSchema(metadata.getSchema());
        decompressor = new ZstdDecompressCtx();
    }

    /** Returns the values at {@code positions}, which ascend and may repeat. */
    public ColumnVector readColumn(String name, SqlType type, int[] positions) throws IOException {
        ColumnLayout layout = schema.getLayout(name, type);
        try {
            return layout.joinLeaves(field -> {
                try {
                    return readLeaf(
                            schema.getFirstLeafIndex(name) + field,
                            layout.getLeafType(field),
                            layout.optional(),
                            positions);
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });
        } catch (UncheckedIOException exception) {
            throw Objects.requireNonNull(exception.getCause());
        }
    }

    private ColumnVector readLeaf(int columnIndex, SqlType type, boolean optional, int[] positions) throws IOException {
        List<RowBatch> parts = new ArrayList<>();
        int[] rowIndexes = new int[Math.min(positions.length, ParquetWriter.PAGE_ROW_COUNT)];
        for (int start = 0; start < positions.length; ) {
            int pageNumber = positions[start] / ParquetWriter.PAGE_ROW_COUNT;
            int count = selectPageRows(positions, start, pageNumber * ParquetWriter.PAGE_ROW_COUNT, rowIndexes);
            Chunk chunk = loadChunk(
                    columnIndex,
                    Objects.requireNonNullElse(type.elementType(), type),
                    pageNumber / ParquetWriter.PAGES_PER_ROW_GROUP);
            PageLocation location = chunk.pages.get(pageNumber % ParquetWriter.PAGES_PER_ROW_GROUP);
            Page page = readPage(location.getOffset(), location.getCompressed_page_size(), chunk.compressed);
            parts.add(new RowBatch(
                    List.of(decoder.decodeRows(
                            page.header.getData_page_header(),
                            page.content,
                            type,
                            optional,
                            chunk.dictionary,
                            rowIndexes,
                            count)),
                    count));
            start += count;
        }
        return RowBatch.concatenate(List.of(type), parts).getColumn(0);
    }

    @Override
    public void close() throws IOException {
        decompressor.close();
        channel.close();
    }

    /** Fills {@code rowIndexes} with the positions from {@code start} that are in one page, and returns their count. */
    private static int selectPageRows(int[] positions, int start, int pageStart, int[] rowIndexes) {
        int maxCount = Math.min(rowIndexes.length, positions.length - start);
        int count = 0;
        for (; count < maxCount && positions[start + count] - pageStart < ParquetWriter.PAGE_ROW_COUNT; count++) {
            rowIndexes[count] = positions[start + count] - pageStart;
        }
        return count;
    }

    private Chunk loadChunk(int columnIndex, SqlType type, int rowGroupIndex) throws IOException {
        Chunk chunk = lastChunks.get(columnIndex);
        if (chunk != null && chunk.rowGroupIndex == rowGroupIndex) {
            return chunk;
        }
        ColumnChunk stored =
                metadata.getRow_groups().get(rowGroupIndex).getColumns().get(columnIndex);
        ColumnMetaData column = stored.getMeta_data();
        boolean compressed = column.getCodec() == CompressionCodec.ZSTD;
        ColumnVector dictionary = null;
        if (column.isSetDictionary_page_offset()) {
            long offset = column.getDictionary_page_offset();
            Page page = readPage(offset, (int) (column.getData_page_offset() - offset), compressed);
            int entryCount = page.header.getDictionary_page_header().getNum_values();
            dictionary = PlainEncoding.decodeValues(type, page.content, Indexes.createRange(0, entryCount), entryCount);
        }
        List<PageLocation> pages = Util.readOffsetIndex(
                        readBytes(stored.getOffset_index_offset(), stored.getOffset_index_length()))
                .getPage_locations();
        chunk = new Chunk(rowGroupIndex, compressed, pages, dictionary);
        lastChunks.put(columnIndex, chunk);
        return chunk;
    }

    private Page readPage(long offset, int length, boolean compressed) throws IOException {
        PageHeader header = Util.readPageHeader(readBytes(offset, length));
        int headerLength = length - header.getCompressed_page_size();
        if (!compressed) {
            return new Page(header, new ByteReader(ByteBuffer.wrap(storedBytes).position(headerLength)));
        }
        int size = header.getUncompressed_page_size();
        decompressedBytes = ensureCapacity(decompressedBytes, size);
        decompressor.decompressByteArray(decompressedBytes, 0, size, storedBytes, headerLength, length - headerLength);
        return new Page(header, new ByteReader(ByteBuffer.wrap(decompressedBytes)));
    }

    /** Reads the footer of any Parquet file. */
    public static FileMetaData readFooter(FileChannel channel) throws IOException {
        long trailerOffset = channel.size() - TRAILER_BYTES;
        int footerLength = Integer.reverseBytes(
                new DataInputStream(Channels.newInputStream(channel.position(trailerOffset))).readInt());
        return Util.readFileMetaData(
                new ByteArrayInputStream(Channels.newInputStream(channel.position(trailerOffset - footerLength))
                        .readNBytes(footerLength)));
    }

    /** Reads a range of the file to the start of {@link #storedBytes}. */
    private InputStream readBytes(long offset, int length) throws IOException {
        storedBytes = ensureCapacity(storedBytes, length);
        ByteBuffer buffer = ByteBuffer.wrap(storedBytes, 0, length);
        while (buffer.hasRemaining()) {
            if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("the file ends before offset " + (offset + length));
            }
        }
        return new ByteArrayInputStream(storedBytes, 0, length);
    }

    private static byte[] ensureCapacity(byte[] bytes, int length) {
        int capacity = length + BitPacking.PADDING_BYTES;
        return bytes.length >= capacity ? bytes : new byte[capacity + capacity / 8];
    }
}
