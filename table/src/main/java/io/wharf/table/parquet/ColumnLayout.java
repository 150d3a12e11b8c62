package io.wharf.table.parquet;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.duckdb.DuckDbTypes;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one file stores a table column as Parquet leaf columns. A scalar is one leaf or a struct of leaves, and each leaf
 * of an array is an array of its element's leaf.
 *
 * @param shortDecimalType the 8-byte type that replaces the 16-byte decimals of {@code type} in this file, if any
 */
record ColumnLayout(
        SqlType type, boolean optional, @Nullable SqlType shortDecimalType) {
    /** A leaf of the scalar type. The only field of a scalar that is not a struct has an empty name. */
    record Field(String name, SqlType type) {}

    static ColumnLayout chooseLayout(SqlType type, List<RowBatch> batches, int columnIndex) {
        SqlType scalarType = Objects.requireNonNullElse(type.elementType(), type);
        boolean hasWideDecimals =
                scalarType.kind() == TypeKind.NUMERIC && scalarType.getVectorKind() == VectorKind.OBJECT;
        return new ColumnLayout(
                type,
                type.elementType() != null || ColumnBounds.countNulls(batches, columnIndex) > 0,
                hasWideDecimals
                        ? Decimals.findShortType(batches.stream()
                                .map(batch -> batch.getColumn(columnIndex))
                                .toList())
                        : null);
    }

    boolean isArray() {
        return type.elementType() != null;
    }

    List<Field> listFields() {
        SqlType scalarType = getScalarType();
        if (scalarType.equals(SqlType.NUMERIC)) {
            return List.of(
                    new Field(
                            "value",
                            Objects.requireNonNullElse(shortDecimalType, DuckDbTypes.UNCONSTRAINED_NUMERIC_VALUE)),
                    new Field("excess", SqlType.TEXT),
                    new Field("scale", SqlType.SMALLINT));
        }
        return scalarType.kind() == TypeKind.INTERVAL
                ? List.of(
                        new Field("months", SqlType.INTEGER),
                        new Field("days", SqlType.INTEGER),
                        new Field("microseconds", SqlType.BIGINT))
                : List.of(new Field("", Objects.requireNonNullElse(shortDecimalType, scalarType)));
    }

    /** Returns the type of the vectors of a leaf. */
    SqlType getLeafType(int fieldIndex) {
        SqlType leafType = Decimals.getLeafType(listFields().get(fieldIndex).type);
        return isArray() ? SqlType.createArray(leafType) : leafType;
    }

    /** Returns one vector for each leaf, with the NULLs of {@code column}. */
    List<ColumnVector> splitColumn(ColumnVector column) {
        if (getScalarType().getVectorKind() != VectorKind.OBJECT) {
            return List.of(column);
        }
        if (!isArray()) {
            return splitScalars(column);
        }
        int[] lengths = ArrayVectors.getLengths(column);
        return splitScalars(ArrayVectors.flattenArrays(column)).stream()
                .map(leaf -> ArrayVectors.groupElements(leaf, lengths))
                .toList();
    }

    /** Reverses {@link #splitColumn}. {@code readLeaf} is called at most once for each field index. */
    ColumnVector joinLeaves(IntFunction<ColumnVector> readLeaf) {
        ColumnVector firstLeaf = readLeaf.apply(0);
        if (getScalarType().getVectorKind() != VectorKind.OBJECT) {
            return firstLeaf;
        }
        if (!isArray()) {
            return joinScalars(firstLeaf, readLeaf);
        }
        return ArrayVectors.groupElements(
                joinScalars(
                        ArrayVectors.flattenArrays(firstLeaf),
                        index -> ArrayVectors.flattenArrays(readLeaf.apply(index))),
                ArrayVectors.getLengths(firstLeaf));
    }

    private SqlType getScalarType() {
        return Objects.requireNonNullElse(type.elementType(), type);
    }

    private List<ColumnVector> splitScalars(ColumnVector values) {
        if (getScalarType().kind() == TypeKind.INTERVAL) {
            return List.of(
                    extractField(values, SqlType.INTEGER, Interval::months),
                    extractField(values, SqlType.INTEGER, Interval::days),
                    extractField(values, SqlType.BIGINT, Interval::microseconds));
        }
        SqlType decimalType = listFields().getFirst().type;
        return getScalarType().equals(SqlType.NUMERIC)
                ? Decimals.splitNumerics(values, decimalType)
                : List.of(Decimals.encodeDecimals(values, decimalType));
    }

    private ColumnVector joinScalars(ColumnVector firstLeaf, IntFunction<ColumnVector> readLeaf) {
        if (getScalarType().kind() == TypeKind.INTERVAL) {
            return joinIntervals(
                    (LongVector) firstLeaf, (LongVector) readLeaf.apply(1), (LongVector) readLeaf.apply(2));
        }
        if (!getScalarType().equals(SqlType.NUMERIC)) {
            return Decimals.decodeDecimals(firstLeaf, getScalarType());
        }
        LongVector scales = (LongVector) readLeaf.apply(2);
        return firstLeaf instanceof LongVector values
                ? Decimals.joinShortNumerics(values, scales)
                : Decimals.joinWideNumerics(
                        (BytesVector) firstLeaf, listFields().getFirst().type, readLeaf.apply(1), scales);
    }

    private static ColumnVector extractField(
            ColumnVector intervals, SqlType fieldType, ToLongFunction<Interval> getField) {
        long[] values = new long[intervals.size()];
        Arrays.setAll(
                values, index -> intervals.getValue(index) instanceof Interval value ? getField.applyAsLong(value) : 0);
        return new LongVector(fieldType, values.length, intervals.getNulls(), values);
    }

    private ColumnVector joinIntervals(LongVector months, LongVector days, LongVector microseconds) {
        VectorBuilder intervals = new VectorBuilder(getScalarType(), months.size());
        for (int index = 0; index < months.size(); index++) {
            intervals.appendValue(
                    months.isNull(index)
                            ? null
                            : new Interval(
                                    (int) months.getLong(index),
                                    (int) days.getLong(index),
                                    microseconds.getLong(index)));
        }
        return intervals.build();
    }
}
