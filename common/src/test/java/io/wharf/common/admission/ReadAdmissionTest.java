package io.wharf.common.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Ticker;
import io.wharf.common.Cancellation;
import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadAdmissionTest {
    private long nowNanos;
    private final ReadAdmission admission = new ReadAdmission("an update", new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @ParameterizedTest
    @CsvSource({"16, 119, false", "1, 121, true", "17, 4, false", "17, 6, true"})
    void refusesTheLastWaitByItsPositionAndDuration(int waitCount, int elapsedSeconds, boolean isRefused) {
        Supplier<Boolean> checkWait = () -> {
            nowNanos += Duration.ofSeconds(elapsedSeconds).toNanos();
            return catchThrowableOfType(WharfException.class, ReadAdmission::checkWait) != null;
        };

        assertThat(new Cancellation().runWithCancellableWaits(() -> nestWaits(waitCount, checkWait)))
                .isEqualTo(isRefused);
    }

    private boolean nestWaits(int count, Supplier<Boolean> work) {
        return count == 0 ? work.get() : admission.callWait(() -> nestWaits(count - 1, work));
    }
}
