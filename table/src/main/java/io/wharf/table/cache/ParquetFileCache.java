package io.wharf.table.cache;

import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.ColumnSource;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.parquet.PageIndex;
import io.wharf.table.partial.BaseRowReader;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.slot.RowSlotDecoder;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.MissingValues;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads data files from a node's block cache. */
public final class ParquetFileCache implements DataFileCache {
    private final TableStorage storage;
    private final BlockCache cache;
    private final PagedRowReader pagedRows;
    private final SlotRowReader slotRows;

    public ParquetFileCache(TableStorage storage) {
        this.storage = storage;
        cache = storage.getBlockCache();
        pagedRows = new PagedRowReader(cache);
        slotRows = new SlotRowReader(cache, pagedRows);
    }

    public static List<String> listColumnNames(List<ColumnDefinition> columns) {
        return columns.stream().map(ParquetFileCache::getColumnName).toList();
    }

    static String getColumnName(ColumnDefinition column) {
        return formatColumnName(column.id());
    }

    public static String formatColumnName(int columnId) {
        return "c" + columnId;
    }

    @Override
    public long estimateMissingBytes(DataFile file, List<ColumnDefinition> columns) {
        StoredFile storedFile = (StoredFile) file;
        if (hasAllColumns(file)) {
            return 0;
        }
        PageIndex index = cache.findMetadata(storedFile.getHead().getObject(), PageIndex.class);
        if (index == null) {
            long meanColumnBytes = file.getColumnBytes() / Math.max(1, storedFile.countColumns());
            return Math.max(
                    0, meanColumnBytes * listStoredColumns(file, columns).size() - countCachedBytes(file));
        }
        PagedFile pagedFile = new PagedFile(cache, storedFile, index, ReadKind.SCAN);
        return pagedFile.countMissingBytes(pagedFile.listChunks(columns, 0, PagedFile.countRowGroups(file)));
    }

    /** Extrapolates from the first of the stored {@code columns} that is not cached, since listing all chunks costs more than a slot. */
    private long estimateMissingBytesQuickly(StoredFile file, List<ColumnDefinition> columns) {
        if (countCachedBytes(file) == 0) {
            return file.getColumnBytes() / Math.max(1, file.countColumns()) * columns.size();
        } else if (hasAllColumns(file)) {
            return 0;
        } else if (cache.findMetadata(file.getHead().getObject(), PageIndex.class) == null) {
            return estimateMissingBytes(file, columns);
        }
        for (int index = 0; index < columns.size(); index++) {
            if (estimateMissingBytes(file, columns.subList(index, index + 1)) > 0) {
                return file.getColumnBytes() / file.countColumns() * (columns.size() - index);
            }
        }
        return 0;
    }

    private long countCachedBytes(DataFile file) {
        CachedObject cached = cache.findObject(file.getObjectKey());
        return cached == null ? 0 : cached.getCachedBytes();
    }

    /** The cache has at most two blocks with slots, which can hide as many missing ones. */
    private boolean hasAllColumns(DataFile file) {
        return countCachedBytes(file) >= file.getColumnBytes();
    }

    @Override
    public long getCapacityBytes() {
        return storage.getOptions().cacheCapacityBytes();
    }

    @Override
    public ReadAdmission getLookupAdmission() {
        return storage.getLookupAdmission();
    }

    @Override
    public void releaseDiskSpace() {
        cache.getDirectory().releaseDiskSpace();
    }

    @Override
    public void setBaseRowReader(BaseRowReader reader) {
        storage.setBaseRowReader(reader);
    }

    @Override
    public void fetchColumns(DataFile file, List<ColumnDefinition> columns) {
        if (file.isPaged() && !hasAllColumns(file)) {
            PagedFile.openFile(cache, (StoredFile) file, ReadKind.SCAN)
                    .fetchChunks(columns, 0, PagedFile.countRowGroups(file));
        }
    }

    @Override
    public FileScan openScan(List<DataFile> files, List<ColumnDefinition> columns) {
        return new FileScan(cache, files.stream().map(StoredFile.class::cast).toList(), columns);
    }

    @Override
    public RowStream readColumns(DataFile file, List<ColumnDefinition> columns) {
        List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
        return MissingValues.convertStream(readStoredColumns((StoredFile) file, storedColumns), storedColumns, columns);
    }

    private RowStream readStoredColumns(StoredFile file, List<ColumnDefinition> columns) {
        if (columns.isEmpty()) {
            return RowStream.of(List.of(new RowBatch(List.of(), file.getRowCount())));
        }
        return file.isPaged()
                ? pagedRows.streamRows(file, columns)
                : readUnpagedColumns(file.getHead().getObject(), columns);
    }

    @Override
    public void retainPagesInRange(
            DataFile file, ColumnDefinition column, long minimum, long maximum, BitSet positions) {
        if (hasPages(file, column)) {
            PagedFile.openFile(cache, (StoredFile) file, ReadKind.LOOKUP)
                    .retainPagesInRange(column, minimum, maximum, positions);
        }
    }

