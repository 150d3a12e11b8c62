package io.wharf.executor.local.summary;

import io.wharf.executor.local.cache.TableCache;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.scan.IndexProbe;
import io.wharf.executor.local.scan.KeyFilter;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.local.scan.TableRows;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableDifference;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Passes rows of a shape's table through its steps and summarizes them, on all cores if they are many. */
final class RowSummarizer {
    /** The cost, in rows, of the work that a thread takes at a time. */
    static final int TASK_COST = 16_384;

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
    private final LongConsumer scanAdmission;

    /** {@code scanAdmission} gets the cost of each scan before it starts, and may throw. */
    RowSummarizer(SummaryRequest request, LongConsumer scanAdmission) {
        this.request = request;
        this.execution = request.execution();
        this.scanAdmission = scanAdmission;
    }

    static long countRows(List<TableDifference.SegmentPositions> segments) {
        long rowCount = 0;
        for (TableDifference.SegmentPositions segment : segments) {
            rowCount += segment.positions().size();
        }
        return rowCount;
    }

    Bucket createEmptyBucket() {
        return Bucket.createEmpty(request.factory().get());
    }

    Bucket summarizeRange(ValueRange range) {
        return summarizeRanges(range, new long[] {range.start()}).getBucket(0);
    }

    /** Summarizes the rows in {@code range}, partitioned at {@code starts}. */
    BucketBuilder summarizeRanges(ValueRange range, long[] starts) {
        return summarizeScan(restrictAccess(range), null, starts, List.of(request.getSnapshot()))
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
            TableAccess access, @Nullable KeyFilter keys, long[] starts, List<DatabaseSnapshot> joinedSnapshots) {
        Execution binding = forkExecution(execution.getContext().snapshot());
        binding.extendBudget(Integer.MAX_VALUE);
        List<ZoneScan> zones = new ArrayList<>();
        access.bindScan(binding, keys == null ? null : new IndexProbe.Keys(keys))
                .listZones()
                .forEach(zone -> splitZone(zone, zones));
        long cost = 0;
        for (ZoneScan zone : zones) {
            cost += zone.estimateCost();
        }
        scanAdmission.accept(cost);

        List<Task> tasks = new ArrayList<>();
        for (List<ZoneScan> batch : partitionByCost(zones, ZoneScan::estimateCost)) {
            tasks.add((worker, consumer) -> {
                batch.forEach(zone -> worker.extendBudget(zone.getCandidateCount()));
                access.readChunks(batch, worker, consumer);
            });
        }
        return joinedSnapshots.stream()
                .map(snapshot -> runTasks(tasks, starts, snapshot))
                .toList();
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
            long[] starts,
            DatabaseSnapshot joinedSnapshot) {
        List<TableCache.SegmentRows> slices = new ArrayList<>();
        for (TableCache.SegmentRows rows : access.admitPositions(segments, execution)) {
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
        List<Task> tasks = new ArrayList<>();
        for (List<TableCache.SegmentRows> batch :
                partitionByCost(slices, slice -> slice.positions().size())) {
            tasks.add((worker, consumer) -> access.readPositions(batch, worker, consumer));
        }
        return runTasks(tasks, starts, joinedSnapshot);
    }

    private static <T> List<List<T>> partitionByCost(List<T> items, ToIntFunction<T> getCost) {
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

    private BucketBuilder runTasks(List<Task> tasks, long[] starts, DatabaseSnapshot joinedSnapshot) {
        AtomicLong totalBytes = new AtomicLong();
        List<BucketBuilder> builders = request.cache().getWorkers().consumeTasks(tasks, queue -> {
            WindowColumn window = request.shape().window();
            BucketBuilder builder =
                    new BucketBuilder(request.factory(), window == null ? null : window.symbol(), starts);
            Execution worker = forkExecution(joinedSnapshot);
            for (Task task = queue.poll(); task != null; task = queue.poll()) {
                task.readRows(worker, chunk -> {
                    request.cache().recordRows(chunk.getRowCount());
                    worker.extendBudget((long) BUDGET_PER_ROW * chunk.getRowCount());
                    long previousBytes = builder.getSizeBytes();
                    builder.addRows(request.shape().pipeline().applySteps(chunk, worker));
                    request.cache()
                            .checkSize(
                                    builder.getSizeBytes(),
                                    totalBytes.addAndGet(builder.getSizeBytes() - previousBytes));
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
