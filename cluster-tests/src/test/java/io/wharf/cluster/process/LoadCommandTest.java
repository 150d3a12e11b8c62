package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.table.parquet.ParquetWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadCommandTest {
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
    void loadsCsvAndParquetTogether() throws Exception {
        cluster.executeSql(
                "etl-0",
                "CREATE TABLE orders (id int PRIMARY KEY, \"Due Date\" date, cost numeric(8,2), photo bytea, note text DEFAULT 'none')");
        Path csvFile = Files.writeString(
                directory.resolve("orders.csv"), "\uFEFFID;due date;Cost\r\n1;31.01.2024;1.234,5\r\n;;\r\n2;;\r\n\r\n");
        Path parquetFile = directory.resolve("orders [1].parquet");
        List<SqlType> types = List.of(SqlType.BIGINT, SqlType.TEXT, SqlType.DATE, SqlType.BYTEA, SqlType.TEXT);
        RowBatch rows = RowBatch.of(types, List.of(List.of(3L, "skipped", 1L, new byte[] {0, 'a'}, "a\tb")));
        ParquetWriter writer =
                new ParquetWriter(List.of("id", "source", "due_date", "photo", "note"), types, List.of(rows));
        writer.writeFile(parquetFile, List.of(writer.encodeRowGroup(0)));

        assertThat(cluster.runWharf(
                        "load",
                        "--table=orders",
                        "--skip-column=source",
                        "--date-order=dmy",
                        "--decimal-mark=comma",
                        csvFile.toString(),
                        parquetFile.toString()))
                .contains("Loaded 3 rows");
        assertThat(cluster.runPsql("etl-0", "SELECT * FROM orders ORDER BY id"))
                .isEqualTo("1|2024-01-31|1234.50||none\n2||||none\n3|1970-01-02||\\x0061|a\tb\n");
    }

    @Test
    void errorNamesTheFileLineAndColumnAndLoadsNothing() throws Exception {
        cluster.executeSql("etl-0", "CREATE TABLE stock (amount int, note text)");
        Path goodFile = Files.writeString(directory.resolve("good.csv"), "amount\n1\n");
        Path badFile = Files.writeString(
                directory.resolve("bad.csv"), "Stock report\namount,note\n1,\"two\nlines\"\n\nmany,x\n");

        Programs.Result result = cluster.tryWharf("load", "--table=stock", goodFile.toString(), badFile.toString());

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors())
                .contains("bad.csv: line 6, column amount: invalid input syntax for type integer: \"many\"");
        assertThat(cluster.queryLong("etl-0", "SELECT count(*) FROM stock")).isZero();
    }

    @Test
    void convertsNestedAndWholeFloatingPointParquetValues() throws Exception {
        cluster.executeSql(
                "etl-0",
                "CREATE TABLE events (amount int, tags text[], photos bytea[], attributes jsonb, counts jsonb)");
        Path file = directory.resolve("events.parquet");
        try (DuckDbInstance duckDb = openDuckDb();
                DuckDbConnection connection = duckDb.connect()) {
            connection.execute("""
        COPY (FROM (VALUES (30::DOUBLE, ['a,"b', NULL, 'NULL'], ['\\x00a'::BLOB], {'k': 'x y'}, MAP {'m': [1]}),
                           (NULL, [], NULL, NULL, NULL)) t(amount, tags, photos, attributes, counts)) TO %s
        """.formatted(DuckDbTypes.quoteString(file.toString())));
        }

        cluster.runWharf("load", "--table=events", file.toString());

        assertThat(cluster.runPsql("etl-0", "SELECT * FROM events ORDER BY amount"))
                .isEqualTo("""
        30|{"a,\\"b",NULL,"NULL"}|{"\\\\x0061"}|{"k": "x y"}|{"m": [1]}
        |{}|||
        """);
    }

    @Test
    void loadsPartitionedDirectory() throws Exception {
        cluster.executeSql("etl-0", "CREATE TABLE sales (id int, region text, year int)");
        Path dataset = directory.resolve("sales.parquet");
        try (DuckDbInstance duckDb = openDuckDb();
                DuckDbConnection connection = duckDb.connect()) {
            connection.execute("COPY (FROM (VALUES (1, 'a/b c+d', 2024), (2, NULL, 2025)) t(id, region, year)) TO "
                    + DuckDbTypes.quoteString(dataset.toString())
                    + " (FORMAT parquet, PARTITION_BY (region, year), FILE_EXTENSION 'pq')");
        }
        Files.createFile(dataset.resolve("_SUCCESS"));
        Path csvFile = Files.writeString(
                Files.createDirectories(dataset.resolve("region=5%+x/year=2026"))
                        .resolve("part.csv"),
                "id,year\n3,2026\n");

        cluster.runWharf("load", "--table=sales", dataset.toString(), csvFile.toString());

        Files.writeString(csvFile, "id,year\n3,1999\n");
        assertThat(cluster.tryWharf("load", "--table=sales", dataset.toString()).errors())
                .contains("line 2, column year", "contradicts the directory year=2026");
        Files.createDirectory(dataset.resolve("_delta_log"));
        assertThat(cluster.tryWharf("load", "--table=sales", dataset.toString()).errors())
                .contains("Delta Lake");
        assertThat(cluster.runPsql("etl-0", "SELECT * FROM sales ORDER BY id"))
                .isEqualTo("1|a/b c+d|2024\n2||2025\n3|5%+x|2026\n3|5%+x|2026\n");
    }

    @Test
    void numericOverflowNamesItsColumn() throws Exception {
        cluster.executeSql(
                "etl-0", "CREATE TABLE totals (wide numeric(38,0), wide_list numeric(38,0)[], total numeric)");
        Path file = Files.writeString(
                directory.resolve("totals.csv"), "wide,wide_list,total\n1e30,{1e30},1\n1,{1},1e1000\n");

        assertThat(cluster.tryWharf("load", "--table=totals", file.toString()).errors())
                .contains("line 3, column total", "out of range");
    }

    @Test
    void loadsGzippedCsvUnlessItIsTruncated() throws Exception {
        cluster.executeSql("etl-0", "CREATE TABLE readings (amounts int[])");
        Path file = directory.resolve("readings.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
            output.write(("amounts\n" + "\"{1,2}\"\n".repeat(20_000)).getBytes(StandardCharsets.UTF_8));
        }
        byte[] content = Files.readAllBytes(file);
        Path truncatedFile =
                Files.write(directory.resolve("truncated.csv.gz"), Arrays.copyOf(content, content.length - 12));

        cluster.runWharf("load", "--table=readings", file.toString());

        assertThat(cluster.tryWharf("load", "--table=readings", truncatedFile.toString())
                        .errors())
                .contains("truncated.csv.gz", "Unexpected end", "Nothing was loaded");
        assertThat(cluster.queryLong("etl-0", "SELECT sum(amounts[2]) FROM readings"))
                .isEqualTo(40_000);
    }

    @Test
    void timeZoneComesFromTheOptionAndNotFromTheMachine() throws Exception {
        cluster.executeSql("etl-0", "CREATE TABLE visits (visit_time timestamptz)");
        Path file = Files.writeString(directory.resolve("visits.csv"), "visit_time\n2024-01-01 12:00\n");
        ProcessBuilder load = Programs.prepareWharf(
                List.of("load", "--dir=" + cluster.getDirectory(), "--table=visits", file.toString()));
        load.environment().put("TZ", "America/New_York");

        Programs.Result result = Programs.runProgram(load.command(), load.environment(), "");
        cluster.runWharf("load", "--table=visits", "--time-zone=Asia/Tokyo", file.toString());

        assertThat(result.exitCode()).isZero();
        assertThat(cluster.runPsql("etl-0", "SELECT (visit_time AT TIME ZONE 'UTC')::time FROM visits ORDER BY 1"))
                .isEqualTo("03:00:00\n12:00:00\n");
    }

    @Test
    void exportedFileHasExactTypesAndLoadsBack() throws Exception {
        String columns = """
        (id int, "Small ""n"" " smallint, big bigint, flag bool, ratio real, score float8, cost numeric(8,2),
         wide numeric(38,10), free numeric, day date, clock time, local_time timestamp, instant timestamptz,
         duration interval, key uuid, photo bytea, raw json, document jsonb, note text, code char(3),
         tags text[], instants timestamptz[], amounts numeric[], documents jsonb[], photos bytea[], durations interval[])
        """;
        cluster.executeSql("etl-0", "CREATE TABLE exported " + columns);
        cluster.executeSql("etl-0", "CREATE TABLE imported " + columns);
        cluster.runPsql("etl-0", """
        INSERT INTO exported VALUES (1, -32768, 9223372036854775807, true, 0.1, 0.30000000000000004, -1.5,
          1234567890123456789012345678.0123456789, 123456789012345678.125, '0044-03-15 BC', '23:59:59.999999',
          '2024-03-10 02:30:00.000001', '1500-01-01 00:00:00.000001+02', '1 mon -2 days 0.000001 sec',
          'f0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '\\x00ff5c', '{"b": 1,  "b": 2}', '{"a": 1.10}', '', 'a',
          '{"a,b",NULL,"NULL",""}', '{"2024-11-03 05:30+00",NULL}', '{0.001,NULL,100.125}', ARRAY['{"a": null}'::jsonb],
          ARRAY['\\x00'::bytea], '{"1 day"}');
        INSERT INTO exported (id, ratio, score, tags) VALUES (2, 'NaN', '-Infinity', '{}');
        INSERT INTO exported (id) SELECT generate_series(3, 10000)
        """);
        Path file = Files.createDirectory(directory.resolve("output [1]")).resolve("export's [1].parquet");
        ProcessBuilder export = Programs.prepareWharf(List.of(
                "export",
                "--dir=" + cluster.getDirectory(),
                "--query=SELECT * FROM exported WHERE '{\"a\": 1}'::jsonb ? 'a';",
                "--time-zone=Asia/Tokyo",
                file.toString()));
        export.environment().put("TZ", "America/New_York");

        Programs.Result result = Programs.runProgram(export.command(), export.environment(), "");

        assertThat(result.exitCode()).as(result.errors()).isZero();
        cluster.runWharf("load", "--table=imported", file.toString());
        assertThat(cluster.runPsql("etl-0", "SELECT * FROM imported ORDER BY id")
                        .lines())
                .containsExactlyElementsOf(cluster.runPsql("etl-0", "SELECT * FROM exported ORDER BY id")
                        .lines()
                        .toList());
        Path renamedFile = Files.move(file, directory.resolve("exported.parquet"));
        try (DuckDbInstance duckDb = openDuckDb();
                DuckDbConnection connection = duckDb.connect()) {
            String sql = "SELECT string_agg(column_type, ', ') FROM (DESCRIBE FROM read_parquet(%s))"
                    .formatted(DuckDbTypes.quoteString(renamedFile.toString()));
            assertThat(connection
                            .query(sql, List.of(SqlType.TEXT))
                            .readAllBatches()
                            .getFirst()
                            .getRow(0))
                    .containsExactly(
                            "INTEGER, SMALLINT, BIGINT, BOOLEAN, FLOAT, DOUBLE, DECIMAL(8,2), DECIMAL(38,10), "
                                    + "DECIMAL(38,3), DATE, TIME, TIMESTAMP, TIMESTAMP WITH TIME ZONE, VARCHAR, UUID, BLOB, JSON, JSON, "
                                    + "VARCHAR, VARCHAR, VARCHAR[], TIMESTAMP WITH TIME ZONE[], DECIMAL(38,3)[], JSON[], BLOB[], VARCHAR[]");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
        SELECT CASE WHEN n = 9000 THEN 'infinity'::date END AS day FROM generate_series(1, 9000) n | column "day": row 9000 has the value infinity
        SELECT ARRAY['24:00'::time] AS clocks | column "clocks": row 1 has the value 24:00:00
        SELECT unnest('{1e30,1e-10}'::numeric[]) AS amount | column "amount": its values need 31 integer digits and 10 fractional
        SELECT 1 AS id, 2 AS "ID" | column "ID": the name is not unique
        SELECT 1 / 0 | SQLSTATE 22012
        CREATE TABLE unexpected (id int) | SQLSTATE 25006
        """)
    void failedExportNamesTheCauseAndKeepsThePreviousFile(
            String query, String expectedError, @TempDir Path outputDirectory) throws Exception {
        Path file = Files.writeString(outputDirectory.resolve("result.parquet"), "previous");

        Programs.Result result = cluster.tryWharf("export", "--overwrite", "--query=" + query, file.toString());

        assertThat(result.errors()).contains(expectedError);
        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(file).hasContent("previous");
        assertThat(outputDirectory.toFile().list()).containsExactly("result.parquet");
    }

    @Test
    void exportReplacesAFileOnlyWithOverwrite() throws Exception {
        Path file = Files.writeString(directory.resolve("existing.parquet"), "previous");
        String query = "--query=SELECT 1::numeric AS amount WHERE false";

        assertThat(cluster.tryWharf("export", query, file.toString()).errors()).contains("--overwrite");
        assertThat(file).hasContent("previous");
        assertThat(cluster.runWharf("export", query, "--overwrite", file.toString()))
                .contains("Exported 0 rows");
        assertThat(file).content(StandardCharsets.ISO_8859_1).startsWith("PAR1").contains("amount");
    }

    private static DuckDbInstance openDuckDb() {
        return DuckDbInstance.open(
                new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
    }
}
