package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A publisher streams a commit before its synchronous standby has acknowledged it, and so before other sessions see it. */
class SynchronousPublisherTest extends SubscriptionTestBase {
    private static final String REPLACEMENT_SQL = "DELETE FROM orders WHERE tenant = 2; UPDATE orders SET tenant = 2";
    private static final String ORDERS_QUERY = "SELECT id, md5(note) FROM orders WHERE tenant > 1";
    private static final String ERROR_QUERY = "SELECT 1 FROM pg_stat_subscription WHERE last_error IS NOT NULL";

    private final ExecutorService executor = Executors.newSingleThreadExecutor();

    @BeforeEach
    void subscribeToFilteredOrders() throws SQLException {
        executeOnBoth(
                "CREATE TABLE orders (id int, tenant int, note text, PRIMARY KEY (id, tenant)); CREATE TABLE markers (id int)");
        executeOnSource("""
                SET synchronous_commit = local; ALTER TABLE orders ALTER note SET STORAGE EXTERNAL;
                INSERT INTO orders VALUES (1, 1, repeat('x', 9000)), (1, 2, repeat('y', 9000))""");
        createSubscription("TABLE markers, orders WHERE (tenant > 1)");
        awaitMarker();
        awaitMarker();
    }

    @AfterEach
    void releaseCommits() throws SQLException {
        setStandbyNames("");
        executor.close();
        for (String name : readRows(target, "SELECT subname FROM pg_stat_subscription")) {
            TestCluster.executeSql(target, "DROP SUBSCRIPTION " + name);
        }
    }

    @Test
    void readsALargeValueOnlyOnceItsTransactionIsVisible() throws Exception {
        setStandbyNames("absent");
        Future<?> commit = startBlockedCommit(REPLACEMENT_SQL);
        await().atMost(TIMEOUT).until(() -> readRows(source, """
                        SELECT 1 FROM pg_stat_activity
                        WHERE datname = current_database() AND pid <> pg_backend_pid() AND query ~ 'ROLLBACK|wal_insert_lsn'""").size() > 0);
        // A read that does not wait would follow its snapshot within this time.
        await().during(Duration.ofSeconds(1)).until(() -> !commit.isDone());
        setStandbyNames("");
        commit.get();

        awaitMarker();
        assertThat(readRows(target, ORDERS_QUERY)).isEqualTo(readRows(source, ORDERS_QUERY));
    }

    @Test
    void yieldsToAnotherSynchronousStandbyWhileItWaits() throws Exception {
        TestCluster.executeSql(target, "CREATE TABLE items (id int)");
        executeOnSource("CREATE TABLE items (id int); CREATE PUBLICATION other FOR TABLE items");
        TestCluster.executeSql(
                target,
                "CREATE SUBSCRIPTION %s_other CONNECTION '%s' PUBLICATION other"
                        .formatted(databaseName, formatConnection()));
        await().atMost(TIMEOUT)
                .until(() -> readRows(source, "SELECT 1 FROM pg_stat_replication WHERE flush_lsn IS NOT NULL")
                                .size()
                        == 2);
        setStandbyNames(readRows(source, """
                        SELECT string_agg(quote_ident(application_name), ',' ORDER BY slot_name)
                        FROM pg_stat_replication JOIN pg_replication_slots ON pid = active_pid""").getFirst());
        String senderQuery = "SELECT pid FROM pg_stat_replication";
        List<String> senderIds = readRows(source, senderQuery);
        Future<?> commit = startBlockedCommit(REPLACEMENT_SQL);
        executeOnSource("INSERT INTO items VALUES (1)");

        await().atMost(TIMEOUT).until(commit::isDone);
        awaitMarker();
        assertThat(readRows(target, ORDERS_QUERY)).isEqualTo(readRows(source, ORDERS_QUERY));
        assertThat(readRows(source, senderQuery)).as("the senders").isEqualTo(senderIds);
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "the commit has returned")
    void acknowledgesARowThatEntersTheRowFilterAsTheOnlySynchronousStandby() throws Exception {
        setStandbyNames("*");
        Future<?> commit = startBlockedCommit(REPLACEMENT_SQL);
        await().atMost(TIMEOUT)
                .until(() -> commit.isDone() || !readRows(target, ERROR_QUERY).isEmpty());
        boolean hasReturned = commit.isDone();
        if (!hasReturned) {
            awaitError("synchronous_standby_names");
        }
        setStandbyNames("");
        awaitMarker();

        assertThat(readRows(target, ORDERS_QUERY)).isEqualTo(readRows(source, ORDERS_QUERY));
        assertThat(hasReturned).as("the commit has returned").isTrue();
    }

    @Test
    void skipsNoChangeAfterADropOfItsPublicationThatIsNotVisible() throws Exception {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        setStandbyNames("absent");
        Future<?> commit = startBlockedCommit("DROP PUBLICATION changes");
        executeOnSource("INSERT INTO markers VALUES (0)");
        String confirmationQuery = "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'"
                .formatted(
                        readRows(source, "SELECT pg_current_wal_insert_lsn()").getFirst());
        await().atMost(TIMEOUT)
                .until(() -> !readRows(target, ERROR_QUERY).isEmpty()
                        || !readRows(source, confirmationQuery).isEmpty());
        setStandbyNames("");
        commit.get();
        alterSubscription("SET PUBLICATION second");

        executeOnSource("INSERT INTO markers VALUES (-1)");
        await().atMost(TIMEOUT).until(() -> readRows(target, "TABLE markers").contains("-1"));
        assertThat(readRows(target, "TABLE markers")).contains("0");
    }

    private void setStandbyNames(String names) throws SQLException {
        executeOnSource("ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names));
        executeOnSource("SELECT pg_reload_conf()");
        await().atMost(TIMEOUT)
                .until(() -> readRows(source, "SHOW synchronous_standby_names").contains(names));
        // The checkpointer publishes the setting to the other processes.
        executeOnSource("CHECKPOINT");
    }

    /** Returns once the commit of {@code sql} waits for a synchronous standby, or has ended. */
    private Future<?> startBlockedCommit(String sql) {
        Future<?> commit = executor.submit(() -> {
            try (Connection writer = postgres.connect(databaseName)) {
                TestCluster.executeSql(writer, sql);
                return true;
            }
        });
        await().atMost(TIMEOUT)
                .until(() -> commit.isDone()
                        || !readRows(source, "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                                .isEmpty());
        return commit;
    }
}
