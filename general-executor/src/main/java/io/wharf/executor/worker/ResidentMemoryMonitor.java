package io.wharf.executor.worker;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Ends a worker process that uses far more memory than its settings allow. DuckDB's memory limit does not cover the vectors
 * between its operators, so one query could otherwise exhaust the machine's memory.
 */
public final class ResidentMemoryMonitor {
    static final int EXIT_STATUS = 4;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final long MARGIN_BYTES = 2L << 30;
    private static final Path PROCESS_STATUS = Path.of("/proc/self/status");

    private ResidentMemoryMonitor() {}

    public static void startMonitoring(WorkerSettings settings) {
        Thread.ofPlatform().name("memory-monitor").daemon().start(() -> {
            while (readAnonymousBytes() <= getLimitBytes(settings)) {
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
            }
            Runtime.getRuntime().halt(EXIT_STATUS);
        });
    }

    /** Leaves room for the memory that the allocator retains, and for the vectors of valid queries on large values. */
    static long getLimitBytes(WorkerSettings settings) {
        return settings.heapBytes() + 2 * settings.memoryLimitBytes() + MARGIN_BYTES;
    }

    /** Returns the resident memory without mapped files, whose pages the kernel can reclaim. */
    private static long readAnonymousBytes() {
        try {
            return Files.readAllLines(PROCESS_STATUS).stream()
                    .filter(line -> line.startsWith("RssAnon:"))
                    .mapToLong(
                            line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)) << 10)
                    .sum();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
