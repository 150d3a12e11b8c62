package io.wharf.table.parquet;

import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.util.List;

/** Reads ranges of a local file. An error is an {@link UncheckedIOException}. */
public record FileRangeReader(FileChannel channel) implements RangeReader, ParquetReader.PageSource {
    /** Bounds the direct buffer that the JDK keeps for each reading thread. */
    private static final int READ_STEP_BYTES = 1 << 18;

    @Override
    public List<ByteBuffer> readRanges(List<ByteRange> ranges) {
        return ranges.stream()
                .map(range -> {
                    byte[] content = new byte[range.length()];
                    copyRange(range, content);
                    return ByteBuffer.wrap(content).order(ByteOrder.LITTLE_ENDIAN);
                })
                .toList();
    }

    @Override
    public void copyRange(ByteRange range, byte[] target) {
        ByteBuffer buffer = ByteBuffer.wrap(target, 0, 0);
        try {
            while (buffer.position() < range.length()) {
                buffer.limit(Math.min(range.length(), buffer.position() + READ_STEP_BYTES));
                if (channel.read(buffer, range.offset() + buffer.position()) < 0) {
                    throw new EOFException("the file ends before offset " + range.getEndOffset());
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
