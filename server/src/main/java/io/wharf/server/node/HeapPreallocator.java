package io.wharf.server.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.wharf.common.CLibrary;
import io.wharf.common.memory.MemoryPool;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates the memory of ZGC's heap before the heap grows into it. ZGC does that on the thread that needs a page, which
 * meanwhile blocks every safepoint: for up to half a second on a virtual machine whose host backs memory on first touch. A
 * native call blocks none, and unlike a large initial heap it does not delay the start. See journal/heap-growth.md.
 */
public final class HeapPreallocator {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPreallocator.class);

    /** ZGC's heap is this memory file, which it fills from offset 0. */
    private static final String HEAP_FILE_PREFIX = "/memfd:java_heap";

    /** ZGC waits for at most one step if it extends the file at the same time. */
    private static final long STEP_BYTES = 1 << 20;

    private static final long MAX_INITIAL_BYTES = 4L << 30;
    private static final long MAX_HEADROOM_BYTES = 2L << 30;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final AtomicBoolean STARTED = new AtomicBoolean();

    private HeapPreallocator() {}

    /** Does nothing under another collector, or when it is called again. */
    public static void startPreallocation() {
        if (HeapTarget.findZgcOldGeneration().isEmpty() || STARTED.getAndSet(true)) {
            return;
        }
        Thread.ofPlatform().name("heap-preallocation").daemon().start(() -> {
            try {
                extendHeapFile(findHeapFile());
            } catch (Throwable failure) {
                LOG.warn("cannot preallocate the heap, so its growth may pause the node: {}", failure.toString());
            }
        });
    }

    private static Path findHeapFile() throws IOException {
        try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
            for (Path descriptor : descriptors) {
                if (Files.readSymbolicLink(descriptor).toString().startsWith(HEAP_FILE_PREFIX)) {
                    return descriptor;
                }
            }
            throw new IOException("no open file is named " + HEAP_FILE_PREFIX);
        }
    }

    /** Runs until the process ends. Unlike a write or a truncation, fallocate cannot change what the heap already holds. */
    private static void extendHeapFile(Path heapFile) throws Throwable {
        MethodHandle fallocate = CLibrary.linkIntFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
        int descriptor = Integer.parseInt(heapFile.getFileName().toString());
        try (FileChannel channel = FileChannel.open(heapFile)) {
            for (long offset = 0; ; offset += STEP_BYTES) {
                while (offset >= computeTargetBytes()) {
                    Thread.sleep(POLL_INTERVAL);
                }
                if ((int) fallocate.invokeExact(descriptor, 0, offset, STEP_BYTES) != 0) {
                    throw new IOException("fallocate failed at offset " + offset);
                }
                try (Arena arena = Arena.ofConfined()) {
                    channel.map(FileChannel.MapMode.READ_ONLY, offset, STEP_BYTES, arena)
                            .load();
                }
            }
        }
    }

    private static long computeTargetBytes() {
        long maxBytes = MemoryPool.HEAP.getHeapBytes();
        long committedBytes = Runtime.getRuntime().totalMemory();
        return Math.clamp(
                committedBytes + Math.min(committedBytes / 2, MAX_HEADROOM_BYTES),
                Math.min(maxBytes / 3, MAX_INITIAL_BYTES),
                maxBytes);
    }
}
