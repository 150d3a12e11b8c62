package io.wharf.executor.local.summary;

import com.google.common.math.LongMath;
import io.wharf.data.VectorKind;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.state.TableDifference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a summary depends on, apart from the rows of its tables and its window.
 *
 * @param token shared by the statements that have the same structure
 * @param pipeline yields the summarized rows, and lacks the conditions of {@code window}
 * @param boundValues the parts of the pipeline that are the same for all rows but not for all executions, such as parameters and {@code current_date}
 * @param edgeSymbols the columns of {@link EdgeRows}, or none if the shape cannot have those
 * @param joins null unless a {@link JoinCache} replaces the steps of {@code pipeline}
 */
record SummaryShape(
        Token token,
        Pipeline pipeline,
        @Nullable WindowColumn window,
        List<Expression> boundValues,
        @Nullable KeyedSource keyedSource,
        List<Dimension> dimensions,
        List<Symbol> edgeSymbols,
        @Nullable CachedJoins joins) {

    /** A changed row that a range condition rejects costs this many times less than one that is summarized. */
    private static final int RANGE_TEST_DISCOUNT = 16;

    /** Identifies a shape. */
    static final class Token {
        /** For the shape of a {@link PartialAggregation}: the number of large scans that it would have avoided. */
        final AtomicInteger avoidableScanCount = new AtomicInteger();
    }

    /**
     * Returns null if the summary also depends on a setting, a row address, an input relation or chance.
     */
    static @Nullable SummaryShape findShape(Pipeline pipeline, SummaryLayout layout, SummaryPlanner planner) {
        TableAccess access = pipeline.access();
        WindowColumn window = WindowColumn.findColumn(access);
        if (window == null && layout.canBeInexact()) {
            window = WindowColumn.findUnboundedColumn(access, planner.liveSymbols());
        }
        List<Expression> conditions = new ArrayList<>(access.getConditions());
        if (window != null) {
            conditions.removeAll(window.bounds().getConditions());
            access = access.withColumn(window.symbol()).withConditions(conditions);
        }
        List<List<?>> parts = new ArrayList<>(List.of(conditions));
        List<Step> steps =
                pipeline.steps().stream().map(SummaryShape::makeStrict).toList();
        steps.forEach(step -> parts.add(step.getDefinition()));

        Analysis analysis = new Analysis();
        analysis.definedSymbols.addAll(access.getScan().outputs());
        parts.forEach(part -> part.forEach(analysis::collectDefinitions));
        parts.forEach(part -> part.forEach(analysis::visitPart));
        // An enclosing query supplies only its live symbols.
        analysis.boundValues.removeIf(
                value -> !planner.liveSymbols().containsAll(Expressions.getReferencedSymbols(value)));
        if (!analysis.repeatable
                || Stream.concat(Stream.of(access.getScan()), analysis.scans.stream())
                        .anyMatch(planner::readsRowAddress)) {
            return null;
        }
        return new SummaryShape(
                planner.cache()
                        .internShape(List.of(
                                access.getScan(),
                                Optional.ofNullable(window).map(WindowColumn::symbol),
                                parts,
                                layout.getDefinition())),
                new Pipeline(access, steps),
                window,
                List.copyOf(analysis.boundValues),
                KeyedSource.findSource(access, window, planner),
                analysis.scans.stream()
                        .map(scan -> Dimension.createDimension(scan, pipeline, planner))
                        .toList(),
                window == null || !layout.canEvaluateInputs(steps) ? List.of() : listEdgeSymbols(window, layout),
                null);
    }

    private static List<Symbol> listEdgeSymbols(WindowColumn window, SummaryLayout layout) {
        return Stream.concat(Stream.of(window.symbol()), layout.listInputs().stream())
                .distinct()
                .toList();
    }

    /** Returns this shape, whose layout is {@code layout}, with {@code joins} if it can have them. */
    SummaryShape cacheJoins(AggregateSummary.Layout layout) {
        CachedJoins cached = dimensions.isEmpty() ? null : CachedJoins.splitPipeline(pipeline, layout);
        return cached == null
                ? this
                : new SummaryShape(
                        token,
                        pipeline,
                        window,
                        boundValues,
                        keyedSource,
                        dimensions,
                        window == null || edgeSymbols.isEmpty()
                                ? edgeSymbols
                                : listEdgeSymbols(window, cached.layout()),
                        cached);
    }

    /** The result of a relaxed condition depends on the batch, so a row could be added and never subtracted. */
    private static Step makeStrict(Step step) {
        return step instanceof Step.Filter(Expression.Call call) && ErrorCapture.isRelaxedCondition(call)
                ? new Step.Filter(call.arguments().getFirst())
                : step;
    }

    long estimateDifferenceCost(long changedRowCount) {
        return changedRowCount / (pipeline.access().hasRangeCondition() ? RANGE_TEST_DISCOUNT : 1);
    }

    /** Returns the most rows that a scan with {@code cost} reads. Without an index, its rows may have been discounted as range tests. */
    long estimateRowCount(long cost) {
        return pipeline.access().hasEqualityCondition() || window == null
                ? cost
                : Math.min(SummaryEntry.UNLIMITED_COST, LongMath.saturatedMultiply(cost, RANGE_TEST_DISCOUNT));
    }

    long getTableId() {
        return pipeline.access().getScan().table().id();
    }

    /** Returns a list that is equal for two executions only if their pipelines compute the same function of the same tables. */
    List<Object> bindValues(Execution execution) {
        ExecutionContext context = execution.getContext();
        List<Object> values = new ArrayList<>(List.of(
                token,
                context.session().getTimeZone(),
                TableDifference.getLineage(context.snapshot().getTable(getTableId()))));
        for (Dimension dimension : dimensions) {
            values.add(TableDifference.getLineage(dimension.access().getTable(execution)));
        }
        for (Expression value : boundValues) {
            values.add(Optional.ofNullable(Evaluator.evaluateInAdvance(value, execution)));
        }
        return values;
    }

    private static final class Analysis {
        private final Set<Symbol> definedSymbols = new HashSet<>();
        private final Set<Expression> boundValues = new LinkedHashSet<>();
        private final Set<Plan.TableScan> scans = new LinkedHashSet<>();
        private boolean repeatable = true;

        /** Every other symbol belongs to an outer query. */
        void collectDefinitions(Object part) {
            switch (part) {
                case Symbol symbol -> definedSymbols.add(symbol);
                case Plan plan -> Plans.forEachNode(plan, node -> definedSymbols.addAll(node.outputs()));
                case Expression expression ->
                    Expressions.forEachNode(expression, node -> {
                        Plan subquery = Expressions.getSubquery(node);
                        if (subquery != null) {
                            collectDefinitions(subquery);
                        }
                    });
                default -> {}
            }
        }

        void visitPart(Object part) {
            switch (part) {
                case Expression expression -> visitExpression(expression);
                case Plan plan -> visitPlan(plan);
                default -> {}
            }
        }

        private void visitPlan(Plan plan) {
            // Which rows a LIMIT or DISTINCT ON keeps among ties, and the order within an aggregate, can change with
            // the physical order.
            repeatable &= !(plan instanceof Plan.InputRelation
                    || plan instanceof Plan.CommonTableScan
                    || dependsOnRowOrder(plan));
            if (plan instanceof Plan.TableScan scan) {
                scans.add(scan);
            }
            Plans.getExpressions(plan).forEach(this::visitExpression);
            Plans.getInputs(plan).forEach(this::visitPlan);
        }

        private static boolean dependsOnRowOrder(Plan plan) {
            return switch (plan) {
                case Plan.Limit _, Plan.DistinctOn _, Plan.Window _ -> true;
                case Plan.SetOperation set -> !set.all() && !haveExactEquality(set.outputs());
                case Plan.Aggregate aggregate ->
                    !haveExactEquality(aggregate.keys())
                            || aggregate.calls().stream()
                                    .anyMatch(call ->
                                            Measure.findFactory(call) == null || !haveExactEquality(call.arguments()));
                default -> false;
            };
        }

        private static boolean haveExactEquality(List<Symbol> symbols) {
            return symbols.stream().allMatch(symbol -> Vectors.hasExactEquality(symbol.type()));
        }

        private void visitExpression(Expression expression) {
            if (expression instanceof Expression.Constant) {
                return;
            }
            if (Expressions.isRepeatable(expression)
                    && Collections.disjoint(definedSymbols, Expressions.getReferencedSymbols(expression))) {
                boundValues.add(expression);
                return;
            }
            switch (expression) {
                case Expression.Call call ->
                    repeatable &= isRepeatable(call.function()) && !ErrorCapture.isRelaxedCondition(call);
                case Expression.Cast cast -> repeatable &= isRepeatable(cast);
                default -> {}
            }
            Expressions.getOperands(expression).forEach(this::visitExpression);
            Plan subquery = Expressions.getSubquery(expression);
            if (subquery != null) {
                visitPlan(subquery);
            }
        }

        /** A stable function of a timestamptz depends on the time zone, which is part of the key; only {@code age} also reads the clock. */
        private static boolean isRepeatable(ScalarFunction function) {
            return function.volatility() == Volatility.IMMUTABLE
                    || (function.volatility() == Volatility.STABLE
                            && !function.name().equals("age")
                            && function.argumentTypes().stream()
                                    .anyMatch(type -> type.kind().hasTimeZone()));
        }

        /** A text that is cast to a date or time can be {@code now}. */
        private static boolean isRepeatable(Expression.Cast cast) {
            return cast.operand().type().getVectorKind() != VectorKind.BYTES
                    || cast.type().getVectorKind() == VectorKind.BYTES
                    || switch (cast.type().kind()) {
                        case BOOLEAN, SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> true;
                        default -> false;
                    };
        }
    }
}
