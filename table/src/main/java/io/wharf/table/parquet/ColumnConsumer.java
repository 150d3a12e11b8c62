package io.wharf.table.parquet;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import java.util.Arrays;

/**
 * Receives consecutive values of a column in the form in which they are stored. The arrays of the vectors are reused after
 * each call. A method returns false to reject the values, which ends the read.
 */
public interface ColumnConsumer {
    boolean addValues(ColumnVector values);

    /** Adds the entries of {@code dictionary} at {@code codes}, or NULL for a NULL code. A dictionary never changes. */
    default boolean addCodes(BytesVector dictionary, LongVector codes) {
        int[] indexes = new int[codes.size()];
        Arrays.setAll(indexes, index -> codes.isNull(index) ? -1 : (int) codes.getLong(index));
        return addValues(dictionary.gather(indexes, indexes.length));
    }
}
