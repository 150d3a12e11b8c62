package io.wharf.cluster.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadOutcomeTest {
    @Test
    void lostResponseToCommitIsAnUnknownOutcome(@TempDir Path directory) throws Exception {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start(directory, "etl");
                ServerSocket proxy = new ServerSocket(0, 1, loopback)) {
            cluster.executeSql("etl-0", "CREATE TABLE target (id int)");
            int sqlPort = cluster.readNodeStatus("etl-0").get("sql_port").asInt();
            var _ = threads.submit(() -> {
                try (Socket client = proxy.accept();
                        Socket server = new Socket(loopback, sqlPort)) {
                    var _ = threads.submit(() -> client.getInputStream().transferTo(server.getOutputStream()));
                    forwardUntilCommit(server, client);
                    return null;
                }
            });

            Programs.Result result = Programs.runWharf(
                    List.of(
                            "load",
                            "--table=target",
                            "--server=127.0.0.1:" + proxy.getLocalPort(),
                            Files.writeString(directory.resolve("input.csv"), "id\n1\n")
                                    .toString()),
                    cluster.createClientEnvironment("etl-0"));

            assertThat(cluster.queryLong("etl-0", "SELECT count(*) FROM target"))
                    .isEqualTo(1);
            assertThat(result.errors()).contains("may have been loaded", "40003");
        }
    }

    private static void forwardUntilCommit(Socket server, Socket client) throws IOException {
        byte[] buffer = new byte[1 << 16];
        for (int length = server.getInputStream().read(buffer);
                length > 0 && !new String(buffer, 0, length, ISO_8859_1).contains("COMMIT");
                length = server.getInputStream().read(buffer)) {
            client.getOutputStream().write(buffer, 0, length);
        }
    }
}
