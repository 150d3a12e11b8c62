package io.wharf.executor.local.projection;

import com.google.common.math.LongMath;
import io.wharf.data.DateTimes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TimeZones;
import io.wharf.data.TypeKind;
import io.wharf.data.ZoneReference;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.function.CalendarUnit;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An expression of a projection's time column that is constant on intervals of it: a calendar bucket, or a comparison. So all rows of
 * such an interval have the result of its first time.
 *
 * @param operand the argument that depends on the time column: that column, moved by time zones and fixed intervals
 */
record TimeStep(Expression node, Expression operand, EntryPipeline pipeline) {
    /** The distance to the next change of a result that does not change any more. */
    private static final long UNBOUNDED = Long.MAX_VALUE;

    /** Returns null if {@code node} is no such expression. */
    static @Nullable TimeStep findStep(Expression node, EntryPipeline pipeline) {
        Expression operand = switch (node) {
            // Each date is an interval of its own.
            case Expression.Column(Symbol symbol)
            when symbol.type().kind() == TypeKind.DATE && pipeline.findDefinition(symbol) == null -> node;
            case Expression.IsNull(Expression value) -> value;
            case Expression.Comparison(var _, Expression left, Expression right) ->
                isBound(right, pipeline)
                        ? findComparedTime(left)
                        : isBound(left, pipeline) ? findComparedTime(right) : null;
            case Expression.Cast cast when cast.type().kind() == TypeKind.DATE -> cast.operand();
            case Expression.Call(var function, List<Expression> arguments) ->
                switch (function.name()) {
                    case "date_trunc", "date_bin" -> findSoleVariable(arguments, 1);
                    case "extract", "date_part" -> isEpoch(node) ? null : findSoleVariable(arguments, 1);
                    case "to_char" -> isTimestamp(arguments.getFirst().type()) ? findSoleVariable(arguments, 0) : null;
                    case "/" ->
                        !Vectors.isInteger(node.type())
                                ? null
                                : findEpochOperand(node) == null
                                        ? findSoleVariable(arguments, 0)
                                        : findEpochOperand(node);
                    case "floor" -> findEpochOperand(arguments.getFirst());
                    default -> null;
                };
            default -> null;
        };
        return operand != null && isMovedTime(operand, pipeline) ? new TimeStep(node, operand, pipeline) : null;
    }

    private static boolean isFixed(Expression value) {
        return Expressions.getReferencedSymbols(value).isEmpty();
    }

    /** Returns whether all values of {@code value} are known before the totals are read. */
    private static boolean isBound(Expression value, EntryPipeline pipeline) {
        TotalsJoin join = pipeline.getJoin();
        return isFixed(value) || (join != null && join.isLeftValue(value));
    }

    private static boolean isTimestamp(SqlType type) {
        return type.kind() == TypeKind.TIMESTAMP || isZoned(type);
    }

    private static boolean isZoned(SqlType type) {
        return type.kind() == TypeKind.TIMESTAMPTZ;
    }

    private static @Nullable Expression findSoleVariable(List<Expression> arguments, int variableIndex) {
        for (int index = 0; index < arguments.size(); index++) {
            if (index != variableIndex && !isFixed(arguments.get(index))) {
                return null;
            }
        }
        return variableIndex < arguments.size() ? arguments.get(variableIndex) : null;
    }

    private static boolean isEpoch(Expression node) {
        return node instanceof Expression.Call(var function, List<Expression> arguments)
                && (function.name().equals("extract") || function.name().equals("date_part"))
                && arguments.getFirst() instanceof Expression.Constant(var _, String field)
                && field.equalsIgnoreCase("epoch");
    }

    private static Expression removeNumberCast(Expression value) {
        return value instanceof Expression.Cast cast && Vectors.isInteger(cast.type())
                ? cast.operand()
                : LosslessCasts.stripCasts(value);
    }

    /** Returns t if {@code value} is {@code t::time}, its age or its epoch, and otherwise {@code value}. */
    private static Expression findComparedTime(Expression value) {
        boolean isTimeOfDay = value instanceof Expression.Cast cast
                && cast.type().equals(SqlType.TIME)
                && isTimestamp(cast.operand().type());
        return isTimeOfDay || isAge(value) || isExactEpoch(value)
                ? Expressions.getOperands(value).getLast()
                : value;
    }

