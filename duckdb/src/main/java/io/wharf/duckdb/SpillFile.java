package io.wharf.duckdb;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksums of the blocks in one of DuckDB's spill files. DuckDB reads exactly the ranges that it wrote. Thread-safe. */
final class SpillFile {
    private final String path;

    /** Each value has the block's length in its high half, and its checksum in the low one. Guarded by this. */
    private final Long2LongOpenHashMap blocksByOffset = new Long2LongOpenHashMap(4);

    SpillFile(String path) {
        this.path = path;
    }

    static boolean isSpillPath(String path) {
        return path.startsWith("duckdb_temp_", path.lastIndexOf('/') + 1);
    }

    String getPath() {
        return path;
    }

    void recordBlock(long offset, ByteBuffer content) {
        long description = describeBlock(content);
        synchronized (this) {
            blocksByOffset.put(offset, description);
        }
    }

    /** Throws XX001 unless {@code content} is the last block that was written at {@code offset}. */
    void verifyBlock(long offset, ByteBuffer content) {
        if (describeBlock(content) != getDescription(offset)) {
            throw new WharfException(
                            SqlState.DATA_CORRUPTED, "spill file %s is damaged at offset %d".formatted(path, offset))
                    .withHint("Run the statement again, and check the node's disk.");
        }
    }

    private synchronized long getDescription(long offset) {
        return blocksByOffset.getOrDefault(offset, -1);
    }

    private static long describeBlock(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.duplicate());
        return ((long) content.remaining() << Integer.SIZE) | checksum.getValue();
    }
}
