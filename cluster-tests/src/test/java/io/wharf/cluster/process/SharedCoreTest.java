package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Two groups on one core. */
class SharedCoreTest {
    private static final String MEASURED_NODE = "ingest-0";
    private static final String BUSY_NODE = "science-0";
    private static final Duration LATENCY_LIMIT = Duration.ofMillis(200);
    private static final Duration IDLE_LATENCY = Duration.ofMillis(130);
    private static final int MAX_HASHED_BYTES = 60_000_000;

    @Test
    @EnabledIf("canPinProcesses")
    @KnownIssue(isIntermittent = true, failurePattern = "the latency beside a busy group")
    void keepsTheLatencyOfAGroupBesideABusyOne(@TempDir Path directory) throws Exception {
        List<Integer> coreIds = Machine.readMachine().coreIds();
        AtomicBoolean isFinished = new AtomicBoolean();
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "science");
                Connection measured = cluster.openConnection(MEASURED_NODE);
                Connection busy = cluster.openConnection(BUSY_NODE);
                ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String nodeId : List.of(MEASURED_NODE, BUSY_NODE)) {
                String processId = cluster.readNodeStatus(nodeId).get("pid").asText();
                // The exit code is ignored, because a thread can end during the command.
                Programs.runProgram(List.of("taskset", "-apc", coreIds.getLast().toString(), processId), Map.of(), "");
            }
            int hashedBytes = 1_000_000;
            while (hashedBytes < MAX_HASHED_BYTES
                    && measureLatency(measured, hashedBytes).compareTo(IDLE_LATENCY) < 0) {
                hashedBytes += hashedBytes / 5;
            }
            Future<?> load = threads.submit(() -> {
                while (!isFinished.get()) {
                    measureLatency(busy, 1_000_000);
                }
                return null;
            });
            Duration latency;
            try {
                latency = measureLatency(measured, hashedBytes);
            } finally {
                isFinished.set(true);
            }
            load.get();

            assertThat(latency).as("the latency beside a busy group").isLessThan(LATENCY_LIMIT);
        }
    }

    static boolean canPinProcesses() throws IOException {
        return !Machine.readMachine().coreIds().isEmpty();
    }

    /** Returns the least of five times. */
    private static Duration measureLatency(Connection connection, int hashedBytes) throws SQLException {
        List<Duration> latencies = new ArrayList<>();
        for (int run = 0; run < 5; run++) {
            long startNanos = System.nanoTime();
            TestCluster.queryLong(connection, "SELECT length(md5(repeat('x', %d)))".formatted(hashedBytes));
            latencies.add(Duration.ofNanos(System.nanoTime() - startNanos));
        }
        return Collections.min(latencies);
    }
}
