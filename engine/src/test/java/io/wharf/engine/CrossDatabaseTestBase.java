package io.wharf.engine;

import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Adds a second database, {@code sales}, with a session on its owner node. */
abstract class CrossDatabaseTestBase extends EngineTestBase {
    TestSession sales;

    @BeforeEach
    void createSalesDatabase() {
        cluster.createDatabase("sales");
        sales = new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "sales", Map.of());
        sales.execute("CREATE TABLE orders (id bigint PRIMARY KEY, account_id bigint, amount bigint)");
        sales.execute("INSERT INTO orders VALUES (10, 1, 5), (11, 1, 6), (12, 2, 7), (13, 3, 8)");
    }

    @AfterEach
    void dropSalesDatabase() {
        sales.close();
        cluster.getCommitService(0).dropDatabase("sales");
    }
}
