package io.wharf.common.admission;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The moving average of the run time of statements that differ only in their literals. Statements may share a slot, and
 * concurrent updates may be lost, which only makes an estimate worse. Thread-safe.
 */
final class RunTimeHistory {
    private static final int SLOT_COUNT = 1 << 14;
    private static final int MAX_HASHED_LENGTH = 1024;
    private static final int AVERAGED_RUN_COUNT = 8;
    /** Run times below this are not recorded, so that fast statements write no shared memory. Outliers can therefore raise any average to it. */
    private static final long MIN_RECORDED_NANOS = Duration.ofMillis(1).toNanos() / 2;

    private final AtomicLongArray averageNanos = new AtomicLongArray(SLOT_COUNT);

    static int computeSlot(String sql) {
        int hash = 0;
        boolean quoted = false;
        for (int index = 0; index < Math.min(sql.length(), MAX_HASHED_LENGTH); index++) {
            char character = sql.charAt(index);
            quoted ^= character == '\'';
            if (!quoted && character >= 'A') {
                hash = 31 * hash + character;
            }
        }
        return (hash ^ hash >>> 16) & (SLOT_COUNT - 1);
    }

    long getAverageNanos(int slot) {
        return averageNanos.get(slot);
    }

    void recordRun(int slot, long runNanos) {
        long average = averageNanos.get(slot);
        if (Math.max(average, runNanos) >= MIN_RECORDED_NANOS) {
            averageNanos.set(slot, average + (runNanos - average) / AVERAGED_RUN_COUNT);
        }
    }
}
