package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** States of a cluster that the web console misreports. */
class ConsoleKnownIssuesTest {
    @Test
    @KnownIssue(failurePattern = "console while ingest-1 drains")
    void showsDrainingNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "ingest");
                Connection connection = cluster.openConnection("ingest-1");
                HttpClient client = HttpClient.newHttpClient()) {
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> readConsole(client, cluster).contains("All nodes serve."));
            TestCluster.executeSql(connection, "BEGIN; SELECT 1");
            cluster.startDraining("ingest-1");
            await().atMost(Duration.ofSeconds(15))
                    .untilAsserted(() -> assertThat(readConsole(client, cluster))
                            .as("console while ingest-1 drains")
                            .doesNotContain("All nodes serve.")
                            .contains("it is shutting down"));
        }
    }

    private static String readConsole(HttpClient client, TestCluster cluster) throws IOException, InterruptedException {
        int port = cluster.readLayout().getNode("ingest-0").httpPort();
        byte[] login = ("admin:" + cluster.readLayout().password()).getBytes(StandardCharsets.UTF_8);
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/"))
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
}
