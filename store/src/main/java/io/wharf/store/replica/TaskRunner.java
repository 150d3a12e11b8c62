package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.protocol.Environment;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the steps of background tasks repeatedly, each task on a thread that {@code threadStarter} names and starts. */
record TaskRunner(Environment environment, BiConsumer<String, Runnable> threadStarter) {
    private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

    /** Repeats {@code step} until {@code isFinished} holds or the thread is interrupted. */
    void startTask(String name, Runnable step, Supplier<Duration> interval, BooleanSupplier isFinished) {
        threadStarter.accept(name, () -> {
            BooleanSupplier isRunning = () -> !Thread.currentThread().isInterrupted() && !isFinished.getAsBoolean();
            String lastFailure = null;
            while (isRunning.getAsBoolean()) {
                try {
                    // The jitter ends conflicts between replicas that fence each other.
                    Duration pause = interval.get();
                    environment.sleepNanos(pause.dividedBy(2)
                            .plus(environment.drawDuration(pause))
                            .toNanos());
                    if (isRunning.getAsBoolean()) {
                        step.run();
                    }
                    lastFailure = null;
                } catch (StoreUnavailableException e) {
                    if (!Objects.equals(e.getMessage(), lastFailure) && isRunning.getAsBoolean()) {
                        LOG.info("task {} will retry: {}", name, e.getMessage());
                    }
                    lastFailure = e.getMessage();
                }
            }
        });
    }
}
