package io.wharf.connectors.subscription;

import io.wharf.common.SqlState;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;

/** The streaming replication protocol. Unlike the driver's stream, it bounds messages and detects a silent publisher. One thread uses it. */
final class ReplicationStream implements AutoCloseable {
    /** A sender that is busy answers after half of its wal_sender_timeout, which has this value too. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static final long STATUS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MAX_SILENT_STATUS_COUNT = TIMEOUT.toNanos() / STATUS_INTERVAL_NANOS;
    private static final int MAX_RESPONSIVE_STATUS_COUNT = 2;
    private static final int STATUS_BYTES = 2 + 4 * Long.BYTES;

    private final CopyDual copy;
    private final MessageInput input;
    private long statusNanos = System.nanoTime() - STATUS_INTERVAL_NANOS;
    private int unansweredStatusCount;
    private long confirmedPosition;
    private long sentPosition;
    private long sentMicros;
    private BooleanSupplier withholdsConfirmation = () -> false;

    ReplicationStream(CopyDual copy, MessageInput input) {
        this.copy = copy;
        this.input = input;
    }

    MessageInput getInput() {
        return input;
    }

    /** The publisher has sent every transaction that commits before this position, according to its last keepalive message. */
    long getSentPosition() {
        return sentPosition;
    }

    /** Returns the publisher's time of {@link #getSentPosition}. */
    long getSentMicros() {
        return sentMicros;
    }

    boolean isResponsive() {
        return sentMicros != 0 && unansweredStatusCount <= MAX_RESPONSIVE_STATUS_COUNT;
    }

    /** Lets the publisher discard its log before {@code position}. */
    void confirmPosition(long position) {
        confirmedPosition = position;
    }

    /** While {@code condition} holds, a status has no flush position, so that the publisher selects another synchronous standby. */
    void withholdConfirmationWhile(BooleanSupplier condition) {
        withholdsConfirmation = condition;
    }

    /** Returns the next message of pgoutput, or null if none has arrived. */
    @Nullable
    ByteBuffer readPending() throws SQLException {
        if (System.nanoTime() - statusNanos >= STATUS_INTERVAL_NANOS) {
            sendStatus(true);
            unansweredStatusCount++;
        }
        byte[] bytes = input.readMessage(false);
        if (bytes == null) {
            if (!copy.isActive() || unansweredStatusCount > MAX_SILENT_STATUS_COUNT) {
                throw new SQLException(
                        copy.isActive()
                                ? "the publisher has sent nothing for %d s".formatted(TIMEOUT.toSeconds())
                                : "the publisher has ended the stream",
                        SqlState.CONNECTION_FAILURE.getCode());
            }
            return null;
        }
        unansweredStatusCount = 0;
        ByteBuffer message = ByteBuffer.wrap(bytes);
        if (message.get() == 'w') {
            return message.position(1 + 3 * Long.BYTES);
        }
        sentPosition = Math.max(sentPosition, message.getLong());
        sentMicros = message.getLong() + ChangeDecoder.POSTGRES_EPOCH_MICROS;
        return null;
    }

    /** Returns the position of the change in a message of {@link #readPending}, or 0 for a message that only precedes one. */
    static long getChangePosition(ByteBuffer message) {
        return message.getLong(1);
    }

    /** The publisher ends a connection that sends no status. */
    void sendStatus(boolean requestsReply) throws SQLException {
        long flushPosition = withholdsConfirmation.getAsBoolean() ? 0 : confirmedPosition;
        ByteBuffer status = ByteBuffer.allocate(STATUS_BYTES)
                .put((byte) 'r')
                .putLong(Math.max(sentPosition, confirmedPosition))
                .putLong(flushPosition)
                .putLong(flushPosition)
                .putLong(SubscriptionStore.readClockMicros() - ChangeDecoder.POSTGRES_EPOCH_MICROS)
                .put((byte) (requestsReply ? 1 : 0));
        copy.writeToCopy(status.array(), 0, STATUS_BYTES);
        copy.flushCopy();
        statusNanos = System.nanoTime();
    }

    @Override
    public void close() {
        input.close();
    }
}
