package io.wharf.executor.planner;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.base.Suppliers;
import io.wharf.data.TableDefinition;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.bulk.KeyJoinExecutor;
import io.wharf.executor.bulk.KeyJoinQuery;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.executor.rowwise.RowByRowQuery;
import io.wharf.optimizer.rewrite.NullComparisons;
import io.wharf.optimizer.rewrite.OrderedJoins;
import io.wharf.optimizer.rewrite.SideEffectColumns;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DataFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compiles the physical plans that the form of a query allows. {@link PlannedQuery} chooses among them for each run. */
public final class PhysicalPlanner implements QueryExecutor {
    /** The name of the boolean session parameter that allows plans other than the general executor's. */
    public static final String ENABLE_LOCAL_EXECUTOR = "enable_local_executor";

    private final QueryExecutor general;
    private final LocalExecutor local;
    private final @Nullable KeyJoinExecutor keyJoins;
    private final boolean usesColumnCache;

    /** Sessions that prepare equal plans use the same columns and summaries, so they share their statistics.
     * The key is the hash code of the plan, because a key outlasts its weak value until the next use of the cache. */
    private final LoadingCache<Integer, QueryStatistics> analyticStatistics;

    /** Plans without key joins and page scans. */
    public PhysicalPlanner(LocalExecutor local) {
        this(local, null);
    }

    public PhysicalPlanner(LocalExecutor local, @Nullable KeyJoinExecutor keyJoins) {
        this(
                local.getGeneralExecutor(),
                local,
                keyJoins,
                true,
                Caffeine.newBuilder().weakValues().executor(Runnable::run).build(_ -> new QueryStatistics(true)));
    }

    private PhysicalPlanner(
            QueryExecutor general,
            LocalExecutor local,
            @Nullable KeyJoinExecutor keyJoins,
            boolean usesColumnCache,
            LoadingCache<Integer, QueryStatistics> analyticStatistics) {
        this.general = general;
        this.local = local;
        this.keyJoins = keyJoins;
        this.usesColumnCache = usesColumnCache;
        this.analyticStatistics = analyticStatistics;
    }

    public static boolean requiresGeneralExecutor(ExecutionContext context) {
        return "off".equals(context.session().findSetting(ENABLE_LOCAL_EXECUTOR));
    }

    /** Returns a planner for rows that are read once: it scans tables on {@code otherGeneral}, not in the column cache. */
    public PhysicalPlanner withoutColumnCache(QueryExecutor otherGeneral) {
        return new PhysicalPlanner(otherGeneral, local, keyJoins, false, analyticStatistics);
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return RowByRowQuery.needsRowOrder(plan)
                ? new RowByRowQuery(plan, this::prepareBatchQuery)
                : prepareBatchQuery(plan);
    }

    private PreparedQuery prepareBatchQuery(Plan original) {
        Plan plan = SideEffectColumns.applyLimitsFirst(NullComparisons.simplifyConditions(original));
        return createQuery(plan, keyJoins == null ? null : keyJoins.compileKeyJoin(plan, withoutColumnCache(general)));
    }

    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        return RowByRowQuery.needsRowOrder(plan)
                ? prepareQuery(plan)
                : createQuery(plan, keyJoins == null ? null : keyJoins.compilePageScan(plan, this));
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        local.warmFiles(table, files);
    }

    private PreparedQuery createQuery(Plan plan, @Nullable PhysicalPlan bulkPlan) {
        boolean mayRunLocally = usesColumnCache || !Plans.containsNode(plan, Plan.TableScan.class::isInstance);
        PhysicalPlan localPlan = mayRunLocally ? local.compileQuery(plan) : null;
        // Only a local run shows whether a condition on the target is selective.
        return bulkPlan instanceof KeyJoinQuery keyJoin && keyJoin.filtersTarget() && localPlan != null
                ? createQuery(plan, null, new AlternativePlans(localPlan, keyJoin))
                : createQuery(plan, bulkPlan, localPlan);
    }

    private PreparedQuery createQuery(Plan plan, @Nullable PhysicalPlan bulkPlan, @Nullable PhysicalPlan localPlan) {
        boolean isAnalytic = Plans.containsNode(plan, Plan.Aggregate.class::isInstance);
        return new PlannedQuery(
                plan,
                bulkPlan,
                localPlan,
                Suppliers.memoize(() -> usesColumnCache && !Plans.isVolatile(plan)
                        ? new IndexedGeneralQuery(plan, local, this::prepareGeneralQuery)
                        : prepareGeneralQuery(plan)),
                usesColumnCache ? local.createUsageRecorder(plan) : null,
                isAnalytic && usesColumnCache && localPlan != null
                        ? analyticStatistics.get(plan.hashCode())
                        : new QueryStatistics(isAnalytic));
    }

    private PreparedQuery prepareGeneralQuery(Plan plan) {
        return general.prepareQuery(SideEffectColumns.rewritePlan(OrderedJoins.lowerJoins(plan)));
    }
}
