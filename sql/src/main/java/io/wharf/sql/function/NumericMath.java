package io.wharf.sql.function;

import ch.obermuhlner.math.big.BigDecimalMath;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** Roots, logarithms and powers of numerics. As in PostgreSQL, a result has at least 16 significant digits. */
final class NumericMath {
    private static final int MIN_SIGNIFICANT_DIGITS = 16;
    private static final int MAX_SCALE = 1000;
    private static final int MAX_INTEGER_DIGITS = 2600;
    private static final int GUARD_DIGITS = 12;
    private static final double LOG10_OF_E = 1 / Math.log(10);

    private NumericMath() {}

    static double checkRadicand(double value) {
        if (value < 0) {
            throw new WharfException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "cannot take square root of a negative number");
        }
        return value;
    }

    static double checkLogarithmArgument(double value) {
        if (value <= 0) {
            throw new WharfException(
                    SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
                    "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
        }
        return value;
    }

    static void checkPowerArguments(double base, double exponent, boolean isIntegerExponent) {
        if (base == 0 && exponent < 0) {
            throw new WharfException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, "zero raised to a negative power is undefined");
        }
        if (base < 0 && !isIntegerExponent) {
            throw new WharfException(
                    SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION,
                    "a negative number raised to a non-integer power yields a complex result");
        }
    }

    static BigDecimal computeSquareRoot(BigDecimal value) {
        checkRadicand(value.signum());
        return computeSquareRoot(value, selectScale(2 * Numerics.computeWeight(value) + 1, value.scale()));
    }

    static BigDecimal computeSquareRoot(BigDecimal value, int scale) {
        // A truncated root with one more digit rounds as the exact root does.
        return new BigDecimal(
                        value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt(), scale + 1)
                .setScale(scale, RoundingMode.HALF_UP);
    }

    static BigDecimal computeExponential(BigDecimal value) {
        double magnitude = value.doubleValue() * LOG10_OF_E;
        return roundResult(
                context -> BigDecimalMath.exp(value, context), magnitude, selectScale((int) magnitude, value.scale()));
    }

    static BigDecimal computeNaturalLogarithm(BigDecimal value) {
        int magnitude = estimateLogarithmMagnitude(value);
        return roundResult(
                context -> approximateLogarithm(value, context), magnitude, selectScale(magnitude, value.scale()));
    }

    static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
        int magnitude = estimateLogarithmMagnitude(value) - estimateLogarithmMagnitude(base);
        return roundResult(
                context -> approximateLogarithm(value, context)
                        .divide(ArithmeticOperators.checkDivisor(approximateLogarithm(base, context)), context),
                magnitude,
                selectScale(magnitude, Math.max(base.scale(), value.scale())));
    }

    static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
        boolean isIntegerExponent = exponent.stripTrailingZeros().scale() <= 0;
        checkPowerArguments(base.signum(), exponent.signum(), isIntegerExponent);
        if (base.signum() == 0 && !isIntegerExponent) {
            return BigDecimal.ZERO.setScale(MIN_SIGNIFICANT_DIGITS);
        }
        double magnitude = base.signum() == 0 ? 0 : exponent.doubleValue() * estimateLog10(base.abs());
        int scale = selectScale((int) magnitude, Math.max(base.scale(), exponent.scale()));
        return roundResult(
                context -> isIntegerExponent
                        ? BigDecimalMath.pow(base, exponent.longValueExact(), context)
                        : BigDecimalMath.exp(approximateLogarithm(base, context).multiply(exponent), context),
                magnitude,
                scale);
    }

    /** The library's logarithm loses digits for some arguments, so Newton's iteration on the exponential refines it. */
    private static BigDecimal approximateLogarithm(BigDecimal value, MathContext context) {
        BigDecimal logarithm = BigDecimalMath.log(value, context);
        int scale = context.getPrecision() + Math.max(0, logarithm.scale() - logarithm.precision());
        MathContext stepContext = new MathContext(scale + GUARD_DIGITS);
        BigDecimal step;
        do {
            step = value.divide(BigDecimalMath.exp(logarithm, stepContext), stepContext)
                    .subtract(BigDecimal.ONE);
            logarithm = logarithm.add(step);
        } while (step.abs().compareTo(BigDecimal.valueOf(1, scale / 2)) > 0);
        return logarithm.round(context);
    }

    /** Returns the approximate decimal exponent of the natural logarithm of {@code value}. */
    private static int estimateLogarithmMagnitude(BigDecimal value) {
        checkLogarithmArgument(value.signum());
        BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
        if (distance.compareTo(new BigDecimal("0.1")) <= 0) {
            return distance.signum() == 0 ? 0 : distance.precision() - distance.scale() - 1;
        }
        return (int) Math.log10(Math.abs(estimateLog10(value) / LOG10_OF_E));
    }

    private static double estimateLog10(BigDecimal value) {
        int exponent = value.precision() - value.scale() - 1;
        return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
    }

    private static int selectScale(int magnitude, int argumentScale) {
        return Math.clamp(Math.max((long) MIN_SIGNIFICANT_DIGITS - magnitude, argumentScale), 0, MAX_SCALE);
    }

    /** Runs {@code computation} with enough digits for a result near 10 to the {@code magnitude} at {@code scale}. */
    private static BigDecimal roundResult(Function<MathContext, BigDecimal> computation, double magnitude, int scale) {
        if (magnitude > MAX_INTEGER_DIGITS) {
            throw Results.createOverflow(SqlType.NUMERIC);
        }
        BigDecimal result = magnitude < -scale - GUARD_DIGITS
                ? BigDecimal.ZERO
                : computation.apply(new MathContext(Math.max(1, (int) magnitude + scale) + GUARD_DIGITS));
        return result.setScale(scale, RoundingMode.HALF_UP);
    }
}
