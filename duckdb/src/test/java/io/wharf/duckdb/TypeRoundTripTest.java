package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.SqlState;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class TypeRoundTripTest {
    private static final int ROW_COUNT = 5000;
    private static final List<String> STRINGS =
            List.of("", "a", "four", "five5", "twelve bytes", "thirteen byte", "größe ✓", "x".repeat(300));

    @TempDir
    static Path directory;

    private static DuckDbInstance instance;

    @BeforeAll
    static void openInstance() {
        instance = DuckDbInstance.open(
                new DuckDbSettings(2, 1L << 30, directory.resolve("spill"), List.of(directory), false));
    }

    @AfterAll
    static void closeInstance() {
        instance.close();
    }

    static Stream<Arguments> listSamples() {
        Map<SqlType, List<?>> samples = new LinkedHashMap<>();
        samples.put(SqlType.BOOLEAN, List.of(true, false));
        samples.put(SqlType.SMALLINT, List.of(-32768L, 32767L));
        samples.put(SqlType.INTEGER, List.of((long) Integer.MIN_VALUE, (long) Integer.MAX_VALUE));
        samples.put(SqlType.BIGINT, List.of(Long.MIN_VALUE, 0L, Long.MAX_VALUE));
        samples.put(SqlType.OID, List.of(4294967295L));
        samples.put(SqlType.REAL, List.of(1.5, Double.NaN, Double.NEGATIVE_INFINITY));
        samples.put(SqlType.DOUBLE, List.of(0.1, Double.NaN, Double.MIN_VALUE, 0.0, -0.0));
        samples.put(SqlType.createNumeric(4, 2), parseDecimals("-99.99", "0.01"));
        samples.put(SqlType.createNumeric(9, 0), parseDecimals("-999999999", "1"));
        samples.put(SqlType.createNumeric(18, 3), parseDecimals("-999999999999999.999", "0.000"));
        samples.put(
                SqlType.createNumeric(38, 2),
                parseDecimals("-" + "9".repeat(36) + ".99", "-0.01", "184467440737095516.15"));
        samples.put(SqlType.NUMERIC, parseDecimals("1.50", "1.5", "0", "-999999999999999999.00000000000000000001"));
        samples.put(SqlType.TEXT, STRINGS);
        samples.put(SqlType.JSONB, List.of("{\"a\": 1}"));
        samples.put(SqlType.BYTEA, List.of(new byte[] {0, -1}, new byte[0], new byte[40]));
        samples.put(SqlType.UUID, List.of(new UUID(-1, 2), new UUID(3, -4)));
        samples.put(SqlType.DATE, List.of(-719162L, (long) Integer.MAX_VALUE, (long) -Integer.MAX_VALUE));
        samples.put(SqlType.TIME, List.of(0L, 86_400_000_000L));
        samples.put(SqlType.TIMESTAMP, List.of(-1L, Long.MAX_VALUE, -Long.MAX_VALUE));
        samples.put(SqlType.TIMESTAMPTZ, List.of(1_700_000_000_000_001L, Long.MAX_VALUE));
        samples.put(
                SqlType.INTERVAL,
                List.of(new Interval(-14, 40, -90_061_000_001L), new Interval(Integer.MAX_VALUE, -1, Long.MAX_VALUE)));
        return samples.entrySet().stream()
                .flatMap(sample -> Stream.of(
                        Arguments.of(sample.getKey(), sample.getValue()),
                        Arguments.of(
                                SqlType.createArray(sample.getKey()),
                                List.of(
                                        sample.getValue(),
                                        List.of(),
                                        Arrays.asList(null, sample.getValue().getFirst())))));
    }

    @ParameterizedTest
    @MethodSource("listSamples")
    void preservesValuesThroughTableFunctionAndFile(SqlType type, List<?> samples) {
        List<Object> expected = new ArrayList<>();
        Random random = new Random(1);
        for (int index = 0; index < ROW_COUNT; index++) {
            expected.add(random.nextInt(5) == 0 ? null : samples.get(random.nextInt(samples.size())));
        }
        List<SqlType> types = List.of(type);
        RowBatch batch = new RowBatch(List.of(ColumnVector.of(type, expected)), ROW_COUNT);
        String functionName = "identity_" + UUID.randomUUID().toString().replace('-', '_');
        instance.registerFunction(functionName, types, type, false, (arguments, _) -> arguments.getColumn(0));
        try (DuckDbConnection connection = instance.connect()) {
            connection.execute("CREATE TEMP TABLE t (v " + DuckDbTypes.formatType(type) + ")");
            connection.appendRows("t", batch);
            assertValues(connection.query("SELECT " + functionName + "(v) FROM t", types), expected);
        }
    }

    @Test
    void encodesValuesAsDuckDbDoes() {
        List<SqlType> types = List.of(SqlType.TEXT, SqlType.UUID, SqlType.INTERVAL);
        List<List<Object>> rows = STRINGS.stream()
                .map(text -> List.<Object>of(text, new UUID(1, 2), new Interval(1, 2, 3)))
                .toList();
        try (DuckDbRelation relation = instance.registerRelation(types, List.of(RowBatch.of(types, rows)));
                DuckDbConnection connection = instance.connect()) {
            for (String text : STRINGS) {
                String sql = "SELECT c1::VARCHAR || ' ' || c2::VARCHAR FROM " + relation.getSql() + " WHERE c0 = "
                        + DuckDbTypes.quoteString(text);
                assertValues(
                        connection.query(sql, List.of(SqlType.TEXT)),
                        List.of("00000000-0000-0001-0000-000000000002 1 month 2 days 00:00:00.000003"));
            }
        }
    }

    @Test
    void refusesNumericsThatDoNotFit() {
        for (BigDecimal value : parseDecimals("1e1000", "1e-16384")) {
            RowBatch rows = RowBatch.of(List.of(SqlType.NUMERIC), List.of(List.of(value)));
            assertThatThrownBy(() -> ParquetFiles.checkWritable(rows))
                    .hasFieldOrPropertyWithValue("sqlState", SqlState.NUMERIC_VALUE_OUT_OF_RANGE);
        }
    }

    @Test
    void readsNumericsOfLayoutVersionZero() throws IOException {
        Path file = directory.resolve("version0.parquet");
        try (DuckDbConnection connection = instance.connect()) {
            connection.execute(
                    "COPY (SELECT n AS c1, [n] AS c2 FROM (VALUES (struct_pack(value := -1.5::DECIMAL(38,20), "
                            + "scale := 200::UTINYINT)), (NULL)) v (n)) TO " + DuckDbSettings.quotePath(file));
        }
        BigDecimal expected = new BigDecimal("-1.5").setScale(200);
        byte[] content = Files.readAllBytes(file);
        RowBatch rows = new ParquetFiles(instance)
                .readColumns(
                        content.length,
                        (offset, target) -> target.put(0, content, (int) offset, target.limit()),
                        List.of("c1", "c2"),
                        List.of(SqlType.NUMERIC, SqlType.createArray(SqlType.NUMERIC)))
                .readAllBatches()
                .getFirst();
        assertThat(rows.getColumn(0).getValue(0)).isEqualTo(expected);
        assertThat(rows.getColumn(1).getValue(0)).isEqualTo(List.of(expected));
        assertThat(rows.getColumn(0).isNull(1)).isTrue();
    }

    private static List<BigDecimal> parseDecimals(String... texts) {
        return Stream.of(texts).map(BigDecimal::new).toList();
    }

    private static void assertValues(RowStream rows, List<?> expected) {
        List<Object> actual = new ArrayList<>();
        for (RowBatch batch : rows.readAllBatches()) {
            for (int index = 0; index < batch.rowCount(); index++) {
                actual.add(makeComparable(batch.getColumn(0).getValue(index)));
            }
        }
        assertThat(actual).hasSameSizeAs(expected);
        for (int index = 0; index < actual.size(); index++) {
            assertThat(actual.get(index)).as("row %d", index).isEqualTo(makeComparable(expected.get(index)));
        }
    }

    private static Object makeComparable(Object value) {
        return switch (value) {
            case byte[] bytes -> ByteBuffer.wrap(bytes);
            case List<?> list ->
                list.stream().map(TypeRoundTripTest::makeComparable).toList();
            case null, default -> value;
        };
    }
}