    /** Returns whether {@code file} has pages of {@code column} that need no conversion. */
    private static boolean hasPages(DataFile file, ColumnDefinition column) {
        ColumnStatistics statistics = file.findStatistics(column.id());
        return file.isPaged() && statistics != null && statistics.storedType().hasSameRepresentation(column.type());
    }

    @Override
    public ColumnSource openColumn(DataFile file, ColumnDefinition column) {
        if (hasPages(file, column)) {
            return pagedRows.openColumn((StoredFile) file, column);
        }
        return consumer -> {
            try (RowStream rows = readColumns(file, List.of(column))) {
                return Stream.generate(rows::readBatch)
                        .takeWhile(Objects::nonNull)
                        .allMatch(batch ->
                                consumer.addValues(Objects.requireNonNull(batch).getColumn(0)));
            }
        };
    }

    private RowStream readUnpagedColumns(ObjectReference object, List<ColumnDefinition> columns) {
        return storage.getParquetFiles()
                .readColumns(
                        object.getSizeBytes(),
                        (offset, target) -> cache.copyRanges(
                                object, List.of(new ByteRange(offset, target.limit())), List.of(target)),
                        listColumnNames(columns),
                        ColumnLists.listColumnTypes(columns));
    }

    @Override
    public RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        return startRowRead(file, columns, positions, createSlotBatch()).get();
    }

    @Override
    public SlotBatch createSlotBatch() {
        return new SlotBatch(storage.getPageReader());
    }

    @Override
    public Supplier<RowBatch> startRowRead(
            DataFile file, List<ColumnDefinition> columns, int[] positions, SlotBatch batch) {
        if (!file.isPaged()) {
            return () -> readUnpagedRows(file, columns, positions);
        }
        List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
        int[] slotIndexes = chooseSlots((StoredFile) file, storedColumns, positions);
        Supplier<RowBatch> rows = slotIndexes == null
                ? pagedRows.startRowRead((StoredFile) file, storedColumns, positions)
                : slotRows.startRowRead((StoredFile) file, storedColumns, positions, slotIndexes, batch);
        return storedColumns.equals(columns)
                ? rows
                : () -> MissingValues.convertRows(rows.get(), storedColumns, columns);
    }

    @Override
    public boolean readsOnlySlots(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        if (!file.hasRowSlots()) {
            return false;
        }
        List<ColumnDefinition> storedColumns = listStoredColumns(file, columns);
        return SlotRowReader.listLargeColumns((StoredFile) file, storedColumns).isEmpty()
                && chooseSlots((StoredFile) file, storedColumns, positions) != null;
    }

    /** Returns the indexes of the row slots to read, or null if the pages are cheaper. */
    private int @Nullable [] chooseSlots(StoredFile file, List<ColumnDefinition> storedColumns, int[] positions) {
        int columnCount = file.hasRowSlots()
                ? storedColumns.size()
                        - SlotRowReader.listLargeColumns(file, storedColumns).size()
                : 0;
        if (columnCount == 0) {
            return null;
        }
        int[] slotIndexes = RowSlotDecoder.listSlotIndexes(file.getHead().getRowSlots(), positions);
        return slotRows.areSlotsCheaper(
                        file, columnCount, slotIndexes, estimateMissingBytesQuickly(file, storedColumns))
                ? slotIndexes
                : null;
    }

    private RowBatch readUnpagedRows(DataFile file, List<ColumnDefinition> columns, int[] positions) {
        List<RowBatch> parts = new ArrayList<>();
        try (RowStream rows = readColumns(file, columns)) {
            for (int start = 0, batchPosition = 0; start < positions.length; ) {
                RowBatch batch = Objects.requireNonNull(rows.readBatch());
                IntArrayList indexes = new IntArrayList();
                for (; start < positions.length && positions[start] < batchPosition + batch.rowCount(); start++) {
                    indexes.add(positions[start] - batchPosition);
                }
                parts.add(batch.gather(indexes.elements(), indexes.size()));
                batchPosition += batch.rowCount();
            }
        }
        return RowBatch.concatenate(ColumnLists.listColumnTypes(columns), parts);
    }

    /** Returns those of {@code columns} that {@code file} has, with the types with which it stores them. */
    static List<ColumnDefinition> listStoredColumns(DataFile file, List<ColumnDefinition> columns) {
        List<ColumnDefinition> storedColumns = new ArrayList<>(columns.size());
        IntSet ids = new IntOpenHashSet(columns.size());
        for (ColumnDefinition column : columns) {
            SqlType storedType = ((StoredFile) file).findStoredType(column.id());
            if (storedType != null && ids.add(column.id())) {
                storedColumns.add(
                        storedType.equals(column.type())
                                ? column
                                : new ColumnDefinition(column.id(), column.name(), storedType, false));
            }
        }
        return storedColumns;
    }
}
