package io.wharf.common;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** A step of a write or a read, whose elapsed times are in the histogram {@code wharf_phase_seconds}. See docs/operations/monitoring.md. */
public enum Phase {
    /** A point write evaluates its rows and reads their targets. */
    POINT_READ,
    /** A point write waits in its node's queue until a batch runs it. */
    POINT_QUEUE,
    /** One run of a batch of point writes. */
    POINT_RUN,
    /** A writer waits for a reservation, and for the version that it names. */
    RESERVATION,
    /** One round of a catch-up, or of a rebase without a conflict. */
    CATCH_UP,
    /** A writer encodes a commit, with its projection deltas. */
    ENCODE,
    /** The round trip of a commit that the owner accepts. */
    COMMIT,
    /** The round trip of a commit that the owner finds stale. */
    STALE_COMMIT,
    /** The owner writes one log entry. */
    LOG_PUT,
    /** One level of page reads from storage, until its slowest reply. */
    PAGE_READ,
    /** One request of a page read, to one storage node. */
    REPLICA_READ;

    @SuppressWarnings("ImmutableEnumChecker") // A metric is global to the process.
    private final Timer timer = Timer.builder("wharf.phase")
            .description("The elapsed time of one step of a write or a read")
            .tag("phase", name().toLowerCase(Locale.ROOT))
            .serviceLevelObjectives(LongStream.of(1, 2, 3, 5, 7, 10, 15, 20, 30, 50, 100, 200, 500, 1000, 5000)
                    .mapToObj(Duration::ofMillis)
                    .toArray(Duration[]::new))
            .register(Metrics.globalRegistry);

    /** Records a step that began at the {@link System#nanoTime} {@code startNanos}, and ends now. */
    public void recordSince(long startNanos) {
        timer.record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
    }

    /** Returns the result of {@code step}, and records its time unless it fails. */
    public <T> T measureStep(Supplier<T> step) {
        long startNanos = System.nanoTime();
        T result = step.get();
        recordSince(startNanos);
        return result;
    }
}
