package io.wharf.executor.local.cache;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.wharf.common.AllocationBudget;
import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.vector.Vectors;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.DataFileCache;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import io.wharf.table.page.PageBatch;
import io.wharf.table.slot.SlotBatch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one lookup that are almost alone in their uncached files, as when an upsert reaches old rows of a large table. They are read
 * from their row slots into one segment. The cache keeps no record of those files, which would cost more than the read. One thread uses it.
 */
public final class ScatteredRows {
    private static final int MIN_ROW_COUNT = 32;

    /** Lookups that reach more of a file may pay for loading it. */
    private static final int FILE_ROWS_PER_ROW = 1 << 16;

    private static final int MIN_ROWS_PER_FILE = 2;

    private final DataFileCache files;
    private final List<ColumnDefinition> columns;
    private final SlotBatch slots;
    private final List<Supplier<RowBatch>> reads = new ArrayList<>();
    private final LongArrayList readAddresses = new LongArrayList();
    private final LongArrayList otherAddresses = new LongArrayList();

    private ScatteredRows(DataFileCache files, List<ColumnDefinition> columns) {
        this.files = files;
        this.columns = columns;
        slots = files.createSlotBatch();
    }

    /** Sorts {@code addresses}, and starts to read the scattered ones. Returns null if they are few, or if the cache can hold the table. */
    public static @Nullable ScatteredRows tryStartRead(
            TableCache cache, TableSnapshot table, long[] addresses, List<ColumnUse> uses) {
        if (addresses.length < MIN_ROW_COUNT
                || uses.isEmpty()
                || table.getRowCount() <= cache.countCacheableRows(uses)) {
            return null;
        }
        Arrays.sort(addresses);
        ScatteredRows rows = new ScatteredRows(cache.getColdLookups().getFiles(), ColdLookups.listColumns(uses));
        for (int index = 0; index < addresses.length; ) {
            index = addresses[index] == TableSnapshot.ABSENT
                    ? index + 1
                    : rows.addSegment(cache, table.getSegment(addresses[index]).data(), addresses, index);
        }
        int rowCount = rows.readAddresses.size();
        if (rowCount < MIN_ROW_COUNT) {
            return null;
        }
        long valueCount = (long) rowCount * uses.size();
        AllocationBudget.chargeBytes(
                Long.BYTES * valueCount
                        + Math.min(2L * PageBatch.MAX_WINDOW_BYTES, (long) rowCount * ColdLookups.TYPICAL_SLOT_BYTES),
                Ints.saturatedCast(valueCount));
        cache.getUsage().recordScatteredRows(rowCount);
        rows.files.getLookupAdmission().runRead(rows.slots::startReads);
        return rows;
    }

    /** Takes those of {@code addresses} from {@code startIndex} that are in {@code segment}, and returns the index after them. */
    private int addSegment(TableCache cache, SegmentData segment, long[] addresses, int startIndex) {
        long firstAddress = segment.getFirstRowId();
        IntArrayList positions = new IntArrayList(MIN_ROWS_PER_FILE);
        int index = startIndex;
        for (; index < addresses.length && addresses[index] - firstAddress < segment.getRowCount(); index++) {
            if (index == startIndex || addresses[index] != addresses[index - 1]) {
                positions.add((int) (addresses[index] - firstAddress));
            }
        }
        LongArrayList output = otherAddresses;
        if (segment instanceof DataFile file
                && positions.size() <= Math.max(MIN_ROWS_PER_FILE, file.getRowCount() / FILE_ROWS_PER_ROW)
                && !isCached(cache.findFile(file.getObjectKey()))
                && files.readsOnlySlots(file, columns, positions.toIntArray())) {
            reads.add(files.startRowRead(file, columns, positions.toIntArray(), slots));
            output = readAddresses;
        }
        for (int rank = 0; rank < positions.size(); rank++) {
            output.add(firstAddress + positions.getInt(rank));
        }
        return index;
    }

    private boolean isCached(@Nullable FileStructures file) {
        return file != null && file.hasValues(columns.getFirst());
    }

    /** Returns the addresses that this does not read. */
    public long[] listOtherAddresses() {
        return otherAddresses.toLongArray();
    }

    /** Waits for the rows. Like the start, it throws 53000 if the node cannot keep up with such reads. */
    public TableCache.SegmentRows finishRead(Cancellation cancellation) {
        RowBatch values = cancellation.runWithCancellableWaits(() -> files.getLookupAdmission()
                .callRead(() -> RowBatch.concatenate(
                        ColumnLists.listColumnTypes(columns), List.copyOf(Lists.transform(reads, Supplier::get)))));
        return new TableCache.SegmentRows(
                SegmentReader.wrapGatheredRows(
                        new GatheredRows(readAddresses.getLong(0), readAddresses.toLongArray(), columns, values)),
                IntArrayList.wrap(Vectors.createIndexes(values.rowCount())));
    }
}
