package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.common.admission.DelayLimits;
import io.wharf.common.admission.OverloadDetector;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The known issues of sessions and their admission. */
class SessionKnownIssueTest {
    private static final String NODE = "ingest-0";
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
    @KnownIssue(failurePattern = "zero-length delimited identifier|syntax error")
    void updatesRowThroughResultSet() throws SQLException {
        cluster.executeSql(
                NODE, "CREATE TABLE items (id int PRIMARY KEY, amount int); INSERT INTO items VALUES (1, 1)");
        try (Connection connection = cluster.openConnection(NODE);
                Statement statement =
                        connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
                ResultSet rows = statement.executeQuery("SELECT id, amount FROM items")) {
            assertThat(rows.next()).isTrue();
            rows.updateInt("amount", 2);
            rows.updateRow();
        }
        assertThat(cluster.queryLong(NODE, "SELECT amount FROM items")).isEqualTo(2);
    }

    @Test
    @KnownIssue(failurePattern = "prepared statement \"S_1\" does not exist")
    void executesProtocolStatementFromSql() throws SQLException {
        try (Connection connection = cluster.openConnection(NODE);
                PreparedStatement statement = connection.prepareStatement("SELECT 7")) {
            // pgjdbc names a statement at its fifth execution.
            for (int count = 0; count < 5; count++) {
                statement.execute();
            }
            assertThat(TestCluster.queryLong(connection, "EXECUTE \"S_1\"")).isEqualTo(7);
        }
    }

    @Test
    @KnownIssue(failurePattern = "admitted after 10 s of overload")
    void refusesOverloadOfNewQueue() {
        OverloadDetector detector = new OverloadDetector(DelayLimits.INTERACTIVE);
        boolean admitted = true;
        for (long nowNanos = 0;
                nowNanos <= Duration.ofSeconds(10).toNanos();
                nowNanos += Duration.ofMillis(1).toNanos()) {
            admitted = detector.tryAdmit(
                    nowNanos, nowNanos, 500, Duration.ofSeconds(2).toNanos());
        }
        assertThat(admitted).as("admitted after 10 s of overload").isFalse();
    }
}
