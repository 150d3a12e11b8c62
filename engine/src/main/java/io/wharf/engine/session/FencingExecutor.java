package io.wharf.engine.session;

import com.google.common.base.Suppliers;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.optimizer.placement.BarrierFences;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a plan with its {@link BarrierFences} if the statement's user may not read the rows that its views and policies hide. */
public record FencingExecutor(QueryExecutor executor) implements QueryExecutor {
    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return BarrierFences.mayHideRows(plan)
                ? new FencedQuery(plan, executor, executor::prepareQuery)
                : executor.prepareQuery(plan);
    }

    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        return BarrierFences.mayHideRows(plan)
                ? new FencedQuery(plan, executor, executor::prepareBulkQuery)
                : executor.prepareBulkQuery(plan);
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        executor.warmFiles(table, files);
    }

    /** Returns whether {@code plan} needs fences in {@code context}, so that it must not run without this executor. */
    public static boolean needsFences(Plan plan, QueryExecutor executor, ExecutionContext context) {
        return BarrierFences.mayHideRows(plan)
                && new FencedQuery(plan, executor, executor::prepareQuery).selectScope(context)
                        != BarrierFences.Scope.NONE;
    }

    private static final class FencedQuery implements PreparedQuery {
        private final Function<Plan, PreparedQuery> preparer;
        private final PreparedQuery unfenced;
        private final Supplier<BarrierFences> fences;
        private final Supplier<Optional<PreparedQuery>> constantsQuery;
        private final Map<BarrierFences.Scope, PreparedQuery> queriesByScope = new ConcurrentHashMap<>(0);

        FencedQuery(Plan plan, QueryExecutor executor, Function<Plan, PreparedQuery> preparer) {
            this.preparer = preparer;
            this.unfenced = preparer.apply(plan);
            this.fences = Suppliers.memoize(() -> new BarrierFences(plan));
            this.constantsQuery =
                    Suppliers.memoize(() -> fences.get().createConstantsQuery().map(executor::prepareQuery));
        }

        @Override
        public RowStream execute(ExecutionContext context) {
            return selectQuery(context).execute(context);
        }

        @Override
        public List<String> explainPlan(ExecutionContext context) {
            return selectQuery(context).explainPlan(context);
        }

        @Override
        public QueryProfile profileRun(ExecutionContext context) {
            return selectQuery(context).profileRun(context);
        }

        private PreparedQuery selectQuery(ExecutionContext context) {
            BarrierFences.Scope scope = selectScope(context);
            return scope == BarrierFences.Scope.NONE
                    ? unfenced
                    : queriesByScope.computeIfAbsent(
                            scope, _ -> preparer.apply(fences.get().addFences(scope)));
        }

        private BarrierFences.Scope selectScope(ExecutionContext context) {
            if (!(context.session() instanceof StatementContext statement)
                    || !fences.get().mayNeedFences()
                    || !statement.hasHiddenRows()) {
                return BarrierFences.Scope.NONE;
            }
            try {
                List<RowBatch> constants = constantsQuery
                        .get()
                        .map(query -> query.execute(context).readAllBatches())
                        .orElse(List.of());
                return fences.get().selectScope(constants);
            } catch (WharfException _) {
                context.cancellation().throwIfCancelled();
                return BarrierFences.Scope.ALL_BARRIERS;
            }
        }
    }
}
