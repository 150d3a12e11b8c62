package io.wharf.executor.local.operator;

import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.local.operator.SummaryCache.Signature;
import io.wharf.executor.local.operator.SummaryCache.Version;
import io.wharf.executor.local.operator.SummaryCache.ZoneKey;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.scan.ZoneScan;
import io.wharf.table.DeletionMask;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gets the summaries of zones for one execution: from the cache, adjusted to its snapshot, or by computing them. */
final class ZoneSummaries<S extends Summarizer.Summary> {
    /** Reading fewer rows costs about as much as a cached summary does. */
    private static final int MIN_CANDIDATE_COUNT = 48;
    /** A signature's summaries are kept from its second use, so that parameters that never recur leave nothing behind. */
    private static final int USES_BEFORE_CACHING = 2;
    /** From this use on, a signature is a dashboard's, and its summaries are worth any cost. */
    private static final int USES_BEFORE_UNLIMITED_COST = 4;
    /** A summary that costs more rows is computed on a worker, once for all the queries that wait for it. */
    private static final int MAX_INLINE_COST = 16_384;
    /** The budget for each row of a zone, which allows for a few joins. */
    private static final int BUDGET_PER_ROW = 16;

    private final SummaryCache cache;
    private final @Nullable SummaryShape shape;
    private final Summarizer<S> summarizer;
    private final Execution execution;
    private final Int2ObjectArrayMap<Signature> signaturesByOpenRanges = new Int2ObjectArrayMap<>();

    /** {@code shape} is null if summaries cannot be cached. */
    ZoneSummaries(SummaryCache cache, @Nullable SummaryShape shape, Summarizer<S> summarizer, Execution execution) {
        this.cache = cache;
        this.shape = shape;
        this.summarizer = summarizer;
        this.execution = execution;
    }

    /** Passes each of {@code zones} that is worth a summary to {@code consumer} with that summary, and returns the others. */
    List<ZoneScan> summarizeZones(List<ZoneScan> zones, BiConsumer<ZoneScan, S> consumer) {
        record Miss(ZoneScan zone, ZoneKey key) {}
        List<ZoneScan> directZones = new ArrayList<>();
        List<Miss> misses = new ArrayList<>();
        long limitedCost = 0;
        for (ZoneScan zone : zones) {
            ZoneKey key = findKey(zone);
            S summary = key == null ? null : findSummary(zone, key);
            if (summary != null) {
                consumer.accept(zone, summary);
                continue;
            }
            if (key == null) {
                directZones.add(zone);
            } else {
                misses.add(new Miss(zone, key));
            }
            limitedCost += key != null && key.signature().useCount.get() >= USES_BEFORE_UNLIMITED_COST
                    ? 0
                    : zone.estimateCost();
        }
        execution.requireBudget(limitedCost);
        Cancellation abandonment = new Cancellation();
        try {
            List<CompletableFuture<Version>> tasks = misses.stream()
                    .map(miss -> startComputation(miss.zone(), miss.key(), abandonment))
                    .toList();
            for (int index = 0; index < tasks.size(); index++) {
                ZoneScan zone = misses.get(index).zone();
                consumer.accept(
                        zone,
                        adjustOrRecompute(
                                zone, misses.get(index).key(), new AtomicReference<>(awaitVersion(tasks.get(index)))));
            }
        } catch (RuntimeException failure) {
            // The tasks read the session's time and settings, which may differ from the signature's once the statement
            // ends.
            abandonment.cancel(
                    new WharfException(SqlState.QUERY_CANCELED, "the query that requested the summary has ended"));
            throw failure;
        }
        return directZones;
    }

    private @Nullable ZoneKey findKey(ZoneScan zone) {
        if (shape == null || zone.getCandidateCount() < MIN_CANDIDATE_COUNT) {
            return null;
        }
        Signature signature = signaturesByOpenRanges.get(zone.openRanges());
        if (signature == null) {
            List<Object> description = shape.bindValues(execution);
            if (description == null) {
                return null;
            }
            description.add(zone.listOpenRanges());
            signature = cache.useSignature(description);
            signaturesByOpenRanges.put(zone.openRanges(), signature);
        }
        boolean cached = signature.useCount.get() >= USES_BEFORE_CACHING && !signature.tooLarge;
        return cached ? new ZoneKey(signature, zone.getReader().getContentId(), zone.zone()) : null;
    }

