package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A queue with one permit, which is taken, and room for 8 requests however slowly it drains. */
class AdmissionQueueTest {
    private long nowNanos;
    private final AdmissionQueue queue = new AdmissionQueue("a permit", 1, DelayLimits.createBatch(8), new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @BeforeEach
    void takePermit() {
        assertThat(queue.requestPermit(false)).isCompletedWithValue(true);
    }

    @Test
    void grantsAllOfABurstOfCheapRequestsAfterAStall() {
        List<CompletableFuture<Boolean>> burst = requestPermits(2000);
        finishRequests(1, Duration.ofMillis(500));
        finishRequests(1999, Duration.ofMillis(20));
        assertThat(burst).allSatisfy(grant -> assertThat(grant).isCompletedWithValue(true));
    }

    @Test
    void keepsOnlyTheRequestsThatStartWithinTheExpectedWait() {
        List<CompletableFuture<Boolean>> flood = requestPermits(200);
        finishRequests(5, Duration.ofMillis(500));
        assertThat(flood.subList(5, 125)).noneMatch(CompletableFuture::isDone);
        assertThat(flood.subList(125, 200))
                .allSatisfy(grant -> assertThat(grant).isCompletedWithValue(false));
        assertThat(queue.requestPermit(false)).isCompletedWithValue(false);
        finishRequests(99, Duration.ofMillis(500));
        assertThat(queue.requestPermit(false)).isCompletedWithValue(false);
        finishRequests(2, Duration.ofMillis(500));
        assertThat(queue.requestPermit(false)).isNotDone();
    }

    @Test
    void keepsTheGuaranteedRequestsBehindALongQueryAndContinuesAdmittedOnesFirst() {
        List<CompletableFuture<Boolean>> waiters = requestPermits(9);
        CompletableFuture<Boolean> admitted = queue.requestPermit(true);
        for (int second = 0; second < 120; second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            queue.refuseExcessRequests();
        }
        queue.releasePermit();
        assertThat(admitted).isCompletedWithValue(true);
        assertThat(waiters.subList(0, 8)).noneMatch(CompletableFuture::isDone);
        assertThat(waiters.getLast()).isCompletedWithValue(false);

        nowNanos++;
        queue.refuseExcessRequests();
        assertThat(waiters).allSatisfy(grant -> assertThat(grant).isCompletedWithValue(false));
    }

    private List<CompletableFuture<Boolean>> requestPermits(int count) {
        return Stream.generate(() -> queue.requestPermit(false)).limit(count).toList();
    }

    private void finishRequests(int count, Duration serviceTime) {
        for (int index = 0; index < count; index++) {
            nowNanos += serviceTime.toNanos();
            queue.releasePermit();
            queue.refuseExcessRequests();
        }
    }
}
