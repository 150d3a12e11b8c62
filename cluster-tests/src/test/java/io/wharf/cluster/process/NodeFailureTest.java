package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.wharf.cluster.harness.TestCluster;
import io.wharf.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills and pauses real processes while clients on all groups write. */
class NodeFailureTest {
    private static final String OWNER = "ingest-0";
    private static final String[] COMPUTE_NODES = {OWNER, "etl-0", "dashboards-0"};
    private static final Duration PROMISED_TAKEOVER_TIME = Duration.ofSeconds(15);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    private TestCluster cluster;
    private InsertLoad load;

    @BeforeEach
    void startClusterAndLoad(@TempDir Path directory) throws Exception {
        cluster = TestCluster.start(directory, "ingest", "etl", "dashboards");
        load = new InsertLoad(cluster, "commits", COMPUTE_NODES);
        for (String nodeId : COMPUTE_NODES) {
            load.awaitCommits(nodeId, RECOVERY_TIMEOUT);
        }
        assertThat(cluster.getOwnerNode("wharf")).isEqualTo(OWNER);
    }

    @AfterEach
    void killClusterAndLoad() throws IOException {
        cluster.close();
        load.close();
    }

    private void awaitUp(String nodeId) {
        await("recovery of " + nodeId)
                .atMost(RECOVERY_TIMEOUT)
                .until(() ->
                        cluster.readNodeStatus(nodeId).get("state").asText().equals("up"));
    }

    @Test
    void killedOwnerLosesNoAcknowledgedCommit() throws Exception {
        long epoch = cluster.readDatabaseStatus("wharf").get("epoch").asLong();
        cluster.killNode(OWNER);
        load.awaitCommits("etl-0", PROMISED_TAKEOVER_TIME);

        assertThat(cluster.readNodeStatus(OWNER).get("state").asText()).isEqualTo("down");
        JsonNode database = cluster.readDatabaseStatus("wharf");
        assertThat(database.get("owner_group").asText()).isNotEqualTo("ingest");
        assertThat(database.get("epoch").asLong()).isGreaterThan(epoch);

        cluster.startNode(OWNER);
        await("return of ownership")
                .atMost(RECOVERY_TIMEOUT)
                .until(() -> cluster.getOwnerNode("wharf").equals(OWNER));
        load.awaitCommits(OWNER, RECOVERY_TIMEOUT);
        load.verifyHistory(COMPUTE_NODES);
    }

    @Test
    void ownerPausedForTwentySecondsLosesNoAcknowledgedCommit() throws Exception {
        Instant resumeTime = Instant.now().plusSeconds(20);
        cluster.pauseNode(OWNER);
        load.awaitCommits("etl-0", PROMISED_TAKEOVER_TIME);

        assertThat(cluster.readNodeStatus(OWNER).get("state").asText()).isEqualTo("unresponsive");
        assertThat(cluster.getOwnerNode("wharf")).isNotEqualTo(OWNER);

        Thread.sleep(Duration.between(Instant.now(), resumeTime));
        cluster.resumeNode(OWNER);
        load.awaitCommits(OWNER, RECOVERY_TIMEOUT);
        load.verifyHistory(COMPUTE_NODES);
    }

    @Test
    void restartedStorageNodeFormsTheNextMajority() throws Exception {
        cluster.killNode("storage-0");
        load.awaitCommits("etl-0", RECOVERY_TIMEOUT);
        assertThat(cluster.readNodeStatus("storage-0").get("state").asText()).isEqualTo("down");

        cluster.startNode("storage-0");
        awaitUp("storage-0");
        cluster.killNode("storage-1");
        load.awaitCommits("etl-0", RECOVERY_TIMEOUT);
        load.verifyHistory(COMPUTE_NODES);
    }

    @Test
    void anyTwoStorageNodesServeAfterOverlappingFailures() throws Exception {
        cluster.killNode("storage-0");
        cluster.killNode("storage-1");
        cluster.startNode("storage-1");
        load.awaitCommits("etl-0", RECOVERY_TIMEOUT);

        awaitUp("storage-1");
        cluster.pauseNode("storage-2");
        cluster.startNode("storage-0");
        load.awaitCommits("etl-0", RECOVERY_TIMEOUT);
        load.verifyHistory(COMPUTE_NODES);
    }

    @Test
    void nodeWithoutStorageSaysSoAndRefusesWithoutWaiting() throws Exception {
        try (Connection connection = cluster.openConnection(OWNER)) {
            cluster.pauseNode("storage-0");
            cluster.pauseNode("storage-1");
            await().atMost(RECOVERY_TIMEOUT)
                    .untilAsserted(() -> assertThatThrownBy(() ->
                                    TestCluster.executeSql(connection, "CREATE TABLE IF NOT EXISTS refused (id int)"))
                            .hasMessageContaining("storage has answered no request of this node")
                            .hasFieldOrPropertyWithValue("SQLState", "57P03"));
        }
        JsonNode status = cluster.readNodeStatus(OWNER);
        assertThat(status.get("state").asText()).isEqualTo("unavailable");
        assertThat(status.get("problem").asText()).contains("storage does not answer");
        assertThat(cluster.readMetric(OWNER, "wharf_owned_databases")).isZero();

        cluster.resumeNode("storage-0");
        cluster.resumeNode("storage-1");
        load.awaitCommits(OWNER, RECOVERY_TIMEOUT);
        assertThat(cluster.readNodeStatus(OWNER).get("state").asText()).isEqualTo("up");
        load.verifyHistory(COMPUTE_NODES);
    }

    @Test
    void killingAllNodesLosesNoAcknowledgedCommit() throws Exception {
        for (LocalNode node : cluster.readLayout().nodes()) {
            cluster.killNode(node.id());
        }
        assertThat(cluster.readStatus().findValuesAsText("state")).containsOnly("down");

        cluster.startCluster();
        load.awaitCommits("dashboards-0", RECOVERY_TIMEOUT);
        load.verifyHistory(COMPUTE_NODES);
    }
}
