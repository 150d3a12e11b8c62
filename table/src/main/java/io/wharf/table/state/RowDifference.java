package io.wharf.table.state;

import io.wharf.common.memory.MemoryPool;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.TableSnapshot;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.write.TableErrors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows in which two snapshots of one table differ, found from the segments that differ. Either snapshot may have
 * uncommitted changes. An uncommitted row that moved to another segment counts as removed and added.
 */
public final class RowDifference {
    /** Addresses, keys and their hash tables take about 100 bytes for each row. */
    private static final long MAX_ROW_COUNT = MemoryPool.HEAP.getHeapBytes() / 200;

    private final TableState older;
    private final TableState newer;
    private final long[] removedAddresses;
    private final long[] addedAddresses;

    /** Throws 40001 if the difference does not fit in memory. */
    public RowDifference(TableSnapshot older, TableSnapshot newer) {
        this.older = (TableState) older;
        this.newer = (TableState) newer;
        prefetchMasks(this.older.getTree(), this.newer.getTree());
        removedAddresses = subtractRows(this.older, this.newer);
        addedAddresses = subtractRows(this.newer, this.older);
    }

    /** Loads the layers that a fold or a bulk write has changed, for all files together. */
    private static void prefetchMasks(SegmentTree older, SegmentTree newer) {
        if (!older.hasStoredSets() && !newer.hasStoredSets()) {
            return;
        }
        PageLoads loads = new PageLoads();
        for (TableSegment segment : newer.subtractTree(older)) {
            TableSegment previous = older.findSegment(segment.getFirstRowId());
            if (previous != null) {
                segment.getMask().requestDifference(previous.getMask(), loads);
                previous.getMask().requestDifference(segment.getMask(), loads);
            }
        }
        loads.loadPages();
    }

    public boolean isEmpty() {
        return removedAddresses.length == 0 && addedAddresses.length == 0;
    }

    /** Returns ascending addresses in the older snapshot. */
    public long[] getRemovedAddresses() {
        return removedAddresses;
    }

    /** Returns ascending addresses in the newer snapshot. */
    public long[] getAddedAddresses() {
        return addedAddresses;
    }

    /** Returns the distinct primary keys of the removed and the added rows. */
    public RowBatch readKeys() {
        List<ColumnDefinition> keyColumns = newer.getKeyColumns();
        RowBatch addedKeys = RowReader.readAddresses(newer, keyColumns, addedAddresses, RowReader::readPositions);
        if (removedAddresses.length == 0) {
            return addedKeys;
        }
        // The key of an updated row is known from its new version, so only plain deletes need a file to be read.
        LongOpenHashSet replacedAddresses = new LongOpenHashSet(older.findKeys(addedKeys));
        long[] deletedAddresses = Arrays.stream(removedAddresses)
                .filter(address -> !replacedAddresses.contains(address))
                .toArray();
        return RowBatch.concatenate(
                ColumnLists.listColumnTypes(keyColumns),
                List.of(
                        addedKeys,
                        RowReader.readAddresses(older, keyColumns, deletedAddresses, RowReader::readPositions)));
    }

    public boolean hasStagedRows() {
        return Stream.of(removedAddresses, addedAddresses)
                .anyMatch(addresses ->
                        addresses.length > 0 && addresses[addresses.length - 1] >= RowIdSpace.STAGED.firstId);
    }

    /** Returns the addresses of the rows that are live in {@code table} and not in {@code other}. */
    private static long[] subtractRows(TableState table, TableState other) {
        LongArrayList addresses = new LongArrayList();
        for (TableSegment segment : table.getTree().subtractTree(other.getTree())) {
            IntArrayList positions = subtractSegment(segment, table.getDefinition(), other);
            positions.forEach((int position) -> addresses.add(segment.getFirstRowId() + position));
            if (addresses.size() > MAX_ROW_COUNT) {
                throw TableErrors.createSerializationFailure("concurrent changes of over %d rows of table \"%s\""
                        .formatted(MAX_ROW_COUNT, table.getDefinition().name()));
            }
        }
        long[] sorted = addresses.toLongArray();
        Arrays.sort(sorted);
        return sorted;
    }

    /** Returns the ascending positions of the rows that are live in {@code segment} of {@code table}, and not in {@code other}. */
    static IntArrayList subtractSegment(TableSegment segment, TableDefinition table, TableState other) {
        TableSegment counterpart = other.getTree().findSegment(segment.getFirstRowId());
        int commonRowCount = counterpart == null ? 0 : countCommonRows(segment, counterpart, table);
        return counterpart != null && commonRowCount > 0
                ? SegmentDifferences.subtractByPosition(segment, counterpart, commonRowCount)
                : SegmentDifferences.subtractByRowId(
                        segment,
                        SegmentDifferences.collectCommittedIds(
                                other.getTree().listSegments(segment.getFirstRowId(), segment.getEndRowId())));
    }

    /** Returns the number of leading positions that hold the same row in both segments. */
    private static int countCommonRows(TableSegment segment, TableSegment other, TableDefinition table) {
        if (!segment.getRows().hasSamePositions(other.getRows())) {
            return 0;
        }
        int rowCount = Math.min(segment.getRowCount(), other.getRowCount());
        // Two runs of a statement give different uncommitted rows the same id.
        if (segment.getFirstRowId() >= RowIdSpace.STAGED.firstId
                && segment.getRows() instanceof MemoryChunk chunk
                && other.getRows() instanceof MemoryChunk otherChunk
                && !chunk.getBufferIdentity().equals(otherChunk.getBufferIdentity())) {
            if (chunk.isPartial() || otherChunk.isPartial()) {
                return (int) IntStream.range(0, rowCount)
                        .takeWhile(position -> haveEqualRows(chunk, otherChunk, position, table))
                        .count();
            }
            for (ColumnDefinition column : table.columns()) {
                ColumnVector values = chunk.getColumn(column);
                ColumnVector otherValues = otherChunk.getColumn(column);
                rowCount = IntStream.range(0, rowCount)
                        .filter(position ->
                                !Objects.deepEquals(values.getValue(position), otherValues.getValue(position)))
                        .findFirst()
                        .orElse(rowCount);
            }
        }
        return rowCount;
    }

    private static boolean haveEqualRows(MemoryChunk chunk, MemoryChunk other, int position, TableDefinition table) {
        PartialRowList rows = chunk.findPartialRows();
        PartialRowList otherRows = other.findPartialRows();
        int[] positions = {position};
        return (rows != null && otherRows != null && rows.get(position).hasSameBaseAndValues(otherRows.get(position)))
                || Arrays.deepEquals(
                        chunk.readPositions(table.columns(), positions)
                                .getRow(0)
                                .toArray(),
                        other.readPositions(table.columns(), positions)
                                .getRow(0)
                                .toArray());
    }
}
