package io.wharf.executor.local.summary;

import io.wharf.executor.local.operator.AggregateOperator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** GROUP BY over a pipeline: from its own summary, from that of its partial aggregation, or else by {@code scan}. */
record SummarizedAggregate(
        SummaryCache cache,
        SummaryShape shape,
        AggregateSummary.Layout layout,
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
        boolean triesPartial = partial != null && partial.isEnabled();
        AggregateSummary total = (partial != null && triesPartial) ? partial.findTotal(cache, layout, execution) : null;
        if (total != null) {
            return total.buildResult();
        }
        SummaryRequest request = SummaryRequest.bindRequest(
                cache,
                shape,
                () -> new AggregateSummary(
                        shape.joins() == null ? layout : shape.joins().layout()),
                MAX_GROUP_COUNT,
                execution,
                cause -> recordLargeScan(cause, triesPartial));
        try {
            return request == null
                    ? scan.execute(execution)
                    : request.answerQuery(
                            UnaryOperator.identity(), findResult -> scan.aggregateRows(execution, findResult));
        } catch (RestartException e) {
            return execute(execution);
        }
    }

    private void recordLargeScan(SummaryRequest.ScanCause cause, boolean hasTriedPartial) {
        if (partial != null) {
            partial.recordLargeScan(cause);
            if (cause == SummaryRequest.ScanCause.DIMENSION_CHANGE && !hasTriedPartial) {
                throw new RestartException();
            }
        }
    }
}
