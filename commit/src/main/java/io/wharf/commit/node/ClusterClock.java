package io.wharf.commit.node;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The time that commits record: this node's wall clock, unless the median of it and the clocks of recently pinged nodes
 * differs from it. Of two middle clocks, the nearer counts, so one wrong peer cannot outvote this node. Thread-safe.
 */
public final class ClusterClock {
    /** Clocks that differ by at most this much agree. It exceeds the delay of a ping whose time is recorded. */
    public static final long TOLERANCE_MICROS = 1_000_000;

    private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofSeconds(30).toNanos();

    private record Sample(long epochMicros, long receivedAtNanos) {}

    private final InstantSource localClock;
    private final Ticker ticker;
    private final long startNanos;
    private final Map<String, Sample> samplesByNode = new ConcurrentHashMap<>();

    public ClusterClock(InstantSource localClock, Ticker ticker) {
        this.localClock = localClock;
        this.ticker = ticker;
        this.startNanos = ticker.read();
    }

    /** Returns the microseconds since 1970. */
    public long readMicros() {
        return correctTime(readLocalMicros());
    }

    /** Returns whether the median replaces this node's wall clock. */
    public boolean isOutvoted() {
        long localMicros = readLocalMicros();
        return correctTime(localMicros) != localMicros;
    }

    private long correctTime(long localMicros) {
        long[] times = listTimes(localMicros);
        long medianMicros = Math.clamp(localMicros, times[(times.length - 1) / 2], times[times.length / 2]);
        return Math.abs(medianMicros - localMicros) <= TOLERANCE_MICROS ? localMicros : medianMicros;
    }

    /** Returns the median, or the earlier of two middle clocks, of which either may be right. */
    public long readEarliestMicros() {
        long[] times = listTimes(readLocalMicros());
        return times[(times.length - 1) / 2];
    }

    /** Returns how long this process has run. */
    public Duration getUptime() {
        return Duration.ofNanos(ticker.read() - startNanos);
    }

    private long[] listTimes(long localMicros) {
        long nowNanos = ticker.read();
        samplesByNode.values().removeIf(sample -> nowNanos - sample.receivedAtNanos() > MAX_SAMPLE_AGE_NANOS);
        return LongStream.concat(
                        LongStream.of(localMicros),
                        samplesByNode.values().stream()
                                .mapToLong(
                                        sample -> sample.epochMicros() + (nowNanos - sample.receivedAtNanos()) / 1000))
                .sorted()
                .toArray();
    }

    /** Returns this node's own wall clock, which it reports to its peers. */
    public long readLocalMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, localClock.instant());
    }

    void recordPeerTime(String nodeId, long epochMicros) {
        samplesByNode.put(nodeId, new Sample(epochMicros, ticker.read()));
    }
}
