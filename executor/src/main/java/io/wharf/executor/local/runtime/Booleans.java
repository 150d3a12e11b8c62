package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Builds a boolean vector whose values are FALSE until they are set. */
final class Booleans {
    private final long[] values;
    private boolean @Nullable [] nulls;

    Booleans(int size) {
        values = new long[size];
    }

    static boolean isTrue(ColumnVector vector, int index) {
        return ((LongVector) vector).getLong(index) != 0;
    }

    static ColumnVector negateVector(ColumnVector vector) {
        Booleans result = new Booleans(vector.size());
        for (int index = 0; index < vector.size(); index++) {
            if (vector.isNull(index)) {
                result.setNull(index);
            } else {
                result.setValue(index, !isTrue(vector, index));
            }
        }
        return result.build();
    }

    void setValue(int index, boolean value) {
        values[index] = value ? 1 : 0;
        if (nulls != null) {
            nulls[index] = false;
        }
    }

    void setNull(int index) {
        if (nulls == null) {
            nulls = new boolean[values.length];
        }
        nulls[index] = true;
        values[index] = 0;
    }

    ColumnVector build() {
        return new LongVector(SqlType.BOOLEAN, values.length, nulls, values);
    }
}
