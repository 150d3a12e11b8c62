package io.wharf.table.index;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import io.wharf.common.cost.ReadCosts;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.run.PartFilter;
import io.wharf.table.state.TableSegment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a node keeps in its heap to search for unique keys: the Bloom filters of parts, and the keys of segments without runs. Thread-safe. */
public final class KeyCache {
    /** Frees the filters of merged parts, and the keys of files that have got runs. */
    private static final Duration EXPIRY = Duration.ofMinutes(1);

    private static final int MAX_UNCACHED_ROW_COUNT = 32;

    /** A filter that evicts others costs this many times its download. */
    private static final int EVICTION_FACTOR = 4;

    private static final int MAX_BACKGROUND_LOAD_COUNT = 4;

    private final Set<RunPart> loadingParts = ConcurrentHashMap.newKeySet();

    private final Cache<String, PartFilter> filters = MemoryPool.HEAP.registerCache(
            MemoryUse.INDEX_FILTERS,
            Caffeine.newBuilder()
                    .maximumWeight(MemoryUse.INDEX_FILTERS.getLimitBytes())
                    .weigher((String _, PartFilter filter) -> filter.getSizeBytes())
                    .expireAfterAccess(EXPIRY)
                    .build());

    private final Cache<Object, Map<Object, SegmentKeys>> segmentKeys = MemoryPool.HEAP.registerCache(
            MemoryUse.UNIQUE_KEYS,
            Caffeine.newBuilder()
                    .weakKeys()
                    .maximumWeight(MemoryUse.UNIQUE_KEYS.getLimitBytes())
                    .weigher((Object _, Map<Object, SegmentKeys> keys) -> Ints.saturatedCast(keys.values().stream()
                            .mapToLong(SegmentKeys::estimateHeapBytes)
                            .sum()))
                    .expireAfterAccess(EXPIRY)
                    .build());

    @Nullable
    PartFilter findFilter(RunPart part) {
        return filters.getIfPresent(part.getDescriptor().getObject().getKey());
    }

    /** Returns whether the filters of {@code runs} that are not cached take at most a round trip to download. */
    boolean hasMostFilters(List<IndexRun> runs) {
        long missingBytes = 0;
        for (IndexRun run : runs) {
            for (RunPart part : run.getParts()) {
                missingBytes += findFilter(part) == null ? part.getDescriptor().getFilterBytes() : 0;
                if (missingBytes > ReadCosts.ROUND_TRIP_BYTES) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Returns the filter if loading it is cheaper than this search for {@code keyCount} keys without it. Otherwise it loads in the
     * background once such searches have cost enough, so that no search waits for it.
     */
    @Nullable
    PartFilter tryLoadFilter(TableStorage storage, RunPart part, int keyCount) {
        int sizeBytes = part.getDescriptor().getFilterBytes();
        Supplier<PartFilter> load = () -> {
            PartFilter filter = part.readFilter(storage);
            filters.put(part.getDescriptor().getObject().getKey(), filter);
            return filter;
        };
        if (part.estimateProbeBytes(keyCount) >= (long) sizeBytes + ReadCosts.ROUND_TRIP_BYTES) {
            return load.get();
        }
        var eviction = filters.policy().eviction().orElseThrow();
        boolean fits = eviction.weightedSize().orElse(0) + sizeBytes <= eviction.getMaximum();
        long chargedBytes = fits ? sizeBytes / ReadCosts.RANGE_READ_FACTOR : (long) sizeBytes * EVICTION_FACTOR;
        if (loadingParts.size() < MAX_BACKGROUND_LOAD_COUNT
                && part.getUnfilteredReads()
                        .tryRestart(
                                ReadCosts.estimateDownloadNanos(part.estimateProbeBytes(keyCount)),
                                ReadCosts.estimateDownloadNanos(ReadCosts.ROUND_TRIP_BYTES + chargedBytes))
                && loadingParts.add(part)) {
            // After a failure, searches continue without the filter.
            var _ = storage.getIndexReaders().submitTask(load).whenComplete((_, _) -> loadingParts.remove(part));
        }
        return null;
    }

    /** Searches {@code segment} through a hash table of its keys, which it builds if necessary. */
    void searchSegment(IndexLayout layout, TableSegment segment, KeyProbes probes, KeyProbes.MatchConsumer consumer) {
        if (segment.getRowCount() <= MAX_UNCACHED_ROW_COUNT + probes.size()
                && segment.getFirstRowId() >= RowIdSpace.STAGED.firstId) {
            new SegmentKeys(layout).findRows(segment, probes, consumer);
            return;
        }
        Object identity = segment.getRows() instanceof MemoryRows rows ? rows.getBufferIdentity() : segment.getRows();
        Map<Object, SegmentKeys> keysByLayout = segmentKeys.get(identity, _ -> new ConcurrentHashMap<>());
        // Transactions that do not both commit can assign one id to different columns.
        SegmentKeys keys = keysByLayout.computeIfAbsent(
                List.of(layout.getId(), layout.getInputColumns()), _ -> new SegmentKeys(layout));
        long previousBytes = keys.estimateHeapBytes();
        keys.findRows(segment, probes, consumer);
        if (keys.estimateHeapBytes() != previousBytes) {
            segmentKeys.put(identity, keysByLayout);
        }
    }
}
