package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** When the client first sent a write and when it was acknowledged. It committed between the two, if at all. */
public final class Commit {
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration RESOLUTION_RETRY_DELAY = Duration.ofMillis(100);

    private volatile long sendTime = Clock.NEVER;
    private volatile long acknowledgementTime = Clock.NEVER;
    private final AtomicLong firstSeenTime = new AtomicLong(Clock.NEVER);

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

    /**
     * Like {@link #trackWrite}, for an insert of new primary keys. After an unknown outcome it sends the insert again until
     * that succeeds or meets its own keys, and then throws the original exception. Either result proves that the rows have
     * committed, so the commit does not stay concurrent with all later ones.
     */
    public <T> T trackInsert(Client client, Write<T> send) throws SQLException {
        try {
            return trackWrite(client, send);
        } catch (SQLException exception) {
            if (Client.isOutcomeUnknown(exception) && repeatInsert(client, send)) {
                markAcknowledged(Clock.getNanos());
            }
            throw exception;
        }
    }

    private static boolean repeatInsert(Client client, Write<?> send) {
        long deadline = Clock.getNanos() + RESOLUTION_TIMEOUT.toNanos();
        while (!client.isClosed() && Clock.getNanos() < deadline) {
            try {
                send.run(client);
                return true;
            } catch (SQLException exception) {
                if ("23505".equals(exception.getSQLState())) {
                    return true;
                }
                Clock.sleep(RESOLUTION_RETRY_DELAY);
            }
        }
        return false;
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

    public void markSent(long time) {
        sendTime = time;
    }

    public void markAcknowledged(long time) {
        acknowledgementTime = time;
    }

    /** Records that an answer that arrived at {@code time} includes the write. */
    void markSeen(long time) {
        if (time < firstSeenTime.get()) {
            firstSeenTime.accumulateAndGet(time, Math::min);
        }
    }

    long getFirstSeenTime() {
        return firstSeenTime.get();
    }

    public long getSendTime() {
        return sendTime;
    }

    public long getAcknowledgementTime() {
        return acknowledgementTime;
    }
}
