package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static io.wharf.cluster.harness.TestCluster.queryLong;
import static io.wharf.cluster.harness.TestCluster.queryRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.PrivateFiles;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.store.s3.MinioServer;
import io.wharf.store.s3.S3Config;
import io.wharf.store.s3.S3ObjectStore;
import io.wharf.store.s3.S3ServiceProxy;
import io.wharf.store.s3.S3ServiceProxy.Treatment;
import io.wharf.table.parquet.ParquetWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual and malformed files for COPY and {@code wharf load}, and exports to a MinIO whose requests fail. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FileTransferTest {
    private static final String NODE = "ingest-0";
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final byte[] JSON_LINE = "{\"value\": 1}\n".getBytes(UTF_8);

    @TempDir
    private static Path directory;

    private static MinioServer minio;
    private static S3ServiceProxy proxy;
    private static S3ObjectStore bucket;
    private static TestCluster cluster;

    private final String prefix = UUID.randomUUID() + "/";
    private final String url = "'s3://wharf/files/" + prefix + "'";
    private Connection connection;

    @BeforeAll
    static void startCluster() throws Exception {
        minio = new MinioServer(Files.createDirectory(directory.resolve("minio")));
        S3Config config = minio.getConfig();
        proxy = new S3ServiceProxy(config.endpoint(), 0);
        bucket = S3ObjectStore.createUnprobed(
                new S3Config(
                        config.bucket(),
                        "files/",
                        config.region(),
                        config.endpoint(),
                        config.accessKeyId(),
                        config.secretAccessKey()),
                "");
        Path secretFile = directory.resolve("secret");
        PrivateFiles.writeFile(secretFile, config.secretAccessKey());
        cluster = TestCluster.startConfigured(
                Files.createDirectory(directory.resolve("warehouse")),
                "[locations.files]\nurl = 's3://wharf/files'\nwrite_roles = []\nregion = '%s'\nendpoint = '%s'\naccess_key_id = '%s'\nsecret_access_key_file = '%s'\n"
                        .formatted(
                                config.region(),
                                proxy.redirectConfig(config).endpoint(),
                                config.accessKeyId(),
                                secretFile),
                "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (MinioServer _ = minio;
                S3ServiceProxy _ = proxy;
                S3ObjectStore _ = bucket) {
            cluster.close();
        }
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = cluster.openConnection(NODE);
        executeSql(connection, "DROP TABLE IF EXISTS target, target_rejected_rows");
    }

    @AfterEach
    void closeConnection() throws SQLException {
        proxy.setPolicy(_ -> Treatment.FORWARD);
        connection.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.234,50", "k.A.", ".", "1.2.2024"})
    void rejectedValueProvesNoDecimalPoint(String field) throws Exception {
        prepareLoad("id int, value numeric(12,2)", ("id;value\n1;25.000\n2;" + field).getBytes(UTF_8));
        assertError("COPY target FROM " + url + " (ON_ERROR ignore)", "22P04", "DECIMAL_MARK");
    }

    @Test
    void dateOrderAppliesToTheBoundsOfRanges() throws Exception {
        prepareLoad("stay daterange, shift tsrange", """
                stay;shift
                [01/02/2024,03/04/2024);"(""01/02/2024 10:00"",)"
                empty;[2024-02-01 10:00,infinity]""".getBytes(UTF_8));
        assertError("COPY target FROM " + url, "22P04", "DATE_ORDER");
        executeSql(connection, "COPY target FROM " + url + " (DATE_ORDER dmy)");
        assertThat(queryRows(connection, "TABLE target"))
                .containsExactlyInAnyOrder(
                        "[2024-02-01,2024-04-03)|(\"2024-02-01 10:00:00\",)",
                        "empty|[\"2024-02-01 10:00:00\",infinity]");
    }

    @Test
    void loadsCompressedAndEmptyParts() throws Exception {
        HexFormat hex = HexFormat.of();
        prepareLoad(
                "value int",
                Bytes.concat(hex.parseHex("502a4d180400000000000000"), Zstd.compress(JSON_LINE)),
                hex.parseHex("425a683917724538509000000000"),
                new byte[0],
                compressGzip(new byte[0]),
                compressGzip(encodeParquet(SqlType.INTEGER, List.of(2L))),
                Zstd.compress(encodeParquet(SqlType.INTEGER, List.of(3L))));
        assertBothLoadersStore("FORMAT auto", List.of(), "1", "2", "3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"utf-16", "windows-1252"})
    void encodingAppliesToJsonLines(String encoding) throws Exception {
        String line = "{\"value\": \"Köln\"}\r\n";
        prepareLoad("value text", line.getBytes(Charset.forName(encoding)), ("\uFEFF" + line).getBytes(UTF_8));
        assertBothLoadersStore("ENCODING '" + encoding + "'", List.of("--encoding=" + encoding), "Köln", "Köln");
    }

    @Test
    void encodingOfOtherFilesLeavesUtf8JsonLinesUnchanged() throws Exception {
        String asciiValue = "a".repeat(10_000);
        String lines = "{\"value\": \"" + asciiValue + "\"}\n{\"value\": \"Müller\"}\n";
        prepareLoad("value text", lines.getBytes(Charset.forName("windows-1252")), lines.getBytes(UTF_8));
        assertBothLoadersStore(
                "ENCODING 'windows-1252'",
                List.of("--encoding=windows-1252"),
                asciiValue,
                "Müller",
                asciiValue,
                "Müller");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FORMAT csv, HEADER", "FORMAT auto", "FORMAT json"})
    void loadsALargeTextWithManyCommas(String options) throws Exception {
        prepareLoad("value text, tags int[]", formatLargeRow(options, "1,".repeat(9_000_000), "{1}"));
        executeSql(connection, "COPY target FROM %s (%s)".formatted(url, options));
        assertThat(queryLong(connection, "SELECT length(value) + tags[1] FROM target"))
                .isEqualTo(18_000_001);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            FORMAT csv, HEADER | int[] | {%s1}
            FORMAT csv, HEADER | jsonb | [%s1]
            FORMAT auto        | text[] | {%s1}
            FORMAT json        | text[] | {%s1}
            """)
    void refusesAValueWithMillionsOfElements(String options, String type, String template) throws Exception {
        prepareLoad(
                "value text, tags " + type, formatLargeRow(options, "a", template.formatted("1,".repeat(9_000_000))));
        assertError("COPY target FROM %s (%s, ON_ERROR ignore)".formatted(url, options), "54000", "and elements");
    }

    private static byte[] formatLargeRow(String options, String value, String tags) {
        String template =
                options.contains("json") ? "{\"value\":\"%s\",\"tags\":\"%s\"}\n" : "value,tags\n\"%s\",\"%s\"\n";
        return Zstd.compress(template.formatted(value, tags).getBytes(UTF_8));
    }

    @Test
    void parquetPageThatExceedsTheMemoryIsNoDataError() throws Exception {
        Path file = directory.resolve("large-page.parquet");
        Programs.runProgram(
                        List.of(Programs.getToolProgram("WHARF_PYTHON_BIN", "python"), "-", file.toString()),
                        Map.of(),
                        """
                        import sys, pyarrow, pyarrow.parquet
                        values = pyarrow.repeat("x" * 1_000_000, 600)
                        pyarrow.parquet.write_table(pyarrow.table({"value": values}), sys.argv[1], compression="zstd",
                            use_dictionary=False, write_statistics=False, data_page_size=1 << 30)
                        """)
                .getCheckedOutput();
        prepareLoad("value text", Files.readAllBytes(file));
        assertError("COPY target FROM " + url, "53200", "failed to allocate");
    }

    @ParameterizedTest
    @CsvSource({"json,fffe7b0022006100,ENCODING", "json,04224d186440,LZ4", "csv,fd377a585a00,xz"})
    void fileOfAnotherFormatIsNoRejectedRow(String format, String hexContent, String expectedCause) throws Exception {
        prepareLoad("value int", HexFormat.of().parseHex(hexContent));
        assertError("COPY target FROM %s (FORMAT %s, ON_ERROR ignore)".formatted(url, format), "22P04", expectedCause);
    }

    @Test
    void commandsTakeAnEnumArrayAsAList() throws Exception {
        executeSql(connection, "CREATE TYPE mood AS ENUM ('calm', 'busy')");
        prepareLoad("value mood[]", "{\"value\": [\"calm\", \"busy\"]}".getBytes(UTF_8));
        assertBothLoadersStore("FORMAT json", List.of(), "{calm,busy}");
        String file = directory.resolve("moods.parquet").toString();
        cluster.tryWharf("export", "--query=TABLE target", file).getCheckedOutput();
        executeSql(connection, "DROP TABLE target; CREATE TABLE target (value jsonb)");
        cluster.tryWharf("load", "--table=target", file).getCheckedOutput();
        assertThat(queryRows(connection, "TABLE target")).containsExactly("[\"calm\", \"busy\"]");
    }

    @Test
    void partitionGetsTheDefaultsOfItsTable() throws Exception {
        executeSql(connection, """
                CREATE TABLE events (value int, number serial, note text DEFAULT 'none') PARTITION BY LIST (value);
                CREATE TABLE other_events PARTITION OF events DEFAULT""");
        Path file = Files.write(directory.resolve("events.json"), JSON_LINE);
        cluster.tryWharf("load", "--table=other_events", file.toString()).getCheckedOutput();
        assertThat(queryRows(connection, "TABLE events")).containsExactly("1|1|none");
    }

    @Test
    void rejectsParquetRowsWithNulOrNan() throws Exception {
        prepareLoad(
                "value numeric(4,1)",
                encodeParquet(SqlType.TEXT, List.of("1.5", "a\0")),
                encodeParquet(SqlType.DOUBLE, List.of(Double.NaN, 2.5)));
        executeSql(connection, "COPY target FROM " + url + " (ON_ERROR ignore)");
        assertThat(queryRows(connection, "TABLE target")).containsExactlyInAnyOrder("1.5", "2.5");
        assertThat(queryRows(connection, "SELECT line_number, row_text FROM target_rejected_rows ORDER BY url"))
                .containsExactly("2|{\"value\":\"a\uFFFD\"}", "1|{\"value\":\"nan\"}");
    }

    @Test
    void decimalPointCheckCoversAllRowGroups() throws Exception {
        executeSql(connection, """
                CREATE TABLE target (value numeric(8,3), padding text);
                COPY (SELECT CASE WHEN n = 1 THEN '2.5' ELSE '25.000' END AS value, md5(n::text) AS padding FROM generate_series(1, 400000) n)
                    TO 's3://wharf/files/divided.parquet' (COMPRESSION none);
                COPY target FROM 's3://wharf/files/divided.parquet'""");
        assertThat(queryLong(connection, "SELECT count(*) FROM target WHERE value = 25"))
                .isEqualTo(399_999);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PUT .*part-", "PUT .*_INCOMPLETE", "GET ", "PUT .*_SUCCESS", "DELETE .*_INCOMPLETE"})
    void timeoutEndsAnExportAndDeletesItsObjects(String requestPattern) throws Exception {
        CompletableFuture<Boolean> statementEnd = new CompletableFuture<>();
        AtomicBoolean hasMarker = new AtomicBoolean();
        proxy.setPolicy(request -> {
            hasMarker.compareAndSet(false, request.startsWith("PUT"));
            if (hasMarker.get() && request.matches("(?s)" + requestPattern + ".*")) {
                var _ = statementEnd.join();
            }
            return Treatment.FORWARD;
        });
        executeSql(connection, "SET statement_timeout = 500");
        // Without a timeout of the statement, the export must not wait forever.
        var _ = statementEnd.completeOnTimeout(false, 20, TimeUnit.SECONDS);
        try {
            assertError("COPY (SELECT 1) TO " + url + " (FORMAT csv)", "57014", "statement timeout");
        } finally {
            statementEnd.complete(true);
        }
        awaitEmptyPrefix();
    }

    @Test
    void exportWithoutItsSuccessMarkerDeletesItsObjects() {
        proxy.setPolicy(request -> request.matches("(?s)PUT .*_SUCCESS.*") ? Treatment.THROTTLE : Treatment.FORWARD);
        assertError("COPY (SELECT 1) TO " + url + " (FORMAT csv)", "58030", "_SUCCESS");
        awaitEmptyPrefix();
    }

    @Test
    void crashOfTheParquetDecoderFailsOnlyItsStatement() throws Exception {
        prepareLoad("value int", encodeParquet(SqlType.INTEGER, List.of(1L)));
        executeSql(connection, "COPY target FROM " + url);
        assertThat(listParquetWorkers()).isNotEmpty();
        executeSql(
                connection, "COPY (SELECT generate_series(1, 1000000) AS value) TO 's3://wharf/files/crash.parquet'");
        executeSql(connection, "TRUNCATE target; ALTER TABLE target ADD CHECK (md5(repeat(value::text, 200)) <> '')");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> load = threads.submit(
                    () -> assertError("COPY target FROM 's3://wharf/files/crash.parquet'", "58000", "Parquet worker"));
            await().atMost(TIMEOUT).until(() -> {
                listParquetWorkers().forEach(ProcessHandle::destroyForcibly);
                return load.isDone();
            });
            load.get();
        }
        await().atMost(TIMEOUT).until(() -> listParquetWorkers().isEmpty());
        executeSql(connection, "COPY target FROM " + url);
        assertThat(queryRows(connection, "TABLE target")).containsExactly("1");
    }

    @Test
    void damagedParquetFileLoadsOrGetsADataError() throws Exception {
        byte[] content = encodeParquet(SqlType.TEXT, List.of("a", "bc", "a", "def"));
        prepareLoad("value text");
        Random random = new Random(1);
        for (int round = 0; round < 60; round++) {
            byte[] damaged = content.clone();
            random.ints(2, 5, damaged.length).forEach(index -> damaged[index] = (byte) random.nextInt());
            bucket.putObject(prefix + "part", ByteString.copyFrom(damaged));
            try {
                executeSql(connection, "COPY target FROM " + url);
            } catch (SQLException error) {
                assertThat(error.getSQLState()).as(error.getMessage()).startsWith("22");
                assertThat(error.getMessage()).doesNotContain(directory.toString());
            }
        }
    }

    @ParameterizedTest
    @Order(Integer.MAX_VALUE)
    @CsvSource({"6000,00", "0,80a8d6b907"})
    void malformedFooterIsADataError(int nestingDepth, String hexRowGroupCount) throws Exception {
        HexFormat hex = HexFormat.of();
        int elementCount = nestingDepth + 2;
        byte[] footer = hex.parseHex("150219fc%02x%02x".formatted((elementCount & 127) | 128, elementCount >> 7)
                + "4804726f6f74150200" + "350018026964150200".repeat(nestingDepth) + "150225001802696400"
                + "160019fc" + hexRowGroupCount + "00");
        byte[] magic = "PAR1".getBytes(ISO_8859_1);
        byte[] length = ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(footer.length)
                .array();
        prepareLoad("id jsonb", Bytes.concat(magic, footer, length, magic));
        assertError("COPY target FROM " + url, "22P04", "footer");
        assertThat(runLoadCommand(List.of()).errors()).contains("footer");

        // A file of this size is divided into ranges.
        bucket.putObject(
                "large.parquet", ByteString.copyFrom(Bytes.concat(magic, new byte[9 << 20], footer, length, magic)));
        assertError("COPY target FROM 's3://wharf/files/large.parquet'", "22P04", "footer");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void refusesGzipHeaderWithoutAnEnd() throws Exception {
        byte[] fileName = new byte[20 << 20];
        Arrays.fill(fileName, (byte) 'a');
        prepareLoad("value int", Bytes.concat(HexFormat.of().parseHex("1f8b0808000000000003"), fileName));
        assertError("COPY target FROM " + url, "22P04", "gzip header");
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void lineWithMillionsOfFieldsDoesNotExhaustTheHeap() throws Exception {
        prepareLoad("value text", Zstd.compress(("value\n" + "a,".repeat(30_000_000)).getBytes(UTF_8)));
        SQLException error =
                catchThrowableOfType(SQLException.class, () -> executeSql(connection, "COPY target FROM " + url));
        assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo("54000");
    }

    private static List<ProcessHandle> listParquetWorkers() throws IOException {
        return ProcessHandle.of(cluster.readNodeStatus(NODE).get("pid").asLong()).stream()
                .flatMap(ProcessHandle::children)
                .filter(child -> child.info().commandLine().orElse("").contains("ParquetWorker"))
                .toList();
    }

    private void awaitEmptyPrefix() {
        await().atMost(TIMEOUT).until(() -> bucket.listAllObjects(prefix).isEmpty());
    }

    /** Creates the table {@code target}, and writes {@code contents} to the bucket and to a local directory. */
    private void prepareLoad(String columns, byte[]... contents) throws IOException, SQLException {
        executeSql(connection, "CREATE TABLE target (" + columns + ")");
        Files.createDirectory(directory.resolve(prefix));
        for (int index = 0; index < contents.length; index++) {
            bucket.putObject(prefix + "part-" + index, ByteString.copyFrom(contents[index]));
            Files.write(directory.resolve(prefix + "part-" + index), contents[index]);
        }
    }

    private Programs.Result runLoadCommand(List<String> options) throws Exception {
        return cluster.tryWharf(
                Stream.concat(Stream.of("load", "--table=target", directory + "/" + prefix), options.stream())
                        .toArray(String[]::new));
    }

    private void assertBothLoadersStore(String copyOptions, List<String> commandOptions, String... expectedRows)
            throws Exception {
        executeSql(connection, "COPY target FROM " + url + " (" + copyOptions + ")");
        assertThat(queryRows(connection, "TABLE target")).containsExactlyInAnyOrder(expectedRows);
        executeSql(connection, "TRUNCATE target");
        runLoadCommand(commandOptions).getCheckedOutput();
        assertThat(queryRows(connection, "TABLE target")).containsExactlyInAnyOrder(expectedRows);
    }

    private void assertError(String sql, String expectedState, String expectedText) {
        assertThatThrownBy(() -> executeSql(connection, sql))
                .hasMessageContaining(expectedText)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        error -> assertThat(error.getSQLState())
                                .as(error.getMessage())
                                .isEqualTo(expectedState));
    }

    private static byte[] encodeParquet(SqlType type, List<?> values) throws IOException {
        ParquetWriter writer = new ParquetWriter(
                List.of("value"),
                List.of(type),
                List.of(RowBatch.of(List.of(type), values.stream().map(List::of).toList())));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        var _ = writer.writeFile(bytes, List.of(writer.encodeRowGroup(0)));
        return bytes.toByteArray();
    }

    private static byte[] compressGzip(byte[] content) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(content);
        }
        return bytes.toByteArray();
    }
}
