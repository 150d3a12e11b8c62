package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.CachedObject;
import io.wharf.table.cache.MappedIndexes;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.index.KeySlotSearch;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.index.RemoteKeyIndex;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyIndexEncoder;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.partial.BaseFiles;
import io.wharf.table.partial.PartialFile;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.DataFileDescriptorOrBuilder;
import io.wharf.table.proto.KeyIndexDescriptor;
import io.wharf.table.proto.KeySlots;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.slot.SlotArrays;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A data file with its row ids, as part of a table that has the given key columns. */
public final class StoredFile implements DataFile, SegmentRows {
    public static final int MIN_LARGE_VALUE_BYTES = 128;

    private final TableStorage storage;
    private final DataFileDescriptor descriptor;
    private final RowIds rowIds;
    private final List<ColumnDefinition> keyColumns;

    private final KeyRange keyRange;
    private final boolean hasKeySlots;

    /** Several times the size of the descriptor, and not counted, so the collector may drop them. */
    private volatile @Nullable SoftReference<Map<Integer, ColumnStatistics>> statistics;

    private volatile @Nullable CachedObject keyIndexEntry;
    private volatile @Nullable RemoteKeyIndex remoteKeyIndex;
    private volatile @Nullable BaseFiles bases;
    private volatile boolean wasSearched;

    public StoredFile(
            TableStorage storage, DataFileDescriptor descriptor, RowIds rowIds, List<ColumnDefinition> keyColumns) {
        this.storage = storage;
        this.descriptor = descriptor;
        this.rowIds = rowIds;
        this.keyColumns = keyColumns;
        keyRange = getKeyRange(descriptor, keyColumns);
        hasKeySlots = hasKeySlots(descriptor, keyColumns);
    }

    /** Returns a file that only serves as a base of partial rows. {@code statistics} is the decoded form of those of {@code descriptor}. */
    public static StoredFile createBase(
            TableStorage storage, DataFileDescriptor descriptor, Map<Integer, ColumnStatistics> statistics) {
        StoredFile file =
                new StoredFile(storage, descriptor, RowIdSet.createRange(0, descriptor.getRowCount()), List.of());
        file.statistics = new SoftReference<>(statistics);
        return file;
    }

    static KeyRange getKeyRange(DataFileDescriptor descriptor, List<ColumnDefinition> keyColumns) {
        if (hasKeySlots(descriptor, keyColumns)) {
            KeySlots slots = descriptor.getKeySlots();
            return new KeyRange(slots.getLowerHigh(), slots.getLowerLow(), slots.getUpperHigh(), slots.getUpperLow());
        } else if (!hasStoredKeyIndex(descriptor, keyColumns)) {
            return keyColumns.isEmpty() ? KeyRange.EMPTY : KeyRange.FULL;
        }
        KeyIndexDescriptor index = descriptor.getKeyIndex();
        return new KeyRange(index.getLowerHigh(), index.getLowerLow(), index.getUpperHigh(), index.getUpperLow());
    }

    private static boolean hasStoredKeyIndex(DataFileDescriptor descriptor, List<ColumnDefinition> keyColumns) {
        return descriptor.hasKeyIndex()
                && isCurrentKey(descriptor, descriptor.getKeyIndex().getColumnIdsList(), keyColumns);
    }

    private static boolean hasKeySlots(DataFileDescriptor descriptor, List<ColumnDefinition> keyColumns) {
        return descriptor.hasKeySlots()
                && isCurrentKey(descriptor, descriptor.getKeySlots().getColumnIdsList(), keyColumns);
    }

    /**
     * Returns false if the primary key was added, or widened to another encoding, after the file was written. Each node then
     * builds the index itself.
     */
    private static boolean isCurrentKey(
            DataFileDescriptor descriptor, List<Integer> indexedIds, List<ColumnDefinition> keyColumns) {
        return indexedIds.equals(ColumnLists.listColumnIds(keyColumns))
                && keyColumns.stream().noneMatch(column -> isWidenedFromLong(descriptor, column));
    }

    private static boolean isWidenedFromLong(DataFileDescriptor descriptor, ColumnDefinition column) {
        return column.type().getVectorKind() == VectorKind.OBJECT
                && FileStatisticsEncoding.decodeStatistics(descriptor.getStatistics(), id -> id == column.id())
                        .values()
                        .stream()
                        .anyMatch(statistics -> statistics.storedType().getVectorKind() == VectorKind.LONG);
    }

