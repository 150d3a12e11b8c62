package io.wharf.executor.local.column;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The non-NULL values that a column is searched for, in the column's layout. */
public final class KeySet {
    private final ColumnVector values;
    private final int[] hashes;

    /** Ignores the NULLs among {@code keys}. */
    public KeySet(ColumnVector keys) {
        values = keys.getNulls() == null ? keys : removeNulls(keys);
        hashes = new int[values.size()];
        Arrays.setAll(hashes, index -> Vectors.hashValue(values, index));
    }

    /** Returns the set of one {@code slot} value of the LONG {@code type}. */
    public static KeySet of(SqlType type, long slot) {
        return new KeySet(new LongVector(type, 1, null, new long[] {slot}));
    }

    private static ColumnVector removeNulls(ColumnVector keys) {
        int[] indexes = IntStream.range(0, keys.size())
                .filter(index -> !keys.isNull(index))
                .toArray();
        return keys.gather(indexes, indexes.length);
    }

    public int size() {
        return hashes.length;
    }

    ColumnVector getValues() {
        return values;
    }

    int getHash(int index) {
        return hashes[index];
    }

    /** Appends a superset of the positions from {@code start} at which {@code column} holds one of the values. */
    public void scanColumn(ColumnVector column, int start, IntArrayList positions) {
        int end = column.size();
        if (size() == 1 && values instanceof LongVector longs) {
            long key = longs.getLong(0);
            long[] slots = ((LongVector) column).getValues();
            for (int position = start; position < end; position++) {
                if (slots[position] == key) {
                    positions.add(position);
                }
            }
            return;
        }
        if (size() == 1) {
            for (int position = start; position < end; position++) {
                if (Vectors.areNotDistinct(values, 0, column, position)) {
                    positions.add(position);
                }
            }
            return;
        }
        IntOpenHashSet hashSet = new IntOpenHashSet(hashes, 0.25f);
        for (int position = start; position < end; position++) {
            if (!column.isNull(position) && hashSet.contains(Vectors.hashValue(column, position))) {
                positions.add(position);
            }
        }
    }
}
