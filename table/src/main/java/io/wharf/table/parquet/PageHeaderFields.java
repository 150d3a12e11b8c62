package io.wharf.table.parquet;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.ByteReader;
import java.nio.ByteBuffer;
import org.apache.parquet.format.Encoding;

/** What a reader needs from the header of a page that {@link ChunkEncoder} wrote. Thrift's own parser takes longer than decoding a value. */
record PageHeaderFields(int uncompressedBytes, int compressedBytes, int valueCount, Encoding encoding) {
    // In Thrift's compact protocol, a field starts with the difference from the previous field's id, and its type.
    private static final int NEXT_INTEGER_FIELD = 0x15;
    private static final int DATA_PAGE_FIELD = 0x2C;
    private static final int DICTIONARY_PAGE_FIELD = 0x4C;

    /** {@code page} starts with the content of {@code range}. */
    static PageHeaderFields parseHeader(byte[] page, ByteRange range) {
        ByteReader reader = new ByteReader(ByteBuffer.wrap(page, 0, range.length()));
        var _ = readInteger(reader, range);
        int uncompressedBytes = readInteger(reader, range);
        int compressedBytes = readInteger(reader, range);
        int field = reader.getBuffer().get();
        checkHeader(field == DATA_PAGE_FIELD || field == DICTIONARY_PAGE_FIELD, range);
        int valueCount = readInteger(reader, range);
        return new PageHeaderFields(
                uncompressedBytes, compressedBytes, valueCount, Encoding.findByValue(readInteger(reader, range)));
    }

    private static int readInteger(ByteReader reader, ByteRange range) {
        checkHeader(reader.getBuffer().get() == NEXT_INTEGER_FIELD, range);
        return (int) reader.readSignedVarint();
    }

    private static void checkHeader(boolean isValid, ByteRange range) {
        if (!isValid) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "the page header at offset %d cannot be parsed".formatted(range.offset()));
        }
    }
}
