package io.wharf.executor.vector;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Hashes, compares and converts the values of vectors. Two vectors that meet in a method have the same layout. */
public final class Vectors {
    private static final Hasher64 BYTES_HASHER = Hashing.komihash5_0();

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private Vectors() {}

    public static boolean isInteger(SqlType type) {
        return type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER || type.kind() == TypeKind.BIGINT;
    }

    /** Returns whether the order and equality of {@code type} are those of its vectors' values. */
    public static boolean isComparable(SqlType type) {
        return type.kind() != TypeKind.JSONB && type.kind() != TypeKind.ARRAY;
    }

    /** Returns whether equal values of {@code type} are indistinguishable, unlike 0 and -0, or 1.0 and 1.00. */
    public static boolean hasExactEquality(SqlType type) {
        return isComparable(type)
                && (type.getVectorKind() == VectorKind.LONG || type.getVectorKind() == VectorKind.BYTES);
    }

    /** Returns whether equal values of two comparable types have equal slots. */
    public static boolean haveSameLayout(SqlType left, SqlType right) {
        VectorKind kind = left.getVectorKind();
        return kind == right.getVectorKind()
                && (kind != VectorKind.LONG || Math.max(left.scale(), 0) == Math.max(right.scale(), 0));
    }

    /** Returns the indexes from 0 to {@code count - 1}. */
    public static int[] createIndexes(int count) {
        return Indexes.createRange(0, count);
    }

    public static ColumnVector createSingleton(SqlType type, @Nullable Object value) {
        VectorBuilder builder = new VectorBuilder(type, 1);
        builder.appendValue(value);
        return builder.build();
    }

    /**
     * Returns the same values as a vector of the comparable {@code type}. A number that the layout of {@code type} cannot
     * hold exactly, and which therefore equals no value of that type, becomes NULL.
     */
    public static ColumnVector convertExactly(ColumnVector vector, SqlType type) {
        if (vector.getType().hasSameRepresentation(type)) {
            return vector;
        }
        if (haveSameLayout(vector.getType(), type)) {
            if (vector instanceof LongVector longs) {
                return new LongVector(type, longs.size(), longs.getNulls(), longs.getValues());
            }
            if (vector instanceof BytesVector bytes) {
                return new BytesVector(type, bytes.size(), bytes.getNulls(), bytes.getOffsets(), bytes.getBytes());
            }
        }
        VectorBuilder builder = new VectorBuilder(type, vector.size());
        for (int index = 0; index < vector.size(); index++) {
            Object value = vector.getValue(index);
            if (type.kind() == TypeKind.NUMERIC && value instanceof Long integer) {
                value = BigDecimal.valueOf(integer);
            }
            if (value instanceof BigDecimal decimal && type.getVectorKind() == VectorKind.LONG) {
                appendUnscaled(builder, decimal.scaleByPowerOfTen(Math.max(type.scale(), 0)));
            } else {
                builder.appendValue(value);
            }
        }
        return builder.build();
    }

    private static void appendUnscaled(VectorBuilder builder, BigDecimal unscaled) {
        BigInteger integer = unscaled.toBigInteger();
        if (integer.bitLength() < Long.SIZE && new BigDecimal(integer).compareTo(unscaled) == 0) {
            builder.appendLong(integer.longValue());
        } else {
            builder.appendNull();
        }
    }

    /** Returns 1 if {@code left <= right}, otherwise 0, without a branch that the processor could mispredict. */
    public static int flagAtMost(long left, long right) {
        return (int) (((left | ~right) & ((left ^ right) | ~(right - left))) >>> (Long.SIZE - 1));
    }

    public static int hashLong(long value) {
        return (int) HashCommon.mix(value);
    }

    /** Returns a well-mixed hash that is equal for equal values. */
    public static int hashValue(ColumnVector vector, int index) {
        if (vector.isNull(index)) {
            return 0;
        }
        if (vector instanceof LongVector longs) {
            return hashLong(longs.getLong(index));
        }
        if (vector instanceof BytesVector bytes) {
            return hashBytes(bytes, index);
        }
        return HashCommon.mix(Values.normalizeValue(Objects.requireNonNull(vector.getValue(index)))
                .hashCode());
    }

