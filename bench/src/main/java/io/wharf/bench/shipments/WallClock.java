package io.wharf.bench.shipments;

import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The times of the rows of a {@linkplain Dataset#isRealistic realistic} dataset, in microseconds since {@link Dataset#TIME_ORIGIN}. Arrival times
 * ascend with the position. A row's {@code created_at} is its arrival time, less a delay for one row in 1,000. Thread-safe.
 */
public final class WallClock {
    /** A row is delayed if its position is a multiple of this. Such rows take the delays in turn. */
    public static final int DELAYED_ROW_PERIOD = 1000;

    private static final long[] DELAY_MICROS = Stream.of("PT0S", "PT3S", "PT40S", "PT4M", "PT13M", "PT2H", "PT23H")
            .map(Duration::parse)
            .mapToLong(TimeUnit.MICROSECONDS::convert)
            .toArray();

    /** The rows of a class have the same delay. Class 0 has none. */
    public static final int DELAY_CLASS_COUNT = DELAY_MICROS.length;

    /** The insert rate of the reference load. */
    static final int INSERTED_ROWS_PER_SECOND = 40_000;

    private final long historyMicrosPerRow;

    private final int historyEnd;
    /** The arrival time of each batch's first row. The rows of a batch arrive evenly until the next one starts. */
    private volatile long[] batchStartMicros = {getCurrentMicros()};

    private volatile int batchCount;

    WallClock(int historyEnd, int historyRowsPerSecond) {
        this.historyMicrosPerRow = 1_000_000 / historyRowsPerSecond;
        this.historyEnd = historyEnd;
    }

    public static long getCurrentMicros() {
        return Dataset.toMicros(LocalDateTime.now(ZoneOffset.UTC));
    }

    public static boolean isDelayed(int position) {
        return position % DELAYED_ROW_PERIOD == 0;
    }

    static int getDelayClass(int position) {
        return isDelayed(position) ? 1 + position / DELAYED_ROW_PERIOD % (DELAY_CLASS_COUNT - 1) : 0;
    }

    public static long getDelayMicros(int delayClass) {
        return DELAY_MICROS[delayClass];
    }

    /** Records that the last row of the next ingest batch arrives now. */
    public synchronized void addBatch() {
        int count = batchCount;
        if (count + 1 == batchStartMicros.length) {
            batchStartMicros = Arrays.copyOf(batchStartMicros, 2 * count + 2);
        }
        batchStartMicros[count + 1] = Math.max(batchStartMicros[count], getCurrentMicros());
        batchCount = count + 1;
    }

    public long getCreatedMicros(int position) {
        return getArrivalMicros(position) - DELAY_MICROS[getDelayClass(position)];
    }

    /** Returns the first position that arrived at or after {@code micros}, or else the end of the last batch. */
    public int findPosition(long micros) {
        int low = 0;
        int high = historyEnd + batchCount * Dataset.BATCH_ROW_COUNT;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getArrivalMicros(middle) < micros) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    long getHistoryEndMicros() {
        return batchStartMicros[0];
    }

    /** Adopts the time at which another process created the tables. Requires that no batch was added. */
    void setHistoryEndMicros(long micros) {
        batchStartMicros = new long[] {micros};
    }

    public long getArrivalMicros(int position) {
        long[] starts = batchStartMicros;
        int offset = position - historyEnd;
        if (offset < 0) {
            return starts[0] + offset * historyMicrosPerRow;
        }
        int batch = offset / Dataset.BATCH_ROW_COUNT;
        return starts[batch]
                + (starts[batch + 1] - starts[batch]) * (offset % Dataset.BATCH_ROW_COUNT) / Dataset.BATCH_ROW_COUNT;
    }
}
