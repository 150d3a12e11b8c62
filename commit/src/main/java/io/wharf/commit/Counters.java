package io.wharf.commit;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.PolicyPause;
import io.wharf.commit.log.ManifestLog;
import io.wharf.data.Generator;
import io.wharf.store.StoreUnavailableException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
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

    /** A block has at most this fraction of the remaining values of a generator, so that other nodes and a dump get the rest. */
    private static final int REMAINING_VALUES_DIVISOR = 64;

    /** The last {@code setval}: a generator has {@code state} just before its counter yields {@code number}. */
    record Reset(long number, Generator.State state) {}

    record StoredBound(
            long limit,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Reset reset) {}

    /** Numbers below {@code limit} are reserved. {@code reservationId} makes a retry of the last update idempotent. */
    record StoredCounter(
            long limit,
            String reservationId,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Reset reset) {}

    private static final StoredCounter ABSENT = new StoredCounter(0, "", null);
    private static final StoredBound NO_BOUND = new StoredBound(0, null);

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
        return block.takeNumber(null, block.lastFailure);
    }

    /** Returns a number above all that the counter has yielded on any node. */
    long readLimit(long counterId) {
        return readReservedRange(counterId).limit();
    }

    private StoredBound readReservedRange(long counterId) {
        return objects.readValue(log.getCounterPrefix() + counterId, StoredCounter.class)
                .map(stored -> new StoredBound(stored.limit(), stored.reset()))
                .orElseGet(() -> readBound(counterId));
    }

    /**
     * Like {@link #takeNumber}, but returns the value of {@code generator} for that number. A block is compared with the stored reset
     * whenever {@code topologyRevision} rises, because a node that failed during a reset has not made the others discard theirs.
     */
    long takeValue(Generator generator, long topologyRevision) {
        Block block = blocks.get(generator.counterId(), Block::new);
        return block.takeValue(generator, topologyRevision, block.lastFailure);
    }

    Generator.State readState(Generator generator) {
        return computeState(generator, readReservedRange(generator.counterId()));
    }

    static Generator.State computeState(Generator generator, StoredBound reserved) {
        Reset origin = selectOrigin(generator, reserved.reset());
        return generator.advanceState(origin.state, reserved.limit() - origin.number);
    }

    /** Gives {@code state} to the blocks that are reserved from now on. The caller makes each node call {@link #discardBlock}. */
    void resetState(long counterId, Generator.State state) {
        resetState(counterId, _ -> state);
    }

    boolean hasReset(long counterId) {
        return readReservedRange(counterId).reset() != null;
    }

    /**
     * As {@link #resetState}, with a state that follows both {@code value} and all reserved values. Changes nothing if the values
     * since the last reset all follow {@code value}.
     */
    void advanceBeyond(Generator generator, long value) {
        if (!startsAfter(generator, value)) {
            resetState(
                    generator.counterId(), reserved -> generator.skipValues(computeState(generator, reserved), value));
        }
    }

    /** Returns whether all values of {@code generator} since its last reset follow {@code value}. */
    boolean startsAfter(Generator generator, long value) {
        Generator.State origin =
                selectOrigin(generator, readReservedRange(generator.counterId()).reset()).state;
        return generator.skipValues(origin, value).equals(origin);
    }

    private void resetState(long counterId, Function<StoredBound, Generator.State> selectState) {
        PolicyPause.awaitEnd(log.getStore());
        String reservationId = UUID.randomUUID().toString();
        AtomicLong attemptedNumber = new AtomicLong(Long.MAX_VALUE);
        StoredCounter counter =
                objects.updateValue(log.getCounterPrefix() + counterId, StoredCounter.class, ABSENT, stored -> {
                    // A refused write may have been applied. Such a reset is either this one, or one that replaces it.
                    Reset storedReset = stored.reset();
                    if (storedReset != null && storedReset.number() >= attemptedNumber.get()) {
                        return stored;
                    }
                    // It skips one number, so that the numbers of resets are in their order.
                    StoredBound reserved = completeRange(counterId, stored);
                    long limit = reserved.limit() + 1;
                    attemptedNumber.set(limit);
                    return new StoredCounter(limit, reservationId, new Reset(limit, selectState.apply(reserved)));
                });
        raiseBound(counterId, new StoredBound(counter.limit(), counter.reset()));
    }

    private StoredBound completeRange(long counterId, StoredCounter stored) {
        return stored.equals(ABSENT) ? readBound(counterId) : new StoredBound(stored.limit(), stored.reset());
    }

    void discardBlock(long counterId) {
        blocks.invalidate(counterId);
    }

    void discardAllBlocks() {
        blocks.invalidateAll();
    }

    private static Reset selectOrigin(Generator generator, @Nullable Reset reset) {
        return reset != null ? reset : new Reset(0, new Generator.State(generator.restart(), false));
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
                    .forEach(id -> raiseBound(id, readReservedRange(id)));
        }
    }

    private Set<Long> listIds(String prefix) {
        return log.getStore().listAllObjects(prefix).stream()
                .flatMap(object -> Stream.ofNullable(Longs.tryParse(object.key().substring(prefix.length()))))
                .collect(Collectors.toSet());
    }

    private StoredBound readBound(long counterId) {
        return objects.readValue(log.getCounterBoundPrefix() + counterId, StoredBound.class)
                .orElse(NO_BOUND);
    }

    @CanIgnoreReturnValue
    private long raiseBound(long counterId, StoredBound bound) {
        return objects.updateValue(
                        log.getCounterBoundPrefix() + counterId,
                        StoredBound.class,
                        NO_BOUND,
                        stored -> new StoredBound(
                                Math.max(stored.limit(), bound.limit()),
                                Stream.of(stored, bound)
                                        .flatMap(each -> Stream.ofNullable(each.reset()))
                                        .max(Comparator.comparingLong(Reset::number))
                                        .orElse(null)))
                .limit();
    }

    private final class Block {
        private final long counterId;
        private long next;
        private long limit;
        private long bound;
        private long size;
        private long reservedAtNanos;
        private long checkedRevision;
        private @Nullable Reset reset;
        private volatile @Nullable StoreUnavailableException lastFailure;

        Block(long counterId) {
            this.counterId = counterId;
        }

        /**
         * Callers that waited for a failed reservation share its failure, instead of each awaiting a timeout in turn.
         *
         * @param generator limits the size of a new block, if present
         * @param earlierFailure the value of {@code lastFailure} before the caller waited for the monitor
         */
        synchronized long takeNumber(
                @Nullable Generator generator, @Nullable StoreUnavailableException earlierFailure) {
            if (next == limit) {
                runRequest(() -> reserveNumbers(generator), earlierFailure);
            }
            return next++;
        }

        private void runRequest(Runnable request, @Nullable StoreUnavailableException earlierFailure) {
            StoreUnavailableException failure = lastFailure;
            if (failure != null && !failure.equals(earlierFailure)) {
                throw failure;
            }
            try {
                request.run();
            } catch (StoreUnavailableException e) {
                lastFailure = e;
                throw e;
            }
        }

        private void discardNumbersAfterReset() {
            if (!Objects.equals(readReservedRange(counterId).reset(), reset)) {
                next = limit;
            }
        }

        synchronized long takeValue(
                Generator generator, long topologyRevision, @Nullable StoreUnavailableException earlierFailure) {
            if (topologyRevision > checkedRevision) {
                if (next < limit) {
                    runRequest(this::discardNumbersAfterReset, earlierFailure);
                }
                checkedRevision = topologyRevision;
            }
            long number = takeNumber(generator, earlierFailure);
            Reset origin = selectOrigin(generator, reset);
            return generator.computeValue(origin.state, number - origin.number);
        }

        private void reserveNumbers(@Nullable Generator generator) {
            boolean isBusy = System.nanoTime() - reservedAtNanos < TARGET_BLOCK_DURATION.toNanos();
            long targetSize = Math.clamp(isBusy ? size * 2 : size / 2, MIN_BLOCK_SIZE, MAX_BLOCK_SIZE);
            String reservationId = UUID.randomUUID().toString();
            AtomicLong attemptedSize = new AtomicLong();
            StoredCounter counter =
                    objects.updateValue(log.getCounterPrefix() + counterId, StoredCounter.class, ABSENT, stored -> {
                        if (stored.reservationId().equals(reservationId)) {
                            return stored;
                        }
                        StoredBound reserved = completeRange(counterId, stored);
                        long blockSize = generator == null
                                ? targetSize
                                : Math.clamp(
                                        generator.countRemainingSteps(computeState(generator, reserved))
                                                / REMAINING_VALUES_DIVISOR,
                                        1,
                                        targetSize);
                        attemptedSize.set(blockSize);
                        if (stored.equals(ABSENT)) {
                            return new StoredCounter(
                                    Math.max(bound, reserved.limit()) + blockSize, reservationId, reserved.reset());
                        }
                        ensureBound(stored.limit() + blockSize, blockSize);
                        return new StoredCounter(stored.limit() + blockSize, reservationId, stored.reset());
                    });
            long newSize = attemptedSize.get();
            ensureBound(counter.limit(), newSize);
            limit = counter.limit();
            reset = counter.reset();
            next = limit - newSize;
            size = newSize;
            reservedAtNanos = System.nanoTime();
        }

        private void ensureBound(long newLimit, long blockSize) {
            if (bound < newLimit) {
                bound = raiseBound(counterId, new StoredBound(newLimit + BOUND_BLOCK_COUNT * blockSize, reset));
            }
        }
    }
}
