package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableHistoryTest {
    @Test
    void loginsAndDefinitionsOutlastTheirNode(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl")) {
            Properties login = new Properties();
            login.putAll(Map.of("user", "nobody", "password", "wrong"));
            assertThatThrownBy(() -> cluster.openConnection("etl-0", "wharf", login))
                    .hasFieldOrPropertyWithValue("SQLState", "28P01");
            cluster.executeSql("etl-0", "CREATE TABLE audited (id int)");
            String query =
                    "SELECT kind, usename, error_code, query FROM wharf_query_history WHERE node_id = 'etl-0' AND kind <> 'statement' ORDER BY first_start";
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> cluster.runPsql("ingest-0", query).contains("audited"));
            cluster.killNode("etl-0");
            assertThat(cluster.runPsql("ingest-0", query).lines())
                    .containsExactly(
                            "login|nobody|28P01|127.0.0.1",
                            "login|admin||127.0.0.1",
                            "definition|admin||CREATE TABLE audited (id int)");
        }
    }
}