    /** Returns false if the file was written after a change of a column's type that {@code table} lacks. */
    static boolean isReadableAs(DataFileDescriptor descriptor, TableDefinition table) {
        Map<Integer, ColumnStatistics> statisticsById =
                FileStatisticsEncoding.decodeStatistics(descriptor.getStatistics());
        return table.columns().stream().allMatch(column -> {
            ColumnStatistics statistics =
                    statisticsById.getOrDefault(column.id(), statisticsById.get(PartialFile.getSparseId(column.id())));
            return statistics == null || TypeWidening.isWidening(statistics.storedType(), column.type());
        });
    }

    /** Adds the objects that were uploaded with the file, and so not its bases. */
    public static void addObjects(DataFileDescriptor descriptor, List<ObjectReference> objects) {
        objects.add(descriptor.getObject());
        if (descriptor.getIndexesCount() > 0) {
            objects.addAll(TableIndexes.listObjects(descriptor.getIndexesList()));
        }
        if (descriptor.hasKeyIndex()) {
            objects.add(descriptor.getKeyIndex().getObject());
        }
    }

    /** Returns the same file with another representation of its ids. */
    StoredFile withRowIds(RowIds equalIds) {
        StoredFile file = new StoredFile(storage, descriptor, equalIds, keyColumns);
        file.statistics = statistics;
        return file;
    }

    public DataFileDescriptor getDescriptor() {
        return descriptor;
    }

    public TableStorage getStorage() {
        return storage;
    }

    /** Returns the key index if using it needs no download. */
    public @Nullable KeyIndex findMappedKeyIndex() {
        CachedObject entry = keyIndexEntry;
        KeyIndex index = entry == null ? null : entry.findMappedIndex();
        if (index != null) {
            return index;
        }
        // Another instance of this file, such as the announced one, may have mapped the index.
        entry = storage.getBlockCache().findObject(getKeyIndexCacheKey());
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
                || storage.getBlockCache().findObject(getObjectKey()) != null
                || storage.getBlockCache().findObject(getKeyIndexCacheKey()) != null;
    }

    /** Tables that share the file may give a column that it lacks different types and values. */
    private String getKeyIndexCacheKey() {
        if (hasKeySlots) {
            return getObjectKey() + "#keys";
        }
        return hasStoredKeyIndex(descriptor, keyColumns)
                ? descriptor.getKeyIndex().getObject().getKey()
                : getObjectKey()
                        + keyColumns.stream()
                                .map(column -> column.id() + " " + column.type() + " " + column.missingValueText())
                                .toList();
    }

    /** Returns whether the keys are integers that fill half of their range, which then excludes absent keys well enough. */
    public boolean hasDenseKeys() {

        return keyRange.lowerLow() == 0
                && keyRange.upperLow() == 0
                && Long.compareUnsigned(keyRange.upperHigh() - keyRange.lowerHigh(), 2L * getRowCount()) < 0;
    }

    /** See {@link RemoteKeyIndex#tryStartLoad}. */
    public @Nullable Supplier<Optional<KeyIndex>> tryStartKeyIndexLoad(ProbeKeys keys, IntPredicate isDeleted) {
        return readsKeyIndexByRange() ? getRemoteKeyIndex().tryStartLoad(keys, isDeleted) : null;
    }

    /** Returns whether a key is found with {@link KeySlotSearch}. A whole key index is then computed from the key columns. */
    public boolean hasKeySlots() {
        return hasKeySlots;
    }

    /** Returns whether each key is the least one plus its position. */
    public boolean hasConsecutiveKeys() {
        return hasKeySlots && !descriptor.getKeySlots().hasSlots();
    }

    /** Returns about how much of the cache the result of {@link #loadKeyIndex()} takes. */
    public long estimateKeyIndexBytes() {
        return descriptor.hasKeyIndex()
                ? descriptor.getKeyIndex().getObject().getSizeBytes()
                : (long) getRowCount() * (hasDenseKeys() ? 8 : PrimaryKeyRuns.estimateIndexBytesPerRow(keyColumns));
    }

