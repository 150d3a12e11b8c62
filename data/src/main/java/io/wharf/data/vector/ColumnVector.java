package io.wharf.data.vector;

import io.wharf.data.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sequence of values of one type. The backing arrays are exposed for tight loops; they may be longer than
 * {@link #size}, and nobody modifies their first {@code size} entries. The value slot of a NULL holds zero or is empty.
 */
public abstract sealed class ColumnVector permits LongVector, DoubleVector, BytesVector, ObjectVector {
    private final SqlType type;
    private final int size;
    private final boolean @Nullable [] nulls;

    ColumnVector(SqlType type, int size, boolean @Nullable [] nulls) {
        this.type = type;
        this.size = size;
        this.nulls = nulls;
    }

    /** Returns a vector of the boxed {@code values}, which must already be valid for {@code type}. */
    public static ColumnVector of(SqlType type, List<? extends @Nullable Object> values) {
        VectorBuilder builder = new VectorBuilder(type, values.size());
        values.forEach(builder::appendValue);
        return builder.build();
    }

    public final SqlType getType() {
        return type;
    }

    public final int size() {
        return size;
    }

    /** Returns the NULL flags. They may be absent if no value is NULL. */
    public final boolean @Nullable [] getNulls() {
        return nulls;
    }

    public final boolean isNull(int index) {
        return nulls != null && nulls[index];
    }

    /** Returns the boxed value, of the class that {@link io.wharf.data.TypeKind} states. */
    public final @Nullable Object getValue(int index) {
        return isNull(index) ? null : getNonNullValue(index);
    }

    /** Returns the values at the first {@code count} entries of {@code indexes}. A negative index yields NULL. */
    public final ColumnVector gather(int[] indexes, int count) {
        VectorBuilder builder = new VectorBuilder(type, count);
        builder.appendSelected(this, indexes, 0, count);
        return builder.build();
    }

    /** Returns the first {@code prefixSize} values, without copying them. */
    public abstract ColumnVector getPrefix(int prefixSize);

    /** Returns the approximate heap size of the values. */
    public abstract long getSizeBytes();

    abstract Object getNonNullValue(int index);
}
