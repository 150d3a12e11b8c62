package io.wharf.executor.local.runtime;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Builds a boolean vector whose values are FALSE until they are set. */
final class Booleans {
    private final long[] values;
    private boolean @Nullable [] nulls;

    Booleans(int size) {
        values = new long[size];
    }

    /** Returns the ascending indexes at which the boolean {@code vector} has {@code slot}: 1 for TRUE, 0 for FALSE and NULL. */
    static IntArrayList findSlots(ColumnVector vector, int slot) {
        long[] slots = ((LongVector) vector).getValues();
        int[] indexes = new int[vector.size()];
        int matchCount = 0;
        for (int index = 0; index < indexes.length; index++) {
            indexes[matchCount] = index;
            matchCount += (int) slots[index] ^ slot ^ 1;
        }
        return IntArrayList.wrap(indexes, matchCount);
    }

    static ColumnVector negateVector(ColumnVector vector) {
        long[] slots = ((LongVector) vector).getValues();
        long[] negated = new long[vector.size()];
        for (int index = 0; index < negated.length; index++) {
            negated[index] = slots[index] ^ 1;
        }
        return Arithmetic.createVector(SqlType.BOOLEAN, negated, vector.getNulls());
    }

    static ColumnVector testNulls(ColumnVector vector) {
        boolean[] nullFlags = vector.getNulls();
        long[] slots = new long[vector.size()];
        for (int index = 0; nullFlags != null && index < slots.length; index++) {
            slots[index] = nullFlags[index] ? 1 : 0;
        }
        return new LongVector(SqlType.BOOLEAN, slots.length, null, slots);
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
