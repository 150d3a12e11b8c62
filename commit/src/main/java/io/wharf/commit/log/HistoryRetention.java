package io.wharf.commit.log;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * How long a database keeps its past versions, and what the collector needs in order to enforce that across restarts.
 *
 * @param clockMillis a clock that collectors advance only by the time that they have measured on a monotonic clock, so
 *     that no wall clock can expire history early
 * @param samples checkpoints in ascending order, at most about {@link #SAMPLE_COUNT} for each retention period
 */
public record HistoryRetention(long seconds, long clockMillis, List<Sample> samples) {
    public static final Duration MAX_DURATION = Duration.ofDays(30);

    private static final int SAMPLE_COUNT = 16;

    /** The root named the checkpoint of {@code version} when {@code clockMillis} reached {@code epochMillis}. */
    public record Sample(long version, long epochMillis) {}

    /** A root without {@code clockMillis} has samples of a wall clock, from the last of which the clock continues. */
    public HistoryRetention {
        clockMillis = samples.isEmpty()
                ? clockMillis
                : Math.max(clockMillis, samples.getLast().epochMillis());
    }

    public Duration getDuration() {
        return Duration.ofSeconds(seconds);
    }

    HistoryRetention advanceClock(Duration elapsed) {
        return new HistoryRetention(seconds, clockMillis + elapsed.toMillis(), samples);
    }

    /** Returns the newest checkpoint that is older than the retention, or 0. */
    long findExpiredVersion() {
        long cutoffMillis = clockMillis - getDuration().toMillis();
        return samples.stream()
                .filter(sample -> sample.epochMillis() <= cutoffMillis)
                .mapToLong(Sample::version)
                .max()
                .orElse(0);
    }

    /** Removes the samples up to {@code floorVersion}, and adds {@code checkpointVersion} if the last sample is old enough. */
    HistoryRetention updateSamples(long floorVersion, long checkpointVersion) {
        List<Sample> updated = new ArrayList<>(samples);
        updated.removeIf(sample -> sample.version() <= floorVersion);
        boolean isDue = updated.isEmpty()
                ? checkpointVersion > floorVersion
                : checkpointVersion > updated.getLast().version()
                        && clockMillis - updated.getLast().epochMillis()
                                >= getDuration().toMillis() / SAMPLE_COUNT;
        if (isDue) {
            updated.add(new Sample(checkpointVersion, clockMillis));
        }
        return new HistoryRetention(seconds, clockMillis, updated);
    }
}
