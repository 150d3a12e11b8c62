package io.wharf.table.index;

import io.wharf.common.cost.ReadCosts;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.CachedObject;
import io.wharf.table.cache.MappedIndexes;
import io.wharf.table.cache.ObjectReader;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexReader;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The key index of a file without key slots, while the node has no copy of it. Its Bloom filter may be cached by itself. Thread-safe. */
public final class RemoteKeyIndex {
    /** Up to this many probes for absent keys are cheaper than the download of the Bloom filter. */
    private static final int MAX_UNFILTERED_PROBE_COUNT = 4;

    /** A larger part of an index is not copied to the heap. */
    private static final int MAX_SUBSET_DIVISOR = 8;

    private static final int MAX_SPARSE_KEY_COUNT = 16;

    private static final int SMALL_INDEX_DIVISOR = 32;

    private final StoredFile file;
    private final TableStorage storage;
    private final ObjectReference object;
    private final AtomicLong missCount = new AtomicLong();
    private volatile @Nullable CachedObject filterEntry;

    public RemoteKeyIndex(StoredFile file) {
        this.file = file;
        storage = file.getStorage();
        object = file.getHead().getKeyIndex().getObject();
    }

    /** Returns whether the cached Bloom filter excludes all of {@code keys}. It does not block. */
    public boolean excludesKeys(ProbeKeys keys) {
        KeyIndex filter = findMappedFilter();
        return filter != null && collectCodes(keys, filter, 1).isEmpty();
    }

    /** See {@link FileKeyIndexes#loadKeyIndex}. */
    public Optional<KeyIndex> loadEntries(ProbeKeys keys, IntPredicate isDeleted) {
        KeyIndex filter = findMappedFilter();
        if (filter == null && missCount.get() + keys.countKeys() > MAX_UNFILTERED_PROBE_COUNT) {
            filter = tryLoadFilter();
        }
        int codeLimit = file.getRowCount() / MAX_SUBSET_DIVISOR + 1;
        LongArrayList codes = collectCodes(keys, filter, codeLimit);
        if (codes.isEmpty()) {
            return Optional.empty();
        }
        long readBytes = estimateReadBytes(codes.size());
        // A join with a small table must not read its index by range because a large table has filled the cache.
        boolean isCheaperWhole = readBytes >= 2 * object.getSizeBytes()
                && object.getSizeBytes() <= storage.getOptions().cacheCapacityBytes() / SMALL_INDEX_DIVISOR;
        if (codes.size() == codeLimit
                || isCheaperWhole
                || storage.getMappedIndexes()
                        .admitMapping(
                                MappedIndexes.Kind.KEY_INDEX, object.getKey(), object.getSizeBytes(), readBytes)) {
            return Optional.of(file.loadKeyIndex());
        }
        recordRead(codes.size());
        AbsentCodes absentCodes = filter == null && codes.size() > MAX_UNFILTERED_PROBE_COUNT && !file.hasDenseKeys()
                ? storage.getObjectReader()
                        .loadMetadata(object, AbsentCodes.class, AbsentCodes::new, _ -> AbsentCodes.MAX_HEAP_BYTES)
                : null;
        long[] unknownCodes = codes.longStream()
                .filter(code -> absentCodes == null || !absentCodes.containsCode(code))
                .sorted()
                .toArray();
        Optional<KeyIndex> subset = unknownCodes.length == 0
                ? Optional.empty()
                : loadReader()
                        .readSubset(unknownCodes, isDeleted, absentCodes == null ? _ -> {} : absentCodes::addCode);
        if (subset.isEmpty()) {
            missCount.addAndGet(codes.size());
        }
        return subset;
    }

    /** Starts {@link #loadEntries} and returns the wait for it. Returns null unless that is one read of a few blocks. */
    public @Nullable Supplier<Optional<KeyIndex>> tryStartLoad(ProbeKeys keys, IntPredicate isDeleted) {
        KeyIndexReader reader = isSparseSearch(keys.countKeys())
                ? storage.getBlockCache().findMetadata(object, KeyIndexReader.class)
                : null;
        if (reader == null || !reader.hasOnlyCodes()) {
            return null;
        }
        long[] codes = collectCodes(keys, null, Integer.MAX_VALUE).toLongArray();
        Arrays.sort(codes);
        recordRead(codes.length);
        Supplier<List<ByteBuffer>> runCodes = storage.getObjectReader().startRead(object, reader.listCodeRanges(codes));
        return () -> reader.readSubset(codes, runCodes.get(), isDeleted, _ -> {});
    }

    private void recordRead(int codeCount) {
        MappedIndexes.Kind kind =
                isSparseSearch(codeCount) ? MappedIndexes.Kind.DENSE_KEY_INDEX : MappedIndexes.Kind.KEY_INDEX;
        storage.getMappedIndexes().recordRead(kind, object, estimateReadBytes(codeCount), file::loadKeyIndex);
    }

    /** Returns whether {@code keyCount} keys each need one block of an index that is much larger. */
    private boolean isSparseSearch(long keyCount) {
        return file.hasDenseKeys()
                && keyCount <= MAX_SPARSE_KEY_COUNT
                && object.getSizeBytes() > 2 * estimateReadBytes(MAX_SPARSE_KEY_COUNT);
    }

    /** Returns the cost of a search of an unmapped index, as a number of downloaded bytes. */
    public static long estimateReadBytes(long codeCount) {
        return ReadCosts.ROUND_TRIP_BYTES + codeCount * ObjectTrailer.BLOCK_BYTES;
    }

    /** Returns null if the filter is useless or does not fit in the cache. */
    public @Nullable KeyIndex tryLoadFilter() {
        ByteRange range = KeyIndexReader.getFilterRange(file.getRowCount());
        String cacheKey = object.getKey() + "#filter";
        if (file.hasDenseKeys()
                || !storage.getMappedIndexes()
                        .admitMapping(MappedIndexes.Kind.BLOOM_FILTER, cacheKey, range.length(), range.length())) {
            return null;
        }
        KeyIndex filter = storage.getMappedIndexes()
                .mapDerivedIndex(
                        cacheKey,
                        () -> storage.getObjectReader()
                                .readRangesOnce(object, List.of(range))
                                .getFirst());
        filterEntry = storage.getBlockCache().findObject(cacheKey);
        return filter;
    }

    private @Nullable KeyIndex findMappedFilter() {
        CachedObject entry = filterEntry;
        return entry == null ? null : entry.findMappedIndex();
    }

    /** The cached reader must not keep the file reachable. */
    private KeyIndexReader loadReader() {
        ObjectReader objects = storage.getObjectReader();
        ObjectReference index = object;
        return objects.loadMetadata(
                index,
                KeyIndexReader.class,
                () -> new KeyIndexReader(ranges -> objects.readRanges(index, ranges), file.getRowCount()),
                KeyIndexReader::estimateHeapBytes);
    }

    private static LongArrayList collectCodes(ProbeKeys keys, @Nullable KeyIndex filter, int maxCount) {
        LongArrayList codes = new LongArrayList();
        keys.visitCodes(filter, code -> {
            if (codes.size() < maxCount) {
                codes.add(code);
            }
        });
        return codes;
    }
}
