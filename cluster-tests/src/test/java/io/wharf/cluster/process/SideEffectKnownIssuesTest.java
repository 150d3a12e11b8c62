package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements whose effect on a setting differs from PostgreSQL's. */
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

    private static String queryLastColumn(Statement statement, String sql) throws SQLException {
        try (ResultSet rows = statement.executeQuery(sql)) {
            assertThat(rows.next()).isTrue();
            return rows.getString(rows.getMetaData().getColumnCount());
        }
    }
}
