package io.wharf.engine.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CombinerQueueTest {
    private final CombinerQueue<Integer> queue = new CombinerQueue<>(1, rowCount -> rowCount);

    @ParameterizedTest
    @CsvSource({"200, 500, 8000, true", "200, 10, 100, true", "60, 5000, 8000, false", "2000, 1, 8000, false"})
    void refusesOnlyALongQueueWhoseDelayPersists(
            int requestCount, int rowCount, int batchRowCount, boolean expectsRefusal) {
        assertThat(queue.enqueueRequest(rowCount)).isFalse();
        for (int index = 0; index < requestCount; index++) {
            assertThat(queue.enqueueRequest(rowCount)).isTrue();
        }
        assertThat(queue.pollRequest(0, _ -> true)).isNull();
        queue.recordBatch(batchRowCount, Duration.ofMillis(30).toNanos());

        assertThat(LongStream.range(0, 20).allMatch(step -> isAdmitted(100 * step)))
                .isTrue();
        assertThat(LongStream.range(20, 200).allMatch(step -> isAdmitted(100 * step)))
                .isEqualTo(!expectsRefusal);
        for (int index = 0; index < requestCount - 1; index++) {
            assertThat(queue.passLeadership()).isEqualTo(rowCount);
        }
        assertThat(isAdmitted(20_000)).isTrue();
    }

    private boolean isAdmitted(long nowMillis) {
        try {
            queue.admitRequest(Duration.ofMillis(nowMillis).toNanos());
            return true;
        } catch (WharfException refusal) {
            assertThat(refusal.getSqlState().getCode()).isEqualTo("53000");
            return false;
        }
    }
}
