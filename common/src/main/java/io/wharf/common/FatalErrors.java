package io.wharf.common;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a node after an error that can strike any thread at any point, because the node cannot know what it has left undone. */
public final class FatalErrors {
    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

    /** The same as that of {@code -XX:+ExitOnOutOfMemoryError}, which covers the heap but not direct memory or threads. */
    private static final int EXIT_CODE = 3;

    private FatalErrors() {}

    /** Makes this process halt at a fatal error that is uncaught or {@linkplain #reportFailure reported}. */
    public static void installHandler() {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            boolean isFatal = isFatal(failure) || isFatal(failure.getCause());
            try {
                LOG.error(
                        "a task of thread {} failed{}",
                        thread.getName(),
                        isFatal ? ", so the node exits" : "",
                        failure);
            } finally {
                if (isFatal) {
                    Runtime.getRuntime().halt(EXIT_CODE);
                }
            }
        });
    }

    /** Logs the unexpected {@code failure} of a background task. It does not return if that ends the process. */
    public static void reportFailure(Throwable failure) {
        Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), failure);
    }

    /** Returns a task that reports the failures of {@code task}. An executor would hide them, and cancel a periodic task. */
    public static Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error failure) {
                reportFailure(failure);
            }
        };
    }

    private static boolean isFatal(@Nullable Throwable failure) {
        return failure instanceof LinkageError
                || (failure instanceof VirtualMachineError && !(failure instanceof StackOverflowError));
    }
}
