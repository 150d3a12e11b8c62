package io.wharf.commit.node;

import com.google.common.base.Ticker;
import com.google.common.collect.Streams;
import io.wharf.commit.log.CommitTime;
import io.wharf.store.ObjectStore;
import io.wharf.store.ObjectStore.ClockReading;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * The time that commits record: this node's wall clock, unless the median of it, the clocks of recently pinged nodes and those of
 * storage differs from it. Of two middle clocks, the nearer counts, so one wrong peer cannot outvote this node. The time is
 * uncertain if two clocks, one of two, or the median of storage contradict it. Thread-safe.
 */
public final class ClusterClock {
    /** Clocks that differ by at most this much agree. It exceeds the delay of a ping whose time is recorded. */
    public static final long TOLERANCE_MICROS = 1_000_000;

    private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofSeconds(30).toNanos();

    private record Sample(ClockReading reading, long receivedAtNanos) {
        /** Returns the time of the sampled clock at {@code nowNanos} that is nearest to {@code localMicros}. */
        long estimateMicros(long localMicros, long nowNanos) {
            long elapsedMicros = (nowNanos - receivedAtNanos) / 1000;
            return Math.clamp(
                    localMicros, reading.earliestMicros() + elapsedMicros, reading.latestMicros() + elapsedMicros);
        }
    }

    /** The samples of the storage servers, and one of this node's clock that was taken with them. */
    private record StorageSamples(List<Sample> servers, Sample local) {}

    private final InstantSource localClock;
    private final Ticker ticker;
    private final long startNanos;
    private final Map<String, Sample> samplesByNode = new ConcurrentHashMap<>();

    private volatile StorageSamples storageSamples;

    public ClusterClock(InstantSource localClock, Ticker ticker) {
        this.localClock = localClock;
        this.ticker = ticker;
        this.startNanos = ticker.read();
        this.storageSamples = new StorageSamples(List.of(), createSample(readLocalMicros()));
    }

    /** Returns the microseconds since 1970. */
    public long readMicros() {
        return readTime().epochMicros();
    }

    public CommitTime readTime() {
        return correctTime(readLocalMicros());
    }

    /** Returns whether the median replaces this node's wall clock. */
    public boolean isOutvoted() {
        return measureErrorMicros() != 0;
    }

    /** Returns how far this node's wall clock is ahead of the median that replaces it, or 0 if none does. */
    public long measureErrorMicros() {
        long localMicros = readLocalMicros();
        return localMicros - correctTime(localMicros).epochMicros();
    }

    /** Reads the clocks of {@code store}. They count until a later call succeeds. */
    public void sampleStorage(ObjectStore store) {
        List<Sample> samples = store.readClocks().stream()
                .map(reading -> new Sample(reading, ticker.read()))
                .toList();
        storageSamples = new StorageSamples(samples, createSample(readLocalMicros()));
    }

    private CommitTime correctTime(long localMicros) {
        long nowNanos = ticker.read();
        StorageSamples storage = storageSamples;
        samplesByNode.values().removeIf(sample -> nowNanos - sample.receivedAtNanos() > MAX_SAMPLE_AGE_NANOS);
        ToLongFunction<Sample> estimator = sample -> sample.estimateMicros(localMicros, nowNanos);
        long[] storageTimes =
                storage.servers().stream().mapToLong(estimator).sorted().toArray();
        long[] times = Streams.concat(
                        LongStream.of(localMicros),
                        LongStream.of(storageTimes),
                        samplesByNode.values().stream().mapToLong(estimator))
                .sorted()
                .toArray();
        long medianMicros = findMedian(times, localMicros);
        long epochMicros = Math.abs(medianMicros - localMicros) <= TOLERANCE_MICROS ? localMicros : medianMicros;

        int outlierCount = times.length > 2 ? 1 : 0;
        LongSummaryStatistics candidates = LongStream.of(times[outlierCount], times[times.length - 1 - outlierCount])
                .summaryStatistics();
        if (storageTimes.length > 0) {
            candidates.accept(findMedian(storageTimes, epochMicros));
            // The monotonic clock stops while the machine is suspended, so after a step of the wall clock all samples
            // may be wrong.
            if (Math.abs(estimator.applyAsLong(storage.local()) - localMicros) > TOLERANCE_MICROS) {
                candidates.accept(localMicros);
            }
        }
        return new CommitTime(
                epochMicros,
                computeUncertainty(epochMicros - candidates.getMin()),
                computeUncertainty(candidates.getMax() - epochMicros));
    }

    private static long findMedian(long[] sortedTimes, long preferredMicros) {
        return Math.clamp(
                preferredMicros, sortedTimes[(sortedTimes.length - 1) / 2], sortedTimes[sortedTimes.length / 2]);
    }

    private static long computeUncertainty(long differenceMicros) {
        return differenceMicros <= TOLERANCE_MICROS ? 0 : differenceMicros + TOLERANCE_MICROS;
    }

    private Sample createSample(long epochMicros) {
        return new Sample(new ClockReading(epochMicros, epochMicros), ticker.read());
    }

    /** Returns how long this process has run. */
    public Duration getUptime() {
        return Duration.ofNanos(ticker.read() - startNanos);
    }

    /** Returns this node's own wall clock, which it reports to its peers. */
    public long readLocalMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, localClock.instant());
    }

    void recordPeerTime(String nodeId, long epochMicros) {
        samplesByNode.put(nodeId, createSample(epochMicros));
    }
}
