package io.wharf.table.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeWidening;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import io.wharf.table.cache.ObjectTrailer;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.index.FileKeyIndexes;
import io.wharf.table.index.KeySlotSearch;
import io.wharf.table.index.PrimaryKeyRuns;
import io.wharf.table.index.TableIndexes;
import io.wharf.table.key.FilterMembership;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import io.wharf.table.parquet.ParquetWriter;
import io.wharf.table.partial.BaseFiles;
import io.wharf.table.partial.PartialFile;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.DataFileDescriptorOrBuilder;
import io.wharf.table.proto.FileStatistics;
import io.wharf.table.proto.KeyIndexDescriptor;
import io.wharf.table.proto.KeySlots;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.slot.SlotArrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A data file with its row ids, as part of a table that has the given key columns. */
public final class StoredFile implements DataFile, SegmentRows {
    public static final int MIN_LARGE_VALUE_BYTES = 128;

    /** This object, its key range, and the {@link FileKeyIndexes} that a search adds. */
    private static final int OVERHEAD_BYTES = 210;

    /** The decoded descriptor of one base, which a reader adds. */
    private static final int BYTES_PER_BASE = 700;

    private final TableStorage storage;
    private final PackedDescriptor descriptor;
    private final RowIds rowIds;
    private final List<ColumnDefinition> keyColumns;
    private final KeyRange keyRange;
    private final long sizeBytes;
    private final int baseCount;
    private final boolean hasKeySlots;
    private final boolean hasStoredKeyIndex;

    private volatile @Nullable FileKeyIndexes keyIndexes;
    private volatile @Nullable BaseFiles bases;

    /** The file shares no memory with {@code descriptor}, whose byte fields may be slices of a whole log entry. */
    public StoredFile(
            TableStorage storage, DataFileDescriptor descriptor, RowIds rowIds, List<ColumnDefinition> keyColumns) {
        this(storage, PackedDescriptor.packDescriptor(descriptor), rowIds, keyColumns);
    }

    public StoredFile(
            TableStorage storage, PackedDescriptor descriptor, RowIds rowIds, List<ColumnDefinition> keyColumns) {
        this.storage = storage;
        this.descriptor = descriptor;
        this.rowIds = rowIds;
        this.keyColumns = keyColumns;
        DataFileDescriptor head = descriptor.readHead();
        sizeBytes = head.getObject().getSizeBytes();
        baseCount = head.getBases().getFilesCount();
        hasKeySlots = head.hasKeySlots()
                && isCurrentKey(head.getKeySlots().getColumnIdsList(), keyColumns, this::findStoredType);
        hasStoredKeyIndex = head.hasKeyIndex()
                && isCurrentKey(head.getKeyIndex().getColumnIdsList(), keyColumns, this::findStoredType);
        keyRange = getKeyRange(head, keyColumns, this::findStoredType);
    }

    /** Returns a file that only serves as a base of partial rows. */
    public static StoredFile createBase(TableStorage storage, DataFileDescriptor descriptor) {
        return new StoredFile(storage, descriptor, RowIdSet.createRange(0, descriptor.getRowCount()), List.of());
    }

    static KeyRange getKeyRange(DataFileDescriptor descriptor, List<ColumnDefinition> keyColumns) {
        return getKeyRange(
                descriptor,
                keyColumns,
                columnId -> decodeStoredTypes(descriptor).get(columnId));
    }

    private static KeyRange getKeyRange(
            DataFileDescriptor head, List<ColumnDefinition> keyColumns, IntFunction<@Nullable SqlType> storedTypes) {
        KeySlots slots = head.getKeySlots();
        KeyIndexDescriptor index = head.getKeyIndex();
        if (head.hasKeySlots() && isCurrentKey(slots.getColumnIdsList(), keyColumns, storedTypes)) {
            return new KeyRange(slots.getLowerHigh(), slots.getLowerLow(), slots.getUpperHigh(), slots.getUpperLow());
        } else if (head.hasKeyIndex() && isCurrentKey(index.getColumnIdsList(), keyColumns, storedTypes)) {
            return new KeyRange(index.getLowerHigh(), index.getLowerLow(), index.getUpperHigh(), index.getUpperLow());
        }
        return keyColumns.isEmpty() ? KeyRange.EMPTY : KeyRange.FULL;
    }

