package io.wharf.table.partial;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.wharf.common.AllocationBudget;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.SegmentData;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.StoredFile;
import java.nio.file.Path;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.ConsPStack;
import org.pcollections.PStack;

/** An immutable prefix of an append-only list of partial rows. */
public final class PartialRowList extends AbstractList<PartialRow> implements RandomAccess {
    /** A read of a base row costs as much as this many values that the rows store. */
    private static final int STORED_VALUES_PER_BASE_READ = 16;

    /** The first few rows say little about the later ones. */
    private static final long MIN_LARGE_COLUMN_BYTES = 1 << 20;

    /** Empty if the rows are spilled. */
    private final PartialRow[] rows;

    private final @Nullable SpilledPartialRows spilledRows;
    private final int rowCount;
    private final long sizeBytes;

    /** The ids of the columns that every row stores, or null without rows. */
    private final @Nullable BitSet completeIds;

    /** The ids of the columns that any row stores. */
    private final BitSet storedIds;

    /** The first row of each base. */
    private final PStack<PartialRow> firstRows;

    // Shared with the longer and shorter prefixes.
    private final Map<SegmentData, Integer> referenceCounts;
    private final Map<Integer, Integer> largeValueBytesById;
    private final ResolvedColumns resolved;

    /** The last measurement of this prefix, with its columns. */
    private volatile Map.@Nullable Entry<List<ColumnDefinition>, RowSizes> lastSizes;

    public PartialRowList() {
        rows = new PartialRow[0];
        spilledRows = null;
        rowCount = 0;
        sizeBytes = 0;
        completeIds = null;
        storedIds = new BitSet();
        firstRows = ConsPStack.empty();
        referenceCounts = new ConcurrentHashMap<>();
        largeValueBytesById = new ConcurrentHashMap<>();
        resolved = new ResolvedColumns(ResolvedColumns.MAX_RETAINED_COLUMN_COUNT);
    }

    private PartialRowList(PartialRowList source, SpilledPartialRows spilledRows) {
        this.spilledRows = spilledRows;
        rows = new PartialRow[0];
        rowCount = source.rowCount;
        sizeBytes = source.sizeBytes;
        completeIds = source.completeIds;
        storedIds = source.storedIds;
        firstRows = ConsPStack.from(source.firstRows.stream()
                .map(row -> PartialRow.referenceRow(row.base(), row.basePosition()))
                .toList());
        referenceCounts = source.referenceCounts;
        largeValueBytesById = source.largeValueBytesById;
        resolved = new ResolvedColumns(0);
    }

    private PartialRowList(PartialRowList prefix, List<PartialRow> newRows, long newSizeBytes) {
        spilledRows = null;
        referenceCounts = prefix.referenceCounts;
        largeValueBytesById = prefix.largeValueBytesById;
        resolved = prefix.resolved;
        rowCount = prefix.rowCount + newRows.size();
        sizeBytes = prefix.sizeBytes + newSizeBytes;
        rows = rowCount <= prefix.rows.length
                ? prefix.rows
                : Arrays.copyOf(prefix.rows, Math.max(rowCount, 2 * prefix.rowCount));
        BitSet ids = new BitSet();
        if (prefix.completeIds == null) {
            newRows.getFirst().columns().unionInto(ids);
        } else {
            ids.or(prefix.completeIds);
        }
        storedIds = addStoredIds(prefix.storedIds, newRows);
        PStack<PartialRow> newFirstRows = prefix.firstRows;
        int position = prefix.rowCount;
        for (PartialRow row : newRows) {
            rows[position++] = row;
            row.columns().intersectInto(ids);
            if (referenceCounts.merge(row.base(), 1, Integer::sum) == 1) {
                newFirstRows = newFirstRows.plus(row);
                listLargeValueBytes(row.base()).forEach((id, bytes) -> largeValueBytesById.merge(id, bytes, Math::max));
            }
        }
        completeIds = ids;
        firstRows = newFirstRows;
    }

    private static BitSet addStoredIds(BitSet ids, List<PartialRow> rows) {
        BitSet union = (BitSet) ids.clone();
        rows.forEach(row -> row.columns().unionInto(union));
        return union;
    }

    /** Returns the size of rows in columnar form, without their variable-length values. It has each of {@code storedIds} for all rows. */
    public static long computeDenseBytes(int rowCount, BitSet storedIds) {
        return (long) Long.BYTES * rowCount * storedIds.cardinality();
    }

