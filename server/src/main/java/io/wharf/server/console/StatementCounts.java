package io.wharf.server.console;

import io.wharf.pgwire.StatementMetrics;
import java.util.Collections;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * The statements and refusals of some period.
 *
 * @param cumulativeCounts as {@link StatementMetrics#readCumulativeCounts} returns them
 */
record StatementCounts(List<Long> cumulativeCounts, long refusalCount) {
    static final StatementCounts ZERO =
            new StatementCounts(Collections.nCopies(StatementMetrics.LATENCY_BOUNDS.size() + 1, 0L), 0);

    static StatementCounts readProcessTotals() {
        return new StatementCounts(StatementMetrics.readCumulativeCounts(), StatementMetrics.readRefusalCount());
    }

    StatementCounts addCounts(StatementCounts other) {
        return combineCounts(other, Long::sum);
    }

    StatementCounts subtractCounts(StatementCounts other) {
        return combineCounts(other, (left, right) -> left - right);
    }

    long getStatementCount() {
        return cumulativeCounts.getLast();
    }

    /**
     * Interpolates within the bucket that holds {@code quantile}, as Prometheus' {@code histogram_quantile} does. Beyond
     * the last bound it returns that bound, and without statements NaN.
     */
    double estimateLatencyMillis(double quantile) {
        if (getStatementCount() == 0) {
            return Double.NaN;
        }
        double rank = quantile * getStatementCount();
        double lowerMillis = 0;
        long lowerCount = 0;
        for (int index = 0; index < StatementMetrics.LATENCY_BOUNDS.size(); index++) {
            double upperMillis = StatementMetrics.LATENCY_BOUNDS.get(index).toNanos() / 1e6;
            long upperCount = cumulativeCounts.get(index);
            if (upperCount >= rank) {
                return lowerMillis + (upperMillis - lowerMillis) * (rank - lowerCount) / (upperCount - lowerCount);
            }
            lowerMillis = upperMillis;
            lowerCount = upperCount;
        }
        return lowerMillis;
    }

    private StatementCounts combineCounts(StatementCounts other, LongBinaryOperator operator) {
        return new StatementCounts(
                IntStream.range(0, cumulativeCounts.size())
                        .mapToObj(index ->
                                operator.applyAsLong(cumulativeCounts.get(index), other.cumulativeCounts.get(index)))
                        .toList(),
                operator.applyAsLong(refusalCount, other.refusalCount));
    }
}
