package io.wharf.table.reference;

import com.google.common.base.Equivalence;
import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.Collection;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePSet;
import org.pcollections.PSet;

/**
 * A set of key hashes in bounded memory. A small one is exact and immutable. A large one is a Bloom filter, which it shares with the sets that
 * are derived from it, so it may contain further hashes.
 */
public record KeyHashes(PSet<Long> listed, @Nullable BloomFilter<Long> filter) {
    public static final KeyHashes EMPTY = new KeyHashes(HashTreePSet.empty(), null);

    private static final int MAX_LISTED_COUNT = 8192;

    /** The filter takes 7 MB. */
    private static final int FILTER_CAPACITY = 3_000_000;

    private static final double FALSE_POSITIVE_RATE = 1e-4;

    public boolean isEmpty() {
        return filter == null && listed.isEmpty();
    }

    /** Returns whether {@link #listed} has all hashes. */
    public boolean isListed() {
        return filter == null;
    }

    public boolean mayContain(long hash) {
        return filter == null ? listed.contains(hash) : filter.mightContain(hash);
    }

    public KeyHashes addHashes(Collection<Long> hashes) {
        if (filter == null && listed.size() + hashes.size() <= MAX_LISTED_COUNT) {
            return new KeyHashes(listed.plusAll(hashes), null);
        }
        BloomFilter<Long> target = filter != null
                ? filter
                : BloomFilter.create(Funnels.longFunnel(), FILTER_CAPACITY, FALSE_POSITIVE_RATE);
        listed.forEach(target::put);
        hashes.forEach(target::put);
        return new KeyHashes(HashTreePSet.empty(), target);
    }

    KeyHashes union(KeyHashes other) {
        if (other.filter == null) {
            return addHashes(other.listed);
        } else if (filter == null) {
            return other.addHashes(listed);
        } else if (!Equivalence.identity().equivalent(filter, other.filter)) {
            filter.putAll(other.filter);
        }
        return this;
    }
}
