package io.wharf.executor.distributed;

import com.google.common.primitives.Longs;
import io.wharf.executor.fragment.Exchange;
import io.wharf.executor.fragment.Stage;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.sql.plan.Plan;
import io.wharf.table.Segment;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Chooses the tasks of a stage from the sizes of its inputs. The first of {@code nodeIds} is the coordinator. */
record StageDivider(List<String> nodeIds, int slotCount, long minTaskRowCount) {
    /** Two tasks for each slot even out the speeds of the nodes. */
    private static final int TASKS_PER_SLOT = 2;

    /** Bounds the memory of a task, and the work that its failure costs. */
    private static final long MAX_TASK_ROW_COUNT = 16_000_000;

    /** A node gets several tasks only if each has this many rows of its own for each row that all tasks read. */
    private static final int ROWS_PER_REPEATED_ROW = 8;

    /** The fixed cost of a task equals a scan of about 2 million rows, so a stage that partitions only aggregated rows, or none, has larger tasks. */
    private static final int SCAN_TASK_SIZE_FACTOR = 8;

    private static final int MAX_TASK_COUNT = 1024;

    /** Keeps a stage of few rows at one task for each node, however low {@code minTaskRowCount} is configured. */
    private static final long MIN_ADDITIONAL_TASK_ROW_COUNT = 4096;

    /** Returns the number of partitions of every hashed exchange of a query, which bounds the tasks that read one. */
    int countPartitions(long largestTableRowCount) {
        return nodeIds.size() * countMaxTasksPerNode(largestTableRowCount);
    }

    /** Returns at least one task. {@code results} returns those of the tasks that wrote an exchange. */
    List<StageTask> divideStage(Exchange output, Function<Exchange, List<StageTask.Result>> results) {
        Stage stage = output.producer();
        StageTask whole = new StageTask(stage.tables(), 0, 1, nodeIds.getFirst());
        long dividedRowCount = countRows(stage, whole, true, results);
        if (dividedRowCount == 0) {
            return List.of(whole);
        }
        boolean isScan = (!output.isHashed()
                        || PlanFragments.listNodes(stage.plan()).stream().anyMatch(Plan.Aggregate.class::isInstance))
                && stage.exchanges().stream().noneMatch(input -> input.isDivided());
        long taskRowCount = Longs.max(
                MIN_ADDITIONAL_TASK_ROW_COUNT,
                (isScan ? SCAN_TASK_SIZE_FACTOR : 2) * minTaskRowCount,
                ROWS_PER_REPEATED_ROW * countRows(stage, whole, false, results));
        int maxTasksPerNode = countMaxTasksPerNode(dividedRowCount);
        int tasksPerNode = Math.clamp(dividedRowCount / taskRowCount / nodeIds.size(), 1, maxTasksPerNode);
        // Tasks with equal numbers of partitions end together.
        int shareCount = nodeIds.size() * Math.ceilDiv(maxTasksPerNode, Math.ceilDiv(maxTasksPerNode, tasksPerNode));
        List<List<Stage.TableInput>> sharesByTable = stage.tables().stream()
                .map(table -> divideTable(table, shareCount))
                .toList();
        return IntStream.range(0, shareCount)
                .mapToObj(index -> new StageTask(
                        sharesByTable.stream().map(shares -> shares.get(index)).toList(),
                        index,
                        shareCount,
                        nodeIds.get(index % nodeIds.size())))
                .filter(task -> countRows(stage, task, true, results) > 0)
                .toList();
    }

    private int countMaxTasksPerNode(long rowCount) {
        return Math.clamp(
                Math.max(rowCount / MAX_TASK_ROW_COUNT / nodeIds.size(), (long) TASKS_PER_SLOT * slotCount),
                1,
                Math.ceilDiv(MAX_TASK_COUNT, nodeIds.size()));
    }

    private List<Stage.TableInput> divideTable(Stage.TableInput table, int shareCount) {
        if (!table.isDivided()) {
            return Collections.nCopies(shareCount, table);
        }
        List<List<Segment>> segmentsByNode = FileAssignment.assignSegments(table.segments(), nodeIds);
        int tasksPerNode = shareCount / nodeIds.size();
        return IntStream.range(0, shareCount)
                .mapToObj(index -> {
                    List<Segment> segments = segmentsByNode.get(index % nodeIds.size());
                    int rank = index / nodeIds.size();
                    return table.withSegments(segments.subList(
                            rank * segments.size() / tasksPerNode, (rank + 1) * segments.size() / tasksPerNode));
                })
                .toList();
    }

    private static long countRows(
            Stage stage, StageTask task, boolean isDivided, Function<Exchange, List<StageTask.Result>> results) {
        return task.tables().stream()
                        .filter(table -> table.isDivided() == isDivided)
                        .mapToLong(Stage.TableInput::countRows)
                        .sum()
                + stage.exchanges().stream()
                        .filter(input -> input.isDivided() == isDivided)
                        .flatMap(input -> task.selectSlices(input, results.apply(input.exchange())).stream())
                        .mapToLong(OutputSlice::getRowCount)
                        .sum();
    }
}
