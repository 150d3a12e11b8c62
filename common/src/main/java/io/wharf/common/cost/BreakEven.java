package io.wharf.common.cost;

import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * Sums the time of the reads that a load or build would have avoided, and decides when they have paid for it: once they have cost as
 * much. The total then stays within twice that of the best choice in hindsight. Times are those of {@link ReadCosts}. Thread-safe.
 */
public final class BreakEven {
    /** How long the reads of a {@link #createWindowed} instance count. */
    public static final Duration WINDOW = Duration.ofMinutes(1);

    /** A load that evicts nothing risks only its own time, so it may take this many times as long as the reads. */
    private static final int FREE_CAPACITY_FACTOR = 8;

    private static final AtomicLongFieldUpdater<BreakEven> BALANCE =
            AtomicLongFieldUpdater.newUpdater(BreakEven.class, "balanceNanos");

    private final @Nullable Ticker ticker;
    private volatile long balanceNanos;

    /** A race at the end of a window may lose the cost of a read. */
    private volatile long windowStartNanos;

    private BreakEven(@Nullable Ticker ticker) {
        this.ticker = ticker;
    }

    /** Returns an instance in which all reads count. It reads no clock. */
    public static BreakEven createCumulative() {
        return new BreakEven(null);
    }

    /** Returns an instance for a load that may evict others. It starts again one {@link #WINDOW} after its first read, so rare reads never pay. */
    public static BreakEven createWindowed(Ticker ticker) {
        return new BreakEven(ticker);
    }

    /** Returns the balance after a read of {@code readNanos}. */
    @CanIgnoreReturnValue
    public long addCost(long readNanos) {
        if (ticker != null) {
            long nowNanos = ticker.read();
            if (balanceNanos == 0 || nowNanos - windowStartNanos > WINDOW.toNanos()) {
                windowStartNanos = nowNanos;
                balanceNanos = 0;
            }
        }
        return BALANCE.addAndGet(this, readNanos);
    }

    /** Like {@link #addCost}, towards loads into free capacity. */
    public void addFreeCapacityCredit(long readNanos) {
        addCost(FREE_CAPACITY_FACTOR * readNanos);
    }

    /** Adds a read, and returns true for the one read that pays for the only build. Later calls write nothing, so hot loops may make them. */
    public boolean reachesCost(long readNanos, long buildNanos) {
        if (hasPaid(buildNanos)) {
            return false;
        }
        long totalNanos = addCost(readNanos);
        return totalNanos >= buildNanos && totalNanos - readNanos < buildNanos;
    }

    /** Adds a read. Returns true, and starts again, if the reads have paid for a build. */
    public boolean tryRestart(long readNanos, long buildNanos) {
        long totalNanos = addCost(readNanos);
        return totalNanos >= buildNanos && BALANCE.compareAndSet(this, totalNanos, 0);
    }

    public boolean hasPaid(long buildNanos) {
        return balanceNanos >= buildNanos;
    }

    /** Deducts one of several builds, if the reads have paid for it. */
    public boolean trySpend(long buildNanos) {
        return BALANCE.getAndUpdate(this, nanos -> nanos >= buildNanos ? nanos - buildNanos : nanos) >= buildNanos;
    }

    /** Deducts a build that has started, or else the whole balance. */
    public void deductCost(long buildNanos) {
        BALANCE.updateAndGet(this, nanos -> Math.max(0, nanos - buildNanos));
    }

    public void limitBalance(long maxNanos) {
        BALANCE.accumulateAndGet(this, maxNanos, Math::min);
    }

    public void clearBalance() {
        balanceNanos = 0;
    }

    public long getBalanceNanos() {
        return balanceNanos;
    }
}
