package io.wharf.sql.function;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LosslessCasts;
import java.util.List;

/**
 * The attribute of a function from which the {@link FailureMode} of each of its calls follows. {@code TotalFunctionTest} runs all
 * leakproof calls on edge values.
 */
public enum FailureRule {
    LEAKPROOF,
    /** The default. */
    FALLIBLE,
    /** Rejects ordinary values. */
    PARTIAL,
    /** Raises no error, and none of its arguments' either. */
    CAPTURES_ERRORS,
    /** Leakproof if the last argument is a positive integer constant. */
    DIVISION,
    /** Leakproof if all integer arguments are positive constants. */
    POSITIVE_INTEGERS,
    /** Leakproof if the last argument is known not to end in the escape character. */
    LIKE_PATTERN,
    /** The first argument is a unit or a time zone, which is applied to the second. */
    TIME_UNIT,
    /** Adds an interval to a date or a timestamp, or subtracts it. */
    TIME_SHIFT;

    private static final Interval MAX_ORDINARY_SHIFT = new Interval(1200, 0, 0);

    public FailureMode getFailureMode(List<Expression> arguments) {
        return switch (this) {
            case LEAKPROOF, CAPTURES_ERRORS -> FailureMode.NEVER;
            case FALLIBLE -> FailureMode.ON_UNUSUAL_INPUT;
            case PARTIAL -> FailureMode.ON_ORDINARY_INPUT;
            case DIVISION -> getDivisionMode(arguments.getLast());
            case POSITIVE_INTEGERS ->
                selectMode(
                        arguments.stream()
                                .filter(argument -> argument.type().equals(SqlType.INTEGER))
                                .allMatch(FailureRule::isPositiveInteger),
                        FailureMode.NEVER);
            case LIKE_PATTERN -> selectMode(isValidLikePattern(arguments.getLast()), FailureMode.NEVER);
            case TIME_UNIT ->
                selectMode(
                        arguments.getFirst() instanceof Expression.Constant
                                && CastFunctions.isDateOrTimestamp(
                                        arguments.getLast().type()),
                        FailureMode.AT_RANGE_LIMITS);
            case TIME_SHIFT ->
                selectMode(arguments.stream().anyMatch(FailureRule::isOrdinaryShift), FailureMode.AT_RANGE_LIMITS);
        };
    }

    private static FailureMode selectMode(boolean hasSafeArguments, FailureMode safeMode) {
        return hasSafeArguments ? safeMode : FailureMode.ON_UNUSUAL_INPUT;
    }

    private static FailureMode getDivisionMode(Expression divisor) {
        if (isPositiveInteger(divisor)) {
            return FailureMode.NEVER;
        }
        return divisor instanceof Expression.Constant(var _, Number value) && value.doubleValue() != 0
                ? FailureMode.ON_UNUSUAL_INPUT
                : FailureMode.ON_ORDINARY_INPUT;
    }

    private static boolean isPositiveInteger(Expression expression) {
        return LosslessCasts.stripCasts(expression) instanceof Expression.Constant(var _, Long value) && value > 0;
    }

    private static boolean isValidLikePattern(Expression pattern) {
        return switch (pattern) {
            case Expression.Constant(var _, String text) -> !text.isEmpty() && !text.endsWith("\\");
            case Expression.Call(var function, var arguments) ->
                function.name().equals("||") && isValidLikePattern(arguments.getLast());
            default -> false;
        };
    }

    private static boolean isOrdinaryShift(Expression argument) {
        return argument instanceof Expression.Constant(var _, Interval shift)
                && shift.months() >= 0
                && shift.days() >= 0
                && shift.microseconds() >= 0
                && Values.compareValues(shift, MAX_ORDINARY_SHIFT) <= 0;
    }
}
