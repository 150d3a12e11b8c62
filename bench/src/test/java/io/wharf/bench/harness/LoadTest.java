package io.wharf.bench.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadTest {
    private static final List<String> PHASES = List.of("measured");

    @TempDir
    Path directory;

    private final Findings findings = new Findings();
    private final Timeline timeline = new Timeline();
    private final LatencyRecorder recorder = new LatencyRecorder("test", timeline, findings);
    private final AtomicInteger requestCount = new AtomicInteger();

    @Test
    void measuresLatencyFromTheScheduledTime() throws IOException {
        runRequests(_ -> {
            Clock.sleep(Duration.ofMillis(20));
            return Request.Check.NONE;
        });
        // The ten requests are scheduled at one instant on one connection, so the last waits for the other nine.
        assertThat(recorder.summarizePhases(PHASES).maxMillis()).isGreaterThanOrEqualTo(200);
        assertThat(recorder.summarizePhases(PHASES).requestCount()).isEqualTo(10);
        assertThat(findings.isClean()).isTrue();
    }

    @Test
    void countsAFailedRequestAsAMissOverTheLimit() throws IOException {
        runRequests(_ -> {
            throw new SQLException("failed", "XX000");
        });
        assertThat(recorder.summarizePhases(PHASES).missCount()).isEqualTo(10);
        assertThat(recorder.findWorstWindowMillis(PHASES)).isGreaterThanOrEqualTo(200);
        assertThat(findings.isClean()).isFalse();
    }

    private void runRequests(Request request) throws IOException {
        Target target = Target.readClusterFile(Files.writeString(directory.resolve("cluster.json"), "{}"));
        timeline.startPhase(PHASES.getFirst());
        long sendTime = Clock.getNanos();
        Schedule schedule = () -> requestCount.getAndIncrement() < 10 ? sendTime : Clock.NEVER;
        Load load = new Load(List.of(new Client(target, Group.DEV, "unused")), schedule, _ -> request, recorder);
        await().until(() -> requestCount.get() > 10);
        Load.stopLoads(List.of(load));
    }
}
