package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same statements on Wharf and on PostgreSQL, and compares rows, column names, types, row counts and
 * SQLSTATEs. A script has one statement on each line. One with placeholders is described instead of executed.
 */
class DifferentialTest {
    private static final String NODE = "ingest-0";

    private static TestCluster cluster;
    private static PostgresServer postgres;

    @FunctionalInterface
    private interface Probe {
        List<String> observe(Connection connection) throws SQLException;
    }

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        postgres = PostgresServer.start(
                Path.of(Programs.getPostgresProgram("postgres")).getParent(), Map.of("fsync", "off"));
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopServers() throws IOException {
        postgres.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"queries", "writes", "schema_changes", "parameters"})
    void scriptMatchesPostgres(String scriptName) throws IOException, SQLException {
        Map<String, Probe> probes = new LinkedHashMap<>();
        for (String sql : Resources.readLines(
                Resources.getResource("differential/" + scriptName + ".sql"), StandardCharsets.UTF_8)) {
            probes.put(
                    "line " + (probes.size() + 1) + ": " + sql,
                    connection ->
                            sql.contains("?") ? describeStatement(connection, sql) : runStatement(connection, sql));
        }
        compareProbes(scriptName, probes);
    }

    @Test
    void jdbcMetadataMatchesPostgres() throws SQLException {
        Map<String, Probe> probes = new LinkedHashMap<>();
        probes.put(
                "table",
                connection -> runStatement(
                        connection,
                        "CREATE TABLE t (a int, b text DEFAULT 'x', c numeric(8,2), d varchar(5)[], e timestamptz NOT NULL, PRIMARY KEY (c, a))"));
        probes.put(
                "view",
                connection -> runStatement(connection, "CREATE VIEW v AS SELECT a, c, c * 2 AS doubled FROM t"));
        probes.put("getSchemas", connection -> readRows(connection.getMetaData().getSchemas(), true));
        probes.put(
                "getTables",
                connection -> readRows(connection.getMetaData().getTables(null, "public", "%", null), true));
        probes.put(
                "getColumns",
                connection -> readRows(connection.getMetaData().getColumns(null, "public", "%", "%"), true));
        probes.put(
                "getPrimaryKeys",
                connection -> readRows(connection.getMetaData().getPrimaryKeys(null, "public", "t"), true));
        probes.put(
                "getImportedKeys",
                connection -> readRows(connection.getMetaData().getImportedKeys(null, "public", "t"), true));
        probes.put(
                "getBestRowIdentifier",
                connection ->
                        readRows(connection.getMetaData().getBestRowIdentifier(null, "public", "t", 0, false), true));
        compareProbes("metadata", probes);
    }

    @Test
    void psqlDescribesObjects() {
        String output = cluster.runPsql(NODE, """
                CREATE TABLE described (id bigint PRIMARY KEY, label varchar(8) DEFAULT 'none');
                \\l wharf
                \\dn
                \\du
                \\dt
                \\pset tuples_only off
                \\d described
                """);
        assertThat(output)
                .contains(
                        "wharf|admin|UTF8|",
                        "public|admin\n",
                        "admin|Superuser",
                        "public|described|table|admin",
                        "id|bigint||not null|",
                        "label|character varying(8)|||'none'::character varying",
                        "\"described_pkey\" PRIMARY KEY, btree (id)");
    }

    private static void compareProbes(String databaseName, Map<String, Probe> probes) throws SQLException {
        cluster.executeSql(NODE, "CREATE DATABASE " + databaseName);
        try (Connection connection = postgres.connect("postgres")) {
            TestCluster.executeSql(connection, "CREATE DATABASE " + databaseName);
        }
        try (Connection expected = postgres.connect(databaseName);
                Connection actual = cluster.openConnection(NODE, databaseName)) {
            SoftAssertions.assertSoftly(
                    softly -> probes.forEach((name, probe) -> softly.assertThat(observeOutcome(probe, actual))
                            .as(name)
                            .isEqualTo(observeOutcome(probe, expected))));
        }
    }

    private static List<String> observeOutcome(Probe probe, Connection connection) {
        try {
            return probe.observe(connection);
        } catch (SQLException error) {
            return List.of("error " + error.getSQLState());
        }
    }

    private static List<String> runStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            if (!statement.execute(sql)) {
                return List.of(statement.getUpdateCount() + " rows changed");
            }
            boolean ordered = sql.indexOf("ORDER BY", sql.lastIndexOf(')')) >= 0;
            return readRows(statement.getResultSet(), ordered);
        }
    }

    private static List<String> describeStatement(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            ParameterMetaData parameters = statement.getParameterMetaData();
            List<String> typeNames = new ArrayList<>();
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
                typeNames.add(parameters.getParameterTypeName(number));
            }
            return typeNames;
        }
    }

    /** Returns a line for each column, then one for each row. */
    private static List<String> readRows(ResultSet rows, boolean ordered) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        List<String> lines = new ArrayList<>();
        for (int number = 1; number <= columns.getColumnCount(); number++) {
            lines.add(columns.getColumnLabel(number) + " " + columns.getColumnTypeName(number));
        }
        while (rows.next()) {
            List<String> values = new ArrayList<>();
            for (int number = 1; number <= columns.getColumnCount(); number++) {
                values.add(rows.getString(number) == null ? "NULL" : "'" + rows.getString(number) + "'");
            }
            lines.add(values.toString());
        }
        if (!ordered) {
            lines.subList(columns.getColumnCount(), lines.size()).sort(null);
        }
        return lines;
    }
}
