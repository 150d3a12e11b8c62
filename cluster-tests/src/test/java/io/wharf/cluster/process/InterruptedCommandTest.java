package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.ClusterLayout;
import io.wharf.server.local.LocalNode;
import io.wharf.server.node.NodeDirectory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedCommandTest {
    @Test
    void statusWaitsForAClusterThatAnswersLate(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            for (LocalNode node : cluster.readLayout().nodes()) {
                cluster.pauseNode(node.id());
            }
            Future<JsonNode> status = executor.submit(cluster::readStatus);
            Thread.sleep(Duration.ofSeconds(10));
            for (LocalNode node : cluster.readLayout().nodes()) {
                cluster.resumeNode(node.id());
            }

            assertThat(status.get().get("databases").findValuesAsText("name")).containsExactly("wharf");
        }
    }

    @Test
    void restartCompletesAnInterruptedRestartOfALaterNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Path substituteDirectory = cluster.getDirectory().resolve("etl-0_substitute");
            // The paused node does not stop, so the command waits with a running substitute.
            cluster.pauseNode("etl-0");
            Future<?> restart = executor.submit(() -> cluster.runWharf("cluster", "restart", "etl-0"));
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> !findProcesses(substituteDirectory).isEmpty()
                            && new NodeDirectory(substituteDirectory)
                                    .findProcess()
                                    .isPresent());
            findProcesses(substituteDirectory).getFirst().parent().orElseThrow().destroyForcibly();
            assertThatThrownBy(restart::get).isInstanceOf(ExecutionException.class);
            cluster.resumeNode("etl-0");

            assertThat(cluster.runWharf("cluster", "restart", "ingest-0", "etl-0"))
                    .contains("ingest-0", "etl-0");

            assertThat(findProcesses(substituteDirectory)).isEmpty();
            assertThat(cluster.queryLong("etl-0", "SELECT 1")).isOne();
        }
    }

    @Test
    void stopEndsTheNodesOfAnInterruptedStart(@TempDir Path directory) throws Exception {
        Path pauseFile = directory.resolve("jvm.paused");
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            cluster.runWharf("cluster", "stop");
            // The JVMs wait before they lock their directories.
            Path configurationFile = cluster.getDirectory().resolve("wharf.toml");
            Files.writeString(
                    configurationFile,
                    Files.readString(configurationFile)
                            .replace(
                                    "java_options = [",
                                    "java_options = ['-XX:+UnlockDiagnosticVMOptions', '-XX:+PauseAtStartup', '-XX:PauseAtStartupFile=%s',"
                                            .formatted(pauseFile)));
            Future<?> start = executor.submit(() -> cluster.runWharf("cluster", "start"));
            int nodeCount = cluster.readLayout().nodes().size();
            await().atMost(Duration.ofMinutes(2))
                    .during(Duration.ofSeconds(2))
                    .until(() -> findProcesses(pauseFile).size() == nodeCount);
            findProcesses(pauseFile).getFirst().parent().orElseThrow().destroyForcibly();
            assertThatThrownBy(start::get).isInstanceOf(ExecutionException.class);

            cluster.runWharf("cluster", "stop");
            assertThat(findProcesses(pauseFile)).isEmpty();
        } finally {
            findProcesses(pauseFile).forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void commandsWorkBesideAFailedStorageDisk(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", "CREATE TABLE orders AS SELECT 7 AS id");
            cluster.killNode("storage-1");
            // Reading a directory is an I/O error, also for root.
            for (String fileName : List.of("node.lock", "spawned.pid")) {
                Path file = cluster.getDirectory().resolve("storage-1", fileName);
                Files.delete(file);
                Files.createDirectory(file);
            }

            assertThat(cluster.readStatus().get("databases").findValuesAsText("name"))
                    .containsExactly("wharf");
            cluster.runWharf("cluster", "stop");
            assertThatThrownBy(() -> cluster.runWharf("cluster", "start")).hasMessageContaining("keep running");
            assertThat(cluster.queryLong("ingest-0", "TABLE orders")).isEqualTo(7);
        }
    }

    private static List<ProcessHandle> findProcesses(Path argument) {
        return ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(argument.toString()))
                .toList();
    }

    @Test
    void aStorageNodeWhosePortIsTakenIsNotAdded(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            ClusterLayout layout = cluster.readLayout();
            int port = IntStream.iterate(layout.getNode("storage-2").rpcPort(), candidate -> candidate + 1)
                    .filter(candidate -> layout.nodes().stream()
                            .noneMatch(node -> node.rpcPort() == candidate || node.httpPort() == candidate))
                    .findFirst()
                    .orElseThrow();

            try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                assertThatThrownBy(() -> cluster.runWharf("cluster", "add-node", "storage"))
                        .hasMessageContaining("is not available");
            }
            assertThat(cluster.readLayout()).isEqualTo(layout);
        }
    }

    @Test
    void aKilledRestoreCannotBeStartedAndCanBeRepeated(
            @TempDir Path directory, @TempDir Path newDirectory, @TempDir Path location) throws Exception {
        try (TestCluster original = TestCluster.start(directory, "ingest")) {
            original.executeSql("ingest-0", "CREATE TABLE orders AS SELECT 7 AS id");
            original.runWharf("backup", location.toString());
        }
        Path target = newDirectory.resolve("cluster");
        Callable<TestCluster> restore =
                () -> TestCluster.restoreBackup(newDirectory, List.of(location.toString()), "ingest");
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<TestCluster> killed = executor.submit(restore);
            await().atMost(Duration.ofMinutes(2)).until(() -> Files.exists(target.resolve("witness/node.lock")));
            ProcessHandle.current()
                    .children()
                    .filter(child -> child.info().commandLine().orElse("").contains(location.toString()))
                    .forEach(ProcessHandle::destroyForcibly);
            assertThatThrownBy(killed::get).isInstanceOf(ExecutionException.class);

            assertThatThrownBy(() -> Programs.runWharf(List.of("cluster", "start", "--dir=" + target))
                            .getCheckedOutput())
                    .hasMessageContaining("incomplete restore");
            try (TestCluster restored = restore.call()) {
                assertThat(restored.queryLong("ingest-0", "TABLE orders")).isEqualTo(7);
            }
        } finally {
            var _ = Programs.runWharf(List.of("cluster", "stop", "--dir=" + target));
        }
    }
}
