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
    private static final int MAX_BACKOFF_EXPONENT = 6;
    private static final Duration BACKOFF_UNIT = Duration.ofMillis(100);

    /** Repeats {@code step} until {@code isFinished} holds or the thread is interrupted. */
    void startTask(String name, Runnable step, Supplier<Duration> interval, BooleanSupplier isFinished) {
        threadStarter.accept(name, () -> {
            BooleanSupplier isRunning = () -> !Thread.currentThread().isInterrupted() && !isFinished.getAsBoolean();
            String lastFailure = null;
            int conflictCount = 0;
            while (isRunning.getAsBoolean()) {
                try {
                    // The jitter ends conflicts between replicas that fence each other. It grows with each conflict,
                    // because it must exceed the duration of several syncs.
                    Duration pause = interval.get();
                    Duration backoff = BACKOFF_UNIT.multipliedBy((1L << conflictCount) - 1);
                    environment.sleepNanos(pause.dividedBy(2)
                            .plus(environment.drawDuration(pause.plus(backoff)))
                            .toNanos());
                    if (isRunning.getAsBoolean()) {
                        step.run();
                    }
                    lastFailure = null;
                    conflictCount = 0;
                } catch (StoreUnavailableException e) {
                    conflictCount =
                            e instanceof FenceConflictException ? Math.min(conflictCount + 1, MAX_BACKOFF_EXPONENT) : 0;
                    if (!Objects.equals(e.getMessage(), lastFailure) && isRunning.getAsBoolean()) {
                        LOG.info("task {} will retry: {}", name, e.getMessage());
                    }
                    lastFailure = e.getMessage();
                }
            }
        });
    }
}
