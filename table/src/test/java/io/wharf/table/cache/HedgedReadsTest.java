package io.wharf.table.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HedgedReadsTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final HedgedReads reads = new HedgedReads();

    @Test
    void failedAsyncAttemptIsRepeated() {
        assertThat(reads.<String>startRead(
                        1,
                        callback -> {
                            callback.accept(null);
                            return true;
                        },
                        () -> "content",
                        () -> false))
                .succeedsWithin(TIMEOUT)
                .isEqualTo("content");
    }

    @Test
    void unansweredAsyncAttemptIsRepeatedWithoutCredit() {
        assertThat(reads.<String>startRead(1, _ -> true, () -> "content", () -> false))
                .succeedsWithin(TIMEOUT)
                .isEqualTo("content");
    }

    @Test
    void failureOfTheRepetitionEndsTheRead() {
        assertThat(reads.<String>startRead(
                        1,
                        _ -> true,
                        () -> {
                            throw new IllegalStateException("injected failure");
                        },
                        () -> false))
                .failsWithin(TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("injected failure");
    }
}
