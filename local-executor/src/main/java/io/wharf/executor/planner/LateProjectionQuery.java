package io.wharf.executor.planner;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.optimizer.rewrite.LateProjections;
import io.wharf.optimizer.rewrite.SideEffectColumns;
import io.wharf.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB computes a subquery's columns before a join, also for rows that the join removes. After a data exception that precedes
 * the first row, the query runs again with {@link LateProjections}. That plan is not the default, since it computes a column for
 * each match.
 */
final class LateProjectionQuery implements PreparedQuery {
    private final QueryExecutor executor;
    private final Plan plan;
    private final PreparedQuery query;
    private final boolean mayChangeSettings;

    LateProjectionQuery(QueryExecutor executor, Plan plan) {
        this.executor = executor;
        this.plan = plan;
        this.mayChangeSettings = SideEffectColumns.hasSideEffect(plan);
        this.query = executor.prepareQuery(plan);
    }

    @Override
    public RowStream execute(ExecutionContext context) {
        SettingReplay settings = new SettingReplay();
        try {
            return new RestartingStream(
                    query.execute(mayChangeSettings ? settings.recordChanges(context) : context),
                    settings.hideChanges(context));
        } catch (WharfException e) {
            return prepareLateQuery(e).execute(settings.hideChanges(context));
        }
    }

    @Override
    public List<String> explainPlan(ExecutionContext context) {
        return query.explainPlan(context);
    }

    @Override
    public QueryProfile profileRun(ExecutionContext context) {
        try {
            return query.profileRun(context);
        } catch (WharfException e) {
            return prepareLateQuery(e).profileRun(context);
        }
    }

    /** Throws {@code error} unless a later evaluation may avoid it. */
    private PreparedQuery prepareLateQuery(WharfException error) {
        if (!error.getSqlState().isDataException()) {
            throw error;
        }
        return executor.prepareQuery(LateProjections.rewritePlan(plan).orElseThrow(() -> error));
    }

    private final class RestartingStream implements RowStream {
        private volatile RowStream rows;

        /** Null once a restart is impossible, so that the stream does not retain the snapshot. */
        private @Nullable ExecutionContext restartContext;

        RestartingStream(RowStream rows, ExecutionContext context) {
            this.rows = rows;
            this.restartContext = context;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            ExecutionContext context = restartContext;
            restartContext = null;
            try {
                return rows.readBatch();
            } catch (WharfException e) {
                if (context == null) {
                    throw e;
                }
                PreparedQuery lateQuery = prepareLateQuery(e);
                rows.close();
                rows = RowStream.of(List.of());
                rows = lateQuery.execute(context);
                return rows.readBatch();
            }
        }

        @Override
        public long getBufferedBytes() {
            return rows.getBufferedBytes();
        }

        @Override
        public void close() {
            rows.close();
        }
    }
}
