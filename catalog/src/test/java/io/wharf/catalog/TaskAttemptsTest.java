package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.wharf.store.InMemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TaskAttemptsTest {
    private static final long HEAP_BYTES = 1 << 30;

    /** Leaves the task as the end of its process does: without any cleanup. */
    private static final class ProcessExit extends Error {
        private static final long serialVersionUID = 1;
    }

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private Topology topology = Topology.EMPTY;
    private int processCount;
    private long nowNanos;

    @Test
    void suspendsOnlyTheTaskAfterItsSecondExit() {
        TaskAttempts third = startNode("c");
        startNode("d");
        crashInTask("a");
        crashInTask("b");

        assertThat(tryTask(third, "flush")).isFalse();
        assertThat(tryTask(third, "other")).isTrue();
        assertThat(TaskAttempts.listSuspensions(store))
                .containsExactly("A flush is suspended, because 2 nodes exited while they ran it: a, b.");

        advanceClock(Duration.ofMinutes(9));
        assertThat(tryTask(third, "flush")).isFalse();
        advanceClock(Duration.ofMinutes(1));
        assertThat(tryTask(third, "flush")).isTrue();
        assertThat(store.listAllObjects("")).isEmpty();
    }

    @Test
    void restartedNodeRetriesAfterGrowingDelays() {
        crashInTask("a");
        crashInTask("a");
        for (int delaySeconds : new int[] {10, 40, 160}) {
            TaskAttempts restarted = startNode("a");
            assertThat(tryTask(restarted, "flush")).isFalse();
            advanceClock(Duration.ofSeconds(delaySeconds - 1));
            assertThat(tryTask(restarted, "flush")).isFalse();
            advanceClock(Duration.ofSeconds(1));
            exitInTask(restarted);
        }
    }

    @Test
    void lastNodeWaitsLongestAndLargerHeapDoesNotWait() {
        crashInTask("a");
        crashInTask("b");
        TaskAttempts last = startNode("c");
        assertThat(tryTask(last, "flush")).isFalse();
        advanceClock(Duration.ofHours(5));
        assertThat(tryTask(last, "flush")).isFalse();
        assertThat(tryTask(startNode("d", 2 * HEAP_BYTES), "flush")).isTrue();
    }

    @Test
    void exitsSurviveAnErrorAndAStopOfTheCluster() {
        crashInTask("a");
        TaskAttempts failing = startNode("b");
        assertThatThrownBy(() ->
                        failing.runTask("flush", "a flush", () -> List.of().getFirst()))
                .isInstanceOf(RuntimeException.class);
        topology = topology.recordExit("a");
        crashInTask("c");
        assertThat(tryTask(failing, "flush")).isFalse();
    }

    @Test
    void gracefulStopsAndExitsBeforeASuccessDoNotCount() {
        for (int round = 0; round < 3; round++) {
            exitInTask(startNode("a"));
            topology = topology.stopNode(getNode("a"));
        }
        for (int round = 0; round < 3; round++) {
            crashInTask("a");
            assertThat(tryTask(startNode("b"), "flush")).isTrue();
        }
    }

    private void crashInTask(String nodeId) {
        exitInTask(startNode(nodeId));
        topology = topology.evictNodes(List.of(getNode(nodeId)), _ -> true);
    }

    private static void exitInTask(TaskAttempts attempts) {
        assertThatThrownBy(() -> attempts.runTask("flush", "a flush", () -> {
                    throw new ProcessExit();
                }))
                .isInstanceOf(ProcessExit.class);
    }

    private static boolean tryTask(TaskAttempts attempts, String name) {
        try {
            return attempts.runTask(name, "a " + name, () -> true);
        } catch (RuntimeException failure) {
            assertThat(TaskAttempts.isSuspension(failure)).isTrue();
            return false;
        }
    }

    private TaskAttempts startNode(String nodeId) {
        return startNode(nodeId, HEAP_BYTES);
    }

    private TaskAttempts startNode(String nodeId, long heapBytes) {
        topology = topology.registerNode(new NodeAddress(nodeId, "group", "127.0.0.1", 0, 0), ++processCount);
        NodeRecord node = getNode(nodeId);
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        };
        return new TaskAttempts(store, () -> node, () -> topology, ticker, heapBytes);
    }

    private NodeRecord getNode(String nodeId) {
        return Objects.requireNonNull(topology.nodes().get(nodeId));
    }

    private void advanceClock(Duration duration) {
        nowNanos += duration.toNanos();
    }
}
