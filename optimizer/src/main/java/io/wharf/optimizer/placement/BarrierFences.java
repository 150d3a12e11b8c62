package io.wharf.optimizer.placement;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.wharf.data.SqlType;
import io.wharf.data.ValueSizes;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a {@link Plan.SecurityBarrier} into an optimization fence, whose whole input is computed before any condition or limit above it.
 * Otherwise a leakproof condition can select a hidden row, and an error then tells the reader that this row exists. Thread-safe.
 */
public final class BarrierFences {
    /** The barriers that one execution must fence. */
    public enum Scope {
        NONE,
        /** Those below which the removal of a row can fail on its values. From this scope on, the columns that no removal needs are computed above their barrier. */
        FALLIBLE_BARRIERS,
        /** Also those with a join or a subquery, whose hidden rows could meet the large values of another relation. */
        JOINING_BARRIERS,
        /** All that may remove rows, since a condition may build a large value. {@link BarrierSearches} still pass the infallible ones. */
        ALL_BARRIERS_AFTER_SEARCHES,
        /** All that may remove rows. */
        ALL_BARRIERS
    }

    private final Plan plan;

    /** The scope that does not depend on the values of constants. */
    private final Scope minScope;

    /** The parts of the barriers' conditions that read no column and can fail, such as the cast of a setting. */
    private final Set<Expression> fallibleConstants = new LinkedHashSet<>();

    /** The queries for the dates on which an operation below a barrier may fail. */
    private final Set<Plan> outlierSearches = new LinkedHashSet<>();

    private final ComputedValueSizes valueSizes;

    public BarrierFences(Plan original) {
        this.plan = hoistColumns(original);
        this.valueSizes = new ComputedValueSizes(plan);
        List<BarrierAnalysis> barriers = new ArrayList<>();
        Plans.forEachNode(plan, node -> {
            if (hidesRows(node)) {
                barriers.add(new BarrierAnalysis((Plan.SecurityBarrier) node));
            }
        });
        barriers.forEach(barrier -> fallibleConstants.addAll(barrier.getFallibleConstants()));
        barriers.stream()
                .filter(barrier -> !barrier.failsOnValues())
                .forEach(barrier -> outlierSearches.addAll(barrier.getOutlierSearches()));
        if (valueSizes.combinesRelations() && Plans.containsNode(plan, node -> hidesRows(node) && hasJoin(node))) {
            this.minScope = Scope.JOINING_BARRIERS;
        } else {
            this.minScope = !plan.equals(original) || barriers.stream().anyMatch(BarrierAnalysis::failsOnValues)
                    ? Scope.FALLIBLE_BARRIERS
                    : Scope.NONE;
        }
    }

    /**
     * Moves the columns of each barrier that may need a fence above that barrier. There they cause no fence, and a fence that
     * has another cause does not compute them for the rows that the reader omits.
     */
    private static Plan hoistColumns(Plan plan) {
        Supplier<SymbolUsage> usage = Suppliers.memoize(() -> new SymbolUsage(plan));
        // The executors recognize the copies of a subquery by their equality.
        Map<Plan, Plan> resultsByBarrier = new HashMap<>();
        return Plans.rewrite(
                plan,
                node -> node instanceof Plan.SecurityBarrier barrier && hidesRows(barrier)
                        ? resultsByBarrier.computeIfAbsent(barrier, _ -> hoistBarrierColumns(barrier, usage))
                        : node);
    }

    private static Plan hoistBarrierColumns(Plan.SecurityBarrier barrier, Supplier<SymbolUsage> usage) {
        BarrierAnalysis analysis = new BarrierAnalysis(barrier);
        if (!analysis.failsOnValues() && analysis.getOutlierSearches().isEmpty()) {
            return barrier;
        }
        DeferredRows hoisted = ColumnDeferral.hoistColumns(barrier, usage.get());
        DeferredRows rows = new DeferredRows(lowerGroupFilter(hoisted.rows()), hoisted.definitions());
        if (rows.definitions().isEmpty()) {
            // The rewrite may still have moved a filter, or replaced a fallible column that the reader omits by NULL.
            BarrierAnalysis remaining = new BarrierAnalysis((Plan.SecurityBarrier) rows.rows());
            if (remaining.failsOnValues() == analysis.failsOnValues()
                    && remaining.getOutlierSearches().equals(analysis.getOutlierSearches())) {
                return barrier;
            }
        }
        return rows.computeColumns(barrier.outputs(), usage.get()).selectOutputs(barrier.outputs());
    }

