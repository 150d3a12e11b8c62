package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private static final long MILLISECOND = 1_000_000;

    private OverloadDetector detector = new OverloadDetector(DelayLimits.INTERACTIVE);
    private long nowNanos;

    @Test
    void refusesNothingDuringAColdStart() {
        assertThat(countRefusals(14_000, 2000, 1000)).isZero();
        assertThat(countRefusals(5000, 2000, 1000)).isPositive();
    }

    @Test
    void refusesLongDelaysDuringAColdStart() {
        assertThat(countRefusals(5000, 500, 2000)).isZero();
        assertThat(countRefusals(5000, 500, 2000)).isEqualTo(3000);
        assertThat(countRefusals(1000, 500, 700)).isZero();
    }

    @Test
    void admitsWhileAnotherThreadHoldsItsMonitor() throws Exception {
        OverloadDetector monitor = detector;
        synchronized (monitor) {
            assertThat(CompletableFuture.supplyAsync(() -> detector.tryAdmit(0, 0, 0, 0))
                            .get(30, TimeUnit.SECONDS))
                    .isTrue();
        }
    }

    @Test
    void admitsBurstsPausesBusyClientsAndSmallPools() {
        countRefusals(20_000, 0, 0);
        for (int burst = 0; burst < 3; burst++) {
            // The delay of a burst grows as fast as time passes.
            for (int elapsedMillis = 0; elapsedMillis < 4000; elapsedMillis++) {
                assertThat(countRefusals(1, 4000 - elapsedMillis, elapsedMillis))
                        .isZero();
            }
            assertThat(countRefusals(2500, 0, 0)).isZero();
        }
        assertThat(countRefusals(1, 2000, 300)).isZero();
        nowNanos += 20_000 * MILLISECOND;
        assertThat(countRefusals(1000, 2000, 300)).isZero();
        assertThat(countRefusals(10_000, 2000, 180)).isZero();
        assertThat(countRefusals(10_000, 50, 3000)).isZero();
    }

    @Test
    void admitsOnlyTheTargetDelayUntilTheOverloadHasEnded() {
        countRefusals(20_000, 0, 0);
        assertThat(countRefusals(2000, 2000, 300)).isZero();
        assertThat(countRefusals(1000, 2000, 300)).isEqualTo(700);
        assertThat(countRefusals(1000, 10, 90)).isZero();
        assertThat(countRefusals(5000, 10, 150)).isEqualTo(5000);
        assertThat(countRefusals(2000, 10, 90)).isZero();
        assertThat(countRefusals(5000, 2000, 150)).isZero();
    }

    @Test
    void stopsRefusingBusyClientsAfterAStall() {
        countRefusals(20_000, 0, 0);
        assertThat(countRefusals(3000, 700, 300)).isPositive();
        // Each refusal removes a client for a while, so the delay stays near the target, and one request in 25 exceeds
        // it.
        for (int round = 0; round < 400; round++) {
            countRefusals(24, 600, 95);
            countRefusals(1, 600, 105);
        }
        assertThat(countRefusals(10_000, 700, 150)).isZero();
    }

    @Test
    void admitsWhileABacklogDrains() {
        useWarmCoreQueue();
        for (int waitingCount = 2000; waitingCount > 0; waitingCount--) {
            assertThat(countRefusals(3, waitingCount, waitingCount / 2)).isZero();
        }
    }

    @Test
    void refusesWithinASecondIfTheLengthOnlyFluctuates() {
        useWarmCoreQueue();
        for (int index = 0; index < 10; index++) {
            countRefusals(50, 600, 300);
            countRefusals(50, 400, 300);
        }
        assertThat(countRefusals(100, 600, 300)).isEqualTo(100);
    }

    @Test
    void refusesWithinASecondIfTheDelayIsMostlyExcessive() {
        useWarmCoreQueue();
        for (int index = 0; index < 10; index++) {
            countRefusals(90, 600, 250);
            countRefusals(10, 600, 190);
        }
        assertThat(countRefusals(90, 600, 250)).isEqualTo(90);
    }

    @Test
    void admitsTheBacklogOfAPauseForTwoSeconds() {
        useWarmCoreQueue();
        detector.recordPause(nowNanos);
        assertThat(countRefusals(2000, 2000, 300)).isZero();
        assertThat(countRefusals(1000, 2000, 300)).isPositive();
    }

    private void useWarmCoreQueue() {
        detector = new OverloadDetector(DelayLimits.INTERACTIVE, OverloadDetector.LOAD_ONSET);
        countRefusals(20_000, 0, 0);
    }

    /** Starts one request each millisecond, after it has waited for {@code delayMillis}. */
    private int countRefusals(int requestCount, int waitingCount, int delayMillis) {
        int refusalCount = 0;
        long delayNanos = delayMillis * MILLISECOND;
        for (int index = 0; index < requestCount; index++) {
            nowNanos += MILLISECOND;
            refusalCount += detector.tryAdmit(nowNanos, nowNanos - delayNanos, waitingCount, delayNanos) ? 0 : 1;
        }
        return refusalCount;
    }
}
