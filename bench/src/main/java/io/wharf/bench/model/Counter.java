package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/** The model of a value that starts at zero, and that each of a series of writes increments. Thread-safe. */
public final class Counter {
    private long[] acknowledgementTimes = {};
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
                value < acknowledgedCount ? observation.getStaleness(acknowledgementTimes[(int) value]) : 0,
                observation);
    }

    synchronized void addSentCount(int difference) {
        sentCount += difference;
    }

    synchronized void markAcknowledged(long time) {
        if (acknowledgedCount == acknowledgementTimes.length) {
            acknowledgementTimes = Arrays.copyOf(acknowledgementTimes, 2 * acknowledgedCount + 2);
        }
        // Threads may arrive here out of order, and a later time only makes the check more lenient.
        acknowledgementTimes[acknowledgedCount] =
                Math.max(time, acknowledgedCount == 0 ? 0 : acknowledgementTimes[acknowledgedCount - 1]);
        acknowledgedCount++;
    }
}
