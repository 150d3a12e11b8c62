package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.List;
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
        PipelineSplitter splitter = new PipelineSplitter(pipeline.access().getScan(), true);
        List<Expression> conditions = new ArrayList<>();
        for (Expression condition : pipeline.access().getConditions()) {
            if (splitter.isLocal(condition) && splitter.findFilteredOperand(condition) == null) {
                conditions.add(condition);
            } else if (!pipeline.access().getResidualConditions().contains(condition)) {
                splitter.addFilter(condition);
            }
        }
        pipeline.steps().forEach(splitter::addStep);
        if (!splitter.canDeferSteps(layout)) {
            return null;
        }

        List<Symbol> keys = splitter.listInputs(layout.keys());
        if (!keys.stream().allMatch(key -> Vectors.isComparable(key.type()))) {
            return null;
        }
        Pipeline retained =
                new Pipeline(pipeline.access().withoutHints().withConditions(conditions), splitter.getRetainedSteps());
        AggregateSummary.Layout partialLayout = new AggregateSummary.Layout(
                keys,
                layout.calls(),
                layout.factories(),
                splitter.hasDeferredEquality() ? MAX_FILTERED_GROUP_COUNT : MAX_JOINED_GROUP_COUNT);
        SummaryShape shape = SummaryShape.findShape(retained, partialLayout, planner);
        return shape == null
                ? null
                : new PartialAggregation(
                        shape, partialLayout, splitter.getDeferredSteps(), splitter.hasDeferredEquality());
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
        if (!(request.findAnswer() instanceof SummaryUpdate.Answer(AggregateSummary summary, var _))) {
            return null;
        }
        Rows rows = Step.applySteps(deferredSteps, summary.listGroups(), execution);
        AggregateSummary total = new AggregateSummary(totalLayout);
        total.addGroupRows(summary, rows);
        return total;
    }
}
