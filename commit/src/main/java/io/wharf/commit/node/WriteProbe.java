package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Tells a slow node from slow storage. An owner whose commits are slow times a write of one fixed object, and reports
 * the time in its heartbeat. Its watcher times the same write, and takes over only if that is several times faster.
 */
public final class WriteProbe {
    private static final String KEY = "catalog/write-probe";
    private static final ByteString CONTENT = ByteString.copyFrom(new byte[256 << 10]);
    private static final int MIN_SPEEDUP = 5;

    // A probe is slow above this many of the fastest heartbeat writes, which reflect the kind of store, plus the
    // margin.
    private static final int SLOW_HEARTBEAT_COUNT = 10;
    private static final Duration SLOW_MARGIN = Duration.ofMillis(100);

    private final ObjectStore store;
    private final Ticker ticker;
    private volatile long minHeartbeatMillis = Integer.MAX_VALUE;
    private volatile long slowWriteMillis;

    WriteProbe(CommitEnvironment environment) {
        this.store = environment.store();
        this.ticker = environment.ticker();
    }

    /** Returns the duration of this node's last probe if it was slow, and otherwise 0. */
    public long getSlowWriteMillis() {
        return slowWriteMillis;
    }

    public void timeHeartbeat(Runnable heartbeatWrite) {
        minHeartbeatMillis = Math.min(minHeartbeatMillis, measureMillis(heartbeatWrite));
    }

    /** Probes while commits are slow, and then until a probe is fast, so that a slow node takes no lease back. */
    public void probeIfSlow(boolean hasSlowCommits) {
        if (hasSlowCommits || slowWriteMillis > 0) {
            long millis = measureProbeMillis();
            slowWriteMillis = millis > SLOW_MARGIN.toMillis() + SLOW_HEARTBEAT_COUNT * minHeartbeatMillis ? millis : 0;
        }
    }

    boolean isFasterThan(long peerMillis) {
        return measureProbeMillis() * MIN_SPEEDUP < peerMillis;
    }

    private long measureProbeMillis() {
        return measureMillis(() -> store.putObject(KEY, CONTENT));
    }

    private long measureMillis(Runnable write) {
        long startNanos = ticker.read();
        write.run();
        return TimeUnit.NANOSECONDS.toMillis(ticker.read() - startNanos);
    }
}
