package io.wharf.executor.local.cache;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The non-NULL values that a column is searched for, in the column's layout. */
public final class KeySet {
    private final ColumnVector values;
    private final @Nullable IntOpenHashSet hashes;

    /** Ignores the NULLs among {@code keys}. */
    public KeySet(ColumnVector keys) {
        values = keys.getNulls() == null ? keys : removeNulls(keys);
        hashes = values.size() == 1 && values instanceof LongVector ? null : hashValues(values);
    }

    private static ColumnVector removeNulls(ColumnVector keys) {
        int[] indexes = IntStream.range(0, keys.size())
                .filter(index -> !keys.isNull(index))
                .toArray();
        return keys.gather(indexes, indexes.length);
    }

    private static IntOpenHashSet hashValues(ColumnVector values) {
        IntOpenHashSet hashes = new IntOpenHashSet(Math.max(values.size(), 16));
        for (int index = 0; index < values.size(); index++) {
            hashes.add(Vectors.hashValue(values, index));
        }
        return hashes;
    }

    public ColumnVector getValues() {
        return values;
    }

    /** Appends a superset of the positions from {@code start} at which {@code column} holds one of the values. */
    void scanColumn(StoredColumn column, int start, IntArrayList positions) {
        int end = column.size();
        if (hashes == null) {
            long key = ((LongVector) values).getLong(0);
            for (int position = start; position < end; position++) {
                if (column.getLong(position) == key) {
                    positions.add(position);
                }
            }
            return;
        }
        for (int position = start; position < end; position++) {
            if (!column.isNull(position) && hashes.contains(column.hashValue(position))) {
                positions.add(position);
            }
        }
    }
}
