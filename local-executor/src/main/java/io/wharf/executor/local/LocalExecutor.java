package io.wharf.executor.local;

import io.wharf.data.TableDefinition;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.ProjectionAdmission;
import io.wharf.executor.local.summary.SummaryCache;
import io.wharf.optimizer.placement.ExpressionPlacement;
import io.wharf.optimizer.rewrite.IntervalSums;
import io.wharf.optimizer.rewrite.JsonbEquality;
import io.wharf.optimizer.rewrite.ProjectedCommonTables;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers selective and recurring queries in Java, on the caller's thread, from cached columns, indexes and
 * summaries.
 */
public final class LocalExecutor implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalExecutor.class);

    private final QueryExecutor general;

    private final ColumnCache columns;
    private final SummaryCache summaries;
    private final long blockCacheBytes;
    private final ProjectionAdmission projectionAdmission =
            new ProjectionAdmission(Runtime.getRuntime().availableProcessors());

    public LocalExecutor(QueryExecutor general, DataFileCache files, ColumnCache.Settings cacheSettings) {
        this(general, files, cacheSettings, SummaryCache.Settings.createDefault());
    }

    public LocalExecutor(
            QueryExecutor general,
            DataFileCache files,
            ColumnCache.Settings cacheSettings,
            SummaryCache.Settings summarySettings) {
        this.general = general;
        this.blockCacheBytes = files.getCapacityBytes();
        this.columns = new ColumnCache(files, cacheSettings);
        files.setBaseRowReader(columns::readRows);
        this.summaries = new SummaryCache(summarySettings);
    }

    /** Returns the executor of the plan nodes that have no local form. */
    public QueryExecutor getGeneralExecutor() {
        return general;
    }

    public long getBlockCacheBytes() {
        return blockCacheBytes;
    }

    public SummaryCache getSummaries() {
        return summaries;
    }

    /** Returns null if {@code plan} has no local form. */
    public @Nullable PhysicalPlan compileQuery(Plan plan) {
        try {
            Plan rewritten = IntervalSums.rewritePlan(JsonbEquality.rewritePlan(
                    ExpressionPlacement.placeForLazyExecution(ProjectedCommonTables.rewritePlan(plan))));
            return new LocalQuery(
                    rewritten, () -> new Planner(rewritten, columns, summaries, general), columns, projectionAdmission);
        } catch (FallbackException e) {
            LOGGER.debug("The query has no local form: {}", e.getMessage());
            return null;
        }
    }

    public UsageRecorder createUsageRecorder(Plan plan) {
        return new UsageRecorder(plan, columns);
    }

    /** Runs {@code plan}, which must have no side effects, and returns whether that needed no other executor. */
    public boolean canAnswerQuery(Plan plan, ExecutionContext context) {
        return compileQuery(plan) instanceof LocalQuery query && query.fitsBudget(context);
    }

    /** See {@link QueryExecutor#warmFiles}. */
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        TableCache cache = columns.getTable(table.id());
        long sizeBytes = files.stream().mapToLong(DataFile::getColumnBytes).sum();
        // Warming more would evict the files in use, and then the first of the new ones.
        if (!cache.getUsage().isInUse() || sizeBytes > blockCacheBytes / 2) {
            return;
        }
        CompletableFuture<Void> warming = CompletableFuture.runAsync(
                () -> {
                    general.warmFiles(table, files);
                    cache.warmFiles(table, files);
                },
                Thread::startVirtualThread);
        // The writer of the files waits for this call. A node that only runs long scans must not delay it, and a query
        // that meets a failed load repeats it.
        if (cache.getUsage().isInteractive()) {
            warming.join();
        }
    }

    public ColumnCache getColumnCache() {
        return columns;
    }

    @Override
    public void close() {
        summaries.close();
        columns.close();
    }
}
