package io.wharf.executor.local.cache;

import static io.wharf.executor.local.cache.ScanLoadPolicy.Decision.AWAIT_LOAD;
import static io.wharf.executor.local.cache.ScanLoadPolicy.Decision.SKIP_LOAD;
import static io.wharf.executor.local.cache.ScanLoadPolicy.Decision.START_LOAD;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.cost.ReadCosts;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScanLoadPolicyTest {
    private static final long GIGABYTE = 1L << 30;
    private static final long LOAD_NANOS = ReadCosts.estimateLoadNanos(GIGABYTE);
    private static final ScanLoadPolicy.Scan INDEXED_SCAN = new ScanLoadPolicy.Scan(GIGABYTE, LOAD_NANOS, 0, true);

    @Test
    void sequentialScansLoadInTheBackgroundOnceTheyHaveCostAsMuch() {
        assertThat(decideLoads(INDEXED_SCAN, Duration.ofSeconds(5), 4))
                .containsExactly(SKIP_LOAD, SKIP_LOAD, START_LOAD, SKIP_LOAD);
        assertThat(decideLoads(
                        new ScanLoadPolicy.Scan(GIGABYTE, LOAD_NANOS, 4 * GIGABYTE, false), Duration.ofSeconds(5), 9))
                .containsOnlyOnce(START_LOAD)
                .endsWith(START_LOAD)
                .doesNotContain(AWAIT_LOAD);
    }

    @Test
    void concurrentScansWaitForOneLoad() {
        assertThat(decideLoads(INDEXED_SCAN, Duration.ZERO, 4))
                .containsExactly(SKIP_LOAD, SKIP_LOAD, AWAIT_LOAD, AWAIT_LOAD);
    }

    @Test
    void firstScanWaitsIfTheLoadIsCheaper() {
        assertThat(decideLoads(new ScanLoadPolicy.Scan(GIGABYTE, LOAD_NANOS / 20, 0, false), Duration.ZERO, 1))
                .containsExactly(AWAIT_LOAD);
        assertThat(decideLoads(new ScanLoadPolicy.Scan(GIGABYTE, LOAD_NANOS, 4 * GIGABYTE, true), Duration.ZERO, 1))
                .containsExactly(AWAIT_LOAD);
    }

    private static List<ScanLoadPolicy.Decision> decideLoads(
            ScanLoadPolicy.Scan scan, Duration interval, int scanCount) {
        ScanLoadPolicy policy = new ScanLoadPolicy(8);
        return IntStream.range(0, scanCount)
                .mapToObj(index -> policy.decideLoad(scan, index * interval.toNanos()))
                .toList();
    }
}
