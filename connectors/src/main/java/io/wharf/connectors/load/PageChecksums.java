package io.wharf.connectors.load;

import com.google.common.hash.Hashing;
import com.google.common.io.CountingInputStream;
import io.wharf.common.UsageException;
import io.wharf.table.parquet.ThriftStructs;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;

/** Verifies the optional CRC-32 of each page of a Parquet file, which DuckDB ignores. */
final class PageChecksums {
    private static final int MAX_HEADER_BYTES = 100 << 20;

    private PageChecksums() {}

    static void verifyChunks(Path path, List<ColumnMetaData> chunks) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            for (ColumnMetaData chunk : chunks) {
                verifyChunk(channel, chunk);
            }
        }
    }

    /** A writer stores checksums for all pages or none, so this stops at the first page without one. */
    private static void verifyChunk(FileChannel channel, ColumnMetaData chunk) throws IOException {
        channel.position(RowGroupSelector.getStartOffset(chunk));
        CountingInputStream input = new CountingInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
        while (chunk.getNum_values() > 0 && input.getCount() < chunk.getTotal_compressed_size()) {
            PageHeader header = ThriftStructs.readStruct(new PageHeader(), input, MAX_HEADER_BYTES);
            if (!header.isSetCrc()) {
                return;
            }
            if (Hashing.crc32()
                            .hashBytes(input.readNBytes(Math.max(0, header.getCompressed_page_size())))
                            .asInt()
                    != header.getCrc()) {
                throw new UsageException("a page of column " + String.join(".", chunk.getPath_in_schema())
                        + " does not match its checksum; the file is corrupt");
            }
        }
    }
}
