package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.Utf8;

/** Splits a client's bytes into messages and reads the fields of the current one in place. */
final class MessageReader {
    static final int MAX_UNAUTHENTICATED_MESSAGE_BYTES = 10_000;
    static final int MAX_MESSAGE_BYTES = 128 << 20;

    private static final int INITIAL_CAPACITY = 1024;
    private static final int RETAINED_CAPACITY = 128 << 10;

    private final Transport transport;
    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int position;
    private int messageEnd;
    private int limit;
    private boolean framingLost;

    MessageReader(Transport transport) {
        this.transport = transport;
    }

    static WharfException createViolation(String message) {
        return new WharfException(SqlState.PROTOCOL_VIOLATION, message);
    }

    /** Advances to the next message, which has no type byte. */
    void readStartupMessage() {
        position = messageEnd;
        readBody(MAX_UNAUTHENTICATED_MESSAGE_BYTES);
    }

    /** Advances to the next message and returns its type. */
    char readMessage(int maxMessageBytes) {
        position = messageEnd;
        fillBuffer(1);
        char type = (char) (buffer[position++] & 0xFF);
        readBody(maxMessageBytes);
        return type;
    }

    /** Returns whether the next message has arrived and has {@code type}. The current one must be fully read. */
    boolean isNextMessage(char type) {
        if (!hasBufferedInput() && transport.hasInput()) {
            position = messageEnd;
            fillBuffer(1);
            messageEnd = position;
        }
        return hasBufferedInput() && buffer[messageEnd] == type;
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
        return readByte() << 8 | readByte();
    }

    int readInt() {
        return readUnsignedShort() << 16 | readUnsignedShort();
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

    private void readBody(int maxMessageBytes) {
        fillBuffer(Integer.BYTES);
        messageEnd = position + Integer.BYTES;
        int length = readInt();
        if (length < Integer.BYTES || length > maxMessageBytes) {
            throw loseFraming("message length must be between 4 and " + maxMessageBytes + " bytes, but was " + length);
        }
        fillBuffer(length - Integer.BYTES);
        messageEnd = position + length - Integer.BYTES;
    }

    /** The buffer grows only as bytes arrive, so that a false length costs no memory. */
    private void fillBuffer(int requiredLength) {
        while (limit - position < requiredLength) {
            int unreadLength = limit - position;
            byte[] target = buffer;
            if (limit == buffer.length && (position == 0 || buffer.length < RETAINED_CAPACITY)) {
                target = new byte[buffer.length * 2];
            } else if (buffer.length > RETAINED_CAPACITY && requiredLength == 1) {
                target = new byte[RETAINED_CAPACITY];
            }
            if (position > 0 || target.length != buffer.length) {
                System.arraycopy(buffer, position, target, 0, unreadLength);
            }
            buffer = target;
            position = 0;
            limit = unreadLength + transport.readBytes(buffer, unreadLength, buffer.length - unreadLength);
        }
    }
}
