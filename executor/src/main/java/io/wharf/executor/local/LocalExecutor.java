package io.wharf.executor.local;

import com.google.common.base.Suppliers;
import io.wharf.common.HeapBudget;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.operator.SummaryCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers selective and recurring queries in Java, on the caller's thread, from cached columns, indexes and zone
 * summaries. It passes every other query to the general executor, before it has returned any row.
 */
public final class LocalExecutor implements QueryExecutor, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalExecutor.class);

    private final QueryExecutor general;
    private final ExecutorService workers;

    private final ColumnCache columns;
    private final SummaryCache summaries;
    /** Warming more new files than this would evict the files in use, and then the first of the new ones. */
    private final long maxWarmedBytes;

    public LocalExecutor(QueryExecutor general, DataFileCache files, ColumnCache.Settings cacheSettings) {
        this.general = general;
        this.maxWarmedBytes = files.getCapacityBytes() / 2;
        this.workers = Executors.newFixedThreadPool(
                Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2),
                Thread.ofPlatform().name("local-executor-", 0).daemon().factory());
        this.columns = new ColumnCache(files, cacheSettings);
        this.summaries = new SummaryCache(HeapBudget.SUMMARY_CACHE.getSizeBytes(), workers);
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return new RecordingQuery(plan, compileQuery(plan), columns);
    }

    /** Runs {@code plan}, which must have no side effects, and returns whether that needed no other executor. */
    public boolean canAnswerQuery(Plan plan, ExecutionContext context) {
        try {
            return compileQuery(plan) instanceof LocalQuery query && query.tryExecuteLocally(context) != null;
        } catch (WharfException e) {
            // The error is the answer, which only the statement's own run may report.
            return true;
        }
    }

    private PreparedQuery compileQuery(Plan plan) {
        try {
            Planner planner = new Planner(plan, columns, summaries, general);
            return new LocalQuery(
                    plan.outputs(),
                    planner.compileRoot(),
                    planner.getSubqueries(),
                    columns,
                    Suppliers.memoize(() -> general.prepareQuery(plan)),
                    plan,
                    new FallbackHistory());
        } catch (FallbackException e) {
            LOGGER.debug("The general executor prepares the query: {}", e.getMessage());
            return general.prepareQuery(plan);
        }
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        TableCache cache = columns.getTable(table.id());
        long sizeBytes = files.stream().mapToLong(DataFile::getSizeBytes).sum();
        if (!cache.getUsage().isInUse() || sizeBytes > maxWarmedBytes) {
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

    @Override
    public void close() {
        workers.shutdownNow();
        columns.close();
    }

    private record LocalQuery(
            List<Symbol> outputs,
            Operator root,
            IdentityHashMap<Plan, Subquery> subqueries,
            ColumnCache columns,
            Supplier<PreparedQuery> generalQuery,
            Plan plan,
            FallbackHistory history)
            implements PreparedQuery {
        @Override
        public RowStream execute(ExecutionContext context) {
            long startNanos = System.nanoTime();
            if (history.tryStartSkip()) {
                try {
                    return generalQuery.get().execute(context);
                } finally {
                    history.finishSkip(System.nanoTime() - startNanos);
                }
            }
            RowBatch batch = tryExecuteLocally(context);
            if (batch != null) {
                history.recordLocalAnswer();
                return RowStream.of(List.of(batch));
            }
            long fallbackNanos = System.nanoTime();
            RowStream rows = generalQuery.get().execute(context);
            history.recordFallback(
                    fallbackNanos - startNanos, System.nanoTime() - fallbackNanos, countTableRows(context));
            return rows;
        }

        private long countTableRows(ExecutionContext context) {
            LongAdder rowCount = new LongAdder();
            Plans.forEachNode(plan, node -> {
                if (node instanceof Plan.TableScan scan) {
                    rowCount.add(context.snapshot().getTable(scan.table().id()).getRowCount());
                }
            });
            return rowCount.sum();
        }

        private @Nullable RowBatch tryExecuteLocally(ExecutionContext context) {
            long unmapCount = columns.getUnmapCount();
            try {
                return root.execute(new Execution(context, subqueries)).getColumns(outputs);
            } catch (FallbackException e) {
                LOGGER.debug("The general executor runs the query: {}", e.getMessage());
            } catch (IllegalStateException | CompletionException e) {
                if (columns.getUnmapCount() == unmapCount) {
                    throw e;
                }
                LOGGER.debug("The general executor runs the query, whose columns were evicted", e);
            }
            return null;
        }

        @Override
        public List<String> explainPlan(ExecutionContext context) {
            List<String> lines =
                    new ArrayList<>(List.of("Local executor, if the query is selective or recurring; otherwise:"));
            lines.addAll(generalQuery.get().explainPlan(context));
            return lines;
        }
    }
}
