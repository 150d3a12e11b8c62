package io.wharf.server.console;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Metrics;
import io.wharf.pgwire.StatementMetrics;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * The statements and errors of some period.
 *
 * @param cumulativeCounts as {@link StatementMetrics#readCumulativeCounts} returns them
 * @param errorCount includes {@code refusalCount}
 * @param maxLatencyMillis the maximum latency of the 2 to 3 minutes before the end of the period
 */
record StatementCounts(List<Long> cumulativeCounts, long refusalCount, long errorCount, double maxLatencyMillis) {
    static final StatementCounts ZERO =
            new StatementCounts(Collections.nCopies(StatementMetrics.LATENCY_BOUNDS.size() + 1, 0L), 0, 0, 0);

    static StatementCounts readProcessTotals() {
        return new StatementCounts(
                StatementMetrics.readCumulativeCounts(),
                StatementMetrics.readRefusalCount(),
                (long) Metrics.globalRegistry.find("wharf.errors").counters().stream()
                        .mapToDouble(Counter::count)
                        .sum(),
                Metrics.globalRegistry.get("wharf.statements").timer().max(TimeUnit.MILLISECONDS));
    }

    StatementCounts addCounts(StatementCounts other) {
        return combineCounts(other, Long::sum, Math.max(maxLatencyMillis, other.maxLatencyMillis));
    }

    StatementCounts subtractCounts(StatementCounts other) {
        return combineCounts(other, (left, right) -> left - right, maxLatencyMillis);
    }

    long getStatementCount() {
        return cumulativeCounts.getLast();
    }

    /**
     * Interpolates within the bucket that holds {@code quantile}, as Prometheus' {@code histogram_quantile} does, except
     * that {@code maxLatencyMillis} ends the bucket that contains it. Without statements it returns NaN.
     */
    double estimateLatencyMillis(double quantile) {
        if (getStatementCount() == 0) {
            return Double.NaN;
        }
        double rank = Math.ceil(quantile * getStatementCount());
        double lowerMillis = 0;
        long lowerCount = 0;
        for (int index = 0; index < cumulativeCounts.size(); index++) {
            double upperMillis = index < StatementMetrics.LATENCY_BOUNDS.size()
                    ? StatementMetrics.LATENCY_BOUNDS.get(index).toNanos() / 1e6
                    : Double.POSITIVE_INFINITY;
            long upperCount = cumulativeCounts.get(index);
            if (upperCount >= rank) {
                return lowerMillis
                        + (Math.clamp(maxLatencyMillis, lowerMillis, upperMillis) - lowerMillis)
                                * (rank - lowerCount)
                                / (upperCount - lowerCount);
            }
            lowerMillis = upperMillis;
            lowerCount = upperCount;
        }
        return lowerMillis;
    }

    private StatementCounts combineCounts(
            StatementCounts other, LongBinaryOperator operator, double combinedMaxMillis) {
        return new StatementCounts(
                IntStream.range(0, cumulativeCounts.size())
                        .mapToObj(index ->
                                operator.applyAsLong(cumulativeCounts.get(index), other.cumulativeCounts.get(index)))
                        .toList(),
                operator.applyAsLong(refusalCount, other.refusalCount),
                operator.applyAsLong(errorCount, other.errorCount),
                combinedMaxMillis);
    }
}
