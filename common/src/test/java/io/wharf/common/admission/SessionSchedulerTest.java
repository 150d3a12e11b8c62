package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A scheduler with one core, on which more than two waiting requests can start an overload. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionSchedulerTest {
    private final SessionScheduler scheduler = new SessionScheduler(
            1, new DelayLimits(2, Duration.ofMillis(20), Duration.ofMillis(10), Duration.ZERO, Duration.ofMillis(100)));
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;

    @AfterEach
    void stopSessions() {
        stopped = true;
        threads.forEach(Uninterruptibles::joinUninterruptibly);
    }

    @Test
    void runsARequestBesideOthersThatNeverYield() {
        for (int index = 0; index < 2; index++) {
            startSession(_ -> {});
        }
        CompletableFuture<Boolean> admitted = new CompletableFuture<>();
        startSession(session -> admitted.complete(session.tryAdmitRequest()));
        assertThat(admitted.join()).isTrue();
    }

    @Test
    void refusesRequestsOnlyAfterTheirDelayHasPersisted() {
        long startNanos = System.nanoTime();
        CompletableFuture<Long> refusalNanos = new CompletableFuture<>();
        for (int index = 0; index < 100; index++) {
            startSession(session -> {
                if (!session.tryAdmitRequest()) {
                    refusalNanos.complete(System.nanoTime());
                }
                occupyCarrier(1);
                session.finishRequest(false);
            });
        }
        assertThat(Duration.ofNanos(refusalNanos.join() - startNanos)).isGreaterThan(Duration.ofSeconds(2));
    }

    @Test
    void refusesSlowStatementsWithAnyLiteralsWhileItAdmitsOthers() {
        CompletableFuture<Boolean> otherAdmitted = new CompletableFuture<>();
        for (int index = 0; index < 20; index++) {
            startSession(session -> {
                if (session.tryAdmitStatement("SELECT slow(" + System.nanoTime() + ")", false)) {
                    occupyCarrier(25);
                } else {
                    otherAdmitted.complete(session.tryAdmitStatement("SELECT fast()", false));
                }
                session.finishRequest(false);
            });
        }
        assertThat(otherAdmitted.join()).isTrue();
    }

    /** Repeats {@code request} until the test ends. */
    private void startSession(Consumer<SessionThread> request) {
        Thread thread = new SessionThread(scheduler).createThread(() -> {
            while (!stopped) {
                request.accept(SessionThread.getCurrent());
            }
        });
        threads.add(thread);
        thread.start();
    }

    private static void occupyCarrier(int millis) {
        long endNanos = System.nanoTime() + Duration.ofMillis(millis).toNanos();
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
