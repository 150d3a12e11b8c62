package io.wharf.common.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.Queue;

/** How long the last requests of each role have held a permit. The queue's lock guards it. */
final class ServiceTimes {
    private static final int SAMPLE_COUNT = 9;
    private static final int MAX_ROLE_COUNT = 1000;
    private static final long MAX_RECENT_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private record Sample(long durationNanos, long endNanos) {}

    private final LoadingCache<String, Queue<Sample>> samplesByRole = Caffeine.newBuilder()
            .maximumSize(MAX_ROLE_COUNT)
            .executor(Runnable::run)
            .build(_ -> EvictingQueue.create(SAMPLE_COUNT));

    void recordTime(String roleName, long durationNanos, long nowNanos) {
        samplesByRole.get(roleName).add(new Sample(durationNanos, nowNanos));
    }

    /** Returns the duration of the role's last request if that has just ended, and otherwise 0. */
    long getRecentNanos(String roleName, long nowNanos) {
        Sample last = Iterables.getLast(samplesByRole.get(roleName), null);
        return last != null && nowNanos - last.endNanos <= MAX_RECENT_AGE_NANOS ? last.durationNanos : 0;
    }

    /** Returns the lower median, which a few runaway queries do not raise, or 0 without samples. */
    long estimateNanos(String roleName) {
        Queue<Sample> samples = samplesByRole.get(roleName);
        return samples.stream()
                .map(Sample::durationNanos)
                .sorted()
                .skip(Math.max(0, samples.size() - 1) / 2)
                .findFirst()
                .orElse(0L);
    }
}
