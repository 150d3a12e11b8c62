package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.catalog.Catalog;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.RegistrationCheck;
import io.wharf.server.node.ComputeNode;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStartTest extends InProcessCluster {
    @ParameterizedTest
    @ValueSource(strings = {"catalog/topology", "catalog/access-policy"})
    void initializesAClusterThroughAStorageOutage(String key) throws IOException {
        InProcessNode node = startNode("ingest-0");
        node.store.injectOnce(Operation.WRITE, key, FaultyStore.LOSE_REQUEST);

        ComputeNode.initializeCluster(new Catalog(node.store), node.service, "secret");

        assertThat(catalog.readTopology().findDatabase(ComputeNode.INITIAL_DATABASE))
                .isPresent();
        assertThat(catalog.findRole(ComputeNode.ADMIN_USER)).isPresent();
    }

    @Test
    void refusesStorageOnWhichANodeRunsWithoutAClusterIdentity() {
        InProcessNode earlier = startNode("ingest-0");

        assertThatThrownBy(() -> RegistrationCheck.checkNoEarlierRelease(store, CommitOptions.DEFAULT))
                .hasMessageContaining("ingest-0 runs an earlier release");
        earlier.killNode();
        waitUntilAsserted(() -> RegistrationCheck.checkNoEarlierRelease(store, AUTOMATIC_FAILOVER));
    }
}
