package io.wharf.table.partial;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;

/** Vectors of NULLs, of which those with one type share their arrays. One thread uses it. */
final class NullVectors {
    private final Map<SqlType, ColumnVector> longestVectors = new HashMap<>();

    ColumnVector getVector(SqlType type, int size) {
        ColumnVector longest = longestVectors.get(type);
        if (longest == null || longest.size() < size) {
            longest = ColumnVector.of(type, Collections.nCopies(size, null));
            longestVectors.put(type, longest);
        }
        return longest.getPrefix(size);
    }
}
