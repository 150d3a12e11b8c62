package io.wharf.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.bench.harness.Group;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GapReportTest {
    @Test
    void recoveryEndsWithTheLastSecondOfMissesBeforeTheRepair() {
        List<Call> calls = List.of(
                createCall(100, 900, false),
                createCall(2500, 10, true),
                createCall(3500, 10, false),
                createCall(6000, 900, false));

        assertThat(GapReport.measureRecovery(calls, 0, TimeUnit.SECONDS.toNanos(5)))
                .isEqualTo(Duration.ofSeconds(3));
        assertThat(GapReport.measureRecovery(calls, 0, TimeUnit.SECONDS.toNanos(2)))
                .isEqualTo(Duration.ofSeconds(1));
    }

    private static Call createCall(long startMillis, long durationMillis, boolean failed) {
        return new Call(
                Group.INGEST,
                true,
                new Interval(
                        TimeUnit.MILLISECONDS.toNanos(startMillis),
                        TimeUnit.MILLISECONDS.toNanos(startMillis + durationMillis)),
                failed);
    }
}
