package io.wharf.bench.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The system under test: a Wharf cluster or a PostgreSQL server. */
public final class Target {
    private static final Duration SOCKET_TIMEOUT = Duration.ofMinutes(30);

    private final boolean postgres;
    private final Map<Group, List<String>> addresses;
    private final Map<String, ProcessHandle> localProcesses = new TreeMap<>();
    private final Properties properties = new Properties();
    private final AtomicInteger connectionCount = new AtomicInteger();
    /** Keeps thousands of clients that start together within the server's accept queue. */
    private final Semaphore connectPermits = new Semaphore(32);

    private volatile @Nullable Findings sessionEndFindings;

    private Target(boolean postgres, Function<Group, List<String>> listAddresses, String user, String password) {
        this.postgres = postgres;
        this.addresses = Stream.of(Group.values()).collect(Collectors.toMap(group -> group, listAddresses));
        properties.setProperty("user", user);
        properties.setProperty("password", password);
        properties.setProperty("prepareThreshold", "1");
        properties.setProperty("ApplicationName", "wharf-bench");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("socketTimeout", Long.toString(SOCKET_TIMEOUT.toSeconds()));
    }

    public static Target of(PostgresServer server) {
        return new Target(
                true, _ -> List.of("127.0.0.1:" + server.getPort()), PostgresServer.USER, server.getPassword());
    }

    /** Reads a file in the format of {@code wharf cluster status --json}. */
    public static Target readClusterFile(Path file) throws IOException {
        if (!Files.exists(file)) {
            throw new IOException(file + " does not exist; run wharf cluster start first");
        }
        JsonNode cluster = new ObjectMapper().readTree(file.toFile());
        Target target = new Target(
                false,
                group -> cluster.path("nodes")
                        .valueStream()
                        .filter(node -> node.path("group").asText().equals(group.getName()))
                        .map(node -> node.path("host").asText() + ":"
                                + node.path("sql_port").asInt())
                        .toList(),
                cluster.path("user").asText(),
                cluster.path("password").asText());
        for (JsonNode node : cluster.path("nodes")) {
            if (node.path("pid").isNumber()
                    && node.path("host").asText("127.0.0.1").startsWith("127.")) {
                ProcessHandle.of(node.path("pid").asLong())
                        .ifPresent(process ->
                                target.localProcesses.put(node.path("id").asText(), process));
            }
        }
        return target;
    }

    /** Returns, by node id, the processes on this machine that the cluster file names. */
    Map<String, ProcessHandle> getLocalProcesses() {
        return localProcesses;
    }

    /** Returns the time since the first of the nodes on this machine started. */
    public Optional<Duration> findUptime() {
        return localProcesses.values().stream()
                .flatMap(process -> process.info().startInstant().stream())
                .min(Instant::compareTo)
                .map(startTime -> Duration.between(startTime, Instant.now()));
    }

    /** From now on, reports to {@code findings} as failed each request that succeeds only after its session has ended. */
    public void reportSessionEndsTo(Findings findings) {
        sessionEndFindings = findings;
    }

    /** Returns whether a request of {@code group} that was repeated after {@code sessionEnd} was reported as failed. */
    boolean reportSessionEnd(Group group, SQLException sessionEnd) {
        Findings findings = sessionEndFindings;
        if (findings != null) {
            findings.reportFailure(
                    group.getName() + " session ended", sessionEnd.getSQLState() + " " + sessionEnd.getMessage());
        }
        return findings != null;
    }

    public boolean isPostgres() {
        return postgres;
    }

    public String getName() {
        return postgres ? "PostgreSQL" : "Wharf";
    }

    /** Returns the groups that have a node. */
    public List<Group> listGroups() {
        return Stream.of(Group.values())
                .filter(group -> !addresses.getOrDefault(group, List.of()).isEmpty())
                .toList();
    }

    /** Connects to the group's nodes in turn, and fails if that node refuses the session. */
    public Connection connect(Group group, String database) throws SQLException {
        List<String> groupAddresses = addresses.getOrDefault(group, List.of());
        if (groupAddresses.isEmpty()) {
            throw new SQLException("the cluster has no node in the group " + group.getName());
        }
        return connect(
                groupAddresses.get(Math.floorMod(connectionCount.getAndIncrement(), groupAddresses.size())), database);
    }

    /** Runs {@code action} once on each node of {@code groups} that accepts a connection. */
    public void runOnEachNode(List<Group> groups, String database, Client.Attempt<?> action) throws SQLException {
        for (Group group : groups) {
            for (String address : addresses.getOrDefault(group, List.of())) {
                try (Connection connection = connect(address, database)) {
                    action.run(connection);
                } catch (SQLException exception) {
                    if (!Client.isConnectFailure(exception) && !Client.isRefusal(exception)) {
                        throw exception;
                    }
                }
            }
        }
    }

    private Connection connect(String address, String database) throws SQLException {
        connectPermits.acquireUninterruptibly();
        try {
            return DriverManager.getConnection("jdbc:postgresql://" + address + "/" + database, properties);
        } finally {
            connectPermits.release();
        }
    }

    /** Creates an empty database that the ingest group owns, in place of any that an earlier run left. */
    public void recreateDatabase(String database) throws SQLException {
        try (Client client = new Client(this, Group.INGEST, postgres ? "postgres" : "wharf")) {
            client.executeStatements("DROP DATABASE IF EXISTS " + database, "CREATE DATABASE " + database);
        }
    }
}
