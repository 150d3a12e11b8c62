package io.wharf.executor.local.summary;

import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import org.jspecify.annotations.Nullable;

/** GROUP BY over a pipeline: from its own summary, from that of its partial aggregation, or else by {@code scan}. */
record SummarizedAggregate(
        SummaryCache cache,
        SummaryShape shape,
        AggregateSummary.Layout layout,
        @Nullable PartialAggregation partial,
        Operator scan)
        implements Operator {
    /** Beyond this, the general executor's parallel aggregation is the better choice. */
    static final int MAX_GROUP_COUNT = 250_000;

    @Override
    public Rows execute(Execution execution) {
        AggregateSummary total = partial == null ? null : partial.findTotal(cache, layout, execution);
        if (total != null) {
            return total.buildResult();
        }
        SummaryRequest request = SummaryRequest.bindRequest(
                cache, shape, () -> new AggregateSummary(layout), MAX_GROUP_COUNT, execution, cause -> {
                    if (partial != null) {
                        partial.recordLargeScan(cause);
                    }
                });
        if (request == null) {
            return scan.execute(execution);
        }
        return request.findSummary() instanceof AggregateSummary summary
                ? summary.buildResult()
                : request.runScan(() -> scan.execute(execution));
    }
}
