package io.wharf.optimizer.rewrite;

import io.wharf.data.CastContext;
import io.wharf.data.ProjectionColumns;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.List;

/** Replaces each sum and average of intervals by the sums of their three fields, which accumulators, summaries and projections have. */
public final class IntervalSums {
    private final SymbolAllocator symbols;
    private final List<Plan.Assignment> fields = new ArrayList<>();
    private final List<Plan.AggregateCall> calls = new ArrayList<>();

    private IntervalSums(SymbolAllocator symbols) {
        this.symbols = symbols;
    }

    public static Plan rewritePlan(Plan plan) {
        if (!Plans.containsNode(plan, IntervalSums::hasIntervalSum)) {
            return plan;
        }
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        return Plans.rewrite(
                plan,
                node -> hasIntervalSum(node)
                        ? new IntervalSums(symbols).rewriteAggregate((Plan.Aggregate) node)
                        : node);
    }

    private static boolean hasIntervalSum(Plan node) {
        return node instanceof Plan.Aggregate aggregate
                && aggregate.calls().stream().anyMatch(IntervalSums::isIntervalSum);
    }

    private static boolean isIntervalSum(Plan.AggregateCall call) {
        return (call.function().name().equals("sum") || call.function().name().equals("avg"))
                && call.symbol().type().kind() == SqlType.INTERVAL.kind()
                && !call.distinct();
    }

    private Plan rewriteAggregate(Plan.Aggregate aggregate) {
        List<Plan.Assignment> outputs = new ArrayList<>(Plans.passSymbols(aggregate.keys()));
        for (Plan.AggregateCall call : aggregate.calls()) {
            if (isIntervalSum(call)) {
                outputs.add(new Plan.Assignment(call.symbol(), sumFields(call)));
            } else {
                calls.add(call);
                outputs.addAll(Plans.passSymbols(List.of(call.symbol())));
            }
        }
        return new Plan.Project(
                new Plan.Aggregate(
                        Plans.appendOutputs(aggregate.input(), fields),
                        aggregate.keys(),
                        aggregate.groupingSets(),
                        calls),
                outputs);
    }

    private Expression sumFields(Plan.AggregateCall call) {
        List<Expression> sums = new ArrayList<>();
        for (long fieldIndex = 0; fieldIndex < ProjectionColumns.INTERVAL_FIELD_COUNT; fieldIndex++) {
            fields.add(new Plan.Assignment(
                    symbols.createSymbol(SqlType.BIGINT),
                    callFunction(
                            ProjectionColumns.INTERVAL_FIELD_FUNCTION,
                            List.of(
                                    new Expression.Column(call.arguments().getFirst()),
                                    new Expression.Constant(SqlType.INTEGER, fieldIndex)))));
            sums.add(aggregateLastField("sum", call));
        }
        Expression sum = callFunction("wharf_make_interval", sums);
        return call.function().name().equals("sum")
                ? sum
                : new Expression.Call(
                        FunctionCatalog.resolveOperator("/", List.of(SqlType.INTERVAL, SqlType.DOUBLE)),
                        List.of(
                                sum,
                                new Expression.Cast(
                                        SqlType.DOUBLE, aggregateLastField("count", call), CastContext.IMPLICIT)));
    }

    private Expression aggregateLastField(String name, Plan.AggregateCall call) {
        AggregateFunction function = FunctionCatalog.resolveAggregate(name, List.of(SqlType.BIGINT));
        Symbol result = symbols.createSymbol(function.resultType());
        calls.add(new Plan.AggregateCall(
                result, function, List.of(fields.getLast().symbol()), false, call.filter(), List.of()));
        return new Expression.Column(result);
    }

    private static Expression callFunction(String name, List<Expression> arguments) {
        return new Expression.Call(
                FunctionCatalog.resolveScalar(
                        name, arguments.stream().map(Expression::type).toList()),
                arguments);
    }
}
