package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Computes integer join keys in 128 bits, so that they cannot overflow for the rows that another condition of the join excludes. */
public final class WideKeys {
    /** The template follows in each name, because functions are compared by name and types. */
    static final String FUNCTION_PREFIX = "wide key ";

    private static final Set<String> OPERATORS = Set.of("+", "-", "*");
    private static final Set<TypeKind> INTEGER_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

    /** Holds the product of any two bigints. */
    private static final SqlType KEY_TYPE = SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, 0);

    private WideKeys() {}

    /**
     * Returns a comparison that cannot fail, and that equals {@code comparison} wherever that does not. If an operand has a
     * fallible operation other than one outermost integer +, - or *, it returns {@code comparison}.
     */
    public static Expression.Comparison widenComparison(Expression.Comparison comparison) {
        if (!Fallibility.canFail(comparison)) {
            return comparison;
        }
        Expression left = widenOperand(comparison.left());
        Expression right = widenOperand(comparison.right());
        return left == null || right == null
                ? comparison
                : new Expression.Comparison(comparison.operator(), left, right);
    }

    static boolean isInteger(Expression expression) {
        return INTEGER_KINDS.contains(expression.type().kind());
    }

    private static @Nullable Expression widenOperand(Expression operand) {
        if (!isInteger(operand)) {
            return null;
        } else if (!Fallibility.canFail(operand)) {
            return createCall("{0}", List.of(operand));
        }
        return LosslessCasts.stripCasts(operand) instanceof Expression.Call(var function, var arguments)
                        && OPERATORS.contains(function.name())
                        && arguments.size() == 2
                        && arguments.stream()
                                .allMatch(argument -> isInteger(argument) && !Fallibility.canFail(argument))
                ? createCall("CAST({0} AS HUGEINT) " + function.name() + " {1}", arguments)
                : null;
    }

    private static Expression createCall(String template, List<Expression> arguments) {
        List<SqlType> types = arguments.stream().map(Expression::type).toList();
        return new Expression.Call(
                new ScalarFunction(
                        FUNCTION_PREFIX + template, types, KEY_TYPE, Volatility.IMMUTABLE, true, template, null),
                arguments);
    }
}
