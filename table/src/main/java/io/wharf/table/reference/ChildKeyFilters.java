package io.wharf.table.reference;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Bloom filters of the keys to which the files of a child table refer, so that a rebase need not read the files again in each round. */
final class ChildKeyFilters {
    private static final double FALSE_POSITIVE_RATE = 1e-6;

    /** A filter ends with its file object, or when the heap is short. */
    private static final Cache<StoredFile, Map<ForeignKey, BloomFilter<Long>>> FILTERS =
            CacheBuilder.newBuilder().weakKeys().softValues().build();

    private ChildKeyFilters() {}

    /** Returns whether {@code segment} of the child may refer to a key with one of {@code keyHashes}. */
    static boolean mayReferTo(ReferenceSnapshot snapshot, TableSegment segment, LongList keyHashes) {
        if (!(segment.getRows() instanceof StoredFile file)) {
            return true;
        }
        BloomFilter<Long> filter = FILTERS.asMap()
                .computeIfAbsent(file, _ -> new ConcurrentHashMap<>())
                .computeIfAbsent(
                        snapshot.reference().key(), _ -> buildFilter(snapshot, segment.withMask(PagedMask.EMPTY)));
        return keyHashes.longStream().anyMatch(filter::mightContain);
    }

    private static BloomFilter<Long> buildFilter(ReferenceSnapshot snapshot, TableSegment segment) {
        TableReference reference = snapshot.reference();
        LongSet hashes = new LongOpenHashSet();
        RowSelection.selectSegments(snapshot.child(), List.of(segment))
                .forEachBatch(
                        reference.getChildColumns(),
                        keys -> hashes.addAll(
                                ConcurrentReferences.hashKeys(reference.parent().id(), snapshot.convertKeys(keys))));
        BloomFilter<Long> filter = BloomFilter.create(Funnels.longFunnel(), hashes.size(), FALSE_POSITIVE_RATE);
        hashes.longStream().forEach(filter::put);
        return filter;
    }
}
