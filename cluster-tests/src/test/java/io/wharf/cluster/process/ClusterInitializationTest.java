package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterInitializationTest {
    @Test
    void aProcessWhoseSqlPortIsTakenDoesNotReplaceTheRunningNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            assertThatThrownBy(() -> Programs.runWharf(List.of(
                                    "compute",
                                    "--config=" + cluster.getDirectory().resolve("wharf.toml"),
                                    "--dir=" + directory.resolve("second"),
                                    "--id=ingest-0",
                                    "--group=ingest",
                                    "--rpc-port=0",
                                    "--sql-port="
                                            + cluster.readLayout()
                                                    .getNode("ingest-0")
                                                    .sqlPort()))
                            .getCheckedOutput())
                    .hasMessageContaining("in use");

            assertThat(cluster.queryLong("ingest-0", "SELECT count(*) FROM wharf_history"))
                    .isEqualTo(1);
        }
    }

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
