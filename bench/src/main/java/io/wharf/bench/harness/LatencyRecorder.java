package io.wharf.bench.harness;

import com.google.common.util.concurrent.AtomicLongMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/**
 * The latencies of one group's requests, by phase, shape and second. A request that was refused at least once or that
 * failed is a miss: it is counted, and its latency is recorded as at least the limit. Thread-safe.
 */
public final class LatencyRecorder {
    /** The p99 latency that Wharf promises not to exceed. */
    public static final Duration LATENCY_LIMIT = Duration.ofMillis(200);

    private static final int WINDOW_SECONDS = 10;

    /** Latencies in microseconds. */
    private static final class Sample {
        final Histogram histogram = new Histogram(2);
        long missCount;

        synchronized void addLatency(long microseconds, boolean missed) {
            histogram.recordValue(microseconds);
            missCount += missed ? 1 : 0;
        }

        void addSample(Sample other) {
            histogram.add(other.histogram);
            missCount += other.missCount;
        }

        Summary summarizeSample(double seconds) {
            return new Summary(
                    histogram.getTotalCount(),
                    seconds == 0 ? 0 : histogram.getTotalCount() / seconds,
                    histogram.getValueAtPercentile(50) / 1e3,
                    histogram.getValueAtPercentile(99) / 1e3,
                    histogram.getMaxValue() / 1e3,
                    missCount);
        }
    }

    private record Key(String phase, String shape) {}

    private record Second(String phase, long index) {}

    /** The figures of a set of requests. */
    public record Summary(
            long requestCount,
            double requestsPerSecond,
            double p50Millis,
            double p99Millis,
            double maxMillis,
            long missCount) {}

    /** The p99 of the requests that were scheduled in a window, and the rate of those that succeeded in it. */
    public record Window(long startSecond, double p99Millis, long responsesPerSecond) {}

    private final Timeline timeline;
    private final Findings findings;
    private final String groupName;
    private final Map<Key, Sample> samples = new ConcurrentHashMap<>();
    private final Map<Second, Sample> secondSamples = new ConcurrentHashMap<>();
    private final AtomicLongMap<Long> responseCounts = AtomicLongMap.create();
    private volatile boolean stopped;

    public LatencyRecorder(String groupName, Timeline timeline, Findings findings) {
        this.groupName = groupName;
        this.timeline = timeline;
        this.findings = findings;
    }

    public String getGroupName() {
        return groupName;
    }

    void recordResponse(String shape, long scheduledTime, boolean missed) {
        recordLatency(shape, scheduledTime, missed);
        responseCounts.incrementAndGet(Clock.getSeconds());
    }

    private void recordLatency(String shape, long scheduledTime, boolean missed) {
        long latency = Math.max(Clock.getNanos() - scheduledTime, missed ? LATENCY_LIMIT.toNanos() : 0);
        String phase = timeline.getPhase(scheduledTime);
        if (!stopped) {
            Second second = new Second(phase, TimeUnit.NANOSECONDS.toSeconds(scheduledTime));
            samples.computeIfAbsent(new Key(phase, shape), _ -> new Sample()).addLatency(latency / 1000, missed);
            secondSamples.computeIfAbsent(second, _ -> new Sample()).addLatency(latency / 1000, missed);
        }
    }

    void recordFailure(String shape, long scheduledTime, String message) {
        if (!stopped) {
            findings.reportFailure(groupName, (shape + " " + message).strip());
            recordLatency(shape, scheduledTime, true);
        }
    }

    void stopRecording() {
        stopped = true;
    }

    /** Summarizes the requests of {@code phases}. Like the other queries, it requires that the load has stopped. */
    public Summary summarizePhases(List<String> phases) {
        return summarizeSamples(phases, _ -> true);
    }

    /** Adds a row to the report's latency table for each of {@code phases} that has requests. */
    public void reportPhases(Report report, List<String> phases) {
        for (String phase : phases) {
            Summary summary = summarizePhases(List.of(phase));
            if (summary.requestCount() > 0) {
                report.addRow("latency", groupName + ", " + phase, summary);
            }
        }
    }

    public Map<String, Summary> summarizeShapes(List<String> phases) {
        Map<String, Summary> summaries = new TreeMap<>();
        for (Key sampleKey : samples.keySet()) {
            if (!sampleKey.shape().isEmpty() && !sampleKey.phase().equals(Timeline.UNMEASURED)) {
                summaries.computeIfAbsent(
                        sampleKey.shape(),
                        shape -> summarizeSamples(phases, key -> key.shape().equals(shape)));
            }
        }
        return summaries;
    }

    /** Returns the highest p99 of any 10 consecutive seconds of {@code phases}, or of all of them if they are shorter. */
    public double findWorstWindowMillis(List<String> phases) {
        NavigableMap<Long, Sample> seconds = mergeSeconds(phases::contains);
        long worstMicros = 0;
        for (long start : seconds.keySet()) {
            if (start == seconds.firstKey() || start + WINDOW_SECONDS - 1 <= seconds.lastKey()) {
                worstMicros = Math.max(worstMicros, computeWindowP99Micros(seconds, start));
            }
        }
        return worstMicros / 1e3;
    }

    /** Returns each whole window of 10 s between two seconds of {@link Clock}, whatever their phases are. */
    public List<Window> listWindows(long startSecond, long endSecond) {
        NavigableMap<Long, Sample> seconds = mergeSeconds(_ -> true);
        List<Window> windows = new ArrayList<>();
        for (long start = startSecond; start + WINDOW_SECONDS <= endSecond; start += WINDOW_SECONDS) {
            long responseCount = LongStream.range(start, start + WINDOW_SECONDS)
                    .map(responseCounts::get)
                    .sum();
            windows.add(
                    new Window(start, computeWindowP99Micros(seconds, start) / 1e3, responseCount / WINDOW_SECONDS));
        }
        return windows;
    }

    private static long computeWindowP99Micros(NavigableMap<Long, Sample> seconds, long start) {
        Sample window = new Sample();
        seconds.subMap(start, start + WINDOW_SECONDS).values().forEach(window::addSample);
        return window.histogram.getValueAtPercentile(99);
    }

    private NavigableMap<Long, Sample> mergeSeconds(Predicate<String> phaseFilter) {
        NavigableMap<Long, Sample> seconds = new TreeMap<>();
        secondSamples.forEach((second, sample) -> {
            if (phaseFilter.test(second.phase())) {
                seconds.computeIfAbsent(second.index(), _ -> new Sample()).addSample(sample);
            }
        });
        return seconds;
    }

    private Summary summarizeSamples(List<String> phases, Predicate<Key> filter) {
        Sample total = new Sample();
        samples.forEach((key, sample) -> {
            if (phases.contains(key.phase()) && filter.test(key)) {
                total.addSample(sample);
            }
        });
        return total.summarizeSample(
                phases.stream().mapToDouble(timeline::getSeconds).sum());
    }
}
