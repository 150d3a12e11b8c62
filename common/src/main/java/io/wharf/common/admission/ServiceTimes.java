package io.wharf.common.admission;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.collect.EvictingQueue;
import java.util.Queue;

/** How long the last requests of each role have held a permit. The queue's lock guards it. */
final class ServiceTimes {
    private static final int SAMPLE_COUNT = 9;
    private static final int MAX_ROLE_COUNT = 1000;

    private final LoadingCache<String, Queue<Long>> samplesByRole = Caffeine.newBuilder()
            .maximumSize(MAX_ROLE_COUNT)
            .executor(Runnable::run)
            .build(_ -> EvictingQueue.create(SAMPLE_COUNT));

    void recordTime(String roleName, long nanos) {
        samplesByRole.get(roleName).add(nanos);
    }

    /** Returns the lower median, which a few runaway queries do not raise, or 0 without samples. */
    long estimateNanos(String roleName) {
        Queue<Long> samples = samplesByRole.get(roleName);
        return samples.stream()
                .sorted()
                .skip(Math.max(0, samples.size() - 1) / 2)
                .findFirst()
                .orElse(0L);
    }
}
