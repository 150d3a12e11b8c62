package io.wharf.commit.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PeerLivenessTest {
    /** Longer than a caller waits for a peer that has missed a ping, and than a response stays valid. */
    private static final Duration PAUSE_DURATION = Duration.ofMillis(200);

    private final BlockingQueue<CompletableFuture<ByteString>> pings = new LinkedBlockingQueue<>();
    private final PeerLiveness liveness = new PeerLiveness(this::sendPing, Duration.ofHours(1));

    @Test
    void holdsCallersThroughAShortPauseWithOnePing() throws InterruptedException {
        CompletableFuture<Boolean> first = startWaiting();
        CompletableFuture<Boolean> second = startWaiting();
        CompletableFuture<ByteString> ping = pings.take();
        Thread.sleep(PAUSE_DURATION);
        assertThat(first).isNotDone();
        assertThat(second).isNotDone();
        assertThat(pings).isEmpty();
        ping.complete(ByteString.EMPTY);
        assertThat(first.join() && second.join()).isTrue();
    }

    @Test
    void doesNotAwaitASecondTimeoutUntilThePeerHasResponded() throws InterruptedException {
        CompletableFuture<Boolean> first = startWaiting();
        failPing(RpcException.Reason.TIMEOUT);
        assertThat(first.join()).isFalse();
        assertThat(liveness.checkResponse().join()).isFalse();

        liveness.recordResponse();
        Thread.sleep(PAUSE_DURATION);
        CompletableFuture<Boolean> afterRecovery = startWaiting();
        Thread.sleep(PAUSE_DURATION);
        assertThat(afterRecovery).isNotDone();
        pings.take().complete(ByteString.EMPTY);
        assertThat(afterRecovery.join()).isTrue();
    }

    @Test
    void acceptsAnotherResponseIfThePingTimesOut() throws InterruptedException {
        CompletableFuture<Boolean> result = startWaiting();
        CompletableFuture<ByteString> ping = pings.take();
        liveness.recordResponse();
        ping.completeExceptionally(new RpcException(RpcException.Reason.TIMEOUT, true, "injected"));
        assertThat(result.join()).isTrue();
    }

    @Test
    void doesNotReportAFullQueueAsSilence() throws InterruptedException {
        CompletableFuture<Boolean> result = startWaiting();
        failPing(RpcException.Reason.QUEUE_FULL);
        assertThat(result.join()).isTrue();
    }

    private CompletableFuture<ByteString> sendPing() {
        CompletableFuture<ByteString> ping = new CompletableFuture<>();
        pings.add(ping);
        return ping;
    }

    private void failPing(RpcException.Reason reason) throws InterruptedException {
        pings.take().completeExceptionally(new RpcException(reason, true, "injected"));
    }

    private CompletableFuture<Boolean> startWaiting() {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        Thread caller = Thread.startVirtualThread(
                () -> result.complete(liveness.checkResponse().join()));
        await().atMost(Duration.ofSeconds(30)).until(() -> caller.getState() == Thread.State.WAITING);
        return result;
    }
}
