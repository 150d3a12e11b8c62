package io.wharf.common.rpc;

import com.google.common.hash.HashFunction;
import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Mutual proof of the cluster secret. Each side sends a random challenge and answers the other's with an HMAC over its
 * role and both challenges. On success the handler removes itself and fires {@link Event#AUTHENTICATED}.
 */
final class Handshake extends SimpleChannelInboundHandler<Frame> {
    private static final int PROTOCOL_VERSION = 1;
    private static final int CHALLENGE_BYTES = 16;
    private static final int TIMEOUT_SECONDS = 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    enum Event {
        AUTHENTICATED
    }

    private final HashFunction hmac;
    private final boolean isServer;
    private final byte[] localChallenge = new byte[CHALLENGE_BYTES];
    private byte @Nullable [] remoteChallenge;
    private @Nullable Future<?> timeoutTask;

    Handshake(HashFunction hmac, boolean isServer) {
        this.hmac = hmac;
        this.isServer = isServer;
        RANDOM.nextBytes(localChallenge);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        timeoutTask = context.executor().schedule(() -> closeChannel(context), TIMEOUT_SECONDS, TimeUnit.SECONDS);
        sendFrame(context, Frame.Kind.CHALLENGE, localChallenge);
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
            throw createFailure("peer uses protocol version " + frame.methodId() + ", expected " + PROTOCOL_VERSION);
        }
        byte[] payload = frame.payload().toByteArray();
        if (remoteChallenge == null && frame.kind() == Frame.Kind.CHALLENGE && payload.length == CHALLENGE_BYTES) {
            remoteChallenge = payload;
            sendFrame(context, Frame.Kind.PROOF, computeProof(isServer, localChallenge, remoteChallenge));
        } else if (remoteChallenge != null
                && frame.kind() == Frame.Kind.PROOF
                && MessageDigest.isEqual(payload, computeProof(!isServer, remoteChallenge, localChallenge))) {
            context.pipeline().get(FrameDecoder.class).allowLargePayloads();
            context.fireUserEventTriggered(Event.AUTHENTICATED);
            context.pipeline().remove(this);
        } else {
            throw createFailure("peer did not prove the cluster secret");
        }
    }

    private byte[] computeProof(boolean proverIsServer, byte[] proverChallenge, byte[] verifierChallenge) {
        return hmac.newHasher()
                .putBoolean(proverIsServer)
                .putBytes(proverChallenge)
                .putBytes(verifierChallenge)
                .hash()
                .asBytes();
    }

    private static void sendFrame(ChannelHandlerContext context, Frame.Kind kind, byte[] payload) {
        Frame frame = new Frame(kind, PROTOCOL_VERSION, 0, ByteString.copyFrom(payload));
        var _ = context.writeAndFlush(frame.encodeFrame(context.alloc()));
    }

    private static void closeChannel(ChannelHandlerContext context) {
        var _ = context.close();
    }

    private static RpcException createFailure(String message) {
        return new RpcException(RpcException.Reason.AUTHENTICATION_FAILED, false, message);
    }
}
