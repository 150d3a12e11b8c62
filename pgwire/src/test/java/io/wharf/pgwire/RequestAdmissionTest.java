package io.wharf.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import io.wharf.common.admission.SessionScheduler;
import io.wharf.common.admission.SessionThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
    @Test
    void doublesTheHintOfConsecutiveDelayedRefusalsUntilAStatementIsAdmitted() {
        SessionThread thread = new SessionThread(SessionScheduler.getShared());
        RequestAdmission admission = new RequestAdmission(thread);
        List<Long> hintMillis = new ArrayList<>();
        while (hintMillis.size() < 3) {
            // Other tests leave credits, with which a refusal is not delayed.
            if (!thread.tryAcquireRefusalCredit()) {
                WharfException refusal = admission.refuseTransaction();
                admission.paceError(refusal);
                hintMillis.add(refusal.getRetryAfter().toMillis());
            }
        }
        assertThat(hintMillis).containsExactly(500L, 1000L, 2000L);
        assertThat(admission.refuseTransaction().getHint()).isEqualTo("retry_after_ms=2000");

        admission.admitStatement("SELECT admitted()");
        assertThat(admission.refuseTransaction().getHint()).isEqualTo("retry_after_ms=500");
    }

    @Test
    void delaysARefusalUntilThePreviousHintHasElapsed() {
        RequestAdmission admission = new RequestAdmission(new SessionThread(SessionScheduler.getShared()));
        long startNanos = System.nanoTime();
        admission.paceError(WharfException.createOverloaded("first", Duration.ofMillis(100)));
        admission.paceError(WharfException.createOverloaded("second", Duration.ofDays(1)));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isBetween(Duration.ofMillis(100), Duration.ofHours(1));
    }
}
