package io.wharf.table.cache;

import io.wharf.common.cpu.CpuAccount;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Counts the reads of stored objects by a node or by one statement. Thread-safe. */
public final class ReadStatistics {
    private static final ScopedValue<ReadStatistics> STATEMENT = ScopedValue.newInstance();

    private final LongAdder readBytes = new LongAdder();
    private final LongAdder fetchedBytes = new LongAdder();
    private final LongAdder peerBytes = new LongAdder();
    private final LongAdder requestCount = new LongAdder();

    /** Returns the size of the blocks that were read, whether cached or not. */
    public long getReadBytes() {
        return readBytes.sum();
    }

    /** Returns the bytes that came from the store or another node, including read-ahead. */
    public long getFetchedBytes() {
        return fetchedBytes.sum();
    }

    /** Returns the part of {@link #getFetchedBytes} that came from other nodes. */
    public long getPeerBytes() {
        return peerBytes.sum();
    }

    /** Counts each range or object from the store, and each call of another node. */
    public long getRequestCount() {
        return requestCount.sum();
    }

    /** Returns the part of the read bytes, from 0 to 1, that needed no fetch. */
    public double computeHitRate() {
        return Math.max(0, 1 - (double) getFetchedBytes() / (double) Math.max(1, getReadBytes()));
    }

    /** Runs {@code work}, and counts its reads in this instance as well as in the node's. */
    public <T> T measureReads(Supplier<T> work) {
        return ScopedValue.where(STATEMENT, this).call(work::get);
    }

    /** Returns a task for another thread, whose reads count for the caller's enclosing {@link #measureReads}, and its CPU time for the caller's session. */
    public static <T> Supplier<T> propagateScope(Supplier<T> task) {
        if (!STATEMENT.isBound()) {
            return task;
        }
        ReadStatistics statistics = STATEMENT.get();
        return CpuAccount.propagateAccount(() -> statistics.measureReads(task));
    }

    /** Like {@link #propagateScope}, for all tasks of the returned executor. */
    public static Executor wrapExecutor(Executor executor) {
        if (!STATEMENT.isBound()) {
            return executor;
        }
        ScopedValue.Carrier scope = ScopedValue.where(STATEMENT, STATEMENT.get());
        return CpuAccount.wrapExecutor(task -> executor.execute(() -> scope.run(task)));
    }

    void recordRead(long sizeBytes) {
        addCounts(statistics -> statistics.readBytes.add(sizeBytes));
    }

    void recordFetch(int rangeCount, long sizeBytes) {
        addCounts(statistics -> {
            statistics.requestCount.add(rangeCount);
            statistics.fetchedBytes.add(sizeBytes);
        });
    }

    void recordPeerFetch(long sizeBytes) {
        recordFetch(1, sizeBytes);
        addCounts(statistics -> statistics.peerBytes.add(sizeBytes));
    }

    private void addCounts(Consumer<ReadStatistics> addition) {
        addition.accept(this);
        if (STATEMENT.isBound()) {
            addition.accept(STATEMENT.get());
        }
    }
}