    private @Nullable S findSummary(ZoneScan zone, ZoneKey key) {
        AtomicReference<Version> version = cache.findVersion(key);
        return version == null ? null : adjustOrRecompute(zone, key, version);
    }

    private CompletableFuture<Version> startComputation(ZoneScan zone, ZoneKey key, Cancellation abandonment) {
        Execution fork = execution.forkExecution(abandonment);
        fork.extendBudget((long) BUDGET_PER_ROW * zone.getCandidateCount());
        Supplier<Version> computation = () -> {
            try {
                S summary = summarizer.summarizeZone(zone, fork);
                abandonment.throwIfCancelled();
                return createVersion(zone, summary);
            } catch (FallbackException e) {
                key.signature().tooLarge = e.isCostLimit();
                throw e;
            }
        };
        if (zone.estimateCost() > MAX_INLINE_COST) {
            return cache.computeVersion(key, computation);
        }
        Version version = computation.get();
        cache.putVersion(key, version);
        return CompletableFuture.completedFuture(version);
    }

    /** The task may belong to another snapshot, so its error says nothing about this one. */
    private Version awaitVersion(CompletableFuture<Version> task) {
        try {
            Version version = task.join();
            execution.getContext().cancellation().throwIfCancelled();
            return version;
        } catch (CompletionException e) {
            if (e.getCause() instanceof FallbackException || e.getCause() instanceof WharfException) {
                throw new FallbackException("a zone summary failed: " + e.getMessage());
            }
            throw e;
        }
    }

    private static Version createVersion(ZoneScan zone, Summarizer.Summary summary) {
        return new Version(summary, zone.getReader().getDeletions(), zone.getEnd());
    }

    @SuppressWarnings("ReferenceEquality") // An unchanged mask keeps its identity.
    private S adjustOrRecompute(ZoneScan zone, ZoneKey key, AtomicReference<Version> holder) {
        Version version = Objects.requireNonNull(holder.get());
        S cached = summarizer.getSummaryClass().cast(version.summary());
        if (version.deletions() == zone.getReader().getDeletions() && version.end() == zone.getEnd()) {
            return cached;
        }
        boolean coversLaterRows = version.end() > zone.getEnd();
        S adjusted = coversLaterRows ? null : adjustSummary(zone, cached, version);
        S summary = adjusted == null ? recomputeSummary(zone) : adjusted;
        if (summary.getSizeBytes() > 2 * cached.getSizeBytes()) {
            cache.putVersion(key, createVersion(zone, summary));
        } else if (!coversLaterRows) {
            holder.compareAndSet(version, createVersion(zone, summary));
        }
        return summary;
    }

    private @Nullable S adjustSummary(ZoneScan zone, S summary, Version version) {
        DeletionMask deletions = zone.getReader().getDeletions();
        IntArrayList removed = zone.findMatchesInDifference(deletions, version.deletions(), version.end());
        IntArrayList added = zone.findMatchesInDifference(version.deletions(), deletions, version.end());
        added.addAll(zone.findMatches(version.end(), zone.getEnd()));
        if (added.isEmpty() && removed.isEmpty()) {
            return summary;
        }
        execution.extendBudget((long) BUDGET_PER_ROW * (added.size() + removed.size()));
        return summarizer.updateSummary(summary, zone.getReader(), added, removed, execution);
    }

    /** Goes through the cached children of a large zone, so that the next failed adjustment recomputes only one of them. */
    private S recomputeSummary(ZoneScan zone) {
        execution.extendBudget((long) BUDGET_PER_ROW * zone.getCandidateCount());
        if (!zone.canSplit() || zone.estimateCost() <= MAX_INLINE_COST) {
            return summarizer.summarizeZone(zone, execution);
        }
        List<S> parts = new ArrayList<>();
        for (ZoneScan child : summarizeZones(zone.splitZone(), (_, summary) -> parts.add(summary))) {
            parts.add(summarizer.summarizeZone(child, execution));
        }
        return summarizer.combineSummaries(parts, zone.getReader(), execution);
    }
}
