package io.wharf.table.projection.run;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.VectorKind;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import io.wharf.table.projection.ProjectionShape.MeasureKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A random shape, and skewed rows of it with NULLs and extreme values. */
final class RandomRows {
    private static final List<SqlType> TYPES = List.of(
            SqlType.BIGINT,
            SqlType.BIGINT,
            SqlType.INTEGER,
            SqlType.BOOLEAN,
            SqlType.createNumeric(12, 2),
            SqlType.createNumeric(30, 4),
            SqlType.NUMERIC,
            SqlType.DOUBLE,
            SqlType.TEXT,
            SqlType.UUID,
            SqlType.INTERVAL,
            SqlType.createArray(SqlType.NUMERIC));

    private static final double[] SPECIAL_DOUBLES = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY};

    private final Random random;
    private final ProjectionShape shape;
    private final int[] cardinalities;
    private final double[] nullShares;
    private final long timeSpan;
    private final long timeUnit;

    RandomRows(Random random) {
        this.random = random;
        int prefixCount = random.nextInt(3);
        int columnCount = prefixCount + 2 + random.nextInt(3);
        boolean hasOnlyIntegers = random.nextInt(3) == 0;
        List<SqlType> types = new ArrayList<>();
        cardinalities = new int[columnCount];
        nullShares = new double[columnCount];
        for (int index = 0; index < columnCount; index++) {
            types.add(TYPES.get(random.nextInt(hasOnlyIntegers ? 5 : TYPES.size())));
            cardinalities[index] = index < prefixCount ? 1 + random.nextInt(12) : pickOne(List.of(3, 40, 1_000_000));
            nullShares[index] = pickOne(List.of(0.0, 0.0, 0.02, 0.4));
        }
        SqlType timeType = pickOne(List.of(SqlType.TIMESTAMPTZ, SqlType.TIMESTAMPTZ, SqlType.DATE, SqlType.BIGINT));
        types.set(prefixCount, timeType);
        timeSpan = pickOne(List.of(5L, 3000L, 1_000_000L));
        timeUnit = timeType.equals(SqlType.DATE) ? 1 : pickOne(List.of(1L, 999L, 1_000_000L, 900_000_000L));
        List<List<Integer>> groupings = new ArrayList<>();
        for (int count = random.nextInt(3); count > 0; count--) {
            groupings.add(pickColumns(columnCount, 2));
        }
        shape = new ProjectionShape(types, prefixCount, groupings, pickMeasures(types, 1 + random.nextInt(4)));
    }

    ProjectionShape getShape() {
        return shape;
    }

    <T> T pickOne(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    List<Integer> pickColumns(int columnCount, int maxCount) {
        return random.ints(random.nextInt(maxCount + 1), 0, columnCount)
                .distinct()
                .boxed()
                .toList();
    }

    List<Measure> pickMeasures(List<SqlType> types, int count) {
        List<Measure> measures = new ArrayList<>();
        while (measures.size() < count) {
            Measure measure = new Measure(pickOne(List.of(MeasureKind.values())), random.nextInt(types.size()));
            TypeKind kind = types.get(measure.columnIndex()).kind();
            if (measure.kind() != MeasureKind.SUM
                    || Set.of(TypeKind.BIGINT, TypeKind.INTEGER, TypeKind.NUMERIC)
                            .contains(kind)) {
                measures.add(measure);
            }
        }
        return measures;
    }

    List<@Nullable Object> createRow() {
        List<@Nullable Object> row = new ArrayList<>();
        for (int index = 0; index < cardinalities.length; index++) {
            row.add(createValue(index));
        }
        return row;
    }

    @Nullable
    Object createValue(int columnIndex) {
        if (random.nextDouble() < nullShares[columnIndex]) {
            return null;
        }
        if (columnIndex == shape.getTimeColumnIndex()) {
            return createTime();
        }
        int rank = (int) (Math.pow(random.nextDouble(), 3) * cardinalities[columnIndex]);
        return createValue(shape.columnTypes().get(columnIndex), rank);
    }

    long createTime() {
        if (random.nextInt(2000) == 0) {
            return pickOne(List.of(Long.MIN_VALUE, -Long.MAX_VALUE, Long.MAX_VALUE));
        }
        return ((long) (Math.pow(random.nextDouble(), 2) * (double) timeSpan) - timeSpan / 10) * timeUnit;
    }

    private Object createValue(SqlType type, int rank) {
        return switch (type.kind()) {
            case BIGINT -> rank % 5 == 1 ? Long.MAX_VALUE - rank + 1 : rank % 7 == 2 ? Long.MIN_VALUE + rank - 2 : rank;
            case INTEGER -> rank - 2L;
            case BOOLEAN -> rank % 2 == 0;
            case NUMERIC ->
                BigDecimal.valueOf(rank - 2L)
                        .movePointRight(rank % 31 == 2 && type.getVectorKind() == VectorKind.OBJECT ? 19 : 0)
                        .setScale(
                                type.scale() != SqlType.UNSPECIFIED
                                        ? type.scale()
                                        : random.nextInt(50) == 0 ? random.nextInt(40) : random.nextInt(2));
            case DOUBLE -> rank < SPECIAL_DOUBLES.length ? SPECIAL_DOUBLES[rank] : rank / 8.0 - 2;
            case TEXT -> rank == 1 ? "" : ("é" + rank).repeat(rank % 101 == 7 ? 300 : 1);
            case UUID -> new UUID(rank * 0x9E3779B97F4A7C15L, rank);
            case INTERVAL -> random.nextBoolean() ? new Interval(rank, 0, 0) : new Interval(0, 30 * rank, 0);
            default -> Arrays.asList(rank % 2 == 0 ? null : BigDecimal.ONE, createValue(SqlType.NUMERIC, rank));
        };
    }
}
