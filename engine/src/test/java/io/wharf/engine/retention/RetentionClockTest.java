package io.wharf.engine.retention;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionClockTest {
    private static final long START_MICROS = 1_800_000_000_000_000L;

    private final RetentionClock clock = new RetentionClock(START_MICROS, 0);
    private Duration elapsed = Duration.ZERO;

    @Test
    void ignoresAStepForwardThatIsCorrectedWithinAnHour() {
        assertThat(runMinutes(59, Duration.ofDays(365))).isZero();
        assertThat(runMinutes(1, Duration.ZERO)).isZero();
        assertThat(runMinutes(59, Duration.ofDays(365))).isZero();
    }

    @Test
    void catchesUpWithALastingDifferenceAtTwiceTheSpeed() {
        assertThat(runMinutes(120, Duration.ofDays(1))).isEqualTo(Duration.ofHours(1));
        assertThat(runMinutes(24 * 60, Duration.ofDays(1))).isEqualTo(Duration.ofDays(1));
    }

    @Test
    void followsAStepBackAndItsCorrection() {
        assertThat(runMinutes(600, Duration.ofDays(-9000))).isEqualTo(Duration.ofDays(-9000));
        assertThat(runMinutes(1, Duration.ZERO)).isZero();
        assertThat(runMinutes(1, Duration.ofMinutes(4))).isEqualTo(Duration.ofMinutes(4));
    }

    /** Returns how far the clock is then ahead of the monotonic time, from which the wall clock differs by {@code wallOffset}. */
    private Duration runMinutes(int minuteCount, Duration wallOffset) {
        long micros = 0;
        for (int minute = 0; minute < minuteCount; minute++) {
            elapsed = elapsed.plusMinutes(1);
            micros = clock.advanceClock(
                    START_MICROS + TimeUnit.MICROSECONDS.convert(elapsed.plus(wallOffset)), elapsed.toNanos());
        }
        return Duration.ofMillis((micros - START_MICROS) / 1000).minus(elapsed);
    }
}
