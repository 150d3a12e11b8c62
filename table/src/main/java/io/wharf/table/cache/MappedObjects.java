package io.wharf.table.cache;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.CheckedBuffer;
import io.wharf.table.parquet.FileRangeReader;
import io.wharf.table.proto.ObjectReference;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.CRC32C;

/** Maps the cached files of objects, with block checksums for their reads. */
final class MappedObjects {
    /** A multiple of the block size of {@link CheckedBuffer}. It bounds the direct buffer that the JDK keeps for each thread. */
    private static final int STEP_BYTES = 128 << 10;

    private MappedObjects() {}

    /** Throws XX001 unless {@code path} has the content of {@code object}. See {@link CheckedBuffer#wrapMapping} for {@code reloader}. */
    static CheckedBuffer mapObject(ObjectReference object, Path path, Supplier<CheckedBuffer> reloader)
            throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            ByteBuffer checksums = computeChecksums(object, channel);
            ByteBuffer storedChecksums = storeChecksums(
                    checksums, path.resolveSibling(UUID.randomUUID().toString()));
            if (!storedChecksums.equals(checksums)) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED, "the disk returned wrong block checksums for cache file " + path);
            }
            return CheckedBuffer.wrapMapping(
                    channel.map(FileChannel.MapMode.READ_ONLY, 0, object.getSizeBytes())
                            .load(),
                    storedChecksums,
                    reloader);
        }
    }

    private static ByteBuffer computeChecksums(ObjectReference object, FileChannel channel) throws IOException {
        int sizeBytes = Math.toIntExact(channel.size());
        ByteBuffer checksums = ByteBuffer.allocate(CheckedBuffer.computeChecksumBytes(sizeBytes));
        CRC32C fileChecksum = new CRC32C();
        byte[] content = new byte[Math.min(sizeBytes, STEP_BYTES)];
        for (int offset = 0; offset < sizeBytes; offset += STEP_BYTES) {
            int length = Math.min(STEP_BYTES, sizeBytes - offset);
            new FileRangeReader(channel).copyRange(new ByteRange(offset, length), content);
            fileChecksum.update(content, 0, length);
            checksums.put(
                    CheckedBuffer.computeChecksums(ByteBuffer.wrap(content).slice(0, length)));
        }
        ObjectTransfers.verifyObject(object, ObjectTransfers.createReference(object.getKey(), sizeBytes, fileChecksum));
        return checksums.clear();
    }

    /** Maps {@code checksums} from an unlinked file at {@code path}. */
    private static ByteBuffer storeChecksums(ByteBuffer checksums, Path path) {
        try (FileChannel channel = FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE)) {
            for (int offset = 0; offset < checksums.capacity(); ) {
                offset += channel.write(checksums.slice(offset, Math.min(STEP_BYTES, checksums.capacity() - offset)));
            }
            return channel.map(FileChannel.MapMode.READ_ONLY, 0, checksums.capacity());
        } catch (IOException _) {
            // A full disk must not fail the commits whose key indexes are cached.
            return ByteBuffer.allocateDirect(checksums.capacity()).put(0, checksums, 0, checksums.capacity());
        }
    }
}
