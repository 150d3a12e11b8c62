package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.IdentityHashMap;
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

    @Test
    void completesItsCapacityOfRequestsWithDeadlinesAtTwentyTimesThatRate() {
        long serviceNanos = Duration.ofSeconds(1).toNanos();
        long timeoutNanos = 4 * serviceNanos;
        queue.releasePermit();
        IdentityHashMap<CompletableFuture<Boolean>, Long> deadlines = new IdentityHashMap<>();
        long startNanos = 0;
        long endNanos = -1;
        int completedCount = 0;
        for (; nowNanos < 200 * serviceNanos; nowNanos += serviceNanos / 20) {
            if (nowNanos == endNanos) {
                completedCount += endNanos - startNanos == serviceNanos ? 1 : 0;
                queue.recordServiceTime("analyst", endNanos - startNanos);
                queue.releasePermit("analyst");
            }
            deadlines.put(queue.requestPermit(false, "analyst", timeoutNanos), nowNanos + timeoutNanos);
            queue.refuseExcessRequests();
            for (var request : deadlines.entrySet()) {
                if (request.getKey().getNow(false)) {
                    startNanos = nowNanos;
                    endNanos = Math.clamp(request.getValue(), nowNanos + serviceNanos / 20, nowNanos + serviceNanos);
                } else if (nowNanos >= request.getValue()) {
                    request.getKey().complete(false);
                }
            }
            deadlines.keySet().removeIf(CompletableFuture::isDone);
        }
        assertThat(completedCount).isGreaterThan(180);
    }

    @Test
    void acceptsTheBurstThatCanFinishBeforeItsDeadline() {
        queue.recordServiceTime("analyst", 1000);
        List<CompletableFuture<Boolean>> burst = Stream.generate(() -> queue.requestPermit(false, "analyst", 100_000))
                .limit(200)
                .toList();
        assertThat(burst.subList(0, 99)).noneMatch(CompletableFuture::isDone);
        assertThat(burst.subList(99, 200)).allSatisfy(grant -> assertThat(grant).isCompletedWithValue(false));
    }

    @Test
    void queuesABurstOfCheapRequestsAfterEarlierTimeouts() {
        long timeoutNanos = Duration.ofSeconds(8).toNanos();
        for (int index = 0; index < 5; index++) {
            queue.recordServiceTime("analyst", timeoutNanos);
        }
        nowNanos += Duration.ofSeconds(5).toNanos();
        List<CompletableFuture<Boolean>> burst = Stream.generate(
                        () -> queue.requestPermit(false, "analyst", timeoutNanos))
                .limit(8)
                .toList();
        assertThat(burst).noneMatch(CompletableFuture::isDone);

        nowNanos += Duration.ofMillis(500).toNanos();
        assertThat(queue.requestPermit(false, "analyst", timeoutNanos)).isCompletedWithValue(false);
        queue.releasePermit();
        burst.forEach(_ -> queue.releasePermit("analyst"));
        assertThat(burst).allSatisfy(grant -> assertThat(grant).isCompletedWithValue(true));
    }

    @Test
    void sharesThePermitsAmongRoles() {
        AdmissionQueue shared = new AdmissionQueue("a permit", 2, DelayLimits.createBatch(8), new Ticker() {
            @Override
            public long read() {
                return nowNanos;
            }
        });
        List<CompletableFuture<Boolean>> runaways = Stream.generate(
                        () -> shared.requestPermit(false, "runaway", Long.MAX_VALUE))
                .limit(5)
                .toList();
        List<CompletableFuture<Boolean>> others = Stream.of("first", "first", "second", "third")
                .map(role -> shared.requestPermit(false, role, Long.MAX_VALUE))
                .toList();

        nowNanos += Duration.ofSeconds(1).toNanos();
        shared.refuseExcessRequests();
        assertThat(others).extracting(grant -> grant.getNow(false)).containsExactly(true, false, true, false);

        List.of("first", "second", "runaway").forEach(shared::releasePermit);
        assertThat(others).extracting(grant -> grant.getNow(false)).containsExactly(true, true, true, false);
        assertThat(runaways.subList(2, 5)).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void refusesNoTaskOfAnAdmittedStatement() {
        List<CompletableFuture<Boolean>> flood = requestPermits(200);
        CompletableFuture<Boolean> task = queue.requestTaskPermit("", -1);
        finishRequests(5, Duration.ofMillis(500));
        finishRequests(20, Duration.ofSeconds(2));
        assertThat(flood.getLast()).isCompletedWithValue(false);
        nowNanos += 2 * AdmissionQueue.MAX_ELAPSED_WAIT.toNanos();
        queue.refuseExcessRequests();
        assertThat(task).isNotDone();

        queue.releasePermit();
        assertThat(task).isCompletedWithValue(true);
    }

    @Test
    void ordersTasksByTheAdmissionOfTheirStatements() {
        CompletableFuture<Boolean> query = queue.requestPermit(false);
        nowNanos += 10;
        CompletableFuture<Boolean> youngTask = queue.requestTaskPermit("", 5);
        CompletableFuture<Boolean> oldTask = queue.requestTaskPermit("", 20);

        for (CompletableFuture<Boolean> expected : List.of(oldTask, query, youngTask)) {
            assertThat(expected).isNotDone();
            queue.releasePermit();
            assertThat(expected).isCompletedWithValue(true);
        }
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
