package io.wharf.sql.function;

import io.wharf.data.FloatAggregate;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Variance and regression of floating-point values, by the method of Youngs and Cramer. The operations have PostgreSQL's
 * order, so the same rows in the same order give the same bits.
 */
final class FloatMoments implements FloatAggregate {
    // Indexes in the state. SQUARES and PRODUCTS are sums over the deviations from the means.
    private static final int COUNT = 0;
    private static final int SUM_X = 1;
    private static final int SQUARES_X = 2;
    private static final int SUM_Y = 3;
    private static final int SQUARES_Y = 4;
    private static final int PRODUCTS = 5;

    /** The state of at least one row. With one argument, the components after {@code sxx} are 0. */
    private record Sums(double count, double sx, double sxx, double sy, double syy, double sxy) {}

    private final boolean takesPairs;
    private final Function<Sums, @Nullable Double> finisher;

    private FloatMoments(boolean takesPairs, Function<Sums, @Nullable Double> finisher) {
        this.takesPairs = takesPairs;
        this.finisher = finisher;
    }

    /** Returns the aggregates by SQL name. */
    static Map<String, FloatAggregate> createAggregates() {
        Function<Sums, @Nullable Double> variance = sums -> sums.count == 1 ? null : sums.sxx / (sums.count - 1);
        Function<Sums, @Nullable Double> deviation =
                sums -> sums.count == 1 ? null : Math.sqrt(sums.sxx / (sums.count - 1));
        return Map.ofEntries(
                createUnary("var_samp", variance),
                createUnary("variance", variance),
                createUnary("var_pop", sums -> sums.sxx / sums.count),
                createUnary("stddev_samp", deviation),
                createUnary("stddev", deviation),
                createUnary("stddev_pop", sums -> Math.sqrt(sums.sxx / sums.count)),
                createBinary("regr_avgx", sums -> sums.sx / sums.count),
                createBinary("regr_avgy", sums -> sums.sy / sums.count),
                createBinary("regr_sxx", Sums::sxx),
                createBinary("regr_syy", Sums::syy),
                createBinary("regr_sxy", Sums::sxy),
                createBinary("covar_pop", sums -> sums.sxy / sums.count),
                createBinary("covar_samp", sums -> sums.count == 1 ? null : sums.sxy / (sums.count - 1)),
                createBinary("regr_slope", sums -> sums.sxx == 0 ? null : sums.sxy / sums.sxx),
                createBinary(
                        "regr_intercept",
                        sums -> sums.sxx == 0 ? null : (sums.sy - sums.sx * sums.sxy / sums.sxx) / sums.count),
                createBinary(
                        "corr",
                        sums -> sums.sxx == 0 || sums.syy == 0 ? null : sums.sxy / Math.sqrt(sums.sxx * sums.syy)),
                createBinary("regr_r2", sums -> {
                    if (sums.sxx == 0) {
                        return null;
                    }
                    return sums.syy == 0 ? 1 : sums.sxy * sums.sxy / (sums.sxx * sums.syy);
                }));
    }

    private static Map.Entry<String, FloatAggregate> createUnary(
            String name, Function<Sums, @Nullable Double> finisher) {
        return Map.entry(name, new FloatMoments(false, finisher));
    }

    private static Map.Entry<String, FloatAggregate> createBinary(
            String name, Function<Sums, @Nullable Double> finisher) {
        return Map.entry(name, new FloatMoments(true, finisher));
    }

    @Override
    public int getArgumentCount() {
        return takesPairs ? 2 : 1;
    }

    @Override
    public int getStateLength() {
        return (takesPairs ? PRODUCTS : SQUARES_X) + 1;
    }

    /** The arguments of a pair are y, then x. */
    @Override
    public void addRow(double[] states, int offset, double first, double second) {
        double count = ++states[offset + COUNT];
        // The deviations of the first row are 0 or NaN, so any positive divisor is correct for it.
        double divisor = count == 1 ? 1 : count * (count - 1);
        double deviationX = addToSum(states, offset + SUM_X, takesPairs ? second : first, count);
        if (!takesPairs) {
            addToMoment(states, offset + SQUARES_X, deviationX * deviationX / divisor);
            return;
        }
        double deviationY = addToSum(states, offset + SUM_Y, first, count);
        double weight = 1 / divisor;
        addToMoment(states, offset + SQUARES_X, deviationX * deviationX * weight);
        addToMoment(states, offset + SQUARES_Y, deviationY * deviationY * weight);
        addToMoment(states, offset + PRODUCTS, deviationX * deviationY * weight);
    }

    /** Returns {@code count} times the deviation of {@code value} from the new mean, or NaN if an input was not finite. */
    private static double addToSum(double[] states, int index, double value, double count) {
        double sum = FloatSum.addChecked(states[index], value);
        states[index] = sum;
        return Double.isFinite(sum) ? value * count - sum : Double.NaN;
    }

    /** An input that is not finite makes {@code term} NaN, so an infinite moment is an overflow. */
    private static void addToMoment(double[] states, int index, double term) {
        states[index] = ArithmeticOperators.checkFloat(states[index] + term, false, true);
    }

    @Override
    public void mergeState(double[] target, double[] source) {
        if (target[COUNT] == 0) {
            System.arraycopy(source, 0, target, 0, getStateLength());
        } else if (source[COUNT] > 0) {
            double countProduct = target[COUNT] * source[COUNT];
            double count = target[COUNT] + source[COUNT];
            double differenceX = mergeSum(target, source, SUM_X);
            addToMoment(target, SQUARES_X, source[SQUARES_X] + countProduct * differenceX * differenceX / count);
            if (takesPairs) {
                double differenceY = mergeSum(target, source, SUM_Y);
                addToMoment(target, SQUARES_Y, source[SQUARES_Y] + countProduct * differenceY * differenceY / count);
                addToMoment(target, PRODUCTS, source[PRODUCTS] + countProduct * differenceX * differenceY / count);
            }
            target[COUNT] = count;
        }
    }

    /** Returns the difference of the two previous means, or NaN if an input was not finite. */
    private static double mergeSum(double[] target, double[] source, int index) {
        double difference = target[index] / target[COUNT] - source[index] / source[COUNT];
        target[index] = FloatSum.addChecked(target[index], source[index]);
        return Double.isFinite(target[index]) ? difference : Double.NaN;
    }

    @Override
    public @Nullable Double computeResult(double[] states, int offset) {
        return states[offset + COUNT] == 0
                ? null
                : finisher.apply(new Sums(
                        states[offset + COUNT],
                        states[offset + SUM_X],
                        states[offset + SQUARES_X],
                        takesPairs ? states[offset + SUM_Y] : 0,
                        takesPairs ? states[offset + SQUARES_Y] : 0,
                        takesPairs ? states[offset + PRODUCTS] : 0));
    }
}
