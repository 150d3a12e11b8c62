package io.wharf.optimizer.pruning;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.Interval;
import io.wharf.data.TypeKind;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.ColumnRange;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the range of one column for which a condition is true. A comparison may apply functions that keep or reverse the column's order,
 * as in {@code t::date < d} and {@code now() - t > i}. Its bound is then found by evaluating it in a binary search.
 */
final class ConditionRanges {
    private static final Set<TypeKind> TIMESTAMP_KINDS = Set.of(TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
    private static final long MICROS_PER_MINUTE = TimeUnit.MINUTES.toMicros(1);

    /** About 1,900 years. The search of a time covers this much on both sides of 1970. */
    private static final long MAX_SEARCHED_DAYS = 700_000;

    /** No change of a zone's offset reorders times that are further apart. */
    private static final long MAX_OFFSET_CHANGE_MINUTES = TimeUnit.HOURS.toMinutes(25);

    /** From 1973 on, all offsets and their changes are whole minutes. */
    private static final long MIN_ALIGNED_MICROS = TimeUnit.DAYS.toMicros(3 * 366);

    private final Plan.TableScan scan;
    private final ConstantFolder folder;
    private final boolean hasFixedOffset;

    ConditionRanges(Plan.TableScan scan, ExecutionContext context) {
        this.scan = scan;
        folder = new ConstantFolder(context);
        hasFixedOffset = context.session().getTimeZone().getRules().isFixedOffset();
    }

    /** Returns null unless {@code condition}, whose constants are folded, is true for exactly the rows in one range. */
    @Nullable
    ColumnRange findRange(Expression condition) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(condition);
        int index =
                symbols.size() == 1 ? scan.columns().indexOf(symbols.iterator().next()) : -1;
        ColumnDefinition column = index < 0 ? null : scan.table().columns().get(index);
        if (column == null || !FileCoverage.ORDERED_KINDS.contains(column.type().kind())) {
            return null;
        }
        long minimum = Long.MIN_VALUE;
        long maximum = Long.MAX_VALUE;
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct.equals(Expressions.TRUE)
                    || conjunct instanceof Expression.Not(Expression.IsNull(Expression.Column _))) {
                continue;
            }
            ColumnComparison comparison = ColumnComparison.findComparison(scan, conjunct);
            if (comparison == null
                    || !comparison.selectsRange()
                    || !(comparison.value() instanceof Expression.Constant)
                    || !isMonotonic(comparison.operand())) {
                return null;
            }
            for (ComparisonOperator operator : comparison.operator() == ComparisonOperator.EQUAL
                    ? List.of(ComparisonOperator.GREATER_OR_EQUAL, ComparisonOperator.LESS_OR_EQUAL)
                    : List.of(comparison.operator())) {
                ColumnRange side = searchBound(
                        column,
                        scan.columns().get(index),
                        new Expression.Comparison(operator, comparison.operand(), comparison.value()));
                if (side == null) {
                    return null;
                }
                minimum = Math.max(minimum, side.minimum());
                maximum = Math.min(maximum, side.maximum());
            }
        }
        return new ColumnRange(column, minimum, maximum);
    }

    /** Returns whether {@code expression} keeps or reverses the order of its column, except where the offset of a zone changes. */
    private static boolean isMonotonic(Expression expression) {
        return switch (expression) {
            case Expression.Column _ -> true;
            case Expression.Cast cast ->
                BoundedColumn.preservesOrder(cast.operand().type(), cast.type()) && isMonotonic(cast.operand());
            case Expression.Call(var function, List<Expression> arguments)
            when arguments.size() == 2 -> {
                int index = arguments.getFirst() instanceof Expression.Constant ? 1 : 0;
                Expression operand = arguments.get(index);
                yield arguments.get(1 - index) instanceof Expression.Constant constant
                        && (TIMESTAMP_KINDS.contains(operand.type().kind())
                                || operand.type().kind() == TypeKind.DATE)
                        && isMonotonic(operand)
                        && switch (function.name()) {
                            case "date_trunc", "timezone" -> index == 1;
                            // The ends of months are not in order after the addition of a month.
                            case "+", "-" ->
                                constant.value() instanceof Interval interval
                                        ? interval.months() == 0 && interval.microseconds() % MICROS_PER_MINUTE == 0
                                        : constant.type().kind() == TypeKind.INTEGER
                                                || constant.type().kind()
                                                        == operand.type().kind();
                            default -> false;
                        };
            }
            default -> false;
        };
    }

    /** Returns the values of {@code column} for which {@code test} is true, or null if they are not those on one side of a bound. */
    private @Nullable ColumnRange searchBound(ColumnDefinition column, Symbol symbol, Expression.Comparison test) {
        boolean isPlain = test.left() instanceof Expression.Column;
        long high = switch (column.type().kind()) {
            case SMALLINT -> Short.MAX_VALUE;
            case INTEGER -> Integer.MAX_VALUE;
            case BIGINT -> Long.MAX_VALUE;
            case DATE -> MAX_SEARCHED_DAYS;
            default -> TimeUnit.DAYS.toMicros(MAX_SEARCHED_DAYS);
        };
        long low = -high;
        Boolean matchesLow = evaluateTest(test, symbol, low);
        Boolean matchesHigh = evaluateTest(test, symbol, high);
        if (matchesLow == null || matchesHigh == null || matchesLow.equals(matchesHigh)) {
            return null;
        }
        while (low + 1 < high) {
            long middle = (low & high) + ((low ^ high) >> 1);
            if (matchesLow.equals(evaluateTest(test, symbol, middle))) {
                low = middle;
            } else {
                high = middle;
            }
        }
        boolean usesZoneRules = !hasFixedOffset
                || Expressions.anyMatch(
                        test,
                        node -> node instanceof Expression.Call call
                                && call.function().name().equals("timezone"));
        if (!isPlain
                && usesZoneRules
                && TIMESTAMP_KINDS.contains(column.type().kind())
                && !isOnlyBound(test, symbol, high)) {
            return null;
        }
        return matchesLow
                ? new ColumnRange(column, Long.MIN_VALUE, low)
                : new ColumnRange(column, high, Long.MAX_VALUE);
    }

    /** Returns whether the result of {@code test} changes at the timestamp {@code bound}, and at no start of a minute near it. */
    private boolean isOnlyBound(Expression test, Symbol symbol, long bound) {
        Boolean later = evaluateTest(test, symbol, bound);
        return later != null
                && bound >= MIN_ALIGNED_MICROS
                && LongStream.rangeClosed(-MAX_OFFSET_CHANGE_MINUTES, MAX_OFFSET_CHANGE_MINUTES)
                        .map(minute -> (bound / MICROS_PER_MINUTE + minute) * MICROS_PER_MINUTE)
                        .flatMap(time -> LongStream.of(time - 1, time))
                        .allMatch(time ->
                                Boolean.valueOf(later == (time >= bound)).equals(evaluateTest(test, symbol, time)));
    }

    /** Returns null if the result is NULL or an error. */
    private @Nullable Boolean evaluateTest(Expression test, Symbol symbol, long value) {
        Expression bound =
                Expressions.replaceColumns(test, Map.of(symbol, new Expression.Constant(symbol.type(), value)));
        return folder.foldExpression(bound) instanceof Expression.Constant(var _, Boolean result) ? result : null;
    }
}
