package io.wharf.executor.local.vector;

import io.wharf.data.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** Rows whose values are those of row {@code codes[i]} of {@code entries}, or {@code entries} itself if {@code codes} is null. */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
public record EncodedBatch(RowBatch entries, int @Nullable [] codes) {
    /** Returns for each row the element of {@code entryValues} that belongs to its entry. */
    public int[] expandValues(int[] entryValues) {
        int[] rowCodes = codes;
        if (rowCodes == null) {
            return entryValues;
        }
        int[] values = new int[rowCodes.length];
        for (int index = 0; index < values.length; index++) {
            values[index] = entryValues[rowCodes[index]];
        }
        return values;
    }
}
