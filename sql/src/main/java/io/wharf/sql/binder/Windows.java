package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.WindowSyntax;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.TypeResolution;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import io.wharf.sql.plan.WindowCall.Bound;
import io.wharf.sql.plan.WindowCall.BoundKind;
import io.wharf.sql.plan.WindowCall.Frame;
import io.wharf.sql.plan.WindowCall.FrameUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the window function calls of one SELECT and builds its {@link Plan.Window}. */
final class Windows {
    private static final Frame DEFAULT_FRAME = new Frame(
            FrameUnit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            WindowCall.Exclusion.NO_OTHERS);

    private record Call(
            AggregateFunction function,
            List<Expression> arguments,
            @Nullable Expression filter,
            List<Expression> partitionBy,
            List<SortExpression> orderBy,
            Frame frame) {}

    private final BindContext context;
    private final Map<String, WindowSyntax> namedWindows = new HashMap<>();
    private final CallSymbols<Call> calls = new CallSymbols<>();

    Windows(BindContext context, Map<String, WindowSyntax> definitions) {
        this.context = context;
        definitions.forEach((name, definition) -> namedWindows.put(name, inheritBase(definition)));
    }

    private WindowSyntax inheritBase(WindowSyntax window) {
        if (window.baseName() == null) {
            return window;
        }
        WindowSyntax base = namedWindows.get(window.baseName());
        String subject = "window \"" + window.baseName() + "\"";
        if (base == null) {
            throw context.createError(SqlState.UNDEFINED_OBJECT, subject + " does not exist", window.offset());
        }
        if (!window.parenthesized()) {
            return base;
        }
        String problem = !window.partitionBy().isEmpty()
                ? "cannot override PARTITION BY clause of " + subject
                : (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())
                        ? "cannot override ORDER BY clause of " + subject
                        : base.frame() != null ? "cannot copy " + subject + " because it has a frame clause" : null;
        if (problem != null) {
            throw context.createError(SqlState.WINDOWING_ERROR, problem, window.offset());
        }
        return new WindowSyntax(
                null,
                true,
                base.partitionBy(),
                window.orderBy().isEmpty() ? base.orderBy() : window.orderBy(),
                window.frame(),
                window.offset());
    }

