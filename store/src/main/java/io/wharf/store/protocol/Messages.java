package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import io.wharf.store.proto.Reply;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Construction and parsing of protocol messages. */
public final class Messages {
    private Messages() {}

    public static Reply.Builder createReply(Reply.Code code) {
        return Reply.newBuilder().setCode(code);
    }

    /** Parses a message whose byte fields share the memory of {@code bytes}. */
    public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        try {
            return parser.parseFrom(input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
