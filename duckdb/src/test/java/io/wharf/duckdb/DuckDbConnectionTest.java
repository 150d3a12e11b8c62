package io.wharf.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DuckDbConnectionTest {
    private static final List<SqlType> BIGINT = List.of(SqlType.BIGINT);

    @TempDir
    Path directory;

    private DuckDbInstance instance;
    private DuckDbConnection connection;

    @BeforeEach
    void openConnection() throws IOException {
        Path allowed = Files.createDirectory(directory.resolve("allowed"));
        instance = DuckDbInstance.open(
                new DuckDbSettings(4, 1L << 30, directory.resolve("spill"), List.of(allowed), true));
        connection = instance.connect();
    }

    @AfterEach
    void closeConnection() {
        connection.close();
        instance.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT 1 / range FROM range(2)                                               | 22012
            SELECT 1 % range FROM range(2)                                               | 22012
            SELECT 9223372036854775807 + range FROM range(2)                             | 22003
            SELECT (range + 40000)::SMALLINT::BIGINT FROM range(2)                       | 22003
            SELECT (SELECT range FROM range(2))                                          | 21000
            SELECT CASE WHEN range = 30000000 THEN error('23502:x') ELSE range END FROM range(30000001) | 23502
            SELECT 'text'                                                                | XX000
            """)
    void mapsErrorsToSqlStates(String sql, String expectedCode) {
        assertThatThrownBy(() -> {
                    try (RowStream rows = connection.query(sql, BIGINT)) {
                        while (rows.readBatch() != null) {}
                    }
                })
                .isInstanceOfSatisfying(
                        WharfException.class,
                        error -> assertThat(error.getSqlState().getCode())
                                .as(error.getMessage())
                                .isEqualTo(expectedCode));
        assertThat(queryValue(connection, "SELECT 7::BIGINT / 2")).isEqualTo(3L);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void sumOverflowNamesTheLimit(int rowCount) {
        assertThatThrownBy(() -> connection.execute(
                        "SELECT sum((600000000000000000 + range)::DECIMAL(38,20)) FROM range(" + rowCount + ")"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.NUMERIC_VALUE_OUT_OF_RANGE)
                .hasMessageContaining("a sum exceeds 38 digits");
    }

    @Test
    void rethrowsTheExceptionOfAJavaFunction() {
        WharfException expected = WharfException.createUnsupported("this function");
        instance.registerFunction("fail", BIGINT, SqlType.BIGINT, false, (_, _) -> {
            throw expected;
        });
        assertThatThrownBy(() -> queryValue(connection, "SELECT sum(fail(range))::BIGINT FROM range(1000000)"))
                .isSameAs(expected);
        assertThatThrownBy(() -> queryValue(connection, "SELECT fail(1)")).isSameAs(expected);
    }

    @Test
    void dividesAChunkOfManyColumns() {
        List<RowBatch> batches = connection
                .query(
                        "SELECT %s FROM range(3000)".formatted(String.join(", ", Collections.nCopies(1600, "range"))),
                        Collections.nCopies(1600, SqlType.BIGINT))
                .readAllBatches();

        assertThat(batches).allMatch(batch -> batch.getSizeBytes() < 3 << 20);
        assertThat(batches.stream()
                        .flatMapToLong(batch -> LongStream.of(((LongVector) batch.getColumn(1599)).getValues())
                                .limit(batch.rowCount()))
                        .toArray())
                .isEqualTo(LongStream.range(0, 3000).toArray());
    }

    @Test
    void passesEachConnectionsContextToFunctions() {
        instance.registerFunction(
                "get_context",
                BIGINT,
                SqlType.BIGINT,
                false,
                (arguments, context) ->
                        ColumnVector.of(SqlType.BIGINT, Collections.nCopies(arguments.rowCount(), context)));
        try (DuckDbConnection other = instance.connect()) {
            connection.setFunctionContext(1L);
            other.setFunctionContext(2L);
            assertThat(queryValue(connection, "SELECT get_context(NULL)")).isEqualTo(1L);
            assertThat(queryValue(other, "SELECT count(*) FROM range(500000) WHERE get_context(range) = 2"))
                    .isEqualTo(500000L);
        }
    }

    @Test
    void scansRelationsRepeatedlyAndInParallel() {
        long[] values = LongStream.range(0, 1_000_000).toArray();
        RowBatch batch =
                new RowBatch(List.of(new LongVector(SqlType.BIGINT, values.length, null, values)), values.length);
        try (DuckDbRelation relation =
                        instance.registerRelation(BIGINT, List.of(batch, RowBatch.of(BIGINT, List.of()), batch));
                DuckDbRelation withoutColumns =
                        instance.registerRelation(List.of(), List.of(new RowBatch(List.of(), 3000)))) {
            assertThat(queryValue(
                            connection,
                            "SELECT count(*) FROM %1$s a JOIN %1$s b USING (c0)".formatted(relation.getSql())))
                    .isEqualTo(4_000_000L);
            assertThat(queryValue(connection, "SELECT count(*) FROM " + withoutColumns.getSql()))
                    .isEqualTo(3000L);
            RowBatch scanned = RowBatch.concatenate(
                    BIGINT,
                    connection
                            .query("SELECT * FROM " + relation.getSql(), BIGINT)
                            .readAllBatches());
            assertThat(Arrays.copyOf(((LongVector) scanned.getColumn(0)).getValues(), values.length))
                    .isEqualTo(values);
        }
    }

    @Test
    void distinguishesRelationsOfTheSameType() {
        try (DuckDbRelation first =
                        instance.registerRelation(BIGINT, List.of(RowBatch.of(BIGINT, List.of(List.of(1L)))));
                DuckDbRelation second =
                        instance.registerRelation(BIGINT, List.of(RowBatch.of(BIGINT, List.of(List.of(20L)))))) {
            String sql = "SELECT ((SELECT sum(c0) FROM %s) + (SELECT sum(c0) FROM %s))::BIGINT"
                    .formatted(first.getSql(), second.getSql());
            assertThat(queryValue(connection, sql)).isEqualTo(21L);
        }
    }

    @Test
    void bindsBlobParameters() {
        connection.execute("SET VARIABLE mask = ?::BLOB::BIT", new byte[] {0x40});
        assertThat(queryValue(connection, "SELECT get_bit(getvariable('mask'), 1)::BIGINT"))
                .isEqualTo(1L);
    }

    @Test
    void interruptsAQueryAndStaysUsable() {
        CompletableFuture<Object> query = CompletableFuture.supplyAsync(
                () -> queryValue(connection, "SELECT count(*) FROM range(1000000000000) WHERE hash(range) = 1"),
                Thread::startVirtualThread);
        await().until(() -> {
            connection.interrupt();
            return query.isDone();
        });
        assertThatThrownBy(query::join).cause().hasFieldOrPropertyWithValue("sqlState", SqlState.QUERY_CANCELED);
        assertThat(queryValue(connection, "SELECT 1::BIGINT")).isEqualTo(1L);
    }

    @Test
    void streamsAndAbandonsAnEndlessResult() {
        try (RowStream rows = connection.query("SELECT range FROM range(1000000000000)", BIGINT)) {
            assertThat(rows.readBatch().getRow(5)).containsExactly(5L);
        }
        assertThat(queryValue(connection, "SELECT 1::BIGINT")).isEqualTo(1L);
    }

    @Test
    void refusesFilesOutsideTheAllowedDirectories() throws IOException {
        Path outside = Files.writeString(directory.resolve("outside.txt"), "content");
        assertThatThrownBy(() -> connection.execute("SELECT * FROM read_text('" + outside + "')"))
                .hasFieldOrPropertyWithValue("sqlState", SqlState.INSUFFICIENT_PRIVILEGE);
        assertThatThrownBy(() -> connection.execute("SET enable_external_access = true"))
                .hasMessageContaining("locked");
        connection.execute("SET TimeZone = 'Europe/Paris'");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void runsQueriesOnIdlePriorityPlatformThreads() {
        instance.registerFunction(
                "get_policy",
                BIGINT,
                SqlType.BIGINT,
                true,
                (arguments, _) -> ColumnVector.of(
                        SqlType.BIGINT, Collections.nCopies(arguments.rowCount(), readSchedulingPolicy())));
        assertThat(queryValue(connection, "SELECT min(get_policy(range)) FROM range(100000)"))
                .isEqualTo(5L);
        assertThat(readSchedulingPolicy()).isZero();
    }

    private static long readSchedulingPolicy() {
        try {
            String status = Files.readString(Path.of("/proc/thread-self/stat"));
            return Long.parseLong(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[38]);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Object queryValue(DuckDbConnection connection, String sql) {
        return connection
                .query(sql, BIGINT)
                .readAllBatches()
                .getFirst()
                .getColumn(0)
                .getValue(0);
    }
}