    Expression addCall(
            AggregateFunction function,
            List<Expression> arguments,
            @Nullable Expression filter,
            WindowSyntax syntax,
            ExpressionBinder binder) {
        WindowSyntax window = inheritBase(syntax);
        List<Expression> partitionBy = bindKeys(
                binder,
                () -> window.partitionBy().stream().map(binder::bindTyped).toList());
        partitionBy.forEach(key -> Comparisons.checkComparable(key.type(), false));
        List<SortExpression> orderBy = bindKeys(binder, () -> binder.bindSortItems(window.orderBy()));
        WindowSyntax.Frame frame = window.frame();
        if (frame != null && frame.unit() == FrameUnit.GROUPS && orderBy.isEmpty()) {
            throw context.createError(
                    SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause", window.offset());
        }
        Frame boundFrame = frame == null
                ? DEFAULT_FRAME
                : new Frame(
                        frame.unit(),
                        bindBound(frame.start(), frame.unit(), orderBy, binder),
                        bindBound(frame.end(), frame.unit(), orderBy, binder),
                        frame.exclusion());
        return new Expression.Column(calls.addCall(
                new Call(
                        function,
                        arguments,
                        filter,
                        partitionBy,
                        RangeOffsets.widenSortKey(orderBy, boundFrame),
                        boundFrame),
                Stream.concat(arguments.stream(), Stream.ofNullable(filter)),
                () -> context.createDerivedSymbol(function.resultType(), arguments)));
    }

    private Bound bindBound(
            WindowSyntax.Bound bound, FrameUnit unit, List<SortExpression> orderBy, ExpressionBinder binder) {
        ExpressionSyntax syntax = bound.distance();
        if (syntax == null) {
            return new Bound(bound.kind(), null);
        }
        Expression distance = binder.withClause(Clause.of("window " + unit)).bind(syntax);
        if (!Expressions.getReferencedSymbols(distance).isEmpty()) {
            throw context.createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "argument of " + unit + " must not contain variables",
                    syntax.offset());
        }
        Expression typed = unit == FrameUnit.RANGE
                ? coerceRangeDistance(distance, orderBy)
                : context.getCoercions().coerceOperand(distance, SqlType.BIGINT, unit.name(), syntax.offset());
        if (typed instanceof Expression.Constant constant) {
            if (constant.value() == null) {
                throw new WharfException(SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null");
            } else if (constant.value() instanceof Number number && number.doubleValue() < 0) {
                throw new WharfException(
                        SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE, "frame offset must not be negative");
            }
        }
        return new Bound(bound.kind(), typed);
    }

    private Expression coerceRangeDistance(Expression distance, List<SortExpression> orderBy) {
        if (orderBy.size() != 1) {
            throw new WharfException(
                    SqlState.WINDOWING_ERROR,
                    "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
        }
        SqlType keyType = orderBy.getFirst().expression().type();
        SqlType distanceType = switch (keyType.kind()) {
            case SMALLINT, INTEGER, BIGINT -> SqlType.BIGINT;
            case REAL, DOUBLE -> SqlType.DOUBLE;
            case NUMERIC ->
                Coercions.isUnknown(distance) ? SqlType.NUMERIC : TypeResolution.widenType(distance.type(), keyType);
            case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> SqlType.INTERVAL;
            default -> null;
        };
        Expression coerced = distanceType == null
                ? null
                : context.getCoercions().findCoercion(distance, distanceType, CastContext.IMPLICIT);
        if (coerced == null) {
            throw WharfException.createUnsupported(
                    "RANGE with an offset of type " + distance.type() + " for a column of type " + keyType);
        }
        return RangeOffsets.normalizeOffset(coerced, keyType);
    }

    CallSymbols<?> getCalls() {
        return calls;
    }

    private static <T> T bindKeys(ExpressionBinder binder, Supplier<T> keyBinder) {
        Aggregation aggregation = binder.getClause().aggregation();
        return aggregation == null ? keyBinder.get() : aggregation.getCalls().bindKeys(keyBinder);
    }

    boolean isReferencedBy(Expression expression) {
        return !Collections.disjoint(Expressions.getReferencedSymbols(expression), calls.getSymbols());
    }

    void mapExpressions(UnaryOperator<Expression> mapper) {
        calls.mapCalls(call -> new Call(
                call.function(),
                call.arguments().stream().map(mapper).toList(),
                call.filter() == null ? null : mapper.apply(call.filter()),
                call.partitionBy().stream().map(mapper).toList(),
                SortExpression.mapAll(call.orderBy(), mapper),
                call.frame()));
    }

    Plan buildPlan(Plan input) {
        if (calls.isEmpty()) {
            return input;
        }
        Projection projection = Projection.extendInput(context, input);
        // Volatile keys are shared too, since calls over equal windows must see one order.
        Map<Expression, Symbol> keySymbols = new HashMap<>();
        Function<Expression, Symbol> projectKey = key -> keySymbols.computeIfAbsent(key, projection::add);
        List<WindowCall> windowCalls = new ArrayList<>();
        calls.forEach((call, symbol) -> windowCalls.add(new WindowCall(
                symbol,
                call.function(),
                projection.addAll(call.arguments()),
                projection.addIfPresent(call.filter()),
                call.partitionBy().stream().map(projectKey).toList(),
                call.orderBy().stream()
                        .map(key -> new SortKey(
                                projectKey.apply(new Enums(context).convertToRank(key.expression())),
                                key.descending(),
                                key.nullsFirst()))
                        .toList(),
                call.frame())));
        return new Plan.Window(projection.build(), windowCalls);
    }
}
