package io.wharf.table;

import io.wharf.common.admission.ReadAdmission;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.cache.FileScan;
import io.wharf.table.partial.BaseRowReader;
import io.wharf.table.slot.SlotBatch;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** Reads data files through the node's block cache. A file that storage no longer has is error 72000. */
public interface DataFileCache {
    /** The most bytes of pages that {@link #startRowRead} fetches before its wait. */
    int MAX_STARTED_READ_BYTES = 512 << 10;

    /** Returns how much a read of {@code columns} would fetch. It does not block, and is exact only if the file's footer is in the heap. */
    long estimateMissingBytes(DataFile file, List<ColumnDefinition> columns);

    long getCapacityBytes();

    /** Returns the admission for lookups of uncached rows. Searches of uncached key indexes share it. */
    ReadAdmission getLookupAdmission();

    /** Evicts blocks if the disk is nearly full. */
    void releaseDiskSpace();

    /** Caches {@code columns}, unless they are too large for that. It evicts no block that lookups use. */
    void fetchColumns(DataFile file, List<ColumnDefinition> columns);

    /** Prepares a scan of {@code columns} by another process, which should read {@code files} in order. */
    FileScan openScan(List<DataFile> files, List<ColumnDefinition> columns);

    /** Reads {@code columns} at all positions, in order. A column that was added later yields its missing value. */
    RowStream readColumns(DataFile file, List<ColumnDefinition> columns);

    /** Like {@link #readColumns} for one column. It fetches the missing blocks now. */
    ColumnSource openColumn(DataFile file, ColumnDefinition column);

    /** Like {@link #readColumns}, for only the rows at {@code positions}, which ascend and may repeat. */
    RowBatch readRows(DataFile file, List<ColumnDefinition> columns, int[] positions);

    /** Returns an empty batch for the {@link #startRowRead reads} of one statement. */
    SlotBatch createSlotBatch();

    /**
     * Returns the wait for {@link #readRows}, which decodes the rows and can be called once. Their row slots are added to {@code batch} if
     * those are cheaper than their pages. Otherwise, if they have few pages, the fetch starts now. So one thread reads several files in
     * one round trip.
     */
    Supplier<RowBatch> startRowRead(DataFile file, List<ColumnDefinition> columns, int[] positions, SlotBatch batch);

    /** Returns whether {@link #startRowRead} would now fetch nothing but row slots. */
    boolean readsOnlySlots(DataFile file, List<ColumnDefinition> columns, int[] positions);

    /** Lets a cache of decoded columns serve the reads from which partial rows are assembled. */
    void setBaseRowReader(BaseRowReader reader);

    /** Clears some of the {@code positions} at which the LONG {@code column} is outside the range. It reads only the bounds of pages. */
    void retainPagesInRange(DataFile file, ColumnDefinition column, long minimum, long maximum, BitSet positions);
}
