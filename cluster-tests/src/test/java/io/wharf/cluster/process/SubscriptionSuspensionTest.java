package io.wharf.cluster.process;

import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SubscriptionSuspensionTest extends SubscriptionTestBase {
    @Test
    void suspendsASubscriptionDuringWhichTwoNodesHaveExited() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int)");
        createSubscription("TABLE orders", "enabled = false, disable_on_error");
        try (Connection writer = postgres.connect(databaseName)) {
            // Each attempt waits for this transaction until its node exits.
            TestCluster.executeSql(writer, "BEGIN; INSERT INTO orders VALUES (1)");
            alterSubscription("ENABLE");
            Set<String> seenProcessIds = new HashSet<>();
            for (String nodeId : List.of("ingest-0", NODE_ID)) {
                await().atMost(TIMEOUT)
                        .until(() ->
                                seenProcessIds.addAll(readRows(source, "SELECT pid FROM pg_locks WHERE NOT granted")));
                cluster.killNode(nodeId);
            }
            cluster.startNode(NODE_ID);
            target.close();
            target = cluster.openConnection(NODE_ID, databaseName);
            awaitError("suspended");
            TestCluster.executeSql(writer, "COMMIT");
        }
        awaitSameRows("TABLE orders");
    }
}