    /** Returns whether {@code value} is like {@code now() - t}. */
    private static boolean isAge(Expression value) {
        return value instanceof Expression.Call(var function, List<Expression> arguments)
                && function.name().equals("-")
                && isTimestamp(arguments.getLast().type())
                && isFixed(arguments.getFirst());
    }

    private static boolean isExactEpoch(Expression value) {
        return isEpoch(value)
                && value.type().kind() == TypeKind.NUMERIC
                && isTimestamp(Expressions.getOperands(value).getLast().type());
    }

    /** Returns t if {@code quotient} is {@code extract(epoch FROM t) / seconds}, perhaps with a cast of the dividend. */
    private static @Nullable Expression findEpochOperand(Expression quotient) {
        return quotient instanceof Expression.Call(var function, List<Expression> arguments)
                        && function.name().equals("/")
                        && isFixed(arguments.getLast())
                        && removeNumberCast(arguments.getFirst()) instanceof Expression.Call epoch
                        && isEpoch(epoch)
                ? epoch.arguments().getLast()
                : null;
    }

    private static boolean isMovedTime(Expression value, EntryPipeline pipeline) {
        Expression inner = findInnerTime(value, pipeline);
        return inner != null
                ? isMovedTime(inner, pipeline)
                : value instanceof Expression.Column(Symbol symbol)
                        && symbol.equals(pipeline.getScan()
                                .getSymbols()
                                .get(pipeline.getScan().getShape().getTimeColumnIndex()));
    }

    /** Returns the time that {@code value} renames or moves, or null. */
    private static @Nullable Expression findInnerTime(Expression value, EntryPipeline pipeline) {
        return switch (value) {
            case Expression.Column(Symbol symbol) -> pipeline.findDefinition(symbol);
            case Expression.Cast cast
            when cast.type().precision() == SqlType.UNSPECIFIED
                    && (isTimestamp(cast.type())
                            ? isTimestamp(cast.operand().type())
                            : Vectors.isInteger(cast.type()) && LosslessCasts.isLossless(cast)) -> cast.operand();
            case Expression.Call(var function, List<Expression> arguments)
            when isTimestamp(value.type()) && arguments.size() == 2 -> {
                Expression inner = switch (function.name()) {
                    case "timezone" -> findSoleVariable(arguments, 1);
                    case "+", "-" -> findSoleVariable(arguments, 0);
                    default -> null;
                };
                yield inner != null && isTimestamp(inner.type()) ? inner : null;
            }
            default -> null;
        };
    }

    /**
     * Returns the function from a finite time to a positive distance within which the result does not change. Returns null if the
     * arguments of this execution have no such intervals, or only very short ones.
     *
     * @param leftRows those of the pipeline's join, or one row if it has none
     */
    @Nullable
    LongUnaryOperator bindDistances(Rows leftRows, Execution execution) {
        LongUnaryOperator distances = bindNode(leftRows, execution);
        for (Expression value = operand; distances != null; ) {
            Expression inner = findInnerTime(value, pipeline);
            if (inner == null) {
                break;
            }
            distances = bindMove(value, inner, distances, execution);
            value = inner;
        }
        return distances;
    }

