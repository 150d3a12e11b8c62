package io.wharf.store.replica;

import io.wharf.store.protocol.Environment;
import java.util.concurrent.TimeUnit;

/**
 * Makes a transfer yield to other work: each step is followed by a pause in proportion to its duration, which grows with
 * the queues of the disks and the network. Transfers that restore redundancy are not paced.
 */
final class TransferPacer {
    private static final int PAUSE_FACTOR = 2;
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

    private final Environment environment;
    private final boolean isPaced;
    private long stepStartNanos;

    TransferPacer(Environment environment, boolean isPaced) {
        this.environment = environment;
        this.isPaced = isPaced;
        this.stepStartNanos = environment.getTimeNanos();
    }

    void pauseAfterStep() {
        if (isPaced) {
            environment.sleepNanos(
                    Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * (environment.getTimeNanos() - stepStartNanos)));
            stepStartNanos = environment.getTimeNanos();
        }
    }
}
