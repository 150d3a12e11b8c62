package io.wharf.server.local;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.wharf.common.Directories;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import io.wharf.server.node.MonitoringServer;
import io.wharf.server.node.NodeState;
import io.wharf.server.node.Polling;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Starts the processes of a local cluster, with the Java installation and class path of this process. */
final class NodeLauncher {
    private static final String MAIN_CLASS = "io.wharf.server.cli.WharfCommand";
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STORAGE_RECOVERY_TIMEOUT = Duration.ofMinutes(1);
    private static final int QUOTED_LOG_LINE_COUNT = 15;

    private static final long WITNESS_HEAP_MB = 256;

    private static final List<String> THROUGHPUT_OPTIONS = List.of("-XX:-UseZGC", "-XX:+UseG1GC");

    /** With fewer cores, the optimizing compilers of ten JVMs leave too little CPU for even a light load. */
    private static final int MIN_OPTIMIZING_CORE_COUNT = 4;

    private final ClusterDirectory directory;
    private final ClusterLayout layout;
    private final Configuration configuration;
    private final ResourcePlan resources;

    NodeLauncher(ClusterDirectory directory) throws IOException {
        this.directory = directory;
        layout = directory.readLayout();
        configuration = directory.readConfiguration();
        resources = new ResourcePlan(configuration.local(), layout, Machine.readMachine());
    }

    /**
     * Starts those of {@code nodes} that are not running, and waits until each has one of {@code readyStates}. A storage node
     * may take long to verify its disk, or be too full to catch up, so it need not be up if the compute nodes serve. If only one storage
     * node or witness exits, its error is thrown once the others are ready, and they keep running. With {@link NodeState#WAITING} among {@code readyStates}, the nodes wait for their SQL ports.
     */
    void startNodes(List<LocalNode> nodes, Set<NodeState> readyStates) throws IOException {
        boolean awaitsSqlPort = readyStates.contains(NodeState.WAITING);
        List<LocalNode> stoppedNodes = new ArrayList<>();
        for (LocalNode node : nodes) {
            if (directory.getNodeDirectory(node).findProcess().isEmpty()) {
                checkPortsFree(node, awaitsSqlPort ? List.of(node.rpcPort(), node.httpPort()) : node.listPorts());
                stoppedNodes.add(node);
            }
        }
        Map<LocalNode, Process> processes = new LinkedHashMap<>();
        try {
            for (LocalNode node : stoppedNodes) {
                processes.put(node, spawnNode(node, awaitsSqlPort));
            }
            long recoveryDeadlineNanos = System.nanoTime() + STORAGE_RECOVERY_TIMEOUT.toNanos();
            for (LocalNode node : nodes) {
                if (!Polling.waitUntil(
                        () -> isReady(node, readyStates, processes)
                                || (System.nanoTime() - recoveryDeadlineNanos > 0
                                        && isRecoveringInServingCluster(node, nodes)),
                        START_TIMEOUT)) {
                    checkNoExit(processes, "");
                    throw createStartError(node, "was not ready after " + START_TIMEOUT.toSeconds() + " s");
                }
            }
        } catch (IOException | RuntimeException exception) {
            processes.values().forEach(Process::destroyForcibly);
            throw exception;
        }
        checkNoExit(processes, ", and the other nodes keep running");
    }

    private boolean isReady(LocalNode node, Set<NodeState> readyStates, Map<LocalNode, Process> processes)
            throws IOException {
        List<LocalNode> exitedNodes = List.copyOf(
                Maps.filterValues(processes, process -> !process.isAlive()).keySet());
        if (exitedNodes.size() > 1
                || exitedNodes.stream().anyMatch(LocalNode::isCompute)
                || processes.keySet().stream().noneMatch(LocalNode::isCompute)) {
            checkNoExit(processes, "");
        }
        return exitedNodes.contains(node)
                || readyStates.contains(MonitoringServer.probeState(node.host(), node.httpPort()));
    }

    private void checkNoExit(Map<LocalNode, Process> processes, String messageSuffix) throws IOException {
        for (Map.Entry<LocalNode, Process> entry : processes.entrySet()) {
            if (!entry.getValue().isAlive()) {
                throw createStartError(
                        entry.getKey(), "exited with code " + entry.getValue().exitValue() + messageSuffix);
            }
        }
    }

    private static boolean isRecoveringInServingCluster(LocalNode node, List<LocalNode> nodes) {
        return MonitoringServer.probeState(node.host(), node.httpPort()) == NodeState.RECOVERING
                && nodes.stream()
                        .anyMatch(other -> other.isCompute()
                                && MonitoringServer.probeState(other.host(), other.httpPort()) == NodeState.UP);
    }

