package io.wharf.executor;

import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;

/** Runs queries on the local executor, or directly on the general one in a session that has turned the former off. */
public record ExecutorSwitch(QueryExecutor local, QueryExecutor general) implements QueryExecutor {
    /** The name of the boolean session parameter. */
    public static final String ENABLE_LOCAL_EXECUTOR = "enable_local_executor";

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return switchQuery(plan, local.prepareQuery(plan));
    }

    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        return switchQuery(plan, local.prepareBulkQuery(plan));
    }

    private PreparedQuery switchQuery(Plan plan, PreparedQuery localQuery) {
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                return selectQuery(context).execute(context);
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return selectQuery(context).explainPlan(context);
            }

            private PreparedQuery selectQuery(ExecutionContext context) {
                return "off".equals(context.session().findSetting(ENABLE_LOCAL_EXECUTOR))
                        ? general.prepareQuery(plan)
                        : localQuery;
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        local.warmFiles(table, files);
    }
}
