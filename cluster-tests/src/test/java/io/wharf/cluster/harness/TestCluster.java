package io.wharf.cluster.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.wharf.server.local.ClusterDirectory;
import io.wharf.server.local.ClusterLayout;
import io.wharf.server.local.LocalNode;
import io.wharf.store.PortRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A local cluster of real processes, controlled through {@code bin/wharf} and signals as an operator would. */
public final class TestCluster implements AutoCloseable {
    private static final List<String> DEFAULT_GROUPS =
            List.of("ingest", "etl", "dashboards", "science", "dev", "maintenance");

    private final ClusterDirectory directory;
    private final PortRange ports = PortRange.reservePorts();

    private final Function<List<String>, Programs.Result> launcher;

    private TestCluster(Path directory, Function<List<String>, Programs.Result> launcher) throws IOException {
        this.launcher = launcher;
        this.directory = new ClusterDirectory(directory.resolve("cluster"));
        NodeLogArchiver.registerCluster(getDirectory());
    }

    /** Starts one node for each entry of {@code groupNames}, or one in each default group. The first default group owns wharf. */
    public static TestCluster start(Path directory, String... groupNames) throws IOException {
        return startConfigured(directory, "", groupNames);
    }

    /** {@code extraConfiguration} holds TOML tables other than {@code [local]}. */
    public static TestCluster startConfigured(Path directory, String extraConfiguration, String... groupNames)
            throws IOException {
        return startFromFile(directory, writeConfiguration(directory, extraConfiguration, groupNames));
    }

    /** Starts the cluster that {@code configurationFile} describes, without the small heaps and the JVM options of tests. */
    public static TestCluster startFromFile(Path directory, Path configurationFile) throws IOException {
        return startWithLauncher(directory, configurationFile, Programs::runWharf);
    }

    /** Starts the default groups, with the default JVM options, from the release archive, unpacked into {@code directory}. */
    public static TestCluster startFromRelease(Path directory) throws IOException {
        String launcher = Programs.unpackRelease(directory).toString();
        return startWithLauncher(
                directory,
                Files.writeString(directory.resolve("test.toml"), "local.group_defaults.heap_mb = 1536"),
                arguments -> Programs.runProgram(
                        Stream.concat(Stream.of(launcher), arguments.stream()).toList(),
                        Map.of("JAVA_HOME", System.getProperty("java.home"), "WHARF_CLASSPATH", ""),
                        ""));
    }

    private static TestCluster startWithLauncher(
            Path directory, Path configurationFile, Function<List<String>, Programs.Result> launcher)
            throws IOException {
        TestCluster cluster = new TestCluster(directory, launcher);
        cluster.runWharf(
                "cluster", "start", "--base-port=" + cluster.ports.getBasePort(), "--config=" + configurationFile);
        return cluster;
    }

    /** Copies this running cluster's directory as a disk snapshot would, and starts the copy on other ports. */
    public TestCluster startCopy(Path copyDirectory, String omittedNodeId) throws IOException {
        TestCluster copy = new TestCluster(copyDirectory, launcher);
        for (LocalNode node : readLayout().nodes()) {
            pauseNode(node.id());
        }
        Programs.runProgram(
                        List.of(
                                "cp",
                                "-a",
                                getDirectory().toString(),
                                copy.getDirectory().toString()),
                        Map.of(),
                        "")
                .getCheckedOutput();
        for (LocalNode node : readLayout().nodes()) {
            resumeNode(node.id());
        }
        Path layoutFile = copy.getDirectory().resolve("cluster.json");
        JsonNode layout = new ObjectMapper().readTree(layoutFile.toFile());
        layout.withArrayProperty("nodes")
                .removeIf(node -> node.get("id").asText().equals(omittedNodeId));
        Files.writeString(layoutFile, layout.toString());
        copy.runWharf("cluster", "start", "--base-port=" + copy.ports.getBasePort());
        return copy;
    }

    /** Starts a cluster with one node in each of {@code groupNames} from the backup that {@code sourceArguments} select. */
    public static TestCluster restoreBackup(Path directory, List<String> sourceArguments, String... groupNames)
            throws IOException {
        return restoreConfigured(directory, sourceArguments, "", groupNames);
    }

    /** Like {@link #restoreBackup}, with the {@code extraConfiguration} of {@link #startConfigured}. */
    public static TestCluster restoreConfigured(
            Path directory, List<String> sourceArguments, String extraConfiguration, String... groupNames)
            throws IOException {
        TestCluster cluster = new TestCluster(directory, Programs::runWharf);
        cluster.runWharf(Stream.concat(
                        Stream.of(
                                "restore",
                                "--base-port=" + cluster.ports.getBasePort(),
                                "--config=" + writeConfiguration(directory, extraConfiguration, groupNames)),
                        sourceArguments.stream())
                .toArray(String[]::new));
        return cluster;
    }

