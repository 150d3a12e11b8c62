package io.wharf.executor.bulk;

import com.google.common.base.Suppliers;
import io.wharf.common.HeapBudget;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.Segment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Runs the query of a bulk MERGE, upsert, UPDATE FROM or DELETE USING that joins on the target's primary key. It finds the
 * target rows through the key indexes, and decodes only their pages. Another executor runs the source, the expressions and every
 * other query. See journal/key-join.md.
 */
public final class KeyJoinExecutor implements QueryExecutor, AutoCloseable {
    /**
     * The limits of one node.
     *
     * @param minRowCount a query whose tables have fewer rows in all is passed on
     * @param maxWindowBytes the most source rows that a query joins at once
     */
    public record Settings(int workerCount, long minRowCount, long maxWindowBytes) {
        public static Settings createDefault() {
            return new Settings(
                    Runtime.getRuntime().availableProcessors(),
                    100_000,
                    HeapBudget.JOIN_WINDOWS.getSizeBytes() / (MAX_RUNNING_COUNT * WINDOWS_PER_QUERY));
        }
    }

    /** Further queries are passed on, to an executor that queues them and spills. */
    private static final int MAX_RUNNING_COUNT = 2;

    /** The next window is read while the last tasks of the previous one run. */
    private static final int WINDOWS_PER_QUERY = 2;

    private static final int PENDING_TASKS_PER_WORKER = 2;

    private final QueryExecutor delegate;
    private final DataFileCache files;
    private final Settings settings;
    private final ExecutorService pool;
    private final TaskStream.Workers workers;
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT);

    public KeyJoinExecutor(QueryExecutor delegate, DataFileCache files, Settings settings) {
        this.delegate = delegate;
        this.files = files;
        this.settings = settings;
        pool = Executors.newFixedThreadPool(
                settings.workerCount,
                Thread.ofPlatform().name("key-join-", 0).daemon().factory());
        workers = new TaskStream.Workers(pool, PENDING_TASKS_PER_WORKER * settings.workerCount);
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return prepareQuery(plan, delegate);
    }

    /** Returns an executor with another delegate, which shares this one's threads and memory limit. */
    public QueryExecutor withDelegate(QueryExecutor otherDelegate) {
        return new QueryExecutor() {
            @Override
            public PreparedQuery prepareQuery(Plan plan) {
                return KeyJoinExecutor.this.prepareQuery(plan, otherDelegate);
            }

            @Override
            public void warmFiles(TableDefinition table, List<DataFile> newFiles) {
                otherDelegate.warmFiles(table, newFiles);
            }
        };
    }

    private PreparedQuery prepareQuery(Plan plan, QueryExecutor delegate) {
        KeyJoinPlan keyJoin = KeyJoinPlan.analyzePlan(plan);
        if (keyJoin == null) {
            return delegate.prepareQuery(plan);
        }
        Supplier<PreparedQuery> wholeQuery = Suppliers.memoize(() -> delegate.prepareQuery(plan));
        Supplier<PreparedQuery> sourceQuery = Suppliers.memoize(() -> prepareBulkQuery(keyJoin.source()));
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                if (!isApplicable(plan, keyJoin, context.snapshot()) || !permits.tryAcquire()) {
                    return wholeQuery.get().execute(context);
                }
                try {
                    return startJoin(keyJoin, delegate, sourceQuery, context);
                } catch (RuntimeException | StackOverflowError failure) {
                    permits.release();
                    throw failure;
                }
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                if (!isApplicable(plan, keyJoin, context.snapshot())) {
                    return wholeQuery.get().explainPlan(context);
                }
                List<String> lines = new ArrayList<>(
                        List.of("Key join on " + keyJoin.target().table().name() + ", with the source:"));
                lines.addAll(sourceQuery.get().explainPlan(context));
                return lines;
            }
        };
    }

    /** Decodes a table that the plan only projects on all workers, which is several times faster than streaming it from DuckDB. */
    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        Supplier<PreparedQuery> query = Suppliers.memoize(() -> delegate.prepareQuery(plan));
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                SourceScan scan = SourceScan.createScan(plan, files, delegate, context);
                return scan == null
                        ? query.get().execute(context)
                        : new TaskStream(scan, workers, context.cancellation());
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                return SourceScan.createScan(plan, files, delegate, context) == null
                        ? query.get().explainPlan(context)
                        : List.of("Parallel scan of all pages");
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> newFiles) {
        delegate.warmFiles(table, newFiles);
    }

    @Override
    public void close() {
        pool.shutdown();
    }

    private boolean isApplicable(Plan plan, KeyJoinPlan keyJoin, DatabaseSnapshot snapshot) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        long rowCount = 0;
        for (Plan node : nodes) {
            if (node instanceof Plan.TableScan scan) {
                for (Iterator<Segment> segments = snapshot.getTable(scan.table().id())
                                .getSegments()
                                .iterator();
                        segments.hasNext() && rowCount < settings.minRowCount; ) {
                    rowCount += segments.next().data().getRowCount();
                }
            }
        }
        return rowCount >= settings.minRowCount
                && (!keyJoin.readsTargetFiles()
                        || SegmentColumns.allowRandomAccess(
                                snapshot.getTable(keyJoin.target().table().id()).getSegments()));
    }

    private RowStream startJoin(
            KeyJoinPlan plan, QueryExecutor delegate, Supplier<PreparedQuery> sourceQuery, ExecutionContext context) {
        SliceJoin matchedJoin = new SliceJoin(plan, plan.matchedPrograms(), files, delegate, context);
        SliceJoin unmatchedJoin = new SliceJoin(plan, plan.unmatchedPrograms(), files, delegate, context);
        RowStream source = sourceQuery.get().execute(context);
        return new TaskStream(
                new KeyJoin(
                        plan.target().table(),
                        context.snapshot(),
                        source,
                        matchedJoin,
                        unmatchedJoin,
                        settings.maxWindowBytes,
                        permits::release),
                workers,
                context.cancellation());
    }
}
