package io.wharf.commit.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreFullException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WriteProbeTest {
    private static final Duration PROBE_DURATION = Duration.ofMillis(400);

    private long nowNanos;
    private long nanosPerRead;
    private long responseDelayNanos;

    private final WriteProbe probe = new WriteProbe(
            new InMemoryObjectStore(),
            new Ticker() {
                @Override
                public long read() {
                    nowNanos += nanosPerRead;
                    return nowNanos;
                }
            },
            () -> responseDelayNanos);

    @Test
    void discountsASlowProbeOfANodeThatLacksCpu() {
        probe.timeHeartbeat(() -> {});
        nanosPerRead = PROBE_DURATION.toNanos();
        probe.probeIfSlow(true);
        assertThat(probe.getSlowWriteNanos()).isPositive();
        responseDelayNanos = Duration.ofMillis(30).toNanos();
        assertThat(probe.getSlowWriteNanos()).isZero();
    }

    @Test
    void staysSlowWhileItLacksCpuUntilAProbeIsFast() {
        probe.timeHeartbeat(() -> {});
        nanosPerRead = PROBE_DURATION.toNanos();
        probe.probeIfSlow(true);
        nanosPerRead = 0;
        responseDelayNanos = Duration.ofMillis(30).toNanos();
        assertThat(probe.hasSlowProbe()).isTrue();

        probe.probeIfSlow(false);
        assertThat(probe.hasSlowProbe()).isFalse();
    }

    @Test
    void discountsASlowProbeOnlyWhileCommitThroughputIsHigh() {
        probe.timeHeartbeat(() -> {});
        nanosPerRead = PROBE_DURATION.toNanos();
        probe.probeIfSlow(true);
        nanosPerRead = 0;
        assertThat(probe.getSlowWriteNanos()).isGreaterThanOrEqualTo(PROBE_DURATION.toNanos());

        for (int entryIndex = 0; entryIndex < 20; entryIndex++) {
            probe.recordCommittedBytes(5 << 20);
            nowNanos += Duration.ofMillis(100).toNanos();
        }
        assertThat(Duration.ofNanos(probe.getSlowWriteNanos())).isBetween(Duration.ofMillis(4), Duration.ofMillis(6));

        nowNanos += Duration.ofSeconds(3).toNanos();
        assertThat(probe.getSlowWriteNanos()).isGreaterThanOrEqualTo(PROBE_DURATION.toNanos());
    }

    @Test
    void fullStorageMakesNoNodeSlowOrFast() {
        AtomicBoolean isFull = new AtomicBoolean();
        ObjectStore store = Reflection.newProxy(ObjectStore.class, (_, _, _) -> {
            if (isFull.get()) {
                throw new StoreFullException("probe");
            }
            nowNanos += PROBE_DURATION.toNanos();
            return "etag";
        });
        WriteProbe fillingProbe = new WriteProbe(
                store,
                new Ticker() {
                    @Override
                    public long read() {
                        return nowNanos;
                    }
                },
                () -> 0);
        fillingProbe.timeHeartbeat(() -> {});
        fillingProbe.probeIfSlow(true);
        assertThat(fillingProbe.getSlowWriteNanos()).isPositive();

        isFull.set(true);
        assertThat(fillingProbe.isFasterThan(Long.MAX_VALUE)).isFalse();
        fillingProbe.probeIfSlow(false);
        assertThat(fillingProbe.getSlowWriteNanos()).isZero();
    }
}
