package io.wharf.executor.local;

import com.google.common.base.Suppliers;
import io.wharf.common.HeapBudget;
import io.wharf.common.IdleThreads;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.operator.SummaryCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.runtime.Subquery;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers selective and recurring queries in Java, on the caller's thread, from cached columns, indexes and zone
 * summaries. It passes every other query to the general executor, before it has returned any row.
 */
public final class LocalExecutor implements QueryExecutor, AutoCloseable {
    /** The heap budgets of the two caches, and the number of threads that fill them. */
    public record Settings(long columnCacheBytes, long summaryCacheBytes, int workerCount) {
        public static Settings createDefault() {
            return new Settings(
                    HeapBudget.COLUMN_CACHE.getSizeBytes(),
                    HeapBudget.SUMMARY_CACHE.getSizeBytes(),
                    Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(LocalExecutor.class);

    private final QueryExecutor general;
    private final ExecutorService workers;
    private final ExecutorService idleWorkers;
    private final ColumnCache columns;
    private final SummaryCache summaries;
    private final InteractiveTables interactiveTables = new InteractiveTables();

    public LocalExecutor(QueryExecutor general, DataFileCache files, Settings settings) {
        this.general = general;
        this.workers = Executors.newFixedThreadPool(
                settings.workerCount(),
                Thread.ofPlatform().name("local-executor-", 0).daemon().factory());
        this.idleWorkers = Executors.newFixedThreadPool(
                Runtime.getRuntime().availableProcessors(),
                IdleThreads.wrapFactory(
                        Thread.ofPlatform().name("local-warming-", 0).daemon().factory()));
        this.columns = new ColumnCache(files, settings.columnCacheBytes(), workers);
        this.summaries = new SummaryCache(settings.summaryCacheBytes(), workers);
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return interactiveTables.observeQuery(plan, compileQuery(plan));
    }

    private PreparedQuery compileQuery(Plan plan) {
        try {
            Planner planner = new Planner(plan, columns, summaries);
            return new LocalQuery(
                    plan.outputs(),
                    planner.compilePlan(plan, List.of()),
                    planner.getSubqueries(),
                    Suppliers.memoize(() -> general.prepareQuery(plan)));
        } catch (FallbackException e) {
            LOGGER.debug("The general executor prepares the query: {}", e.getMessage());
            return general.prepareQuery(plan);
        }
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        CompletableFuture<Void> warming = CompletableFuture.runAsync(
                () -> {
                    columns.getTable(table.id()).warmFiles(table, files, idleWorkers);
                    general.warmFiles(table, files);
                },
                Thread::startVirtualThread);
        // The writer of the files waits for this call. A node that only runs long scans must not delay it, and a query
        // that meets a failed load repeats it.
        if (interactiveTables.containsTable(table.id())) {
            warming.join();
        }
    }

    @Override
    public void close() {
        workers.shutdownNow();
        idleWorkers.shutdownNow();
    }

    private record LocalQuery(
            List<Symbol> outputs,
            Operator root,
            IdentityHashMap<Plan, Subquery> subqueries,
            Supplier<PreparedQuery> generalQuery)
            implements PreparedQuery {
        @Override
        public RowStream execute(ExecutionContext context) {
            try {
                return RowStream.of(
                        List.of(root.execute(new Execution(context, subqueries)).getColumns(outputs)));
            } catch (FallbackException e) {
                LOGGER.debug("The general executor runs the query: {}", e.getMessage());
                return generalQuery.get().execute(context);
            }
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
