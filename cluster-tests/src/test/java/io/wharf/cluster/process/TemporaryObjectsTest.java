package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryObjectsTest {
    @Test
    void theObjectsOfANodeThatStaysDownAreDropped(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl");
                var crashed = cluster.openConnection("etl-0")) {
            TestCluster.executeSql(
                    crashed, "CREATE TABLE orders (id int); CREATE TEMPORARY VIEW recent AS TABLE orders");
            cluster.killNode("etl-0");
            Thread.sleep(Duration.ofSeconds(5));

            assertThatCode(() -> cluster.executeSql("ingest-0", "DROP TABLE orders"))
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void onlyTheObjectsOfACrashedProcessAreDropped(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest", "etl");
                var crashed = cluster.openConnection("etl-0")) {
            TestCluster.executeSql(
                    crashed, "CREATE TABLE orders (id int); CREATE TEMPORARY VIEW recent AS TABLE orders");
            cluster.killNode("etl-0");
            cluster.startNode("etl-0");

            try (var live = cluster.openConnection("etl-0")) {
                TestCluster.executeSql(live, "CREATE TEMPORARY TABLE staging AS SELECT 7 AS id");
                await().atMost(Duration.ofSeconds(45))
                        .ignoreExceptions()
                        .untilAsserted(() -> cluster.executeSql("ingest-0", "DROP TABLE IF EXISTS orders"));
                Thread.sleep(Duration.ofSeconds(3));
                assertThat(TestCluster.queryLong(live, "TABLE staging")).isEqualTo(7);
            }
        }
    }
}