    /** Returns {@link #computeDenseBytes} of these rows followed by {@code newRows}. */
    public long computeDenseBytesWith(List<PartialRow> newRows) {
        return computeDenseBytes(rowCount + newRows.size(), addStoredIds(storedIds, newRows));
    }

    private static Map<Integer, Integer> listLargeValueBytes(SegmentData base) {
        if (base instanceof StoredFile file) {
            return file.getHead().getLargeValueBytesMap();
        }
        PartialRowList baseRows = ((MemoryChunk) base).findPartialRows();
        return baseRows == null ? Map.of() : baseRows.largeValueBytesById;
    }

    /** This must be the longest prefix and not spilled, and one thread at a time may append. {@code newRows} is not empty, and retains {@code newSizeBytes}. */
    public PartialRowList appendRows(List<PartialRow> newRows, long newSizeBytes) {
        return new PartialRowList(this, newRows, newSizeBytes);
    }

    /** Returns an equal list of these committed rows of {@code table} in a file in {@code directory}, or throws UncheckedIOException. */
    public PartialRowList spillRows(Path directory, TableDefinition table) {
        List<SegmentData> bases = firstRows.stream().map(PartialRow::base).toList();
        return new PartialRowList(this, new SpilledPartialRows(directory, table, this, bases));
    }

    /** Returns the heap of the rows, without those that were read back from the disk. */
    public long estimateHeapBytes() {
        return spilledRows == null ? sizeBytes : spilledRows.estimateHeapBytes();
    }

    @Override
    public PartialRow get(int position) {
        Objects.checkIndex(position, rowCount);
        return spilledRows == null ? rows[position] : spilledRows.readRow(position);
    }

