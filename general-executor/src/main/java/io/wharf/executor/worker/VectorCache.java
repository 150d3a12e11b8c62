package io.wharf.executor.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The worker's copies of in-memory columns and deletion masks. Of a column that has grown, it requests only the suffix. */
final class VectorCache {
    private static final int ENTRY_BYTES = 512;

    private final Cache<PrintedQuery.VectorKey, ColumnVector> vectors;

    VectorCache(long capacityBytes) {
        // Eviction is by recency: the keys of flushed tails and replaced masks were frequent, but never recur.
        vectors = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(capacityBytes)
                .<PrintedQuery.VectorKey, ColumnVector>weigher(
                        (_, vector) -> Ints.saturatedCast(ENTRY_BYTES + vector.getSizeBytes()))
                .expireAfterAccess(Duration.ofMinutes(1))
                .build();
    }

    /** Returns the vector of each of {@code references}, which may be longer than its {@code minSize}. */
    List<ColumnVector> loadVectors(List<PrintedQuery.VectorReference> references, NodeClient node) {
        Map<PrintedQuery.VectorKey, ColumnVector> vectorsByKey =
                new HashMap<>(vectors.getAllPresent(Lists.transform(references, PrintedQuery.VectorReference::key)));
        List<WorkerMessage.VectorSuffix> missingSuffixes = new ArrayList<>();
        for (PrintedQuery.VectorReference reference : new LinkedHashSet<>(references)) {
            ColumnVector prefix = vectorsByKey.get(reference.key());
            if (prefix == null || prefix.size() < reference.minSize()) {
                missingSuffixes.add(
                        new WorkerMessage.VectorSuffix(reference.key(), prefix == null ? 0 : prefix.size()));
            }
        }
        if (!missingSuffixes.isEmpty()) {
            List<ColumnVector> suffixes = node.callNode(
                            new WorkerMessage.ReadVectors(missingSuffixes), WorkerMessage.Vectors.class)
                    .vectors();
            for (int index = 0; index < suffixes.size(); index++) {
                PrintedQuery.VectorKey key = missingSuffixes.get(index).key();
                vectors.put(key, vectorsByKey.merge(key, suffixes.get(index), VectorCache::concatenateVectors));
            }
        }
        return references.stream()
                .map(reference -> Objects.requireNonNull(vectorsByKey.get(reference.key())))
                .toList();
    }

    private static ColumnVector concatenateVectors(ColumnVector prefix, ColumnVector suffix) {
        VectorBuilder builder = new VectorBuilder(prefix.getType(), prefix.size() + suffix.size());
        builder.appendRange(prefix, 0, prefix.size());
        builder.appendRange(suffix, 0, suffix.size());
        return builder.build();
    }
}
