package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentDdlTest {
    @Test
    void simpleQueriesFollowChangingResultType(@TempDir Path directory) throws Exception {
        Properties simpleMode = new Properties();
        simpleMode.put("preferQueryMode", "simple");
        try (TestCluster cluster = TestCluster.start(directory, "ingest");
                Connection migration = cluster.openConnection("ingest-0");
                Connection client = cluster.openConnection("ingest-0", "wharf", simpleMode);
                ExecutorService executor = Executors.newSingleThreadExecutor()) {
            TestCluster.executeSql(client, "CREATE TABLE t (id int PRIMARY KEY, v int)");
            Future<?> alterations = executor.submit(() -> {
                for (int round = 0; round < 40; round++) {
                    TestCluster.executeSql(migration, "ALTER TABLE t ALTER v TYPE bigint");
                    TestCluster.executeSql(migration, "ALTER TABLE t DROP v, ADD v int");
                }
                return null;
            });
            long rowCount = 0;
            while (!alterations.isDone()) {
                try {
                    assertThat(TestCluster.queryLong(
                                    client, "INSERT INTO t VALUES (%d, 1) RETURNING *".formatted(rowCount)))
                            .isEqualTo(rowCount);
                    rowCount++;
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
                }
                assertThat(TestCluster.queryLong(client, "SELECT count(*), max(v) FROM t"))
                        .isEqualTo(rowCount);
            }
            alterations.get();
            assertThat(rowCount).isPositive();
        }
    }
}
