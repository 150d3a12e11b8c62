package io.wharf.pgwire;

import com.google.common.math.LongMath;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.engine.api.SqlSession;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;

/** The heap that one connection has reserved for its current message, and for what is parsed from it. */
final class MessageMemory {
    /** Shorter statements are never refused, so that a client can always end its transaction. */
    static final int MAX_UNACCOUNTED_SQL_LENGTH = 512;

    private static final int MAX_UNACCOUNTED_LENGTH = MessageReader.MAX_UNAUTHENTICATED_MESSAGE_BYTES;
    /** The buffer, the decoded text, and a value that is parsed from it. */
    private static final long BYTES_PER_MESSAGE_BYTE = 4;
    /** The token, and its nodes in the syntax tree and the plan. */
    private static final long BYTES_PER_TOKEN = 100;

    private final MemoryAccount account;
    private long reservedBytes;

    MessageMemory(MemoryAccount account) {
        this.account = account;
    }

    /** Throws 53000 if other connections have reserved too much, and 54000 if the message can never fit. */
    void reserveMessage(int length) {
        if (length > MAX_UNACCOUNTED_LENGTH) {
            reserveBytes(BYTES_PER_MESSAGE_BYTE * length);
        }
    }

    /** Parses {@code sql}, after reserving the heap for parsing and binding it. Throws as {@link #reserveMessage} does. */
    List<SqlSession.ParsedStatement> parseStatements(SqlSession session, String sql) {
        if (sql.length() <= MAX_UNACCOUNTED_SQL_LENGTH) {
            return session.parseStatements(sql);
        }
        LongConsumer reserve = sql.length() > MAX_UNACCOUNTED_LENGTH ? this::reserveBytes : this::reservePriorityBytes;
        return session.parseStatements(sql, tokenCount -> reserve.accept(BYTES_PER_TOKEN * tokenCount));
    }

    /**
     * Grows the reservation to what a COPY needs for {@code length} bytes of buffered input.
     *
     * @param isAdmitted whether the COPY has a bulk permit
     */
    void reserveCopyInput(long length, boolean isAdmitted) {
        long missingBytes = BYTES_PER_MESSAGE_BYTE * length - reservedBytes;
        if (length <= MAX_UNACCOUNTED_LENGTH || missingBytes <= 0) {
            return;
        }
        if (isAdmitted) {
            reservePriorityBytes(missingBytes);
        } else {
            reserveBytes(missingBytes);
        }
    }

    /** Reserves the heap for the elements of the array parameter in the {@code length} bytes from {@code offset}. */
    void reserveArray(byte[] bytes, int offset, int length, boolean binary) {
        if (length > MAX_UNACCOUNTED_LENGTH) {
            // The binary form has the length of its first dimension after three other fields.
            long elementCount = binary
                    ? Math.clamp(ByteBuffer.wrap(bytes).getInt(offset + 3 * Integer.BYTES), 0, length)
                    : countCommas(bytes, offset, offset + length);
            reserveBytes(BYTES_PER_TOKEN * elementCount);
        }
    }

    private static int countCommas(byte[] bytes, int start, int end) {
        int count = 0;
        for (int index = start; index < end; index++) {
            count += bytes[index] == ',' ? 1 : 0;
        }
        return count;
    }

    SqlSession.Retention detachReservation() {
        long sizeBytes = reservedBytes;
        reservedBytes = 0;
        return sizeBytes == 0 ? () -> {} : () -> account.addBytes(-sizeBytes);
    }

    /** Exceeds the limit by up to a quarter, so that large messages do not displace ordinary work. */
    private void reservePriorityBytes(long sizeBytes) {
        reserveBytes(sizeBytes, LongMath.saturatedAdd(account.getLimitBytes(), account.getLimitBytes() / 4));
    }

    private void reserveBytes(long sizeBytes) {
        reserveBytes(sizeBytes, account.getLimitBytes());
    }

    private void reserveBytes(long sizeBytes, long maxUsedBytes) {
        if (reservedBytes + sizeBytes > account.getLimitBytes()) {
            throw new WharfException(
                            SqlState.PROGRAM_LIMIT_EXCEEDED,
                            "the message needs about %d bytes of heap, but this node's limit is %d"
                                    .formatted(reservedBytes + sizeBytes, account.getLimitBytes()))
                    .withHint("Split the statement, use COPY, or increase heap_mb.");
        }
        if (!account.tryAcquireBytes(sizeBytes, maxUsedBytes)) {
            throw account.createRefusal();
        }
        reservedBytes += sizeBytes;
    }
}
