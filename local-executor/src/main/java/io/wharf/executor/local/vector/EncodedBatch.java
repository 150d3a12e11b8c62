package io.wharf.executor.local.vector;

import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import org.jspecify.annotations.Nullable;

/** Rows whose values are those of row {@code codes[i]} of {@code entries}, or {@code entries} itself if {@code codes} is null. */
@SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
public record EncodedBatch(RowBatch entries, int @Nullable [] codes) {
    /** Fewer rows do not repay their encoding. */
    public static final int MIN_ENCODED_ROW_COUNT = 32;

    /** Encodes {@code rows} if they are one LONG column whose values need no hashing for that. */
    public static EncodedBatch encodeNarrowKeys(RowBatch rows) {
        Encoding encoding = rows.rowCount() >= MIN_ENCODED_ROW_COUNT
                        && rows.columns().size() == 1
                        && rows.getColumn(0) instanceof LongVector keys
                        && keys.getNulls() == null
                ? Encoding.tryEncodeDirectly(keys.getValues(), rows.rowCount())
                : null;
        return encoding == null
                ? new EncodedBatch(rows, null)
                : new EncodedBatch(rows.gather(encoding.firstIndexes(), encoding.codeCount()), encoding.codes());
    }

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
