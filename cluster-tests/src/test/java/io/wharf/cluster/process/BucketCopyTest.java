package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static io.wharf.cluster.harness.TestCluster.queryLong;
import static io.wharf.cluster.harness.TestCluster.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.PrivateFiles;
import io.wharf.store.ObjectStore;
import io.wharf.store.s3.MinioServer;
import io.wharf.store.s3.S3Config;
import io.wharf.store.s3.S3ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** COPY from and to a real MinIO, on a group of two nodes. */
class BucketCopyTest {
    private static final String COORDINATOR = "etl-0";
    private static final String WORKER = "etl-1";
    private static final String PARTS_METRIC = "wharf_scan_parts_total";
    private static final int LARGE_ROW_COUNT = 800_000;
    private static final long LARGE_SUM = (long) LARGE_ROW_COUNT * (LARGE_ROW_COUNT + 1) / 2;
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    private static Path directory;

    private static MinioServer minio;
    private static S3ObjectStore files;
    private static TestCluster cluster;
    private Connection connection;

    @BeforeAll
    static void startCluster() throws Exception {
        minio = new MinioServer(Files.createDirectory(directory.resolve("minio")));
        S3Config config = minio.getConfig();
        files = S3ObjectStore.createUnprobed(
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
        String server = "region = '%s'\nendpoint = '%s'\naccess_key_id = '%s'\nsecret_access_key_file = '%s'\n"
                .formatted(config.region(), config.endpoint(), config.accessKeyId(), secretFile);
        cluster = TestCluster.startConfigured(
                Files.createDirectory(directory.resolve("warehouse")),
                "[locations.files]\nurl = 's3://wharf/files'\nread_roles = ['loaders', 'trusted_loaders']\nwrite_roles = []\n"
                        + server + "[locations.archive]\nurl = 's3://wharf/archive/'\n" + server,
                "ingest",
                "etl",
                "etl");
        cluster.executeSql(
                COORDINATOR,
                "COPY (SELECT n::bigint AS id, md5(n::text) AS name FROM generate_series(1, %d) n ORDER BY n) TO 's3://wharf/files/large.parquet'"
                        .formatted(LARGE_ROW_COUNT));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        try (MinioServer _ = minio;
                S3ObjectStore _ = files) {
            cluster.close();
        }
    }

    @BeforeEach
    void openConnection() throws SQLException {
        connection = cluster.openConnection(COORDINATOR);
    }

    @AfterEach
    void closeConnection() throws SQLException {
        connection.close();
    }

    @Test
    void exportKeepsAFileThatWasCreatedAfterItsStart() throws Exception {
        ByteString content = ByteString.copyFromUtf8("first");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> export = threads.submit(() -> {
                cluster.executeSql(
                        COORDINATOR,
                        "COPY (SELECT md5(n::text) FROM generate_series(1, 2000000) n) TO 's3://wharf/files/overlap.csv.gz'");
                return null;
            });
            String progressQuery =
                    "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'COPY%' AND changed_rows > 0";
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> export.isDone() || queryLong(connection, progressQuery) > 0);

            if (files.putObjectIfAbsent("overlap.csv.gz", content).isPresent()) {
                assertThatThrownBy(export::get).hasMessageContaining("already exists");
                assertThat(files.getObject("overlap.csv.gz").orElseThrow().content())
                        .isEqualTo(content);
            } else {
                export.get();
            }
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "a/|FORMAT parquet|FORMAT parquet",
                "b/|COMPRESSION zstd|FORMAT auto",
                "c/|FORMAT csv, HEADER, COMPRESSION gzip|FORMAT csv, HEADER MATCH",
                "d.csv.zst|HEADER|FORMAT auto",
                "e/|FORMAT json|FORMAT json",
                "f.jsonl.gz|COMPRESSION gzip|FORMAT auto",
                "g/|FORMAT text|FORMAT text"
            })
    void exportedValuesLoadUnchanged(String key, String exportOptions, String loadOptions) throws SQLException {
        executeSql(connection, """
SET TimeZone = 'America/New_York';
CREATE TEMP TABLE original (a smallint, b int, c bigint, d real, e float8, f numeric(12,2), g numeric(30,5), h boolean, i text, j varchar(9), k date,
    l timestamp, m timestamptz, n time, o interval, p uuid, q bytea, r jsonb, s int[], t text[], u numeric);
INSERT INTO original SELECT n, -n, n * 1000000007::bigint, n / 7.0, n / 3.0, n / 4.0, n * 1e20, n % 2 = 0, E'a,"b"\\n\\\\é' || n, 'v' || n, date '2020-01-01' + n,
    timestamp '2020-01-01' + n * interval '1.000001 s', timestamptz '2020-01-01' + n * interval '7 h', time '01:02:03.5', n * interval '1 day 2 s',
    md5(n::text)::uuid, decode(md5(n::text), 'hex'), jsonb_build_object('k', ARRAY[n]), ARRAY[n, NULL], ARRAY['x y', '', 'NULL'], n + 0.25
    FROM generate_series(1, 5000) n;
INSERT INTO original (a, d, e, i, k, l, m, r) VALUES (0, 'NaN', '-Infinity', '', '0044-03-15 BC', '12000-01-01', '1999-12-31 23:59:59.999999', '"text"');
CREATE TEMP TABLE loaded AS SELECT * FROM original LIMIT 0""");
        executeSql(connection, "COPY original TO 's3://wharf/files/types/%s' (%s)".formatted(key, exportOptions));
        executeSql(connection, "COPY loaded FROM 's3://wharf/files/types/%s' (%s)".formatted(key, loadOptions));
        assertThat(queryRows(connection, "SELECT * FROM loaded ORDER BY a"))
                .hasSize(5001)
                .isEqualTo(queryRows(connection, "SELECT * FROM original ORDER BY a"));
    }

    @ParameterizedTest
    @CsvSource({"csv", "text"})
    void keepsALeadingZeroWidthSpace(String format) throws SQLException {
        executeSql(connection, """
    CREATE TEMP TABLE marked (note text);
    COPY (SELECT chr(65279) || 'x') TO 's3://wharf/files/marked-%1$s/' (FORMAT %1$s);
    COPY marked FROM 's3://wharf/files/marked-%1$s/' (FORMAT %1$s)""".formatted(format));
        assertThat(queryRows(connection, "TABLE marked")).containsExactly("\uFEFFx");
    }

    @Test
    void matchesColumnsByNameAndAppliesDefaults() throws Exception {
        putFile("names/region=east/a.csv", "Note;ID\nfirst;1\n;2\n");
        putFile(
                "names/region=west/b.json",
                "\uFEFF{\"id\": 3, \"extra\": [1]}\r\n\r\n{\"ID\": 4.0, \"note\": null}\n {\"id\": \"5\", \"note\": {\"a\": 1}}");
        putFile("names/_temporary/c.csv", "id\n99\n");
        executeSql(connection, """
CREATE TABLE names (serial_id serial, id serial, note text DEFAULT 'none', region text);
COPY (SELECT 6 AS id) TO 's3://wharf/files/names/region=north/';
COPY names FROM 's3://wharf/files/names' (SKIP_COLUMN extra)""");
        assertThat(queryRows(connection, "SELECT id, note, region FROM names ORDER BY id"))
                .containsExactly(
                        "1|first|east",
                        "2|null|east",
                        "3|none|west",
                        "4|null|west",
                        "5|{\"a\": 1}|west",
                        "6|none|north");
        assertThat(queryLong(connection, "SELECT count(DISTINCT serial_id) FROM names"))
                .isEqualTo(6);
        assertThat(queryLong(connection, "SELECT nextval('names_id_seq')")).isEqualTo(1);
        assertError("COPY names FROM 's3://wharf/files/names/'", "22P04", "add SKIP_COLUMN \"extra\"");
        assertError("COPY names FROM 's3://wharf/files/nam'", "58P01", "no data file");
        putFile("names/_delta_log/0.json", "{}");
        assertError("COPY names FROM 's3://wharf/files/names/region=east/'", "55000", "Delta Lake");
    }

    @Test
    void appliesForeignKeysUserTypesAndGeneratedColumns() throws SQLException {
        putFile(
                "children.json",
                "{\"id\":1,\"size\":\"small\"}\n{\"id\":2,\"size\":\"huge\"}\n{\"id\":3,\"size\":\"large\",\"amount\":-1}\n");
        executeSql(connection, """
CREATE TYPE size AS ENUM ('small', 'large');
CREATE DOMAIN amount AS int DEFAULT 4 CHECK (VALUE > 0);
CREATE TABLE parents (id int PRIMARY KEY);
CREATE TABLE children (doubled int GENERATED ALWAYS AS (id * 2) STORED, id int REFERENCES parents, size size, amount amount)""");
        String copy = "COPY children FROM 's3://wharf/files/children.json' (ON_ERROR ignore)";
        assertError(copy, "23503", "foreign key");
        executeSql(connection, "INSERT INTO parents VALUES (1), (2), (3); " + copy);
        assertThat(queryRows(connection, "SELECT * FROM children")).containsExactly("2|1|small|4");
    }

    @Test
    void loadCommandReadsJsonLines() throws Exception {
        executeSql(
                connection,
                "CREATE DOMAIN row_id AS int DEFAULT 3; CREATE TABLE command_rows (id row_id, note varchar(5) DEFAULT 'none', tags text[])");
        Path file = Files.writeString(
                directory.resolve("rows.jsonl"),
                "{\"id\":1}\n{\"id\":2,\"note\":null,\"tags\":[\"a\"]}\n{\"tags\":null}\n");
        List<String> arguments =
                List.of("load", "--dir", cluster.getDirectory().toString(), "--table", "command_rows", file.toString());
        assertThat(Programs.runWharf(arguments).getCheckedOutput()).contains("Loaded 3 rows");
        Files.writeString(file, "{\"id\":1}\n\n{\"note\":\"too long\"}\n");
        assertThat(Programs.runWharf(arguments).errors()).contains("line 3, column note");
        executeSql(connection, "SET read_consistency = strong");
        assertThat(queryRows(connection, "SELECT * FROM command_rows ORDER BY id"))
                .containsExactly("1|none|null", "2|null|{a}", "3|none|null");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"FORMAT auto", "FORMAT csv, HEADER"})
    void badRowsNameTheirLinesAndAreKept(String format) throws SQLException {
        putFile("bad/a.csv", "id,name\n1,\"two\nlines\"\nx,b\n-3,c\n,d\n5,e,f\n6,g\n");
        executeSql(
                connection,
                "DROP TABLE IF EXISTS bad, bad_rejected_rows; CREATE TABLE bad (id int PRIMARY KEY CHECK (id > 0), name text)");
        String copy = "COPY bad FROM 's3://wharf/files/bad/' (" + format;
        assertError(copy + ")", "22P02", "file s3://wharf/files/bad/a.csv, line 4, column id");
        assertError(copy + ", ON_ERROR ignore, REJECT_LIMIT 3)", "22P02", "REJECT_LIMIT (3)");
        assertThat(queryLong(connection, "SELECT count(*) FROM bad")).isZero();
        executeSql(connection, copy + ", ON_ERROR ignore)");
        assertThat(queryRows(connection, "SELECT id FROM bad ORDER BY id")).containsExactly("1", "6");
        assertThat(queryRows(connection, "SELECT line_number, sqlstate, row_text FROM bad_rejected_rows ORDER BY 1"))
                .containsExactly("4|22P02|x,b", "5|23514|-3,c", "6|23502|,d", "7|22P04|5,e,f");
        assertError(copy + ", ON_ERROR ignore)", "23505", "duplicate key");
    }

    @Test
    void rejectsBadJsonLinesButNoDamagedFile() throws SQLException {
        putFile("json/a.jsonl", "{\"id\":1}\n{\"id\":\n[2]\n{\"id\":1.5}\n{\"id\":3,\"id\":4}\n\0\n{\"id\":7}");
        executeSql(
                connection,
                "CREATE TEMP TABLE documents (id int); COPY documents FROM 's3://wharf/files/json/' (ON_ERROR ignore)");
        assertThat(queryRows(connection, "SELECT id FROM documents ORDER BY id"))
                .containsExactly("1", "7");
        assertThat(queryRows(connection, "SELECT line_number FROM documents_rejected_rows ORDER BY 1"))
                .containsExactly("2", "3", "4", "5", "6");
        for (String key : List.of("damaged.json.gz", "damaged.json.zst", "damaged.parquet")) {
            executeSql(connection, "COPY (SELECT generate_series(1, 200000) AS id) TO 's3://wharf/files/" + key + "'");
            ByteString content = files.getObject(key).orElseThrow().content();
            files.putObject(key, content.substring(0, content.size() * 3 / 4));
            assertError("COPY documents FROM 's3://wharf/files/" + key + "' (ON_ERROR ignore)", "22P04", key);
        }
        files.putObject(
                "endless.csv.zst",
                ByteString.copyFrom(Zstd.compress(("id\n\"" + "x".repeat(80 << 20)).getBytes(UTF_8))));
        assertError("COPY documents FROM 's3://wharf/files/endless.csv.zst'", "54000", "quote that never ends");
    }

    @Test
    void dividesOneParquetFileAmongNodes() throws Exception {
        double partCount = cluster.readMetric(WORKER, PARTS_METRIC);
        executeSql(connection, """
CREATE TABLE divided (id bigint PRIMARY KEY CHECK (id % 300000 <> 0), name text, token uuid DEFAULT gen_random_uuid());
COPY divided FROM 's3://wharf/files/large.parquet' (ON_ERROR ignore, REJECTED_ROWS public."Rejects", LOADED_FILES)""");
        assertThat(queryLong(connection, "SELECT sum(id) FROM divided WHERE name = md5(id::text)"))
                .isEqualTo(LARGE_SUM - 900_000);
        assertThat(queryRows(connection, "SELECT line_number, row_text::jsonb->>'id' FROM \"Rejects\" ORDER BY 1"))
                .containsExactly("300000|300000", "600000|600000");
        assertThat(queryLong(connection, "SELECT row_count FROM divided_loaded_files"))
                .isEqualTo(LARGE_ROW_COUNT - 2);
        assertThat(queryLong(connection, "SELECT count(DISTINCT token) FROM divided"))
                .isEqualTo(LARGE_ROW_COUNT - 2);
        assertThat(cluster.readMetric(WORKER, PARTS_METRIC))
                .as("two parts and a key check")
                .isGreaterThanOrEqualTo(partCount + 3);
    }

    @Test
    void loadsEachFileOnce() throws SQLException {
        String copy = "COPY events FROM 's3://wharf/files/events/' (LOADED_FILES)";
        executeSql(connection, "CREATE TABLE events (id int); " + copy);
        putFile("events/1.csv", "id\n1\n");
        executeSql(connection, "BEGIN; " + copy + "; ROLLBACK");
        executeSql(connection, "BEGIN; INSERT INTO events VALUES (0); " + copy + "; " + copy + "; COMMIT");
        putFile("events/2.csv", "id\n2\n");
        executeSql(connection, "BEGIN; " + copy);
        cluster.executeSql(WORKER, copy);
        assertError("COMMIT", "40001", "could not serialize");
        executeSql(connection, copy);
        assertThat(queryRows(connection, "SELECT id FROM events ORDER BY id")).containsExactly("0", "1", "2");
        executeSql(connection, "CREATE TABLE other_events (id int)");
        assertError(
                "COPY other_events FROM 's3://wharf/files/events/' (LOADED_FILES events_loaded_files)",
                "55000",
                "for table public.events");
        putFile("events/2.csv", "id\n3\n");
        assertError(copy, "55000", "2.csv was replaced");
    }

    @Test
    void concurrentLoadsOfOneFileConflict() throws Exception {
        String copy = "COPY raced FROM 's3://wharf/files/raced/' (LOADED_FILES)";
        executeSql(connection, "CREATE TABLE raced (id int); " + copy);
        for (int round = 0; round < 5; round++) {
            putFile("raced/" + round + ".csv", "id\n1\n");
            assertThat(cluster.executeConcurrently(
                            List.of(COORDINATOR, WORKER, COORDINATOR, WORKER), "wharf", _ -> copy))
                    .isSubsetOf("00000", "40001");
        }
        assertThat(queryLong(connection, "SELECT count(*) FROM raced")).isEqualTo(5);
    }

    @Test
    void loadSurvivesTheCatchUpOfItsTransaction() throws SQLException {
        putFile("catch-up.csv", "id\n2\n3\n");
        executeSql(
                connection,
                "CREATE TABLE counters (id int PRIMARY KEY, total int DEFAULT 0); INSERT INTO counters VALUES (1, 0)");
        String upsert = "INSERT INTO counters VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET total = counters.total + 1";
        executeSql(
                connection, "BEGIN; " + upsert + "; COPY counters FROM 's3://wharf/files/catch-up.csv' (LOADED_FILES)");
        cluster.executeSql(WORKER, upsert);
        executeSql(connection, "COMMIT");
        assertThat(queryRows(connection, "SELECT * FROM counters ORDER BY id")).containsExactly("1|2", "2|0", "3|0");
        assertThat(queryRows(connection, "SELECT row_count FROM counters_loaded_files"))
                .containsExactly("2");
    }

    @Test
    void appliesLocationsPrivilegesAndPolicies() throws SQLException {
        putFile("access/a.csv", "id\n1\n2\n");
        String copy = "COPY guarded FROM 's3://wharf/files/access/'";
        executeSql(connection, "CREATE TABLE guarded (id int)");
        executeSql(connection, "CREATE ROLE loaders; CREATE ROLE analyst");
        assertError("COPY guarded FROM 's3://wharf/files2/'", "42501", "permission denied for s3://");
        assertError("COPY guarded FROM 's3://wharf/'", "42501", "permission denied for s3://");
        assertError("COPY guarded FROM 's3://wharf/files/../cluster/'", "22023", "segments");
        assertError("COPY guarded TO 's3://wharf/archive/a.csv'", "42501", "permission denied for s3://");
        executeSql(connection, "GRANT INSERT, SELECT ON guarded TO analyst; SET ROLE analyst");
        assertError(copy, "42501", "permission denied for s3://");
        executeSql(connection, "RESET ROLE; GRANT loaders TO analyst");
        executeSql(connection, "SET ROLE analyst; " + copy);
        assertError("COPY guarded TO 's3://wharf/files/access/b.csv'", "42501", "permission denied for s3://");
        assertError(copy + " (LOADED_FILES)", "42501", "schema public");
        executeSql(
                connection,
                "RESET ROLE; ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE TABLE allowed AS SELECT 1 AS id; GRANT SELECT ON allowed TO analyst;"
                        + "CREATE POLICY listed ON guarded USING (id IN (SELECT id FROM allowed)); SET ROLE analyst");
        assertError(copy, "42501", "a.csv, line 3");
        executeSql(connection, "SET ROLE loaders");
        assertError(copy, "42501", "table guarded");
        executeSql(connection, "RESET ROLE; SET default_transaction_read_only = on");
        assertError(copy, "25006", "read-only");
        assertThat(queryLong(connection, "SELECT count(*) FROM guarded")).isEqualTo(2);
    }

    @Test
    void loadUsesDefaultTablesOnlyOfRolesThatMayLoad() throws SQLException {
        putFile("trust/a.csv", "1\nx\n");
        String copy = "COPY trust.target FROM 's3://wharf/files/trust/' (FORMAT csv, %s)";
        executeSql(connection, """
                CREATE ROLE trusted_loaders; CREATE ROLE squatter; CREATE SCHEMA trust; GRANT ALL ON SCHEMA trust TO squatter; CREATE SEQUENCE trust.numbers START 5000;
                CREATE TABLE trust.target (id int); GRANT INSERT ON trust.target TO squatter; SET ROLE squatter;
                CREATE TABLE trust.target_rejected_rows (url text, line_number bigint, column_name text, sqlstate text, message text,
                    row_text text, loaded_at timestamptz, extra bigint DEFAULT setval('trust.numbers', 1));
                CREATE TABLE trust.target_loaded_files (url text PRIMARY KEY, etag text, size_bytes bigint, table_name text,
                    row_count bigint, loaded_at timestamptz);
                RESET ROLE""");
        assertError(copy.formatted("ON_ERROR ignore"), "42501", "belongs to role \"squatter\"");
        assertError(copy.formatted("LOADED_FILES"), "42501", "belongs to role \"squatter\"");

        // The tables of another loader are accepted, but its expressions keep its own rights.
        executeSql(connection, "GRANT trusted_loaders TO squatter");
        assertError(copy.formatted("ON_ERROR ignore"), "42501", "sequence numbers");
        executeSql(connection, "ALTER TABLE trust.target_rejected_rows DROP extra");
        executeSql(connection, copy.formatted("ON_ERROR ignore, LOADED_FILES"));
        assertThat(queryLong(connection, "SELECT count(*) FROM trust.target_rejected_rows"))
                .isEqualTo(1);
        assertThat(queryLong(connection, "SELECT nextval('trust.numbers')")).isEqualTo(5000);
    }

    @Test
    void loadOfAPartitionChecksTheOwnersOfItsDefaultTables() throws SQLException {
        putFile("yearly/a.csv", "1\nx\n");
        String copy = "COPY yearly.part FROM 's3://wharf/files/yearly/' (FORMAT csv, %s)";
        executeSql(connection, """
                CREATE ROLE schema_user; CREATE SCHEMA yearly; GRANT ALL ON SCHEMA yearly TO schema_user;
                CREATE TABLE yearly.parent (id int) PARTITION BY LIST (id); CREATE TABLE yearly.part PARTITION OF yearly.parent FOR VALUES IN (1);
                SET ROLE schema_user;
                CREATE TABLE yearly.part_rejected_rows (url text, line_number bigint, column_name text, sqlstate text, message text, row_text text, loaded_at timestamptz);
                CREATE TABLE yearly.part_loaded_files (url text PRIMARY KEY, etag text, size_bytes bigint, table_name text, row_count bigint, loaded_at timestamptz);
                RESET ROLE""");
        assertError(copy.formatted("ON_ERROR ignore"), "42501", "belongs to role \"schema_user\"");
        assertError(copy.formatted("LOADED_FILES"), "42501", "belongs to role \"schema_user\"");

        executeSql(connection, "DROP TABLE yearly.part_rejected_rows, yearly.part_loaded_files");
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            executeSql(connection, copy.formatted("ON_ERROR ignore, LOADED_FILES"));
        }
        assertThat(queryLong(connection, "SELECT count(*) FROM yearly.part_rejected_rows, yearly.part"))
                .isEqualTo(1);
    }

    @Test
    void exportReplacesNothingAndLeavesNothingAfterAFailure() throws SQLException {
        assertError(
                "COPY (SELECT 'infinity'::date AS day) TO 's3://wharf/files/export/'",
                "22000",
                "Parquet cannot represent");
        await().atMost(TIMEOUT).until(() -> files.listAllObjects("export/").isEmpty());
        executeSql(
                connection,
                "COPY (SELECT n, repeat('x', 1000) AS padding FROM generate_series(1, 150000) n) TO 's3://wharf/files/export/'");
        assertThat(files.listAllObjects("export/"))
                .extracting(ObjectStore.ObjectSummary::key)
                .containsExactly("export/_SUCCESS", "export/part-000000.parquet", "export/part-000001.parquet");
        executeSql(
                connection,
                "CREATE TABLE exported (n int PRIMARY KEY); COPY exported FROM 's3://wharf/files/export/' (SKIP_COLUMN padding)");
        assertThat(queryLong(connection, "SELECT count(*) FROM exported")).isEqualTo(150_000);
        assertError("COPY (SELECT 1) TO 's3://wharf/files/export/'", "58P02", "not empty");
        assertError("COPY (SELECT 1) TO 's3://wharf/files/large.parquet'", "58P02", "already exists");
        putFile("export/_INCOMPLETE", "1");
        assertError("COPY exported FROM 's3://wharf/files/export/'", "55000", "running or has failed");
    }

    @Test
    void cancellationEndsALoadThatWaitsForAPausedNode() throws Exception {
        executeSql(connection, "CREATE TABLE cancelled (id bigint, name text)");
        executeSql(connection, "SET statement_timeout = 500");
        cluster.pauseNode(WORKER);
        try {
            assertError("COPY cancelled FROM 's3://wharf/files/large.parquet'", "57014", "statement timeout");
        } finally {
            cluster.resumeNode(WORKER);
        }
        assertThat(cluster.queryLong(COORDINATOR, "SELECT count(*) FROM cancelled"))
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({WORKER, COORDINATOR})
    void killedNodeLosesAndRepeatsNoRow(String nodeId) throws Exception {
        String copy = "COPY killed FROM 's3://wharf/files/large.parquet' (LOADED_FILES)";
        executeSql(
                connection,
                "DROP TABLE IF EXISTS killed, killed_loaded_files; CREATE TABLE killed (id bigint, name text CHECK (md5(md5(repeat(name, 10))) <> ''))");
        ProcessHandle process = ProcessHandle.of(
                        cluster.readNodeStatus(nodeId).get("pid").asLong())
                .orElseThrow();
        double partCount = cluster.readMetric(WORKER, PARTS_METRIC);
        try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
            Future<?> load = threads.submit(() -> {
                executeSql(connection, copy);
                return true;
            });
            await().pollInterval(Duration.ofMillis(10))
                    .atMost(TIMEOUT)
                    .until(() -> load.isDone() || cluster.readMetric(WORKER, PARTS_METRIC) > partCount);
            process.destroyForcibly();
            assertThat(load).isNotDone();
            if (nodeId.equals(WORKER)) {
                load.get();
            } else {
                assertThatThrownBy(load::get).hasCauseInstanceOf(SQLException.class);
            }
        }
        await().atMost(TIMEOUT)
                .until(() ->
                        !cluster.readNodeStatus(nodeId).path("state").asText().equals("up"));
        cluster.startNode(nodeId);
        cluster.executeSql(COORDINATOR, copy);
        assertThat(cluster.queryLong(COORDINATOR, "SELECT sum(id) FROM killed")).isEqualTo(LARGE_SUM);
        assertThat(cluster.queryLong(COORDINATOR, "SELECT count(*) FROM killed"))
                .isEqualTo(LARGE_ROW_COUNT);
    }

    private static void putFile(String key, String content) {
        files.putObject(key, ByteString.copyFromUtf8(content));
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

    @Test
    void reportsSkippedRowsWithoutValues() throws SQLException {
        executeSql(connection, """
                CREATE TEMP TABLE emails (column1 text);
                COPY (VALUES ('a@x'), (NULL), ('b@x')) TO 's3://wharf/files/emails.csv' (FORMAT csv, HEADER)""");
        try (Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("COPY emails FROM 's3://wharf/files/emails.csv'"))
                    .isEqualTo(2);
            assertThat((Throwable) statement.getWarnings().getNextWarning())
                    .hasMessageContaining("skipped 1 rows without any value, such as in s3://wharf/files/emails.csv");
            assertThat(statement.executeUpdate("COPY emails FROM 's3://wharf/files/emails.csv' (FORMAT csv, HEADER)"))
                    .isEqualTo(3);
        }
    }
}
