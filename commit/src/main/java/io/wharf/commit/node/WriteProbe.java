package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Tells a slow node from slow storage. An owner whose commits are slow times a write of one fixed object, and reports
 * the time in its ping responses. Its watcher times the same write, and takes over only if that is several times faster.
 * The same write tells full storage from an overload. Thread-safe.
 */
public final class WriteProbe {
    private static final String KEY = "catalog/write-probe";
    private static final ByteString CONTENT = ByteString.copyFrom(new byte[256 << 10]);
    private static final int MIN_SPEEDUP = 5;

    /** A probe is slow above this many of the fastest heartbeat writes, which reflect the kind of store, plus the margin. */
    private static final int SLOW_HEARTBEAT_COUNT = 10;

    private static final Duration SLOW_MARGIN = Duration.ofMillis(100);

    /** A probe waits for a core about this many times. */
    private static final int THREAD_SWITCH_COUNT = 20;

    /** The time constant of the moving average of the commit throughput. */
    private static final double THROUGHPUT_WINDOW_NANOS = 0.5e9;

    private final ObjectStore store;
    private final Ticker ticker;
    private final LongSupplier responseDelayNanos;
    private volatile boolean hasRefusedWrite;
    private volatile boolean storageFull;
    private volatile long minHeartbeatNanos = Duration.ofHours(1).toNanos();

    // Guarded by this.
    private OptionalLong probeStartNanos = OptionalLong.empty();
    private long lastProbeNanos;
    private double recentBytes;
    private long committedAtNanos;
    private long renewedAtNanos;

    WriteProbe(ObjectStore store, Ticker ticker, LongSupplier responseDelayNanos) {
        this.responseDelayNanos = responseDelayNanos;
        this.store = store;
        this.ticker = ticker;
        this.committedAtNanos = ticker.read();
        this.renewedAtNanos = committedAtNanos;
    }

    /**
     * Returns the duration of the last or the running probe if it is slow, and otherwise 0. On an overloaded owner a probe
     * waits behind the commits, so the result is at most the time in which this node commits as many bytes. Time that a lack of CPU explains does not count.
     */
    public synchronized long getSlowWriteNanos() {
        long nowNanos = ticker.read();
        long probeNanos = getProbeNanos(nowNanos);
        double commitNanos = THROUGHPUT_WINDOW_NANOS * CONTENT.size() / computeRecentBytes(nowNanos);
        return isSlow(probeNanos - THREAD_SWITCH_COUNT * responseDelayNanos.getAsLong())
                ? Math.min(probeNanos, (long) commitNanos)
                : 0;
    }

    /** Returns whether the last or the running probe is slow, whatever the cause. A lack of CPU can hide slow writes. */
    synchronized boolean hasSlowProbe() {
        return isSlow(getProbeNanos(ticker.read()));
    }

    public synchronized void recordCommittedBytes(int byteCount) {
        long nowNanos = ticker.read();
        recentBytes = computeRecentBytes(nowNanos) + byteCount;
        committedAtNanos = nowNanos;
    }

    public void timeHeartbeat(Runnable heartbeatWrite) {
        minHeartbeatNanos = Math.min(minHeartbeatNanos, measureNanos(heartbeatWrite));
        recordRenewal();
    }

    private synchronized void recordRenewal() {
        renewedAtNanos = ticker.read();
    }

    /** Returns the time since storage last acknowledged a heartbeat or a log entry of this node. */
    public synchronized long getLastWriteAgeNanos() {
        long nowNanos = ticker.read();
        return Math.min(nowNanos - renewedAtNanos, nowNanos - committedAtNanos);
    }

    /** Probes while commits are slow, and then until a probe is fast, so that a slow node takes no lease back. */
    public void probeIfSlow(boolean hasSlowCommits) {
        if (hasSlowCommits || hasSlowProbe()) {
            long probeNanos = startProbe();
            try {
                probeNanos = measureProbeNanos();
            } catch (StoreFullException _) {
                // No later probe could correct a slow result while storage stays full.
                probeNanos = 0;
            } finally {
                finishProbe(probeNanos);
            }
        }
    }

    /** Returns the refusal of a write that waits for a flush or a checkpoint: 53100 if storage is known to be full, and otherwise 53000. */
    public OwnerResponse createBacklogRefusal(String reason) {
        hasRefusedWrite = true;
        return storageFull
                ? Responses.createResponse(OwnerResponse.Status.STORAGE_FULL, "storage is full, and " + reason)
                : Responses.createResponse(OwnerResponse.Status.OVERLOADED, reason);
    }

    /** Probes whether storage is full after a {@link #createBacklogRefusal}, and then for as long as it is. */
    public void probeSpace() {
        if (hasRefusedWrite || storageFull) {
            hasRefusedWrite = false;
            try {
                store.putObject(KEY, CONTENT);
                storageFull = false;
            } catch (StoreFullException _) {
                storageFull = true;
            }
        }
    }

    /** Returns false if the probe fails, which must not keep the caller from checking other nodes. */
    boolean isFasterThan(long peerNanos) {
        try {
            return measureProbeNanos() * MIN_SPEEDUP < peerNanos;
        } catch (StoreUnavailableException _) {
            return false;
        }
    }

    /** Returns the duration of the previous probe, which stays valid if this one fails. */
    private synchronized long startProbe() {
        probeStartNanos = OptionalLong.of(ticker.read());
        return lastProbeNanos;
    }

    private synchronized void finishProbe(long probeNanos) {
        probeStartNanos = OptionalLong.empty();
        lastProbeNanos = probeNanos;
    }

    private synchronized long getProbeNanos(long nowNanos) {
        return Math.max(lastProbeNanos, nowNanos - probeStartNanos.orElse(nowNanos));
    }

    private boolean isSlow(long probeNanos) {
        return probeNanos > SLOW_MARGIN.toNanos() + SLOW_HEARTBEAT_COUNT * minHeartbeatNanos;
    }

    private double computeRecentBytes(long nowNanos) {
        return recentBytes * Math.exp((committedAtNanos - nowNanos) / THROUGHPUT_WINDOW_NANOS);
    }

    private long measureProbeNanos() {
        return measureNanos(() -> store.putObject(KEY, CONTENT));
    }

    private long measureNanos(Runnable write) {
        long startNanos = ticker.read();
        write.run();
        return ticker.read() - startNanos;
    }
}
