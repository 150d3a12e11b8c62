package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job at a small size, on real processes from the release archive, so it needs {@code mvn verify}. It checks answers, not latencies. */
class MixedBenchmarkTest {
    @TempDir
    Path directory;

    @Test
    void completesWithRightAnswersWhileTheMergeUpdatesHotKeys() throws IOException {
        Path reportFile = directory.resolve("report.json");
        try (TestCluster cluster = TestCluster.startFromRelease(directory)) {
            cluster.runWharf(
                    "bench",
                    "mixed",
                    "--seed=1",
                    "--json=" + reportFile,
                    "--rows=100000",
                    "--merge-rows=20000",
                    "--merge-hot-keys=100",
                    "--multiple=0.03",
                    "--connections=20",
                    "--warmup-seconds=2",
                    "--before-seconds=1",
                    "--after-seconds=3",
                    "--bursts=1",
                    "--closed-loop-seconds=1",
                    "--scans=1",
                    "--other-databases=1");
        }
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(report.path("reconciliation").asText()).isEqualTo("exact");
        assertThat(report.path("checked_answers").asLong()).isGreaterThan(100);
        assertThat(report.path("wrong_answers").asLong()).isZero();
    }
}
