package io.wharf.connectors.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.io.IOException;
import java.lang.reflect.Field;
import java.sql.SQLException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.util.ServerErrorMessage;

/** Reads the data messages of a COPY or a replication stream with bounded memory. The driver would allocate a message of any size. One thread uses it. */
final class MessageInput implements AutoCloseable {
    static final int MAX_MESSAGE_BYTES = (int) Math.min(512 << 20, MemoryPool.HEAP.getHeapBytes() / 24);

    /** The elements of a row's arrays are parsed into objects of up to 64 bytes. */
    static final long MAX_ELEMENT_COUNT = MemoryPool.HEAP.getHeapBytes() / 1024;

    private static final int MAX_UNCHARGED_BYTES = 1 << 20;
    /** The message, its text, the parsed value and the row that is written. */
    private static final long BYTES_PER_MESSAGE_BYTE = 4;

    private static final int PREFIX_BYTES = 64;

    private final CopyOut copy;
    private final PGStream input;
    private final MemoryAccount account = MemoryPool.HEAP.openAccount(MemoryUse.MESSAGES);
    private int omittedBytes;
    private Consumer<ServerErrorMessage> noticeListener = _ -> {};
    private boolean hasNotice;

    MessageInput(BaseConnection connection, CopyOut copy) {
        this.copy = copy;
        try {
            // The driver has no public access to the length of a message before it allocates the message.
            Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
            field.setAccessible(true);
            this.input = (PGStream) field.get(connection.getQueryExecutor());
        } catch (ReflectiveOperationException error) {
            throw new IllegalStateException("the driver has no field pgStream", error);
        }
        input.setMinStreamAvailableCheckDelay(0);
    }

    static WharfException createSizeError(TableName table, int sizeBytes) {
        return createLimitError("a row of %s has %d bytes as text, but the limit is %d bytes"
                .formatted(table.formatSql(), sizeBytes, MAX_MESSAGE_BYTES));
    }

    static void checkElementCount(TableName table, long elementCount) {
        if (elementCount > MAX_ELEMENT_COUNT) {
            throw createLimitError("a row of %s has %d array elements, but the limit is %d"
                    .formatted(table.formatSql(), elementCount, MAX_ELEMENT_COUNT));
        }
    }

    private static WharfException createLimitError(String message) {
        return new WharfException(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
                .withHint("Increase heap_mb, or remove the value on the publisher and copy the table again.");
    }

    /**
     * Returns the next message, or null at the end of the copy. Unless it {@code waits}, it also returns null if no message has arrived.
     * Of a message over {@link #MAX_MESSAGE_BYTES} it returns a prefix; see {@link #getOversizedBytes}.
     */
    byte @Nullable [] readMessage(boolean waits) throws SQLException {
        try {
            input.skip(omittedBytes);
            omittedBytes = 0;
            while (copy.isActive() && (waits || input.hasMessagePending())) {
                int type = input.peekChar();
                if (type != 'd' && type != 'N' && type != 'S') {
                    // The driver handles an error and the end of the copy.
                    return copy.readFromCopy();
                }
                input.skip(1);
                int sizeBytes = input.receiveInteger4() - Integer.BYTES;
                if (type == 'N' && sizeBytes <= MAX_UNCHARGED_BYTES) {
                    hasNotice = true;
                    noticeListener.accept(new ServerErrorMessage(input.receiveErrorString(sizeBytes)));
                } else if (type != 'd') {
                    input.skip(sizeBytes);
                } else if (sizeBytes > MAX_MESSAGE_BYTES) {
                    omittedBytes = sizeBytes - PREFIX_BYTES;
                    return input.receive(PREFIX_BYTES);
                } else {
                    if (sizeBytes > MAX_UNCHARGED_BYTES) {
                        account.acquireBytes(BYTES_PER_MESSAGE_BYTE * sizeBytes);
                    }
                    return input.receive(sizeBytes);
                }
            }
            return null;
        } catch (IOException error) {
            throw new SQLException(
                    "cannot read from the publisher: " + error, SqlState.CONNECTION_FAILURE.getCode(), error);
        }
    }

    /** Returns the size of the last message if only its prefix was returned, and otherwise 0. */
    int getOversizedBytes() {
        return omittedBytes == 0 ? 0 : omittedBytes + PREFIX_BYTES;
    }

    /** {@link #readMessage} passes each warning to {@code listener}. */
    void setNoticeListener(Consumer<ServerErrorMessage> listener) {
        noticeListener = listener;
    }

    /** Returns whether a warning has arrived since the last call. */
    boolean consumeNotice() {
        boolean hadNotice = hasNotice;
        hasNotice = false;
        return hadNotice;
    }

    boolean hasChargedMemory() {
        return account.getUsedBytes() > 0;
    }

    /** The caller no longer holds the messages that it has read. */
    void releaseMemory() {
        if (hasChargedMemory()) {
            account.setUsedBytes(0);
        }
    }

    @Override
    public void close() {
        releaseMemory();
    }
}
