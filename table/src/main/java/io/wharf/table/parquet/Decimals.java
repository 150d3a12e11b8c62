package io.wharf.table.parquet;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DecimalSlots;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.ObjectVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.duckdb.NumericFields;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Converts numerics to and from the leaf vectors of Parquet decimals, which have 8 or 16 bytes. */
final class Decimals {
    /** The type of a leaf vector of 16-byte decimals, which are big-endian strings of fixed length as UUIDs are. */
    private static final SqlType WIDE_LEAF_TYPE = SqlType.UUID;

    private Decimals() {}

    /** Returns the 8-byte decimal type that holds all numerics in {@code columns} exactly, or null if there is none. */
    static @Nullable SqlType findShortType(List<ColumnVector> columns) {
        int scale = 0;
        int integerDigitCount = 0;
        for (ColumnVector column : columns) {
            ColumnVector values = column.getType().elementType() == null ? column : ArrayVectors.flattenArrays(column);
            scale = Math.max(scale, values.getType().scale());
            ColumnVector widest = selectWidestValues(values);
            for (int index = 0; index < widest.size(); index++) {
                if (widest.getValue(index) instanceof BigDecimal value) {
                    scale = Math.max(scale, value.scale());
                    integerDigitCount = Math.max(integerDigitCount, value.precision() - value.scale());
                }
            }
        }
        return scale + integerDigitCount <= SqlType.MAX_SHORT_NUMERIC_PRECISION
                ? SqlType.createNumeric(SqlType.MAX_SHORT_NUMERIC_PRECISION, scale)
                : null;
    }

    static SqlType getLeafType(SqlType decimalType) {
        return decimalType.getVectorKind() == VectorKind.OBJECT ? WIDE_LEAF_TYPE : decimalType;
    }

    /** Converts numerics of a fixed scale. */
    static ColumnVector encodeDecimals(ColumnVector column, SqlType decimalType) {
        long[] slots = findSlots(column);
        if (slots != null && decimalType.getVectorKind() == VectorKind.LONG) {
            long[] values = new long[column.size()];
            for (int index = 0; index < values.length; index++) {
                values[index] = column.isNull(index)
                        ? 0
                        : DecimalSlots.getUnscaledValue(slots[index])
                                * Numerics.getPowerOfTen(decimalType.scale() - DecimalSlots.getScale(slots[index]));
            }
            return new LongVector(decimalType, values.length, column.getNulls(), values);
        }
        VectorBuilder leaf = new VectorBuilder(getLeafType(decimalType), column.size());
        boolean isWide = leaf.getType().equals(WIDE_LEAF_TYPE);
        for (int index = 0; index < column.size(); index++) {
            Object value = column.getValue(index);
            leaf.appendValue(isWide && value instanceof BigDecimal decimal ? encodeWide(decimal, decimalType) : value);
        }
        return leaf.build();
    }

    static ColumnVector decodeDecimals(ColumnVector leaf, SqlType type) {
        VectorBuilder column = new VectorBuilder(type, leaf.size());
        for (int index = 0; index < leaf.size(); index++) {
            column.appendValue(
                    leaf instanceof BytesVector wide && !leaf.isNull(index)
                            ? decodeWide(wide, index, type)
                            : leaf.getValue(index));
        }
        return column.build();
    }

    /** Returns the leaves of unconstrained numerics: their {@link NumericFields}, whose value has {@code valueType}. */
    static List<ColumnVector> splitNumerics(ColumnVector column, SqlType valueType) {
        int size = column.size();
        long[] scales = new long[size];
        long[] slots = findSlots(column);
        for (int index = 0; index < size; index++) {
            scales[index] = slots != null
                    ? DecimalSlots.getScale(slots[index])
                    : column.getValue(index) instanceof BigDecimal value ? Math.max(0, value.scale()) : 0;
        }
        ColumnVector scaleLeaf = new LongVector(SqlType.SMALLINT, size, column.getNulls(), scales);
        if (valueType.getVectorKind() == VectorKind.LONG) {
            return List.of(
                    encodeDecimals(column, valueType),
                    new BytesVector(SqlType.TEXT, size, column.getNulls(), new int[size + 1], new byte[0]),
                    scaleLeaf);
        }
        VectorBuilder values = new VectorBuilder(WIDE_LEAF_TYPE, size);
        VectorBuilder excesses = new VectorBuilder(SqlType.TEXT, size);
        for (int index = 0; index < size; index++) {
            NumericFields fields =
                    column.getValue(index) instanceof BigDecimal value ? NumericFields.splitNumeric(value) : null;
            values.appendValue(fields == null ? null : encodeWide(fields.value(), valueType));
            excesses.appendValue(fields == null ? null : fields.excess());
        }
        return List.of(values.build(), excesses.build(), scaleLeaf);
    }

