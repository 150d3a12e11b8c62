package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.console.ConsoleHandler;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The web console of the node ingest-0, over HTTP. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_CONNECTION_COUNT = 4;
    private static final String ANALYST_LOGIN = "maría:pass:wörd";
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    private static TestCluster cluster;
    private static String adminLogin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = TestCluster.startConfigured(
                directory, "[compute]\nmax_connections = " + MAX_CONNECTION_COUNT, "ingest", "etl");
        adminLogin = "admin:" + cluster.readLayout().password();
        cluster.executeSql("ingest-0", "CREATE USER maría PASSWORD 'pass:wörd'");
    }

    @AfterAll
    static void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    void requiresTheLoginOfARoleThatMayUseTheGroup() throws Exception {
        for (String login : List.of("", "admin", "admin:", "admin:wrong", "nobody:wrong", "admin:\0\u200e")) {
            HttpResponse<String> response = sendRequest(createRequest("ingest-0", "/", login));
            assertThat(response.statusCode()).as(login).isEqualTo(401);
            assertThat(response.headers().firstValue("WWW-Authenticate")).isPresent();
            assertThat(response.body()).doesNotContain("ingest");
        }
        assertThat(readStatusCode(createRequest("ingest-0", "/", "").setHeader("Authorization", "Basic %%%")))
                .isEqualTo(401);
        assertThat(readStatusCode(createRequest("etl-0", "/", ANALYST_LOGIN))).isEqualTo(200);
        cluster.executeSql("etl-0", "REVOKE USAGE ON COMPUTE GROUP etl FROM PUBLIC");
        assertThat(readStatusCode(createRequest("etl-0", "/", ANALYST_LOGIN))).isEqualTo(403);
        assertThat(readStatusCode(createRequest("etl-0", "/other", adminLogin))).isEqualTo(404);
        assertThat(readStatusCode(createRequest("etl-0", "/", adminLogin).DELETE()))
                .isEqualTo(405);
    }

    @Test
    void showsStatementsOfOtherNodesAsTextAndOnlyToTheirUser() throws Exception {
        try (Connection connection = cluster.openConnection("etl-0");
                Statement statement = connection.createStatement();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Boolean> query = threads.submit(() -> statement.execute("SELECT '<script>marker', pg_sleep(100)"));
            await().atMost(TIMEOUT).until(() -> readPage(adminLogin).contains("&lt;script&gt;marker"));
            assertThat(readPage(adminLogin)).containsOnlyOnce("<script").contains("src=\"console.js\"");
            assertThat(readPage(ANALYST_LOGIN)).doesNotContain("marker");
            statement.cancel();
            assertThatThrownBy(query::get).hasCauseInstanceOf(SQLException.class);
        }
    }

    @Test
    void showsOtherGroupsAndStorageOnlyWithPermission() throws Exception {
        assertThat(readPage(adminLogin)).contains("group-ingest", "group-etl", "storage-0");
        assertThat(readPage(ANALYST_LOGIN))
                .contains("group-ingest")
                .doesNotContain("group-etl", "storage-0", "S3 bucket");
    }

    @Test
    void cancelsAStatementThroughAnotherNode() throws Exception {
        try (Connection connection = cluster.openConnection("etl-0");
                Statement statement = connection.createStatement();
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            long processId = TestCluster.queryLong(connection, "SELECT pg_backend_pid()");
            Future<Boolean> query = threads.submit(() -> statement.execute("SELECT pg_sleep(99)"));
            await().atMost(TIMEOUT)
                    .untilAsserted(
                            () -> assertThat(readPage(adminLogin)).contains(">" + processId + "<", "pg_sleep(99)"));
            cluster.executeSql("ingest-0", "SELECT pg_cancel_backend(%d)".formatted(processId));
            assertThatThrownBy(query::get).cause().hasFieldOrPropertyWithValue("SQLState", "57014");
        }
    }

    @Test
    void showsLatencyAndRefusalsOfTheGroupThatHadThem() throws Exception {
        List<Connection> connections = new ArrayList<>();
        assertThatThrownBy(() -> {
                    while (connections.size() <= MAX_CONNECTION_COUNT) {
                        connections.add(cluster.openConnection("etl-0"));
                        TestCluster.queryLong(connections.getLast(), "SELECT 1");
                    }
                })
                .hasFieldOrPropertyWithValue("SQLState", "53300");
        for (Connection connection : connections) {
            connection.close();
        }
        awaitText("Group etl is refusing work: 1 of its requests");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readGroupPanel("etl"))
                        .contains("Refusals</dt><dd>1<", "<path class=\"refusals\" d=\"M", "<path class=\"p99\" d=\"M")
                        .containsPattern("Median</dt><dd>[0-9.]+ m?s<"));
        assertThat(readGroupPanel("ingest")).contains("Refusals</dt><dd>0<");
        assertThat(
                        cluster.runPsql(
                                "ingest-0",
                                "SELECT group_name, refusal_count, statement_count > 0, cpu_seconds > 0 FROM wharf_group_usage ORDER BY 1"))
                .isEqualTo("etl|1|t|t\ningest|0|t|t\n");
        assertThat(sendRequest(createRequest("etl-0", "/metrics", "")).body())
                .contains("wharf_refusals_total 1.0", "wharf_statements_seconds_bucket{le=\"0.2\"}");
    }

    /** A request without credentials needs neither the engine nor the sampler. */
    @ParameterizedTest
    @CsvSource({
        "192.0.2.2, 192.0.2.1, 403",
        "2001:db8::2, 2001:db8::1, 403",
        "192.0.2.1, 192.0.2.1, 401",
        "127.0.0.2, 127.0.0.1, 401"
    })
    @SuppressWarnings("NullAway")
    void refusesOtherHostsBeforeRequestingAPassword(String clientAddress, String serverAddress, int expectedStatus)
            throws IOException {
        FakeHttpExchange exchange = new FakeHttpExchange(clientAddress, serverAddress);
        exchange.getRequestHeaders().set("X-Forwarded-For", "127.0.0.1");
        new ConsoleHandler(null, "ingest", null, null, null).handle(exchange);
        assertThat(exchange.getResponseCode()).isEqualTo(expectedStatus);
        assertThat(exchange.getResponseHeaders().containsKey("WWW-Authenticate"))
                .isEqualTo(expectedStatus == 401);
    }

    @Test
    void showsStatementTimeoutsAsErrors() throws Exception {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute("SET statement_timeout = 20");
            for (int index = 0; index < 20; index++) {
                assertThatThrownBy(() -> statement.execute("SELECT pg_sleep(10)"))
                        .hasFieldOrPropertyWithValue("SQLState", "57014");
            }
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readGroupPanel("ingest"))
                        .contains("Errors</dt><dd>20<", "<path class=\"errors\" d=\"M"));
    }

    @Test
    void showsADeadWitness() throws Exception {
        cluster.killNode("witness");
        awaitText("witness cannot serve", "Without a witness", "start-node witness");
        cluster.startNode("witness");
        awaitText("witness up", "All nodes serve.");
    }

    @Test
    void showsTheHistoryAndTheSubscriptions() throws Exception {
        cluster.executeSql(
                "ingest-0",
                "CREATE SUBSCRIPTION \"<i>feed\" CONNECTION 'host=127.0.0.1 user=u password=hunter2' PUBLICATION p WITH (connect = false, slot_name = NONE)");
        for (String path : List.of("/history", "/subscriptions")) {
            assertThat(sendRequest(createRequest("ingest-0", path, adminLogin)).body())
                    .contains(
                            "&lt;i&gt;feed",
                            createRequest("etl-0", "/", "").build().uri().toString())
                    .doesNotContain("hunter2");
        }
        assertThat(sendRequest(createRequest("ingest-0", "/history", ANALYST_LOGIN))
                        .body())
                .contains("Recent errors")
                .doesNotContain("feed");
    }

    @Test
    void printsTheConsoleUrlOfEachComputeNode() throws Exception {
        assertThat(cluster.runWharf("cluster", "start"))
                .contains(
                        createRequest("ingest-0", "/", "").build().uri().toString(),
                        createRequest("etl-0", "/", "").build().uri().toString());
    }

    @Test
    void scriptKeepsThePageTruthful() throws Exception {
        awaitText("All nodes serve.");
        Programs.runProgram(
                        List.of(Programs.getToolProgram("WHARF_NODE_BIN", "node"), "src/test/clients/console.test.mjs"),
                        Map.of(
                                "CONSOLE_URL",
                                createRequest("ingest-0", "/", "").build().uri().toString(),
                                "CONSOLE_LOGIN",
                                adminLogin),
                        "")
                .getCheckedOutput();
    }

    @Test
    void recordsLoginsButNoStatementsOfTheServerAsARole() throws Exception {
        cluster.executeSql("ingest-0", "CREATE USER aaron SUPERUSER PASSWORD 'secret'");
        cluster.executeSql(
                "ingest-0",
                "CREATE SUBSCRIPTION idle CONNECTION 'host=127.0.0.1 user=u' PUBLICATION p WITH (connect = false, slot_name = NONE)");
        assertThat(readStatusCode(createRequest("ingest-0", "/subscriptions", adminLogin)))
                .isEqualTo(200);
        assertThat(readStatusCode(createRequest("ingest-0", "/", "aaron:wrong")))
                .isEqualTo(401);

        assertThat(cluster.runPsql(
                        "ingest-0", "SELECT kind, error_code, query FROM wharf_query_history WHERE usename = 'aaron'"))
                .isEqualTo("login|28P01|127.0.0.1\n");
    }

    @Test
    @Order(Integer.MAX_VALUE - 4)
    void showsADrainingNodeAndThenItsStop() throws Exception {
        cluster.runWharf("cluster", "add-node", "etl");
        try (Connection connection = cluster.openConnection("etl-1")) {
            awaitText("etl-1 up", "All nodes serve.");
            TestCluster.executeSql(connection, "BEGIN; SELECT 1");
            cluster.startDraining("etl-1");
            awaitText("etl-1 draining", "etl-1 cannot serve: it is shutting down");
        }
        cluster.runWharf("cluster", "remove-node", "etl-1");
        awaitText("All nodes serve.");
        cluster.runWharf("cluster", "restart", "etl-0");
        cluster.startDraining("etl-0");
        awaitText("etl-0 was stopped. Group etl has no other running node", "start-node etl-0");
        assertThat(readPage(adminLogin)).doesNotContain("etl-0_substitute");
        await().atMost(TIMEOUT)
                .until(() ->
                        cluster.readNodeStatus("etl-0").get("state").asText().equals("down"));
        cluster.startNode("etl-0");
    }

    @Test
    @Order(Integer.MAX_VALUE - 3)
    void showsAnEvictedNodeThatIsPausedAsUnresponsive() throws Exception {
        cluster.pauseNode("etl-0");
        try {
            assertThat(cluster.tryWharf("cluster", "start-node", "etl-0").errors())
                    .contains("is running, but has not answered");
            await().atMost(TIMEOUT)
                    .until(() -> cluster.runPsql("ingest-0", "SELECT state FROM wharf_nodes WHERE node_id = 'etl-0'")
                            .equals("evicted\n"));
            awaitText("etl-0 cannot serve: its process does not answer");
        } finally {
            cluster.resumeNode("etl-0");
        }
        awaitText("All nodes serve.");
    }

    @Test
    @Order(Integer.MAX_VALUE - 2)
    void showsFailedNodesAndTheNewOwner() throws Exception {
        cluster.executeSql("etl-0", "CREATE DATABASE \"<b>sales\"");
        awaitText("&lt;b&gt;sales etl etl etl-0 up 1", "storage-2 up", "All nodes serve.");
        cluster.killNode("etl-0");
        cluster.pauseNode("storage-2");
        awaitText("etl-0 down", "&lt;b&gt;sales etl ingest ingest-0 up 2", "storage-1 up", "storage-2 unresponsive");
        awaitText(
                "storage-2 cannot serve: its process does not answer",
                "Redundancy is reduced",
                "start-node storage-2",
                "etl-0 cannot serve: its process is not running");
        cluster.executeSql("ingest-0", "REVOKE USAGE ON COMPUTE GROUP etl FROM PUBLIC");
        assertThat(readPage(ANALYST_LOGIN)).doesNotContain("etl-0", "storage-2", "All nodes serve.");
    }

    @Test
    @Order(Integer.MAX_VALUE - 1)
    void omitsTheRemovedLastNodeOfAGroup() throws Exception {
        cluster.runWharf("cluster", "remove-node", "etl-0");
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(readPage(adminLogin)).doesNotContain("group-etl", "etl-0", "Group etl"));
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void refreshesTheErrorPageWhileStorageIsUnavailable() throws Exception {
        cluster.killNode("storage-0");
        cluster.killNode("storage-1");
        await().atMost(TIMEOUT).untilAsserted(() -> {
            HttpResponse<String> response = sendRequest(createRequest("ingest-0", "/", adminLogin));
            assertThat(response.statusCode()).isEqualTo(503);
            assertThat(response.headers().firstValue("Refresh")).hasValue("5");
        });
    }

    /** Waits until the page, without its tags, contains all of {@code expectedTexts}. */
    private static void awaitText(String... expectedTexts) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readPage(adminLogin).replaceAll("(<[^>]*>|\\s)++", " "))
                        .contains(expectedTexts));
    }

    private static String readGroupPanel(String groupName) throws Exception {
        String page = readPage(adminLogin);
        int startIndex = page.indexOf("<article id=\"group-" + groupName + "\"");
        return page.substring(startIndex, page.indexOf("</article>", startIndex));
    }

    private static String readPage(String login) throws Exception {
        HttpResponse<String> response = sendRequest(createRequest("ingest-0", "/", login));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body();
    }

    private static int readStatusCode(HttpRequest.Builder request) throws Exception {
        return sendRequest(request).statusCode();
    }

    private static HttpResponse<String> sendRequest(HttpRequest.Builder request) throws Exception {
        return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    /** An empty {@code login} sends no credentials. */
    private static HttpRequest.Builder createRequest(String nodeId, String path, String login) {
        int port = cluster.readLayout().getNode(nodeId).httpPort();
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path));
        String token = Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8));
        return login.isEmpty() ? request : request.header("Authorization", "Basic " + token);
    }
}