    /** Combines the hash of each value of {@code vector} into the entry of {@code hashes} with its index. */
    public static void combineHashes(ColumnVector vector, int[] hashes) {
        if (vector.getNulls() == null && vector instanceof LongVector longs) {
            long[] values = longs.getValues();
            for (int index = 0; index < hashes.length; index++) {
                hashes[index] = 31 * hashes[index] + hashLong(values[index]);
            }
        } else {
            for (int index = 0; index < hashes.length; index++) {
                hashes[index] = 31 * hashes[index] + hashValue(vector, index);
            }
        }
    }

    public static int hashBytes(BytesVector vector, int index) {
        return (int)
                BYTES_HASHER.hashBytesToLong(vector.getBytes(), vector.getOffsets()[index], vector.getLength(index));
    }

    /** For a short value, two overlapping loads are cheaper than the call of {@link Arrays#equals}. */
    public static boolean areEqual(BytesVector left, int leftIndex, BytesVector right, int rightIndex) {
        int length = left.getLength(leftIndex);
        if (length != right.getLength(rightIndex)) {
            return false;
        }
        byte[] leftBytes = left.getBytes();
        byte[] rightBytes = right.getBytes();
        int leftStart = left.getOffsets()[leftIndex];
        int rightStart = right.getOffsets()[rightIndex];
        if (length < Integer.BYTES || length > 2 * Long.BYTES) {
            return Arrays.equals(leftBytes, leftStart, leftStart + length, rightBytes, rightStart, rightStart + length);
        }
        if (length < Long.BYTES) {
            int last = length - Integer.BYTES;
            return (int) INTS.get(leftBytes, leftStart) == (int) INTS.get(rightBytes, rightStart)
                    && (int) INTS.get(leftBytes, leftStart + last) == (int) INTS.get(rightBytes, rightStart + last);
        }
        int last = length - Long.BYTES;
        return (long) LONGS.get(leftBytes, leftStart) == (long) LONGS.get(rightBytes, rightStart)
                && (long) LONGS.get(leftBytes, leftStart + last) == (long) LONGS.get(rightBytes, rightStart + last);
    }

    /** Returns whether two values are equal or both NULL. */
    public static boolean areNotDistinct(ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        boolean leftNull = left.isNull(leftIndex);
        if (leftNull || right.isNull(rightIndex)) {
            return leftNull && right.isNull(rightIndex);
        }
        if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            return leftLongs.getLong(leftIndex) == rightLongs.getLong(rightIndex);
        }
        if (left instanceof BytesVector leftBytes && right instanceof BytesVector rightBytes) {
            return areEqual(leftBytes, leftIndex, rightBytes, rightIndex);
        }
        return compareValues(left, leftIndex, right, rightIndex) == 0;
    }

    /** Compares two values that are not NULL. */
    public static int compareValues(ColumnVector left, int leftIndex, ColumnVector right, int rightIndex) {
        if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
            return Long.compare(leftLongs.getLong(leftIndex), rightLongs.getLong(rightIndex));
        }
        if (left instanceof BytesVector leftBytes && right instanceof BytesVector rightBytes) {
            int[] leftOffsets = leftBytes.getOffsets();
            int[] rightOffsets = rightBytes.getOffsets();
            return Arrays.compareUnsigned(
                    leftBytes.getBytes(),
                    leftOffsets[leftIndex],
                    leftOffsets[leftIndex + 1],
                    rightBytes.getBytes(),
                    rightOffsets[rightIndex],
                    rightOffsets[rightIndex + 1]);
        }
        return Values.compareValues(
                Objects.requireNonNull(left.getValue(leftIndex)), Objects.requireNonNull(right.getValue(rightIndex)));
    }

    /** Applies {@link #convertExactly(ColumnVector, SqlType)} to each column. */
    public static RowBatch convertExactly(RowBatch batch, List<SqlType> types) {
        List<ColumnVector> columns = new ArrayList<>(types.size());
        for (int index = 0; index < types.size(); index++) {
            columns.add(convertExactly(batch.getColumn(index), types.get(index)));
        }
        return new RowBatch(columns, batch.rowCount());
    }

    /** Returns for each row whether any of its values is NULL. */
    public static boolean[] findNullRows(RowBatch batch) {
        boolean[] nullRows = new boolean[batch.rowCount()];
        for (ColumnVector column : batch.columns()) {
            boolean[] nulls = column.getNulls();
            for (int index = 0; nulls != null && index < nullRows.length; index++) {
                nullRows[index] |= nulls[index];
            }
        }
        return nullRows;
    }
}
