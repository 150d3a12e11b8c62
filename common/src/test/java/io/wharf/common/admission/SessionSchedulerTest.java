package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A scheduler with one core, on which more than two waiting requests can start an overload. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("slow")
class SessionSchedulerTest {
    private final SessionScheduler scheduler = new SessionScheduler(
            1, new DelayLimits(2, Duration.ofMillis(20), Duration.ofMillis(10), Duration.ZERO, Duration.ofMillis(100)));
    private final List<Thread> threads = new ArrayList<>();
    private volatile boolean stopped;
    private volatile long hash;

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
        assertThat(Duration.ofNanos(refusalNanos.join() - startNanos)).isGreaterThan(Duration.ofMillis(500));
    }

    @Test
    void refusesANewRequestAheadOfTheBacklog() {
        CompletableFuture<Long> firstRefusalDelayNanos = new CompletableFuture<>();
        for (int index = 0; index < 200; index++) {
            startSession(session -> {
                if (!session.tryAdmitRequest()) {
                    firstRefusalDelayNanos.complete(session.getDelayNanos());
                }
                occupyCarrier(1);
                session.finishRequest(false);
            });
        }
        assertThat(firstRefusalDelayNanos.join()).isZero();
    }

    @Test
    void admitsALoneRequestBehindTheClosingSessionsOfAnOverload() throws InterruptedException {
        int sessionCount = 200;
        CompletableFuture<Boolean> refused = new CompletableFuture<>();
        CompletableFuture<Boolean> closeRequested = new CompletableFuture<>();
        CountDownLatch idleSessions = new CountDownLatch(sessionCount);
        for (int index = 0; index < sessionCount; index++) {
            startSession(session -> {
                while (!refused.isDone()) {
                    if (!session.tryAdmitRequest()) {
                        refused.complete(true);
                    }
                    occupyCarrier(1);
                    session.finishRequest(false);
                }
                idleSessions.countDown();
                closeRequested.join();
                occupyCarrier(1);
            });
        }
        idleSessions.await();
        stopped = true;
        closeRequested.complete(true);

        CompletableFuture<Boolean> admitted = new CompletableFuture<>();
        new SessionThread(scheduler)
                .createThread(() -> admitted.complete(SessionThread.getCurrent().tryAdmitRequest()))
                .start();

        assertThat(admitted.join()).isTrue();
    }

    @Test
    void refusesSlowStatementsWithAnyLiteralsWhileItAdmitsOthers() {
        CompletableFuture<Boolean> otherAdmitted = new CompletableFuture<>();
        for (int index = 0; index < 20; index++) {
            startSession(session -> {
                if (session.tryAdmitStatement("SELECT slow(" + System.nanoTime() + ")", false)) {
                    consumeCpuTime(25);
                } else {
                    otherAdmitted.complete(session.tryAdmitStatement("SELECT fast()", false));
                }
                session.finishRequest(false);
            });
        }
        assertThat(otherAdmitted.join()).isTrue();
    }

    @Test
    void refusesStatementsOfAFewMillisecondsWhileItAdmitsCheaperOnes() {
        CompletableFuture<Long> refusedRunNanos = new CompletableFuture<>();
        String sql = "SELECT medium()";
        for (int index = 0; index < 50; index++) {
            startSession(session -> {
                if (!session.tryAdmitRequest()) {
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
                } else if (session.tryAdmitStatement(sql, false)) {
                    occupyCarrier(5);
                } else if (session.tryAdmitStatement("SELECT fast()", false)) {
                    refusedRunNanos.complete(scheduler.getHistory().getAverageNanos(RunTimeHistory.computeSlot(sql)));
                }
                session.finishRequest(false);
            });
        }

        assertThat(refusedRunNanos.join()).isLessThan(CarrierPool.TIME_SLICE.toNanos());
    }

    @Test
    void refusesOnlyLongStatementsDuringTheirBacklog() {
        String mediumSql = "SELECT medium()";
        scheduler.getHistory().recordRun(RunTimeHistory.computeSlot(mediumSql), SessionScheduler.LONG_RUN_NANOS);
        for (int index = 0; index < 10; index++) {
            startSession(session -> {
                var _ = session.tryAdmitStatement("SELECT endless()", true);
                while (!stopped) {
                    consumeCpuTime(1);
                    yieldCarrier();
                }
            });
        }
        boolean isSelective = false;
        long deadlineNanos = System.nanoTime() + Duration.ofSeconds(45).toNanos();
        while (!isSelective && System.nanoTime() - deadlineNanos < 0) {
            isSelective = !probeAdmission("SELECT endless()") && probeAdmission(mediumSql);
        }
        assertThat(isSelective).isTrue();
    }

    @Test
    void timeWithoutACoreDoesNotMakeAStatementSlow() {
        String sql = "SELECT descheduled()";
        Thread thread = new SessionThread(scheduler).createThread(() -> {
            var _ = SessionThread.getCurrent().tryAdmitStatement(sql, false);
            // Like a preemption by the kernel, a native wait keeps the thread on its carrier.
            var _ = new Epoll().awaitEvents(new Epoll.Events(), 250);
            SessionThread.getCurrent().finishRequest(false);
        });
        thread.start();
        Uninterruptibles.joinUninterruptibly(thread);
        assertThat(scheduler.getHistory().getAverageNanos(RunTimeHistory.computeSlot(sql)))
                .isLessThan(CarrierPool.TIME_SLICE.toNanos());
    }

    /** Returns whether a new session may run {@code sql}. It records no run time. */
    private boolean probeAdmission(String sql) {
        CompletableFuture<Boolean> admitted = new CompletableFuture<>();
        new SessionThread(scheduler)
                .createThread(() -> admitted.complete(SessionThread.getCurrent().tryAdmitStatement(sql, false)))
                .start();
        return admitted.join();
    }

    @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, this is the only way to give up its carrier.
    private static void yieldCarrier() {
        Thread.yield();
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

    /** Takes at least {@code millis} of CPU time, since each step needs the previous one's result. */
    private void consumeCpuTime(int millis) {
        long value = hash;
        for (long step = 0; step < millis * 1_000_000L; step++) {
            value = (value ^ value >>> 29) * 0x9E3779B97F4A7C15L + step;
        }
        hash = value;
    }

    private static void occupyCarrier(int millis) {
        long endNanos = System.nanoTime() + Duration.ofMillis(millis).toNanos();
        while (System.nanoTime() - endNanos < 0) {
            Thread.onSpinWait();
        }
    }
}
