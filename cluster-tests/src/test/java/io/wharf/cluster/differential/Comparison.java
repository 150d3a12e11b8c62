package io.wharf.cluster.differential;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs steps in a new database on each of the two servers, and reports where the outcomes differ. */
final class Comparison {
    static final String POSTGRES_DATABASE_OPTIONS =
            "TEMPLATE template0 LOCALE_PROVIDER builtin BUILTIN_LOCALE 'C.UTF-8'";

    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
    private static final Outcome REFUSAL = Outcome.createError("0A000", "documented as refused");

    @FunctionalInterface
    interface Server {
        Connection openConnection(String databaseName, Properties properties) throws SQLException;
    }

    private final Server postgres;
    private final Server wharf;

    Comparison(Server postgres, Server wharf) {
        this.postgres = postgres;
        this.wharf = wharf;
    }

    /** Runs {@code sql}, which changes the cluster and not a database, on both servers. */
    void executeOnServers(String sql) throws SQLException {
        try (Connection expected = postgres.openConnection("postgres", new Properties());
                Connection actual = wharf.openConnection("wharf", new Properties())) {
            TestCluster.executeSql(expected, sql);
            TestCluster.executeSql(actual, sql);
        }
    }

    static PostgresServer startPostgres() throws IOException {
        return PostgresServer.start(
                Path.of(Programs.getPostgresProgram("postgres")).getParent(), Map.of("fsync", "off", "jit", "off"));
    }

    static Comparison create(PostgresServer postgres, TestCluster cluster, String nodeId) {
        return new Comparison(
                (databaseName, properties) -> DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%d/%s?user=%s&password=%s"
                                .formatted(
                                        postgres.getPort(), databaseName, PostgresServer.USER, postgres.getPassword()),
                        properties),
                (databaseName, properties) -> cluster.openConnection(nodeId, databaseName, properties));
    }

    List<String> findDifferences(List<Step> steps, Variant variant) throws SQLException, IOException {
        String databaseName = "differential_" + ProcessHandle.current().pid() + "_" + DATABASE_COUNT.incrementAndGet();
        try (Connection postgresAdministrator = postgres.openConnection("postgres", new Properties());
                Connection wharfAdministrator = wharf.openConnection("wharf", new Properties())) {
            TestCluster.executeSql(
                    postgresAdministrator, "CREATE DATABASE " + databaseName + " " + POSTGRES_DATABASE_OPTIONS);
            TestCluster.executeSql(wharfAdministrator, "CREATE DATABASE " + databaseName);
        }
        Properties properties = new Properties();
        properties.putAll(variant.getDriverProperties());
        try (Connection expected = postgres.openConnection(databaseName, properties);
                Connection actual = wharf.openConnection(databaseName, properties)) {
            TestCluster.executeSql(expected, "SET TimeZone = 'UTC'");
            TestCluster.executeSql(
                    actual, "SET TimeZone = 'UTC'; SET enable_local_executor = " + variant.usesLocalExecutor());
            List<String> differences = new ArrayList<>();
            for (Step step : steps) {
                compareStep(step, expected, actual).ifPresent(differences::add);
            }
            return differences;
        }
    }

    /** Repeats a successful query, because the second run uses cached plans and summaries, and the binary format. */
    private static Optional<String> compareStep(Step step, Connection postgres, Connection wharf) throws IOException {
        int runCount = step.text().startsWith("SELECT") ? 2 : 1;
        for (int run = 0; run < runCount; run++) {
            Outcome expected = step.isRefused() ? REFUSAL : Outcome.observeStep(step, postgres);
            Outcome actual = Outcome.observeStep(step, wharf);
            if (!expected.lines().equals(actual.lines())) {
                return Optional.of(Outcome.describeDifference(step, expected, actual));
            }
            if (expected.isError()) {
                break;
            }
        }
        return Optional.empty();
    }
}
