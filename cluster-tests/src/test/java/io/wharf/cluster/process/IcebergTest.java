package io.wharf.cluster.process;

import static io.wharf.cluster.harness.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** A real Spark process reads published tables from a real MinIO. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class IcebergTest {
    private static final String NODE = "ingest-0";
    private static final String PUBLISHER = "maintenance-0";
    private static final Duration TIMEOUT = Duration.ofSeconds(90);

    @TempDir
    private static Path directory;

    private static MinioServer minio;
    private static S3ObjectStore bucket;
    private static TestCluster cluster;
    private static Process spark;
    private static List<String> droppedTableKeys;

    @BeforeAll
    static void startPrograms() throws Exception {
        minio = new MinioServer(Files.createDirectory(directory.resolve("minio")));
        S3Config config = minio.getConfig();
        bucket = S3ObjectStore.createUnprobed(config, "");
        Path secretFile = directory.resolve("secret");
        PrivateFiles.writeFile(secretFile, config.secretAccessKey());
        cluster = TestCluster.startConfigured(
                Files.createDirectory(directory.resolve("warehouse")),
                "[compute]\nretention_seconds = 1\n[storage.data_s3]\nbucket = '%s'\nkey_prefix = '%s'\nregion = '%s'\nendpoint = '%s'\naccess_key_id = '%s'\nsecret_access_key_file = '%s'\n"
                        .formatted(
                                config.bucket(),
                                config.keyPrefix(),
                                config.region(),
                                config.endpoint(),
                                config.accessKeyId(),
                                secretFile),
                "ingest",
                "maintenance");
        executeAll(
                "CREATE ROLE reader LOGIN PASSWORD 'secret'",
                "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO reader");
        spark = startSpark(config);
        executeAll(
                "CREATE TABLE dropped AS SELECT generate_series(1, 20000) AS id", "ALTER TABLE dropped ENABLE ICEBERG");
        droppedTableKeys = await().atMost(TIMEOUT)
                .until(IcebergTest::listKeys, keys -> keys.stream().anyMatch(key -> key.endsWith(".inventory")));
        executeAll(
                "DROP TABLE dropped",
                "CREATE TABLE idle AS SELECT generate_series(1, 3) AS id",
                "DELETE FROM idle WHERE id = 2",
                "ALTER TABLE idle ENABLE ICEBERG");
    }

    private static Process startSpark(S3Config config) throws IOException {
        Path sourceDirectory = Path.of(System.getProperty("wharf.home"), "cluster-tests/src/test/spark");
        Path classPathFile = directory.resolve("spark-class-path");
        Programs.runProgram(
                        List.of(
                                "mvn",
                                "-B",
                                "-q",
                                "-f",
                                sourceDirectory.toString(),
                                "dependency:build-classpath",
                                "-Dmdep.outputFile=" + classPathFile),
                        Map.of(),
                        "")
                .getCheckedOutput();
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + directory,
                "-Daws.disableEc2Metadata=true"));
        Stream.of(
                        "master=local[2]",
                        "ui.enabled=false",
                        "driver.host=127.0.0.1",
                        "sql.shuffle.partitions=2",
                        "sql.session.timeZone=UTC",
                        "sql.defaultCatalog=wharf",
                        "sql.catalog.wharf=org.apache.iceberg.spark.SparkCatalog")
                .forEach(setting -> command.add("-Dspark." + setting));
        Stream.of(
                        "type=rest",
                        "uri=http://127.0.0.1:"
                                + cluster.readLayout().getNode(NODE).httpPort() + "/iceberg",
                        "warehouse=wharf",
                        "default-namespace=public",
                        "cache-enabled=false",
                        "rest.auth.type=basic",
                        "rest.auth.basic.username=reader",
                        "rest.auth.basic.password=secret",
                        "rest.client.max-retries=1",
                        "s3.endpoint=" + config.endpoint(),
                        "s3.path-style-access=true",
                        "client.region=" + config.region(),
                        "s3.access-key-id=" + config.accessKeyId(),
                        "s3.secret-access-key=" + config.secretAccessKey())
                .forEach(setting -> command.add("-Dspark.sql.catalog.wharf." + setting));
        command.addAll(List.of(
                "-cp",
                Files.readString(classPathFile),
                sourceDirectory.resolve("SparkClient.java").toString()));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectError(cluster.getDirectory().resolve("logs/spark.log").toFile());
        builder.environment().put("SPARK_LOCAL_IP", "127.0.0.1");
        return builder.start();
    }

    @AfterAll
    static void stopPrograms() throws IOException {
        try (MinioServer _ = minio;
                S3ObjectStore _ = bucket;
                TestCluster _ = cluster) {
            spark.destroyForcibly().onExit().join();
        }
    }

    @Test
    void readsAllTypesFromSharedFilesAndTheTail() throws Exception {
        String insert = """
INSERT INTO typed SELECT n, n %% 100, n * 1000000007::bigint, n / 2.0, n / 4.0, n / 4.0, n / 8.0, n * 1e20, n %% 2 = 0, nullif('é' || n, 'é7'), date '2020-01-01' + n %% 9,
    timestamp '2020-01-01' + n * interval '1 s', '2020-01-01 00:00+02', 'ab', '1 mon 2 days 3 s', md5(n::text)::uuid, '\\x01ff', '{"k": 1}', ARRAY[n, NULL]
    FROM generate_series(%d, %d) n""";
        executeAll("""
CREATE TABLE typed (id int PRIMARY KEY, a smallint, b bigint, c real, d float8, e numeric(9,2), f numeric(30,5), g numeric(30,0), h boolean, i text, j date,
    k timestamp, l timestamptz, m varchar(3), n interval, o text, p bytea, q jsonb, r int[])""", insert.formatted(2, 130_000), "ALTER TABLE typed ENABLE ICEBERG");
        awaitSameRows("SELECT count(*) FROM typed");
        assertThat(querySpark("SELECT count(*) FROM wharf.public.typed.files WHERE file_path LIKE '%.iceberg.parquet'"))
                .as("the copies")
                .isEqualTo("0");
        executeAll(
                insert.formatted(1, 1),
                "DELETE FROM typed WHERE id % 1000 = 0",
                "UPDATE typed SET a = -1 WHERE id = 125001");
        awaitSameRows(
                "SELECT count(*), sum(a), sum(b), sum(e), sum(f), sum(g), count(i), max(i), count(DISTINCT o) FROM typed");
        for (String condition : List.of(
                "id > 125000",
                "a = 5",
                "f < 10",
                "g > 5e24",
                "i = 'é9'",
                "j = date '2020-01-03'",
                "l < timestamp '2020-01-01 00:00:00'")) {
            awaitSameRows("SELECT count(*), sum(id) FROM typed WHERE " + condition);
        }
        assertThat(
                        querySpark(
                                "SELECT c, d, h, string(j), string(k), string(l), m, string(n), o, hex(p), q, string(r) FROM typed WHERE id < 3 ORDER BY id"))
                .isEqualTo(
                        "0.5|0.25|false|2020-01-02|2020-01-01 00:00:01|2019-12-31 22:00:00|ab|{1, 2, 3000000}|c4ca4238-a0b9-2382-0dcc-509a6f75849b|01FF|{\"k\": 1}|[1, null];"
                                + "1.0|0.5|true|2020-01-03|2020-01-01 00:00:02|2019-12-31 22:00:00|ab|{1, 2, 3000000}|c81e728d-9d4c-2f63-6f06-7f89cc14862c|01FF|{\"k\": 1}|[2, null]");
    }

    @Test
    void filtersOnUuidsMatchWharf() throws Exception {
        executeAll(
                "CREATE TABLE tokens AS SELECT n, md5(n::text)::uuid AS id, md5((n % 3)::text)::uuid AS kind, ARRAY[md5(n::text)::uuid] AS ids FROM generate_series(1, 20000) n",
                "ALTER TABLE tokens ENABLE ICEBERG");
        for (String condition : List.of(
                "id = 'c4ca4238-a0b9-2382-0dcc-509a6f75849b'",
                "id IN ('c81e728d-9d4c-2f63-6f06-7f89cc14862c', '1679091c-5a88-0faf-6fb5-e6087eb1b2dc')",
                "id < 'f0000000-0000-0000-0000-000000000000'",
                "kind > '10000000-0000-0000-0000-000000000000'")) {
            awaitSameRows("SELECT count(*), sum(n) FROM tokens WHERE " + condition);
        }
        assertThat(querySpark("SELECT ids[0] FROM tokens WHERE n = 1"))
                .isEqualTo("c4ca4238-a0b9-2382-0dcc-509a6f75849b");
    }

    @Test
    void nameMappingCoversDroppedColumnsOfSharedFiles() throws Exception {
        executeAll(
                "CREATE TABLE narrowed AS SELECT n AS narrowed_id, n AS a, ARRAY[interval '1 day'] AS b, (n / 4.0)::numeric AS c FROM generate_series(1, 20000) n",
                "ALTER TABLE narrowed DROP a, DROP b, DROP c",
                "ALTER TABLE narrowed ENABLE ICEBERG");
        awaitSameRows("SELECT count(*), sum(narrowed_id) FROM narrowed");
        String metadataKey = listKeysWithText("metadata.json", "narrowed_id").getFirst();
        assertThat(bucket.getObject(metadataKey)
                        .orElseThrow()
                        .content()
                        .toStringUtf8()
                        .replace("\\", ""))
                .contains("\"c2\"", "\"c3\"", "\"c4\"", "\"element\"", "\"months\"", "\"excess\"");
    }

    @Test
    void replacesADamagedInventory() throws Exception {
        executeAll("CREATE TABLE damaged AS SELECT 1 AS damaged_id", "ALTER TABLE damaged ENABLE ICEBERG");
        awaitSameRows("SELECT * FROM damaged");
        List<String> inventoryKeys = listKeysWithText(".inventory", "damaged_id");
        assertThat(inventoryKeys).isNotEmpty();
        inventoryKeys.forEach(key -> bucket.putObject(key, ByteString.copyFromUtf8("{")));
        executeAll("INSERT INTO damaged VALUES (2)");
        awaitSameRows("SELECT * FROM damaged ORDER BY 1");
    }

    @Test
    void readsAddressesAndRangesAsText() throws Exception {
        executeAll(
                "CREATE TABLE encoded AS SELECT n AS id, inet '10.0.0.1/8' AS address, int4range(n, n + 5) AS ports FROM generate_series(1, 20000) n",
                "INSERT INTO encoded VALUES (0, '::1', 'empty')",
                "ALTER TABLE encoded ENABLE ICEBERG");
        awaitSameRows("SELECT * FROM encoded WHERE id < 3 ORDER BY id");
    }

    @Test
    void offersNoPartitionAsAnEmptyTable() throws Exception {
        executeAll(
                "CREATE TABLE visits (id int) PARTITION BY LIST (id)",
                "CREATE TABLE old_visits AS SELECT 1 AS id",
                "ALTER TABLE visits ENABLE ICEBERG",
                "ALTER TABLE old_visits ENABLE ICEBERG",
                "ALTER TABLE visits ATTACH PARTITION old_visits DEFAULT");
        awaitSameRows("SELECT * FROM visits");
        assertThatThrownBy(() -> executeAll("ALTER TABLE old_visits ENABLE ICEBERG"))
                .hasMessageContaining("publishing a partition");
        assertThat(querySpark("SHOW TABLES")).contains("visits").doesNotContain("old_visits");
    }

    @Test
    void followsSchemaChanges() throws Exception {
        executeAll(
                "CREATE TABLE changed AS SELECT n AS id, n * 2 AS c1, n * 3 AS c2, time '01:02:03' AS opening FROM generate_series(1, 20000) n",
                "INSERT INTO changed VALUES (0, 1, 2)",
                "ALTER TABLE public.changed ENABLE ICEBERG");
        for (String change : List.of(
                "DELETE FROM changed WHERE id = 2",
                "ALTER TABLE changed DROP opening",
                "ALTER TABLE changed ALTER id TYPE bigint",
                "ALTER TABLE changed DROP c1",
                "ALTER TABLE changed RENAME c2 TO c1",
                "ALTER TABLE changed ADD c2 text",
                "ALTER TABLE changed ADD c3 int DEFAULT 7",
                "ALTER TABLE changed ADD amount numeric DEFAULT 1.50",
                "DELETE FROM changed WHERE id = 19999",
                "TRUNCATE changed; INSERT INTO changed VALUES (1, 9)",
                "TRUNCATE changed")) {
            executeAll(change);
            awaitSameRows("SELECT * FROM changed WHERE id < 4 OR id > 19997 ORDER BY id");
        }
    }

    @Test
    void resolvesPartialRowVersions() throws Exception {
        String columns = IntStream.range(0, 80)
                .mapToObj(index -> "n + %d AS v%d".formatted(index, index))
                .collect(Collectors.joining(", "));
        executeAll(
                "CREATE TABLE wide AS SELECT n AS id, " + columns + " FROM generate_series(1, 100000) n",
                "ALTER TABLE wide ADD PRIMARY KEY (id)",
                "ALTER TABLE wide ENABLE ICEBERG");
        for (String change : List.of(
                "UPDATE wide SET v1 = 0 WHERE id <= 9000",
                "UPDATE wide SET v2 = -v2 WHERE id IN (5, 50000)",
                "DELETE FROM wide WHERE id % 5000 = 0")) {
            executeAll(change);
            awaitSameRows("SELECT count(*), sum(v0), sum(v1), sum(v2), sum(v79) FROM wide WHERE v40 > 0");
        }
    }

    @Test
    void snapshotsStayConsistentThroughARewriteAndACrash() throws Exception {
        executeAll(
                "CREATE TABLE accounts AS SELECT n AS id, 100 AS balance FROM generate_series(1, 20000) n",
                "DELETE FROM accounts WHERE id = 20000",
                "ALTER TABLE accounts ENABLE ICEBERG");
        String totalSql = "SELECT count(*), sum(balance) FROM accounts";
        awaitSameRows(totalSql);
        executeAll("VACUUM FULL accounts");
        assertThat(querySpark(totalSql)).isEqualTo("19999|1999900");
        for (int id = 1; id <= 6; id++) {
            if (id == 3) {
                cluster.killNode(PUBLISHER);
            }
            executeAll(
                    "UPDATE accounts SET balance = balance + CASE WHEN id = %1$d THEN -7 ELSE 7 END WHERE id IN (%1$d, %1$d + 100)"
                            .formatted(id));
            assertThat(querySpark(totalSql)).isEqualTo("19999|1999900");
        }
        awaitSameRows("SELECT id, balance FROM accounts WHERE balance <> 100 ORDER BY id");
    }

    @Test
    void catalogShowsOnlyEnabledTablesThatTheRoleMayReadWhole() throws Exception {
        executeAll(
                "CREATE SCHEMA sales",
                "CREATE TABLE sales.orders AS SELECT 1 AS id",
                "GRANT USAGE ON SCHEMA sales TO reader",
                "ALTER TABLE sales.orders ENABLE ICEBERG");
        String query = "SELECT * FROM sales.orders";
        Map<String, String> undoByRestriction = Map.of(
                "REVOKE SELECT ON sales.orders FROM reader",
                "GRANT SELECT ON sales.orders TO reader",
                "ALTER TABLE sales.orders ENABLE ROW LEVEL SECURITY",
                "ALTER TABLE sales.orders DISABLE ROW LEVEL SECURITY",
                "ALTER TABLE sales.orders DISABLE ICEBERG",
                "ALTER TABLE sales.orders ENABLE ICEBERG");
        awaitSameRows(query);
        for (Map.Entry<String, String> entry : undoByRestriction.entrySet()) {
            executeAll(entry.getKey());
            assertThat(querySpark(query)).as(entry.getKey()).contains("TABLE_OR_VIEW_NOT_FOUND");
            executeAll(entry.getValue());
            awaitSameRows(query);
        }
        assertThat(querySpark("SHOW NAMESPACES")).contains("sales");
        assertThat(querySpark("SHOW TABLES IN sales")).isEqualTo("sales|orders|false");
        assertThatThrownBy(() -> executeAll(
                        "ALTER TABLE sales.orders OWNER TO reader",
                        "SET ROLE reader",
                        "ALTER TABLE sales.orders DISABLE ICEBERG"))
                .hasMessageContaining("Iceberg readers");
        assertThatThrownBy(() -> executeAll("BEGIN", "ALTER TABLE sales.orders DISABLE ICEBERG"))
                .hasMessageContaining("transaction block");
    }

    /** It runs last, so that the retention passes during the other tests. */
    @Test
    @Order(Integer.MAX_VALUE)
    void collectsTheObjectsOfADroppedTableButNotThoseOfAnIdleOne() throws IOException {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(listKeys()).doesNotContainAnyElementsOf(droppedTableKeys));
        assertThat(querySpark("SELECT id FROM idle ORDER BY id")).isEqualTo("1;3");
    }

    private static List<String> listKeys() {
        return bucket.listAllObjects("").stream()
                .map(ObjectStore.ObjectSummary::key)
                .filter(key -> key.contains("/data/"))
                .toList();
    }

    private static List<String> listKeysWithText(String suffix, String text) {
        return listKeys().stream()
                .filter(key -> key.endsWith(suffix)
                        && bucket.getObject(key)
                                .filter(object ->
                                        object.content().toStringUtf8().contains(text))
                                .isPresent())
                .toList();
    }

    private static void executeAll(String... statements) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE)) {
            for (String sql : statements) {
                executeSql(connection, sql);
            }
        }
    }

    private static void awaitSameRows(String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(NODE)) {

            String expected = String.join(";", TestCluster.queryRows(connection, sql));
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(querySpark(sql)).as(sql).isEqualTo(expected));
        }
    }

    private static String querySpark(String sql) throws IOException {
        spark.outputWriter(UTF_8).append(sql).append('\n').flush();
        return Objects.requireNonNull(spark.inputReader(UTF_8).readLine(), "Spark has exited");
    }
}
