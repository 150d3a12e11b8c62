package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The locks of a node's sessions end with the node. */
class LockFailoverTest {
    @Test
    void locksOfAPausedOrKilledNodePassToAWaiter(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl");
                Connection waiter = cluster.openConnection("ingest-0")) {
            TestCluster.executeSql(waiter, "CREATE TABLE guarded (id int); SET lock_timeout = '1min'");
            try (Connection holder = cluster.openConnection("etl-0")) {
                TestCluster.executeSql(holder, "BEGIN; SELECT pg_advisory_lock(1); INSERT INTO guarded VALUES (1)");
                assertThat(TestCluster.queryLong(waiter, "SELECT pg_try_advisory_lock(1)::int"))
                        .isZero();
                cluster.pauseNode("etl-0");
                TestCluster.executeSql(waiter, "SELECT pg_advisory_lock(1)");
                cluster.resumeNode("etl-0");
                assertThatThrownBy(() -> TestCluster.executeSql(holder, "COMMIT"))
                        .isInstanceOf(SQLException.class);
                assertThat(TestCluster.queryLong(waiter, "SELECT count(*) FROM guarded"))
                        .isZero();
            }

            await().atMost(Duration.ofMinutes(1))
                    .ignoreExceptions()
                    .until(() -> cluster.queryLong("etl-0", "SELECT pg_try_advisory_xact_lock(2)::int") == 1);
            try (Connection holder = cluster.openConnection("etl-0")) {
                TestCluster.executeSql(holder, "SELECT pg_advisory_lock(2)");
                cluster.killNode("etl-0");
                TestCluster.executeSql(waiter, "SELECT pg_advisory_lock(2)");
            }
        }
    }
}
