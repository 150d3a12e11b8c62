package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializationTest {
    @Test
    void aDroppedAdministratorStaysDroppedAfterARestart(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", "CREATE ROLE dba SUPERUSER LOGIN PASSWORD 'secret'");
            Properties login = new Properties();
            login.putAll(Map.of("user", "dba", "password", "secret"));
            try (var connection = cluster.openConnection("ingest-0", "wharf", login)) {
                TestCluster.executeSql(connection, "DROP ROLE admin");
            }

            cluster.killNode("ingest-0");
            cluster.startNode("ingest-0");

            try (var connection = cluster.openConnection("ingest-0", "wharf", login)) {
                assertThat(TestCluster.queryLong(connection, "SELECT count(*) FROM pg_roles WHERE rolname = 'admin'"))
                        .isZero();
            }
        }
    }
}
