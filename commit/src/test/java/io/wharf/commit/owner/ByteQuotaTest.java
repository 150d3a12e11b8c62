package io.wharf.commit.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ByteQuotaTest {
    @ParameterizedTest
    @CsvSource({"1, 9, 1024", "2, 22, 512", "2, 900, 256", "40, 100, 1024"})
    void shrinksOnlyWhileTransfersAreSlow(int smallPutMillis, int largePutMillis, long expectedKibibytes) {
        ByteQuota quota = new ByteQuota();
        quota.recordPut(100, Duration.ofMillis(smallPutMillis).toNanos());
        quota.recordPut(1 << 20, Duration.ofMillis(largePutMillis).toNanos());
        assertThat(quota.getSizeBytes()).isEqualTo(expectedKibibytes << 10);

        quota.recordPut(
                (int) ByteQuota.MIN_BYTES, Duration.ofMillis(smallPutMillis + 2).toNanos());
        assertThat(quota.getSizeBytes()).isEqualTo(ByteQuota.MAX_BYTES);
    }
}
