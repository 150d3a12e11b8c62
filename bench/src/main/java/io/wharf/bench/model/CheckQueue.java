package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * Runs the checks of answers in background batches, so that they occupy no connection. A check waits until the commits that
 * were in flight at its response have ended, because their order of acknowledgement guides the search. Thread-safe.
 */
public final class CheckQueue implements AutoCloseable {
    /** The check of one answer. */
    @FunctionalInterface
    public interface Check {
        Verdict computeVerdict(boolean readsVersions);
    }

    private record PendingCheck(String shapeName, long responseTime, Runnable check) {}

    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(5);

    /** A check that has not started after this time is a failure. This bounds the queue's memory. */
    private static final Duration MAX_DELAY = Duration.ofSeconds(60);

    /** Less than the period for which the model's indexes retain rows. */
    private static final Duration MAX_DEFERRAL = Duration.ofMinutes(3);

    private final TableModel model;
    private final Findings findings;
    private final Queue<PendingCheck> pendingChecks = new ConcurrentLinkedQueue<>();
    private final Queue<PendingCheck> deferredChecks = new ConcurrentLinkedQueue<>();
    private final CompletableFuture<Void> worker;
    private volatile boolean closed;

    public CheckQueue(TableModel model, Findings findings) {
        this.model = model;
        this.findings = findings;
        model.updateIndexes();
        this.worker = Tasks.startConcurrently(List.of(this), CheckQueue::runBatches);
    }

    /**
     * A check that fails runs once more, after those of later answers, which reveal more of the order of commits. If it fails again,
     * it runs a last time with the server's past versions. That loads the server, so it waits for {@link #close} if it can.
     */
    public void addCheck(Shape shape, Observation observation, Check check, Consumer<Verdict> reporter) {
        Runnable deferCheck = () -> {
            Optional.ofNullable(model.getCommitOrder()).ifPresent(CommitOrder::retainVersions);
            deferredChecks.add(new PendingCheck(
                    shape.name(), observation.responseTime(), () -> reporter.accept(check.computeVerdict(true))));
        };
        Runnable repeatCheck = () -> pendingChecks.add(
                new PendingCheck(shape.name(), Clock.getNanos(), () -> reportIfRight(check, reporter, deferCheck)));
        pendingChecks.add(new PendingCheck(
                shape.name(), observation.responseTime(), () -> reportIfRight(check, reporter, repeatCheck)));
    }

    private static void reportIfRight(Check check, Consumer<Verdict> reporter, Runnable onRejection) {
        Verdict verdict = check.computeVerdict(false);
        if (verdict.problem() == null) {
            reporter.accept(verdict);
        } else {
            onRejection.run();
        }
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
            runDeferredChecks(Clock.getNanos() - MAX_DEFERRAL.toNanos());
        }
        runDeferredChecks(Clock.NEVER);
    }

    private void runDeferredChecks(long maxResponseTime) {
        while (!deferredChecks.isEmpty() && deferredChecks.element().responseTime() <= maxResponseTime) {
            deferredChecks.remove().check().run();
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