    /** Reverses {@link #splitNumerics} for 8-byte values, which have no excess digits. */
    static ColumnVector joinShortNumerics(LongVector values, LongVector scales) {
        VectorBuilder column = new VectorBuilder(SqlType.NUMERIC, values.size());
        int valueScale = values.getType().scale();
        for (int index = 0; index < values.size(); index++) {
            if (values.isNull(index)) {
                column.appendNull();
                continue;
            }
            int scale = (int) scales.getLong(index);
            long unscaledValue = values.getLong(index) / Numerics.getPowerOfTen(valueScale - scale);
            column.appendDecimal(unscaledValue, scale);
        }
        return column.build();
    }

    static ColumnVector joinWideNumerics(
            BytesVector values, SqlType valueType, ColumnVector excesses, LongVector scales) {
        VectorBuilder column = new VectorBuilder(SqlType.NUMERIC, values.size());
        for (int index = 0; index < values.size(); index++) {
            column.appendValue(
                    values.isNull(index)
                            ? null
                            : new NumericFields(
                                            decodeWide(values, index, valueType),
                                            (String) Objects.requireNonNull(excesses.getValue(index)),
                                            (int) scales.getLong(index))
                                    .joinFields());
        }
        return column.build();
    }

    /** Returns the comparator of the non-NULL numerics at two indexes of {@code column}. */
    static IntBinaryOperator createComparator(ColumnVector column) {
        long[] slots = findSlots(column);
        return (left, right) -> slots != null
                        && DecimalSlots.getScale(slots[left]) == DecimalSlots.getScale(slots[right])
                ? Long.compare(slots[left], slots[right])
                : Values.compareValues(
                        Objects.requireNonNull(column.getValue(left)), Objects.requireNonNull(column.getValue(right)));
    }

    private static long @Nullable [] findSlots(ColumnVector column) {
        return column instanceof ObjectVector objects ? objects.findDecimalSlots() : null;
    }

    /** Returns numerics that have, for each scale, as many digits as those of {@code column}. */
    private static ColumnVector selectWidestValues(ColumnVector column) {
        long[] slots = findSlots(column);
        if (slots == null) {
            return column;
        }
        long[] magnitudes = new long[DecimalSlots.MAX_SCALE + 1];
        Arrays.fill(magnitudes, -1);
        for (int index = 0; index < column.size(); index++) {
            if (!column.isNull(index)) {
                int scale = DecimalSlots.getScale(slots[index]);
                magnitudes[scale] = Math.max(magnitudes[scale], Math.abs(DecimalSlots.getUnscaledValue(slots[index])));
            }
        }
        return ColumnVector.of(
                SqlType.NUMERIC,
                IntStream.range(0, magnitudes.length)
                        .filter(scale -> magnitudes[scale] >= 0)
                        .mapToObj(scale -> BigDecimal.valueOf(magnitudes[scale], scale))
                        .toList());
    }

    private static byte[] encodeWide(BigDecimal value, SqlType type) {
        byte[] digits = value.setScale(type.scale(), RoundingMode.UNNECESSARY)
                .unscaledValue()
                .toByteArray();
        byte[] bytes = new byte[ParquetTypes.UUID_BYTES];
        Arrays.fill(bytes, (byte) (value.signum() < 0 ? -1 : 0));
        System.arraycopy(digits, 0, bytes, bytes.length - digits.length, digits.length);
        return bytes;
    }

    private static BigDecimal decodeWide(BytesVector leaf, int index, SqlType type) {
        return new BigDecimal(
                new BigInteger(leaf.getBytes(), leaf.getOffsets()[index], ParquetTypes.UUID_BYTES), type.scale());
    }
}