    /** Applies {@link GroupFilters} only if that removes the need for any fence in {@code barrier}. */
    private static Plan lowerGroupFilter(Plan barrier) {
        if (!failsOnValues(barrier)) {
            return barrier;
        }
        Plan lowered = GroupFilters.lowerFilter(barrier);
        return Plans.containsNode(lowered, node -> needsFence(node, Scope.FALLIBLE_BARRIERS)) ? barrier : lowered;
    }

    /** Returns whether {@code plan} has a barrier that may remove rows. */
    public static boolean mayHideRows(Plan plan) {
        return Plans.containsNode(plan, BarrierFences::hidesRows);
    }

    /** Returns false if the scope of every execution is {@link Scope#NONE}. */
    public boolean mayNeedFences() {
        return minScope != Scope.NONE
                || !fallibleConstants.isEmpty()
                || !outlierSearches.isEmpty()
                || !valueSizes.getConstants().isEmpty()
                || valueSizes.mayBeLarge(0);
    }

    /** Returns the query for the argument of {@link #selectScope}, if that needs one. If it fails, the scope is {@link Scope#ALL_BARRIERS}. */
    public Optional<Plan> createConstantsQuery() {
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        List<Expression> row = Streams.concat(
                        valueSizes.getConstants().stream(),
                        outlierSearches.stream()
                                .map(search -> createRowTest(search, symbols.createSymbol(SqlType.BIGINT))),
                        fallibleConstants.stream())
                .toList();
        return row.isEmpty()
                ? Optional.empty()
                : Optional.of(new Plan.Project(
                        new Plan.Values(List.of(), List.of(List.of())),
                        row.stream()
                                .map(value -> new Plan.Assignment(symbols.createSymbol(value.type()), value))
                                .toList()));
    }

    /** Returns the condition that {@code search} has a row. Unlike EXISTS, a count gets a summary if infinite dates prevent the pruning of files. */
    private static Expression createRowTest(Plan search, Symbol rowCount) {
        Plan.AggregateCall count = new Plan.AggregateCall(
                rowCount, FunctionCatalog.resolveAggregate("count", List.of()), List.of(), false, null, List.of());
        return new Expression.Comparison(
                ComparisonOperator.GREATER,
                new Expression.ScalarSubquery(
                        SqlType.BIGINT, new Plan.Aggregate(search, List.of(), List.of(List.of()), List.of(count))),
                new Expression.Constant(SqlType.BIGINT, 0L));
    }

    /** Returns the scope of the execution for which {@link #createConstantsQuery} has yielded {@code constants}. */
    public Scope selectScope(List<RowBatch> constants) {
        List<@Nullable Object> row = constants.stream()
                .filter(batch -> batch.rowCount() > 0)
                .findFirst()
                .map(batch -> batch.getRow(0))
                .orElse(List.of());
        int sizedCount = valueSizes.getConstants().size();
        if (row.stream().skip(sizedCount).limit(outlierSearches.size()).anyMatch(Boolean.TRUE::equals)) {
            return Scope.ALL_BARRIERS;
        }
        long maxConstantBytes = row.stream()
                .limit(sizedCount)
                .mapToLong(ValueSizes::estimateSizeBytes)
                .max()
                .orElse(0);
        return valueSizes.mayBeLarge(maxConstantBytes) ? Scope.ALL_BARRIERS_AFTER_SEARCHES : minScope;
    }