    @Override
    public int size() {
        return rowCount;
    }

    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Like {@link #get}, for a caller that retains the row. The copy of a spilled row is charged to the enclosing {@link AllocationBudget}. */
    PartialRow readChargedRow(int position) {
        PartialRow row = get(position);
        if (spilledRows != null) {
            AllocationBudget.chargeBytes(row.estimateSizeBytes(), 1);
        }
        return row;
    }

    /** Spilled rows are copied with all their values, so callers read them in the slices of a {@link SliceSizer}. */
    public List<PartialRow> selectRows(IntStream positions) {
        return positions.mapToObj(this::readChargedRow).toList();
    }

    /** Returns the rows at {@code positions}, in any order, without copies of spilled values. */
    StoredValues selectValues(int[] positions) {
        return spilledRows == null
                ? new StoredValues.InMemory(selectRows(IntStream.of(positions)))
                : new SpilledValues(spilledRows, positions);
    }

    /** Reads {@code columns} at {@code positions}, with the inherited values. */
    RowBatch resolveRows(List<ColumnDefinition> columns, int[] positions) {
        return new RowResolver(selectValues(positions), columns).readColumns(columns);
    }

    public boolean inheritsColumn(ColumnDefinition column) {
        return completeIds != null && !completeIds.get(column.id());
    }

    /** See {@link SegmentData#estimateLargeValueBytes}. */
    public int estimateLargeValueBytes(ColumnDefinition column) {
        return Math.max(
                largeValueBytesById.getOrDefault(column.id(), 0),
                Strings.nullToEmpty(column.missingValueText()).length());
    }

    /** Corrects {@link #estimateLargeValueBytes}, given that the values of {@code column} have at least {@code sizeBytes}. */
    void recordColumnBytes(ColumnDefinition column, long sizeBytes) {
        if (sizeBytes / rowCount >= StoredFile.MIN_LARGE_VALUE_BYTES && sizeBytes > MIN_LARGE_COLUMN_BYTES) {
            largeValueBytesById.merge(column.id(), Ints.saturatedCast(Math.ceilDiv(sizeBytes, rowCount)), Math::max);
        }
    }

    /** Returns the committed tail chunks that uncommitted rows keep in the heap as their bases. */
    public List<MemoryChunk> listCommittedChunks() {
        return firstRows.stream()
                .filter(row -> row.replacedRowId() != PartialRow.NO_ROW_ID && row.base() instanceof MemoryChunk)
                .map(row -> (MemoryChunk) row.base())
                .toList();
    }

    public List<StoredFile> listBaseFiles() {
        return firstRows.stream()
                .map(PartialRow::base)
                .filter(StoredFile.class::isInstance)
                .map(StoredFile.class::cast)
                .toList();
    }

    /** Returns at least the number of rows that inherit from {@code base}. */
    int estimateReferenceCount(StoredFile base) {
        return referenceCounts.getOrDefault(base, 0);
    }

    /** Adds the data files that a read of these rows may need. */
    public void addObjects(List<ObjectReference> objects) {
        for (StoredFile base : listBaseFiles()) {
            objects.add(base.getHead().getObject());
            BaseFiles.addObjects(base.getHead(), objects);
        }
    }

    public boolean isResolved(ColumnDefinition column) {
        return resolved.countResolvedRows(column) >= rowCount;
    }

    /** Returns equal rows whose bases are all files, or empty if a row inherits from a complete row in memory. */
    public Optional<List<PartialRow>> findRowsWithFileBases() {
        ColumnSet.Interner interner = new ColumnSet.Interner();
        return Optional.of(stream().map(row -> row.skipMemoryBase(interner)).toList())
                .filter(merged -> merged.stream().allMatch(row -> row.base() instanceof DataFile));
    }

    /** Returns the values of all rows, and keeps them for later reads. */
    public ColumnVector getColumn(ColumnDefinition column) {
        return resolved.resolveColumn(column, this);
    }

    @Nullable
    RowSizes findSizes(List<ColumnDefinition> columns) {
        Map.Entry<List<ColumnDefinition>, RowSizes> last = lastSizes;
        return last != null && last.getKey().equals(columns) ? last.getValue() : null;
    }

    void recordSizes(List<ColumnDefinition> columns, RowSizes sizes) {
        lastSizes = Map.entry(columns, sizes);
    }

    /** Returns whether {@link #getColumn} is now cheap for all of {@code columns}, which it is not for large values. */
    boolean tryResolveColumns(List<ColumnDefinition> columns) {
        long maxColumnBytes = PartialRowStream.MAX_BATCH_BYTES / columns.size();
        return resolved.tryResolveColumns(columns, this, maxColumnBytes) != null;
    }

    /** Returns {@code columns} at {@code positions}, in any order. It resolves a whole column only once such reads recur. */
    public RowBatch readPositions(List<ColumnDefinition> columns, int[] positions) {
        BitSet resolvedIndexes = new BitSet();
        List<ColumnDefinition> resolvedColumns = new ArrayList<>();
        List<ColumnDefinition> gatheredColumns = new ArrayList<>();
        for (int index = 0; index < columns.size(); index++) {
            ColumnDefinition column = columns.get(index);
            resolvedIndexes.set(
                    index,
                    (columns.size() <= ResolvedColumns.MAX_RETAINED_COLUMN_COUNT
                                    && estimateLargeValueBytes(column) < StoredFile.MIN_LARGE_VALUE_BYTES)
                            ? resolved.recordRead(column, () -> estimateReadCost(column, positions), rowCount)
                            : isResolved(column));
            (resolvedIndexes.get(index) ? resolvedColumns : gatheredColumns).add(column);
        }
        List<ColumnVector> wholeColumns = resolved.tryResolveColumns(
                resolvedColumns, this, (long) StoredFile.MIN_LARGE_VALUE_BYTES * rowCount + MIN_LARGE_COLUMN_BYTES);
        if (wholeColumns == null) {
            return gatherRows(columns, positions);
        }
        Iterator<ColumnVector> wholeVectors = wholeColumns.iterator();
        Iterator<ColumnVector> gatheredVectors = gatheredColumns.isEmpty()
                ? Collections.emptyIterator()
                : gatherRows(gatheredColumns, positions).columns().iterator();
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            vectors.add(
                    resolvedIndexes.get(index)
                            ? wholeVectors.next().gather(positions, positions.length)
                            : gatheredVectors.next());
        }
        return new RowBatch(vectors, positions.length);
    }

    private RowBatch gatherRows(List<ColumnDefinition> columns, int[] positions) {
        return SliceSizer.readAllRows(
                columns,
                positions.length,
                (start, end) -> resolveRows(columns, Arrays.copyOfRange(positions, start, end)));
    }

    /** Returns the cost of gathering {@code column} at {@code positions}, in reads of base rows. */
    private int estimateReadCost(ColumnDefinition column, int[] positions) {
        int cost = Math.ceilDiv(positions.length, STORED_VALUES_PER_BASE_READ);
        for (int position : positions) {
            cost += get(position).storesColumn(column) ? 0 : 1;
        }
        return cost;
    }
}
