package io.wharf.cluster.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import com.google.common.primitives.Bytes;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code wharf load} stores each row of a file exactly, or refuses the file with the cause. */
class LoadExactnessTest {
    @TempDir
    static Path directory;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(directory, "etl");
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    void loadsRowsOfEmptyAndBlankText() throws Exception {
        Programs.Result result = loadFile("a text, b text", "Title\na,b\nx,y\n\"\",\"\"\n ,\n,\n  \n".getBytes(UTF_8));
        assertThat(cluster.runPsql("etl-0", "SELECT length(a), length(b) FROM target ORDER BY a"))
                .isEqualTo("0|0\n1|\n1|1\n");
        assertThat(result.errors()).contains("Skipped 3 title lines and empty rows", "line 1: Title");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,a\n1,Ann\nid,a,b\n3,Cid,Oslo\n",
                "a\nAnn\na;b\nCid;Oslo\n",
                "\n1,Ann\nid,a\n3,Cid\n",
                "\nAnn,1\na,id\nCid,3\n"
            })
    void refusesRowsAboveTheHeader(String content) throws Exception {
        assertRefused(loadFile("id int, a text, b text", content.getBytes(UTF_8)), "line 2 is a row of data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Ann,\na,b\nCid,Oslo\n", "Ann, Rome\na,b\nCid,Oslo\n"})
    void refusesRowThatResemblesATitle(String content) throws Exception {
        assertRefused(loadFile("a text, b text", content.getBytes(UTF_8)), "line 1 is a row of data");
    }

    @Test
    void skipsTitleThatLacksARequiredValue() throws Exception {
        Programs.Result result = loadFile("a text, id int PRIMARY KEY", "Sales,\na,id\nAnn,1\n".getBytes(UTF_8));
        assertThat(result.getCheckedOutput()).contains("Loaded 1 rows");
        assertThat(result.errors()).contains("line 1: Sales,");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "frame.set_index('id')",
                "frame.set_index('id', drop=False)",
                "frame.set_index('id')[::-1]",
                "frame"
            })
    void loadsNamedRangeIndexOfPandas(String frameExpression) throws Exception {
        Path file = writePandasFrame(frameExpression + ".to_parquet(path, row_group_size=5000)");
        loadPath("id int, copy int", file).getCheckedOutput();
        assertThat(cluster.queryLong("etl-0", "SELECT count(*) FROM target WHERE id = copy"))
                .isEqualTo(300_000);
    }

    @Test
    void refusesPartOfPandasFrameWithoutItsIndex() throws Exception {
        Path file = writePandasFrame("pyarrow.parquet.write_table(pyarrow.table(frame.set_index('id'))[5:7], path)");
        assertRefused(loadPath("id int, copy int", file), "index=True");
        assertThat(loadPath("id int, copy int", file, "--skip-column=id").getCheckedOutput())
                .contains("Loaded 2 rows");
    }

    @Test
    void loadsAllGzipMembersOrNone() throws Exception {
        byte[] firstMember = compressText("a\n1\n2\n");
        byte[] content = Bytes.concat(firstMember, compressText("3\n4\n"));
        assertThat(loadFile("a int", content).getCheckedOutput()).contains("Loaded 4 rows");
        assertRefused(loadFile("a int", Arrays.copyOf(content, firstMember.length + 5)), "truncated");
        content[firstMember.length] = 0;
        assertRefused(loadFile("a int", content), ".gz");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesOptionsToEverySpelling(boolean isParquet) throws Exception {
        List<String> names = List.of("a", "b", "c", "d", "e", "f", "g", "h");
        List<String> values = List.of(
                "01 02 2024",
                "=\"01/02/2024\"",
                "{01/02/2024,NULL}",
                "25.000",
                "1,5 hours",
                "2024-01-15T23:45:00-08:00",
                "00:00:01,5",
                "1 Feb 24");
        loadFile(
                        "a date, b date, c date[], d numeric(8,2), e interval, f timestamp, g interval, h date",
                        encodeRow(isParquet, names, values),
                        "--date-order=dmy",
                        "--decimal-mark=comma",
                        "--time-zone=+02")
                .getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target"))
                .isEqualTo(
                        "2024-02-01|2024-02-01|{2024-02-01,NULL}|25000.00|01:30:00|2024-01-16 09:45:00|00:00:01.5|2024-02-01\n");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | date      | 01.02.2024          | --time-zone=UTC    | --date-order
            true  | numeric   | 25.000              | --time-zone=UTC    | --decimal-mark
            false | date      | 01 02 2024          | --time-zone=UTC    | --date-order
            false | interval  | 1.500 seconds       | --decimal-mark=comma | --decimal-mark
            false | int[]     | {25.000}            | --time-zone=UTC    | 25.000
            false | numeric[] | {1,25.000}          | --time-zone=UTC    | --decimal-mark
            true  | numeric[] | {25.000}            | --time-zone=UTC    | --decimal-mark
            false | timestamp | 2024-01-15 23:45:00 | --time-zone=GMT +2 | east of UTC
            false | timestamp | 2024-01-15 23:45:00 | --time-zone=CET+1  | east of UTC
            false | date      | 010212              | --date-order=dmy   | YYMMDD
            false | interval  | 1,5 hours           | --time-zone=UTC    | --decimal-mark
            false | date      | 2024-01-15 23:45:00 | --time-zone=UTC    | time of day
            false | timestamp | 2024-01-15 23:45:00 | --time-zone=+02:00 | east of UTC
            """)
    void refusesAmbiguousOrLossyValue(boolean isParquet, String type, String value, String option, String cause)
            throws Exception {
        assertRefused(loadFile("a " + type, encodeRow(isParquet, List.of("a"), List.of(value)), option), cause);
    }

    @Test
    void numericZoneIsEastOfUtcForParquetInstants() throws Exception {
        Path file = directory.resolve("instant.parquet");
        cluster.runWharf("export", "--query=SELECT timestamptz '2024-01-01 12:00Z' AS a", file.toString());
        loadFile("a timestamp", Files.readAllBytes(file), "--time-zone=+02").getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target")).isEqualTo("2024-01-01 14:00:00\n");
    }

    @Test
    void decimalWithoutIntegerDigitsHasLeadingZero() throws Exception {
        Path file = directory.resolve("fraction.parquet");
        cluster.runWharf("export", "--query=SELECT (-0.1)::numeric(2,2) AS a", file.toString());
        loadPath("a text", file).getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target")).isEqualTo("-0.10\n");
    }

    @Test
    void skipsMarkerFileAndRefusesDirectoryInAnotherEncoding() throws Exception {
        Path root = Files.createDirectories(directory.resolve("encoded"));
        Path partition = Files.createDirectories(root.resolve("b=M%C3%BCn"));
        Files.writeString(partition.resolve("0.csv"), "a\n1\n");
        Files.writeString(partition.resolve("_tmp_b=x.csv"), "a\n2\n");
        assertThat(loadPath("a int, b text", root).getCheckedOutput()).contains("Loaded 1 rows");
        Files.move(partition, root.resolve("b=M%FCn"));
        assertRefused(loadPath("a int, b text", root), "not valid UTF-8");
    }

    @Test
    void refusesPartitionOfDeltaTable() throws Exception {
        Files.createDirectories(directory.resolve("delta/_delta_log"));
        Path partition = Files.createDirectories(directory.resolve("delta/year=2024/region=east"));
        Files.write(partition.resolve("0.parquet"), encodeRow(true, List.of("a"), List.of("superseded")));
        assertRefused(loadPath("a text", partition), "Delta Lake");
    }

    @Test
    void possibleThousandsInParquetListNeedDecimalMark() throws Exception {
        Path file = directory.resolve("list.parquet");
        cluster.runWharf("export", "--query=SELECT ARRAY['25.000'] AS a, ARRAY[1.125::float8] AS b", file.toString());
        assertRefused(loadPath("a int[], b numeric(8,3)[]", file), "--decimal-mark");
        loadPath("a text[], b numeric(8,3)[]", file).getCheckedOutput();
        loadPath("a int[], b numeric(8,3)[]", file, "--decimal-mark=comma").getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target")).isEqualTo("{25000}|{1.125}\n");
    }

    @Test
    void possibleThousandsInDirectoryNeedDecimalPoint() throws Exception {
        Path partition = Files.createDirectories(directory.resolve("thousands/b=25.000"));
        Files.writeString(partition.resolve("0.csv"), "a\n1\n");
        assertRefused(loadPath("a int, b int", partition), "--decimal-mark point");
        assertRefused(loadPath("a int, b int", partition, "--decimal-mark=comma"), "--decimal-mark point");
        loadPath("a int, b int", partition, "--decimal-mark=point").getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target")).isEqualTo("1|25\n");
    }

    @Test
    void verifiesPageChecksums() throws Exception {
        byte[] content = Resources.toByteArray(Resources.getResource("load/page-checksums.parquet"));
        assertThat(loadFile("a bigint", content).getCheckedOutput()).contains("Loaded 100 rows");
        content[400] ^= 1;
        assertRefused(loadFile("a bigint", content), "checksum");
    }

    @Test
    void exportRunsNoScript() throws Exception {
        loadFile("a int", "a\n1".getBytes(UTF_8)).getCheckedOutput();
        Programs.Result result = cluster.tryWharf(
                "export",
                "--query=COMMIT; DELETE FROM target; COMMIT; SELECT 1",
                directory.resolve("script.parquet").toString());
        assertThat(cluster.queryLong("etl-0", "SELECT count(*) FROM target")).isOne();
        assertThat(result.errors()).contains("one statement");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\uFEFFa,b", "A,B", "b,a"})
    void refusesRepeatedHeader(String header) throws Exception {
        assertRefused(
                loadFile("a text, b text", ("a,b\nx,y\n" + header + "\nz,z\n").getBytes(UTF_8)),
                "line 3 repeats the header");
    }

    @Test
    void readsDaysBeforeAPointInAnInterval() throws Exception {
        loadFile("a interval", "a\n1.02:03:04\n-2.00:00:01.5000000\n".getBytes(UTF_8))
                .getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "TABLE target ORDER BY a"))
                .isEqualTo("-2 days -00:00:01.5\n1 day 02:03:04\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10:00:00+02", "100000+02", "10:00 PM PST", "10:00 Europe/Oslo"})
    void refusesOffsetInTimeColumn(String value) throws Exception {
        assertRefused(
                loadFile(
                        "a time",
                        ("a\n10:00:00+00\n10:00 pm\n10:00Z\n2024-01-02 10:00 AM UTC\n" + value).getBytes(UTF_8)),
                "offset of \"" + value + "\"");
    }

    @Test
    void standardSpellingsKeepTheirMeaning() throws Exception {
        loadFile(
                        "a interval, b timestamptz",
                        encodeRow(false, List.of("a", "b"), List.of("PT1.500S", "Mon Jan 15 2024 10:00:00 GMT+0200")),
                        "--decimal-mark=comma")
                .getCheckedOutput();
        assertThat(cluster.runPsql("etl-0", "SELECT a, b AT TIME ZONE 'UTC' FROM target"))
                .isEqualTo("00:00:01.5|2024-01-15 08:00:00\n");
    }

    private static Path writePandasFrame(String writeStatement) {
        Path file = directory.resolve("frame.parquet");
        String script = """
                import sys, pandas, pyarrow.parquet
                path, ids = sys.argv[1], range(-1000, 899000, 3)
                frame = pandas.DataFrame({"id": ids, "copy": ids})
                frame.attrs["missing_value"] = float("nan")
                """ + writeStatement;
        Programs.runProgram(
                        List.of(Programs.getToolProgram("WHARF_PYTHON_BIN", "python"), "-", file.toString()),
                        Map.of(),
                        script)
                .getCheckedOutput();
        return file;
    }

    private static void assertRefused(Programs.Result result, String expectedCause) throws Exception {
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains(expectedCause);
        assertThat(cluster.queryLong("etl-0", "SELECT count(*) FROM target")).isZero();
    }

    private static Programs.Result loadFile(String columns, byte[] content, String... options) throws Exception {
        return loadPath(columns, Files.write(directory.resolve("input"), content), options);
    }

    private static Programs.Result loadPath(String columns, Path file, String... options) throws Exception {
        cluster.executeSql("etl-0", "DROP TABLE IF EXISTS target; CREATE TABLE target (" + columns + ")");

        return cluster.tryWharf(Stream.concat(Stream.of("load", "--table=target", file.toString()), Stream.of(options))
                .toArray(String[]::new));
    }

    private static byte[] encodeRow(boolean isParquet, List<String> names, List<String> values) throws IOException {
        if (!isParquet) {
            List<String> fields = values.stream()
                    .map(value -> '"' + value.replace("\"", "\"\"") + '"')
                    .toList();
            return (String.join(";", names) + "\n" + String.join(";", fields)).getBytes(UTF_8);
        }
        List<SqlType> types = Collections.nCopies(names.size(), SqlType.TEXT);
        ParquetWriter writer = new ParquetWriter(names, types, List.of(RowBatch.of(types, List.of(values))));
        Path file = Files.createTempDirectory(directory, "parquet").resolve("strings");
        writer.writeFile(file, List.of(writer.encodeRowGroup(0)));
        return Files.readAllBytes(file);
    }

    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
