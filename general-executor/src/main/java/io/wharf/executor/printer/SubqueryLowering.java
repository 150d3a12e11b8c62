package io.wharf.executor.printer;

import com.google.common.base.Suppliers;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Rewrites subqueries into the shapes that DuckDB decorrelates correctly. {@code journal/duckdb-allow-lists.md} lists
 * its faults on the other shapes.
 */
final class SubqueryLowering {

    private final Set<Integer> correlatedTableIds = new HashSet<>();
    private final SymbolAllocator symbols;
    private final InputOrder inputOrder;

    private SubqueryLowering(SymbolAllocator symbols) {
        this.symbols = symbols;
        this.inputOrder = new InputOrder(symbols::createSymbol);
    }

    static Plan rewritePlan(Plan original) {
        SymbolAllocator symbols = SymbolAllocator.startAfter(original);
        SubqueryLowering lowering = new SubqueryLowering(symbols);
        Plan semiJoined = Plans.rewrite(original, new SemiJoinLowering(symbols)::lowerNode);
        Supplier<Set<Symbol>> liveSymbols = Suppliers.memoize(() -> LiveSymbols.findLiveSymbols(semiJoined));
        Plan joined = Plans.rewrite(
                semiJoined,
                node -> node instanceof Plan.Join join
                        ? JoinLowering.lowerJoin(join, liveSymbols, symbols::createSymbol)
                        : node);
        Plan plan = GuardLowering.rewritePlan(
                new DisjunctiveJoins(symbols::createSymbol).lowerQuery(joined), symbols::createSymbol);
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.With with) {
                for (Plan.CommonTable table : with.tables()) {
                    if (lowering.isCorrelated(table.query())) {
                        lowering.correlatedTableIds.add(table.id());
                    }
                }
            }
        });
        Plan reduced = Plans.rewriteExpressions(
                plan,
                part -> ExistsLowering.lowerExists(
                        part, lowering::isCorrelated, new ExistsExtrema(symbols::createSymbol)));
        QuantifierLowering quantifiers = new QuantifierLowering(lowering::isCorrelated, symbols::createSymbol);
        Plan aggregated = Plans.rewriteExpressions(quantifiers.lowerQuery(reduced), lowering::lowerArray);
        return SubplanHoisting.rewritePlan(
                Plans.rewrite(lowering.inputOrder.rewritePlan(aggregated), lowering::lowerNode),
                lowering::isCorrelated,
                symbols::createSymbol);
    }

    private boolean isCorrelated(Plan plan) {
        return !Plans.getFreeSymbols(plan).isEmpty()
                || (!correlatedTableIds.isEmpty()
                        && Plans.containsNode(
                                plan,
                                node -> node instanceof Plan.CommonTableScan scan
                                        && correlatedTableIds.contains(scan.id())));
    }

    /** Lowers {@code ARRAY(query)} to {@code array_agg}, to which {@link InputOrder} applies. */
    private Expression lowerArray(Expression expression) {
        if (!(expression instanceof Expression.ArraySubquery(SqlType type, Plan query))) {
            return expression;
        }
        Plan.AggregateCall call = new Plan.AggregateCall(
                symbols.createSymbol(type),
                FunctionCatalog.resolveAggregate("array_agg", query.getOutputTypes()),
                query.outputs(),
                false,
                null,
                List.of());
        Plan aggregate = new Plan.Aggregate(query, List.of(), List.of(List.of()), List.of(call));
        return new Expression.Coalesce(
                type,
                List.of(new Expression.ScalarSubquery(type, aggregate), new Expression.Constant(type, List.of())));
    }

    private Plan lowerNode(Plan original) {
        Plan node = original instanceof Plan.Project || original instanceof Plan.Filter
                ? original
                : Plans.mapInputs(original, this::keepEmptyGroup);
        return switch (node) {
            case Plan.Limit limit when isCorrelated(limit) -> Plans.selectOutputs(lowerLimit(limit), limit.outputs());
            case Plan.Aggregate aggregate
            when aggregate.groupingSets().size() > 1
                    && aggregate.groupingSets().contains(List.<Symbol>of())
                    && isCorrelated(aggregate) -> splitEmptySets(aggregate);
            default -> node;
        };
    }

    /** Below most nodes, DuckDB yields the row of a correlated aggregation of no rows only if it includes a count. */
    private Plan keepEmptyGroup(Plan plan) {
        if (plan instanceof Plan.Project || plan instanceof Plan.Filter) {
            return Plans.mapInputs(plan, this::keepEmptyGroup);
        }
        if (!(plan instanceof Plan.Aggregate aggregate) || !aggregate.keys().isEmpty() || !isCorrelated(plan)) {
            return plan;
        }
        List<Plan.AggregateCall> calls = new ArrayList<>(aggregate.calls());
        calls.add(new Plan.AggregateCall(
                symbols.createSymbol(SqlType.BIGINT),
                FunctionCatalog.resolveAggregate("count", List.of()),
                List.of(),
                false,
                null,
                List.of()));
        return Plans.selectOutputs(
                new Plan.Aggregate(aggregate.input(), List.of(), aggregate.groupingSets(), calls), plan.outputs());
    }

    /** In a correlated subquery, DuckDB needs constant row counts, and sees only a sort directly below the limit. */
    private Plan lowerLimit(Plan.Limit limit) {
        Plan.Sort order = limit.input() instanceof Plan.Sort sort ? sort : inputOrder.findOrder(limit.input());
        if (limit.count() instanceof Expression.Constant && limit.offset() instanceof Expression.Constant) {
            return order == null ? limit : new Plan.Limit(order, limit.count(), limit.offset());
        }
        Symbol rowNumber = symbols.createSymbol(SqlType.BIGINT);
        Plan numbered = new Plan.Window(
                order == null ? limit.input() : order.input(),
                List.of(WindowCall.createRowNumber(rowNumber, order == null ? List.of() : order.keys())));
        Expression position = new Expression.Column(rowNumber);
        Expression offset = Lowering.lowerOffset(limit);
        Expression isInRange = new Expression.And(List.of(
                new Expression.Comparison(ComparisonOperator.GREATER, position, offset),
                new Expression.Comparison(
                        ComparisonOperator.LESS_OR_EQUAL,
                        position,
                        Lowering.applyOperator("+", offset, Lowering.lowerCount(limit)))));
        return new Plan.Sort(new Plan.Filter(numbered, isInRange), List.of(new SortKey(rowNumber, false, false)));
    }

    /** Computes each empty grouping set in its own branch of a UNION ALL, so that it yields a row for empty input. */
    private Plan splitEmptySets(Plan.Aggregate aggregate) {
        if (Plans.isVolatile(aggregate)) {
            throw WharfException.createUnsupported(
                    "a volatile function below an empty grouping set in a correlated subquery");
        }
        if (Determinism.isRepeatable(aggregate.input())) {
            return createBranches(aggregate);
        }
        MaterializedSubplan input = MaterializedSubplan.materializePlan(
                aggregate.input(), Plans.getReferencedSymbols(aggregate), symbols::createSymbol);
        if (isCorrelated(aggregate.input())) {
            correlatedTableIds.add(input.table().id());
        }
        return new Plan.With(
                List.of(input.table()),
                createBranches(new Plan.Aggregate(
                        input.scan(), aggregate.keys(), aggregate.groupingSets(), aggregate.calls())));
    }

    private Plan createBranches(Plan.Aggregate aggregate) {
        List<List<Symbol>> sets =
                aggregate.groupingSets().stream().filter(set -> !set.isEmpty()).toList();
        List<Plan> branches = new ArrayList<>();
        if (!sets.isEmpty()) {
            branches.add(new Plan.Aggregate(aggregate.input(), aggregate.keys(), sets, aggregate.calls()));
        }
        branches.addAll(Collections.nCopies(aggregate.groupingSets().size() - sets.size(), createTotal(aggregate)));
        return branches.stream()
                .reduce((left, right) ->
                        new Plan.SetOperation(Plan.SetOperator.UNION, true, left, right, aggregate.outputs()))
                .orElseThrow();
    }

    private Plan createTotal(Plan.Aggregate aggregate) {
        List<Plan.Assignment> outputs = new ArrayList<>();
        List<Plan.AggregateCall> calls = new ArrayList<>();
        aggregate
                .keys()
                .forEach(key -> outputs.add(new Plan.Assignment(key, new Expression.Constant(key.type(), null))));
        for (Plan.AggregateCall call : aggregate.calls()) {
            Expression value = new Expression.Column(call.symbol());
            if (call.function().name().equals("grouping")) {
                value = new Expression.Constant(
                        SqlType.INTEGER, (1L << call.arguments().size()) - 1);
            } else {
                calls.add(call);
            }
            outputs.add(new Plan.Assignment(call.symbol(), value));
        }
        return keepEmptyGroup(
                new Plan.Project(new Plan.Aggregate(aggregate.input(), List.of(), List.of(List.of()), calls), outputs));
    }
}
