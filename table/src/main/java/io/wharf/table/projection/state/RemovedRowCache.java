package io.wharf.table.projection.state;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/**
 * The projected columns of the file rows that point writes are about to delete. Each session reads its own, so that the one thread that
 * commits the writes of all sessions reads no file. A row leaves when a delta takes it. Thread-safe.
 */
public final class RemovedRowCache {
    private static final long MAX_SIZE_BYTES = MemoryPool.HEAP.getHeapBytes() / 100;
    private static final int OVERHEAD_BYTES_PER_ROW = 160;
    private static final Duration EXPIRY = Duration.ofSeconds(5);

    private record Key(Object lineage, long rowId) {}

    private record Row(RowBatch batch, int index, int sizeBytes) {}

    private final Cache<Key, Row> rows = Caffeine.newBuilder()
            .maximumWeight(MAX_SIZE_BYTES)
            .<Key, Row>weigher((_, row) -> row.sizeBytes)
            .expireAfterWrite(EXPIRY)
            .executor(Runnable::run)
            .build();

    private final LongAdder uploadReadCount = new LongAdder();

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

        int rowBytes = Math.toIntExact(OVERHEAD_BYTES_PER_ROW + batch.getSizeBytes() / batch.rowCount());
        Object lineage = TableDifference.getLineage(table);
        for (int index = 0; index < fileAddresses.length; index++) {
            rows.put(new Key(lineage, table.getRowId(fileAddresses[index])), new Row(batch, index, rowBytes));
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
        Object lineage = TableDifference.getLineage(table);
        IdentityHashMap<RowBatch, IntArrayList> indexesByBatch = new IdentityHashMap<>();
        List<ChangedRows> remaining = new ArrayList<>();
        for (ChangedRows change : changes) {
            if (change.isAdded() || !(change.segment().getRows() instanceof DataFile)) {
                remaining.add(change);
                continue;
            }
            IntArrayList missingPositions = new IntArrayList();
            for (int position : change.positions().get()) {
                long rowId = change.segment().getRows().getRowIds().getId(position);
                Row row = rows.asMap().remove(new Key(lineage, rowId));
                if (row == null) {
                    missingPositions.add(position);
                } else {
                    indexesByBatch
                            .computeIfAbsent(row.batch, _ -> new IntArrayList())
                            .add(row.index);
                }
            }
            if (!missingPositions.isEmpty()) {
                remaining.add(ChangedRows.selectPositions(
                        change.tree(), change.segment(), false, missingPositions.toIntArray()));
            }
        }
        indexesByBatch.forEach((batch, indexes) -> output.add(batch.gather(indexes.elements(), indexes.size())));
        return remaining;
    }
}
