package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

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

/** pgjdbc builds its UPDATE from the source table and column of each result column. */
class UpdatableResultSetTest {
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
}
