package io.wharf.sql.function;

import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateForm.Part;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Variance and regression of floating-point values. DuckDB's running mean loses as many bits as the values have in
 * common, so each moment is also computed without the leading bits, and used if all values share those.
 */
final class FloatMoments {
    /** How many leading bits each form of an argument omits. */
    private static final List<Integer> PREFIX_LENGTHS = List.of(0, 18, 36);

    private static final int FORM_COUNT = PREFIX_LENGTHS.size();

    /** The parts for one argument: its minimum, its maximum, the variance of each form, and its largest fraction. */
    private static final int ARGUMENT_PART_COUNT = 3 + FORM_COUNT;

    private static final Part PAIR_COUNT = new Part("count(CASE WHEN {0} IS NOT NULL THEN {1} END)", SqlType.BIGINT);

    /** Splitting a larger value would overflow. */
    private static final double MAX_SPLIT_MAGNITUDE = 1e290;

    /** Population variances and covariance of at least one pair. Each is NaN if one of its inputs is not finite. */
    private record Moments(
            long count, double meanX, double meanY, double varianceX, double varianceY, double covariance) {}

    private FloatMoments() {}

    static List<Part> createVarianceParts() {
        return Stream.concat(
                        Stream.of(AggregateFunctions.COUNT), createArgumentParts("CAST({0} AS DOUBLE)", "%s").stream())
                .toList();
    }

    static @Nullable Double computeVariance(Arguments parts, boolean isSample, boolean takesRoot) {
        long count = getCount(parts);
        if (count <= (isSample ? 1 : 0)) {
            return null;
        }
        double variance = isSample ? getVariance(parts, 1) * count / (count - 1) : getVariance(parts, 1);
        return takesRoot ? Math.sqrt(variance) : variance;
    }

    static void defineRegression(Registry registry) {
        AggregateFunctions.defineNative(
                registry.define("regr_count(float8, float8) -> int8"), PAIR_COUNT.sqlTemplate(), SqlType.BIGINT);
        definePair(registry, "regr_avgx", Moments::meanX);
        definePair(registry, "regr_avgy", Moments::meanY);
        definePair(registry, "regr_sxx", pairs -> pairs.varianceX * pairs.count);
        definePair(registry, "regr_syy", pairs -> pairs.varianceY * pairs.count);
        definePair(registry, "regr_sxy", pairs -> pairs.covariance * pairs.count);
        definePair(registry, "covar_pop", Moments::covariance);
        definePair(
                registry,
                "covar_samp",
                pairs -> pairs.count == 1 ? null : pairs.covariance * pairs.count / (pairs.count - 1));
        definePair(registry, "regr_slope", pairs -> pairs.varianceX == 0 ? null : pairs.covariance / pairs.varianceX);
        definePair(
                registry,
                "regr_intercept",
                pairs -> pairs.varianceX == 0 ? null : pairs.meanY - pairs.meanX * pairs.covariance / pairs.varianceX);
        definePair(
                registry,
                "corr",
                pairs -> pairs.varianceX == 0 || pairs.varianceY == 0
                        ? null
                        : pairs.covariance / Math.sqrt(pairs.varianceX * pairs.varianceY));
        definePair(registry, "regr_r2", pairs -> {
            if (pairs.varianceX == 0) {
                return null;
            }
            return pairs.varianceY == 0 ? 1 : pairs.covariance * pairs.covariance / (pairs.varianceX * pairs.varianceY);
        });
    }

    private static void definePair(Registry registry, String name, Function<Moments, @Nullable Double> computeResult) {
        registry.define(name + "(float8, float8) -> float8")
                .withParts(_ -> createPairParts())
                .withNullArguments()
                .withJava(parts -> getCount(parts) == 0 ? null : computeResult.apply(readMoments(parts)));
    }

    private static List<Part> createPairParts() {
        String x = "{1}";
        String y = "{0}";
        String whereY = "CASE WHEN {0} IS NOT NULL THEN %s END";
        String whereX = "CASE WHEN {1} IS NOT NULL THEN %s END";
        List<Part> parts = new ArrayList<>(List.of(PAIR_COUNT));
        parts.addAll(createArgumentParts(x, whereY));
        parts.addAll(createArgumentParts(y, whereX));
        parts.addAll(List.of(createPart("avg", whereY.formatted(x)), createPart("avg", whereX.formatted(y))));
        for (String formX : listForms(x)) {
            listForms(y).forEach(formY -> parts.add(createPart("covar_pop", formX + ", " + formY)));
        }
        return parts;
    }

