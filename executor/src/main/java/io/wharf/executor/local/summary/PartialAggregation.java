package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation that precedes a pipeline's joins and equality filters, and groups by the values that those read. Its
 * summary serves every value of the filters and every version of the joined tables, but each query must pass all of its
 * groups through {@code deferredSteps}. It is therefore used only after the pipeline's own summaries have proved expensive.
 */
record PartialAggregation(
        SummaryShape shape, AggregateSummary.Layout layout, List<Step> deferredSteps, boolean defersEquality) {
    private static final int MIN_AVOIDABLE_SCAN_COUNT = 3;

    /** With more groups, an index and a summary for each frequent value are cheaper. */
    private static final int MAX_FILTERED_GROUP_COUNT = 4096;

    private static final int MAX_JOINED_GROUP_COUNT = 16_384;

    /** Returns null if nothing can be deferred, or if an aggregate reads a joined table. */
    static @Nullable PartialAggregation splitPipeline(
            Pipeline pipeline, AggregateSummary.Layout layout, SummaryPlanner planner) {
        Splitter splitter = new Splitter(pipeline.access().getScan());
        List<Expression> conditions = new ArrayList<>();
        for (Expression condition : pipeline.access().getConditions()) {
            if (splitter.isLocal(condition) && splitter.findFilteredOperand(condition) == null) {
                conditions.add(condition);
            } else if (!pipeline.access().getResidualConditions().contains(condition)) {
                splitter.addFilter(condition);
            }
        }
        pipeline.steps().forEach(splitter::addStep);
        if (splitter.deferredSteps.isEmpty() || !splitter.localSymbols.containsAll(layout.listCallInputs())) {
            return null;
        }

        Set<Symbol> needed = new LinkedHashSet<>(layout.keys());
        splitter.deferredSteps.reversed().forEach(step -> step.addReferencedSymbols(needed));
        List<Symbol> keys =
                needed.stream().filter(splitter.localSymbols::contains).toList();
        if (!keys.stream().allMatch(key -> Vectors.isComparable(key.type()))) {
            return null;
        }
        Pipeline retained =
                new Pipeline(pipeline.access().withoutHints().withConditions(conditions), splitter.retainedSteps);
        AggregateSummary.Layout partialLayout = new AggregateSummary.Layout(
                keys,
                layout.calls(),
                layout.factories(),
                splitter.defersEquality ? MAX_FILTERED_GROUP_COUNT : MAX_JOINED_GROUP_COUNT);
        SummaryShape shape = SummaryShape.findShape(retained, partialLayout, planner);
        return shape == null
                ? null
                : new PartialAggregation(shape, partialLayout, splitter.deferredSteps, splitter.defersEquality);
    }

    boolean isEnabled() {
        return shape.token().avoidableScanCount.get() >= MIN_AVOIDABLE_SCAN_COUNT;
    }

    /** Records a large scan for a summary of the whole pipeline. */
    void recordLargeScan(SummaryRequest.ScanCause cause) {
        if (cause == SummaryRequest.ScanCause.DIMENSION_CHANGE) {
            shape.token().avoidableScanCount.set(MIN_AVOIDABLE_SCAN_COUNT);
        } else if (cause == SummaryRequest.ScanCause.FIRST_BUILD && defersEquality) {
            shape.token().avoidableScanCount.incrementAndGet();
        }
    }

    /** Returns the aggregation with {@code totalLayout} of the whole pipeline, or null if this summary has failed. */
    @Nullable
    AggregateSummary findTotal(SummaryCache cache, AggregateSummary.Layout totalLayout, Execution execution) {
        SummaryRequest request = SummaryRequest.bindRequest(
                cache, shape, () -> new AggregateSummary(layout), layout.maxGroupCount(), execution, _ -> {});
        if (request == null) {
            return null;
        }
        cache.getEntry(request.key()).recordDemand(SummaryEntry.UNLIMITED_COST);
        if (!(request.findSummary() instanceof AggregateSummary summary)) {
            return null;
        }
        Rows rows = summary.listGroups();
        for (Step step : deferredSteps) {
            rows = step.transformRows(rows, execution);
        }
        AggregateSummary total = new AggregateSummary(totalLayout);
        total.addGroupRows(summary, rows);
        return total;
    }

    private static final class Splitter {
        /** The symbols that depend only on one row of the scanned table. */
        private final Set<Symbol> localSymbols;

        private final List<Step> retainedSteps = new ArrayList<>();
        private final List<Step> deferredSteps = new ArrayList<>();
        private boolean defersEquality;

        Splitter(Plan.TableScan scan) {
            this.localSymbols = new HashSet<>(scan.outputs());
        }

        boolean isLocal(Expression expression) {
            return Expressions.isRepeatable(expression)
                    && localSymbols.containsAll(Expressions.getReferencedSymbols(expression));
        }

        void addStep(Step step) {
            switch (step) {
                case Step.Filter filter -> addFilter(filter.condition());
                case Step.Project project -> {
                    List<Plan.Assignment> local = new ArrayList<>();
                    List<Plan.Assignment> deferred = new ArrayList<>();
                    project.assignments()
                            .forEach(assignment ->
                                    (isLocal(assignment.expression()) ? local : deferred).add(assignment));
                    addLocalAssignments(local);
                    if (!deferred.isEmpty()) {
                        deferredSteps.add(new Step.Project(deferred, false));
                    }
                }
                default -> deferredSteps.add(step);
            }
        }

        void addFilter(Expression condition) {
            Expression operand = isLocal(condition) ? findFilteredOperand(condition) : null;
            if (operand == null) {
                (isLocal(condition) ? retainedSteps : deferredSteps).add(new Step.Filter(condition));
                return;
            }
            // No plan has a negative symbol id, and -1 is reserved for row ordinals.
            Symbol key = new Symbol(-2 - deferredSteps.size(), operand.type());
            addLocalAssignments(List.of(new Plan.Assignment(key, operand)));
            deferredSteps.add(new Step.Filter(Expressions.mapOperands(
                    condition, part -> part.equals(operand) ? new Expression.Column(key) : part)));
            defersEquality = true;
        }

        private void addLocalAssignments(List<Plan.Assignment> assignments) {
            retainedSteps.add(new Step.Project(assignments, false));
            assignments.forEach(assignment -> localSymbols.add(assignment.symbol()));
        }

        /** Returns the one operand of an equality, IN list or ANY that depends on the row, or null. */
        @Nullable
        Expression findFilteredOperand(Expression condition) {
            boolean isEquality = switch (condition) {
                case Expression.Comparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
                case Expression.ArrayComparison comparison -> comparison.operator() == ComparisonOperator.EQUAL;
                default -> condition instanceof Expression.InList;
            };
            if (!isEquality) {
                return null;
            }
            List<Expression> operands = Expressions.getOperands(condition).stream()
                    .filter(operand ->
                            !Expressions.getReferencedSymbols(operand).isEmpty())
                    .toList();
            return operands.size() == 1 ? operands.getFirst() : null;
        }
    }
}
