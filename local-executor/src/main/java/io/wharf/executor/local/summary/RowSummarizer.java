package io.wharf.executor.local.summary;

import io.wharf.common.CancellationPoints;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.IndexProbe;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.TableDifference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Passes rows of a shape's table through its steps and summarizes them, on several threads if they are many. */
final class RowSummarizer {
    /** The cost, in rows, of the work that a thread takes at a time. */
    static final int TASK_COST = 16_384;

    private static final int MAX_EDGE_COST = 4 * TASK_COST;

    /** A zone with more candidates is divided among tasks. */
    private static final int MAX_ZONE_CANDIDATE_COUNT = 65_536;

    /** The budget for each table row, which allows for a few joins. */
    private static final int BUDGET_PER_ROW = 16;

    /** Reads some rows of the table. */
    private interface Task {
        void readRows(Execution execution, Consumer<TableRows> consumer);
    }

    private final SummaryRequest request;
    private final Execution execution;
    private final @Nullable JoinCache joins;
    private final LongConsumer scanAdmission;
    private final AtomicLong readRowCount = new AtomicLong();

    /** {@code scanAdmission} gets the cost of each scan before it starts, and may throw. */
    RowSummarizer(SummaryRequest request, @Nullable JoinCache joins, LongConsumer scanAdmission) {
        this.request = request;
        this.execution = request.execution();
        this.joins = joins;
        this.scanAdmission = scanAdmission;
    }

    static long countRows(List<TableDifference.SegmentPositions> segments) {
        long rowCount = 0;
        for (TableDifference.SegmentPositions segment : segments) {
            rowCount += segment.positions().size();
        }
        return rowCount;
    }

    SummaryRequest getRequest() {
        return request;
    }

    /** Returns the number of table rows that have entered the steps. */
    long getReadRowCount() {
        return readRowCount.get();
    }

    Bucket createEmptyBucket() {
        return Bucket.createEmpty(request.factory().get());
    }

    Bucket summarizeRange(ValueRange range) {
        return summarizeRanges(range, LongList.of(range.start())).getBucket(0);
    }

    /** Summarizes the rows in {@code range}, partitioned at {@code starts}. */
    BucketBuilder summarizeRanges(ValueRange range, LongList starts) {
        BucketBuilder.Targets targets = new BucketBuilder.Targets(starts, List.of());
        return summarizeScan(restrictAccess(range), null, targets, List.of(request.getSnapshot()))
                .getFirst();
    }

    /** Returns the shape's scan of the rows in {@code range}. */
    TableAccess restrictAccess(ValueRange range) {
        TableAccess access = request.shape().pipeline().access();
        WindowColumn window = request.shape().window();
        return window == null ? access : window.restrictAccess(access, range);
    }

    /** Scans the request's snapshot, and joins the same rows with the dimensions of each of {@code joinedSnapshots}. */
    List<BucketBuilder> summarizeScan(
            TableAccess access,
            @Nullable KeyFilter keys,
            BucketBuilder.Targets targets,
            List<DatabaseSnapshot> joinedSnapshots) {
        List<ZoneScan> zones = listZones(access, keys);
        scanAdmission.accept(ZoneScan.sumCosts(zones));
        List<Task> tasks = createTasks(access, partitionByCost(zones, ZoneScan::estimateCost));
        return joinedSnapshots.stream()
                .map(snapshot -> runTasks(tasks, targets, snapshot))
                .toList();
    }

    /** Returns the rows in {@code range}, or null if they are too many. */
    @Nullable
    EdgeRows tryLoadEdge(ValueRange range) {
        TableAccess access = restrictAccess(range);
        List<ZoneScan> zones = listZones(access, null);
        if (ZoneScan.sumCosts(zones) > MAX_EDGE_COST) {
            return null;
        }
        BucketBuilder rows = runTasks(
                createTasks(access, List.of(zones)),
                new BucketBuilder.Targets(LongList.of(), List.of(range)),
                request.getSnapshot());
        return rows.hasAllEdgeRows() ? new EdgeRows(range).applyChanges(rows.getEdgeRows(range), List.of()) : null;
    }

    private List<ZoneScan> listZones(TableAccess access, @Nullable KeyFilter keys) {
        Execution binding = forkExecution(request.getSnapshot());
        binding.extendBudget(Integer.MAX_VALUE);
        return listZones(access, keys, binding);
    }

    /** Returns the zones of a scan, each of which is small enough for one task. */
    static List<ZoneScan> listZones(TableAccess access, @Nullable KeyFilter keys, Execution binding) {
        List<ZoneScan> zones = new ArrayList<>();
        access.bindScan(binding, keys == null ? null : new IndexProbe.Keys(keys))
                .listZones()
                .forEach(zone -> splitZone(zone, zones));
        return zones;
    }

