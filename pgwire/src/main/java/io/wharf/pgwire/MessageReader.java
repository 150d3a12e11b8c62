package io.wharf.pgwire;

import com.google.common.primitives.Chars;
import com.google.common.primitives.Ints;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.format.Utf8;
import io.wharf.engine.api.SqlSession;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a client's bytes into messages and reads the fields of the current one in place. */
final class MessageReader {
    static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
    static final int MAX_MESSAGE_BYTES = 128 << 20;

    private static final int CANCELLATION_CHECK_MILLIS = 100;
    private static final int INITIAL_CAPACITY = 1024;
    private static final int RETAINED_CAPACITY = 128 << 10;

    private final Transport transport;
    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int position;
    private int messageEnd;
    private int limit;
    private boolean framingLost;
    private boolean cancellable;

    private final MessageMemory memory;
    /** The error of the current message, if its body did not fit in memory. Reading any field throws it. */
    private @Nullable WharfException refusal;
    /** The remaining bytes of the body of a refused message. */
    private int discardedLength;

    MessageReader(Transport transport, MemoryAccount account) {
        this.memory = new MessageMemory(account);
        this.transport = transport;
    }

    static WharfException createViolation(String message) {
        return new WharfException(SqlState.PROTOCOL_VIOLATION, message);
    }

    /** Advances to the next message, which has no type byte. */
    void readStartupMessage() {
        skipMessage();
        readBody(0, MAX_UNAUTHENTICATED_MESSAGE_BYTES);
    }

    /** Advances to the next message and returns its type. */
    char readMessage(int maxMessageBytes) {
        skipMessage();
        fillBuffer(1);
        char type = (char) (buffer[position] & 0xFF);
        readBody(1, maxMessageBytes);
        return type;
    }

    /** As {@link #readMessage}, for a statement that waits for input. It runs the check of {@link CancellationPoints} meanwhile. */
    char readCancellableMessage() {
        transport.setIdleTimeout(CANCELLATION_CHECK_MILLIS);
        cancellable = true;
        try {
            return readMessage(MAX_MESSAGE_BYTES);
        } finally {
            cancellable = false;
            transport.setIdleTimeout(0);
        }
    }

    /** See {@link MessageMemory#parseStatements}. */
    List<SqlSession.ParsedStatement> parseStatements(SqlSession session, String sql) {
        return memory.parseStatements(session, sql);
    }

    /** Reserves the heap for the array in the next {@code length} bytes. */
    void reserveArray(int length, boolean binary) {
        memory.reserveArray(buffer, position, Math.min(length, getRemainingLength()), binary);
    }

    /** Keeps the heap of the current message reserved until the result is closed. */
    SqlSession.Retention retainMessage() {
        return memory.detachReservation();
    }

    void releaseMessage() {
        retainMessage().close();
    }

    /** Returns whether the next message has arrived and has {@code type}. The current one must be fully read. */
    boolean isNextMessage(char type) {
        if (!hasBufferedInput() && transport.hasInput()) {
            position = messageEnd;
            fillBuffer(1);
            messageEnd = position;
        }
        return isNextBufferedMessage(type);
    }

    /** Like {@link #isNextMessage}, without a read from the socket. */
    boolean isNextBufferedMessage(char type) {
        return hasBufferedInput() && buffer[messageEnd] == type;
    }

    /** Returns the size of the buffer while it waits for the next message. */
    int getRetainedCapacity() {
        return Math.min(buffer.length, RETAINED_CAPACITY);
    }

    /** Leaves the current message, and keeps only the input after it. */
    void shrinkBuffer() {
        position = messageEnd;
        moveUnreadBytes(new byte[Math.max(INITIAL_CAPACITY, limit - position)]);
    }

    boolean hasBufferedInput() {
        return limit > messageEnd;
    }

    /** Returns whether the start of the next message is unknown, so that the connection must end. */
    boolean isFramingLost() {
        return framingLost;
    }

