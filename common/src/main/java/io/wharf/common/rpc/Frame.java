package io.wharf.common.rpc;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/** One message on a connection: payload length (4 bytes), kind (1), method id (4), call id (8), payload. */
record Frame(Kind kind, int methodId, long callId, ByteString payload) {
    static final int HEADER_BYTES = 17;

    /** The ordinal is the wire encoding. */
    enum Kind {
        CHALLENGE,
        PROOF,
        REQUEST,
        RESPONSE,
        FAILURE,
        PUSH
    }

    @SuppressWarnings("EnumOrdinal") // The order of Kind is fixed by the protocol version.
    ByteBuf encodeFrame(ByteBufAllocator allocator) {
        int payloadBytes = payload.size();
        ByteBuf buffer = allocator.directBuffer(HEADER_BYTES + payloadBytes);
        buffer.writeInt(payloadBytes)
                .writeByte(kind.ordinal())
                .writeInt(methodId)
                .writeLong(callId);
        payload.copyTo(buffer.nioBuffer(HEADER_BYTES, payloadBytes));
        return buffer.writerIndex(HEADER_BYTES + payloadBytes);
    }
}
