package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the checks of answers in background batches, so that they occupy no connection. A check waits until the commits that
 * were in flight at its response have ended, because their order of acknowledgement guides the search. Thread-safe.
 */
public final class CheckQueue implements AutoCloseable {
    private record PendingCheck(String shapeName, long responseTime, Runnable check) {}

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(5);

    /** A check that has not started after this time is a failure. This bounds the queue's memory. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(60);

    private final TableModel model;
    private final Findings findings;
    private final Queue<PendingCheck> pendingChecks = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> worker;
    private volatile boolean closed;

    public CheckQueue(TableModel model, Findings findings) {
        this.model = model;
        this.findings = findings;
        model.updateIndexes();
        this.worker = Tasks.startConcurrently(List.of(this), CheckQueue::runBatches);
    }

    /** A check that fails runs once more, after those of later answers, which reveal more of the order of commits. */
    public void addCheck(Shape shape, Observation observation, Supplier<Verdict> check, Consumer<Verdict> reporter) {
        pendingChecks.add(new PendingCheck(shape.name(), observation.responseTime(), () -> {
            Verdict verdict = check.get();
            if (verdict.problem() == null) {
                reporter.accept(verdict);
            } else {
                pendingChecks.add(new PendingCheck(shape.name(), Clock.getNanos(), () -> reporter.accept(check.get())));
            }
        }));
    }

    /** Waits for all the checks. */
    @Override
    public void close() {
        closed = true;
        worker.join();
    }

    static void waitUntilCheckable(TableModel model, long responseTime) {
        while (responseTime > findCheckableTime(model)) {
            Clock.sleep(POLL_INTERVAL.dividedBy(10));
        }
    }

    private static long findCheckableTime(TableModel model) {
        long now = Clock.getNanos();
        return Math.clamp(model.findOldestSendTime(), now - ACKNOWLEDGEMENT_TIMEOUT.toNanos(), now);
    }

    private void runBatches() {
        while (!closed || !pendingChecks.isEmpty()) {
            Clock.sleep(POLL_INTERVAL);
            long checkableTime = findCheckableTime(model);
            Map<String, List<PendingCheck>> checksByShape = new HashMap<>();
            while (!pendingChecks.isEmpty() && pendingChecks.element().responseTime() <= checkableTime) {
                PendingCheck pending = pendingChecks.remove();
                checksByShape
                        .computeIfAbsent(pending.shapeName(), _ -> new ArrayList<>())
                        .add(pending);
            }
            model.updateIndexes();
            List.copyOf(checksByShape.values()).parallelStream().forEach(checks -> checks.forEach(this::runCheck));
        }
    }

    private void runCheck(PendingCheck pending) {
        if (Clock.getNanos() - pending.responseTime() > MAX_DELAY.toNanos()) {
            findings.reportFailure(
                    "client", "an answer was not checked within " + MAX_DELAY.toSeconds() + " s of its response");
        } else {
            pending.check().run();
        }
    }
}