    WharfException loseFraming(String message) {
        framingLost = true;
        return createViolation(message);
    }

    byte[] getBuffer() {
        return buffer;
    }

    int getRemainingLength() {
        return messageEnd - position;
    }

    /** Skips {@code length} bytes and returns their offset in {@link #getBuffer}. */
    int skipBytes(int length) {
        if (refusal != null) {
            throw refusal;
        }
        if (length < 0 || length > getRemainingLength()) {
            throw createViolation("insufficient data left in message");
        }
        position += length;
        return position - length;
    }

    int readByte() {
        return buffer[skipBytes(1)] & 0xFF;
    }

    int readUnsignedShort() {
        int offset = skipBytes(Short.BYTES);
        return Chars.fromBytes(buffer[offset], buffer[offset + 1]);
    }

    int readInt() {
        int offset = skipBytes(Integer.BYTES);
        return Ints.fromBytes(buffer[offset], buffer[offset + 1], buffer[offset + 2], buffer[offset + 3]);
    }

    String readText(int length) {
        return Utf8.decodeText(buffer, skipBytes(length), length);
    }

    /** Reads a string that ends with NUL. */
    String readString() {
        int end = Utf8.findTerminator(buffer, position, messageEnd);
        String text = end == position ? "" : readText(end - position);
        skipBytes(1);
        return text;
    }

    void expectEnd() {
        if (position != messageEnd) {
            throw createViolation("invalid message format");
        }
    }

    /** Leaves the current message. A failure, here or in {@link #readBody}, leaves the reader before the next one. */
    private void skipMessage() {
        releaseMessage();
        refusal = null;
        position = messageEnd;
        while (discardedLength > 0) {
            fillBuffer(1);
            int length = Math.min(discardedLength, limit - position);
            discardedLength -= length;
            position += length;
            messageEnd = position;
        }
    }

    /** {@code lengthOffset} is the number of bytes that precede the length. */
    private void readBody(int lengthOffset, int maxMessageBytes) {
        int headerLength = lengthOffset + Integer.BYTES;
        fillBuffer(headerLength);
        int length = ByteBuffer.wrap(buffer).getInt(position + lengthOffset);
        if (length < Integer.BYTES || length > maxMessageBytes) {
            throw loseFraming("message length must be between 4 and " + maxMessageBytes + " bytes, but was " + length);
        }
        int bodyLength = length - Integer.BYTES;
        try {
            memory.reserveMessage(bodyLength);
        } catch (WharfException e) {
            refusal = e;
            discardedLength = bodyLength;
            bodyLength = 0;
        }
        fillBuffer(headerLength + bodyLength);
        position += headerLength;
        messageEnd = position + bodyLength;
    }

    /** Call it between messages. The buffer grows only as bytes arrive. */
    private void fillBuffer(int requiredLength) {
        if (buffer.length > RETAINED_CAPACITY && Math.max(requiredLength, limit - position) <= RETAINED_CAPACITY) {
            moveUnreadBytes(new byte[RETAINED_CAPACITY]);
        }
        while (limit - position < requiredLength) {
            if (limit == buffer.length && (position == 0 || buffer.length < RETAINED_CAPACITY)) {
                moveUnreadBytes(new byte[Math.min(buffer.length * 2, Math.max(requiredLength, RETAINED_CAPACITY))]);
            } else if (position > 0) {
                moveUnreadBytes(buffer);
            }
            receiveBytes();
        }
    }

    private void receiveBytes() {
        if (cancellable) {
            CancellationPoints.reportSteps(Integer.MAX_VALUE);
        }
        try {
            limit += transport.readBytes(buffer, limit, buffer.length - limit);
        } catch (WharfException e) {
            if (!cancellable || e.getSqlState() != SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT) {
                throw e;
            }
        }
    }

    private void moveUnreadBytes(byte[] target) {
        System.arraycopy(buffer, position, target, 0, limit - position);
        buffer = target;
        limit -= position;
        position = 0;
        messageEnd = 0;
    }
}
