package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.server.node.ComputeNode;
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
        try (DuckDbInstance duckDb = ComputeNode.openFileCodec(directory);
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
        try (DuckDbInstance duckDb = ComputeNode.openFileCodec(directory);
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
        Path file =
                Files.writeString(directory.resolve("totals.csv"), "wide,wide_list,total\n1e30,{1e30},1\n1,{1},1e30\n");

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
}
