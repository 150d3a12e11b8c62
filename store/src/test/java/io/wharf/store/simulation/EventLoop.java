package io.wharf.store.simulation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Simulated time. Blocking code runs in coroutines, which are virtual threads of which exactly one runs at a time, so
 * the seed alone determines the execution.
 */
final class EventLoop {
    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    /** Unwinds a coroutine whose process was killed. */
    private static final class KilledError extends Error {
        private static final long serialVersionUID = 1;

        KilledError() {
            super(null, null, false, false);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Semaphore loopTurn = new Semaphore(0);
    private long nowNanos;
    private long eventCount;
    private Coroutine runningCoroutine;
    private Throwable coroutineFailure;

    long getTimeNanos() {
        return nowNanos;
    }

    void scheduleAction(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, action));
    }

    /** Runs events until {@code condition} holds, or returns false after {@code timeout}. */
    @CanIgnoreReturnValue
    boolean runUntil(BooleanSupplier condition, Duration timeout) {
        long endNanos = nowNanos + timeout.toNanos();
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.peek().timeNanos() > endNanos) {
                nowNanos = endNanos;
                return false;
            }
            Event event = events.remove();
            nowNanos = event.timeNanos();
            event.action().run();
            if (coroutineFailure != null) {
                throw new AssertionError("a task failed", coroutineFailure);
            }
        }
        return true;
    }

    Coroutine getRunningCoroutine() {
        return runningCoroutine;
    }

    final class Coroutine {
        private final Semaphore turn = new Semaphore(0);
        private boolean killed;
        private boolean finished;

        /** Creates a coroutine that starts at the first {@link #resumeExecution}. */
        Coroutine(Runnable body) {
            Thread.startVirtualThread(() -> {
                try {
                    awaitTurn();
                    body.run();
                } catch (KilledError e) {
                    // The process is gone.
                } catch (RuntimeException | Error e) {
                    coroutineFailure = e;
                }
                finished = true;
                loopTurn.release();
            });
        }

        /** Called by the loop: runs the coroutine until it suspends or ends. */
        void resumeExecution() {
            if (!finished) {
                runningCoroutine = this;
                turn.release();
                loopTurn.acquireUninterruptibly();
            }
        }

        /** Called by the coroutine itself. */
        void suspendExecution() {
            loopTurn.release();
            awaitTurn();
        }

        boolean isFinished() {
            return finished;
        }

        void killExecution() {
            killed = true;
            resumeExecution();
        }

        private void awaitTurn() {
            turn.acquireUninterruptibly();
            if (killed) {
                throw new KilledError();
            }
        }
    }
}
