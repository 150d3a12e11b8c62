package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Subscriptions that stop applying the changes of an intact publisher. */
class SubscriptionKnownIssuesTest extends SubscriptionTestBase {
    private static final String ERROR_QUERY =
            "SELECT last_error FROM pg_stat_subscription WHERE last_error IS NOT NULL";

    @Test
    @KnownIssue(failurePattern = "no commit during the updates")
    void commitsWhileARowThatEnteredTheRowFilterIsUpdated() throws SQLException {
        executeOnBoth("""
                CREATE TABLE orders (id int, tenant int, progress int, note text, PRIMARY KEY (id, tenant));
                CREATE TABLE markers (id int)""");
        executeOnSource("""
                ALTER TABLE orders ALTER note SET STORAGE EXTERNAL; INSERT INTO orders VALUES (1, 1, 0, repeat('x', 9000));
                CREATE TABLE unpublished (id int)""");
        createSubscription("TABLE markers, orders WHERE (tenant > 1)");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("UPDATE orders SET progress = 1; INSERT INTO markers VALUES (0)");
        alterSubscription("ENABLE");

        await("no commit during the updates")
                .atMost(Duration.ofSeconds(20))
                .pollInterval(Duration.ofMillis(1))
                .until(() -> {
                    executeOnSource("UPDATE orders SET progress = progress + 1");
                    for (int index = 0; index < 20; index++) {
                        executeOnSource("INSERT INTO unpublished SELECT 1 FROM pg_sleep(0.001)");
                    }
                    return readRows(target, "TABLE markers").contains("0");
                });
    }

    @Test
    @KnownIssue(failurePattern = "returned to a state before the applied position")
    void reconnectsAfterATransactionThatWasOpenWhileItsPublicationChanged() throws SQLException {
        executeOnBoth("CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE markers (id int)");
        createSubscription("TABLE markers, orders WHERE (id > 1)");
        awaitMarker();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            executeOnSource("ALTER PUBLICATION changes SET TABLE markers, orders");
            executeOnSource("INSERT INTO orders VALUES (2)");
            awaitSameRows("TABLE orders");
            TestCluster.executeSql(older, "COMMIT");
        }
        // The connection must end before the next status message confirms the commit.
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> readRows(target, "TABLE orders").contains("1"));
        executeOnSource(
                "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE database = current_database()");
        executeOnSource("INSERT INTO markers VALUES (0)");

        await().atMost(TIMEOUT)
                .until(() -> readRows(target, ERROR_QUERY).toString().contains("55000")
                        || readRows(target, "TABLE markers").contains("0"));
        assertThat(readRows(target, ERROR_QUERY).toString()).doesNotContain("55000");
    }
}
