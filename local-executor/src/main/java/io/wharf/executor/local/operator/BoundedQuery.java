package io.wharf.executor.local.operator;

import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A part of a query that is compiled by itself, without summaries, and that serves only if it proves to be selective. */
public record BoundedQuery(Operator operator, List<Symbol> outputs, IdentityHashMap<Plan, Subquery> subqueries) {
    /** About 1 ms of work, which bounds what is lost to a failed attempt or to a summary that would have answered. */
    static final long MAX_ROW_COUNT = 50_000;

    /** Returns null if the query needs over {@code maxRowCount} rows of budget. Column i of {@code keys} is the input relation "i". */
    @Nullable
    Rows tryExecute(RowBatch keys, long maxRowCount, Execution execution) {
        ExecutionContext context =
                execution.getContext().withInputs(name -> List.of(keys.selectColumns(List.of(Integer.parseInt(name)))));
        return execution.tryWithinBudget(
                Math.min(maxRowCount, MAX_ROW_COUNT),
                context,
                subqueries,
                attempt -> Rows.of(outputs, operator.execute(attempt).getColumns(outputs)));
    }

    /** Returns an operator that runs this query for the result of {@code findKeys}, or else runs {@code unrestricted}. */
    public Operator createOperator(Function<Execution, @Nullable RowBatch> findKeys, Operator unrestricted) {
        return execution -> {
            RowBatch keys = findKeys.apply(execution);
            Rows rows = keys == null ? null : tryExecute(keys, MAX_ROW_COUNT, execution);
            return rows == null ? unrestricted.execute(execution) : rows;
        };
    }
}