    /** Restarts all nodes with the arguments of {@link #startConfigured}. */
    public void restartConfigured(String extraConfiguration, String... groupNames) throws IOException {
        stopCluster();
        runWharf(
                "cluster",
                "start",
                "--config=" + writeConfiguration(directory.path().getParent(), extraConfiguration, groupNames));
    }

    private static Path writeConfiguration(Path directory, String extraConfiguration, String... groupNames)
            throws IOException {
        List<String> activeGroups = groupNames.length == 0 ? DEFAULT_GROUPS : List.of(groupNames);
        // The nodes live too briefly to repay the optimizing compiler, which would take a third of the CPU.
        StringBuilder configuration = new StringBuilder(extraConfiguration + """

                [local]
                pin_cores = false
                group_defaults = { heap_mb = 1536, java_options = ["-XX:TieredStopAtLevel=1"] }
                """);
        Stream.concat(DEFAULT_GROUPS.stream(), activeGroups.stream())
                .distinct()
                .forEach(group -> configuration.append(
                        "groups.%s.nodes = %d\n".formatted(group, Collections.frequency(activeGroups, group))));
        return Files.writeString(directory.resolve("test.toml"), configuration);
    }

    /** Runs a command that must succeed, with {@code --dir} appended, and returns its output. */
    public String runWharf(String... arguments) {
        return tryWharf(arguments).getCheckedOutput();
    }

    public Programs.Result tryWharf(String... arguments) {
        return launcher.apply(Stream.concat(Stream.of(arguments), Stream.of("--dir=" + directory.path()))
                .toList());
    }

    public Path getDirectory() {
        return directory.path();
    }

