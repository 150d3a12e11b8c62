package io.wharf.pgwire;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.Timer;
import io.wharf.common.SqlState;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** The latency of this process's statements and the errors that it sent, as meters of the global registry. */
public final class StatementMetrics {
    /** The upper bounds of the latency histogram's buckets. One more bucket holds all longer statements. */
    public static final List<Duration> LATENCY_BOUNDS = LongStream.of(
                    100,
                    200,
                    500,
                    1_000,
                    2_000,
                    5_000,
                    10_000,
                    20_000,
                    50_000,
                    100_000,
                    200_000,
                    500_000,
                    1_000_000,
                    3_000_000,
                    10_000_000,
                    60_000_000)
            .mapToObj(micros -> Duration.of(micros, ChronoUnit.MICROS))
            .toList();

    private static final Set<SqlState> REFUSAL_STATES =
            EnumSet.of(SqlState.INSUFFICIENT_RESOURCES, SqlState.TOO_MANY_CONNECTIONS, SqlState.CANNOT_CONNECT_NOW);
    private static final Timer STATEMENT_TIMER = Timer.builder("wharf.statements")
            .serviceLevelObjectives(LATENCY_BOUNDS.toArray(Duration[]::new))
            .register(Metrics.globalRegistry);
    private static final Counter REFUSAL_COUNTER = Metrics.counter("wharf.refusals");

    private StatementMetrics() {}

    static void recordStatement(long durationNanos) {
        STATEMENT_TIMER.record(durationNanos, TimeUnit.NANOSECONDS);
    }

    static void recordError(SqlState sqlState) {
        Metrics.counter("wharf.errors", "sqlstate", sqlState.getCode()).increment();
        if (REFUSAL_STATES.contains(sqlState)) {
            REFUSAL_COUNTER.increment();
        }
    }

    /**
     * Returns how many statements have taken at most each of {@link #LATENCY_BOUNDS}, followed by the count of all. The
     * global registry must contain a registry whose histograms never reset, such as Prometheus'.
     */
    public static List<Long> readCumulativeCounts() {
        // The total is read last, so that it is never below a bucket's count.
        List<Long> counts = Arrays.stream(STATEMENT_TIMER.takeSnapshot().histogramCounts())
                .map(bucket -> (long) bucket.count())
                .collect(Collectors.toCollection(ArrayList::new));
        counts.add(STATEMENT_TIMER.count());
        return counts;
    }

    /** Returns the number of errors that told a client to retry later. */
    public static long readRefusalCount() {
        return (long) REFUSAL_COUNTER.count();
    }
}
