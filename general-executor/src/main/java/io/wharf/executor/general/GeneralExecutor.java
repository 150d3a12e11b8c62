package io.wharf.executor.general;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.common.Cancellation;
import io.wharf.common.FatalErrors;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.DuckDbPlanText;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.printer.ExactOutputs;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs any plan by printing it as DuckDB SQL. A query that scans few rows starts in the light lane, on one thread. Other
 * queries, and those that turn out to be slow or large, run in the heavy lane: on all cores, at idle priority. While both lanes
 * are idle, a query of medium size {@linkplain LaneRace starts in both}. Each
 * lane has a worker process, which starts with its first query.
 */
public final class GeneralExecutor implements QueryExecutor, AutoCloseable {
    private static final long TIMER_PERIOD_MILLIS = 100;
    private static final int MAX_CONCURRENT_WARMED_FILES = 8;

    /** A scan of fewer rows has too few row groups for several threads. */
    private static final long MIN_PARALLEL_ROW_COUNT = 400_000;

    private static final List<SqlType> EXPLAIN_TYPES = List.of(SqlType.TEXT, SqlType.TEXT);

    private final DataFileCache fileCache;
    private final GeneralExecutorSettings settings;
    private final Lane lightLane;
    private final Lane heavyLane;
    private final LaneRace races = new LaneRace(System::nanoTime);
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("query-timer").daemon().factory());
    private final Future<?> interruptTask;

    private record TableColumn(long tableId, int columnId) {}

    /** The columns that {@link #warmFiles} fetches. */
    private final Cache<TableColumn, Boolean> recentColumns = Caffeine.newBuilder()
            .expireAfterWrite(Duration.ofMinutes(10))
            .executor(Runnable::run)
            .build();

    public GeneralExecutor(DataFileCache fileCache, GeneralExecutorSettings settings) {
        this.fileCache = fileCache;
        this.settings = settings;
        this.lightLane = new Lane("light", settings.light(), settings, false);
        this.heavyLane = new Lane("heavy", settings.heavy(), settings, true);
        interruptTask = timer.scheduleWithFixedDelay(
                FatalErrors.guardTask(() -> {
                    lightLane.enforceDeadlines();
                    heavyLane.enforceDeadlines();
                }),
                TIMER_PERIOD_MILLIS,
                TIMER_PERIOD_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Starts the worker processes in the background, so that the first queries need not wait for them. */
    public void startWorkers() {
        lightLane.startWorker();
        heavyLane.startWorker();
    }

    @Override
    public PreparedQuery prepareQuery(Plan plan) {
        return createQuery(plan, false);
    }

    /** Such a query is part of a large one, so it runs in the heavy lane, in any order, unless it is too small for several threads. */
    @Override
    public PreparedQuery prepareBulkQuery(Plan plan) {
        return createQuery(plan, true);
    }

    private PreparedQuery createQuery(Plan plan, boolean isBulk) {
        ExactOutputs outputs = new ExactOutputs(plan);
        List<SqlType> types = outputs.getPlan().getOutputTypes();
        return new PreparedQuery() {
            @Override
            public RowStream execute(ExecutionContext context) {
                BoundQuery query = new BoundQuery(outputs.getPlan(), context);
                for (Plan.TableScan scan : query.getScans()) {
                    query.listReadColumns(scan)
                            .forEach(column -> recentColumns.put(
                                    new TableColumn(scan.table().id(), column.id()), true));
                }
                RowStream rows = startRows(query, types, isBulk, context.cancellation());
                return new RowStream() {
                    @Override
                    public @Nullable RowBatch readBatch() {
                        RowBatch batch = rows.readBatch();
                        return batch == null ? null : outputs.restoreBatch(batch);
                    }

                    @Override
                    public long getBufferedBytes() {
                        return rows.getBufferedBytes();
                    }

                    @Override
                    public void close() {
                        rows.close();
                    }
                };
            }

            @Override
            public List<String> explainPlan(ExecutionContext context) {
                BoundQuery query = new BoundQuery(outputs.getPlan(), context);

                List<String> lines = new ArrayList<>(PlanText.describePlan(describeLane(query), plan, _ -> ""));
                lines.addAll(1, query.describeScans());
                return lines;
            }

            @Override
            public QueryProfile profileRun(ExecutionContext context) {
                BoundQuery query = new BoundQuery(outputs.getPlan(), context);
                RowBatch rows = startQuery(
                                query, "EXPLAIN (ANALYZE, FORMAT JSON) ", EXPLAIN_TYPES, context.cancellation())
                        .readAllBatches()
                        .getFirst();
                return DuckDbPlanText.describeProfile(
                        Stream.concat(Stream.of(describeLane(query)), query.describeScans().stream())
                                .toList(),
                        String.valueOf(rows.getColumn(1).getValue(0)),
                        outputs.getPlan(),
                        query.getTablesByPath());
            }
        };
    }

    @Override
    public void warmFiles(TableDefinition table, List<DataFile> files) {
        List<ColumnDefinition> columns = table.columns().stream()
                .filter(column -> recentColumns.getIfPresent(new TableColumn(table.id(), column.id())) != null)
                .toList();
        if (!columns.isEmpty()) {
            var _ = files.stream()
                    .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_WARMED_FILES, file -> {
                        fileCache.fetchColumns(file, columns);
                        return file;
                    }))
                    .toList();
        }
    }

    @Override
    public void close() {
        interruptTask.cancel(false);
        timer.shutdown();
        lightLane.close();
        heavyLane.close();
    }

    private String describeLane(BoundQuery query) {
        return "General executor, " + (isLight(query) ? lightLane : heavyLane).getName() + " lane";
    }

    private boolean isLight(BoundQuery query) {
        return query.estimateScanCost() <= settings.maxLightRowCount() && !query.callsSleep();
    }

    private RowStream startRows(BoundQuery query, List<SqlType> types, boolean isBulk, Cancellation cancellation) {
        boolean isParallel = query.estimateScanCost() >= MIN_PARALLEL_ROW_COUNT;
        if (isParallel && isBulk) {
            return startInHeavyLane(query::printSql, types, query.ordersRows(), cancellation);
        } else if (isParallel
                && isLight(query)
                && settings.heavy().threadCount() > 2
                && !lightLane.hasOpenResults()
                && !heavyLane.hasOpenResults()
                && races.isDue()
                && !query.isVolatile()) {
            return races.startQuery(
                            cancellation,
                            light -> tryLightLane(query::printSql, types, query.needsInputOrder(), light),
                            heavy -> startOnIdleCores(query, types, heavy))
                    .orElseGet(() -> startInHeavyLane(query::printSql, types, query.needsInputOrder(), cancellation));
        }
        return startQuery(query, "", types, cancellation);
    }

    private ResultStream startOnIdleCores(BoundQuery query, List<SqlType> types, Cancellation cancellation) {
        ResultStream result = new ResultStream(heavyLane, heavyLane.getAdmission(), fileCache, cancellation);
        result.forbidFetches();
        result.startQuery(query::printSql, types, query.needsInputOrder(), null);
        return result;
    }

    private RowStream startQuery(BoundQuery query, String prefix, List<SqlType> types, Cancellation cancellation) {
        Function<QueryResources, String> printer = resources -> prefix + query.printSql(resources);
        ResultStream result =
                isLight(query) ? tryLightLane(printer, types, query.needsInputOrder(), cancellation) : null;
        return result != null ? result : startInHeavyLane(printer, types, query.needsInputOrder(), cancellation);
    }

    /** The queries of a lane share its memory, so one that runs out of it beside others may succeed later. */
    private ResultStream startInHeavyLane(
            Function<QueryResources, String> printer,
            List<SqlType> types,
            boolean orderPreserved,
            Cancellation cancellation) {
        ResultStream result = new ResultStream(heavyLane, heavyLane.getAdmission(), fileCache, cancellation);
        try {
            result.startQuery(printer, types, orderPreserved, null);
        } catch (WharfException failure) {
            if (failure.getSqlState() == SqlState.OUT_OF_MEMORY && heavyLane.hasOpenResults()) {
                throw WharfException.createOverloaded(
                        "this compute group is overloaded: other queries hold its memory",
                        settings.heavy().delayLimits().retryAfter());
            }
            throw failure;
        }
        return result;
    }

    /** Returns null if the query needs more time or memory than the light lane gives before its first rows. A query that misses the cache starts again in the queue for such queries. An estimate of its misses would count the row groups that it skips. */
    private @Nullable ResultStream tryLightLane(
            Function<QueryResources, String> printer,
            List<SqlType> types,
            boolean orderPreserved,
            Cancellation cancellation) {
        ResultStream result = new ResultStream(lightLane, lightLane.getAdmission(), fileCache, cancellation);
        result.forbidFetches();
        try {
            try {
                result.startQuery(printer, types, orderPreserved, settings.lightTimeout());
            } catch (WharfException failure) {
                if (!result.isFetchRefused()) {
                    throw failure;
                }
                result = new ResultStream(lightLane, lightLane.getFetchAdmission(), fileCache, cancellation);
                result.startQuery(printer, types, orderPreserved, settings.lightTimeout());
            }
        } catch (WharfException failure) {
            if (result.isTimedOut() || failure.getSqlState() == SqlState.OUT_OF_MEMORY) {
                return null;
            }
            throw failure;
        }
        return result;
    }
}