    /**
     * Returns false if the primary key was added, or widened to another encoding, after the file was written. Each node then
     * builds the index itself.
     */
    private static boolean isCurrentKey(
            List<Integer> indexedIds, List<ColumnDefinition> keyColumns, IntFunction<@Nullable SqlType> storedTypes) {
        if (indexedIds.size() != keyColumns.size()) {
            return false;
        }
        for (int index = 0; index < keyColumns.size(); index++) {
            ColumnDefinition column = keyColumns.get(index);
            SqlType storedType =
                    column.type().getVectorKind() == VectorKind.OBJECT ? storedTypes.apply(column.id()) : null;
            if (indexedIds.get(index) != column.id()
                    || (storedType != null && storedType.getVectorKind() == VectorKind.LONG)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if the file was written after a change of a column's type that {@code table} lacks. */
    static boolean isReadableAs(DataFileDescriptor descriptor, TableDefinition table) {
        Map<Integer, SqlType> typesById = decodeStoredTypes(descriptor);
        return table.columns().stream().allMatch(column -> {
            SqlType type = typesById.getOrDefault(column.id(), typesById.get(PartialFile.getSparseId(column.id())));
            return type == null || TypeWidening.isWidening(type, column.type());
        });
    }

    private static Map<Integer, SqlType> decodeStoredTypes(DataFileDescriptor descriptor) {
        return FileStatisticsEncoding.parseColumns(descriptor.getStatistics()).stream()
                .collect(Collectors.toMap(
                        FileStatistics.Column::getColumnId, column -> DefinitionEncoding.decodeType(column.getType())));
    }

    /** Returns null if the file does not store the column. */
    public @Nullable SqlType findStoredType(int columnId) {
        int columnIndex = descriptor.getShape().findColumnIndex(columnId);
        return columnIndex < 0 ? null : descriptor.getShape().types.get(columnIndex);
    }

    /** Like the other overload. */
    public void addObjects(List<ObjectReference> objects) {
        addObjects(descriptor.readHead(), objects);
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
        FileKeyIndexes indexes = keyIndexes;
        file.keyIndexes = indexes == null ? null : new FileKeyIndexes(file, indexes.getFilterMembership());
        return file;
    }

    /** Unpacks the statistics of all columns. Only an encoder needs that; readers use {@link #getHead}. */
    public DataFileDescriptor getDescriptor() {
        return descriptor.getDescriptor();
    }

    /** Returns the descriptor without its statistics. */
    public DataFileDescriptor getHead() {
        return descriptor.getHead();
    }

    public PackedDescriptor getPackedDescriptor() {
        return descriptor;
    }

    /** Returns a serialized {@link FileStatistics} that has only the ids and the types of the columns. */
    public ByteString getEncodedColumnTypes() {
        return descriptor.getShape().record.getColumnTypes();
    }

    public List<Integer> listColumnIds() {
        return Lists.transform(descriptor.getShape().columns, FileStatistics.Column::getColumnId);
    }

    /** Returns the heap of this file without its row ids. */
    long getHeapBytes() {
        return OVERHEAD_BYTES + descriptor.getHeapBytes() + (long) BYTES_PER_BASE * baseCount;
    }

    public TableStorage getStorage() {
        return storage;
    }

    /** Returns whether the keys are integers that fill half of their range, which then excludes absent keys well enough. */
    public boolean hasDenseKeys() {
        return keyRange.lowerLow() == 0
                && keyRange.upperLow() == 0
                && Long.compareUnsigned(keyRange.upperHigh() - keyRange.lowerHigh(), 2L * getRowCount()) < 0;
    }

    /** Returns whether a key is found with {@link KeySlotSearch}. A whole key index is then computed from the key columns. */
    public boolean hasKeySlots() {
        return hasKeySlots;
    }

    /** Returns whether the file has a key index of the current key, as an object of its own. */
    public boolean hasStoredKeyIndex() {
        return hasStoredKeyIndex;
    }

    /** Returns whether each key is the least one plus its position. */
    public boolean hasConsecutiveKeys() {
        return hasKeySlots && !getHead().getKeySlots().hasSlots();
    }

    /** Returns about how much of the cache the result of {@link #loadKeyIndex()} takes. */
    public long estimateKeyIndexBytes() {
        return getHead().hasKeyIndex()
                ? getHead().getKeyIndex().getObject().getSizeBytes()
                : (long) getRowCount() * (hasDenseKeys() ? 8 : PrimaryKeyRuns.estimateIndexBytesPerRow(keyColumns));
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
        return getHead().getObject().getKey();
    }

    @Override
    public String readObjectKey() {
        return descriptor.readHead().getObject().getKey();
    }

    @Override
    public int getLayoutVersion() {
        return getHead().getLayoutVersion();
    }

    @Override
    public boolean isPaged() {
        return getHead().getPaged();
    }

    @Override
    public boolean isFull() {
        return descriptor.getShape().record.getFull();
    }

    @Override
    public int estimateLargeValueBytes(int columnId) {
        // A large file without a trailer is older than the record of value sizes.
        long rowBytes = ObjectTrailer.hasTrailer(getHead().getObject()) ? 0 : getColumnBytes() / getRowCount();
        return getHead()
                .getLargeValueBytesOrDefault(columnId, rowBytes < 2 * MIN_LARGE_VALUE_BYTES ? 0 : (int) rowBytes);
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public long getColumnBytes() {
        DataFileDescriptor head = getHead();
        return head.getObject().getSizeBytes() - countSlotBytes(head);
    }

    /** Returns the size of the slots, with which the file starts. */
    public static long countSlotBytes(DataFileDescriptorOrBuilder descriptor) {
        return SlotArrays.getSizeBytes(descriptor.getRowSlots().getSlots())
                + SlotArrays.getSizeBytes(descriptor.getKeySlots().getSlots());
    }

    @Override
    public boolean hasRowSlots() {
        return getHead().hasRowSlots();
    }

    @Override
    public @Nullable ColumnStatistics findStatistics(int columnId) {
        return completeStatistics(columnId, descriptor.findStatistics(columnId));
    }

    private @Nullable ColumnStatistics completeStatistics(int columnId, @Nullable ColumnStatistics stored) {
        return stored == null && isPartial() && PartialFile.isTableColumn(columnId) ? ColumnStatistics.UNKNOWN : stored;
    }

    @Override
    public boolean isPartial() {
        return descriptor.getShape().record.getHasBases();
    }

    @Override
    public boolean inheritsColumn(ColumnDefinition column) {
        return isPartial() && findStoredType(column.id()) == null;
    }

    @Override
    public long estimateBasePageRows(Predicate<String> isCounted) {
        return getHead().getBases().getFilesList().stream()
                .filter(base -> isCounted.test(base.getFile().getObject().getKey()))
                .mapToLong(base -> Math.min(
                        base.getFile().getRowCount(),
                        (long) base.getReferenceCount() * ParquetWriter.SHORT_PAGE_ROW_COUNT))
                .sum();
    }

    public BaseFiles getBases() {
        BaseFiles decoded = bases;
        if (decoded == null) {
            decoded = new BaseFiles(storage, getHead().getBases());
            bases = decoded;
        }
        return decoded;
    }

    @Override
    public void addBaseObjects(List<ObjectReference> objects) {
        if (isPartial()) {
            BaseFiles.addObjects(getHead(), objects);
        }
    }

    public int countColumns() {
        return descriptor.getShape().columns.size();
    }

    /** Like {@link #findStatistics}, but keeps nothing in the heap. */
    @Nullable
    ColumnStatistics readStatistics(int columnId) {
        return completeStatistics(columnId, descriptor.readStatistics(columnId));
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
        return getKeyIndexes().loadKeyIndex();
    }

    /** Returns this node's access to the keys of the file. */
    public FileKeyIndexes getKeyIndexes() {
        FileKeyIndexes indexes = keyIndexes;
        if (indexes == null) {
            synchronized (this) {
                indexes = keyIndexes == null ? new FileKeyIndexes(this, new FilterMembership()) : keyIndexes;
                keyIndexes = indexes;
            }
        }
        return indexes;
    }

    @Override
    public FilterMembership getFilterMembership() {
        return getKeyIndexes().getFilterMembership();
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
        return other instanceof StoredFile file
                && (file.descriptor == descriptor || file.getObjectKey().equals(getObjectKey()));
    }
}
