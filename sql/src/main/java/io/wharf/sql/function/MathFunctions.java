package io.wharf.sql.function;

import com.google.common.math.BigIntegerMath;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** The mathematical functions. {@link NumericMath} computes the transcendental ones on numerics. */
final class MathFunctions {
    private static final int MAX_ROUNDING_SCALE = 16_383;
    private static final int MAX_FACTORIAL_ARGUMENT = 32_177;
    private static final DoubleUnaryOperator LOG = CMathLibrary.linkUnaryFunction("log");
    private static final DoubleUnaryOperator LOG10 = CMathLibrary.linkUnaryFunction("log10");
    private static final DoubleUnaryOperator EXP = CMathLibrary.linkUnaryFunction("exp");
    private static final DoubleBinaryOperator POW = CMathLibrary.linkBinaryFunction("pow");

    private MathFunctions() {}

    static void defineAll(Registry registry) {
        defineSigns(registry);
        defineRounding(registry);
        definePowers(registry);
        defineTrigonometry(registry);
        registry.define("gcd(T, T) -> T for T in int4, int8")
                .withJava(call -> computeGcd(call.getLong(0), call.getLong(1)));
        registry.define("lcm(T, T) -> T for T in int4, int8")
                .withJava(call -> call.getLong(0) == 0 || call.getLong(1) == 0
                        ? 0L
                        : Math.absExact(Math.multiplyExact(
                                call.getLong(0) / computeGcd(call.getLong(0), call.getLong(1)), call.getLong(1))));
        registry.define("gcd(numeric, numeric) -> numeric")
                .withJava(call -> computeGcd(call.getDecimal(0), call.getDecimal(1)));
        registry.define("lcm(numeric, numeric) -> numeric").withJava(call -> {
            BigDecimal gcd = computeGcd(call.getDecimal(0), call.getDecimal(1));
            return gcd.signum() == 0
                    ? gcd
                    : call.getDecimal(0)
                            .divide(gcd, 0, RoundingMode.UNNECESSARY)
                            .multiply(call.getDecimal(1))
                            .abs()
                            .setScale(gcd.scale(), RoundingMode.UNNECESSARY);
        });
        registry.define("div(numeric, numeric) -> numeric")
                .withFailureRule(FailureRule.DIVISION)
                .withJava(call -> call.getDecimal(0)
                        .divide(ArithmeticOperators.checkDivisor(call.getDecimal(1)), 0, RoundingMode.DOWN));
        registry.define("factorial(int8) -> numeric").withJava(call -> computeFactorial(call.getLong(0)));
        registry.define("scale(numeric) -> int4")
                .withJava(call -> call.getDecimal(0).scale());
        registry.define("min_scale(numeric) -> int4")
                .withJava(call ->
                        Math.max(0, call.getDecimal(0).stripTrailingZeros().scale()));
        registry.define("trim_scale(numeric) -> numeric")
                .withJava(call -> call.getDecimal(0).stripTrailingZeros());
        registry.define("width_bucket(T, T, T, int4) -> int4 for T in numeric, float8")
                .withJava(MathFunctions::computeBucket);
        registry.define("width_bucket(anyelement, anyarray) -> int4").withJava(MathFunctions::searchBucket);
        registry.define("random() -> float8")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withVolatility(Volatility.VOLATILE)
                .withSql("random()")
                .withJava(_ -> ThreadLocalRandom.current().nextDouble());
        registry.define("random(T, T) -> T for T in int4, int8")
                .withVolatility(Volatility.VOLATILE)
                .withJava(MathFunctions::drawInteger);
    }

    private static void defineSigns(Registry registry) {
        registry.define("abs, @(T) -> T for T in int2, int4, int8")
                .withSql("abs({0})")
                .withJava(call -> Math.absExact(call.getLong(0)));
        registry.define("abs, @(T) -> T for T in float4, float8")
                .withSql("abs({0})")
                .withJava(call -> Math.abs(call.getDouble(0)));
        registry.define("abs, @(numeric) -> numeric")
                .withResultType(site -> site.getType(0))
                .withSql("abs({0})")
                .withJava(call -> call.getDecimal(0).abs());
        registry.define("sign(numeric) -> numeric")
                .withResultType(_ -> SqlType.createNumeric(1, 0))
                .withSql("sign({0})")
                .withJava(call -> BigDecimal.valueOf(call.getDecimal(0).signum()));
        defineFloat(registry, "sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0)
                .withSql("sign({0})");
    }

    private static void defineRounding(Registry registry) {
        defineFloat(registry, "round", Math::rint).withSql("round_even({0}, 0)");
        defineFloat(registry, "floor", Math::floor).withSql("floor({0})");
        defineFloat(registry, "ceil, ceiling", Math::ceil).withSql("ceil({0})");
        defineFloat(registry, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value))
                .withSql("trunc({0})");
        defineNumericRounding(registry, "floor(numeric)", RoundingMode.FLOOR).withSql("floor({0})");
        defineNumericRounding(registry, "ceil, ceiling(numeric)", RoundingMode.CEILING)
                .withSql("ceil({0})");
        defineNumericRounding(registry, "trunc(numeric, int4?)", RoundingMode.DOWN)
                .withSqlRule(site -> site.argumentTypes().size() == 1 ? "trunc({0})" : null);
        // The cast to the result type rounds half away from zero.
        defineNumericRounding(registry, "round(numeric, int4?)", RoundingMode.HALF_UP)
                .withSqlRule(site -> findScale(site).orElse(-1) >= 0 ? "{0}" : null);
    }

