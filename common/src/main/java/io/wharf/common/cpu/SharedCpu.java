package io.wharf.common.cpu;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Divides the CPU time of a process whose threads serve all requests equally among those that run at each moment. Thread-safe. */
public final class SharedCpu {
    private final LongSupplier cpuClock;

    /** Null stands for a request of no session, whose share is charged to none. */
    private final List<@Nullable CpuAccount> runningAccounts = new ArrayList<>();

    private long lastCpuNanos;

    /** {@code cpuClock} returns the process's CPU time in nanoseconds. */
    public SharedCpu(LongSupplier cpuClock) {
        this.cpuClock = cpuClock;
    }

    /** Runs {@code request}, which waits for the process, and adds its share to the current account. */
    public <T> T measureRequest(Supplier<T> request) {
        CpuAccount account = CpuAccount.findCurrent();
        synchronized (this) {
            divideTime();
            runningAccounts.add(account);
        }
        try {
            return request.get();
        } finally {
            synchronized (this) {
                divideTime();
                runningAccounts.remove(account);
            }
        }
    }

    private void divideTime() {
        long cpuNanos = Math.max(lastCpuNanos, cpuClock.getAsLong());
        for (CpuAccount account : runningAccounts) {
            if (account != null) {
                account.addNanos((cpuNanos - lastCpuNanos) / runningAccounts.size());
            }
        }
        lastCpuNanos = cpuNanos;
    }
}
