package io.wharf.executor.distributed;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of one distributed statement on the nodes of the group. A node with a free slot takes a task that prefers
 * it, or else any waiting task, or else a copy of a straggler. The first result of a task counts. One thread uses it.
 */
final class TaskScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(TaskScheduler.class);
    private static final long POLL_PERIOD_NANOS = Duration.ofMillis(100).toNanos();
    private static final long OVERLOAD_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_REFUSAL_COUNT = 10;

    /** A task that has run this many times as long as the median finished one is a straggler. */
    private static final int STRAGGLER_FACTOR = 4;

    /** The SQLSTATE classes of errors in the data, which every node would raise. */
    private static final Set<String> DATA_ERROR_CLASSES = Set.of("21", "22", "23");

    /** With {@code isPinned}, only the preferred node may run the task. */
    record Task<R>(String preferredNodeId, boolean isPinned, TaskRunner<R> runner) {}

    /** Runs one attempt of a task. It throws the error of the node. */
    interface TaskRunner<R> {
        R runAttempt(String nodeId, Cancellation cancellation);
    }

    /** Receives the one result of each task that counts. */
    interface ResultHandler<R> {
        void handleResult(int taskIndex, String nodeId, R response);
    }

    private record Attempt<R>(
            int taskIndex, String nodeId, long startNanos, Cancellation cancellation, CompletableFuture<R> response) {}

    private final List<String> nodeIds;

    private final ScanSettings settings;
    private final Cancellation cancellation;
    private final Map<String, Long> refusalNanosByNodeId = new HashMap<>();

    /** A failure of this node, unlike one of {@code peers}, fails the statement. */
    TaskScheduler(List<ScanPeer> peers, ScanSettings settings, Cancellation cancellation) {
        this.nodeIds = new ArrayList<>(List.of(settings.nodeId()));
        peers.forEach(peer -> nodeIds.add(peer.nodeId()));

        this.settings = settings;
        this.cancellation = cancellation;
    }

    /** Returns a scheduler for the nodes that have not failed, with {@code slotFactor} times their slots. Several threads may call it. */
    TaskScheduler copyScheduler(int slotFactor) {
        TaskScheduler copy =
                new TaskScheduler(List.of(), settings.withSlotCount(slotFactor * settings.slotCount()), cancellation);
        copy.nodeIds.addAll(nodeIds.subList(1, nodeIds.size()));
        return copy;
    }

    /** Returns the nodes that have not failed. */
    List<String> getNodeIds() {
        return nodeIds;
    }

    void excludeNode(String nodeId) {
        nodeIds.remove(nodeId);
    }

    /** No task runs on this node once it returns or throws, so the caller may then unpin the snapshot. */
    <R> void runTasks(List<Task<R>> tasks, ResultHandler<R> handler) {
        new TaskSet<>(tasks, handler).runStage();
    }

    private static void cancelAttempt(Attempt<?> attempt) {
        attempt.cancellation.cancel(
                new WharfException(SqlState.QUERY_CANCELED, "the result of the task is no longer needed"));
    }

    private final class TaskSet<R> {
        private final List<Task<R>> tasks;
        private final ResultHandler<R> handler;
        private final List<Integer> waitingIndexes;
        private final BitSet finishedIndexes = new BitSet();
        private final int[] refusalCounts;
        private final List<Attempt<R>> attempts = new ArrayList<>();
        private final BlockingQueue<Attempt<R>> endedAttempts = new LinkedBlockingQueue<>();
        private final List<Long> durationsNanos = new ArrayList<>();

        TaskSet(List<Task<R>> tasks, ResultHandler<R> handler) {
            this.tasks = tasks;
            this.handler = handler;
            this.waitingIndexes =
                    new ArrayList<>(IntStream.range(0, tasks.size()).boxed().toList());
            this.refusalCounts = new int[tasks.size()];
        }

        void runStage() {
            try {
                while (finishedIndexes.cardinality() < tasks.size()) {
                    cancellation.throwIfCancelled();
                    startAttempts();
                    Attempt<R> ended = endedAttempts.poll(POLL_PERIOD_NANOS, TimeUnit.NANOSECONDS);
                    if (ended != null) {
                        recordEnd(ended);
                    }
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new WharfException(
                        SqlState.QUERY_CANCELED, "the distributed statement was interrupted", exception);
            } finally {
                attempts.forEach(TaskScheduler::cancelAttempt);
                attempts.forEach(
                        attempt -> attempt.response.handle((_, _) -> true).join());
            }
        }

        /** Fills the slots level by level, so that few tasks still spread over all nodes. */
        private void startAttempts() {
            for (int slotCount = 1; slotCount <= settings.slotCount(); slotCount++) {
                for (String nodeId : listFreeNodes(slotCount)) {
                    waitingIndexes.stream()
                            .filter(index -> tasks.get(index).preferredNodeId.equals(nodeId))
                            .findFirst()
                            .ifPresent(index -> startAttempt(index, nodeId));
                }
                for (String nodeId : listFreeNodes(slotCount)) {
                    waitingIndexes.reversed().stream()
                            .filter(index -> !tasks.get(index).isPinned)
                            .findFirst()
                            .or(() -> findStraggler(nodeId))
                            .ifPresent(index -> startAttempt(index, nodeId));
                }
            }
        }

        private List<String> listFreeNodes(int slotCount) {
            long nowNanos = System.nanoTime();
            return nodeIds.stream()
                    .filter(nodeId ->
                            nowNanos - refusalNanosByNodeId.getOrDefault(nodeId, nowNanos - OVERLOAD_DELAY_NANOS)
                                    >= OVERLOAD_DELAY_NANOS)
                    .filter(nodeId -> attempts.stream()
                                    .filter(attempt -> attempt.nodeId.equals(nodeId))
                                    .count()
                            < slotCount)
                    .toList();
        }

        /** Returns a task whose attempts are all overdue, and all on other nodes than {@code nodeId}. */
        private Optional<Integer> findStraggler(String nodeId) {
            // Tasks that are all slow are large, and their copies would only double the work.
            if (durationsNanos.isEmpty() && tasks.size() > 1) {
                return Optional.empty();
            }
            long minTimeoutNanos = settings.minStragglerTimeout().toNanos();
            long timeoutNanos = durationsNanos.isEmpty()
                    ? STRAGGLER_FACTOR * minTimeoutNanos
                    : Math.max(minTimeoutNanos, STRAGGLER_FACTOR * durationsNanos.get(durationsNanos.size() / 2));
            long nowNanos = System.nanoTime();
            Set<Integer> excludedIndexes = attempts.stream()
                    .filter(attempt -> attempt.nodeId.equals(nodeId) || nowNanos - attempt.startNanos < timeoutNanos)
                    .map(Attempt::taskIndex)
                    .collect(Collectors.toSet());
            return attempts.stream()
                    .map(Attempt::taskIndex)
                    .filter(index -> !finishedIndexes.get(index)
                            && !tasks.get(index).isPinned
                            && !excludedIndexes.contains(index))
                    .findFirst();
        }

        private void startAttempt(int taskIndex, String nodeId) {
            waitingIndexes.removeIf(index -> index == taskIndex);
            Cancellation attemptCancellation = cancellation.createPart();
            Attempt<R> attempt = new Attempt<>(
                    taskIndex,
                    nodeId,
                    System.nanoTime(),
                    attemptCancellation,
                    CompletableFuture.supplyAsync(
                            () -> tasks.get(taskIndex).runner.runAttempt(nodeId, attemptCancellation),
                            Thread::startVirtualThread));
            attempts.add(attempt);
            var _ = attempt.response.whenComplete((_, _) -> endedAttempts.add(attempt));
        }

        private void recordEnd(Attempt<R> attempt) {
            attempts.remove(attempt);
            int taskIndex = attempt.taskIndex;
            if (finishedIndexes.get(taskIndex)) {
                return;
            }
            List<Attempt<R>> copies = attempts.stream()
                    .filter(other -> other.taskIndex == taskIndex)
                    .toList();
            if (attempt.response.isCompletedExceptionally()) {
                recordFailure(attempt, attempt.response.exceptionNow());
                if (copies.isEmpty()) {
                    waitingIndexes.addFirst(taskIndex);
                }
                return;
            }
            finishedIndexes.set(taskIndex);
            copies.forEach(TaskScheduler::cancelAttempt);
            durationsNanos.add(System.nanoTime() - attempt.startNanos);
            Collections.sort(durationsNanos);
            handler.handleResult(taskIndex, attempt.nodeId, attempt.response.resultNow());
        }

        /** Throws {@code failure} unless another attempt may succeed. */
        private void recordFailure(Attempt<R> attempt, Throwable failure) {
            // A worker that cannot reach the coordinator has itself failed.
            if (failure instanceof OutputLostException loss && !loss.getNodeId().equals(settings.nodeId())) {
                throw loss;
            }
            if (failure instanceof WharfException error) {
                if (DATA_ERROR_CLASSES.contains(error.getSqlState().getCode().substring(0, 2))) {
                    throw error;
                }
                if (error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES
                        && ++refusalCounts[attempt.taskIndex] < MAX_REFUSAL_COUNT) {
                    refusalNanosByNodeId.put(attempt.nodeId, System.nanoTime());
                    return;
                }
            }
            if (attempt.nodeId.equals(settings.nodeId())) {
                throw failure instanceof RuntimeException exception ? exception : new CompletionException(failure);
            }
            LOG.info("a task of node {} runs again on other nodes: {}", attempt.nodeId, failure.toString());
            nodeIds.remove(attempt.nodeId);
        }
    }
}
