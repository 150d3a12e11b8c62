package io.wharf.data;

import com.google.common.collect.Comparators;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A range of integers, dates or timestamps. */
public record RangeValue(Bound lower, Bound upper) {
    public static final RangeValue EMPTY = new RangeValue(Bound.MAX, Bound.MIN);

    private static final int BOUND_BYTES = Long.BYTES + 2;

    /** The point just before or after {@code value}. {@code infinitySign} is 0 unless the bound is absent. */
    public record Bound(int infinitySign, long value, boolean isAfter) implements Comparable<Bound> {
        public static final Bound MIN = new Bound(-1, 0, true);
        public static final Bound MAX = new Bound(1, 0, false);
        private static final Comparator<Bound> ORDER = Comparator.comparingInt(Bound::infinitySign)
                .thenComparingLong(Bound::value)
                .thenComparing(Bound::isAfter);

        public boolean isFinite() {
            return infinitySign == 0;
        }

        @Override
        public int compareTo(Bound other) {
            return ORDER.compare(this, other);
        }
    }

    public static SqlType getBoundType(SqlType rangeType) {
        return SqlType.of(Objects.requireNonNull(rangeType.kind().findBoundKind()));
    }

    /** Returns the canonical range of {@code type}. A null bound is absent. */
    public static RangeValue createRange(
            SqlType type, @Nullable Long lower, boolean includesLower, @Nullable Long upper, boolean includesUpper) {
        if (lower != null && upper != null && lower > upper) {
            throw new WharfException(
                    SqlState.DATA_EXCEPTION, "range lower bound must be less than or equal to range upper bound");
        }
        RangeValue range = createBetween(
                lower == null ? Bound.MIN : new Bound(0, lower, !includesLower),
                upper == null ? Bound.MAX : new Bound(0, upper, includesUpper));
        return createBetween(canonicalizeBound(range.lower, type.kind()), canonicalizeBound(range.upper, type.kind()));
    }

    private static Bound canonicalizeBound(Bound bound, TypeKind kind) {
        if (!bound.isFinite() || !bound.isAfter) {
            return bound;
        }
        return switch (kind) {
            case INT4RANGE -> new Bound(0, Numerics.checkRange(bound.value + 1, TypeKind.INTEGER), false);
            case INT8RANGE -> {
                if (bound.value == Long.MAX_VALUE) {
                    throw Numerics.createOutOfRange(TypeKind.BIGINT);
                }
                yield new Bound(0, bound.value + 1, false);
            }
            case DATERANGE ->
                DateTimes.isInfiniteDate(bound.value)
                        ? bound
                        : new Bound(0, DateTimes.checkDate(bound.value + 1), false);
            default -> bound;
        };
    }

    public static RangeValue createBetween(Bound lower, Bound upper) {
        return lower.compareTo(upper) < 0 ? new RangeValue(lower, upper) : EMPTY;
    }

    public boolean isEmpty() {
        return equals(EMPTY);
    }

    public boolean containsRange(RangeValue other) {
        return lower.compareTo(other.lower) <= 0 && upper.compareTo(other.upper) >= 0;
    }

    public boolean containsValue(long value) {
        return containsRange(new RangeValue(new Bound(0, value, false), new Bound(0, value, true)));
    }

    public RangeValue intersectRange(RangeValue other) {
        return createBetween(Comparators.max(lower, other.lower), Comparators.min(upper, other.upper));
    }

    /** Returns the least range that contains both. */
    public RangeValue mergeRange(RangeValue other) {
        return createBetween(Comparators.min(lower, other.lower), Comparators.max(upper, other.upper));
    }

    /** Returns bytes that sort as the ranges do in PostgreSQL. This form is stored. */
    public byte[] encodeRange() {
        if (isEmpty()) {
            return new byte[1];
        }
        ByteBuffer output = ByteBuffer.allocate(2 * BOUND_BYTES);
        for (Bound bound : List.of(lower, upper)) {
            output.put((byte) (bound.infinitySign + 1))
                    .putLong(bound.value ^ Long.MIN_VALUE)
                    .put((byte) (bound.isAfter ? 1 : 0));
        }
        return output.array();
    }

    public static RangeValue decodeRange(byte[] bytes) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        return bytes.length == 1 ? EMPTY : new RangeValue(readBound(input), readBound(input));
    }

    private static Bound readBound(ByteBuffer input) {
        return new Bound(input.get() - 1, input.getLong() ^ Long.MIN_VALUE, input.get() != 0);
    }
}
