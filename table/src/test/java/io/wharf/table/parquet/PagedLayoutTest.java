package io.wharf.table.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every type in every encoding, read back by {@link ParquetReader} and by DuckDB. */
@Tag("slow")
class PagedLayoutTest {
    private static final int PAGE = ParquetWriter.PAGE_ROW_COUNT;

    /** Functions from a row number to a value's seed, or to null, which lead the writer to each of its encodings. */
    private static final List<LongFunction<@Nullable Long>> DISTRIBUTIONS = List.of(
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

    @TempDir
    static Path directory;

    private static DuckDbInstance duckDb;

    @BeforeAll
    static void openDuckDb() {
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
    }

    @AfterAll
    static void closeDuckDb() {
        duckDb.close();
    }

    static Stream<Arguments> listFiles() {
        Stream<SqlType> types = Stream.of(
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
        return Stream.concat(
                types.flatMap(type -> Stream.of(Arguments.of(type, 1), Arguments.of(type, PAGE + 258))),
                Stream.of(
                        Arguments.of(SqlType.INTEGER, 7 * PAGE + 1),
                        Arguments.of(SqlType.TEXT, 7 * PAGE),
                        Arguments.of(SqlType.createArray(SqlType.REAL), 7 * PAGE)));
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void bothReadersReturnTheWrittenValues(SqlType type, int rowCount) throws IOException {
        List<String> names = IntStream.range(0, DISTRIBUTIONS.size())
                .mapToObj(index -> "c" + index)
                .toList();
        List<SqlType> types = Collections.nCopies(names.size(), type);
        RowBatch rows = new RowBatch(
                DISTRIBUTIONS.stream()
                        .map(distribution -> createColumn(type, rowCount, distribution))
                        .toList(),
                rowCount);
        Path file = directory.resolve(UUID.randomUUID().toString());
        ParquetWriter writer = new ParquetWriter(
                names,
                types,
                List.of(
                        selectRows(rows, Indexes.createRange(0, rowCount / 3)),
                        selectRows(rows, Indexes.createRange(rowCount / 3, rowCount))));

        writer.writeFile(
                file,
                IntStream.range(0, writer.getRowGroupCount())
                        .mapToObj(writer::encodeRowGroup)
                        .toList());
        byte[] content = Files.readAllBytes(file);

        RowBatch scanned = RowBatch.concatenate(
                types,
                new ParquetFiles(duckDb)
                        .readColumns(
                                content.length,
                                (offset, target) -> target.put(0, content, (int) offset, target.limit()),
                                names,
                                types)
                        .readAllBatches());
        // The fixed positions repeat, and are at the boundaries of miniblocks, blocks and pages.
        int[] sample = IntStream.concat(
                        new Random(1).ints(300, 0, rowCount),
                        IntStream.of(0, 0, 1, 256, 256, 257, 1024, 1025, 4095, 4096, rowCount - 1))
                .filter(position -> position < rowCount)
                .sorted()
                .toArray();
        try (FileChannel channel = FileChannel.open(file)) {
            ParquetReader reader = new ParquetReader(
                    new PageIndex(new FileRangeReader(channel), channel.size()), new FileRangeReader(channel));
            for (int index = 0; index < names.size(); index++) {
                ColumnVector expected = rows.getColumn(index);
                assertSameValues(scanned.getColumn(index), expected);
                assertSameValues(reader.readColumn(names.get(index), type, Indexes.createRange(0, rowCount)), expected);
                VectorBuilder streamed = new VectorBuilder(type, rowCount);
                assertThat(reader.streamColumn(names.get(index), type, rowCount, values -> {
                            streamed.appendRange(values, 0, values.size());
                            return true;
                        }))
                        .isTrue();
                assertSameValues(streamed.build(), expected);
                assertSameValues(
                        reader.readColumn(names.get(index), type, sample), expected.gather(sample, sample.length));
                if (type.getVectorKind() != VectorKind.OBJECT || type.scale() != SqlType.UNSPECIFIED) {
                    assertFilterFindsBounds(file, names.get(index), expected);
                }
            }
        }
        Files.delete(file);
    }

    @Test
    void encodesStringsAsPlainOnRequest() throws IOException {
        List<SqlType> types = List.of(SqlType.TEXT);
        ParquetWriter writer = new ParquetWriter(
                List.of("url"),
                types,
                List.of(new RowBatch(List.of(ColumnVector.of(SqlType.TEXT, List.of("a", "bc"))), 2)));
        writer.usePlainStrings();
        Path file = directory.resolve("plain");
        writer.writeFile(file, List.of(writer.encodeRowGroup(0)));

        try (DuckDbConnection connection = duckDb.connect()) {
            String sql = "SELECT encodings, (SELECT max(url) FROM read_parquet(%1$s)) FROM parquet_metadata(%1$s)"
                    .formatted(DuckDbTypes.quoteString(file.toString()));
            assertThat(queryRow(connection, sql, List.of(SqlType.TEXT, SqlType.TEXT)))
                    .containsExactly("PLAIN, RLE", "bc");
        }
    }

    /** DuckDB skips row groups by their statistics, so wrong ones would lose these rows. */
    private static void assertFilterFindsBounds(Path file, String name, ColumnVector column) {
        try (DuckDbConnection connection = duckDb.connect()) {
            String scan = "read_parquet(" + DuckDbTypes.quoteString(file.toString()) + ")";
            String boundsSql = "SELECT CAST(min(v) AS VARCHAR), CAST(max(v) AS VARCHAR) FROM (SELECT [" + name
                    + "][1] AS v FROM " + scan + ")";
            for (Object bound : queryRow(connection, boundsSql, List.of(SqlType.TEXT, SqlType.TEXT))) {
                if (bound != null) {
                    String sql = "SELECT count(*) > 0 FROM %s WHERE %s = CAST(%s AS %s)"
                            .formatted(
                                    scan,
                                    name,
                                    DuckDbTypes.quoteString((String) bound),
                                    DuckDbTypes.formatType(column.getType()));
                    assertThat(queryRow(connection, sql, List.of(SqlType.BOOLEAN)))
                            .as(sql)
                            .containsExactly(true);
                }
            }
        }
    }

    private static List<@Nullable Object> queryRow(DuckDbConnection connection, String sql, List<SqlType> types) {
        return connection.query(sql, types).readAllBatches().getFirst().getRow(0);
    }

    private static RowBatch selectRows(RowBatch rows, int[] indexes) {
        return rows.gather(indexes, indexes.length);
    }

    private static void assertSameValues(ColumnVector actual, ColumnVector expected) {
        assertThat(actual.getType()).isEqualTo(expected.getType());
        assertThat(actual.size()).isEqualTo(expected.size());
        assertThat(IntStream.range(0, expected.size())
                        .filter(index -> !Objects.deepEquals(actual.getValue(index), expected.getValue(index)))
                        .findFirst())
                .as("the first index with another value")
                .isEmpty();
    }

    private static ColumnVector createColumn(SqlType type, int rowCount, LongFunction<@Nullable Long> distribution) {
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
