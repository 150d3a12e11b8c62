package io.wharf.engine.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.common.Cancellation;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The rows that a statement has computed before it gets a bulk permit. */
class QueuedChangesTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long BATCH_BYTES = 8 << 20;
    private static final long EXCESSIVE_BYTES = MemoryUse.QUEUED_CHANGES.getLimitBytes() + 1;

    private final WriteAdmission admission =
            new WriteAdmission(new WriteLimits(1, TIMEOUT, BATCH_BYTES), Path.of("unused"));
    private final WriteReservation running = admission.createReservation();
    private final WriteReservation waiting = admission.createReservation();
    private final Cancellation cancellation = new Cancellation();

    @Test
    void chargesThePoolDuringTheWait() {
        running.acquireBulkPermit(cancellation);
        CompletableFuture<Boolean> wait = CompletableFuture.supplyAsync(
                () -> waiting.tryAddChanges(BATCH_BYTES, BATCH_BYTES, cancellation), Thread::startVirtualThread);
        await().atMost(TIMEOUT).until(() -> getQueuedBytes() == 2 * BATCH_BYTES);

        running.finishRun();

        assertThat(wait).succeedsWithin(TIMEOUT).isEqualTo(true);
        assertThat(getQueuedBytes()).isZero();
    }

    @Test
    void admitsRowsBeyondTheShareOnlyWithAFreePermit() {
        running.addChanges(EXCESSIVE_BYTES, cancellation);

        assertThatThrownBy(() -> waiting.addChanges(EXCESSIVE_BYTES, cancellation))
                .hasMessageContaining("the rows of bulk statements that wait for a permit exceed");
        running.finishRun();
        waiting.addChanges(EXCESSIVE_BYTES, cancellation);
        assertThat(getQueuedBytes()).isZero();
    }

    private static long getQueuedBytes() {
        return MemoryPool.HEAP.getUsedBytes(MemoryUse.QUEUED_CHANGES);
    }
}
