package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.Programs;
import io.wharf.store.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TutorialTest {
    private static final Path HOME = Path.of(System.getProperty("wharf.home"));

    @Test
    void printsTheDocumentedOutput(@TempDir Path directory) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        List<String> commands = readCodeBlocks("sh");
        try (PortRange ports = PortRange.reservePorts()) {
            // The environment replaces the first block, which chooses the directory and the ports.
            String script = "cd \"$0\"\n" + String.join("", commands.subList(1, commands.size()));
            String output = Programs.runProgram(
                            List.of("bash", "-ec", script, HOME.toString()),
                            Map.of(
                                    "cluster_directory",
                                    clusterDirectory.toString(),
                                    "base_port",
                                    String.valueOf(ports.getBasePort()),
                                    "PATH",
                                    System.getenv("WHARF_POSTGRES_BIN") + ":" + System.getenv("PATH"),
                                    "WHARF_JAVA_OPTIONS",
                                    "-Dwharf.warmupSeconds=1",
                                    "WHARF_CLASSPATH",
                                    System.getProperty("java.class.path"),
                                    "JAVA_HOME",
                                    System.getProperty("java.home")),
                            "")
                    .getCheckedOutput();
            assertThat(output).containsSubsequence(readCodeBlocks("text"));
        } finally {
            Programs.runWharf(List.of("cluster", "stop", "--dir=" + clusterDirectory));
        }
    }

    private static List<String> readCodeBlocks(String language) throws IOException {
        return Pattern.compile("```" + language + "\n(.*?)```", Pattern.DOTALL)
                .matcher(Files.readString(HOME.resolve("docs/tutorial.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
    }
}