    /** Counts a search of the key slots for {@code keyCount} keys. Once such searches recur, the whole index is mapped if it fits. */
    public void recordKeySlotRead(long keyCount) {
        storage.getMappedIndexes()
                .recordRead(
                        MappedIndexes.Kind.KEY_INDEX,
                        ObjectReference.newBuilder()
                                .setKey(getKeyIndexCacheKey())
                                .setSizeBytes(estimateKeyIndexBytes())
                                .build(),
                        RemoteKeyIndex.estimateReadBytes(keyCount),
                        this::loadKeyIndex);
    }

    public List<ColumnDefinition> getKeyColumns() {
        return keyColumns;
    }

    public boolean hasKeyColumns() {
        return !keyColumns.isEmpty();
    }

    @Override
    public long getFirstRowId() {
        return rowIds.getFirstId();
    }

    @Override
    public int getRowCount() {
        return rowIds.size();
    }

    @Override
    public String getObjectKey() {
        return descriptor.getObject().getKey();
    }

    @Override
    public int getLayoutVersion() {
        return descriptor.getLayoutVersion();
    }

    @Override
    public boolean isPaged() {
        return descriptor.getPaged();
    }

    @Override
    public boolean isFull() {
        return descriptor.getFull();
    }

    @Override
    public int estimateLargeValueBytes(int columnId) {
        // A large file without a trailer is older than the record of value sizes.
        long rowBytes = ObjectTrailer.hasTrailer(descriptor.getObject()) ? 0 : getColumnBytes() / getRowCount();
        return descriptor.getLargeValueBytesOrDefault(
                columnId, rowBytes < 2 * MIN_LARGE_VALUE_BYTES ? 0 : (int) rowBytes);
    }

    @Override
    public long getSizeBytes() {
        return descriptor.getObject().getSizeBytes();
    }

    @Override
    public long getColumnBytes() {
        return getSizeBytes() - countSlotBytes(descriptor);
    }

    /** Returns the size of the slots, with which the file starts. */
    public static long countSlotBytes(DataFileDescriptorOrBuilder descriptor) {
        return SlotArrays.getSizeBytes(descriptor.getRowSlots().getSlots())
                + SlotArrays.getSizeBytes(descriptor.getKeySlots().getSlots());
    }

    @Override
    public boolean hasRowSlots() {
        return descriptor.hasRowSlots();
    }

    @Override
    public @Nullable ColumnStatistics findStatistics(int columnId) {
        return completeStatistics(columnId, decodeStatistics().get(columnId));
    }

    private @Nullable ColumnStatistics completeStatistics(int columnId, @Nullable ColumnStatistics stored) {
        return stored == null && isPartial() && PartialFile.isTableColumn(columnId) ? ColumnStatistics.UNKNOWN : stored;
    }

    @Override
    public boolean isPartial() {
        return descriptor.hasBases();
    }

    @Override
    public boolean inheritsColumn(ColumnDefinition column) {
        return isPartial() && !decodeStatistics().containsKey(column.id());
    }

    @Override
    public long estimateBasePageRows(Predicate<String> isCounted) {
        return descriptor.getBases().getFilesList().stream()
                .filter(base -> isCounted.test(base.getFile().getObject().getKey()))
                .mapToLong(base -> Math.min(
                        base.getFile().getRowCount(),
                        (long) base.getReferenceCount() * ParquetWriter.SHORT_PAGE_ROW_COUNT))
                .sum();
    }

    public BaseFiles getBases() {
        BaseFiles decoded = bases;
        if (decoded == null) {
            decoded = new BaseFiles(storage, descriptor.getBases());
            bases = decoded;
        }
        return decoded;
    }

    @Override
    public void addBaseObjects(List<ObjectReference> objects) {
        BaseFiles.addObjects(descriptor, objects);
    }

    public int countColumns() {
        return decodeStatistics().size();
    }

    private Map<Integer, ColumnStatistics> decodeStatistics() {
        Map<Integer, ColumnStatistics> decoded = findDecodedStatistics();
        if (decoded == null) {
            decoded = FileStatisticsEncoding.decodeStatistics(descriptor.getStatistics());
            statistics = new SoftReference<>(decoded);
        }
        return decoded;
    }

    private @Nullable Map<Integer, ColumnStatistics> findDecodedStatistics() {
        SoftReference<Map<Integer, ColumnStatistics>> reference = statistics;
        return reference == null ? null : reference.get();
    }

