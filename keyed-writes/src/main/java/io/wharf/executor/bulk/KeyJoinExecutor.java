package io.wharf.executor.bulk;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.merge.KeyedWrite;
import io.wharf.executor.merge.MergeOperator;
import io.wharf.executor.merge.RowProgram;
import io.wharf.optimizer.placement.ExpressionPlacement;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DataFileCache;
import io.wharf.table.DatabaseSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the query of a bulk MERGE, upsert, UPDATE FROM or DELETE USING that joins on the target's primary key. It finds the
 * target rows through the key indexes, and decodes only their pages. See journal/key-join.md.
 */
public final class KeyJoinExecutor implements AutoCloseable {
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
                    MemoryUse.JOIN_WINDOWS.getLimitBytes() / (MAX_RUNNING_COUNT * WINDOWS_PER_QUERY));
        }
    }

    /** Further queries are passed on, to an executor that queues them and spills. */
    private static final int MAX_RUNNING_COUNT = 2;

    /** A join with a small source takes this part of the permits and the memory of another, so that all parts of a sparse write can run. */
    private static final int SMALL_JOIN_DIVISOR = 4;

    private static final int MAX_SMALL_SOURCE_ROW_COUNT = 2_000_000;

    /** A join waits for a permit about as long as the general executor would take for its target. */
    private static final long TARGET_ROWS_PER_WAITED_MILLI = 1000;

    /** The holder of a permit may be waiting for the write admission that the waiter holds. */
    private static final Duration MAX_PERMIT_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration PERMIT_POLL_PERIOD = Duration.ofMillis(10);

    /** The next window is read while the last tasks of the previous one run. */
    private static final int WINDOWS_PER_QUERY = 2;

    private static final int PENDING_TASKS_PER_WORKER = 2;

    /** The unread result of a task has about 4 MiB with wide rows, and is not charged to the memory pool. */
    private static final long HEAP_BYTES_PER_PENDING_TASK = 64 << 20;

    private final DataFileCache files;
    private final Settings settings;
    private final ExecutorService pool;
    private final TaskStream.Workers workers;
    private final MemoryAccount memory = MemoryPool.HEAP.openAccount(MemoryUse.JOIN_WINDOWS);
    private final Semaphore permits = new Semaphore(MAX_RUNNING_COUNT * SMALL_JOIN_DIVISOR);

    public KeyJoinExecutor(DataFileCache files, Settings settings) {
        this.files = files;
        this.settings = settings;
        pool = Executors.newFixedThreadPool(
                settings.workerCount,
                Thread.ofPlatform().name("key-join-", 0).daemon().factory());
        int maxPendingCount = Math.clamp(
                MemoryPool.HEAP.getHeapBytes() / HEAP_BYTES_PER_PENDING_TASK,
                1,
                PENDING_TASKS_PER_WORKER * settings.workerCount);
        workers = new TaskStream.Workers(pool, maxPendingCount);
    }

    /** Returns null unless {@code plan} has the form of a key join. {@code executor} runs its source and expressions. */
    public @Nullable KeyJoinQuery compileKeyJoin(Plan original, QueryExecutor executor) {
        Plan plan = deferConversions(original);
        Plan changes = plan instanceof Plan.With with ? with.input() : plan;
        KeyedWrite write = findKeyedWrite(changes);
        if (write == null) {
            return null;
        }
        MergeOperator merge = new MergeOperator(write, executor);
        Plan source =
                plan instanceof Plan.With with ? new Plan.With(with.tables(), merge.getSource()) : merge.getSource();
        boolean hasKeyList = !(RowProgram.findInput(changes) instanceof Plan.Join);
        return new KeyJoinQuery(
                plan,
                merge,
                Suppliers.memoize(() -> executor.prepareBulkQuery(source)),
                hasKeyList || write.lookup().filtersTarget(),
                this);
    }

    /** Returns null unless {@code changes} joins a source to its target, and runs as a key join on {@code snapshot} if its tables are large. */
    public static @Nullable KeyedWrite findKeyJoin(Plan changes, DatabaseSnapshot snapshot) {
        KeyedWrite write = RowProgram.findInput(changes) instanceof Plan.Join ? findKeyedWrite(changes) : null;
        return write != null
                        && SegmentColumns.allowRandomAccess(snapshot.getTable(
                                        write.lookup().target().table().id())
                                .getSegments())
                ? write
                : null;
    }

    /** Returns about how many source rows a join with the default settings takes at once. */
    public static long estimateWindowRowCount(KeyedWrite write, long targetRowCount) {
        return Math.clamp(
                Settings.createDefault().maxWindowBytes / KeyJoin.estimateRowBytes(write.source()),
                1,
                KeyJoin.computeMaxWindowRowCount(targetRowCount));
    }

    private static @Nullable KeyedWrite findKeyedWrite(Plan changes) {
        KeyedWrite write = KeyedWrite.analyzePlan(changes, false);
        if (write == null || !write.lookup().hasVariableKey() || !hasUnboundedRows(write.source())) {
            return null;
        }
        KeyedWrite.Lookup lookup = write.lookup();
        // The key is computed for every source row, even where the residual would have kept it from raising an error.
        return Expressions.isRepeatable(lookup.residual())
                        && (lookup.residual().equals(Expressions.TRUE)
                                || lookup.keys().stream().noneMatch(Fallibility::mayRejectInput))
                ? write
                : null;
    }

    /** Moves the columns of the source above the join if one divides or converts, since the write may skip the rows on which that fails. */
    private static Plan deferConversions(Plan plan) {
        boolean mayRejectRow = Plans.containsNode(
                RowProgram.findInput(plan instanceof Plan.With with ? with.input() : plan),
                node -> node instanceof Plan.Project
                        && Plans.getExpressions(node).stream().anyMatch(Fallibility::mayRejectInput));
        return mayRejectRow ? ExpressionPlacement.placeForLazyExecution(plan) : plan;
    }

    private static boolean hasUnboundedRows(Plan plan) {
        return plan instanceof Plan.TableScan
                || plan instanceof Plan.TableFunction
                || plan instanceof Plan.CommonTableScan
                || Plans.getInputs(plan).stream().anyMatch(KeyJoinExecutor::hasUnboundedRows);
    }

    /** Returns null unless {@code plan} only projects a table. The other executors are better at filters. */
    public @Nullable PhysicalPlan compilePageScan(Plan plan, QueryExecutor executor) {
        Plan input = plan;
        while (input instanceof Plan.Project project) {
            input = project.input();
        }
        return input instanceof Plan.TableScan scan && scan.rowAddress() == null && !RowProgram.hasSubquery(plan)
                ? new PageScanQuery(scan, RowProgram.extractProgram(plan), files, executor, workers)
                : null;
    }

    /** Returns null if the node already runs the equivalent of {@link #MAX_RUNNING_COUNT} large joins, or the memory pool has no room for another, until a timeout. */
    @Nullable
    RowStream tryStartJoin(MergeOperator merge, Supplier<PreparedQuery> sourceQuery, ExecutionContext context) {
        long targetRowCount =
                context.snapshot().getTable(merge.getTarget().table().id()).getRowCount();
        long sourceRowCount = countSourceRows(merge, context.snapshot());
        int permitCount = countPermits(merge, sourceRowCount, targetRowCount);
        long maxWindowBytes = Math.max(1, settings.maxWindowBytes * permitCount / SMALL_JOIN_DIVISOR);
        long windowBytes = WINDOWS_PER_QUERY * maxWindowBytes;
        long timeoutMillis = Math.min(MAX_PERMIT_TIMEOUT.toMillis(), targetRowCount / TARGET_ROWS_PER_WAITED_MILLI);
        long endNanos = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
        while (!tryAcquirePermits(permitCount, windowBytes)) {
            context.cancellation().throwIfCancelled();
            if (System.nanoTime() - endNanos >= 0) {
                return null;
            }
            Uninterruptibles.sleepUninterruptibly(PERMIT_POLL_PERIOD);
        }
        Runnable releaseJoin = () -> {
            memory.addBytes(-windowBytes);
            permits.release(permitCount);
        };
        try {
            return new TaskStream(
                    new KeyJoin(merge, files, context, sourceQuery.get().execute(context), maxWindowBytes, releaseJoin),
                    workers,
                    context.cancellation());
        } catch (RuntimeException | Error failure) {
            releaseJoin.run();
            throw failure;
        }
    }

    private boolean tryAcquirePermits(int permitCount, long windowBytes) {
        if (!permits.tryAcquire(permitCount)) {
            return false;
        }
        boolean hasMemory = memory.tryAcquireBytes(windowBytes, Long.MAX_VALUE);
        permits.release(hasMemory ? 0 : permitCount);
        return hasMemory;
    }

    /** Returns the rows that the source scans, or the greatest long if it has other inputs. */
    private static long countSourceRows(MergeOperator merge, DatabaseSnapshot snapshot) {
        return Plans.containsNode(
                        merge.getSource(),
                        node -> node instanceof Plan.TableFunction || node instanceof Plan.CommonTableScan)
                ? Long.MAX_VALUE
                : countScannedRows(merge.getSource(), snapshot);
    }

    /** A join takes the permits that its windows can fill, or one if its source has few rows, and at most an eighth of the target's. */
    private int countPermits(MergeOperator merge, long sourceRowCount, long targetRowCount) {
        if (sourceRowCount <= Math.min(MAX_SMALL_SOURCE_ROW_COUNT, targetRowCount / 8)) {
            return 1;
        }
        long windowBytes = Math.min(sourceRowCount, KeyJoin.computeMaxWindowRowCount(targetRowCount))
                * KeyJoin.estimateRowBytes(merge.getSource());
        return Math.clamp(
                Math.ceilDiv(windowBytes * SMALL_JOIN_DIVISOR, settings.maxWindowBytes), 1, SMALL_JOIN_DIVISOR);
    }

    private static long countScannedRows(Plan plan, DatabaseSnapshot snapshot) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        return nodes.stream()
                .mapToLong(node -> node instanceof Plan.TableScan scan
                        ? snapshot.getTable(scan.table().id()).getRowCount()
                        : 0)
                .sum();
    }

    @Override
    public void close() {
        pool.shutdown();
    }

    boolean isApplicable(Plan plan, MergeOperator merge, DatabaseSnapshot snapshot) {
        return countScannedRows(plan, snapshot) >= settings.minRowCount
                && (merge.getTargetColumns().isEmpty()
                        || SegmentColumns.allowRandomAccess(
                                snapshot.getTable(merge.getTarget().table().id())
                                        .getSegments()));
    }
}
