package io.wharf.executor.local.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.column.Bounds;
import io.wharf.executor.local.column.ColumnPacker;
import io.wharf.executor.local.column.EqualityIndex;
import io.wharf.executor.local.column.IndexOrderDeletions;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.column.StoredColumn;
import io.wharf.executor.local.column.Zone;
import io.wharf.table.DataFile;
import io.wharf.table.DeletionMask;
import io.wharf.table.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One equality index over several files, and copies of their columns in its order. The rows of a key then cost the cache misses of one
 * file. One thread at a time builds; any may read.
 */
final class FileGroup {
    private static final int BUILD_BYTES_PER_ROW = 24;

    /** {@code bounds} is null unless the column is LONG. */
    record Copy(StoredColumn values, @Nullable Bounds bounds) {}

    private final ColumnDefinition keyColumn;
    private final List<DataFile> files;
    private final int[] starts;
    private final int rowCount;
    private final ColumnStorage.Allocation allocation;
    private final EqualityIndex index;
    private final IndexOrderDeletions deletions;

    /** The value is empty for a column whose values have no fixed width. */
    private final Map<ColumnDefinition, Optional<Copy>> copies = new ConcurrentHashMap<>();

    private volatile long lastUseSeconds = ColumnCache.getClockSeconds();

    FileGroup(ColumnDefinition keyColumn, List<FileStructures> sources, ColumnStorage.Allocation allocation) {
        this.keyColumn = keyColumn;
        this.files = sources.stream().map(FileStructures::getFile).toList();
        this.allocation = allocation;
        this.starts = new int[files.size()];
        for (int fileIndex = 1; fileIndex < starts.length; fileIndex++) {
            starts[fileIndex] = starts[fileIndex - 1] + files.get(fileIndex - 1).getRowCount();
        }
        this.rowCount = starts[starts.length - 1] + files.getLast().getRowCount();
        long memoryBytes = estimateBuildBytes(rowCount);
        List<StoredColumn> keyParts = listValues(sources, keyColumn);
        EqualityIndex built = FileStructures.LOAD_MEMORY.runTask(memoryBytes, () -> {
            ColumnPacker.Result keys = ColumnPacker.concatenateColumns(keyParts);
            return EqualityIndex.buildIndex(keys.values(), keys.zoneMap(), allocation);
        });
        this.index = built;
        this.deletions = FileStructures.LOAD_MEMORY.runTask(memoryBytes, () -> built.createDeletions(allocation));
        allocation.addHeapBytes(IndexOrderDeletions.estimateHeapBytes(rowCount));
    }

    static long estimateBuildBytes(long rowCount) {
        return BUILD_BYTES_PER_ROW * rowCount;
    }

    private static List<StoredColumn> listValues(List<FileStructures> sources, ColumnDefinition column) {
        return sources.stream()
                .map(source -> source.getColumn(column).getValues(source.getFile()))
                .toList();
    }

    /** Copies those of {@code columns} that are missing. {@code sources} are the structures of {@link #getFiles}. */
    void copyColumns(List<ColumnDefinition> columns, List<FileStructures> sources) {
        for (ColumnDefinition column : columns) {
            if (!hasTriedColumns(List.of(column))) {
                List<StoredColumn> parts = listValues(sources, column);
                copies.put(
                        column,
                        FileStructures.LOAD_MEMORY.runTask(estimateBuildBytes(rowCount), () -> copyColumn(parts)));
            }
        }
    }

    boolean hasTriedColumns(List<ColumnDefinition> columns) {
        return columns.stream().allMatch(column -> isImpliedByIndex(column) || copies.containsKey(column));
    }

    private Optional<Copy> copyColumn(List<StoredColumn> parts) {
        if (!parts.stream().allMatch(StoredColumn::hasNarrowValues)) {
            return Optional.empty();
        }
        ColumnPacker.Result column = ColumnPacker.concatenateColumns(parts);
        Bounds bounds =
                column.zoneMap().getRowCount() == 0 ? null : column.zoneMap().getBounds(Zone.getRoot(rowCount));
        Optional<StoredColumn> copy =
                Optional.ofNullable(column.values().copyInIndexOrder(index.getFirstBucket(), allocation));
        copy.ifPresent(values -> allocation.addHeapBytes(values.getDictionaryBytes()));
        return copy.map(values -> new Copy(values, bounds));
    }

    /** Returns whether all candidates for a key have that key as their value of {@code column}. */
    boolean isImpliedByIndex(ColumnDefinition column) {
        return index.isExact() && column.id() == keyColumn.id();
    }

    @Nullable
    Copy findCopy(ColumnDefinition column) {
        return copies.getOrDefault(column, Optional.empty()).orElse(null);
    }

    List<DataFile> getFiles() {
        return files;
    }

    int getRowCount() {
        return rowCount;
    }

    EqualityIndex getIndex() {
        return index;
    }

    /** {@code segments} are those of {@link #getFiles} in one snapshot. */
    DeletionMask concatenateMasks(List<Segment> segments) {
        return ConcatenatedMask.concatenateMasks(segments, starts);
    }

    /** Removes those {@code entries} of {@code bucket} that {@code mask}, a result of {@link #concatenateMasks}, has deleted. */
    void retainLiveEntries(IntArrayList entries, Positions bucket, DeletionMask mask) {
        if (entries.isEmpty() || mask.getDeletedCount() == 0) {
            return;
        }
        int[] elements = entries.elements();
        DeletionMask byEntry = deletions.findMask(mask, entries.size());
        DeletionMask tested = byEntry == null ? mask : byEntry;
        int[] rows = byEntry == null ? bucket.resolveEntries(elements, 0, entries.size()) : elements;
        int liveCount = 0;
        for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
            if (!tested.isDeleted(rows[entryIndex])) {
                elements[liveCount++] = elements[entryIndex];
            }
        }
        entries.size(liveCount);
    }

    /** Records a use, and returns false if the group is closed. It closes a group whose cache files are damaged. */
    boolean recordUse(long clockSeconds) {
        if (lastUseSeconds != clockSeconds) {
            lastUseSeconds = clockSeconds;
        }
        if (allocation.isDamaged(clockSeconds)) {
            allocation.close();
        }
        return !allocation.isClosed();
    }

    boolean isUsedSince(long clockSeconds) {
        return lastUseSeconds >= clockSeconds && !allocation.isClosed();
    }

    void closeGroup() {
        allocation.close();
    }
}
