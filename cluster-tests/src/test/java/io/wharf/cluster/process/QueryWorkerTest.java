package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryWorkerTest {
    private static final String NODE = "ingest-0";
    private static final String SCHED_IDLE = "5";
    /** Indexes in a stat file of procfs, counted from the field after the command name. */
    private static final int STATE_INDEX = 0;

    private static final int POLICY_INDEX = 38;

    @Test
    void nodeOutlivesItsWorkersAndWorkersExitWithTheirNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection connection = cluster.openConnection(NODE)) {
            ProcessHandle node = ProcessHandle.of(
                            cluster.readNodeStatus(NODE).get("pid").asLong())
                    .orElseThrow();
            TestCluster.executeSql(
                    connection,
                    "SET enable_local_executor = off; CREATE TABLE t (id bigint GENERATED ALWAYS AS IDENTITY, x int)");
            assertThatThrownBy(() ->
                            TestCluster.executeSql(connection, "SET statement_timeout = 300; SELECT pg_sleep(600)"))
                    .hasMessageContaining("statement timeout");
            TestCluster.executeSql(connection, "BEGIN; INSERT INTO t (x) SELECT generate_series(1, 10000)");
            List<ProcessHandle> killedWorkers = node.children().toList();
            assertThat(killedWorkers).hasSize(2);
            killedWorkers.forEach(ProcessHandle::destroyForcibly);

            assertThat(TestCluster.queryLong(connection, "SELECT count(DISTINCT id) FROM t"))
                    .isEqualTo(10_000);
            // A new worker has not registered the rules of any time zone.
            TestCluster.executeSql(connection, "SET TIME ZONE 'Asia/Tokyo'");
            assertThat(TestCluster.queryLong(connection, "SELECT min(extract(hour FROM to_timestamp(x)))::int FROM t"))
                    .isEqualTo(9);
            TestCluster.executeSql(connection, "SELECT pg_sleep(0); COMMIT");
            assertThat(cluster.queryLong(NODE, "SELECT count(*) FROM t")).isEqualTo(10_000);
            List<ProcessHandle> workers = node.children().toList();
            assertThat(workers).hasSize(2).doesNotContainAnyElementsOf(killedWorkers);
            for (ProcessHandle worker : workers) {
                assertThat(hasIdleThread(worker))
                        .isEqualTo(worker.info().commandLine().orElseThrow().endsWith(" heavy"));
            }

            cluster.killNode(NODE);
            await().atMost(Duration.ofMinutes(1)).until(() -> workers.stream().noneMatch(QueryWorkerTest::isRunning));
        }
    }

    /** An orphan stays a zombie in a container whose first process does not reap it. */
    private static boolean isRunning(ProcessHandle process) {
        return !readStatField(Path.of("/proc/" + process.pid()), STATE_INDEX)
                .orElse("Z")
                .equals("Z");
    }

    private static boolean hasIdleThread(ProcessHandle process) throws IOException {
        try (Stream<Path> tasks = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
            return tasks.anyMatch(task -> readStatField(task, POLICY_INDEX).equals(Optional.of(SCHED_IDLE)));
        }
    }

    private static Optional<String> readStatField(Path task, int fieldIndex) {
        try {
            String text = Files.readString(task.resolve("stat"));
            return Optional.of(Splitter.on(' ')
                    .splitToList(text.substring(text.lastIndexOf(')') + 2))
                    .get(fieldIndex));
        } catch (IOException taskExited) {
            return Optional.empty();
        }
    }
}