    private static Definition defineNumericRounding(Registry registry, String signature, RoundingMode mode) {
        return registry.define(signature + " -> numeric")
                .withResultType(site -> findScale(site).isPresent()
                        ? NumericTypes.deriveRoundedType(
                                site.getType(0), findScale(site).getAsLong())
                        : SqlType.NUMERIC)
                .withJava(call -> call.getDecimal(0)
                        .setScale(Math.clamp(call.getInt(1, 0), -MAX_ROUNDING_SCALE, MAX_ROUNDING_SCALE), mode));
    }

    private static OptionalLong findScale(CallSite site) {
        Long scale = site.argumentTypes().size() == 1 ? Long.valueOf(0) : site.findLong(1);
        return scale == null ? OptionalLong.empty() : OptionalLong.of(scale);
    }

    private static void definePowers(Registry registry) {
        defineFloat(registry, "sqrt, |/", value -> Math.sqrt(NumericMath.checkRadicand(value)))
                .withFailureRule(FailureRule.PARTIAL)
                .withSql("sqrt({0})");
        defineFloat(registry, "cbrt, ||/", CMathLibrary.linkUnaryFunction("cbrt"))
                .withSql("cbrt({0})");
        defineFloat(registry, "ln", value -> LOG.applyAsDouble(NumericMath.checkLogarithmArgument(value)))
                .withFailureRule(FailureRule.PARTIAL)
                .withSql("ln({0})");
        defineFloat(registry, "log, log10", value -> LOG10.applyAsDouble(NumericMath.checkLogarithmArgument(value)))
                .withFailureRule(FailureRule.PARTIAL)
                .withSql("log10({0})");
        defineFloat(
                        registry,
                        "exp",
                        value -> ArithmeticOperators.checkFloat(
                                EXP.applyAsDouble(value), Double.isInfinite(value), Double.isInfinite(value)))
                .withSql("exp({0})", "abs({0}) > 700");
        registry.define("power, pow, ^(float8, float8) -> float8")
                .withJava(call -> computePower(call.getDouble(0), call.getDouble(1)));
        registry.define("sqrt(numeric) -> numeric")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> NumericMath.computeSquareRoot(call.getDecimal(0)));
        registry.define("exp(numeric) -> numeric").withJava(call -> NumericMath.computeExponential(call.getDecimal(0)));
        registry.define("ln(numeric) -> numeric")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> NumericMath.computeNaturalLogarithm(call.getDecimal(0)));
        registry.define("log, log10(numeric) -> numeric")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> NumericMath.computeLogarithm(BigDecimal.TEN, call.getDecimal(0)));
        registry.define("log(numeric, numeric) -> numeric")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> NumericMath.computeLogarithm(call.getDecimal(0), call.getDecimal(1)));
        registry.define("power, pow, ^(numeric, numeric) -> numeric")
                .withJava(call -> NumericMath.computePower(call.getDecimal(0), call.getDecimal(1)));
    }

    private static void defineTrigonometry(Registry registry) {
        registry.define("pi() -> float8").withJava(_ -> Math.PI);
        defineFloat(
                registry,
                "degrees",
                value -> ArithmeticOperators.checkFloat(value / (Math.PI / 180), Double.isInfinite(value), true));
        defineFloat(
                registry,
                "radians",
                value -> ArithmeticOperators.checkFloat(value * (Math.PI / 180), true, value == 0));
        for (String name : List.of("sin", "cos", "tan", "asin", "acos", "atan", "sinh", "cosh", "tanh")) {
            defineFloat(registry, name, linkWithDomainCheck(name))
                    .withSql(
                            name + "({0})", name.equals("asin") || name.equals("acos") ? "abs({0}) > 1" : "isinf({0})");
        }
        for (String name : List.of("asinh", "acosh", "atanh")) {
            defineFloat(registry, name, linkWithDomainCheck(name));
        }
        DoubleUnaryOperator tangent = linkWithDomainCheck("tan");
        defineFloat(registry, "cot", value -> 1 / tangent.applyAsDouble(value));
        DoubleBinaryOperator arcTangent = CMathLibrary.linkBinaryFunction("atan2");
        registry.define("atan2(float8, float8) -> float8")
                .withSql("atan2({0}, {1})")
                .withJava(call -> arcTangent.applyAsDouble(call.getDouble(0), call.getDouble(1)));
    }

    /** Returns the libm function {@code name}, changed to throw 22003 for an argument outside its domain. */
    private static DoubleUnaryOperator linkWithDomainCheck(String name) {
        DoubleUnaryOperator function = CMathLibrary.linkUnaryFunction(name);
        return value -> {
            double result = function.applyAsDouble(value);
            if (Double.isNaN(result) && !Double.isNaN(value)) {
                throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
            }
            return result;
        };
    }

    private static Definition defineFloat(Registry registry, String names, DoubleUnaryOperator function) {
        return registry.define(names + "(float8) -> float8")
                .withJava(call -> function.applyAsDouble(call.getDouble(0)));
    }

    private static double computePower(double base, double exponent) {
        if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
            return 1;
        }
        NumericMath.checkPowerArguments(base, exponent, Double.isNaN(exponent) || exponent == Math.rint(exponent));
        boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
        return ArithmeticOperators.checkFloat(POW.applyAsDouble(base, exponent), hasInfinity, hasInfinity || base == 0);
    }

    private static long computeGcd(long first, long second) {
        return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).longValueExact();
    }

    private static BigDecimal computeGcd(BigDecimal first, BigDecimal second) {
        int scale = Math.max(0, Math.max(first.scale(), second.scale()));
        return new BigDecimal(
                first.movePointRight(scale)
                        .toBigIntegerExact()
                        .gcd(second.movePointRight(scale).toBigIntegerExact()),
                scale);
    }

    private static BigDecimal computeFactorial(long value) {
        if (value < 0 || value > MAX_FACTORIAL_ARGUMENT) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "factorial of " + value + " is out of range");
        }
        return new BigDecimal(BigIntegerMath.factorial((int) value));
    }

    private static long drawInteger(Arguments call) {
        long lower = call.getLong(0);
        long upper = call.getLong(1);
        if (lower > upper) {
            throw Results.createInvalidParameter("lower bound must be less than or equal to upper bound");
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        if (upper < Long.MAX_VALUE) {
            return random.nextLong(lower, upper + 1);
        }
        return lower == Long.MIN_VALUE ? random.nextLong() : random.nextLong(lower - 1, upper) + 1;
    }

    private static long computeBucket(Arguments call) {
        Object value = call.getValue(0);
        int direction = Values.compareValues(call.getValue(2), call.getValue(1));
        long count = call.getLong(3);
        if (count <= 0
                || direction == 0
                || (value instanceof Double number
                        && (number.isNaN()
                                || !Double.isFinite(call.getDouble(1))
                                || !Double.isFinite(call.getDouble(2))))) {
            throw new WharfException(
                    SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
                    "count must be greater than zero, and the bounds must be finite and different");
        }
        if (Values.compareValues(value, call.getValue(1)) * direction < 0) {
            return 0;
        }
        if (Values.compareValues(value, call.getValue(2)) * direction >= 0) {
            return count + 1;
        }
        if (value instanceof Double number) {
            // Halving the operands keeps the differences finite.
            double factor = Double.isFinite(call.getDouble(2) - call.getDouble(1)) ? 1 : 0.5;
            double start = call.getDouble(1) * factor;
            return Math.min(
                    count, (long) (count * ((number * factor - start) / (call.getDouble(2) * factor - start))) + 1);
        }
        BigDecimal scaledOffset =
                call.getDecimal(0).subtract(call.getDecimal(1)).multiply(BigDecimal.valueOf(count));
        return scaledOffset
                        .divideToIntegralValue(call.getDecimal(2).subtract(call.getDecimal(1)))
                        .longValue()
                + 1;
    }

    /** Returns the number of thresholds, which are sorted, that do not exceed the operand. */
    private static int searchBucket(Arguments call) {
        List<?> thresholds = call.getList(1);
        if (thresholds.stream().anyMatch(Objects::isNull)) {
            throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "thresholds array must not contain NULLs");
        }
        int low = 0;
        int high = thresholds.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Values.compareValues(call.getValue(0), thresholds.get(middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }
}