    private @Nullable LongUnaryOperator bindNode(Rows leftRows, Execution execution) {
        ZoneId zone = isZoned(operand.type()) ? execution.getContext().session().getTimeZone() : ZoneOffset.UTC;
        if (node instanceof Expression.IsNull) {
            return _ -> UNBOUNDED;
        } else if (node instanceof Expression.Comparison(var operator, Expression left, Expression right)) {
            boolean isOperandLeft = isBound(right, pipeline);
            Expression compared = isOperandLeft ? left : right;
            ColumnVector bounds = Evaluator.evaluateVector(isOperandLeft ? right : left, leftRows, execution);
            if (isAge(compared) || isExactEpoch(compared)) {
                return bindComparison(ComparisonOperator.EQUAL, convertToTimes(compared, bounds, execution));
            }
            LongUnaryOperator distances = bindComparison(isOperandLeft ? operator : operator.reverseOperands(), bounds);
            return distances == null || left.type().kind() != TypeKind.TIME
                    ? distances
                    : ZoneDistances.convertToLocal(
                            zone,
                            time -> Math.min(
                                    CalendarUnit.DAY.measureRemainder(time),
                                    distances.applyAsLong(Math.floorMod(time, DateTimes.MICROS_PER_DAY))));
        } else if (operand.type().kind() == TypeKind.DATE) {
            return _ -> 1;
        }
        if (!(node instanceof Expression.Call(var function, List<Expression> arguments))) {
            return ZoneDistances.convertToLocal(zone, CalendarUnit.DAY::measureRemainder);
        }
        Function<Integer, @Nullable Object> argument =
                index -> Evaluator.evaluateScalar(arguments.get(index), execution);
        return switch (function.name()) {
            case "date_trunc" ->
                bindUnit(
                        argument.apply(0),
                        CalendarUnit::findTruncationUnit,
                        arguments.size() == 3 ? findZone(argument.apply(2), execution) : zone);
            case "extract", "date_part" -> bindUnit(argument.apply(0), CalendarUnit::findFieldUnit, zone);
            case "to_char" -> bindUnit(argument.apply(1), CalendarUnit::findPatternUnit, zone);
            case "date_bin" ->
                argument.apply(0) instanceof Interval stride
                                && stride.months() == 0
                                && argument.apply(2) instanceof Long origin
                        ? bindStride(measureInterval(stride), origin)
                        : null;
            case "floor" -> bindEpochQuotient(arguments.getFirst(), execution);
            // Integer division rounds toward zero.
            default ->
                isRounded()
                        ? bindEpochQuotient(node, execution)
                        : argument.apply(1) instanceof Long divisor && divisor > 0
                                ? value -> value >= 0 ? divisor - value % divisor : 1 - value % divisor
                                : null;
        };
    }

    /** Returns the last time at which the age or epoch {@code compared} has not passed each of {@code bounds}, or null if one is remote. */
    private static @Nullable ColumnVector convertToTimes(
            Expression compared, ColumnVector bounds, Execution execution) {
        Object end = isAge(compared)
                ? Evaluator.evaluateScalar(Expressions.getOperands(compared).getFirst(), execution)
                : null;
        VectorBuilder times = new VectorBuilder(SqlType.BIGINT, bounds.size());
        for (int index = 0; index < bounds.size(); index++) {
            // Intervals compare with months of 30 days.
            BigDecimal time = switch (bounds.getValue(index)) {
                case Interval age
                when end instanceof Long endTime ->
                    BigDecimal.valueOf(endTime)
                            .subtract(BigDecimal.valueOf(age.microseconds()))
                            .subtract(BigDecimal.valueOf(30L * age.months() + age.days())
                                    .multiply(BigDecimal.valueOf(DateTimes.MICROS_PER_DAY)));
                case BigDecimal seconds -> seconds.movePointRight(6);
                case null, default -> null;
            };
            if (time == null || !TimeIntervals.isOrdinary((long) time.doubleValue())) {
                return null;
            }
            times.appendLong(time.setScale(0, RoundingMode.FLOOR).longValueExact());
        }
        return times.build();
    }

    private static @Nullable LongUnaryOperator bindComparison(
            ComparisonOperator operator, @Nullable ColumnVector bounds) {
        if (!(bounds instanceof LongVector values)) {
            return null;
        }
        LongArrayList changes = new LongArrayList();
        for (int index = 0; index < values.size(); index++) {
            if (values.isNull(index)) {
                continue;
            }
            if (operator != ComparisonOperator.GREATER && operator != ComparisonOperator.LESS_OR_EQUAL) {
                changes.add(values.getLong(index));
            }
            if (operator != ComparisonOperator.LESS && operator != ComparisonOperator.GREATER_OR_EQUAL) {
                changes.add(LongMath.saturatedAdd(values.getLong(index), 1));
            }
        }
        long[] sortedChanges = changes.longStream().sorted().distinct().toArray();
        return time -> {
            int index = Arrays.binarySearch(sortedChanges, time);
            int nextIndex = index < 0 ? -index - 1 : index + 1;
            return nextIndex == sortedChanges.length
                    ? UNBOUNDED
                    : LongMath.saturatedSubtract(sortedChanges[nextIndex], time);
        };
    }

