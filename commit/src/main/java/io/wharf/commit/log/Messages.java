package io.wharf.commit.log;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Parses protobuf messages, and stores them in an envelope: format version, XXH3 hash of the body, body. */
public final class Messages {
    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;

    private Messages() {}

    /** Parses {@code bytes}. The message's byte fields share their memory. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException e) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "malformed message: " + e.getMessage(), e);
        }
    }

    static ByteString encodeEnvelope(MessageLite message) {
        int bodyLength = message.getSerializedSize();
        byte[] bytes = new byte[HEADER_BYTES + bodyLength];
        try {
            message.writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, bodyLength));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        ByteBuffer.wrap(bytes)
                .putInt(FORMAT_VERSION)
                .putLong(Hashing.xxh3_64().hashBytesToLong(bytes, HEADER_BYTES, bodyLength));
        return UnsafeByteOperations.unsafeWrap(bytes);
    }

    /** Verifies and parses an envelope. Errors name {@code source}. */
    static <T> T decodeEnvelope(Parser<T> parser, ByteString envelope, String source) {
        byte[] bytes = envelope.toByteArray();
        if (bytes.length < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt() != FORMAT_VERSION) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED, "%s does not have format version %d".formatted(source, FORMAT_VERSION));
        }
        if (Hashing.xxh3_64().hashBytesToLong(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES) != getHash(envelope)) {
            throw new WharfException(SqlState.DATA_CORRUPTED, source + " does not match its checksum");
        }
        return parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes).substring(HEADER_BYTES));
    }

    static long getHash(ByteString envelope) {
        return envelope.substring(Integer.BYTES, HEADER_BYTES)
                .asReadOnlyByteBuffer()
                .getLong();
    }
}