    public ClusterLayout readLayout() {
        try {
            return directory.readLayout();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public JsonNode readStatus() throws IOException {
        return new ObjectMapper().readTree(runWharf("cluster", "status", "--json"));
    }

    public JsonNode readNodeStatus(String nodeId) throws IOException {
        return findEntry(readStatus().get("nodes"), "id", nodeId);
    }

    public JsonNode readDatabaseStatus(String databaseName) throws IOException {
        return findEntry(readStatus().get("databases"), "name", databaseName);
    }

    public String getOwnerNode(String databaseName) throws IOException {
        return readDatabaseStatus(databaseName).get("owner_node").asText();
    }

    /** Returns the value of a metric without labels. */
    public double readMetric(String nodeId, String metricName) throws IOException {
        return readPage(nodeId, "/metrics")
                .lines()
                .filter(line -> line.startsWith(metricName + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(metricName.length())))
                .findFirst()
                .orElseThrow();
    }

    public String readPage(String nodeId, String path) throws IOException {
        LocalNode node = readLayout().getNode(nodeId);
        URLConnection connection = URI.create("http://" + node.host() + ":" + node.httpPort() + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        String login = readLayout().user() + ":" + readLayout().password();
        connection.setRequestProperty(
                "Authorization", "Basic " + Base64.getEncoder().encodeToString(login.getBytes(StandardCharsets.UTF_8)));
        try (InputStream page = connection.getInputStream()) {
            return new String(page.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    public void startCluster() {
        runWharf("cluster", "start");
    }

    public void stopCluster() {
        runWharf("cluster", "stop");
    }

    public void startNode(String nodeId) {
        runWharf("cluster", "start-node", nodeId);
    }

    /** Sends SIGKILL, and waits for the exit. */
    public void killNode(String nodeId) throws IOException {
        findProcess(nodeId).ifPresent(ProcessHandle::destroyForcibly);
        await().atMost(Duration.ofMinutes(1)).until(() -> findProcess(nodeId).isEmpty());
    }

    /** Runs one statement for each index of {@code nodeIds} at the same time, and returns their SQLSTATEs. */
    public List<String> executeConcurrently(List<String> nodeIds, String databaseName, IntFunction<String> createSql)
            throws InterruptedException {
        CyclicBarrier barrier = new CyclicBarrier(nodeIds.size());
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            return threads
                    .invokeAll(IntStream.range(0, nodeIds.size())
                            .<Callable<String>>mapToObj(index -> () -> {
                                try (Connection connection = openConnection(nodeIds.get(index), databaseName)) {
                                    barrier.await(1, TimeUnit.MINUTES);
                                    executeSql(connection, createSql.apply(index));
                                    return "00000";
                                } catch (SQLException error) {
                                    return error.getSQLState();
                                }
                            })
                            .toList())
                    .stream()
                    .map(Future::resultNow)
                    .toList();
        }
    }

    /** Sends SIGTERM, and does not wait for the exit. */
    public void startDraining(String nodeId) throws IOException {
        sendSignal("TERM", nodeId);
    }

    public void pauseNode(String nodeId) throws IOException {
        sendSignal("STOP", nodeId);
    }

    public void resumeNode(String nodeId) throws IOException {
        sendSignal("CONT", nodeId);
    }

    public Connection openConnection(String nodeId) throws SQLException {
        return openConnection(nodeId, "wharf");
    }

    public Connection openConnection(String nodeId, String databaseName) throws SQLException {
        return openConnection(nodeId, databaseName, new Properties());
    }

    /** Logs in as the administrator unless {@code properties} says otherwise. */
    public Connection openConnection(String nodeId, String databaseName, Properties properties) throws SQLException {
        ClusterLayout layout = readLayout();
        LocalNode node = layout.getNode(nodeId);
        Properties merged = new Properties();
        merged.putAll(Map.of(
                "user", layout.user(), "password", layout.password(), "socketTimeout", "120", "connectTimeout", "60"));
        merged.putAll(properties);
        return DriverManager.getConnection(
                "jdbc:postgresql://" + node.host() + ":" + node.sqlPort() + "/" + databaseName, merged);
    }

    public void executeSql(String nodeId, String sql) throws SQLException {
        try (Connection connection = openConnection(nodeId)) {
            executeSql(connection, sql);
        }
    }

    /** Runs a query that yields one number, in a new session. */
    public long queryLong(String nodeId, String sql) throws SQLException {
        try (Connection connection = openConnection(nodeId)) {
            return queryLong(connection, sql);
        }
    }

    public static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns each row as its values, joined with bars. */
    public static List<String> queryRows(Connection connection, String sql) throws SQLException {
        List<String> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            while (result.next()) {
                StringJoiner row = new StringJoiner("|");
                for (int number = 1; number <= result.getMetaData().getColumnCount(); number++) {
                    row.add(result.getString(number));
                }
                rows.add(row.toString());
            }
        }
        return rows;
    }

    public static long queryLong(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).as("a row from %s", sql).isTrue();
            return rows.getLong(1);
        }
    }

    /** Runs {@code script}, which must succeed, and returns its unaligned output. */
    public String runPsql(String nodeId, String script) {
        return runClient(nodeId, script, "psql", "--no-psqlrc", "--no-align", "--tuples-only", "--set=ON_ERROR_STOP=1")
                .getCheckedOutput();
    }

    /** Runs a client program of PostgreSQL against the database wharf. */
    public Programs.Result runClient(String nodeId, String input, String programName, String... arguments) {
        return Programs.runProgram(
                Stream.concat(Stream.of(Programs.getPostgresProgram(programName)), Stream.of(arguments))
                        .toList(),
                createClientEnvironment(nodeId),
                input);
    }

    /** Returns the variables with which libpq and similar clients log in to the database wharf as the administrator. */
    public Map<String, String> createClientEnvironment(String nodeId) {
        ClusterLayout layout = readLayout();
        LocalNode node = layout.getNode(nodeId);
        return Map.of(
                "PGHOST",
                node.host(),
                "PGPORT",
                String.valueOf(node.sqlPort()),
                "PGUSER",
                layout.user(),
                "PGPASSWORD",
                layout.password(),
                "PGDATABASE",
                "wharf",
                "PGCLIENTENCODING",
                "UTF8");
    }

    /** Kills all nodes. */
    @Override
    public void close() throws IOException {
        try (ports) {
            for (LocalNode node : readLayout().nodes()) {
                killNode(node.id());
            }
        }
    }

    private Optional<ProcessHandle> findProcess(String nodeId) throws IOException {
        return directory.getNodeDirectory(readLayout().getNode(nodeId)).findProcess();
    }

    private void sendSignal(String signalName, String nodeId) throws IOException {
        String processId = Long.toString(findProcess(nodeId).orElseThrow().pid());
        Programs.runProgram(List.of("bash", "-c", "kill -s \"$0\" \"$1\"", signalName, processId), Map.of(), "")
                .getCheckedOutput();
    }

    private static JsonNode findEntry(JsonNode entries, String key, String value) {
        return entries.valueStream()
                .filter(entry -> entry.get(key).asText().equals(value))
                .findFirst()
                .orElseThrow(() -> new AssertionError("no entry with " + key + " = " + value + " in " + entries));
    }
}
