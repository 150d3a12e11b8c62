package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements whose effect on a setting or a generator differs from PostgreSQL's. */
class SideEffectKnownIssuesTest {
    private static final String SESSION_SETUP = "SET enable_local_executor = off; SET job.total = 'initial'";
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.start(directory, "ingest");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    @KnownIssue(failurePattern = "but was: \"initial\"")
    void evaluatesUnreadSetConfig() throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute(SESSION_SETUP);
            statement.execute(
                    "SELECT count(*) FROM (SELECT set_config('job.total', count(*)::text, false) FROM generate_series(1, 3)) s");
            assertThat(queryLastColumn(statement, "SHOW job.total")).isEqualTo("3");
        }
    }

    @Test
    @KnownIssue(failurePattern = "but was: \"initial\"")
    void readsSettingAfterSetConfigOfSameStatement() throws SQLException {
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            statement.execute(SESSION_SETUP);
            assertThat(
                            queryLastColumn(
                                    statement,
                                    "SELECT set_config('job.total', count(*)::text, false), current_setting('job.total') FROM generate_series(1, 3)"))
                    .isEqualTo("3");
        }
    }

    @Test
    @KnownIssue(failurePattern = "reached its maximum value")
    void revokedRoleCannotExhaustSerialThroughPermanentClone() throws SQLException {
        cluster.executeSql("ingest-0", "CREATE USER maria PASSWORD 'secret'");
        cluster.executeSql(
                "ingest-0",
                "CREATE TABLE orders (id smallserial, quantity int);"
                        + "GRANT SELECT, INSERT ON orders TO maria; GRANT CREATE ON SCHEMA public TO maria");
        Properties login = new Properties();
        login.putAll(Map.of("user", "maria", "password", "secret"));
        try (Connection connection = cluster.openConnection("ingest-0", "wharf", login);
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE copied CLONE orders");
            cluster.executeSql("ingest-0", "REVOKE ALL ON orders FROM maria");
            assertThatThrownBy(
                            () -> statement.execute("INSERT INTO copied (quantity) SELECT generate_series(1, 40000)"))
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            error -> assertThat(error.getSQLState()).isIn("2200H", "42501"));
        }
        try (Connection connection = cluster.openConnection("ingest-0");
                Statement statement = connection.createStatement()) {
            assertThat(statement.executeUpdate("INSERT INTO orders (quantity) VALUES (1)"))
                    .isEqualTo(1);
        }
    }

    private static String queryLastColumn(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(rows.getMetaData().getColumnCount());
        }
    }
}
