package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The model of a value that starts at zero, and that each of a series of writes increments. Thread-safe. */
public final class Counter {
    /** Older acknowledgement times are dropped. This far exceeds the duration of a query and the allowed staleness. */
    private static final Duration RETENTION_PERIOD = Duration.ofSeconds(60);

    /** The times of the increments from number {@code droppedCount}. The first is an upper bound of the dropped ones. */
    private long[] acknowledgementTimes = {};

    private int droppedCount;
    private int acknowledgedCount;
    private int sentCount;

    /** Sends a write that increments all of {@code counters}. */
    public static <T> T trackIncrement(List<Counter> counters, Client client, Commit.Write<T> send)
            throws SQLException {
        counters.forEach(counter -> counter.addSentCount(1));
        try {
            T result = send.run(client);
            long now = Clock.getNanos();
            counters.forEach(counter -> counter.markAcknowledged(now));
            return result;
        } catch (SQLException exception) {
            if (!Client.isOutcomeUnknown(exception)) {
                counters.forEach(counter -> counter.addSentCount(-1));
            }
            throw exception;
        }
    }

    /** Checks that {@code value} counts no more increments than were sent, and that it is recent enough. */
    public synchronized Verdict checkValue(long value, Observation observation) {
        if (value < 0 || value > sentCount) {
            return Verdict.createWrong("the counter is " + value + " after only " + sentCount + " increments");
        }
        return Verdict.judgeStaleness(
                value < acknowledgedCount
                        ? observation.getStaleness(acknowledgementTimes[Math.max(0, (int) value - droppedCount)])
                        : 0,
                observation);
    }

    synchronized void addSentCount(int difference) {
        sentCount += difference;
    }

    synchronized void markAcknowledged(long time) {
        int size = acknowledgedCount - droppedCount;
        if (size == acknowledgementTimes.length) {
            int start = 0;
            while (start + 1 < size && acknowledgementTimes[start + 1] < time - RETENTION_PERIOD.toNanos()) {
                start++;
            }
            droppedCount += start;
            size -= start;
            acknowledgementTimes = Arrays.copyOfRange(acknowledgementTimes, start, start + 2 * size + 2);
        }
        // Threads may arrive here out of order, and a later time only makes the check more lenient.
        acknowledgementTimes[size] = Math.max(time, size == 0 ? 0 : acknowledgementTimes[size - 1]);
        acknowledgedCount++;
    }
}