    private Process spawnNode(LocalNode node, boolean awaitsSqlPort) throws IOException {
        // Native libraries are unpacked here, and a killed process leaves them behind.
        Path temporaryDirectory = directory.getNodeDirectory(node).path().resolve("tmp");
        try {
            var _ = Directories.resetDirectory(temporaryDirectory);
        } catch (IOException _) {
            // On a failed disk the node exits with the cause, and the other nodes still start.
        }
        MoreFiles.createParentDirectories(directory.getLogFile(node));

        List<String> command = new ArrayList<>();
        if (Machine.hasProgram("setsid")) {
            command.add("setsid");
        }
        List<Integer> coreIds = resources.computeCoreIds(getResourceGroup(node));
        if (!coreIds.isEmpty()) {
            command.addAll(List.of(
                    "taskset",
                    "--cpu-list",
                    coreIds.stream().map(String::valueOf).collect(Collectors.joining(","))));
        }
        command.addAll(listJavaArguments(node, temporaryDirectory));
        command.addAll(listNodeArguments(node));
        if (awaitsSqlPort) {
            command.add("--await-sql-port");
        }
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.getLogFile(node).toFile()));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process process = builder.start();
        directory.getNodeDirectory(node).recordSpawnedProcess(process);
        return process;
    }

    private List<String> listJavaArguments(LocalNode node, Path temporaryDirectory) throws IOException {
        Configuration.Group group = configuration.local().getGroup(getResourceGroup(node));
        long heapMb = node.isWitness() ? WITNESS_HEAP_MB : resources.computeHeapMb(node.group());
        List<String> arguments = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + heapMb + "m",
                "-XX:ErrorFile=" + directory.getLogFile(node) + ".crash",
                "-Djava.io.tmpdir=" + temporaryDirectory));
        arguments.addAll(readNodeOptions());
        arguments.addAll(group.lowPause() ? List.of() : THROUGHPUT_OPTIONS);
        arguments.addAll(listCompilerOptions(Runtime.getRuntime().availableProcessors()));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("wharf."))
                .forEach(name -> arguments.add("-D" + name + "=" + System.getProperty(name)));
        arguments.addAll(group.javaOptions());
        arguments.add(MAIN_CLASS);
        return arguments;
    }

    static List<String> listCompilerOptions(int coreCount) {
        return coreCount < MIN_OPTIMIZING_CORE_COUNT ? List.of("-XX:TieredStopAtLevel=1") : List.of();
    }

    private static List<String> readNodeOptions() throws IOException {
        return Resources.readLines(Resources.getResource(NodeLauncher.class, "jvm.options"), StandardCharsets.UTF_8)
                .stream()
                .filter(line -> line.startsWith("-"))
                .toList();
    }

    /** The witness has the cores and the JVM options of the storage nodes. */
    private static String getResourceGroup(LocalNode node) {
        return node.isWitness() ? Configuration.STORAGE_GROUP : node.group();
    }

    private List<String> listNodeArguments(LocalNode node) {
        List<String> arguments = new ArrayList<>(List.of(
                node.role(),
                "--config=" + directory.getConfigurationFile(),
                directory.getNodeDirectory(node).formatOption(),
                "--http-port=" + node.httpPort()));
        Integer zoneCount = configuration.local().zones();
        if (zoneCount != null) {
            arguments.add("--zone=" + layout.getZone(node, zoneCount));
        }
        if (!node.isCompute()) {
            arguments.add("--index=" + layout.getIndex(node));
            return arguments;
        }
        arguments.addAll(List.of(
                "--id=" + node.id(),
                "--group=" + node.group(),
                "--sql-port=" + node.sqlPort(),
                "--rpc-port=" + node.rpcPort()));
        if (layout.nodes().stream().filter(LocalNode::isCompute).findFirst().equals(Optional.of(node))) {
            arguments.add("--admin-password-file=" + directory.getPasswordFile());
        }
        return arguments;
    }

    static void checkPortsFree(LocalNode node) {
        checkPortsFree(node, node.listPorts());
    }

    private static void checkPortsFree(LocalNode node, List<Integer> ports) {
        for (int port : ports) {
            try (ServerSocket socket = new ServerSocket()) {
                socket.setReuseAddress(true);
                socket.bind(new InetSocketAddress(node.host(), port));
            } catch (IOException exception) {
                throw new UsageException(
                        "port " + port + " of node " + node.id() + " is not available (" + exception.getMessage()
                                + "); choose another --base-port",
                        exception);
            }
        }
    }

    private UsageException createStartError(LocalNode node, String problem) throws IOException {
        List<String> lines = Files.readAllLines(directory.getLogFile(node), StandardCharsets.ISO_8859_1);
        return new UsageException("node " + node.id() + " " + problem + ". The end of " + directory.getLogFile(node)
                + ":\n"
                + String.join("\n", lines.subList(Math.max(0, lines.size() - QUOTED_LOG_LINE_COUNT), lines.size())));
    }
}