    private static List<Task> createTasks(TableAccess access, List<List<ZoneScan>> batches) {
        List<Task> tasks = new ArrayList<>();
        for (List<ZoneScan> batch : batches) {
            tasks.add((worker, consumer) -> {
                batch.forEach(zone -> worker.extendBudget(zone.getCandidateCount()));
                access.readChunks(batch, worker, consumer);
            });
        }
        return tasks;
    }

    private static void splitZone(ZoneScan zone, List<ZoneScan> output) {
        if (zone.getCandidateCount() > MAX_ZONE_CANDIDATE_COUNT && zone.canSplit()) {
            zone.splitZone().forEach(child -> splitZone(child, output));
        } else {
            output.add(zone);
        }
    }

    /** Like {@link #summarizeScan} for those of the listed rows, which may belong to any snapshot, that {@code access} selects. */
    BucketBuilder summarizePositions(
            TableAccess access,
            List<TableDifference.SegmentPositions> segments,
            BucketBuilder.Targets targets,
            DatabaseSnapshot joinedSnapshot) {
        List<Task> tasks = new ArrayList<>();
        for (List<TableCache.SegmentRows> batch :
                partitionPositions(ChangedRows.admitCandidates(access, segments, execution))) {
            tasks.add((worker, consumer) -> access.readPositions(batch, worker, consumer));
        }
        return runTasks(tasks, targets, joinedSnapshot);
    }

    /** Divides {@code segments} into the rows of each task. */
    static List<List<TableCache.SegmentRows>> partitionPositions(List<TableCache.SegmentRows> segments) {
        List<TableCache.SegmentRows> slices = new ArrayList<>();
        for (TableCache.SegmentRows rows : segments) {
            IntArrayList positions = rows.positions();
            for (int start = 0; start < positions.size(); start += TASK_COST) {
                slices.add(
                        positions.size() <= TASK_COST
                                ? rows
                                : new TableCache.SegmentRows(
                                        rows.reader(),
                                        new IntArrayList(
                                                positions.elements(),
                                                start,
                                                Math.min(TASK_COST, positions.size() - start))));
            }
        }
        return partitionByCost(slices, slice -> slice.positions().size());
    }

    static <T> List<List<T>> partitionByCost(List<T> items, ToIntFunction<T> getCost) {
        List<List<T>> batches = new ArrayList<>();
        long cost = 0;
        for (int start = 0, index = 0; index < items.size(); index++) {
            cost += getCost.applyAsInt(items.get(index));
            if (cost >= TASK_COST || index == items.size() - 1) {
                batches.add(items.subList(start, index + 1));
                start = index + 1;
                cost = 0;
            }
        }
        return batches;
    }

    private BucketBuilder runTasks(List<Task> tasks, BucketBuilder.Targets targets, DatabaseSnapshot joinedSnapshot) {
        AtomicLong totalBytes = new AtomicLong();
        List<BucketBuilder> builders = request.cache().getWorkers().consumeTasks(tasks, queue -> {
            BucketBuilder builder = new BucketBuilder(request, targets);
            Execution worker = forkExecution(joinedSnapshot);
            for (Task task = queue.poll(); task != null; task = queue.poll()) {
                task.readRows(worker, chunk -> {
                    readRowCount.addAndGet(chunk.getRowCount());
                    request.cache().recordRows(chunk.getRowCount());
                    worker.extendBudget((long) BUDGET_PER_ROW * chunk.getRowCount());
                    long previousBytes = builder.getSizeBytes();
                    long sizeBytes = CancellationPoints.runCancellable(
                            worker.getContext().cancellation()::throwIfCancelled,
                            () -> Execution.runWithinMemoryBudget(() -> {
                                builder.addRows(
                                        joins == null
                                                ? request.shape().pipeline().applySteps(chunk, worker)
                                                : joins.applySteps(
                                                        Objects.requireNonNull(
                                                                request.shape().joins()),
                                                        request.shape().dimensions(),
                                                        chunk,
                                                        worker));
                                return builder.getSizeBytes();
                            }));
                    request.cache().checkSize(sizeBytes, totalBytes.addAndGet(sizeBytes - previousBytes));
                });
            }
            return builder;
        });
        builders.subList(1, builders.size()).forEach(builders.getFirst()::addBuilder);
        return builders.getFirst();
    }

    private Execution forkExecution(DatabaseSnapshot snapshot) {
        return request.withSnapshot(snapshot).execution();
    }
}
