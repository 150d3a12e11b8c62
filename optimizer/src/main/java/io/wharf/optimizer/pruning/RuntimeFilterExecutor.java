package io.wharf.optimizer.pruning;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.optimizer.rewrite.InnerJoins;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DataFile;
import java.util.List;

/** Adds {@link JoinKeyRanges} to each execution of a join that reads a table of at least {@code minRowCount} rows. */
public record RuntimeFilterExecutor(QueryExecutor executor, long minRowCount) implements QueryExecutor {
    /** A scan of this many rows takes several times as long as the query for a range. */
    public static final long DEFAULT_MIN_ROW_COUNT = 1_000_000;

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        PreparedQuery unfiltered = executor.prepareQuery(plan);
        if (!Plans.containsNode(plan, InnerJoins::isJoinTree)) {
            return unfiltered;
        }
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                return addFilters(context).execute(context);
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return unfiltered.explainPlan(context);
            }

            @Override
            public QueryProfile profileRun(ExecutionContext context) {
                return addFilters(context).profileRun(context);
            }

            private PreparedQuery addFilters(ExecutionContext context) {
                boolean readsLargeTable = Plans.containsNode(
                        plan,
                        node -> node instanceof Plan.TableScan scan
                                && context.snapshot()
                                                .getTable(scan.table().id())
                                                .getRowCount()
                                        >= minRowCount);
                Plan filtered =
                        readsLargeTable ? new JoinKeyRanges(executor, context, minRowCount).addRanges(plan) : plan;
                return filtered.equals(plan) ? unfiltered : executor.prepareQuery(filtered);
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        executor.warmFiles(table, files);
    }
}
