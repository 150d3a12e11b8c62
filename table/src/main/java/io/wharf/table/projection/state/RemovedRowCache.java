package io.wharf.table.projection.state;

import com.google.common.annotations.VisibleForTesting;
import io.wharf.common.memory.MemoryPool;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2IntSortedMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The projected columns of the file rows that point writes are about to delete. Each session reads its own, so that the one thread that
 * commits the writes of all sessions reads no file. A row leaves when a delta takes it. Thread-safe.
 */
public final class RemovedRowCache {
    private static final long MAX_SIZE_BYTES = MemoryPool.HEAP.getHeapBytes() / 100;
    private static final int OVERHEAD_BYTES_PER_ROW = 80;
    private static final Duration EXPIRY = Duration.ofSeconds(5);

    /** The rows of one call of {@link #prefetchRows}. */
    private static final class Batch {
        final Object lineage;
        final long[] rowIds;
        final RowBatch rows;
        final long startNanos = System.nanoTime();
        /** How many of the rows have been neither taken nor replaced. */
        int cachedRowCount;

        Batch(Object lineage, long[] rowIds, RowBatch rows) {
            this.lineage = lineage;
            this.rowIds = rowIds;
            this.rows = rows;
        }

        long getSizeBytes() {
            return (long) OVERHEAD_BYTES_PER_ROW * rowIds.length + rows.getSizeBytes();
        }
    }

    private record Row(Batch batch, int index) {}

    private final LongAdder uploadReadCount = new LongAdder();

    // Guarded by this.
    private final Map<Object, Long2ObjectMap<Row>> rowsByLineage = new HashMap<>();
    /** From the oldest to the newest. */
    private final SequencedSet<Batch> batches = new LinkedHashSet<>();

    private long sizeBytes;

    /**
     * Adds the committed rows at {@code addresses} of {@code table}, which has projections. An address may be absent or repeated.
     *
     * @param knownRows has {@code knownColumns} at each address. Nothing is read if those include the projected columns
     */
    public void prefetchRows(
            TableStorage storage,
            TableState table,
            long[] addresses,
            List<ColumnDefinition> knownColumns,
            RowBatch knownRows) {
        Long2IntSortedMap indexesByAddress = new Long2IntAVLTreeMap();
        for (int index = 0; index < addresses.length; index++) {
            if (addresses[index] != TableSnapshot.ABSENT
                    && addresses[index] < RowIdSpace.STAGED.firstId
                    && table.getSegmentOfAddress(addresses[index]).getRows() instanceof DataFile) {
                indexesByAddress.put(addresses[index], index);
            }
        }
        long[] fileAddresses = indexesByAddress.keySet().toLongArray();
        List<ColumnDefinition> columns = DerivedDelta.createEmpty(table).columns();
        // Large values are left to the commit, which reads them in slices.
        if (fileAddresses.length == 0
                || Arrays.stream(fileAddresses)
                                .map(address ->
                                        ChangedRows.estimateRowBytes(table.getSegmentOfAddress(address), columns))
                                .sum()
                        > MAX_SIZE_BYTES / 4) {
            return;
        }
        List<Integer> knownIndexes = columns.stream().map(knownColumns::indexOf).toList();
        RowBatch batch = knownIndexes.contains(-1)
                ? InlineRows.readAddresses(storage, table, columns, fileAddresses)
                : knownRows
                        .selectColumns(knownIndexes)
                        .gather(indexesByAddress.values().toIntArray(), fileAddresses.length);

        addBatch(new Batch(
                TableDifference.getLineage(table),
                Arrays.stream(fileAddresses).map(table::getRowId).toArray(),
                batch));
    }

    private synchronized void addBatch(Batch added) {
        batches.add(added);
        sizeBytes += added.getSizeBytes();
        added.cachedRowCount = added.rowIds.length;
        Long2ObjectMap<Row> rows = rowsByLineage.computeIfAbsent(added.lineage, _ -> new Long2ObjectOpenHashMap<>());
        for (int index = 0; index < added.rowIds.length; index++) {
            releaseRow(rows.put(added.rowIds[index], new Row(added, index)));
        }
        while (!batches.isEmpty()
                && (sizeBytes > MAX_SIZE_BYTES
                        || added.startNanos - batches.getFirst().startNanos > EXPIRY.toNanos())) {
            Batch oldest = batches.getFirst();
            Long2ObjectMap<Row> oldRows = Objects.requireNonNull(rowsByLineage.get(oldest.lineage));
            for (long rowId : oldest.rowIds) {
                Row row = oldRows.get(rowId);
                releaseRow(row != null && row.batch.equals(oldest) ? oldRows.remove(rowId) : null);
            }
        }
        rowsByLineage.values().removeIf(Map::isEmpty);
    }

    /** Removes and returns the row of each of {@code rowIds}, or null where none is cached. */
    private synchronized @Nullable Row[] removeRows(Object lineage, LongList rowIds) {
        @Nullable Row[] removed = new Row[rowIds.size()];
        Long2ObjectMap<Row> rows = rowsByLineage.get(lineage);
        for (int index = 0; rows != null && index < removed.length; index++) {
            removed[index] = rows.remove(rowIds.getLong(index));
            releaseRow(removed[index]);
        }
        return removed;
    }

    private void releaseRow(@Nullable Row row) {
        if (row != null && --row.batch.cachedRowCount == 0) {
            batches.remove(row.batch);
            sizeBytes -= row.batch.getSizeBytes();
        }
    }

    /** Returns how many rows the uploaded deltas and builds of this node have read from segments, instead of taking them from a writer. */
    @VisibleForTesting
    public long getUploadReadCount() {
        return uploadReadCount.sum();
    }

    void countUploadReads(long rowCount) {
        uploadReadCount.add(rowCount);
    }

    /** Moves the cached rows among {@code changes} of {@code table} to {@code output}, and returns the other changes. */
    List<ChangedRows> takeRows(TableState table, List<ChangedRows> changes, List<RowBatch> output) {
        List<ChangedRows> remaining = new ArrayList<>();
        List<ChangedRows> removals = new ArrayList<>();
        List<int[]> positionLists = new ArrayList<>();
        LongArrayList rowIds = new LongArrayList();
        for (ChangedRows change : changes) {
            if (change.isAdded() || !(change.segment().getRows() instanceof DataFile)) {
                remaining.add(change);
                continue;
            }
            removals.add(change);
            positionLists.add(change.positions().get());
            for (int position : positionLists.getLast()) {
                rowIds.add(change.segment().getRows().getRowIds().getId(position));
            }
        }
        @Nullable Row[] rows = removeRows(TableDifference.getLineage(table), rowIds);
        IdentityHashMap<RowBatch, IntArrayList> indexesByBatch = new IdentityHashMap<>();
        for (int index = 0, rank = 0; index < removals.size(); index++) {
            IntArrayList missingPositions = new IntArrayList(0);
            for (int position : positionLists.get(index)) {
                Row row = rows[rank++];
                if (row == null) {
                    missingPositions.add(position);
                } else {
                    indexesByBatch
                            .computeIfAbsent(row.batch.rows, _ -> new IntArrayList())
                            .add(row.index);
                }
            }
            if (!missingPositions.isEmpty()) {
                ChangedRows change = removals.get(index);
                remaining.add(ChangedRows.selectPositions(
                        change.tree(), change.segment(), false, missingPositions.toIntArray()));
            }
        }
        indexesByBatch.forEach((batch, indexes) -> output.add(batch.gather(indexes.elements(), indexes.size())));
        return remaining;
    }
}
