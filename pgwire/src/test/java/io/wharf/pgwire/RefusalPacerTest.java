package io.wharf.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefusalPacerTest {
    @Test
    void delaysARefusalUntilThePreviousHintHasElapsed() {
        RefusalPacer pacer = new RefusalPacer();
        long startNanos = System.nanoTime();
        pacer.paceError(WharfException.createOverloaded("first", Duration.ofMillis(100)));
        pacer.paceError(WharfException.createOverloaded("second", Duration.ofDays(1)));
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                .isBetween(Duration.ofMillis(100), Duration.ofHours(1));
    }
}
