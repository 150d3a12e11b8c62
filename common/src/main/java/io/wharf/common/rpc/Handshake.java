package io.wharf.common.rpc;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Mutual proof of the cluster secret. Each side sends a random challenge; then first the client and then the server
 * answers with an HMAC over its role and both challenges. On success the handler removes itself and fires {@link
 * Event#AUTHENTICATED}. The frames' method id is the protocol version, and their call id marks a bulk client.
 */
final class Handshake extends SimpleChannelInboundHandler<Frame> {
    /** Consecutive releases must share it. A new message depends on the cluster format version instead. */
    private static final int PROTOCOL_VERSION = 2;

    private static final int CHALLENGE_BYTES = 16;
    private static final int TIMEOUT_SECONDS = 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    enum Event {
        AUTHENTICATED
    }

    private final HashFunction hmac;
    private final boolean isBulkClient;

    /** Where the server moves the connection of a bulk client. Null on the client. */
    private final @Nullable EventLoopGroup bulkEventLoops;

    private final byte[] localChallenge = new byte[CHALLENGE_BYTES];
    private byte @Nullable [] remoteChallenge;
    private @Nullable Future<?> timeoutTask;

    /** Creates the client's side. */
    Handshake(HashFunction hmac, boolean isBulkClient) {
        this(hmac, isBulkClient, null);
    }

    /** Creates the server's side. */
    Handshake(HashFunction hmac, EventLoopGroup bulkEventLoops) {
        this(hmac, false, bulkEventLoops);
    }

    private Handshake(HashFunction hmac, boolean isBulkClient, @Nullable EventLoopGroup bulkEventLoops) {
        this.hmac = hmac;
        this.isBulkClient = isBulkClient;
        this.bulkEventLoops = bulkEventLoops;
        RANDOM.nextBytes(localChallenge);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        timeoutTask =
                context.executor().schedule(() -> closeChannel(context.channel()), TIMEOUT_SECONDS, TimeUnit.SECONDS);
        sendFrame(context.channel(), Frame.Kind.CHALLENGE, localChallenge);
        context.fireChannelActive();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (timeoutTask != null) {
            timeoutTask.cancel(false);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        if (frame.methodId() != PROTOCOL_VERSION) {
            throw new RpcException(
                    RpcException.Reason.VERSION_MISMATCH,
                    false,
                    "the peer has protocol version %d, but this release has version %d"
                            .formatted(frame.methodId(), PROTOCOL_VERSION));
        }
        boolean isServer = bulkEventLoops != null;
        Channel channel = context.channel();
        byte[] payload = frame.payload().toByteArray();
        if (remoteChallenge == null && frame.kind() == Frame.Kind.CHALLENGE && payload.length == CHALLENGE_BYTES) {
            remoteChallenge = payload;
            if (!isServer) {
                sendFrame(channel, Frame.Kind.PROOF, computeProof(false, localChallenge, remoteChallenge));
            }
        } else if (remoteChallenge != null
                && frame.kind() == Frame.Kind.PROOF
                && MessageDigest.isEqual(payload, computeProof(!isServer, remoteChallenge, localChallenge))) {
            context.pipeline().get(FrameDecoder.class).allowLargePayloads();
            context.fireUserEventTriggered(Event.AUTHENTICATED);
            context.pipeline().remove(this);
            if (bulkEventLoops != null) {
                byte[] proof = computeProof(true, localChallenge, remoteChallenge);
                if (frame.callId() == 0) {
                    sendFrame(channel, Frame.Kind.PROOF, proof);
                } else {
                    moveChannel(channel, bulkEventLoops, proof);
                }
            }
        } else {
            // The empty proof tells the peer why the connection closes.
            sendFrame(channel, Frame.Kind.PROOF, new byte[0]);
            throw createFailure("peer did not prove the cluster secret");
        }
    }

    /** The client sends nothing until it has the proof, so the channel is idle while it changes threads. */
    private void moveChannel(Channel channel, EventLoopGroup eventLoops, byte[] proof) {
        var _ = channel.deregister()
                .addListener(_ ->
                        eventLoops.register(channel).addListener(_ -> sendFrame(channel, Frame.Kind.PROOF, proof)));
    }

    private byte[] computeProof(boolean proverIsServer, byte[] proverChallenge, byte[] verifierChallenge) {
        return hmac.newHasher()
                .putBoolean(proverIsServer)
                .putBytes(proverChallenge)
                .putBytes(verifierChallenge)
                .hash()
                .asBytes();
    }

    private void sendFrame(Channel channel, Frame.Kind kind, byte[] payload) {
        Frame frame = new Frame(kind, PROTOCOL_VERSION, isBulkClient ? 1 : 0, ByteString.copyFrom(payload));
        var _ = channel.writeAndFlush(frame.encodeFrame(channel.alloc()));
    }

    private static void closeChannel(Channel channel) {
        var _ = channel.close();
    }

    private static RpcException createFailure(String message) {
        return new RpcException(RpcException.Reason.AUTHENTICATION_FAILED, false, message);
    }
}
