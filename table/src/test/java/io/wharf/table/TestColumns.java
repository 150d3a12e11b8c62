package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.parquet.ParquetWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Columns of every type, with values that lead the writers of files to each of their encodings. */
public final class TestColumns {
    private static final int PAGE = ParquetWriter.PAGE_ROW_COUNT;

    /** Functions from a row number to a value's seed, or to null. */
    public static final List<LongFunction<@Nullable Long>> DISTRIBUTIONS = List.of(
            row -> 7L,
            row -> row,
            row -> 1_000_000 - 3 * row - row / 300,
            HashCommon::mix,
            row -> HashCommon.mix(row) >>> 44,
            row -> HashCommon.mix(row) >> 9,
            row -> HashCommon.mix(HashCommon.mix(row) & 127),
            row -> (row & 1) == 0 ? Long.MAX_VALUE : Long.MIN_VALUE + row % 3,
            row -> null,
            row -> row % 3 == 0 ? null : HashCommon.mix(row),
            row -> row < PAGE + 1 ? null : row,
            row -> row / PAGE == 1 || row % 64 == 63 ? null : HashCommon.mix(row) & 15);

    public static final List<SqlType> TYPES = List.of(
            SqlType.BOOLEAN,
            SqlType.SMALLINT,
            SqlType.INTEGER,
            SqlType.BIGINT,
            SqlType.OID,
            SqlType.REAL,
            SqlType.DOUBLE,
            SqlType.createNumeric(4, 2),
            SqlType.createNumeric(9, 0),
            SqlType.createNumeric(18, 3),
            SqlType.DATE,
            SqlType.TIME,
            SqlType.TIMESTAMP,
            SqlType.TIMESTAMPTZ,
            SqlType.TEXT,
            SqlType.JSON,
            SqlType.BYTEA,
            SqlType.UUID,
            SqlType.NUMERIC,
            SqlType.createNumeric(20, 2),
            SqlType.createNumeric(38, 30),
            SqlType.INTERVAL,
            SqlType.createArray(SqlType.BIGINT),
            SqlType.createArray(SqlType.BOOLEAN),
            SqlType.createArray(SqlType.TEXT),
            SqlType.createArray(SqlType.NUMERIC),
            SqlType.createArray(SqlType.INTERVAL));

    private TestColumns() {}

    public static void assertSameValues(ColumnVector actual, ColumnVector expected) {
        assertThat(actual.getType()).isEqualTo(expected.getType());
        assertThat(actual.size()).isEqualTo(expected.size());
        assertThat(IntStream.range(0, expected.size())
                        .filter(index -> !Objects.deepEquals(actual.getValue(index), expected.getValue(index)))
                        .findFirst())
                .as("the first index with another value")
                .isEmpty();
    }

    public static ColumnVector createColumn(SqlType type, int rowCount, LongFunction<@Nullable Long> distribution) {
        VectorBuilder builder = new VectorBuilder(type, rowCount);
        for (long row = 0; row < rowCount; row++) {
            Long seed = distribution.apply(row);
            builder.appendValue(seed == null ? null : createValue(type, seed));
        }
        return builder.build();
    }

    private static Object createValue(SqlType type, long seed) {
        return switch (type.kind()) {
            case BOOLEAN -> (seed & 1) == 1;
            case SMALLINT -> (long) (short) seed;
            case INTEGER -> (long) (int) seed;
            case OID -> Integer.toUnsignedLong((int) seed);
            case REAL -> seed % 5 == 0 ? Double.NaN : (double) (float) (1.0 / seed);
            case DOUBLE -> seed % 7 == 0 ? -0.0 : seed % 11 == 0 ? Double.NaN : seed / 3.0;
            case NUMERIC ->
                type.equals(SqlType.NUMERIC)
                        ? BigDecimal.valueOf(seed / 10, (int) (seed == (int) seed ? seed & 3 : seed & 31))
                        : new BigDecimal(
                                BigInteger.valueOf(seed).remainder(BigInteger.TEN.pow(type.precision())), type.scale());
            case INTERVAL -> new Interval((int) seed, (int) (seed >> 8) % 1000, seed / 2);
            case ARRAY ->
                LongStream.range(0, seed & 3)
                        .mapToObj(index -> (seed + index) % 5 == 0
                                ? null
                                : createValue(Objects.requireNonNull(type.elementType()), seed ^ index))
                        .toList();
            case DATE -> seed == Long.MAX_VALUE ? Integer.MAX_VALUE : seed % 700_000;
            case TIME -> Math.floorMod(seed, 86_400_000_000L);
            case TIMESTAMP, TIMESTAMPTZ -> seed == Long.MAX_VALUE ? seed : seed % (1L << 55);
            case UUID -> new UUID(seed, ~seed);
            case BYTEA -> BigInteger.valueOf(seed).toByteArray();
            case TEXT, JSON ->
                seed % 9 == 0 ? "" : (seed % 2 == 0 ? "größe " : "x").repeat(seed % 1001 == 1 ? 200 : 1) + seed;
            default -> seed;
        };
    }
}
