package io.wharf.bench.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.bench.harness.Clock;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** Controls the processes of a local cluster, through signals and the {@code cluster} commands of {@code wharfCommand}. */
record LocalNodes(
        CommandLine wharfCommand, Path directory, @Nullable Path previousProgram) {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    record Node(String id, String role, String group, String zone, long processId) {
        boolean isStorage() {
            return role.equals("storage");
        }

        boolean isWitness() {
            return role.equals("witness");
        }
    }

    /** The nodes, and the owner and the epoch of each database by name. */
    record Status(List<Node> nodes, Map<String, String> ownerIds, Map<String, Long> epochs) {}

    /** Returns once all nodes are up and all databases accept writes. */
    Status awaitHealthyCluster() throws IOException {
        long deadline = Clock.getNanos() + TIMEOUT.toNanos();
        while (true) {
            JsonNode status = new ObjectMapper().readTree(runClusterCommand("status", "--json"));
            JsonNode nodes = status.path("nodes");
            JsonNode databases = status.path("databases");
            if (nodes.valueStream().allMatch(node -> node.path("state").asText().equals("up"))
                    && !databases.isEmpty()
                    && databases
                            .valueStream()
                            .allMatch(database -> database.path("writable").asBoolean())) {
                return new Status(
                        nodes.valueStream()
                                .map(node -> new Node(
                                        node.path("id").asText(),
                                        node.path("role").asText(),
                                        node.path("group").asText(),
                                        node.path("zone").asText(),
                                        node.path("pid").asLong()))
                                .toList(),
                        databases
                                .valueStream()
                                .collect(Collectors.toMap(
                                        database -> database.path("name").asText(),
                                        database -> database.path("owner_node").asText())),
                        databases
                                .valueStream()
                                .collect(Collectors.toMap(
                                        database -> database.path("name").asText(),
                                        database -> database.path("epoch").asLong())));
            }
            if (Clock.getNanos() > deadline) {
                throw new IOException("the cluster did not recover within %d s: %s %s"
                        .formatted(TIMEOUT.toSeconds(), nodes, databases));
            }
            Clock.sleep(POLL_INTERVAL);
        }
    }

    /** Starts all nodes that are not running. */
    void startNodes() throws IOException {
        runClusterCommand("start");
    }

    void restartNodes() throws IOException {
        runClusterCommand("restart");
    }

    void restartWithPreviousRelease() throws IOException {
        runProgram(
                "env",
                "-u",
                "WHARF_CLASSPATH",
                Objects.requireNonNull(previousProgram).toAbsolutePath().toString(),
                "cluster",
                "restart",
                "--dir=" + directory);
    }

    void sendSignal(String signalName, List<Node> nodes) throws IOException {
        runProgram(Stream.concat(
                        Stream.of("sh", "-c", "kill -s \"$0\" \"$@\"", signalName),
                        nodes.stream().map(node -> Long.toString(node.processId)))
                .toArray(String[]::new));
    }

    /** Sends a signal that ends the processes, and waits until they have released their directories. */
    void endNodes(String signalName, List<Node> nodes) throws IOException {
        sendSignal(signalName, nodes);
        long deadline = Clock.getNanos() + TIMEOUT.toNanos();
        // While storage nodes are exiting, the status command would wait for its timeout.
        for (Node node : nodes) {
            ProcessHandle.of(node.processId)
                    .ifPresent(process -> process.onExit()
                            .completeOnTimeout(process, 1, TimeUnit.SECONDS)
                            .join());
        }
        while (new ObjectMapper()
                .readTree(runClusterCommand("status", "--json"))
                .path("nodes")
                .valueStream()
                .anyMatch(entry -> nodes.stream()
                        .anyMatch(node -> node.processId == entry.path("pid").asLong()))) {
            if (Clock.getNanos() > deadline) {
                throw new IOException(
                        "%s did not exit within %d s of SIG%s".formatted(nodes, TIMEOUT.toSeconds(), signalName));
            }
            Clock.sleep(POLL_INTERVAL);
        }
    }

    Path getDataDirectory(Node storageNode) {
        return directory.resolve(storageNode.id).resolve("data");
    }

    static void runProgram(String... command) throws IOException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }

    @CanIgnoreReturnValue
    private String runClusterCommand(String... arguments) throws IOException {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        CommandLine command = new CommandLine(
                        Objects.requireNonNull(wharfCommand.getSubcommands().get("cluster"))
                                .<Object>getCommand()
                                .getClass())
                .setExecutionExceptionHandler(wharfCommand.getExecutionExceptionHandler())
                .setOut(writer)
                .setErr(writer);
        if (command.execute(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory))
                        .toArray(String[]::new))
                != 0) {
            throw new IOException("cluster " + arguments[0] + " failed: " + output);
        }
        return output.toString();
    }
}
