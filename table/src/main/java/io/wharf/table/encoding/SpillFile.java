package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;

/** Blocks of unflushed rows in a mapped file. The file has no name, so its space is free once this object is unreachable. Thread-safe. */
public final class SpillFile {
    private record Block(int offset, int length, long checksum) {}

    private final ByteBuffer mapping;
    private final List<Block> blocks = new ArrayList<>();

    /** Writes the {@code blockCount} results of {@code encoder} to a file in {@code directory}, or throws UncheckedIOException. */
    public SpillFile(Path directory, int blockCount, IntFunction<ByteString> encoder) {
        try (FileChannel channel = FileChannel.open(
                directory.resolve("tail-" + UUID.randomUUID()),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            for (int index = 0; index < blockCount; index++) {
                ByteString content = encoder.apply(index);
                blocks.add(new Block(Math.toIntExact(channel.position()), content.size(), computeChecksum(content)));
                content.writeTo(Channels.newOutputStream(channel));
            }
            mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.position());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns a copy of the block, or throws XX001. */
    public ByteString readBlock(int index) {
        Block block = blocks.get(index);
        ByteString content = ByteString.copyFrom(mapping.slice(block.offset, block.length));
        if (computeChecksum(content) != block.checksum) {
            throw new WharfException(
                            SqlState.DATA_CORRUPTED, "unflushed rows on this node's disk do not match their checksum")
                    .withHint("Restart the node. Storage has the rows.");
        }
        return content;
    }

    private static long computeChecksum(ByteString content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.asReadOnlyByteBuffer());
        return checksum.getValue();
    }
}
