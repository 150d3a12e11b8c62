package io.wharf.bench.reference;

import io.wharf.bench.shipments.Dataset;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate column of a query.
 *
 * @param term for a sum over cells, what each adds; it is linear in the cell's measures
 * @param computeValue for any other aggregate, its value for a whole window that has rows
 * @param emptyValue the value without rows
 */
record Measure(
        String sql,
        int scale,
        long emptyValue,
        @Nullable Term term,
        @Nullable ToLongFunction<Totals> computeValue) {
    @FunctionalInterface
    interface Term {
        long computeTerm(int group, long rowCount, long chargeCents, long weightGrams);
    }

    static final Measure COUNT = new Measure("count(*)", 0, 0, (_, count, _, _) -> count, null);
    static final Measure CHARGE = createSum("sum(charge)", 2, (_, _, charge, _) -> charge);
    static final Measure WEIGHT = createSum("sum(weight_grams)", 0, (_, _, _, weight) -> weight);

    /** This and {@link #DELIVERED_CHARGE} need cells by status. */
    static final Measure EXCEPTION_COUNT = new Measure(
            "count(*) FILTER (WHERE status = 'exception')",
            0,
            0,
            (status, count, _, _) -> status == ShipmentRow.EXCEPTION ? count : 0,
            null);

    static final Measure DELIVERED_CHARGE = createSum(
            "sum(CASE WHEN status IN ('delivered', 'invoiced') THEN charge ELSE 0.00 END)",
            2,
            (status, _, charge, _) -> status == ShipmentRow.DELIVERED || status == ShipmentRow.INVOICED ? charge : 0);

    static final Measure AVERAGE_WEIGHT =
            new Measure("round(avg(weight_grams), 2)", 2, Dataset.NULL_CODE, null, Measure::computeAverageWeight);

    static final Measure MAX_WEIGHT =
            new Measure("max(weight_grams)", 0, Dataset.NULL_CODE, null, Totals::getMaxWeightGrams);

    /** Needs cells by weight. */
    static final Measure MEDIAN_WEIGHT = new Measure(
            "percentile_disc(0.5) WITHIN GROUP (ORDER BY weight_grams)",
            0,
            Dataset.NULL_CODE,
            null,
            Measure::computeMedianWeight);

    /** Needs cells by destination. */
    static final Measure DESTINATION_COUNT = new Measure(
            "count(DISTINCT destination_id)",
            0,
            0,
            null,
            totals -> sumCells(totals, (_, count, _, _) -> Long.signum(count)));

    private static Measure createSum(String sql, int scale, Term term) {
        return new Measure(sql, scale, Dataset.NULL_CODE, term, null);
    }

    private static long sumCells(Totals totals, Term term) {
        long[] sum = {0};
        totals.visitCells(
                (_, group, count, charge, weight) -> sum[0] += term.computeTerm(group, count, charge, weight));
        return sum[0];
    }

    private static long computeAverageWeight(Totals totals) {
        return BigDecimal.valueOf(sumCells(totals, (_, _, _, weight) -> weight))
                .divide(BigDecimal.valueOf(sumCells(totals, (_, count, _, _) -> count)), 2, RoundingMode.HALF_UP)
                .unscaledValue()
                .longValue();
    }

    /** The rows of a cell have one weight. The exception is the last, which holds the median and a second row in under one window in a million. */
    private static long computeMedianWeight(Totals totals) {
        long[] remainingCount = {Math.ceilDiv(sumCells(totals, (_, count, _, _) -> count), 2)};
        return sumCells(totals, (_, count, _, weight) -> {
            boolean holdsMedian = remainingCount[0] > 0 && remainingCount[0] <= count;
            remainingCount[0] -= count;
            return holdsMedian ? weight / count : 0;
        });
    }
}
