package io.wharf.executor.distributed;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.fragment.Exchange;
import io.wharf.executor.fragment.FragmentSizes;
import io.wharf.executor.fragment.Stage;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.TaskInput;
import io.wharf.sql.plan.Determinism;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the stages of one query, each after those that it reads. If a node loses outputs, their tasks run again when they are needed. One thread uses it. */
final class QueryCoordinator {
    private static final Logger LOG = LoggerFactory.getLogger(QueryCoordinator.class);

    /** A task with more unflushed rows runs on the coordinator, which has them. */
    private static final long MAX_SENT_ROW_BYTES = 4 << 20;

    /** The tasks that write one exchange, and the results that are not known to be lost. */
    private record StageRun(
            Exchange exchange, List<StageTask> tasks, SortedMap<Integer, StageTask.Result> resultsByTaskIndex) {}

    private final QueryTaskClient client;
    private final TaskScheduler scheduler;
    private final ScanSettings settings;
    private final FragmentSizes sizes;
    private final int partitionCount;
    private final Map<Integer, Long> elapsedNanosByExchangeId = new HashMap<>();
    private final Map<Integer, StageRun> runsByExchangeId = new TreeMap<>();

    QueryCoordinator(
            QueryTaskClient client,
            TaskScheduler scheduler,
            ScanSettings settings,
            FragmentSizes sizes,
            long largestTableRowCount) {
        this.client = client;
        this.scheduler = scheduler;
        this.settings = settings;
        this.sizes = sizes;
        this.partitionCount = createDivider().countPartitions(largestTableRowCount);
    }

    /** Runs the producer of {@code exchange}, and returns the number of its rows. */
    long fillExchange(Exchange exchange) {
        return recoverFromLosses(() -> {
            completeExchange(exchange);
            return listResults(exchange).stream()
                    .mapToLong(result -> result.sliceAllPartitions().getRowCount())
                    .sum();
        });
    }

    /** Returns the inputs of the last stage, all on this node, so that no worker's failure can interrupt a result that the client is reading. */
    List<TaskInput> collectInputs(Stage stage, StageTask task) {
        return recoverFromLosses(() -> {
            completeInputs(stage);
            return listInputs(stage, task).stream()
                    .map(client::copyRemoteSlices)
                    .toList();
        });
    }

    /** Returns the lines that EXPLAIN ANALYZE prints for the stages that have run. */
    List<String> describeStages() {
        List<String> lines = new ArrayList<>();
        runsByExchangeId.forEach((id, run) -> {
            List<OutputSlice> outputs =
                    Lists.transform(listResults(run.exchange), StageTask.Result::sliceAllPartitions);
            String title = "Exchange %d%s: %d tasks, %d bytes%s"
                    .formatted(
                            id,
                            run.exchange.isHashed() ? ", partitioned by hash" : "",
                            run.tasks.size(),
                            outputs.stream()
                                    .mapToLong(OutputSlice::getSizeBytes)
                                    .sum(),
                            PlanText.formatMeasurement(
                                    outputs.stream()
                                            .mapToLong(OutputSlice::getRowCount)
                                            .sum(),
                                    elapsedNanosByExchangeId.getOrDefault(id, 0L)));
            lines.addAll(PlanText.describePlan(title, run.exchange.producer().plan(), _ -> ""));
        });
        return lines;
    }

    /** Each loss excludes a node, so the attempts are bounded. */
    private <T> T recoverFromLosses(Supplier<T> work) {
        while (true) {
            try {
                return work.get();
            } catch (OutputLostException loss) {
                if (loss.getNodeId().equals(settings.nodeId())) {
                    throw new WharfException(
                            SqlState.DATA_CORRUPTED, "the coordinator has lost the output of a task", loss);
                }
                LOG.info("the finished tasks of node {} run again on other nodes", loss.getNodeId());
                scheduler.excludeNode(loss.getNodeId());
                runsByExchangeId
                        .values()
                        .forEach(run -> run.resultsByTaskIndex
                                .values()
                                .removeIf(result -> result.nodeId().equals(loss.getNodeId())));
            }
        }
    }

    /** Completing one input may discard another. */
    private void completeInputs(Stage stage) {
        while (!stage.exchanges().stream().allMatch(input -> isComplete(input.exchange()))) {
            stage.exchanges().forEach(input -> completeExchange(input.exchange()));
        }
    }

    private void completeExchange(Exchange exchange) {
        if (isComplete(exchange)) {
            return;
        }
        Stage stage = exchange.producer();
        completeInputs(stage);
        if (!Determinism.isRepeatable(stage.plan())) {
            discardConsumers(exchange);
        }
        long startNanos = System.nanoTime();
        StageRun run = runsByExchangeId.computeIfAbsent(
                exchange.id(),
                _ -> new StageRun(exchange, createDivider().divideStage(exchange, this::listResults), new TreeMap<>()));
        List<Integer> taskIndexes = IntStream.range(0, run.tasks.size())
                .filter(index -> !run.resultsByTaskIndex.containsKey(index))
                .boxed()
                .toList();
        boolean needsCoordinator = stage.readsSessionInput() || !PlanEncoding.canEncode(stage.plan());
        scheduler.runTasks(
                taskIndexes.stream()
                        .map(index -> createTask(exchange, run.tasks.get(index), needsCoordinator))
                        .toList(),
                (index, _, result) -> run.resultsByTaskIndex.put(taskIndexes.get(index), result));
        elapsedNanosByExchangeId.merge(exchange.id(), System.nanoTime() - startNanos, Long::sum);
    }

    /** A task that chooses among ties may choose other rows when it runs again, so nothing that was computed from its first run may remain. */
    private void discardConsumers(Exchange exchange) {
        Set<Integer> changedIds = new HashSet<>(Set.of(exchange.id()));
        for (StageRun run : List.copyOf(runsByExchangeId.values())) {
            if (run.exchange.producer().exchanges().stream()
                    .anyMatch(input -> changedIds.contains(input.exchange().id()))) {
                changedIds.add(run.exchange.id());
                runsByExchangeId.remove(run.exchange.id());
            }
        }
    }

    private TaskScheduler.Task<StageTask.Result> createTask(
            Exchange exchange, StageTask task, boolean needsCoordinator) {
        boolean isPinned = needsCoordinator
                || task.tables().stream()
                                .mapToLong(Stage.TableInput::countMemoryBytes)
                                .sum()
                        > MAX_SENT_ROW_BYTES;
        List<TaskInput> inputs = listInputs(exchange.producer(), task);
        return new TaskScheduler.Task<>(
                isPinned ? settings.nodeId() : task.preferredNodeId(),
                isPinned,
                (nodeId, cancellation) -> client.runTask(exchange, partitionCount, task, inputs, nodeId, cancellation));
    }

    private List<TaskInput> listInputs(Stage stage, StageTask task) {
        return stage.exchanges().stream()
                .map(input -> TaskInput.newBuilder()
                        .setName(input.name())
                        .addAllSlices(task.selectSlices(input, listResults(input.exchange())))
                        .build())
                .toList();
    }

    private boolean isComplete(Exchange exchange) {
        StageRun run = runsByExchangeId.get(exchange.id());
        return run != null && run.resultsByTaskIndex.size() == run.tasks.size();
    }

    private List<StageTask.Result> listResults(Exchange exchange) {
        return List.copyOf(Objects.requireNonNull(runsByExchangeId.get(exchange.id()))
                .resultsByTaskIndex
                .values());
    }

    private StageDivider createDivider() {
        return new StageDivider(List.copyOf(scheduler.getNodeIds()), settings.slotCount(), sizes.getMinTaskRowCount());
    }
}
