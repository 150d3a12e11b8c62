package io.wharf.table.cache;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.FileRangeReader;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/** The columns that DuckDB reads in the cached copy of a data file, and the checksums with which any process can verify them. */
public record ScannedFile(
        String path,
        List<String> columnNames,
        String objectKey,
        long sizeBytes,
        int checksum,
        long trailerOffset,
        int trailerChecksum) {
    private static final int BLOCKS_PER_READ = 8;

    public static ScannedFile describeScan(DataFile file, Path path, List<ColumnDefinition> columns) {
        ObjectReference object = ((StoredFile) file).getDescriptor().getObject();
        return new ScannedFile(
                path.toAbsolutePath().toString(),
                ParquetFileCache.listColumnNames(columns),
                object.getKey(),
                object.getSizeBytes(),
                object.getCrc32C(),
                object.getTrailerOffset(),
                object.getTrailerCrc32C());
    }

    /** Reads all of the file except the chunks of other columns, and throws XX001 if that is damaged. */
    public void verifyContent() throws IOException {
        ObjectReference object = ObjectReference.newBuilder()
                .setKey(objectKey)
                .setSizeBytes(sizeBytes)
                .setCrc32C(checksum)
                .setTrailerOffset(trailerOffset)
                .setTrailerCrc32C(trailerChecksum)
                .build();
        if (!ObjectTrailer.hasTrailer(object)) {
            ObjectTransfers.verifyFile(object, Path.of(path));
            return;
        }
        try (FileChannel channel = FileChannel.open(Path.of(path))) {
            if (channel.size() != sizeBytes) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "object %s has %d bytes, but %d were expected".formatted(objectKey, channel.size(), sizeBytes));
            }
            FileRangeReader file = new FileRangeReader(channel);
            ObjectTrailer trailer = new ObjectTrailer(
                    object,
                    file.readRanges(List.of(ObjectTrailer.getRange(object))).getFirst());
            verifyBlocks(file, trailer, selectBlocks(trailer));
        }
    }

    private BitSet selectBlocks(ObjectTrailer trailer) throws IOException {
        FileMetaData footer = PageIndex.readFooter(
                ranges -> ranges.stream()
                        .map(range -> trailer.sliceRange(range).order(ByteOrder.LITTLE_ENDIAN))
                        .toList(),
                sizeBytes);
        BitSet blocks = new BitSet();
        long startOffset = 0;
        for (RowGroup rowGroup : footer.getRow_groups()) {
            for (ColumnChunk chunk : rowGroup.getColumns()) {
                ColumnMetaData column = chunk.getMeta_data();
                if (!columnNames.contains(column.getPath_in_schema().getFirst())) {
                    long chunkOffset = column.isSetDictionary_page_offset()
                            ? column.getDictionary_page_offset()
                            : column.getData_page_offset();
                    addBlocks(blocks, startOffset, chunkOffset);
                    startOffset = chunkOffset + column.getTotal_compressed_size();
                }
            }
        }
        addBlocks(blocks, startOffset, trailerOffset);
        return blocks;
    }

    private static void addBlocks(BitSet blocks, long startOffset, long endOffset) {
        if (startOffset < endOffset) {
            blocks.set((int) (startOffset / ObjectTrailer.BLOCK_BYTES), (int)
                    Math.ceilDiv(endOffset, ObjectTrailer.BLOCK_BYTES));
        }
    }

    private static void verifyBlocks(FileRangeReader file, ObjectTrailer trailer, BitSet blocks) {
        byte[] content = new byte[BLOCKS_PER_READ * ObjectTrailer.BLOCK_BYTES];
        for (int start = blocks.nextSetBit(0); start >= 0; ) {
            int blockCount = Math.min(BLOCKS_PER_READ, blocks.nextClearBit(start) - start);
            ByteRange range = trailer.alignToBlocks(
                    new ByteRange((long) start * ObjectTrailer.BLOCK_BYTES, blockCount * ObjectTrailer.BLOCK_BYTES));
            file.copyRange(range, content);
            trailer.verifyBlocks(range, ByteBuffer.wrap(content));
            start = blocks.nextSetBit(start + blockCount);
        }
    }
}
