package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.TableCache;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** The candidates of a query with a limit, in the order of its first sort key, so that only the first ones need their other columns. */
final class RankedCandidates {
    private static final int BATCH_GROWTH = 4;

    private final SegmentSelector selector;
    private final LongArrayList addresses = new LongArrayList();

    /** A row with a lower rank sorts first. */
    private final LongArrayList ranks = new LongArrayList();

    /** Reads the LONG {@code column}, which is that of {@code field}, at {@code candidateAddresses}. */
    RankedCandidates(SegmentSelector selector, long[] candidateAddresses, ColumnDefinition column, SortField field) {
        this.selector = selector;
        for (TableCache.SegmentRows rows : selector.readRows(
                selector.groupAddresses(candidateAddresses), List.of(new ColumnUse(column, ColumnUse.Kind.VALUES)))) {
            int[] positions = rows.positions().toIntArray();
            LongVector values = (LongVector) rows.reader().getValues(column).readValues(positions, positions.length);
            for (int index = 0; index < positions.length; index++) {
                addresses.add(rows.reader().getRowAddress(positions[index]));
                ranks.add(SortField.computeRank(values, index, field.descending(), field.nullsFirst()));
            }
        }
        LongArrays.radixSort(ranks.elements(), addresses.elements(), 0, ranks.size());
    }

    /** Passes batches to {@code firstRows} until it is full. Rows of equal rank share a batch. */
    void passRows(FirstRowConsumer firstRows) {
        boolean isFull = false;
        for (int start = 0, end; start < ranks.size() && !isFull; start = end) {
            end = Math.min(ranks.size(), BATCH_GROWTH * start + Math.max(1, firstRows.getLimit()));
            while (end < ranks.size() && ranks.getLong(end) == ranks.getLong(end - 1)) {
                end++;
            }
            isFull = firstRows.addZones(BoundScan.of(
                            selector.readAddresses(addresses.subList(start, end).toLongArray()))
                    .listZones());
        }
    }
}
