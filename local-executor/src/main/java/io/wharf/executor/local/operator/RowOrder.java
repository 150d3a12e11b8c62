package io.wharf.executor.local.operator;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.SortKey;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Orders rows by sort keys. Rows with equal keys keep their order. */
public final class RowOrder implements IntComparator {
    private final List<SortKey> keys;
    private final Rows rows;

    /** Read on first use: a key that only breaks ties is often not needed. */
    private final @Nullable ColumnVector[] columns;

    RowOrder(Rows rows, List<SortKey> keys) {
        this.keys = keys;
        this.columns = new ColumnVector[keys.size()];
        this.rows = rows;
    }

    /** Returns the first {@code limit} rows in the order of {@code keys}. */
    public static Rows sortRows(Rows rows, List<SortKey> keys, long limit) {
        int[] indexes = findFirstRows(rows, keys, limit);
        return rows.selectRows(indexes, indexes.length);
    }

    /** Returns the indexes of the first {@code limit} rows in the order of {@code keys}. */
    static int[] findFirstRows(Rows rows, List<SortKey> keys, long limit) {
        int rowCount = rows.getRowCount();
        int count = (int) Math.min(limit, rowCount);
        if (keys.isEmpty() || count == 0) {
            return Vectors.createIndexes(count);
        }
        RowOrder order = new RowOrder(rows, keys);
        if (count > rowCount / 4) {
            int[] indexes = Vectors.createIndexes(rowCount);
            IntArrays.stableSort(indexes, order);
            return Arrays.copyOf(indexes, count);
        }
        // Rows are often stored in ascending key order, so a descending sort finds its first rows at the end.
        boolean backwards = keys.getFirst().descending();
        IntHeapPriorityQueue lastOnTop = new IntHeapPriorityQueue(count, order.reversed());
        ColumnVector firstKey = order.getSortValues(0);
        long[] slots = firstKey instanceof LongVector longs ? longs.getValues() : null;
        // A slot with all bits flipped has the reverse order.
        long flippedBits = backwards ? -1 : 0;
        boolean[] nulls = firstKey.getNulls();
        long lastRank = Long.MAX_VALUE;
        for (int step = 0; step < rowCount; step++) {
            int index = backwards ? rowCount - 1 - step : step;
            if (slots != null && (slots[index] ^ flippedBits) > lastRank && (nulls == null || !nulls[index])) {
                continue;
            }
            if (lastOnTop.size() < count) {
                lastOnTop.enqueue(index);
            } else if (order.compare(index, lastOnTop.firstInt()) < 0) {
                lastOnTop.dequeueInt();
                lastOnTop.enqueue(index);
            }
            if (slots != null && lastOnTop.size() == count && !firstKey.isNull(lastOnTop.firstInt())) {
                lastRank = slots[lastOnTop.firstInt()] ^ flippedBits;
            }
        }
        int[] indexes = new int[count];
        for (int index = count - 1; index >= 0; index--) {
            indexes[index] = lastOnTop.dequeueInt();
        }
        return indexes;
    }

    private ColumnVector getSortValues(int keyIndex) {
        ColumnVector column = columns[keyIndex];
        if (column == null) {
            column = Objects.requireNonNull(
                    rows.findSortValues(keys.get(keyIndex).symbol()));
            columns[keyIndex] = column;
        }
        return column;
    }

    @Override
    public int compare(int leftIndex, int rightIndex) {
        for (int keyIndex = 0; keyIndex < columns.length; keyIndex++) {
            ColumnVector column = getSortValues(keyIndex);
            boolean leftNull = column.isNull(leftIndex);
            boolean rightNull = column.isNull(rightIndex);
            if (leftNull != rightNull) {
                return leftNull == keys.get(keyIndex).nullsFirst() ? -1 : 1;
            }
            int order = leftNull ? 0 : Vectors.compareValues(column, leftIndex, column, rightIndex);
            if (order != 0) {
                return (order < 0) == keys.get(keyIndex).descending() ? 1 : -1;
            }
        }
        return Integer.compare(leftIndex, rightIndex);
    }
}
