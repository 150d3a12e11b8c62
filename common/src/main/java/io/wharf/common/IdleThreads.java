package io.wharf.common;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates threads under Linux's SCHED_IDLE policy, which any other thread of the process preempts at once. */
public final class IdleThreads {
    private static final Logger LOGGER = LoggerFactory.getLogger(IdleThreads.class);
    private static final int SCHED_IDLE = 5;

    private IdleThreads() {}

    /** Returns a factory whose threads, and the native threads that those start, have idle priority. */
    public static ThreadFactory wrapFactory(ThreadFactory platformFactory) {
        return task -> platformFactory.newThread(() -> {
            lowerThreadPriority();
            task.run();
        });
    }

    private static void lowerThreadPriority() {
        try (Arena arena = Arena.ofConfined()) {
            MethodHandle setScheduler = CLibrary.linkIntFunction(
                    "sched_setscheduler", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS);
            if ((int) setScheduler.invokeExact(0, SCHED_IDLE, arena.allocate(ValueLayout.JAVA_LONG)) != 0) {
                LOGGER.warn("sched_setscheduler(SCHED_IDLE) failed; background work runs at normal priority");
            }
        } catch (Throwable failure) {
            LOGGER.warn("SCHED_IDLE is unavailable; background work runs at normal priority: {}", failure.toString());
        }
    }
}
