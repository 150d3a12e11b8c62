package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.PrivateFiles;
import io.wharf.store.PortRange;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs foreground nodes with TLS as on separate hosts, for which distinct loopback addresses stand in. */
class DeploymentTest {
    private static final String COMPUTE_HOST = "127.0.0.9";

    @TempDir
    Path directory;

    private final List<Process> processes = new ArrayList<>();
    private PortRange ports;
    private Path configurationFile;

    @BeforeEach
    void writeConfiguration() throws IOException {
        ports = PortRange.reservePorts();
        Programs.runProgram(
                        List.of(
                                Programs.getPostgresProgram("openssl"),
                                "req",
                                "-x509",
                                "-newkey",
                                "rsa:2048",
                                "-nodes",
                                "-subj",
                                "/CN=wharf",
                                "-addext",
                                "subjectAltName=IP:" + COMPUTE_HOST,
                                "-keyout",
                                directory.resolve("key.pem").toString(),
                                "-out",
                                directory.resolve("certificate.pem").toString()),
                        Map.of(),
                        "")
                .getCheckedOutput();
        PrivateFiles.readOrCreateSecret(directory.resolve("secret"));
        configurationFile = Files.writeString(directory.resolve("wharf.toml"), """
                secret_file = "secret"
                storage.nodes = ["127.0.0.2:%1$d", "127.0.0.3:%1$d", "127.0.0.4:%1$d"]
                client_tls = { certificate_file = "certificate.pem", private_key_file = "key.pem" }
                node_tls = { certificate_file = "certificate.pem", private_key_file = "key.pem", authority_file = "certificate.pem" }
                """.formatted(getPort(1)));
    }

    @AfterEach
    void killNodes() throws Exception {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
        ports.close();
    }

    @Test
    void computeNodeWaitsForStorageAndThenServesOverTls() throws Exception {
        List<String> compute = listArguments(
                "compute",
                "a",
                "--id=a",
                "--group=ingest",
                "--listen=" + COMPUTE_HOST,
                "--sql-port=" + getPort(2),
                "--rpc-port=" + getPort(3),
                "--http-port=" + getPort(4),
                "--admin-password-file=" + directory.resolve("password"));
        startNode(compute);
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(
                        () -> assertThatThrownBy(() -> readPage("/health")).hasMessageContaining("503"));
        assertThat(Programs.runWharf(compute).errors()).contains("another node is running in");

        for (int index = 0; index < 3; index++) {
            Programs.runWharf(listArguments("storage", "storage" + index, "--index=" + index, "--format"))
                    .getCheckedOutput();
            startNode(listArguments("storage", "storage" + index, "--index=" + index));
        }
        await().atMost(Duration.ofMinutes(2))
                .ignoreExceptions()
                .until(() -> readPage("/health").equals("up\n"));

        try (Connection connection = openVerifiedConnection()) {
            TestCluster.executeSql(connection, "CREATE TABLE numbers AS SELECT n FROM generate_series(1, 100000) AS n");
            assertThat(TestCluster.queryLong(connection, "SELECT sum(n) FROM numbers"))
                    .isEqualTo(5_000_050_000L);
            assertThat(readPage("/metrics"))
                    .contains(
                            "wharf_sessions 1.0",
                            "wharf_statements_seconds_bucket",
                            "wharf_owned_databases 1.0",
                            "jvm_memory_used_bytes");
        }
        assertThat(Programs.runWharf(listArguments("storage", "storage0", "--index=0", "--format"))
                        .errors())
                .contains("already holds");
        assertThat(Programs.runWharf(List.of("verify", "--config=" + configurationFile))
                        .getCheckedOutput())
                .contains("no problems");

        String stopNode = "\\! kill %1$d; while kill -0 %1$d; do sleep 0.1; done\n"
                .formatted(processes.getFirst().pid());
        assertThat(Programs.runProgram(
                                List.of(
                                        Programs.getPostgresProgram("psql"),
                                        "-X",
                                        "host=%s port=%d user=admin dbname=wharf sslmode=require ssl_max_protocol_version=TLSv1.2"
                                                .formatted(COMPUTE_HOST, getPort(2))),
                                Map.of(
                                        "PGPASSWORD",
                                        Files.readString(directory.resolve("password"))
                                                .strip()),
                                stopNode + "SELECT 1;")
                        .errors())
                .contains("the node is shutting down");
    }

    private int getPort(int offset) {
        return ports.getBasePort() + offset;
    }

    private List<String> listArguments(String command, String directoryName, String... options) {
        return Stream.concat(
                        Stream.of(
                                command, "--config=" + configurationFile, "--dir=" + directory.resolve(directoryName)),
                        Stream.of(options))
                .toList();
    }

    private void startNode(List<String> arguments) throws IOException {
        ProcessBuilder builder = Programs.prepareWharf(arguments)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(processes.size() + ".log").toFile());
        builder.environment().put("WHARF_JAVA_OPTIONS", "-Xmx1g -Dwharf.warmupSeconds=0 -Djava.io.tmpdir=" + directory);
        processes.add(builder.start());
    }

    private String readPage(String path) throws IOException {
        try (InputStream body = URI.create("http://" + COMPUTE_HOST + ":" + getPort(4) + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY)
                .getInputStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    private Connection openVerifiedConnection() throws IOException, SQLException {
        String url = "jdbc:postgresql://%s:%d/wharf?sslmode=verify-full&sslrootcert=%s"
                .formatted(COMPUTE_HOST, getPort(2), directory.resolve("certificate.pem"));
        return DriverManager.getConnection(url, "admin", PrivateFiles.readSecret(directory.resolve("password")));
    }
}
