package io.wharf.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** PostgreSQL gives right answers, so the checks of each workload must accept all of them. */
@EnabledIfEnvironmentVariable(named = "WHARF_POSTGRES_BIN", matches = ".+")
@Tag("slow")
class PostgresWorkloadsTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mixed --profile baseline --rows 40000 --merge-rows 5000 --merge-alone --random-keys --multiple 0.05 --connections 20 --warmup-seconds 1 --before-seconds 1"
                        + " --after-seconds 1 --bursts 1 --closed-loop-seconds 1 --other-databases 1",
                "mixed --rows 40000 --merge-rows 5000 --heavy-rate 10 --multiple 0.05 --connections 20 --warmup-seconds 1 --before-seconds 1"
                        + " --after-seconds 3 --bursts 0 --closed-loop-seconds 1 --other-databases 0",
                "mixed --data-set day --update-percent 80 --random-keys --merge-alone --merge-hot-keys 0 --rows 40000 --merge-rows 5000 --multiple 0.05"
                        + " --connections 20 --warmup-seconds 1 --before-seconds 1 --after-seconds 1 --bursts 0 --closed-loop-seconds 0 --other-databases 0",
                "mixed --profile wide --uuid-keys --rows 20000 --merge-rows 5000 --multiple 0.1 --connections 20 --warmup-seconds 1 --before-seconds 1"
                        + " --after-seconds 1 --bursts 0 --closed-loop-seconds 0 --other-databases 0",
                "mixed --profile statements --statements 500 --rows 30000 --merge-rows 5000 --multiple 0.05 --query-factor 0.5 --connections 20 --warmup-seconds 1 --before-seconds 1"
                        + " --after-seconds 2 --bursts 0 --closed-loop-seconds 0 --other-databases 0",
                "merge --rows 20000 --merge-rows 10000 --duckdb",
                "copy --rows 20000",
                "commits --connections 2 --warmup-seconds 0 --seconds 1",
                "tpch --scale-factor 0.01 --repetitions 1",
                "overload --archive-mb 16 --rows 20000 --multiple 0.02 --connections 5 --warmup-seconds 0 --seconds 1 --intensity 1 --floods JOINS,COLD_READS,UNREAD"
            })
    void acceptsEveryAnswer(String arguments) throws IOException {
        Path reportFile = directory.resolve("report.json");
        List<String> command = new ArrayList<>(List.of(arguments.split(" ", -1)));
        command.addAll(List.of(
                "--seed", "1", "--json", reportFile.toString(), "--postgres-bin", System.getenv("WHARF_POSTGRES_BIN")));
        command.addAll(
                List.of("--postgres-setting", "shared_buffers=128MB", "--postgres-setting", "max_connections=200"));
        int exitCode = new CommandLine(new BenchCommand()).execute(command.toArray(String[]::new));
        JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
        assertThat(exitCode).as(report.path("problems").toString()).isZero();
        assertThat(report.path("checked_answers").asLong()).isPositive();
    }
}
