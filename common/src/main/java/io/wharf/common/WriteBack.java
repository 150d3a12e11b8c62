package io.wharf.common;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes new cache files to disk in small steps, in the background. They need no durability, but the kernel would
 * otherwise write gigabytes of them at once, which stalls the syncs of a storage node on the same disk. See
 * journal/write-back.md.
 */
public final class WriteBack {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteBack.class);

    /** A sync of another file waits for at most one step. */
    private static final long STEP_BYTES = 1 << 20;

    private static final Executor EXECUTOR = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("write-back").daemon().factory());

    private static final Set<Path> QUEUED_PATHS = ConcurrentHashMap.newKeySet();

    private WriteBack() {}

    /** Queues the file at {@code path}. The caller may delete it at any time, and a failed write does. */
    public static void scheduleFile(Path path) {
        if (QUEUED_PATHS.add(path)) {
            EXECUTOR.execute(() -> {
                QUEUED_PATHS.remove(path);
                writeRange(path, 0, Long.MAX_VALUE);
            });
        }
    }

    /** Like {@link #scheduleFile}, for the {@code sizeBytes} from {@code offset}. */
    public static void scheduleRange(Path path, long offset, long sizeBytes) {
        EXECUTOR.execute(() -> writeRange(path, offset, sizeBytes));
    }

    private static void writeRange(Path path, long startOffset, long maxBytes) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE);
                Arena arena = Arena.ofConfined()) {
            // A mapping is the only way in which Java syncs a part of a file.
            MemorySegment mapping = channel.map(
                    FileChannel.MapMode.READ_WRITE,
                    startOffset,
                    Math.clamp(channel.size() - startOffset, 0, maxBytes),
                    arena);
            for (long offset = 0; offset < mapping.byteSize(); offset += STEP_BYTES) {
                mapping.asSlice(offset, Math.min(STEP_BYTES, mapping.byteSize() - offset))
                        .force();
            }
        } catch (IOException exception) {
            LOGGER.debug("Cannot open cache file {}", path, exception);
        } catch (UncheckedIOException exception) {
            // The kernel may drop the pages that it could not write, and later reads would return other bytes.
            LOGGER.warn("Cannot write back cache file {}, so it is deleted", path, exception);
            var _ = path.toFile().delete();
        }
    }
}
