package io.wharf.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import io.wharf.common.admission.SessionScheduler;
import io.wharf.common.admission.SessionThread;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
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
