package io.wharf.cluster.differential;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.differential.SessionPair.Result;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs public test suites on PostgreSQL and on both executors. It runs only when it is selected by name: see docs/reference/sql.md. */
class SuiteRunner {
    private static final String NODE = "ingest-0";
    private static final String HEALTH_CHECK =
            "SET enable_local_executor = off; SELECT count(*) FROM generate_series(1, 2)";
    private static final String ORACLE_ROLE = "suite";
    private static final long ORACLE_PROCESS_BYTES = 2L << 30;
    private static final Map<String, String> ORACLE_SETTINGS = Map.of(
            "fsync", "off",
            "jit", "off",
            "max_parallel_workers_per_gather", "0",
            "statement_timeout", "3s",
            "temp_file_limit", "256MB",
            "max_wal_size", "256MB",
            "TimeZone", "UTC");

    private static TestCluster cluster;
    private static PostgresServer postgres;

    private final Queue<String> emptyDatabaseNames = new ConcurrentLinkedQueue<>();
    private final AtomicInteger databaseCount = new AtomicInteger();
    private final Map<String, Map<Verdict, Integer>> verdictCounts = new TreeMap<>();

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException, SQLException {
        postgres = PostgresServer.startWithLauncher(
                Path.of(Programs.getPostgresProgram("postgres")).getParent(),
                ORACLE_SETTINGS,
                List.of("prlimit", "--as=" + ORACLE_PROCESS_BYTES));
        executeOnPostgres("CREATE ROLE %s LOGIN PASSWORD '%s'".formatted(ORACLE_ROLE, postgres.getPassword()));
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    @Test
    void suitesMatchPostgres() throws Exception {
        String directoryName = System.getProperty("wharf.suites.directory");
        assertThat(directoryName).as("wharf.suites.directory").isNotNull();
        Path directory = Path.of(directoryName);
        Pattern filter = Pattern.compile(System.getProperty("wharf.suites.filter", ""));
        Path reportFile = Path.of(System.getProperty("wharf.suites.report", "target/suites.txt"));
        int failureCount = 0;
        try (Writer report = Files.newBufferedWriter(reportFile);
                Stream<Path> files = Files.walk(directory);
                ExecutorService threads = Executors.newFixedThreadPool(Integer.getInteger("wharf.suites.threads", 4))) {
            List<Callable<Integer>> runs = new ArrayList<>();
            for (Path file : files.sorted().toList()) {
                Path name = directory.relativize(file);
                for (SuiteFormat format : SuiteFormat.values()) {
                    if (name.startsWith(format.getDirectoryName())
                            && format.isScript(name)
                            && filter.matcher(name.toString()).find()) {
                        for (Variant variant : List.of(Variant.TAIL_LOCAL, Variant.TAIL_GENERAL)) {
                            runs.add(() -> recordResults(report, name, variant, runFile(format, file, variant)));
                        }
                    }
                }
            }
            assertThat(runs).as("files in %s that match %s", directory, filter).isNotEmpty();
            for (Future<Integer> run : threads.invokeAll(runs)) {
                failureCount += run.get();
            }
            for (Map.Entry<String, Map<Verdict, Integer>> counts : verdictCounts.entrySet()) {
                report.write("== TOTAL %s %s%n".formatted(counts.getKey(), counts.getValue()));
            }
        }
        assertThat(failureCount)
                .as("differences in %s", reportFile.toAbsolutePath())
                .isZero();
    }

    /** Returns the number of failures among {@code results}. */
    private synchronized int recordResults(Writer report, Path name, Variant variant, List<Result> results)
            throws IOException {
        Map<Verdict, Integer> counts =
                verdictCounts.computeIfAbsent(name.getName(0) + " " + variant, _ -> new EnumMap<>(Verdict.class));
        for (Result result : results) {
            counts.merge(result.verdict(), 1, Integer::sum);
            if (!result.description().isEmpty()) {
                report.write("== %s %s %s%n%s%n".formatted(result.verdict(), name, variant, result.description()));
            }
        }
        report.flush();
        return (int)
                results.stream().filter(result -> result.verdict().isFailure()).count();
    }

    /** Runs {@code file} in an empty database on each server. The loss of a connection ends the file. */
    private List<Result> runFile(SuiteFormat format, Path file, Variant variant) throws IOException {
        List<Result> results = new ArrayList<>();
        try {
            String emptyName = emptyDatabaseNames.poll();
            String databaseName = emptyName == null ? createDatabases() : emptyName;
            try (SessionPair sessions = openSessions(databaseName, variant)) {
                for (Step step : format.readSetupSteps(file)) {
                    runStep(sessions, step);
                }
                for (Step step : format.readSteps(file)) {
                    results.add(runStep(sessions, step));
                }
            }
            try (SessionPair sessions = openSessions(databaseName, variant)) {
                TestCluster.executeSql(sessions.wharf(), HEALTH_CHECK);
                if (sessions.dropAllObjects()) {
                    emptyDatabaseNames.add(databaseName);
                }
            }
        } catch (SQLException error) {
            results.add(new Result(Verdict.CRASH, "after %d statements: %s".formatted(results.size(), error)));
            restartUnusableNode();
        }
        return results;
    }

    @CanIgnoreReturnValue
    private static Result runStep(SessionPair sessions, Step step) throws SQLException, IOException {
        Result result = sessions.compareStep(step);
        if (Boolean.getBoolean("wharf.suites.flush") && result.verdict() == Verdict.SAME) {
            sessions.flushWrittenRows(step);
        }
        return result;
    }

    private String createDatabases() throws SQLException {
        String databaseName = "suite_" + databaseCount.incrementAndGet();
        executeOnPostgres("CREATE DATABASE %s OWNER %s %s"
                .formatted(databaseName, ORACLE_ROLE, Comparison.POSTGRES_DATABASE_OPTIONS));
        cluster.executeSql(NODE, "CREATE DATABASE " + databaseName);
        return databaseName;
    }

    private static SessionPair openSessions(String databaseName, Variant variant) throws SQLException {
        Properties properties = new Properties();
        properties.putAll(variant.getDriverProperties());
        // The driver closes the named statement of a plain Statement only after a garbage collection.
        properties.setProperty("prepareThreshold", "0");
        properties.setProperty("maxResultBuffer", "32M");
        Connection actual = cluster.openConnection(NODE, databaseName, properties);
        TestCluster.executeSql(
                actual,
                "SET TimeZone = 'UTC'; SET statement_timeout = '20s'; SET enable_local_executor = "
                        + variant.usesLocalExecutor());
        Connection expected = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s?user=%s&password=%s"
                        .formatted(postgres.getPort(), databaseName, ORACLE_ROLE, postgres.getPassword()),
                properties);
        TestCluster.executeSql(expected, "SET TimeZone = 'UTC'");
        return new SessionPair(expected, actual);
    }

    private static synchronized void restartUnusableNode() throws IOException {
        try {
            cluster.executeSql(NODE, HEALTH_CHECK);
        } catch (SQLException error) {
            cluster.killNode(NODE);
            cluster.startNode(NODE);
            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .untilAsserted(() -> cluster.executeSql(NODE, HEALTH_CHECK));
        }
    }

    /** Waits for the recovery that follows the crash of a backend. */
    private static void executeOnPostgres(String sql) throws SQLException {
        try (Connection connection = await().pollDelay(Duration.ZERO)
                .atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> postgres.connect("postgres"), _ -> true)) {
            TestCluster.executeSql(connection, sql);
        }
    }
}
