package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpdateQueueTest {
    @Test
    void runsWaitingUpdatesInOrderDespiteFailureAndCancellation() {
        UpdateQueue queue = new UpdateQueue(Runnable::run);
        List<String> order = new ArrayList<>();
        assertThat(queue.tryAcquireLock()).isTrue();
        var last = queue.submitUpdate(3, 0, () -> order.add("newer snapshot"));
        var _ = queue.submitUpdate(1, 20, () -> order.add("later window"));
        var _ = queue.submitUpdate(1, 10, () -> order.add("earlier window"));
        var failed = queue.submitUpdate(2, 0, () -> List.of().getFirst());
        queue.submitUpdate(2, 1, () -> order.add("cancelled")).cancel(false);
        assertThat(queue.tryAcquireLock()).isFalse();
        assertThat(order).isEmpty();

        queue.releaseLock();
        assertThat(order).containsExactly("earlier window", "later window", "newer snapshot");
        assertThat(failed).isCompletedExceptionally();
        assertThat(last).isCompletedWithValue(true);
        assertThat(queue.tryAcquireLock()).isTrue();
    }
}