    public Plan addFences(Scope scope) {
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        // The executors recognize the copies of a subquery by their equality.
        Map<Plan, Plan> fencesByInput = new HashMap<>();
        return Plans.rewrite(
                scope == Scope.ALL_BARRIERS
                        ? plan
                        : BarrierSearches.copySearches(
                                plan, barrier -> needsFence(barrier, scope) && !failsOnValues(barrier)),
                node -> needsFence(node, scope)
                        ? Plans.mapInputs(
                                node,
                                input -> fencesByInput.computeIfAbsent(
                                        input, _ -> createFence(input, symbols.createSymbol(SqlType.BIGINT))))
                        : node);
    }

    private static boolean needsFence(Plan node, Scope scope) {
        return hidesRows(node)
                && switch (scope) {
                    case NONE -> false;
                    case FALLIBLE_BARRIERS -> failsOnValues(node);
                    case JOINING_BARRIERS -> hasJoin(node) || failsOnValues(node);
                    case ALL_BARRIERS_AFTER_SEARCHES, ALL_BARRIERS -> true;
                };
    }

    private static boolean failsOnValues(Plan barrier) {
        return new BarrierAnalysis((Plan.SecurityBarrier) barrier).failsOnValues();
    }

    /** A barrier without a join or a subquery removes its rows before they are joined with another relation. */
    private static boolean hasJoin(Plan barrier) {
        return Plans.containsNode(
                barrier,
                node -> node instanceof Plan.Join
                        || node instanceof Plan.SetOperation
                        || !KeyPath.listSubqueries(node).isEmpty());
    }

    /** Returns whether {@code expression} has one value in an execution, and can be evaluated by itself. */
    static boolean isConstant(Expression expression) {
        return Expressions.isRepeatable(expression)
                && Expressions.getReferencedSymbols(expression).isEmpty()
                && !hasFreeLetValue(expression);
    }

    static boolean hasFreeLetValue(Expression expression) {
        return expression instanceof Expression.Let let
                ? hasFreeLetValue(let.value())
                : expression instanceof Expression.LetValue
                        || Expressions.getOperands(expression).stream().anyMatch(BarrierFences::hasFreeLetValue);
    }

    /** No row of the result is known before the count of all rows of {@code input}. */
    private static Plan createFence(Plan input, Symbol rowCount) {
        WindowCall count = new WindowCall(
                rowCount,
                FunctionCatalog.resolveAggregate("count", List.of()),
                List.of(),
                null,
                List.of(),
                List.of(),
                WindowCall.Frame.createUnbounded(WindowCall.Exclusion.NO_OTHERS));
        Expression isPositive = new Expression.Comparison(
                ComparisonOperator.GREATER,
                new Expression.Column(rowCount),
                new Expression.Constant(SqlType.BIGINT, 0L));
        return Plans.selectOutputs(
                new Plan.Filter(new Plan.Window(input, List.of(count)), isPositive), input.outputs());
    }

    /** The barriers around the row security test of a write hide nothing, and the one below it has the write's own join. */
    private static boolean hidesRows(Plan node) {
        return node instanceof Plan.SecurityBarrier(Plan input)
                && !(input instanceof Plan.Filter(Plan.SecurityBarrier _, Expression test)
                        && Expressions.anyMatch(
                                test,
                                part -> part instanceof Expression.Call call
                                        && call.function().equals(FunctionCatalog.POLICY_VIOLATION)))
                && !joinsTarget(input)
                && Plans.containsNode(input, BarrierFences::removesRows);
    }

    private static boolean joinsTarget(Plan node) {
        return node instanceof Plan.Join
                ? Plans.containsNode(node, KeyPath::isTargetScan)
                : Plans.getInputs(node).stream().anyMatch(BarrierFences::joinsTarget);
    }

    static boolean removesRows(Plan node) {
        return node instanceof Plan.Filter
                || node instanceof Plan.Join
                || node instanceof Plan.Limit
                || node instanceof Plan.DistinctOn
                || (node instanceof Plan.SetOperation set && set.operator() != Plan.SetOperator.UNION);
    }
}
