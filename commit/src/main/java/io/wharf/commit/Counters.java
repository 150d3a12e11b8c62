package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.JsonObjects;
import io.wharf.commit.log.ManifestLog;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's access to the durable counters of a database. A counter never yields a number twice, on any node. The node
 * reserves blocks of numbers by compare-and-swap, and loses the rest of its block when it stops. A second object holds a bound
 * above all reserved numbers, from which a counter continues if its own object is deleted.
 */
public final class Counters {
    private static final long MIN_BLOCK_SIZE = 32;
    private static final long MAX_BLOCK_SIZE = 1 << 20;
    /** A block that is used up in less time is followed by one of twice the size. */
    private static final Duration TARGET_BLOCK_DURATION = Duration.ofSeconds(1);

    private static final int MAX_CACHED_COUNTER_COUNT = 10_000;

    /** The bound is raised by this many blocks at once, so that most reservations need no second write. */
    private static final int BOUND_BLOCK_COUNT = 16;

    record StoredBound(long limit) {}

    /** Numbers below {@code limit} are reserved. {@code reservationId} makes a retry of the last update idempotent. */
    record StoredCounter(long limit, String reservationId) {}

    private static final StoredCounter ABSENT = new StoredCounter(0, "");

    private final JsonObjects objects;
    private final ManifestLog log;
    private final Cache<Long, Block> blocks =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_COUNTER_COUNT).build();

    public Counters(ManifestLog log) {
        this.objects = new JsonObjects(log.getStore());
        this.log = log;
    }

    /** Throws {@link StoreUnavailableException} if a block is needed and cannot be reserved. */
    long takeNumber(long counterId) {
        Block block = blocks.get(counterId, Block::new);
        return block.takeNumber(block.lastFailure);
    }

    /** Returns a number above all that the counter has yielded on any node. */
    long readLimit(long counterId) {
        return objects.readValue(log.getCounterPrefix() + counterId, StoredCounter.class)
                .map(StoredCounter::limit)
                .orElseGet(() -> readBound(counterId));
    }

    /** Returns the ids of the counters that have a bound, but whose own object is missing. */
    public Set<Long> listDeletedIds() {
        // A counter is created before its bound, so the bounds are listed first.
        return Sets.difference(listIds(log.getCounterBoundPrefix()), listIds(log.getCounterPrefix()));
    }

    /** Stores a bound for each counter that has none, such as one of an earlier release. */
    public void addMissingBounds() {
        Set<Long> counterIds = listIds(log.getCounterPrefix());
        if (!counterIds.isEmpty()) {
            Sets.difference(counterIds, listIds(log.getCounterBoundPrefix()))
                    .forEach(id -> raiseBound(id, readLimit(id)));
        }
    }

    private Set<Long> listIds(String prefix) {
        return log.getStore().listAllObjects(prefix).stream()
                .flatMap(object -> Stream.ofNullable(Longs.tryParse(object.key().substring(prefix.length()))))
                .collect(Collectors.toSet());
    }

    private long readBound(long counterId) {
        return objects.readValue(log.getCounterBoundPrefix() + counterId, StoredBound.class)
                .map(StoredBound::limit)
                .orElse(0L);
    }

    @CanIgnoreReturnValue
    private long raiseBound(long counterId, long limit) {
        return objects.updateValue(
                        log.getCounterBoundPrefix() + counterId,
                        StoredBound.class,
                        new StoredBound(0),
                        stored -> new StoredBound(Math.max(stored.limit(), limit)))
                .limit();
    }

    private final class Block {
        private final long counterId;
        private long next;
        private long limit;
        private long bound;
        private long size;
        private long reservedAtNanos;
        private volatile @Nullable StoreUnavailableException lastFailure;

        Block(long counterId) {
            this.counterId = counterId;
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
            long newLimit = objects.updateValue(
                            log.getCounterPrefix() + counterId, StoredCounter.class, ABSENT, stored -> {
                                if (stored.reservationId().equals(reservationId)) {
                                    return stored;
                                }
                                if (stored.equals(ABSENT)) {
                                    return new StoredCounter(
                                            Math.max(bound, readBound(counterId)) + newSize, reservationId);
                                }
                                ensureBound(stored.limit() + newSize, newSize);
                                return new StoredCounter(stored.limit() + newSize, reservationId);
                            })
                    .limit();
            ensureBound(newLimit, newSize);
            limit = newLimit;
            next = limit - newSize;
            size = newSize;
            reservedAtNanos = System.nanoTime();
        }

        private void ensureBound(long newLimit, long blockSize) {
            if (bound < newLimit) {
                bound = raiseBound(counterId, newLimit + BOUND_BLOCK_COUNT * blockSize);
            }
        }
    }
}
