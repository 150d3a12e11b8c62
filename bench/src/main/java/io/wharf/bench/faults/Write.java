package io.wharf.bench.faults;

import io.wharf.bench.harness.Clock;

/**
 * One attempt of a write transaction, and its reply. Times are those of {@link Clock}.
 *
 * @param writerId a writer sends one write at a time, and none after one with an unknown outcome, so its writes commit in
 *     the order of their ids
 * @param firstKey the primary key of its first own row in {@code entries}
 * @param sqlState the error, or empty
 */
record Write(
        long id,
        int writerId,
        WriteKind kind,
        long firstKey,
        Effect effect,
        long sendTime,
        long replyTime,
        Outcome outcome,
        String sqlState) {
    enum Outcome {
        ACKNOWLEDGED,
        REFUSED,
        UNKNOWN
    }

    /** Returns the time from which the write is known to be committed. */
    long getAcknowledgementTime() {
        return outcome == Outcome.ACKNOWLEDGED ? replyTime : Clock.NEVER;
    }
}
