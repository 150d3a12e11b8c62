package io.wharf.engine.write;

import io.wharf.data.Values;
import io.wharf.data.vector.BatchList;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rows in memory, in a chained hash table by their last columns. */
final class SourceIndex {
    static final long OVERHEAD_BYTES_PER_ROW = 4L * Integer.BYTES;

    /** The indexes of the columns before the key. */
    private final List<Integer> valueIndexes;

    private final List<RowBatch> batches = new ArrayList<>();
    private final IntArrayList hashes = new IntArrayList();

    /** For each row, the number of the previous row of its bucket plus 1, or 0. */
    private final IntArrayList links = new IntArrayList();

    /** For each bucket, the number of its last row plus 1, or 0. */
    private int[] buckets = new int[1];

    SourceIndex(int valueColumnCount) {
        valueIndexes = IntStream.range(0, valueColumnCount).boxed().toList();
    }

    void addRows(RowBatch rows) {
        if (rows.rowCount() == 0) {
            return;
        }
        batches.add(rows);
        List<ColumnVector> keys =
                rows.columns().subList(valueIndexes.size(), rows.columns().size());
        for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
            hashes.add(hashKey(keys, rowIndex));
        }
    }

    /** Returns, without their key columns, the rows whose key hash is that of a row of {@code keys}. */
    List<RowBatch> findRows(RowBatch keys) {
        linkNewRows();
        IntSortedSet rowNumbers = new IntAVLTreeSet();
        for (int hash : IntStream.range(0, keys.rowCount())
                .map(index -> hashKey(keys.columns(), index))
                .distinct()
                .toArray()) {
            for (int link = buckets[hash & (buckets.length - 1)]; link != 0; link = links.getInt(link - 1)) {
                if (hashes.getInt(link - 1) == hash) {
                    rowNumbers.add(link - 1);
                }
            }
        }
        return rowNumbers.isEmpty()
                ? List.of()
                : List.of(new BatchList(batches).gatherRows(valueIndexes, rowNumbers.toIntArray()));
    }

    private void linkNewRows() {
        if (hashes.size() > buckets.length) {
            buckets = new int[HashCommon.nextPowerOfTwo(hashes.size())];
            links.clear();
        }
        for (int row = links.size(); row < hashes.size(); row++) {
            int bucket = hashes.getInt(row) & (buckets.length - 1);
            links.add(buckets[bucket]);
            buckets[bucket] = row + 1;
        }
    }

    private static int hashKey(List<ColumnVector> keys, int rowIndex) {
        int hash = 0;
        for (ColumnVector key : keys) {
            Object value = key.getValue(rowIndex);
            hash = HashCommon.mix(
                    hash + (value == null ? 0 : Values.normalizeValue(value).hashCode()));
        }
        return hash;
    }
}
