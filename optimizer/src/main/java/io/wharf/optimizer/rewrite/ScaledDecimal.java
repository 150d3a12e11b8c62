package io.wharf.optimizer.rewrite;

import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.CastFunctions;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An unconstrained numeric as two expressions that DuckDB evaluates natively. It exists where the numeric only chooses
 * among, adds or multiplies exact numbers, as {@code CASE WHEN p THEN price ELSE 0 END} does.
 *
 * @param value the number, in a numeric type with a static scale
 * @param scale its display scale, an integer that means nothing where {@code value} is NULL
 */
record ScaledDecimal(Expression value, Expression scale) {
    /** Returns null if {@code numeric} has no such form. */
    static @Nullable ScaledDecimal splitNumeric(Expression numeric) {
        if (CastFunctions.isExactNumber(numeric.type())) {
            SqlType type = NumericTypes.findExactType(numeric.type());
            return new ScaledDecimal(castExpression(numeric, type), createInteger(type.scale()));
        }
        return switch (numeric) {
            case Expression.Constant(var _, var value)
            when numeric.type().kind() == TypeKind.NUMERIC -> splitConstant((BigDecimal) value);
            case Expression.Cast cast when cast.type().kind() == TypeKind.NUMERIC -> splitNumeric(cast.operand());
            case Expression.Case conditional -> splitConditional(conditional.whens(), conditional.otherwise());
            case Expression.Coalesce(var _, List<Expression> operands) -> splitCoalesce(operands);
            case Expression.Call call when DecimalNarrowing.isArithmetic(call) -> splitArithmetic(call);
            default -> null;
        };
    }

    /** Returns a call of the scalar function or operator {@code function}, with the casts that it needs. */
    static Expression createCall(ScalarFunction function, Expression left, Expression right) {
        return new Expression.Call(
                function,
                List.of(
                        castExpression(left, function.argumentTypes().getFirst()),
                        castExpression(right, function.argumentTypes().getLast())));
    }

    static Expression applyOperator(String symbol, Expression left, Expression right) {
        return createCall(FunctionCatalog.resolveOperator(symbol, List.of(left.type(), right.type())), left, right);
    }

    private static @Nullable ScaledDecimal splitConstant(@Nullable BigDecimal value) {
        int scale = value == null ? 0 : Math.max(0, value.scale());
        SqlType type = findType(value == null ? 1 : Math.max(1, value.precision() - value.scale()), scale);
        return type == null ? null : splitNumeric(new Expression.Constant(type, value));
    }

    private static @Nullable ScaledDecimal splitCoalesce(List<Expression> operands) {
        List<Expression.When> whens = new ArrayList<>();
        for (Expression operand : operands.subList(0, operands.size() - 1)) {
            // The operand is repeated, so nested ones would grow exponentially.
            if (!(operand instanceof Expression.Cast(var _, Expression.Column column, var _))) {
                return null;
            }
            whens.add(new Expression.When(new Expression.Not(new Expression.IsNull(column)), operand));
        }
        return splitConditional(whens, operands.getLast());
    }

    private static @Nullable ScaledDecimal splitConditional(List<Expression.When> whens, Expression otherwise) {
        List<ScaledDecimal> results = new ArrayList<>();
        int integerDigits = 1;
        int maxScale = 0;
        for (int index = 0; index <= whens.size(); index++) {
            ScaledDecimal result =
                    splitNumeric(index < whens.size() ? whens.get(index).result() : otherwise);
            if (result == null) {
                return null;
            }
            results.add(result);
            integerDigits = Math.max(integerDigits, NumericTypes.countIntegerDigits(result.value.type()));
            maxScale = Math.max(maxScale, result.value.type().scale());
        }
        SqlType type = findType(integerDigits, maxScale);
        return type == null
                ? null
                : new ScaledDecimal(
                        createCase(type, whens, index -> castExpression(results.get(index).value, type)),
                        createCase(SqlType.INTEGER, whens, index -> results.get(index).scale));
    }

    private static @Nullable ScaledDecimal splitArithmetic(Expression.Call call) {
        ScaledDecimal left = splitNumeric(call.arguments().getFirst());
        ScaledDecimal right = splitNumeric(call.arguments().getLast());
        if (left == null || right == null) {
            return null;
        }
        Expression value = applyOperator(call.function().name(), left.value, right.value);
        // A capped precision could overflow where the unconstrained numeric does not.
        if (!CastFunctions.isExactNumber(value.type()) || value.type().precision() == SqlType.MAX_NUMERIC_PRECISION) {
            return null;
        }
        return new ScaledDecimal(
                value,
                call.function().name().equals("*")
                        ? applyOperator("+", left.scale, right.scale)
                        : createCall(
                                FunctionCatalog.resolveScalar("greatest", List.of(SqlType.INTEGER, SqlType.INTEGER)),
                                left.scale,
                                right.scale));
    }

    private static Expression createCase(SqlType type, List<Expression.When> whens, IntFunction<Expression> results) {
        return new Expression.Case(
                type,
                IntStream.range(0, whens.size())
                        .mapToObj(index -> new Expression.When(whens.get(index).condition(), results.apply(index)))
                        .toList(),
                results.apply(whens.size()));
    }

    private static @Nullable SqlType findType(int integerDigits, int scale) {
        return scale <= NumericTypes.MAX_STATIC_SCALE && integerDigits + scale <= SqlType.MAX_NUMERIC_PRECISION
                ? SqlType.createNumeric(integerDigits + scale, scale)
                : null;
    }

    private static Expression createInteger(long value) {
        return new Expression.Constant(SqlType.INTEGER, value);
    }

    private static Expression castExpression(Expression expression, SqlType type) {
        return expression.type().equals(type)
                ? expression
                : new Expression.Cast(type, expression, CastContext.IMPLICIT);
    }
}
