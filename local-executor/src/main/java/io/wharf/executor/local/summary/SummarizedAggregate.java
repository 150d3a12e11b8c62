package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** GROUP BY over a pipeline: from a rollup, from its own summary, from that of its partial aggregation, or else by {@code scan}. */
record SummarizedAggregate(
        SummaryCache cache,
        SummaryShape shape,
        AggregateSummary.Layout layout,
        List<RollupPlan> rollupPlans,
        @Nullable PartialAggregation partial,
        AggregateOperator scan)
        implements Operator {
    /** Beyond this, the general executor's parallel aggregation is the better choice. */
    static final int MAX_GROUP_COUNT = 250_000;

    /** Abandons an update of the pipeline's own summary in favor of the partial aggregation. */
    private static final class RestartException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RestartException() {
            super(null, null, false, false);
        }
    }

    @Override
    public Rows execute(Execution execution) {
        Rows shared =
                rollupPlans.isEmpty() ? null : cache.getRollups().findResult(rollupPlans, shape.window(), execution);
        if (shared != null) {
            return shared;
        }
        boolean triesPartial = partial != null && partial.isEnabled();
        SummaryRequest request = SummaryRequest.bindRequest(
                cache,
                shape,
                () -> new AggregateSummary(
                        shape.joins() == null ? layout : shape.joins().layout()),
                MAX_GROUP_COUNT,
                execution,
                cause -> recordLargeScan(cause, triesPartial, execution));
        if (request == null) {
            return scan.execute(execution);
        }
        SummaryEntry entry = cache.findEntry(request.key());
        long knownCost = entry == null ? 0 : entry.getMeanDirectCost();
        shared = recordRollupMiss(request, knownCost);
        if (shared != null) {
            return shared;
        }
        AggregateSummary total = (partial != null && triesPartial) ? partial.findTotal(cache, layout, execution) : null;
        if (total != null) {
            return total.buildResult();
        }
        try {
            return request.answerQuery(
                    UnaryOperator.identity(),
                    findResult -> scan.aggregateRows(execution, cost -> {
                        Rows result = knownCost < cache.getMinDirectCost() ? recordRollupMiss(request, cost) : null;
                        return result == null ? findResult.apply(cost) : result;
                    }));
        } catch (RestartException e) {
            return execute(execution);
        }
    }

    /** Returns the result if the miss of a query whose scan has {@code cost} leads to a rollup. */
    private @Nullable Rows recordRollupMiss(SummaryRequest request, long cost) {
        return rollupPlans.isEmpty() || cost < cache.getMinDirectCost()
                ? null
                : cache.getRollups().recordMiss(rollupPlans, request, cost);
    }

    private void recordLargeScan(SummaryRequest.ScanCause cause, boolean hasTriedPartial, Execution execution) {
        // A rollup serves all values of an equality for all statements.
        if (partial != null
                && (cause != SummaryRequest.ScanCause.FIRST_BUILD
                        || rollupPlans.isEmpty()
                        || layout.calls().stream().anyMatch(call -> !RollupMeasure.supportsCall(call))
                        || !cache.getRollups().isActive(rollupPlans.getFirst(), execution))) {
            partial.recordLargeScan(cause);
            if (cause == SummaryRequest.ScanCause.DIMENSION_CHANGE && !hasTriedPartial) {
                throw new RestartException();
            }
        }
    }
}