    private static Moments readMoments(Arguments parts) {
        int startY = 1 + ARGUMENT_PART_COUNT;
        int meanIndex = startY + ARGUMENT_PART_COUNT;
        double varianceX = getVariance(parts, 1);
        double varianceY = getVariance(parts, startY);
        double covariance = Double.isNaN(varianceX + varianceY)
                ? Double.NaN
                : parts.getDouble(meanIndex + 2 + selectForm(parts, 1) * FORM_COUNT + selectForm(parts, startY));
        return new Moments(
                getCount(parts),
                parts.getDouble(meanIndex),
                parts.getDouble(meanIndex + 1),
                varianceX,
                varianceY,
                hasOnlyIntegers(parts, 1) && hasOnlyIntegers(parts, startY)
                        ? roundMoment(covariance, parts)
                        : covariance);
    }

    private static boolean hasOnlyIntegers(Arguments parts, int start) {
        return parts.getDouble(start + ARGUMENT_PART_COUNT - 1) == 0;
    }

    /** Removes the rounding error from a second moment of integers, whose product with the squared count is an integer. */
    private static double roundMoment(double moment, Arguments parts) {
        double squaredCount = (double) getCount(parts) * (double) getCount(parts);
        double product = moment * squaredCount;
        return Math.ulp(product) < 1 ? Math.round(product) / squaredCount : moment;
    }

    private static long getCount(Arguments parts) {
        return parts.findValue(0) instanceof Long count ? count : 0;
    }

    /** @param guardFormat wraps the argument of each part */
    private static List<Part> createArgumentParts(String value, String guardFormat) {
        return Stream.concat(
                        Stream.of("min", "max").map(name -> createPart(name, guardFormat.formatted(value))),
                        Stream.concat(
                                listForms(value).stream()
                                        .map(form -> createPart("var_pop", guardFormat.formatted(form))),
                                Stream.of(createPart(
                                        "max", guardFormat.formatted("abs(%1$s - trunc(%1$s))".formatted(value))))))
                .toList();
    }

    private static Part createPart(String name, String arguments) {
        return new Part(name + "(" + arguments + ")", SqlType.DOUBLE);
    }

    /** Each form is {@code value} minus its {@link #roundToPrefix}, which is exact. DuckDB rejects values that are not finite. */
    private static List<String> listForms(String value) {
        return PREFIX_LENGTHS.stream()
                .map(length -> length == 0
                        ? "CASE WHEN isfinite(%1$s) THEN %1$s END".formatted(value)
                        : "CASE WHEN abs(%1$s) < %3$s THEN %1$s - (%1$s * %2$s - (%1$s * %2$s - %1$s)) END"
                                .formatted(value, computeSplitFactor(length), MAX_SPLIT_MAGNITUDE))
                .toList();
    }

    private static long computeSplitFactor(int prefixLength) {
        return (1L << (Double.PRECISION - prefixLength)) + 1;
    }

    /** Rounds {@code value} to {@code prefixLength} significant bits, by Veltkamp's splitting. */
    private static double roundToPrefix(double value, int prefixLength) {
        double product = value * computeSplitFactor(prefixLength);
        return product - (product - value);
    }

    /** {@code start} is the index of the argument's first part. */
    private static double getVariance(Arguments parts, int start) {
        if (!Double.isFinite(parts.getDouble(start)) || !Double.isFinite(parts.getDouble(start + 1))) {
            return Double.NaN;
        }
        double variance =
                ArithmeticOperators.checkFloat(parts.getDouble(start + 2 + selectForm(parts, start)), false, true);
        return hasOnlyIntegers(parts, start) ? roundMoment(variance, parts) : variance;
    }

    /** Returns the index of the longest prefix that the minimum and the maximum of an argument share. */
    private static int selectForm(Arguments parts, int start) {
        double min = parts.getDouble(start);
        double max = parts.getDouble(start + 1);
        int index = Math.max(-min, max) < MAX_SPLIT_MAGNITUDE ? FORM_COUNT - 1 : 0;
        while (index > 0
                && roundToPrefix(min, PREFIX_LENGTHS.get(index)) != roundToPrefix(max, PREFIX_LENGTHS.get(index))) {
            index--;
        }
        return index;
    }
}
