package io.wharf.executor.local.operator;

import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** LIMIT and OFFSET, together with the sort below them, if there is one. */
public final class LimitOperator implements Operator {
    /** Beyond this, keeping the first rows of each zone costs more than sorting all rows once. */
    private static final int MAX_TOP_ROW_COUNT = 10_000;

    private final Plan.Limit plan;
    private final List<SortKey> keys;
    private final Operator input;
    private final @Nullable TopRowSource topRows;

    /** {@code addSummary} returns a source that answers from a summary of the pipeline, or else from the given search. */
    public LimitOperator(
            Plan.Limit plan,
            List<SortKey> keys,
            Operator input,
            BiFunction<Pipeline, TopRowSource.Search, TopRowSource> addSummary) {
        this.plan = plan;
        this.keys = keys;
        this.input = input;
        // The search passes a row through the steps more than once, which a volatile function would notice.
        this.topRows = input instanceof Pipeline pipeline && !pipeline.isVolatile()
                ? addSummary.apply(pipeline, createSearch(pipeline, keys))
                : null;
    }

    private static TopRowSource.Search createSearch(Pipeline pipeline, List<SortKey> keys) {
        Pipeline searchable =
                pipeline.removeRedundantSteps(keys.stream().map(SortKey::symbol).toList());
        ScanBudget budget = ScanBudget.estimateCost(searchable);
        return (limit, execution, findResult) -> new TopRowSearch(searchable, budget, keys, limit)
                .findRows(execution, rows -> pipeline.applySteps(rows, execution), findResult);
    }

    @Override
    public Rows execute(Execution execution) {
        long offset = evaluateCount(plan.offset(), 0, execution);
        long end = offset + evaluateCount(plan.count(), Integer.MAX_VALUE, execution);

        Rows rows = topRows != null && end > 0 && end <= MAX_TOP_ROW_COUNT
                ? topRows.findRows((int) end, execution)
                : input.execute(execution);
        int[] indexes = RowOrder.findFirstRows(rows, keys, end);
        int start = (int) Math.min(offset, indexes.length);
        return rows.selectRows(Arrays.copyOfRange(indexes, start, indexes.length), indexes.length - start);
    }

    private static long evaluateCount(Expression expression, long valueForNull, Execution execution) {
        long count = Evaluator.evaluateScalar(expression, execution) instanceof Long value ? value : valueForNull;
        if (count < 0) {
            throw new FallbackException("a negative row count is an error");
        }
        return Math.min(count, Integer.MAX_VALUE);
    }
}
