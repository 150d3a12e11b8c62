package io.wharf.commit.node;

import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether one peer responds. A write that was sent to a paused owner cannot be refused before the takeover, so a
 * writer sends only to an owner that has just responded. Thread-safe.
 */
final class PeerLiveness {
    /** An older response must be renewed by a ping. A busy connection therefore needs none. */
    private static final long RESPONSE_VALIDITY_NANOS = Duration.ofMillis(25).toNanos();

    /** How long a caller waits for a peer that has just missed a ping, so that its recovery refuses no write. */
    private static final Duration SILENT_PEER_TIMEOUT = Duration.ofMillis(50);

    private final Supplier<CompletableFuture<ByteString>> pingSender;
    private final long pingTimeoutNanos;
    private volatile long respondedAtNanos;

    private volatile long timedOutAtNanos;

    // Guarded by this.
    private @Nullable CompletableFuture<Boolean> lastPing;

    /** The futures of {@code pingSender} must complete within {@code pingTimeout}. */
    PeerLiveness(Supplier<CompletableFuture<ByteString>> pingSender, Duration pingTimeout) {
        this.pingSender = pingSender;
        this.pingTimeoutNanos = pingTimeout.toNanos();
        this.respondedAtNanos = System.nanoTime() - RESPONSE_VALIDITY_NANOS;
        this.timedOutAtNanos = respondedAtNanos;
    }

    void recordResponse() {
        respondedAtNanos = System.nanoTime();
    }

    /**
     * Completes with false if the peer is silent, after at most the ping timeout. Concurrent callers share one ping. A failure
     * other than a timeout is not silence: the caller's own request reports it at once.
     */
    CompletableFuture<Boolean> checkResponse() {
        long startNanos = System.nanoTime();
        return startNanos - respondedAtNanos < RESPONSE_VALIDITY_NANOS
                ? CompletableFuture.completedFuture(true)
                : joinPing().thenApply(responded -> responded || respondedAtNanos - startNanos > 0);
    }

    private synchronized CompletableFuture<Boolean> joinPing() {
        if (lastPing == null || lastPing.isDone()) {
            lastPing = pingSender.get().handle((_, failure) -> recordPingResult(failure));
        }
        return hasJustMissedPing()
                ? lastPing.copy().completeOnTimeout(false, SILENT_PEER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                : lastPing;
    }

    private boolean hasJustMissedPing() {
        return timedOutAtNanos - respondedAtNanos > 0 && System.nanoTime() - timedOutAtNanos < 2 * pingTimeoutNanos;
    }

    private boolean recordPingResult(@Nullable Throwable failure) {
        boolean timedOut = failure instanceof RpcException e && e.getReason() == RpcException.Reason.TIMEOUT;
        if (timedOut) {
            timedOutAtNanos = System.nanoTime();
        }
        return !timedOut;
    }
}
