package io.wharf.duckdb;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A read-only file whose bytes Java supplies. All DuckDB instances of this process can read it until it is closed. */
public final class VirtualFile implements AutoCloseable {
    /** The prefix of the paths. No such directory exists. */
    static final Path DIRECTORY = Path.of("/wharf-virtual");

    private static final AtomicLong NEXT_ID = new AtomicLong();
    private static final Map<String, VirtualFile> FILES_BY_PATH = new ConcurrentHashMap<>();

    /** The bytes of a file. DuckDB's threads call it concurrently. */
    @FunctionalInterface
    public interface Content {
        /** Fills {@code target}, from index 0 to its limit, with the bytes at {@code offset}. An exception fails the query. */
        void readBytes(long offset, ByteBuffer target);
    }

    private final String path;
    private final long sizeBytes;
    private final Content content;

    /** {@code path} is a result of {@link #allocatePath}. All paths of one process come from the same process. */
    public VirtualFile(String path, long sizeBytes, Content content) {
        this.path = path;
        this.sizeBytes = sizeBytes;
        this.content = content;
        FILES_BY_PATH.put(path, this);
    }

    public static String allocatePath() {
        return DIRECTORY + "/" + NEXT_ID.getAndIncrement();
    }

    static @Nullable VirtualFile findFile(String path) {
        return FILES_BY_PATH.get(path);
    }

    public String getPath() {
        return path;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the number of bytes read, which is below the limit of {@code target} only at the end of the file. */
    int readBytes(long offset, ByteBuffer target) {
        int length = Math.clamp(sizeBytes - offset, 0, target.limit());
        if (length > 0) {
            content.readBytes(offset, target.slice(0, length));
        }
        return length;
    }

    @Override
    public void close() {
        FILES_BY_PATH.remove(path, this);
    }
}
