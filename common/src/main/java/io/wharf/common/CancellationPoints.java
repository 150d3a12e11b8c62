package io.wharf.common;

import java.util.function.Supplier;

/**
 * Makes parsing, binding and planning cancellable without a parameter in each of their functions. The functions that they all
 * call for each token or tree node report a step.
 */
public final class CancellationPoints {
    private static final int STEPS_PER_CHECK = 8192;
    private static final ScopedValue<CancellationPoints> CURRENT = ScopedValue.newInstance();

    private final Runnable check;
    private long stepCount;

    private CancellationPoints(Runnable check) {
        this.check = check;
    }

    /** Runs {@code work}, which must be safe to abandon, and ends it with any exception that {@code check} throws. */
    public static <T> T runCancellable(Runnable check, Supplier<T> work) {
        return ScopedValue.where(CURRENT, new CancellationPoints(check)).call(work::get);
    }

    /** Inside {@link #runCancellable}, periodically lets other sessions run, and runs the check. */
    public static void reportStep() {
        reportSteps(1);
    }

    /** As {@link #reportStep}, for work that takes as long as {@code count} steps. */
    @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, this is the only way to give up its carrier.
    public static void reportSteps(long count) {
        if (!CURRENT.isBound()) {
            return;
        }
        CancellationPoints points = CURRENT.get();
        points.stepCount += count;
        if (points.stepCount >= STEPS_PER_CHECK) {
            points.stepCount = 0;
            Thread.yield();
            checkCancelled();
        }
    }

    /** Runs the check of the enclosing {@link #runCancellable}. */
    public static void checkCancelled() {
        CURRENT.get().check.run();
    }
}
