package io.wharf.common.rpc;

import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Decodes frames, copying each payload byte once: from the socket buffer to its final array. */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
    private static final int MAX_HANDSHAKE_PAYLOAD_BYTES = 64;
    private static final Frame.Kind[] KINDS = Frame.Kind.values();

    private final ByteBuffer header = ByteBuffer.allocate(Frame.HEADER_BYTES);
    private final LongAdder receivedBytes;
    private int maxPayloadBytes = MAX_HANDSHAKE_PAYLOAD_BYTES;
    private byte @Nullable [] payload;
    private int payloadOffset;

    FrameDecoder(LongAdder receivedBytes) {
        this.receivedBytes = receivedBytes;
    }

    /** Lifts the limit that keeps an unauthenticated peer from allocating memory. */
    void allowLargePayloads() {
        maxPayloadBytes = RpcTransport.MAX_PAYLOAD_BYTES;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            receivedBytes.add(input.readableBytes());
            while (input.isReadable() && context.channel().isOpen()) {
                decodeNextFrame(context, input);
            }
        } finally {
            input.release();
        }
    }

    private void decodeNextFrame(ChannelHandlerContext context, ByteBuf input) {
        if (payload == null) {
            int byteCount = Math.min(header.remaining(), input.readableBytes());
            input.readBytes(header.array(), header.position(), byteCount);
            if (header.position(header.position() + byteCount).hasRemaining()) {
                return;
            }
            int payloadBytes = header.getInt(0);
            int kindCode = Byte.toUnsignedInt(header.get(4));
            if (payloadBytes < 0 || payloadBytes > maxPayloadBytes || kindCode >= KINDS.length) {
                throw new CorruptedFrameException("invalid frame: kind " + kindCode + ", payload length " + payloadBytes
                        + ", limit " + maxPayloadBytes);
            }
            payload = new byte[payloadBytes];
            payloadOffset = 0;
        }
        int byteCount = Math.min(payload.length - payloadOffset, input.readableBytes());
        input.readBytes(payload, payloadOffset, byteCount);
        payloadOffset += byteCount;
        if (payloadOffset == payload.length) {
            Frame frame = new Frame(
                    KINDS[header.get(4)],
                    header.getInt(5),
                    header.getLong(9),
                    UnsafeByteOperations.unsafeWrap(payload));
            payload = null;
            header.clear();
            context.fireChannelRead(frame);
        }
    }
}
