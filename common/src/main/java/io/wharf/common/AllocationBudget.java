package io.wharf.common;

import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.util.function.Supplier;

/**
 * Bounds the heap that the evaluation of queries allocates, for each run and for all concurrent runs. Vectors and functions
 * report an allocation before they make it, to the run that encloses them on their thread.
 */
public final class AllocationBudget {
    /** The most that a function may multiply the size of its arguments by without calling {@link #checkValueSize} itself. */
    private static final int MAX_EXPANSION_FACTOR = 32;

    /** The budget of a compute node. Work that exceeds it runs in a worker process, whose failure the node survives. */
    public static final AllocationBudget NODE = new AllocationBudget(
            MemoryPool.HEAP.openAccount(MemoryUse.QUERY_VALUES),
            MemoryPool.HEAP.getHeapBytes() / 8,
            MAX_EXPANSION_FACTOR);

    /** Row limits bound the memory of values up to this size. */
    private static final int NARROW_VALUE_BYTES = 256;

    /** A run reserves multiples of this, so that a small one does not touch the shared counter. */
    private static final long RESERVATION_UNIT_BYTES = 256 << 10;

    private static final ScopedValue<Run> CURRENT = ScopedValue.newInstance();

    private final MemoryAccount account;
    private final long maxRunBytes;
    private final long maxValueBytes;

    /** One value may have {@code maxRunBytes / expansionFactor} bytes. */
    public AllocationBudget(MemoryAccount account, long maxRunBytes, int expansionFactor) {
        this.account = account;
        this.maxRunBytes = maxRunBytes;
        this.maxValueBytes = maxRunBytes / expansionFactor;
    }

    /** Runs {@code work}, which must be safe to abandon, and ends it with error 53200 if it exceeds this budget. */
    public <T> T runWithinBudget(Supplier<T> work) {
        return runWithinBudget(AllocationBudget::createOutOfMemory, work);
    }

    /** As {@link #runWithinBudget(Supplier)}, with the exception of {@code createFailure}. */
    public <T> T runWithinBudget(Supplier<RuntimeException> createFailure, Supplier<T> work) {
        Reservation reservation = new Reservation(createFailure);
        try {
            return reservation.runWork(work);
        } finally {
            reservation.releaseBytes();
        }
    }

    /** Runs {@code work}, which holds {@code sizeBytes} of the result of an ended run. Other runs get less meanwhile, but it is never refused. */
    public <T> T runWithRetainedBytes(long sizeBytes, Supplier<T> work) {
        account.addBytes(sizeBytes);
        try {
            return work.get();
        } finally {
            account.addBytes(-sizeBytes);
        }
    }

    /** Returns {@code task} for another thread, whose allocations then count for the enclosing run, if any, until that ends. */
    public static <T> Supplier<T> propagateRun(Supplier<T> task) {
        Reservation reservation = CURRENT.isBound() ? CURRENT.get().reservation : null;
        return reservation == null ? task : () -> reservation.runWork(task);
    }

    /** Returns what the enclosing run holds, on all threads, in whole units. */
    public static long getChargedBytes() {
        return CURRENT.get().reservation.getTotalBytes();
    }

    /** Returns the exception that ends the enclosing run when it lacks memory or, outside a run, the refusal of {@code account}. */
    public static RuntimeException createRefusal(MemoryAccount account) {
        return CURRENT.isBound() ? CURRENT.get().reservation.createFailure.get() : account.createRefusal();
    }

    /** Charges the enclosing run, if any, with {@code byteCount} bytes that hold {@code valueCount} values. */
    public static void chargeBytes(long byteCount, int valueCount) {
        if (CURRENT.isBound()) {
            Run run = CURRENT.get();
            if (!run.defersFailure) {
                run.resizeReservation(run.narrowBytes + run.wideBytes + byteCount);
            }
            long narrowBytes = Math.min(byteCount, (long) NARROW_VALUE_BYTES * valueCount);
            run.narrowBytes += narrowBytes;
            run.wideBytes += byteCount - narrowBytes;
        }
    }

    /** Runs {@code step}, which retains a bounded number of the rows that it reads, and refunds what narrow values cost it. */
    public static void runStreamingStep(Runnable step) {
        Run run = CURRENT.isBound() ? CURRENT.get() : null;
        long previousBytes = run == null ? 0 : run.narrowBytes;
        step.run();
        if (run != null) {
            run.narrowBytes = previousBytes;
        }
    }

    /** Runs {@code step}, which must not be abandoned. If its charges exceed the budget, the next charge after it fails. */
    public static void runAtomicStep(Runnable step) {
        Run run = CURRENT.isBound() ? CURRENT.get() : null;
        if (run == null || run.defersFailure) {
            step.run();
            return;
        }
        run.defersFailure = true;
        try {
            step.run();
        } finally {
            run.defersFailure = false;
        }
    }

    /** Throws if one value of {@code sizeBytes} is too large for the enclosing run or, outside a run, for the heap. */
    public static void checkValueSize(long sizeBytes) {
        if (sizeBytes < RESERVATION_UNIT_BYTES) {
            return;
        }
        if (CURRENT.isBound()) {
            CURRENT.get().checkValueSize(sizeBytes);
        } else if (sizeBytes > NODE.account.getLimitBytes()) {
            throw createOutOfMemory();
        }
    }

    /** As {@link #checkValueSize}, for the contents of a buffer, which takes three times as much memory while it doubles. */
    public static void checkBufferSize(long sizeBytes) {
        checkValueSize(3 * sizeBytes);
    }

    private static WharfException createOutOfMemory() {
        return new WharfException(
                SqlState.OUT_OF_MEMORY, "the values of an expression exceed the memory for one query");
    }

    /** What all threads of one run hold. */
    private final class Reservation {
        private final Supplier<RuntimeException> createFailure;

        // Guarded by this.
        private long totalBytes;
        private boolean released;

        Reservation(Supplier<RuntimeException> createFailure) {
            this.createFailure = createFailure;
        }

        <T> T runWork(Supplier<T> work) {
            return ScopedValue.where(CURRENT, new Run(this)).call(work::get);
        }

        synchronized long getTotalBytes() {
            return totalBytes;
        }

        synchronized void addBytes(long addedBytes) {
            if (released || totalBytes + addedBytes > maxRunBytes || !account.tryAcquireBytes(addedBytes)) {
                throw createFailure.get();
            }
            totalBytes += addedBytes;
        }

        synchronized void releaseBytes() {
            released = true;
            if (totalBytes != 0) {
                account.addBytes(-totalBytes);
            }
        }
    }

    /** One thread's part of a run. */
    private final class Run {
        private final Reservation reservation;
        private long narrowBytes;
        private long wideBytes;
        private long reservedBytes;
        private boolean defersFailure;

        Run(Reservation reservation) {
            this.reservation = reservation;
        }

        void checkValueSize(long sizeBytes) {
            if (sizeBytes > maxValueBytes) {
                throw reservation.createFailure.get();
            }
        }

        void resizeReservation(long usedBytes) {
            long addedBytes = usedBytes / RESERVATION_UNIT_BYTES * RESERVATION_UNIT_BYTES - reservedBytes;
            if (addedBytes == 0) {
                return;
            }
            reservation.addBytes(addedBytes);
            reservedBytes += addedBytes;
        }
    }
}
