package io.wharf.table.index;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.cache.CachedObject;
import io.wharf.table.cache.MappedIndexes;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One node's access to the keys of one file: its key slots, or a stored or derived key index. Thread-safe. */
public final class FileKeyIndexes {
    private final StoredFile file;
    private final FilterMembership filterMembership;
    private volatile @Nullable CachedObject keyIndexEntry;
    private volatile @Nullable RemoteKeyIndex remoteKeyIndex;
    private volatile boolean wasSearched;

    public FileKeyIndexes(StoredFile file, FilterMembership filterMembership) {
        this.file = file;
        this.filterMembership = filterMembership;
    }

    public FilterMembership getFilterMembership() {
        return filterMembership;
    }

    /** Returns the key index if using it needs no download. */
    public @Nullable KeyIndex findMappedKeyIndex() {
        CachedObject entry = keyIndexEntry;
        KeyIndex index = entry == null ? null : entry.findMappedIndex();
        if (index != null) {
            return index;
        }
        // Another instance of this file, such as the announced one, may have mapped the index.
        entry = file.getStorage().getBlockCache().findObject(getKeyIndexCacheKey());
        keyIndexEntry = entry;
        return entry == null ? null : entry.findMappedIndex();
    }

    /** Notes a search that leaves nothing in the block cache. */
    public void markSearched() {
        wasSearched = true;
    }

    /** Returns whether this node has blocks of the file or of its key index, or has searched its key slots. */
    public boolean isCached() {
        return wasSearched
                || file.getStorage().getBlockCache().findObject(file.getObjectKey()) != null
                || file.getStorage().getBlockCache().findObject(getKeyIndexCacheKey()) != null;
    }

    /** Tables that share the file may give a column that it lacks different types and values. */
    private String getKeyIndexCacheKey() {
        if (file.hasKeySlots()) {
            return file.getObjectKey() + "#keys";
        }
        return file.hasStoredKeyIndex()
                ? file.getHead().getKeyIndex().getObject().getKey()
                : file.getObjectKey()
                        + file.getKeyColumns().stream()
                                .map(column -> column.id() + " " + column.type() + " " + column.missingValueText())
                                .toList();
    }

    /** See {@link RemoteKeyIndex#tryStartLoad}. */
    public @Nullable Supplier<Optional<KeyIndex>> tryStartKeyIndexLoad(ProbeKeys keys, IntPredicate isDeleted) {
        return readsKeyIndexByRange() ? getRemoteKeyIndex().tryStartLoad(keys, isDeleted) : null;
    }

    /** Counts a search of the key slots for {@code keyCount} keys. Once such searches recur, the whole index is mapped if it fits. */
    public void recordKeySlotRead(long keyCount) {
        file.getStorage()
                .getMappedIndexes()
                .recordRead(
                        MappedIndexes.Kind.KEY_INDEX,
                        ObjectReference.newBuilder()
                                .setKey(getKeyIndexCacheKey())
                                .setSizeBytes(file.estimateKeyIndexBytes())
                                .build(),
                        RemoteKeyIndex.estimateReadBytes(keyCount),
                        this::loadKeyIndex);
    }

    public KeyIndex loadKeyIndex() {
        KeyIndex index = findMappedKeyIndex();
        if (index != null) {
            return index;
        }
        return file.hasStoredKeyIndex()
                ? file.getStorage()
                        .getMappedIndexes()
                        .mapStoredIndex(file.getHead().getKeyIndex().getObject())
                : file.getStorage().getMappedIndexes().mapDerivedIndex(getKeyIndexCacheKey(), this::computeKeyIndex);
    }

    /** Returns an index that has at least the live rows with one of {@code keys}. It may be absent if there are none. */
    public Optional<KeyIndex> loadKeyIndex(ProbeKeys keys, PagedMask mask) {
        if (file.hasKeySlots() && KeySlotSearch.isCheaperThanWholeIndex(file, keys.countKeys())) {
            return KeySlotSearch.loadEntries(file, keys, mask);
        }
        return readsKeyIndexByRange()
                ? getRemoteKeyIndex().loadEntries(keys, mask::isDeleted)
                : Optional.of(loadKeyIndex());
    }

    /** Returns whether a cached Bloom filter shows that the file has none of {@code keys}. */
    public boolean excludesKeys(ProbeKeys keys) {
        RemoteKeyIndex index = remoteKeyIndex;
        return index != null && index.excludesKeys(keys);
    }

    /** Loads the key index if it fits beside those in use, and otherwise its Bloom filter if that does. Returns whether either did. */
    public boolean warmKeyIndex() {
        if (file.hasConsecutiveKeys()) {
            return true;
        }
        long sizeBytes = file.estimateKeyIndexBytes();
        if (file.getStorage()
                .getMappedIndexes()
                .admitMapping(MappedIndexes.Kind.KEY_INDEX, getKeyIndexCacheKey(), sizeBytes, sizeBytes)) {
            var _ = loadKeyIndex();
            return true;
        }
        return readsKeyIndexByRange() && getRemoteKeyIndex().tryLoadFilter() != null;
    }

    private boolean readsKeyIndexByRange() {
        return ObjectTrailer.hasTrailer(file.getHead().getKeyIndex().getObject())
                && file.hasStoredKeyIndex()
                && !file.getStorage().getBlockCache().isComplete(getKeyIndexCacheKey());
    }

    private RemoteKeyIndex getRemoteKeyIndex() {
        RemoteKeyIndex index = remoteKeyIndex;
        if (index == null) {
            index = new RemoteKeyIndex(file);
            remoteKeyIndex = index;
        }
        return index;
    }

    private ByteBuffer computeKeyIndex() {
        if (file.hasConsecutiveKeys()) {
            return ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(KeyBatch.wrapCodes(LongStream.rangeClosed(
                            file.getKeyRange().lowerHigh(), file.getKeyRange().upperHigh())
                    .toArray())));
        }
        RowBatch keys = RowBatch.concatenate(
                ColumnLists.listColumnTypes(file.getKeyColumns()),
                file.readColumns(file.getKeyColumns()).readAllBatches());
        return ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(KeyBatch.encodeKeys(keys)));
    }
}
