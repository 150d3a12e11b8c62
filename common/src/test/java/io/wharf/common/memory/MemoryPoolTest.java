package io.wharf.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
    private static final int MIB = 1 << 20;

    private final MemoryPool pool = new MemoryPool(100L * MIB, Runnable::run);
    private final MemoryAccount messages = pool.openAccount(MemoryUse.MESSAGES);
    private final MemoryAccount queries = pool.openAccount(MemoryUse.QUERY_VALUES);

    @Test
    void refusesSessionsWhoseSumExceedsThePool() {
        messages.acquireBytes(40 * MIB);

        WharfException refusal = catchThrowableOfType(WharfException.class, () -> queries.acquireBytes(20 * MIB));

        assertThat(refusal.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        assertThat(refusal.getDetail()).contains(40 * MIB + " for large messages");
        assertThat(queries.getUsedBytes()).isZero();
        messages.addBytes(-10 * MIB);
        assertThat(queries.tryAcquireBytes(20 * MIB)).isTrue();
    }

    @Test
    void fullPoolAdmitsCommitsAndSmallRequests() {
        messages.acquireBytes(40 * MIB);
        queries.acquireBytes(queries.getFreeBytes());
        MemoryAccount writes = pool.openAccount(MemoryUse.SMALL_WRITES);

        assertThat(pool.openAccount(MemoryUse.FILE_BUFFERS).tryAcquireBytes(15 * MIB))
                .isTrue();
        assertThat(writes.tryAcquireBytes(5 * MIB)).isFalse();
        assertThat(writes.tryAcquireBytes(4 * MIB)).isTrue();
    }

    @Test
    void cachesShrinkAndGrowAgain() {
        Cache<Integer, Integer> cache = pool.registerCache(
                MemoryUse.COLUMN_CACHE,
                Caffeine.newBuilder()
                        .maximumWeight(20 * MIB)
                        .<Integer, Integer>weigher((_, _) -> MIB)
                        .executor(Runnable::run)
                        .build());
        IntStream.range(0, 20).forEach(key -> cache.put(key, key));
        pool.measureCaches();
        queries.acquireBytes(15 * MIB);
        assertThat(pool.getUsedBytes(MemoryUse.COLUMN_CACHE)).isEqualTo(20 * MIB);

        messages.acquireBytes(40 * MIB);
        assertThat(cache.asMap()).hasSizeBetween(1, 15);

        messages.addBytes(-40 * MIB);
        IntStream.range(0, 20).forEach(key -> cache.put(key, key));
        assertThat(cache.asMap()).hasSize(20);
    }

    @Test
    void concurrentChargesLeaveNothing() {
        IntStream.range(0, 8)
                .parallel()
                .forEach(seed -> new Random(seed).ints(100_000, 0, 30 * MIB).forEach(sizeBytes -> {
                    if (messages.tryAcquireBytes(sizeBytes)) {
                        messages.addBytes(-sizeBytes);
                    }
                }));

        assertThat(pool.getUsedBytes(MemoryUse.MESSAGES)).isZero();
        assertThat(messages.getFreeBytes()).isEqualTo(40 * MIB);
    }

    @Test
    void refusesSessionsWhileUntrackedObjectsFillTheHeap() {
        System.gc();
        long initialBytes =
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
        MemoryPool measuredPool = new MemoryPool(4 * initialBytes, Runnable::run);
        MemoryAccount account = measuredPool.openAccount(MemoryUse.MESSAGES);
        List<byte[]> objects = new ArrayList<>();
        while (objects.size() * 1024L < 2 * initialBytes) {
            objects.add(new byte[1024]);
        }
        try (HeapMonitor _ = new HeapMonitor(measuredPool, initialBytes / 2)) {
            await().atMost(Duration.ofMinutes(1)).until(() -> {
                System.gc();
                return account.getFreeBytes() < initialBytes / 2;
            });

            objects.clear();
            await().atMost(Duration.ofMinutes(1)).until(() -> account.tryAcquireBytes(initialBytes / 2));
        }
    }
}
