package io.wharf.common.cpu;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The CPU time that one session has used on any thread, and that no statement has been charged yet. Thread-safe. */
public final class CpuAccount {
    private static final ScopedValue<CpuAccount> CURRENT = ScopedValue.newInstance();
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final AtomicLong unchargedNanos = new AtomicLong();

    /** Returns the account for which the calling thread works, if there is one. */
    public static @Nullable CpuAccount findCurrent() {
        return CURRENT.isBound() ? CURRENT.get() : null;
    }

    /** Returns the binding that makes this the current account. The caller adds its own thread's time. */
    public ScopedValue.Carrier bindAccount() {
        return ScopedValue.where(CURRENT, this);
    }

    public void addNanos(long cpuNanos) {
        unchargedNanos.addAndGet(cpuNanos);
    }

    /** Returns the time that was added since the last call. */
    public long takeNanos() {
        return unchargedNanos.getAndSet(0);
    }

    /** Returns a task for another thread, whose CPU time goes to the caller's account. */
    public static <T> Supplier<T> propagateAccount(Supplier<T> task) {
        CpuAccount account = findCurrent();
        return account == null ? task : () -> account.measureTask(task);
    }

    /** Like {@link #propagateAccount}, for all tasks of the returned executor. */
    public static Executor wrapExecutor(Executor executor) {
        CpuAccount account = findCurrent();
        return account == null
                ? executor
                : task -> executor.execute(() -> {
                    var _ = account.measureTask(() -> {
                        task.run();
                        return true;
                    });
                });
    }

    private <T> T measureTask(Supplier<T> task) {
        if (CURRENT.isBound()) {
            // An enclosing measurement includes the task.
            return task.get();
        }
        // A virtual thread has no CPU clock. Its scheduler measures it, if that is a session's.
        boolean hasClock = !Thread.currentThread().isVirtual();
        long startNanos = hasClock ? THREADS.getCurrentThreadCpuTime() : 0;
        try {
            return bindAccount().call(task::get);
        } finally {
            if (hasClock) {
                addNanos(THREADS.getCurrentThreadCpuTime() - startNanos);
            }
        }
    }
}
