package io.wharf.executor.local;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;
import java.util.function.BiConsumer;

/** Calls {@code listener} before each execution on {@code delegate}. */
public record ObservedExecutor(QueryExecutor delegate, BiConsumer<Plan, ExecutionContext> listener)
        implements QueryExecutor {
    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        PreparedQuery prepared = delegate.prepareQuery(plan);
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                listener.accept(plan, context);
                return prepared.execute(context);
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return prepared.explainPlan(context);
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        delegate.warmFiles(table, files);
    }
}
