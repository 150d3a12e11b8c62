package io.wharf.sql.function;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.Function;
import java.util.function.LongBinaryOperator;

/** The arithmetic and bitwise operators of the number types. */
final class ArithmeticOperators {
    private static final String INTEGER_OPERANDS = "(T, T) -> T for T in int2, int4, int8";
    private static final String NUMERIC_OPERANDS = "(numeric, numeric) -> numeric";

    private ArithmeticOperators() {}

    static void defineAll(Registry registry) {
        defineIntegerOperators(registry);
        defineBitOperators(registry);
        defineFloatOperators(registry);
        defineNumericOperators(registry);
    }

    /** Returns {@code result}, or throws 22003 if it is infinite or zero although the operands do not explain that. */
    static double checkFloat(double result, boolean mayBeInfinite, boolean mayBeZero) {
        if (Double.isInfinite(result) && !mayBeInfinite) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
        }
        if (result == 0 && !mayBeZero) {
            throw new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: underflow");
        }
        return result;
    }

    static BigDecimal checkDivisor(BigDecimal divisor) {
        if (divisor.signum() == 0) {
            throw Results.createDivisionByZero();
        }
        return divisor;
    }

    private static long checkDivisor(long divisor) {
        if (divisor == 0) {
            throw Results.createDivisionByZero();
        }
        return divisor;
    }

    private static void defineIntegerOperators(Registry registry) {
        defineInteger(registry, "+", "{0} + {1}", Math::addExact);
        defineInteger(registry, "-", "{0} - {1}", Math::subtractExact);
        defineInteger(registry, "*", "{0} * {1}", Math::multiplyExact);
        defineInteger(registry, "/", "{0} // {1}", (left, right) -> Math.divideExact(left, checkDivisor(right)))
                .withFailureRule(FailureRule.DIVISION);
        defineInteger(
                        registry,
                        "%, mod",
                        "CASE WHEN {1} = -1 THEN {0} % 1 ELSE {0} % {1} END",
                        (left, right) -> left % checkDivisor(right))
                .withFailureRule(FailureRule.DIVISION);
        registry.define("-(T) -> T for T in int2, int4, int8")
                .withSql("-{0}")
                .withJava(call -> Math.negateExact(call.getLong(0)));
        registry.define("+(T) -> T for T in int2, int4, int8, float4, float8, numeric")
                .withResultType(site -> site.getType(0))
                .withSql("{0}")
                .withJava(call -> call.getValue(0));
    }

    private static void defineBitOperators(Registry registry) {
        defineInteger(registry, "&", "{0} & {1}", (left, right) -> left & right).withFailureRule(FailureRule.LEAKPROOF);
        defineInteger(registry, "|", "{0} | {1}", (left, right) -> left | right).withFailureRule(FailureRule.LEAKPROOF);
        defineInteger(registry, "#", "xor({0}, {1})", (left, right) -> left ^ right);
        registry.define("~(T) -> T for T in int2, int4, int8").withSql("~{0}").withJava(call -> ~call.getLong(0));
        registry.define("<<(int2, int4) -> int2").withJava(call -> (short) (call.getInt(0) << call.getInt(1)));
        registry.define("<<(int4, int4) -> int4").withJava(call -> call.getInt(0) << call.getInt(1));
        registry.define("<<(int8, int4) -> int8").withJava(call -> call.getLong(0) << call.getInt(1));
        registry.define(">>(T, int4) -> T for T in int2, int4").withJava(call -> call.getInt(0) >> call.getInt(1));
        registry.define(">>(int8, int4) -> int8")
                .withSql("{0} >> ({1} & 63)")
                .withJava(call -> call.getLong(0) >> call.getInt(1));
    }

    @CanIgnoreReturnValue
    private static Definition defineInteger(
            Registry registry, String names, String template, LongBinaryOperator operator) {
        return registry.define(names + INTEGER_OPERANDS)
                .withSql(template)
                .withJava(call -> operator.applyAsLong(call.getLong(0), call.getLong(1)));
    }

    /** DuckDB yields infinity or zero where PostgreSQL reports an overflow or underflow, so Java checks those rows. */
    private static void defineFloatOperators(Registry registry) {
        defineFloat(registry, "+")
                .withSql("{0} + {1}", "isinf({0} + {1})")
                .withJava(call -> checkFloatResult(call, call.getDouble(0) + call.getDouble(1), true));
        defineFloat(registry, "-")
                .withSql("{0} - {1}", "isinf({0} - {1})")
                .withJava(call -> checkFloatResult(call, call.getDouble(0) - call.getDouble(1), true));
        defineFloat(registry, "*")
                .withSql("{0} * {1}", "isinf({0} * {1}) OR ({0} * {1} = 0 AND {0} <> 0 AND {1} <> 0)")
                .withJava(call -> checkFloatResult(
                        call, call.getDouble(0) * call.getDouble(1), call.getDouble(0) == 0 || call.getDouble(1) == 0));
        defineFloat(registry, "/")
                .withFailureRule(FailureRule.DIVISION)
                .withSql(
                        "{0} / {1}",
                        "{1} = 0 OR isinf({0} / nullif({1}, 0)) OR ({0} / nullif({1}, 0) = 0 AND {0} <> 0)")
                .withJava(ArithmeticOperators::divideFloats);
        registry.define("-(T) -> T for T in float4, float8").withSql("-{0}").withJava(call -> -call.getDouble(0));
    }

    private static Definition defineFloat(Registry registry, String symbol) {
        return registry.define(
                symbol + "(T, T) -> T for T in float4, float8",
                symbol + "(float4, float8) -> float8",
                symbol + "(float8, float4) -> float8");
    }

    private static double divideFloats(Arguments call) {
        double dividend = call.getDouble(0);
        double divisor = call.getDouble(1);
        if (divisor == 0 && !Double.isNaN(dividend)) {
            throw Results.createDivisionByZero();
        }
        return checkFloatResult(call, dividend / divisor, dividend == 0 || Double.isInfinite(divisor));
    }

    private static double checkFloatResult(Arguments call, double result, boolean mayBeZero) {
        boolean isReal =
                call.getType(0).kind() == TypeKind.REAL && call.getType(1).kind() == TypeKind.REAL;
        boolean mayBeInfinite = Double.isInfinite(call.getDouble(0)) || Double.isInfinite(call.getDouble(1));
        return checkFloat(isReal ? (float) result : result, mayBeInfinite, mayBeZero);
    }

    private static void defineNumericOperators(Registry registry) {
        Function<CallSite, SqlType> additionType =
                site -> NumericTypes.deriveAdditionType(site.getType(0), site.getType(1));
        registry.define("+" + NUMERIC_OPERANDS)
                .withResultType(additionType)
                .withSql("{0} + {1}")
                .withJava(call -> call.getDecimal(0).add(call.getDecimal(1)));
        registry.define("-" + NUMERIC_OPERANDS)
                .withResultType(additionType)
                .withSql("{0} - {1}")
                .withJava(call -> call.getDecimal(0).subtract(call.getDecimal(1)));
        registry.define("*" + NUMERIC_OPERANDS)
                .withResultType(site -> NumericTypes.deriveProductType(site.getType(0), site.getType(1)))
                .withSqlRule(ArithmeticOperators::createProductTemplate)
                .withJava(call -> call.getDecimal(0).multiply(call.getDecimal(1)));
        registry.define("/" + NUMERIC_OPERANDS)
                .withFailureRule(FailureRule.DIVISION)
                .withJava(call -> Numerics.divide(call.getDecimal(0), checkDivisor(call.getDecimal(1))));
        registry.define("%, mod" + NUMERIC_OPERANDS)
                .withFailureRule(FailureRule.DIVISION)
                .withResultType(additionType)
                .withJava(ArithmeticOperators::computeRemainder);
        registry.define("-(numeric) -> numeric")
                .withResultType(site -> site.getType(0))
                .withSql("-{0}")
                .withJava(call -> call.getDecimal(0).negate());
    }

    /** DuckDB multiplies two 64-bit decimals in 64 bits, even if the product may need more. */
    private static String createProductTemplate(CallSite site) {
        SqlType left = site.getType(0);
        int limit = SqlType.MAX_SHORT_NUMERIC_PRECISION;
        boolean needsWidening =
                left.precision() <= limit && left.precision() + site.getType(1).precision() > limit;
        return needsWidening ? "CAST({0} AS DECIMAL(" + (limit + 1) + "," + left.scale() + ")) * {1}" : "{0} * {1}";
    }

    private static BigDecimal computeRemainder(Arguments call) {
        BigDecimal dividend = call.getDecimal(0);
        BigDecimal divisor = checkDivisor(call.getDecimal(1));
        return dividend.remainder(divisor)
                .setScale(Math.max(dividend.scale(), divisor.scale()), RoundingMode.UNNECESSARY);
    }
}