    private static @Nullable LongUnaryOperator bindUnit(
            @Nullable Object argument, Function<String, Optional<CalendarUnit>> findUnit, @Nullable ZoneId zone) {
        CalendarUnit unit =
                argument instanceof String text ? findUnit.apply(text).orElse(null) : null;
        return unit == null || zone == null ? null : ZoneDistances.convertToLocal(zone, unit::measureRemainder);
    }

    private static @Nullable LongUnaryOperator bindStride(long strideMicros, long origin) {
        return strideMicros < DateTimes.MICROS_PER_SECOND || !TimeIntervals.isOrdinary(origin)
                ? null
                : time -> strideMicros - Math.floorMod(time - origin, strideMicros);
    }

    /** The quotient is rounded, so a time next to the end of a bucket may belong to the other; see {@link #isRounded}. */
    private static @Nullable LongUnaryOperator bindEpochQuotient(Expression quotient, Execution execution) {
        List<Expression> arguments = Expressions.getOperands(quotient);
        return Evaluator.evaluateScalar(arguments.getLast(), execution) instanceof Number seconds
                        && seconds.doubleValue() == seconds.intValue()
                ? bindStride(
                        seconds.intValue() * DateTimes.MICROS_PER_SECOND,
                        Vectors.isInteger(arguments.getFirst().type()) ? -DateTimes.MICROS_PER_SECOND / 2 : 0)
                : null;
    }

    /** Returns whether the distances hold only if the result, which is monotonic, is equal at both ends of each interval. */
    boolean isRounded() {
        return node instanceof Expression.Call call
                && (call.function().name().equals("floor") || findEpochOperand(node) != null);
    }

    /** Returns {@link #node} in terms of the time column. */
    Expression inlineColumns() {
        return inlineColumns(node);
    }

    private Expression inlineColumns(Expression expression) {
        Expression definition =
                expression instanceof Expression.Column(Symbol symbol) ? pipeline.findDefinition(symbol) : null;
        return definition == null
                ? Expressions.mapOperands(expression, this::inlineColumns)
                : inlineColumns(definition);
    }

    private static long measureInterval(Interval interval) {
        return LongMath.saturatedAdd(
                LongMath.saturatedMultiply(interval.days(), DateTimes.MICROS_PER_DAY), interval.microseconds());
    }

    /** Returns the distances for {@code inner}, given the {@code distances} for {@code value}, which moves it. */
    private static @Nullable LongUnaryOperator bindMove(
            Expression value, Expression inner, LongUnaryOperator distances, Execution execution) {
        ZoneId zone = execution.getContext().session().getTimeZone();
        if (value instanceof Expression.Call(var function, List<Expression> arguments)) {
            if (!function.name().equals("timezone")) {
                return Evaluator.evaluateScalar(arguments.getLast(), execution) instanceof Interval interval
                        ? ZoneDistances.addInterval(
                                interval,
                                function.name().equals("+") ? 1 : -1,
                                isZoned(value.type()) ? zone : ZoneOffset.UTC,
                                distances)
                        : null;
            }
            zone = findZone(Evaluator.evaluateScalar(arguments.getFirst(), execution), execution);
        }
        if (zone == null || isZoned(value.type()) == isZoned(inner.type())) {
            return zone == null ? null : distances;
        }
        return isZoned(value.type())
                ? ZoneDistances.convertToUtc(zone, distances)
                : ZoneDistances.convertToLocal(zone, distances);
    }

    /** Returns null for an abbreviation whose offset has varied. */
    private static @Nullable ZoneId findZone(@Nullable Object name, Execution execution) {
        if (!(name instanceof String text)) {
            return null;
        }
        ZoneReference zone =
                TimeZones.parseReference(text, execution.getContext().session().getTimeZone());
        return zone.offsetHistory() == null || zone.getCalendarZone() instanceof ZoneOffset
                ? zone.getCalendarZone()
                : null;
    }
}
