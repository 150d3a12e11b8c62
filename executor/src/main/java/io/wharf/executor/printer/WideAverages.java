package io.wharf.executor.printer;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finishes the average of bigints or wide numerics in the expressions that read it. The quotient then stays in Java,
 * where it may have more than the 18 integer digits of DuckDB's form of an unconstrained numeric.
 */
final class WideAverages {
    /** Above the ids of the binder and below those of {@link SubqueryLowering}. */
    private static final int SYMBOL_BASE = 1 << 27;

    private WideAverages() {}

    static Plan rewritePlan(Plan plan) {
        return Plans.containsNode(
                        plan,
                        node -> node instanceof Plan.Aggregate aggregate
                                && aggregate.calls().stream().anyMatch(WideAverages::isWideAverage))
                ? Plans.rewrite(new Plan.Project(plan, Plans.passSymbols(plan.outputs())), WideAverages::rewriteNode)
                : plan;
    }

    private static boolean isWideAverage(Plan.AggregateCall call) {
        return call.function().name().equals("avg")
                && ComparisonPrinter.exceedsKeyRange(call.arguments().getFirst().type());
    }

    private static Plan rewriteNode(Plan node) {
        return node instanceof Plan.Project ? inlineAverages(node, new HashMap<>()) : node;
    }

    private static Plan inlineAverages(Plan node, Map<Symbol, Expression> averages) {
        Plan extended = Plans.mapInputs(node, input -> addParts(input, averages));
        return averages.isEmpty()
                ? node
                : Plans.mapExpressions(extended, expression -> Expressions.replaceColumns(expression, averages));
    }

    /** Adds a count and a sum for each wide average that {@code plan} outputs, and puts their quotient in {@code averages}. */
    private static Plan addParts(Plan plan, Map<Symbol, Expression> averages) {
        if (plan instanceof Plan.With with) {
            return new Plan.With(with.tables(), addParts(with.input(), averages));
        }
        if (!(plan instanceof Plan.Aggregate aggregate)) {
            return plan instanceof Plan.PassThrough ? inlineAverages(plan, averages) : plan;
        }
        List<Plan.AggregateCall> calls = new ArrayList<>(aggregate.calls());
        for (Plan.AggregateCall call : aggregate.calls()) {
            if (isWideAverage(call)) {
                List<Expression> parts = new ArrayList<>();
                for (String name : List.of("count", "sum")) {
                    AggregateFunction function = FunctionCatalog.resolveAggregate(
                            name, call.function().argumentTypes());
                    Symbol part =
                            new Symbol(SYMBOL_BASE + 2 * call.symbol().id() + parts.size(), function.resultType());
                    calls.add(new Plan.AggregateCall(
                            part, function, call.arguments(), call.distinct(), call.filter(), List.of()));
                    parts.add(new Expression.Column(part));
                }
                averages.put(
                        call.symbol(),
                        new Expression.Call(
                                FunctionCatalog.getAggregateForm(call.function())
                                        .finisher(),
                                parts));
            }
        }
        return new Plan.Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), calls);
    }
}
