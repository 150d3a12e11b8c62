package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.catalog.JsonObjects;
import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One node's access to the durable counters of a database. A counter never yields a number twice, on any node. The node
 * reserves blocks of numbers by compare-and-swap, and loses the rest of its block when it stops.
 */
final class Counters {
    private static final long MIN_BLOCK_SIZE = 32;
    private static final long MAX_BLOCK_SIZE = 1 << 20;
    /** A block that is used up in less time is followed by one of twice the size. */
    private static final Duration TARGET_BLOCK_DURATION = Duration.ofSeconds(1);

    private static final int MAX_CACHED_COUNTER_COUNT = 10_000;

    /** Numbers below {@code limit} are reserved. {@code reservationId} makes a retry of the last update idempotent. */
    record StoredCounter(long limit, String reservationId) {}

    private final JsonObjects objects;
    private final String keyPrefix;
    private final Cache<Long, Block> blocks =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNTER_COUNT).build();

    Counters(ObjectStore store, String keyPrefix) {
        this.objects = new JsonObjects(store);
        this.keyPrefix = keyPrefix;
    }

    /** Throws {@link StoreUnavailableException} if a block is needed and cannot be reserved. */
    long takeNumber(long counterId) {
        Block block = blocks.get(counterId, id -> new Block(keyPrefix + id));
        return block.takeNumber(block.lastFailure);
    }

    /** Returns a number above all that the counter has yielded on any node. */
    long readLimit(long counterId) {
        return objects.readValue(keyPrefix + counterId, StoredCounter.class)
                .map(StoredCounter::limit)
                .orElse(0L);
    }

    private final class Block {
        private final String key;
        private long next;
        private long limit;
        private long size;
        private long reservedAtNanos;
        private volatile @Nullable StoreUnavailableException lastFailure;

        Block(String key) {
            this.key = key;
        }

        /**
         * Callers that waited for a failed reservation share its failure, instead of each awaiting a timeout in turn.
         *
         * @param earlierFailure the value of {@code lastFailure} before the caller waited for the monitor
         */
        synchronized long takeNumber(@Nullable StoreUnavailableException earlierFailure) {
            if (next == limit) {
                StoreUnavailableException failure = lastFailure;
                if (failure != null && !failure.equals(earlierFailure)) {
                    throw failure;
                }
                try {
                    reserveNumbers();
                } catch (StoreUnavailableException e) {
                    lastFailure = e;
                    throw e;
                }
            }
            return next++;
        }

        private void reserveNumbers() {
            boolean isBusy = System.nanoTime() - reservedAtNanos < TARGET_BLOCK_DURATION.toNanos();
            long newSize = Math.clamp(isBusy ? size * 2 : size / 2, MIN_BLOCK_SIZE, MAX_BLOCK_SIZE);
            String reservationId = UUID.randomUUID().toString();
            limit = objects.updateValue(
                            key,
                            StoredCounter.class,
                            new StoredCounter(0, ""),
                            stored -> stored.reservationId().equals(reservationId)
                                    ? stored
                                    : new StoredCounter(stored.limit() + newSize, reservationId))
                    .limit();
            next = limit - newSize;
            size = newSize;
            reservedAtNanos = System.nanoTime();
        }
    }
}
