package io.wharf.maintenance.compaction;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import io.wharf.catalog.TaskAttempts;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.store.StoreFullException;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import io.wharf.table.index.IndexMaintenance;
import io.wharf.table.merge.MergeStep;
import io.wharf.table.merge.WorkShare;
import io.wharf.table.projection.state.ProjectionMaintenance;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import io.wharf.table.write.FoldWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushes and compacts one database. A table has any number of flushes and several compactions at a time; their inputs are
 * disjoint, so they do not conflict. One thread calls {@link #scheduleWork}.
 */
final class DatabaseCompactor {
    enum TaskKind {
        SEAL,
        FLUSH,
        COMPACT,
        /** One of the concurrent compactions of a table. */
        COMPACTION_SLOT,
        MATERIALIZE,
        FOLD,
        INDEX,
        INDEX_MERGE,
        INDEX_SAMPLE,
        REFRESH,
        PROJECTION_BUILD,
        PROJECTION_MERGE;

        boolean isShared() {
            return this == COMPACTION_SLOT
                    || this == INDEX
                    || this == INDEX_MERGE
                    || this == PROJECTION_BUILD
                    || this == PROJECTION_MERGE;
        }

        String describeTask() {
            return switch (this) {
                case SEAL, FLUSH -> "a flush";
                case COMPACT, COMPACTION_SLOT -> "a compaction";
                case MATERIALIZE -> "a materialization";
                case FOLD -> "a fold";
                case INDEX -> "an index build";
                case INDEX_MERGE, INDEX_SAMPLE -> "an index merge";
                case REFRESH -> "a projection refresh";
                case PROJECTION_BUILD -> "a projection build";
                case PROJECTION_MERGE -> "a projection merge";
            };
        }
    }

    /** What a running task excludes others from: the segment whose first row has {@code id}, the layout, run or slot with it, or else the table. */
    record TaskKey(TaskKind kind, long id) {}

    /**
     * A rewrite that has chosen its inputs. It does not reference its snapshot, whose unflushed rows would stay in the heap.
     *
     * @param releasePin releases the pin that protects the inputs and uploads from the garbage collector
     */
    private record PreparedRewrite(Supplier<TransactionChanges> writer, boolean isPurge, Runnable releasePin) {}

    private static final TaskKey SEAL_KEY = new TaskKey(TaskKind.SEAL, 0);
    private static final TaskKey FOLD_KEY = new TaskKey(TaskKind.FOLD, 0);
    private static final TaskKey MATERIALIZE_KEY = new TaskKey(TaskKind.MATERIALIZE, 0);
    private static final Logger LOG = LoggerFactory.getLogger(DatabaseCompactor.class);
    private static final Duration IDLE_TAIL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration MAX_FLUSH_DELAY = Duration.ofSeconds(4);
    /** After a longer task, the node stays busy for this time, which covers the wait for the next inspection. */
    private static final Duration MIN_BUSY_TASK_DURATION = Duration.ofMillis(300);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** The inspections of a table with partial rows visit all its files, so they take only one part in this many of the time. */
    private static final int PARTIAL_INSPECTION_FACTOR = 50;

    // The uploads of a compaction that did not fit keep storage full for minutes, so its retries back off.
    private static final int FULL_STORAGE_BACKOFF_FACTOR = 4;
    private static final Duration MAX_FULL_STORAGE_DELAY = Duration.ofMinutes(17);
    /** A smaller idle tail stays in memory, where it is faster to read than a tiny file. */
    private static final long MIN_SEALED_BYTES = 1 << 20;
    /** Tails are sealed early when together they reach this fraction of the limit at which writes are refused. */
    private static final double TAIL_PRESSURE_FRACTION = 0.25;

    /** The owner's limit counts only up to this multiple of this node's, whose heap holds the rows too. */
    private static final int MAX_LIMIT_RATIO = 2;

    /** Id sets and deletion masks stay in the heap up to this share of the owner's limit on unflushed rows. */
    private static final int FOLD_BUDGET_DIVISOR = 16;

    /** Nodes that share compactions take ranges of this many row ids in turn. */
    private static final long SHARED_ROW_ID_COUNT = 1 << 24;

    private static class TaskDelays {
        final Map<TaskKey, Long> blockedUntilNanos = new ConcurrentHashMap<>();

        /** The pause after the next compaction that full storage refuses. */
        volatile long fullStorageDelayNanos = RETRY_DELAY.toNanos();
    }

    private static final class TableProgress extends TaskDelays {
        final IndexScheduler indexes;
        final ProjectionScheduler projections;
        long openBytes;
        long tailChangeNanos;
        long nextPartialInspectionNanos = Long.MIN_VALUE;
        final Map<Long, Long> sealedNanosByRowId = new HashMap<>();

        CompactionPolicy.@Nullable Inspection inspection;

        TableProgress(IndexScheduler indexes, ProjectionScheduler projections) {
            this.indexes = indexes;
            this.projections = projections;
        }
    }

    private final class TableTasks implements ProjectionScheduler.Tasks {
        private final TableDefinition table;
        private final TableProgress progress;

        TableTasks(TableDefinition table, TableProgress progress) {
            this.table = table;
            this.progress = progress;
        }

        @Override
        public boolean isBlocked(TaskKey key) {
            return DatabaseCompactor.this.isBlocked(key, progress);
        }

        @Override
        public void startTask(List<TaskKey> keys, Runnable task) {
            DatabaseCompactor.this.startTask(keys, progress, () -> {
                task.run();
                return false;
            });
        }

        @Override
        public PinnedSnapshot acquireSnapshot() {
            return database.acquireSnapshot(committedVersion.get(), false);
        }

        @Override
        public long commitStep(TaskKey key, Supplier<TransactionChanges> writer) {
            commitChanges(getPool(key.kind()).writeFiles(recordAttempts(key, table, writer)));
            return committedVersion.get();
        }

        @Override
        public void runMerge(TaskKey key, BiFunction<DatabaseState, WorkShare, Optional<MergeStep>> findStep) {
            new MergeLoop(this::acquireSnapshot, () -> share, ticker, mergePool)
                    .runMerge(
                            findStep,
                            writer -> commitChanges(
                                    recordAttempts(key, table, writer).get()));
        }
    }

    private final Database database;
    private final CompactionPolicy policy;
    private final FoldPolicy foldPolicy = new FoldPolicy();
    private final RewritePool flushPool;
    private final RewritePool compactionPool;
    private final RewritePool indexPool;
    private final RewritePool materializationPool;
    private final RewritePool projectionPool;
    private final MergePool mergePool;
    private final RewriteFailures failures;
    private final TaskAttempts attempts;
    private final Ticker ticker;
    private final ClusterFormat clusterFormat;
    private final long maxTailBytes;

    /** For the folds, of which the whole database has one at a time. */
    private final TaskDelays foldProgress = new TaskDelays();

    private final AtomicLong committedVersion = new AtomicLong();
    private Map<Long, TableProgress> tables = Map.of();
    private long inspectedVersion = -1;

    /** A raise of the cluster format makes the builds of declared indexes due, also in an idle database. */
    private int inspectedFormatVersion;

    private boolean workPending;
    private volatile WorkShare share = WorkShare.ALL;
    private final AtomicInteger sharedTaskCount = new AtomicInteger();
    private volatile long busyUntilNanos = Long.MIN_VALUE;

    DatabaseCompactor(
            Database database,
            CommitEnvironment environment,
            RewritePool flushPool,
            RewritePool compactionPool,
            RewritePool indexPool,
            RewritePool materializationPool,
            RewritePool projectionPool,
            MergePool mergePool,
            RewriteFailures failures,
            TaskAttempts attempts) {
        this.attempts = attempts;
        this.failures = failures;
        this.database = database;
        this.policy =
                new CompactionPolicy(environment.tableStorage().getOptions().fileRowCount());
        this.flushPool = flushPool;
        this.compactionPool = compactionPool;
        this.indexPool = indexPool;
        this.materializationPool = materializationPool;
        this.projectionPool = projectionPool;
        this.mergePool = mergePool;
        this.ticker = environment.ticker();
        this.clusterFormat = environment.tableStorage().getClusterFormat();
        this.maxTailBytes = environment.options().maxTailBytes();
    }

    /** Returns whether a task of a kind that several nodes can share is running, or has just ended. Thread-safe. */
    boolean isBusy() {
        return sharedTaskCount.get() > 0 || ticker.read() < busyUntilNanos;
    }

    /** Starts the tasks of {@code newShare} that are due. It does not touch the database if that is idle at {@code latestVersion}. */
    void scheduleWork(long latestVersion, WorkShare newShare) {
        if (!newShare.equals(share)) {
            share = newShare;
            workPending = true;
        }
        int formatVersion = clusterFormat.getVersion();
        if (!workPending && latestVersion <= inspectedVersion && formatVersion == inspectedFormatVersion) {
            return;
        }
        try (PinnedSnapshot snapshot = database.acquireSnapshot(committedVersion.get(), false)) {
            DatabaseState state = snapshot.getState();
            Map<Long, TableProgress> currentTables = new HashMap<>();
            for (RelationDefinition relation : state.getCatalog().getRelations()) {
                if (relation instanceof TableDefinition table) {
                    currentTables.put(
                            table.id(),
                            Objects.requireNonNullElseGet(
                                    tables.get(table.id()),
                                    () -> new TableProgress(
                                            new IndexScheduler(table.id(), indexPool, ticker),
                                            new ProjectionScheduler(database, table.id(), ticker))));
                }
            }
            tables = currentTables;
            // A database that has just changed is inspected again without waiting for its owner's next heartbeat.
            workPending = state.getVersion() > inspectedVersion;
            inspectedVersion = state.getVersion();
            inspectedFormatVersion = formatVersion;
            tables.forEach((tableId, progress) -> {
                if (share.isAssignedNode()) {
                    inspectTable(state, tableId, progress);
                }
                inspectSharedWork(state, tableId, progress);
            });
            if (share.isAssignedNode()
                    && (isBlocked(FOLD_KEY, foldProgress) || chooseFold(state).isPresent())) {
                startTask(List.of(FOLD_KEY), foldProgress, () -> {
                    foldSets();
                    return false;
                });
            }
        }
    }

    private Optional<FoldPolicy.Choice> chooseFold(DatabaseState state) {
        return clusterFormat.allowsFeature(FormatFeature.DELETE_RUNS)
                ? foldPolicy.chooseFold(state, database.getMaxTailBytes() / FOLD_BUDGET_DIVISOR)
                : Optional.empty();
    }

    /** Commits the next fold in the newest state. */
    private void foldSets() {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(committedVersion.get(), false)) {
            DatabaseState state = snapshot.getState();
            chooseFold(state).ifPresent(choice -> {
                commitChanges(getPool(TaskKind.FOLD)
                        .writeFiles(() -> FoldWriter.writeFold(state, choice.tableId(), choice.files())));
                foldPolicy.recordFold(choice);
            });
        } catch (WharfException exception) {
            // A compaction has replaced one of the files.
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                throw exception;
            }
        }
    }

    private void inspectTable(DatabaseState state, long tableId, TableProgress progress) {
        TableSnapshot table = state.getTable(tableId);
        List<Segment> tail = table.getTail();
        Set<Long> tailIds = collectFirstRowIds(tail);
        progress.sealedNanosByRowId.keySet().retainAll(tailIds);
        progress.blockedUntilNanos
                .keySet()
                .removeIf(key -> key.kind() == TaskKind.FLUSH && !tailIds.contains(key.id()));
        List<Segment> freeChunks = tail.stream()
                .filter(chunk -> !isBlocked(createFlushKey(chunk), progress))
                .toList();
        long waitingBytes = state.getTailBytes() - sumSizeBytes(tail) + sumSizeBytes(freeChunks);
        workPending |= freeChunks.size() < tail.size();
        inspectOpenChunks(tableId, progress, freeChunks, waitingBytes);
        flushSealedChunks(tableId, progress, freeChunks, waitingBytes);
        workPending |= progress.projections.inspectProjections(
                state,
                new TableTasks(table.getDefinition(), progress),
                pendingBytes -> isUnderPressure(waitingBytes, pendingBytes));
        if (!table.hasPartialRows()) {
            return;
        }
        if (ticker.read() < progress.nextPartialInspectionNanos) {
            workPending = true;
        } else {
            long startNanos = ticker.read();
            inspectFiles(table, progress, WorkShare.ALL);
            if (isBlocked(MATERIALIZE_KEY, progress)
                    || !policy.chooseMaterialization(table).isEmpty()) {
                startTask(
                        List.of(MATERIALIZE_KEY),
                        progress,
                        () -> rewriteSegments(TaskKind.MATERIALIZE, tableId, policy::chooseMaterialization));
            }
            progress.nextPartialInspectionNanos = startNanos + PARTIAL_INSPECTION_FACTOR * (ticker.read() - startNanos);
        }
    }

    private void inspectSharedWork(DatabaseState state, long tableId, TableProgress progress) {
        TableSnapshot table = state.getTable(tableId);
        progress.blockedUntilNanos.keySet().removeIf(key -> !isBlocked(key, progress));
        TableTasks tasks = new TableTasks(table.getDefinition(), progress);
        LongPredicate ownsLayout = share.nodeCount() == 1 ? _ -> true : selectOwnLayouts(state, tableId)::contains;
        workPending |= progress.indexes.inspectIndexes(state, tasks, share, ownsLayout);
        workPending |= progress.projections.inspectBuilds(state, tasks, () -> share);
        workPending |= progress.projections.inspectMerges(state, tasks, ownsLayout);
        if (!table.hasPartialRows()) {
            inspectFiles(table, progress, share);
        }
    }

    /** Gives the indexes and projections to the nodes in turn, and last to the assigned one, which also flushes. */
    private Set<Long> selectOwnLayouts(DatabaseState state, long tableId) {
        List<Long> layoutIds = Stream.concat(
                        ProjectionMaintenance.listProjections(state, tableId).stream()
                                .map(ProjectionMaintenance::getLayoutId),
                        new IndexMaintenance(state, tableId).listLayoutIds().reversed().stream())
                .toList();
        return IntStream.range(0, layoutIds.size())
                .filter(number -> share.hasUnit(number + 1L))
                .mapToObj(layoutIds::get)
                .collect(Collectors.toSet());
    }

    private void inspectFiles(TableSnapshot table, TableProgress progress, WorkShare fileShare) {
        long tableId = table.getDefinition().id();
        // The files of a table with partial rows depend on each other, and on full storage each attempt wastes its
        // uploads.
        int slotCount = table.hasPartialRows() || progress.fullStorageDelayNanos > RETRY_DELAY.toNanos()
                ? 1
                : compactionPool.getWriterCount();
        List<TaskKey> freeSlots = IntStream.range(0, compactionPool.getWriterCount())
                .mapToObj(slot -> new TaskKey(TaskKind.COMPACTION_SLOT, slot))
                .filter(key -> !isBlocked(key, progress))
                .toList();
        int runningCount = compactionPool.getWriterCount() - freeSlots.size();
        CompactionPolicy.Inspection inspection = policy.inspectTable(table, progress.inspection);
        progress.inspection = inspection;
        List<Segment> inputs = runningCount >= slotCount
                ? List.of()
                : policy.chooseCompaction(
                        inspection,
                        file -> !fileShare.hasUnit(file.data().getFirstRowId() / SHARED_ROW_ID_COUNT)
                                || (runningCount > 0 && isBlocked(createCompactionKey(file), progress)));
        workPending |= runningCount > 0 || !inputs.isEmpty();
        if (!inputs.isEmpty()) {
            List<Long> firstRowIds =
                    inputs.stream().map(file -> file.data().getFirstRowId()).toList();
            startTask(
                    Stream.concat(
                                    Stream.of(freeSlots.getFirst()),
                                    inputs.stream().map(DatabaseCompactor::createCompactionKey))
                            .toList(),
                    progress,
                    () -> rewriteSegments(
                            TaskKind.COMPACT, tableId, current -> policy.confirmCompaction(current, firstRowIds)));
        }
    }

    private static TaskKey createCompactionKey(Segment file) {
        return new TaskKey(TaskKind.COMPACT, file.data().getFirstRowId());
    }

    /** Waits briefly for more chunks, since each level of small files costs every reading node another decoding of the rows. */
    private void flushSealedChunks(long tableId, TableProgress progress, List<Segment> freeChunks, long waitingBytes) {
        for (List<Segment> run : policy.listSealedRuns(freeChunks)) {
            workPending = true;
            long sealedNanos = progress.sealedNanosByRowId.computeIfAbsent(
                    run.getFirst().data().getFirstRowId(), _ -> ticker.read());
            if (policy.isWorthFlushing(run)
                    || ticker.read() - sealedNanos > MAX_FLUSH_DELAY.toNanos()
                    || isUnderPressure(waitingBytes, sumSizeBytes(run))) {
                Set<Long> runIds = collectFirstRowIds(run);
                startTask(
                        run.stream().map(DatabaseCompactor::createFlushKey).toList(),
                        progress,
                        () -> rewriteSegments(
                                TaskKind.FLUSH,
                                tableId,
                                current -> current.getTail().stream()
                                        .filter(chunk ->
                                                runIds.contains(chunk.data().getFirstRowId()))
                                        .toList()));
            }
        }
    }

    private static TaskKey createFlushKey(Segment chunk) {
        return new TaskKey(TaskKind.FLUSH, chunk.data().getFirstRowId());
    }

    static long sumOpenBytes(List<Segment> chunks) {
        return sumSizeBytes(chunks.stream()
                .filter(chunk -> !((MemoryRows) chunk.data()).isSealed())
                .toList());
    }

    private static long sumSizeBytes(List<Segment> chunks) {
        return chunks.stream()
                .mapToLong(chunk -> ((MemoryRows) chunk.data()).getSizeBytes())
                .sum();
    }

    private static Set<Long> collectFirstRowIds(List<Segment> chunks) {
        return chunks.stream().map(chunk -> chunk.data().getFirstRowId()).collect(Collectors.toSet());
    }

    /** Returns whether the database's {@code tailBytes} are large, and {@code sizeBytes} of them is at least one table's share. */
    private boolean isUnderPressure(long tailBytes, long sizeBytes) {
        long pressureBytes =
                (long) (Math.min(database.getMaxTailBytes(), MAX_LIMIT_RATIO * maxTailBytes) * TAIL_PRESSURE_FRACTION);
        return tailBytes > pressureBytes && sizeBytes >= pressureBytes / tables.size();
    }

    private void inspectOpenChunks(long tableId, TableProgress progress, List<Segment> freeChunks, long waitingBytes) {
        long openBytes = sumOpenBytes(freeChunks);
        if (openBytes != progress.openBytes) {
            progress.openBytes = openBytes;
            progress.tailChangeNanos = ticker.read();
        }
        boolean large = openBytes >= MIN_SEALED_BYTES;
        boolean idle = ticker.read() - progress.tailChangeNanos > IDLE_TAIL_TIMEOUT.toNanos();
        workPending |= large;
        if ((large && idle) || (openBytes > 0 && isUnderPressure(waitingBytes, openBytes))) {
            startTask(List.of(SEAL_KEY), progress, () -> {
                commitChanges(Changes.createSealTail(tableId));
                return false;
            });
        }
    }

    /** @param task returns whether the next task of its kind should wait for as long as this one took */
    private void startTask(List<TaskKey> keys, TaskDelays progress, BooleanSupplier task) {
        TaskKind kind = keys.getFirst().kind();
        workPending = true;
        if (isBlocked(keys.getFirst(), progress)) {
            return;
        }
        keys.forEach(key -> progress.blockedUntilNanos.put(key, Long.MAX_VALUE));
        boolean backsOff = !getPool(kind).equals(flushPool);
        int sharedCount = kind.isShared() ? 1 : 0;
        sharedTaskCount.addAndGet(sharedCount);
        getPool(kind).startTask(() -> {
            long startNanos = ticker.read();
            long delayNanos = RETRY_DELAY.toNanos();
            try {
                delayNanos = task.getAsBoolean() ? ticker.read() - startNanos : 0;
                if (backsOff) {
                    progress.fullStorageDelayNanos = RETRY_DELAY.toNanos();
                }
            } catch (RuntimeException exception) {
                if (TaskAttempts.isSuspension(exception)) {
                    return;
                }
                if (backsOff && lacksSpace(exception)) {
                    delayNanos = progress.fullStorageDelayNanos;
                    progress.fullStorageDelayNanos =
                            Math.min(FULL_STORAGE_BACKOFF_FACTOR * delayNanos, MAX_FULL_STORAGE_DELAY.toNanos());
                }
                failures.recordFailure(database.getId(), exception);
                LOG.warn(
                        "{} in database {} failed and will be retried: {}",
                        kind,
                        database.getName(),
                        exception.toString());
            } finally {
                if (kind.isShared() && ticker.read() - startNanos > MIN_BUSY_TASK_DURATION.toNanos()) {
                    busyUntilNanos = ticker.read() + MIN_BUSY_TASK_DURATION.toNanos();
                }
                sharedTaskCount.addAndGet(-sharedCount);
                long untilNanos = ticker.read() + delayNanos;
                keys.forEach(key -> progress.blockedUntilNanos.put(key, untilNanos));
            }
        });
    }

    private RewritePool getPool(TaskKind kind) {
        return switch (kind) {
            case SEAL, FLUSH, FOLD, REFRESH -> flushPool;
            case COMPACT, COMPACTION_SLOT -> compactionPool;
            case MATERIALIZE -> materializationPool;
            case INDEX, INDEX_MERGE, INDEX_SAMPLE -> indexPool;
            case PROJECTION_BUILD, PROJECTION_MERGE -> projectionPool;
        };
    }

    /** Returns {@code writer} as a task that is suspended if it ends nodes. {@code key} has its first input row id, or its index layout. */
    private Supplier<TransactionChanges> recordAttempts(
            TaskKey key, TableDefinition table, Supplier<TransactionChanges> writer) {
        String name = "%s/%d-%s-%d".formatted(database.getId(), table.id(), key.kind(), key.id());
        String description = "%s of table %s.%s in database %s"
                .formatted(key.kind().describeTask(), table.schemaName(), table.name(), database.getName());
        return () -> attempts.runTask(name, description, writer);
    }

    /** Returns whether a task did not fit in storage or in this node's heap, or its row id sets in the owner's heap. */
    private static boolean lacksSpace(RuntimeException failure) {
        return Throwables.getRootCause(failure) instanceof StoreFullException
                || (failure instanceof WharfException refusal
                        && (refusal.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
                                || refusal.getSqlState() == SqlState.OUT_OF_MEMORY));
    }

    private boolean isBlocked(TaskKey key, TaskDelays progress) {
        return ticker.read() < progress.blockedUntilNanos.getOrDefault(key, Long.MIN_VALUE);
    }

    /** Rewrites what {@code chooseInputs} selects in the newest state. Returns whether that was a purge of one file. */
    private boolean rewriteSegments(TaskKind kind, long tableId, Function<TableSnapshot, List<Segment>> chooseInputs) {
        PreparedRewrite rewrite = prepareRewrite(tableId, chooseInputs, kind);
        if (rewrite == null) {
            return false;
        }
        try {
            long startNanos = ticker.read();
            TransactionChanges changes = getPool(kind).writeFiles(rewrite.writer);
            commitChanges(changes);
            LOG.debug(
                    "rewrote segments of table {} in database {} as {} files in {} ms",
                    tableId,
                    database.getName(),
                    changes.getRewritesList().stream()
                            .mapToInt(Rewrite::getOutputsCount)
                            .sum(),
                    (ticker.read() - startNanos) / 1_000_000);
            return rewrite.isPurge;
        } finally {
            rewrite.releasePin.run();
        }
    }

    private @Nullable PreparedRewrite prepareRewrite(
            long tableId, Function<TableSnapshot, List<Segment>> chooseInputs, TaskKind kind) {
        try (PinnedSnapshot snapshot = database.acquireSnapshot(committedVersion.get(), false)) {
            DatabaseState state = snapshot.getState();
            boolean exists = state.getCatalog().getRelations().stream().anyMatch(relation -> relation.id() == tableId);
            List<Segment> inputs = exists ? chooseInputs.apply(state.getTable(tableId)) : List.of();
            return inputs.isEmpty()
                    ? null
                    : new PreparedRewrite(
                            recordAttempts(
                                    new TaskKey(kind, inputs.getFirst().data().getFirstRowId()),
                                    state.getTable(tableId).getDefinition(),
                                    kind == TaskKind.MATERIALIZE
                                            ? Changes.prepareMaterialization(state, tableId, inputs)
                                            : Changes.prepareRewrite(state, tableId, inputs)),
                            inputs.size() == 1 && inputs.getFirst().data() instanceof DataFile,
                            snapshot.detachPin());
        }
    }

    private void commitChanges(TransactionChanges changes) {
        committedVersion.accumulateAndGet(database.commitMaintenance(changes), Math::max);
        failures.recordCommit(database.getId());
    }
}
