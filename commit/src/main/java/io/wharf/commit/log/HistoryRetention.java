package io.wharf.commit.log;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * How long a database keeps its past versions, and what the collector needs in order to enforce that across restarts.
 *
 * @param samples checkpoints in ascending order, at most about {@link #SAMPLE_COUNT} for each retention period
 */
public record HistoryRetention(long seconds, List<Sample> samples) {
    public static final Duration MAX_DURATION = Duration.ofDays(30);
    private static final int SAMPLE_COUNT = 16;

    /** The root named the checkpoint of {@code version} at or before {@code epochMillis}. */
    public record Sample(long version, long epochMillis) {}

    public Duration getDuration() {
        return Duration.ofSeconds(seconds);
    }

    /** Returns the newest checkpoint that is older than the retention, or 0. */
    long findExpiredVersion(Instant now) {
        long cutoffMillis = now.minusSeconds(seconds).toEpochMilli();
        return samples.stream()
                .filter(sample -> sample.epochMillis() <= cutoffMillis)
                .mapToLong(Sample::version)
                .max()
                .orElse(0);
    }

    /** Removes the samples up to {@code floorVersion}, and adds {@code checkpointVersion} if the last sample is old enough. */
    HistoryRetention updateSamples(long floorVersion, long checkpointVersion, Instant now) {
        List<Sample> updated = new ArrayList<>(samples);
        updated.removeIf(sample -> sample.version() <= floorVersion);
        boolean isDue = updated.isEmpty()
                ? checkpointVersion > floorVersion
                : checkpointVersion > updated.getLast().version()
                        && now.toEpochMilli() - updated.getLast().epochMillis()
                                >= getDuration().toMillis() / SAMPLE_COUNT;
        if (isDue) {
            updated.add(new Sample(checkpointVersion, now.toEpochMilli()));
        }
        return new HistoryRetention(seconds, updated);
    }
}
