package io.wharf.connectors.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.UsageException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.command.ResultColumn;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the file that {@code write_arrow_types.py} writes. */
class ParquetFileTest {
    private static final ZoneId TIME_ZONE = ZoneOffset.ofHours(9);

    private static Path file;
    private static ParquetWorkspace workspace;

    @BeforeAll
    static void openWorkspace() throws Exception {
        file = Path.of(ParquetFileTest.class.getResource("arrow-types.parquet").toURI());
        workspace = new ParquetWorkspace(SourceFile.findFiles(file));
    }

    @AfterAll
    static void closeWorkspace() throws IOException {
        workspace.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            wide_decimal   | NUMERIC     | -1234567890.12345678901234567890123456789012345678
            duration_s     | INTERVAL    | 00:01:30
            duration_ns    | BIGINT      | -90000000999
            durations      | INTERVAL[]  | {00:01:30,NULL}
            utf8_binary    | TEXT        | Zürich\\x41
            other_binary   | BYTEA       | \\xff00
            uuid_binary    | UUID        | 00000000-0000-0000-0000-000000000005
            float32        | REAL        | 0.1
            float32        | DOUBLE      | 0.10000000149011612
            float64        | BIGINT      | 4611686018427387904
            uint64         | TEXT        | 18446744073709551615
            tokyo_midnight | TIMESTAMPTZ | 2024-01-01 00:00:00+09
            tokyo_midnight | TIMESTAMP   | 2024-01-01 00:00:00
            tokyo_midnight | DATE        | 2024-01-01
            bc_date        | DATE        | 0222-09-04 BC
            bool8          | BOOLEAN     | t
            null_fields    | JSON        | [[{"x":null},null,{"x":1}]]
            record         | JSON        | {"a b":-1234567890.12345678901234567890123456789012345678,"q\\"":"ü","m":{"k":["00:00:01.5"]}}
            """)
    void loadsExactValue(String columnName, String typeName, String expected) throws IOException {
        assertThat(loadValue(columnName, typeName, false)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            other_binary     | TEXT     | invalid byte sequence
            invalid_string   | TEXT     | UTF8
            uint64           | INTERVAL | no equivalent in type interval
            uint64           | BYTEA    | no equivalent in type bytea
            uint64           | DATE     | YYYYMMDD
            tokyo_midnight   | TIME     | no equivalent in type time
            record           | TEXT[]   | use a jsonb column
            tensor           | BIGINT[] | arrow.fixed_shape_tensor
            duplicate_keys   | JSONB    | duplicate key "a"
            duplicate_fields | JSONB    | several fields named "A"
            """)
    void refusesWithColumnAndCause(String columnName, String typeName, String expectedCause) {
        assertThatThrownBy(() -> loadValue(columnName, typeName, false))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("column " + columnName, expectedCause);
    }

    @ParameterizedTest
    @CsvSource({
        "duration_ns,INTERVAL,-00:01:30.000001",
        "int96,TIMESTAMP,2023-11-14 22:13:20.123457",
        "time_ns,TIME,01:00:00.123457"
    })
    void roundsNanosecondsOnlyOnRequest(String columnName, String typeName, String expected) throws IOException {
        assertThatThrownBy(() -> loadValue(columnName, typeName, false))
                .hasMessageContainingAll("row 1, column " + columnName, "--round-nanoseconds");
        assertThat(loadValue(columnName, typeName, true)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 | timedelta_us   | INTERVAL    | -55:33:20
            int64 | timedelta_ns   | INTERVAL    | -55:33:20
            int64 | datetime_ms    | TIMESTAMP   | 2023-11-14 22:13:20
            int64 | datetime_us    | TIMESTAMP   | 2023-11-14 22:13:20
            int96 | datetime_ns    | TIMESTAMP   | 2023-11-14 22:13:20
            int64 | instant        | TIMESTAMPTZ | 2023-11-15 07:13:20+09
            int96 | instant        | TIMESTAMPTZ | 2023-11-15 07:13:20+09
            int64 | object_integer | BIGINT      | 7
            int64 | timedelta_nat  | INTERVAL    |
            int64 | datetime_nat   | TIMESTAMP   |
            int96 | datetime_nat   | TIMESTAMP   |
            int64 | float_na       | DOUBLE      |
            """)
    void loadsFastparquetValue(String physicalType, String columnName, String typeName, @Nullable String expected)
            throws IOException {
        assertThat(loadValue(getFastparquetFile(physicalType), columnName, typeName, false))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 | timedelta_s        | INTERVAL  | timedelta64[s] in the wrong time unit
            int64 | timedelta_ms       | INTERVAL  | timedelta64[ms] in the wrong time unit
            int64 | timedelta_category | INTERVAL  | category in the wrong time unit
            int64 | timedelta_us       | TIME      | not a time of day
            int64 | datetime_s         | TIMESTAMP | datetime64[s] in the wrong time unit
            int64 | datetime_category  | TIMESTAMP | category in the wrong time unit
            int96 | datetime_us        | TIMESTAMP | datetime64[us] in the wrong time unit
            """)
    void refusesFastparquetValue(String physicalType, String columnName, String typeName, String expectedCause) {
        assertThatThrownBy(() -> loadValue(getFastparquetFile(physicalType), columnName, typeName, false))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("column " + columnName, expectedCause);
    }

    @Test
    void namesTheColumnAndItsUnsupportedEncoding() {
        assertThatThrownBy(() -> loadValue(file.resolveSibling("byte-stream-split.parquet"), "price", "NUMERIC", false))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("column price", "BYTE_STREAM_SPLIT");
    }

    private static Path getFastparquetFile(String physicalType) {
        return file.resolveSibling("fastparquet-" + physicalType + ".parquet");
    }

    private static @Nullable String loadValue(String columnName, String typeName, boolean roundsNanoseconds)
            throws IOException {
        return loadValue(file, columnName, typeName, roundsNanoseconds);
    }

    /** Returns the text of the value that COPY would store. */
    private static @Nullable String loadValue(Path path, String columnName, String typeName, boolean roundsNanoseconds)
            throws IOException {
        SqlType scalarType = SqlType.of(TypeKind.valueOf(typeName.replace("[]", "")));
        SqlType type = typeName.endsWith("[]") ? SqlType.createArray(scalarType) : scalarType;
        List<String> otherNames = new ParquetFooter(path)
                .getColumnNames().stream()
                        .filter(name -> !name.equals(columnName))
                        .toList();
        TargetTable table = new TargetTable("t", List.of(new ResultColumn(columnName, type)), Set.of(), otherNames);
        try (ParquetFile input = new ParquetFile(
                path,
                table,
                new CsvDialect(StandardCharsets.UTF_8, null, null),
                new TimeOptions(TIME_ZONE, roundsNanoseconds),
                workspace,
                false,
                RowErrors.THROW)) {
            String text = (String) input.readBatch().getColumn(0).getValue(0);
            return text == null
                    ? null
                    : TextFormat.formatValue(TextFormat.parseValue(text, type, TIME_ZONE), type, TIME_ZONE);
        }
    }
}
