package io.wharf.data;

import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;

/** The changes of a column's type that keep every boxed value, so that stored rows and their statistics stay valid. */
public final class TypeWidening {
    private TypeWidening() {}

    /** Returns whether every value of {@code source} is a value of {@code target}. It holds for equal types. */
    public static boolean isWidening(SqlType source, SqlType target) {
        boolean fits = target.precision() == SqlType.UNSPECIFIED
                || (source.precision() != SqlType.UNSPECIFIED && source.precision() <= target.precision());
        return source.hasSameRepresentation(target)
                || switch (source.kind()) {
                    case SMALLINT -> target.kind() == TypeKind.INTEGER || target.kind() == TypeKind.BIGINT;
                    case INTEGER -> target.kind() == TypeKind.BIGINT;
                    case REAL -> target.kind() == TypeKind.DOUBLE;
                    case TEXT, VARCHAR -> fits && (target.kind() == TypeKind.TEXT || target.kind() == TypeKind.VARCHAR);
                    case NUMERIC, TIME, TIMESTAMP, TIMESTAMPTZ ->
                        fits && target.kind() == source.kind() && target.scale() == source.scale();
                    default -> false;
                };
    }

    /** Returns {@code vector} as {@code target}, which {@link #isWidening widens} its type. */
    public static ColumnVector widenVector(ColumnVector vector, SqlType target) {
        if (vector.getType().hasSameRepresentation(target)) {
            return vector;
        }
        int size = vector.size();
        return switch (vector) {
            case LongVector longs
            when target.getVectorKind() == VectorKind.LONG ->
                new LongVector(target, size, vector.getNulls(), longs.getValues());
            case DoubleVector doubles -> new DoubleVector(target, size, vector.getNulls(), doubles.getValues());
            case BytesVector strings ->
                new BytesVector(target, size, vector.getNulls(), strings.getOffsets(), strings.getBytes());
            default -> {
                VectorBuilder builder = new VectorBuilder(target, size);
                for (int index = 0; index < size; index++) {
                    builder.appendValue(vector.getValue(index));
                }
                yield builder.build();
            }
        };
    }
}
