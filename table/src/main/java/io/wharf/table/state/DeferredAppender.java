package io.wharf.table.state;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column or key index of a tail chunk. While nothing on this node reads it, its batches wait in a queue. One thread at
 * a time appends, and never waits for a reader.
 *
 * @param <B> a batch of rows
 * @param <V> an immutable view of all batches that have been built
 */
abstract class DeferredAppender<B, V> {
    /** With fewer rows for each batch, the objects of the queue would take more memory than the built structure. */
    private static final int MIN_ROWS_PER_QUEUED_BATCH = 32;

    /** Records the reads of one structure in the successive chunks of a tail. */
    private static final class Usage {
        private static final long EXPIRY_NANOS = Duration.ofMinutes(1).toNanos();

        private volatile boolean read;
        private volatile boolean recentlyRead;
        private volatile long readAtNanos;

        /** Reads set only a flag. This converts it to a time, once for each chunk. */
        void updateExpiry() {
            long nowNanos = System.nanoTime();
            if (read) {
                readAtNanos = nowNanos;
                recentlyRead = true;
                read = false;
            } else if (nowNanos - readAtNanos > EXPIRY_NANOS) {
                recentlyRead = false;
            }
        }
    }

    private record Counted<T>(T content, int endRowCount) {}

    /** {@code precedingBytes} is the heap size of all batches that were queued before it. */
    private record Queued<T>(T content, int endRowCount, long precedingBytes) {}

    private final Usage usage;
    private final Queue<Queued<B>> queuedBatches = new ConcurrentLinkedQueue<>();
    private final AtomicLong totalQueuedBytes = new AtomicLong();
    private final ReentrantLock buildLock = new ReentrantLock();
    private volatile @Nullable Counted<V> built;

    /** Guarded by buildLock. It stays set if a build fails part-way. */
    private boolean needsNewBuilder = true;

    // Set only if the batches are on disk.
    private @Nullable Supplier<V> reloader;
    private volatile @Nullable WeakReference<V> reloaded;

    // Confined to the appending thread.
    private int rowCount;
    private int queuedBatchCount;

    DeferredAppender(@Nullable DeferredAppender<B, V> predecessor) {
        usage = predecessor == null ? new Usage() : predecessor.usage;
        if (predecessor != null) {
            usage.updateExpiry();
        }
    }

    /** Replaces the builder with one that has the rows of {@code view}, if any. */
    abstract void createBuilder(@Nullable V view);

    abstract V buildBatch(B batch);

    /** Returns the form in which {@code batch} waits in the queue. */
    B detachBatch(B batch) {
        return batch;
    }

    long measureBatch(B batch) {
        return 0;
    }

    final void appendBatch(B batch, int batchRowCount) {
        int builtRowCount = countRows(built);
        queuedBatchCount = builtRowCount == rowCount ? 1 : queuedBatchCount + 1;
        rowCount += batchRowCount;
        boolean buildsNow = usage.read
                || usage.recentlyRead
                || rowCount - builtRowCount < queuedBatchCount * MIN_ROWS_PER_QUEUED_BATCH;
        if (buildsNow && buildLock.tryLock()) {
            try {
                buildQueuedBatches(rowCount - batchRowCount);
                publishBatch(batch, rowCount);
            } finally {
                buildLock.unlock();
            }
        } else {
            B detached = detachBatch(batch);
            queuedBatches.add(new Queued<>(detached, rowCount, totalQueuedBytes.getAndAdd(measureBatch(detached))));
        }
    }

    /** Makes an appender that is empty and not yet shared return the result of {@code newReloader}, which it holds weakly. */
    final void setReloader(Supplier<V> newReloader) {
        reloader = newReloader;
    }

    final boolean needsReload() {
        return reloader != null && findReloadedView() == null;
    }

    private @Nullable V findReloadedView() {
        WeakReference<V> reference = reloaded;
        return reference == null ? null : reference.get();
    }

    private V reloadView(Supplier<V> source) {
        buildLock.lock();
        try {
            V view = findReloadedView();
            if (view == null) {
                view = source.get();
                reloaded = new WeakReference<>(view);
            }
            return view;
        } finally {
            buildLock.unlock();
        }
    }

    /** Like {@link #buildView}, and makes later appends build their batches at once. */
    final V readView(int minRowCount) {
        if (!usage.read) {
            usage.read = true;
        }
        return buildView(minRowCount);
    }

    /** Returns a view of at least {@code minRowCount} rows, which have been appended. */
    final V buildView(int minRowCount) {
        if (reloader != null) {
            return reloadView(reloader);
        }
        if (countRows(built) < minRowCount) {
            buildLock.lock();
            try {
                buildQueuedBatches(minRowCount);
            } finally {
                buildLock.unlock();
            }
        }
        return Objects.requireNonNull(built).content;
    }

    final long measureContent(ToLongFunction<V> measureView) {
        Queued<B> first = queuedBatches.peek();
        Counted<V> view = built;
        return (view == null ? 0 : measureView.applyAsLong(view.content))
                + (first == null ? 0 : totalQueuedBytes.get() - first.precedingBytes);
    }

    private void buildQueuedBatches(int minRowCount) {
        while (countRows(built) < minRowCount) {
            Queued<B> batch = queuedBatches.element();
            publishBatch(batch.content, batch.endRowCount);
            queuedBatches.remove();
        }
    }

    private void publishBatch(B batch, int endRowCount) {
        Counted<V> view = built;
        if (needsNewBuilder) {
            createBuilder(view == null ? null : view.content);
        }
        needsNewBuilder = true;
        built = new Counted<>(buildBatch(batch), endRowCount);
        needsNewBuilder = false;
    }

    private static int countRows(@Nullable Counted<?> view) {
        return view == null ? 0 : view.endRowCount;
    }
}
