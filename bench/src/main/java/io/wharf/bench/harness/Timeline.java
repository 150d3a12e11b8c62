package io.wharf.bench.harness;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** The named phases of a run. A request belongs to the phase in which it was scheduled. Thread-safe. */
public final class Timeline {
    /** The phase of times that are not reported, such as the warm-up. */
    public static final String UNMEASURED = "";

    private final ConcurrentSkipListMap<Long, String> phases =
            new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, UNMEASURED));

    public void startPhase(String phase) {
        phases.put(Clock.getNanos(), phase);
    }

    /** Starts {@code phase}, and returns after {@code duration}. */
    public void runPhase(String phase, Duration duration) {
        startPhase(phase);
        Clock.sleep(duration);
    }

    String getPhase(long time) {
        return Objects.requireNonNull(phases.floorEntry(time)).getValue();
    }

    /** Returns the duration of a phase that has ended. */
    double getSeconds(String phase) {
        return phases.entrySet().stream()
                .filter(entry -> entry.getValue().equals(phase))
                .mapToDouble(entry -> (Objects.requireNonNullElseGet(phases.higherKey(entry.getKey()), Clock::getNanos)
                                - entry.getKey())
                        / 1e9)
                .sum();
    }
}
