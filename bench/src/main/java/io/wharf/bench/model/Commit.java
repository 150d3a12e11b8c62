package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import java.sql.SQLException;

/** When the client first sent a write and when it was acknowledged. It committed between the two, if at all. */
public final class Commit {
    private volatile long sendTime = Clock.NEVER;
    private volatile long acknowledgementTime = Clock.NEVER;

    /** Sends the write with {@code send}, and records its times. After a definite failure it counts as never sent. */
    public <T> T trackWrite(Client client, Write<T> send) throws SQLException {
        markSent(Clock.getNanos());
        try {
            T result = send.run(client);
            markAcknowledged(Clock.getNanos());
            return result;
        } catch (SQLException exception) {
            if (!Client.isOutcomeUnknown(exception)) {
                markSent(Clock.NEVER);
            }
            throw exception;
        }
    }

    @FunctionalInterface
    public interface Write<T> {
        T run(Client client) throws SQLException;
    }

    /** Records that the write was sent and acknowledged before now. */
    public void markCommitted() {
        markSent(Clock.getNanos());
        markAcknowledged(Clock.getNanos());
    }

    void markSent(long time) {
        sendTime = time;
    }

    void markAcknowledged(long time) {
        acknowledgementTime = time;
    }

    long getSendTime() {
        return sendTime;
    }

    long getAcknowledgementTime() {
        return acknowledgementTime;
    }
}