    /** Like {@link #findStatistics}, but keeps nothing in the heap. */
    @Nullable
    ColumnStatistics readStatistics(int columnId) {
        return findDecodedStatistics() != null
                ? findStatistics(columnId)
                : completeStatistics(
                        columnId,
                        FileStatisticsEncoding.decodeStatistics(descriptor.getStatistics(), id -> id == columnId)
                                .get(columnId));
    }

    @Override
    public SegmentData asSegmentData() {
        return this;
    }

    @Override
    public RowIds getRowIds() {
        return rowIds;
    }

    @Override
    public KeyRange getKeyRange() {
        return keyRange;
    }

    @Override
    public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted) {
        loadKeyIndex().findKeys(lookup, fromRank, toRank, isDeleted, getFirstRowId());
    }

    @Override
    public KeyIndex loadKeyIndex() {
        KeyIndex index = findMappedKeyIndex();
        if (index != null) {
            return index;
        }
        return hasStoredKeyIndex(descriptor, keyColumns)
                ? storage.getMappedIndexes()
                        .mapStoredIndex(descriptor.getKeyIndex().getObject())
                : storage.getMappedIndexes().mapDerivedIndex(getKeyIndexCacheKey(), this::computeKeyIndex);
    }

    /** Returns an index that has at least the live rows with one of {@code keys}. It may be absent if there are none. */
    public Optional<KeyIndex> loadKeyIndex(ProbeKeys keys, IntPredicate isDeleted) {
        if (hasKeySlots && KeySlotSearch.isCheaperThanWholeIndex(this, keys.countKeys())) {
            return KeySlotSearch.loadEntries(this, keys, isDeleted);
        }
        return readsKeyIndexByRange() ? getRemoteKeyIndex().loadEntries(keys, isDeleted) : Optional.of(loadKeyIndex());
    }

    /** Returns whether a cached Bloom filter shows that the file has none of {@code keys}. */
    public boolean excludesKeys(ProbeKeys keys) {
        RemoteKeyIndex index = remoteKeyIndex;
        return index != null && index.excludesKeys(keys);
    }

    /** Loads the key index if it fits beside those in use, and otherwise its Bloom filter if that does. Returns whether either did. */
    public boolean warmKeyIndex() {
        if (hasConsecutiveKeys()) {
            return true;
        }
        long sizeBytes = estimateKeyIndexBytes();
        if (storage.getMappedIndexes()
                .admitMapping(MappedIndexes.Kind.KEY_INDEX, getKeyIndexCacheKey(), sizeBytes, sizeBytes)) {
            var _ = loadKeyIndex();
            return true;
        }
        return readsKeyIndexByRange() && getRemoteKeyIndex().tryLoadFilter() != null;
    }

    private boolean readsKeyIndexByRange() {
        return ObjectTrailer.hasTrailer(descriptor.getKeyIndex().getObject())
                && hasStoredKeyIndex(descriptor, keyColumns)
                && !storage.getBlockCache().isComplete(getKeyIndexCacheKey());
    }

    private RemoteKeyIndex getRemoteKeyIndex() {
        RemoteKeyIndex index = remoteKeyIndex;
        if (index == null) {
            index = new RemoteKeyIndex(this);
            remoteKeyIndex = index;
        }
        return index;
    }

    private ByteBuffer computeKeyIndex() {
        if (hasConsecutiveKeys()) {
            return ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(
                    KeyBatch.wrapCodes(LongStream.rangeClosed(keyRange.lowerHigh(), keyRange.upperHigh())
                            .toArray())));
        }
        RowBatch keys = RowBatch.concatenate(
                ColumnLists.listColumnTypes(keyColumns), readColumns(keyColumns).readAllBatches());
        return ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(KeyBatch.encodeKeys(keys)));
    }

    @Override
    public RowStream readColumns(List<ColumnDefinition> columns) {
        return storage.getFileCache().readColumns(this, columns);
    }

    @Override
    public SegmentRows withKeyColumns(List<ColumnDefinition> newKeyColumns) {
        return new StoredFile(storage, descriptor, rowIds, newKeyColumns);
    }

    @Override
    public boolean hasSamePositions(SegmentRows other) {
        return other instanceof StoredFile file && file.getObjectKey().equals(getObjectKey());
    }
}
