package io.wharf.executor.local.operator;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.executor.local.column.Zone;
import io.wharf.table.DeletionMask;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's zone summaries. A summary remembers the deletion mask and the row count that it reflects, so that a query on
 * any snapshot can adjust it by the difference.
 */
public final class SummaryCache {
    /** A summary as of {@code deletions}, over the zone's positions up to {@code end}. */
    record Version(Summarizer.Summary summary, DeletionMask deletions, int end) {}

    /** One function of a zone's rows: a shape, its bound values and the open ranges. It is compared by identity. */
    static final class Signature {
        final AtomicInteger useCount = new AtomicInteger();
        /** Set when a summary could not be computed within its budget. */
        volatile boolean tooLarge;
    }

    record ZoneKey(Signature signature, long contentId, Zone zone) {}

    private static final int ENTRY_OVERHEAD_BYTES = 300;
    private static final int MAX_SIGNATURE_COUNT = 200_000;
    private static final int MAX_DEFINITION_COUNT = 10_000;
    private static final Duration EXPIRY = Duration.ofMinutes(2);

    private final Cache<Object, Object> definitions = Caffeine.newBuilder()
            .maximumSize(MAX_DEFINITION_COUNT)
            .executor(Runnable::run)
            .build();
    private final Cache<Object, Signature> signatures = Caffeine.newBuilder()
            .maximumSize(MAX_SIGNATURE_COUNT)
            .expireAfterAccess(EXPIRY)
            .executor(Runnable::run)
            .build();
    private final Cache<ZoneKey, AtomicReference<Version>> versions;
    private final Map<ZoneKey, CompletableFuture<Version>> runningTasks = new ConcurrentHashMap<>();
    private final Executor workers;

    /** {@code workers} computes the summaries of large zones in parallel. */
    public SummaryCache(long capacityBytes, Executor workers) {
        this.workers = workers;
        this.versions = Caffeine.newBuilder()
                .maximumWeight(capacityBytes)
                .<ZoneKey, AtomicReference<Version>>weigher((_, version) -> ENTRY_OVERHEAD_BYTES
                        + Objects.requireNonNull(version.get()).summary().getSizeBytes())
                .expireAfterAccess(EXPIRY)
                .executor(Runnable::run)
                .build();
    }

    Object internDefinition(Object definition) {
        return definitions.get(definition, _ -> new Object());
    }

    /** Returns the signature for {@code description}, and counts one use of it. */
    Signature useSignature(Object description) {
        Signature signature = signatures.get(description, _ -> new Signature());
        signature.useCount.updateAndGet(count -> Math.min(count + 1, Short.MAX_VALUE));
        return signature;
    }

    @Nullable
    AtomicReference<Version> findVersion(ZoneKey key) {
        return versions.getIfPresent(key);
    }

    void putVersion(ZoneKey key, Version version) {
        versions.put(key, new AtomicReference<>(version));
    }

    /** Computes and stores a version on a worker, unless that is already under way. */
    CompletableFuture<Version> computeVersion(ZoneKey key, Supplier<Version> supplier) {
        return runningTasks.computeIfAbsent(
                key,
                _ -> CompletableFuture.supplyAsync(
                        () -> {
                            try {
                                Version version = supplier.get();
                                putVersion(key, version);
                                return version;
                            } finally {
                                runningTasks.remove(key);
                            }
                        },
                        workers));
    }
}
