package io.wharf.executor.printer;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Finishes the average of bigints or wide numerics in the expressions that read it. The quotient then stays in Java,
 * where it may have more than the 18 integer digits of DuckDB's form of an unconstrained numeric.
 */
final class WideAverages {

    private static final List<String> PART_NAMES = List.of("count", "sum");

    private final SymbolAllocator symbols;
    private final Table<Symbol, Integer, Symbol> partSymbols = HashBasedTable.create();

    private WideAverages(Plan root) {
        symbols = SymbolAllocator.startAfter(root);
    }

    static Plan rewritePlan(Plan plan) {
        return Plans.containsNode(plan, WideAverages::hasWideAverage)
                ? Plans.rewrite(
                        new Plan.Project(plan, Plans.passSymbols(plan.outputs())), new WideAverages(plan)::rewriteNode)
                : plan;
    }

    private static boolean hasWideAverage(Plan node) {
        return switch (node) {
            case Plan.Aggregate aggregate ->
                aggregate.calls().stream().anyMatch(call -> isWideAverage(call.function()));
            case Plan.Window window -> window.calls().stream().anyMatch(call -> isWideAverage(call.function()));
            default -> false;
        };
    }

    private static boolean isWideAverage(AggregateFunction function) {
        return function.name().equals("avg")
                && ComparisonPrinter.exceedsKeyRange(function.argumentTypes().getFirst());
    }

    private Plan rewriteNode(Plan node) {
        return switch (node) {
            case Plan.Project _ -> inlineAverages(node, new HashMap<>());
            case Plan.Sort(Plan.Project project, var keys) -> splitSortKeys(project, keys);
            case Plan.Sort(Plan input, var keys) ->
                splitSortKeys(
                        (Plan.Project) rewriteNode(new Plan.Project(input, Plans.passSymbols(input.outputs()))), keys);
            default -> node;
        };
    }

    /** Sorts by the integer part and then the fraction of each key that computes an average, since DuckDB can hold both. */
    private Plan splitSortKeys(Plan.Project project, List<SortKey> keys) {
        List<Plan.Assignment> assignments = new ArrayList<>(project.assignments());
        List<SortKey> splitKeys = new ArrayList<>();
        for (SortKey key : keys) {
            int index = project.outputs().indexOf(key.symbol());
            if (index < 0 || !isAverageValue(assignments.get(index).expression())) {
                splitKeys.add(key);
                continue;
            }
            Expression value = assignments.get(index).expression();
            Expression integer =
                    new Expression.Call(FunctionCatalog.resolveScalar("trunc", List.of(value.type())), List.of(value));
            List<Expression> parts = List.of(
                    new Expression.Cast(
                            SqlType.createNumeric(SqlType.MAX_NUMERIC_PRECISION, 0), integer, CastContext.EXPLICIT),
                    Lowering.applyOperator("%", value, new Expression.Constant(SqlType.NUMERIC, BigDecimal.ONE)));
            for (Expression part : parts) {
                Plan.Assignment assignment = new Plan.Assignment(
                        getPartSymbol(key.symbol(), PART_NAMES.size() + parts.indexOf(part), part.type()), part);
                if (!assignments.contains(assignment)) {
                    assignments.add(assignment);
                    splitKeys.add(new SortKey(assignment.symbol(), key.descending(), key.nullsFirst()));
                }
            }
        }
        return Plans.selectOutputs(
                new Plan.Sort(new Plan.Project(project.input(), assignments), splitKeys), project.outputs());
    }

    private boolean isAverageValue(Expression value) {
        return NumericTypes.isUnconstrained(value.type())
                && Expressions.getVolatility(value) != Volatility.VOLATILE
                && Expressions.getReferencedSymbols(value).stream().anyMatch(partSymbols::containsValue);
    }

    /** {@code partIndex} selects the count, the sum, or one of the two sort keys of {@code symbol}. */
    private Symbol getPartSymbol(Symbol symbol, int partIndex, SqlType type) {
        return partSymbols.row(symbol).computeIfAbsent(partIndex, _ -> symbols.createSymbol(type));
    }

    private Plan inlineAverages(Plan node, Map<Symbol, Expression> averages) {
        Plan extended = Plans.mapInputs(node, input -> addParts(input, averages));
        return averages.isEmpty()
                ? node
                : Plans.mapExpressions(extended, expression -> Expressions.replaceColumns(expression, averages));
    }

    /** Adds a count and a sum for each wide average that {@code plan} outputs, and puts their quotient in {@code averages}. */
    private Plan addParts(Plan plan, Map<Symbol, Expression> averages) {
        if (plan instanceof Plan.With with) {
            return new Plan.With(with.tables(), addParts(with.input(), averages));
        }
        if (plan instanceof Plan.Window window) {
            List<WindowCall> calls = new ArrayList<>(window.calls());
            for (WindowCall call : window.calls()) {
                if (isWideAverage(call.function())) {
                    averages.put(
                            call.symbol(),
                            createQuotient(
                                    call.symbol(),
                                    call.function(),
                                    (part, function) -> calls.add(new WindowCall(
                                            part,
                                            function,
                                            call.arguments(),
                                            call.filter(),
                                            call.partitionBy(),
                                            call.orderBy(),
                                            call.frame()))));
                }
            }
            return new Plan.Window(window.input(), calls);
        }
        if (!(plan instanceof Plan.Aggregate aggregate)) {
            return plan instanceof Plan.PassThrough ? inlineAverages(plan, averages) : plan;
        }
        List<Plan.AggregateCall> calls = new ArrayList<>(aggregate.calls());
        for (Plan.AggregateCall call : aggregate.calls()) {
            if (isWideAverage(call.function())) {
                averages.put(
                        call.symbol(),
                        createQuotient(
                                call.symbol(),
                                call.function(),
                                (part, function) -> calls.add(new Plan.AggregateCall(
                                        part, function, call.arguments(), call.distinct(), call.filter(), List.of()))));
            }
        }
        return new Plan.Aggregate(aggregate.input(), aggregate.keys(), aggregate.groupingSets(), calls);
    }

    /** Passes the count and the sum of {@code average} to {@code addCall}, and returns their quotient. */
    private Expression createQuotient(
            Symbol symbol, AggregateFunction average, BiConsumer<Symbol, AggregateFunction> addCall) {
        List<Expression> parts = new ArrayList<>();
        for (String name : PART_NAMES) {
            AggregateFunction function = FunctionCatalog.resolveAggregate(name, average.argumentTypes());
            Symbol part = getPartSymbol(symbol, parts.size(), function.resultType());
            addCall.accept(part, function);
            parts.add(new Expression.Column(part));
        }
        return new Expression.Call(FunctionCatalog.getAggregateForm(average).finisher(), parts);
    }
}
