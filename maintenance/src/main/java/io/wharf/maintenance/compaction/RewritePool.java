package io.wharf.maintenance.compaction;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Threads for flushes or for compactions. Few write files at one time, while the others wait for nodes to prefetch theirs. */
final class RewritePool implements AutoCloseable {
    private static final int THREADS_PER_WRITER = 8;

    private final int writerCount;
    private final Semaphore writerPermits;
    private final ExecutorService executor;

    RewritePool(String namePrefix, int writerCount) {
        this.writerCount = writerCount;
        writerPermits = new Semaphore(writerCount, true);
        executor = Executors.newFixedThreadPool(
                writerCount * THREADS_PER_WRITER,
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
    }

    int getWriterCount() {
        return writerCount;
    }

    void startTask(Runnable task) {
        executor.execute(task);
    }

    <T> T writeFiles(Supplier<T> writer) {
        writerPermits.acquireUninterruptibly();
        try {
            return writer.get();
        } finally {
            writerPermits.release();
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }
}
