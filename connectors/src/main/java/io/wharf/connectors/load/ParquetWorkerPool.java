package io.wharf.connectors.load;

import io.wharf.connectors.TransferResources;
import java.io.IOException;
import java.time.Duration;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;

/** The {@link ParquetWorker} processes of a node. Each serves one task at a time, so its failure affects no other. Thread-safe. */
public final class ParquetWorkerPool implements AutoCloseable {
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

    private record IdleWorker(ParquetWorkerProcess process, long releaseNanos) {}

    private final TransferResources resources;
    private final Deque<IdleWorker> idleWorkers = new ConcurrentLinkedDeque<>();

    public ParquetWorkerPool(TransferResources resources) {
        this.resources = resources;
    }

    ParquetWorkerProcess acquireWorker() throws IOException {
        for (IdleWorker idle = idleWorkers.poll(); idle != null; idle = idleWorkers.poll()) {
            if (idle.process().isUsable()) {
                return idle.process();
            }
        }
        return new ParquetWorkerProcess(resources.createDirectory());
    }

    /** {@code process} has ended its task. */
    void releaseWorker(ParquetWorkerProcess process) {
        IdleWorker idle = new IdleWorker(process, System.nanoTime());
        idleWorkers.push(idle);
        CompletableFuture.delayedExecutor(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS, Thread::startVirtualThread)
                .execute(() -> stopIfIdle(idle));
    }

    private void stopIfIdle(IdleWorker idle) {
        if (idleWorkers.remove(idle)) {
            idle.process().killProcess();
        }
    }

    @Override
    public void close() {
        idleWorkers.forEach(this::stopIfIdle);
    }
}
