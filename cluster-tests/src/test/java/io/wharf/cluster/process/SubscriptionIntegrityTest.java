package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.bench.harness.PostgresServer;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscribed table equals the publisher's, or the subscription stops with a remedy that works. */
class SubscriptionIntegrityTest extends SubscriptionTestBase {
    @AfterEach
    void disableSubscription() throws SQLException {
        if (!readRows(target, "TABLE pg_subscription").isEmpty()) {
            alterSubscription("DISABLE");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders ALTER id TYPE bigint",
                "ALTER TABLE parts ALTER note TYPE varchar(9)",
                "DROP TABLE part_2"
            })
    void copiesATableThatIsRewrittenAfterTheSnapshot(String rewriteSql) throws Exception {
        executeOnBoth("CREATE TABLE archive (id int); CREATE TABLE orders (id int)");
        executeOnTarget("CREATE TABLE parts (id int, note text)");
        executeOnSource("""
                CREATE TABLE parts (id int, note text) PARTITION BY LIST (id); CREATE TABLE part_1 PARTITION OF parts DEFAULT;
                CREATE TABLE part_2 PARTITION OF parts FOR VALUES IN (2); INSERT INTO orders VALUES (1); INSERT INTO parts VALUES (1), (2)""");
        createSubscription("TABLE archive, orders, parts WITH (publish_via_partition_root)", "enabled = false");
        try (Connection blocker = postgres.connect(databaseName)) {
            // A lock that blocks the copy has a transaction id, so it must be taken after the snapshot has stopped
            // waiting for those.
            TestCluster.executeSql(blocker, "BEGIN; SELECT pg_current_xact_id()");
            alterSubscription("ENABLE");
            awaitSourceRow("SELECT FROM pg_locks WHERE NOT granted AND locktype = 'transactionid'");
            try (Connection second = postgres.connect(databaseName)) {
                // The snapshot waits for two generations of transactions, and not for the third.
                TestCluster.executeSql(second, "BEGIN");
                String id = readRows(second, "SELECT pg_current_xact_id()::xid").getFirst();
                TestCluster.executeSql(blocker, "COMMIT");
                awaitSourceRow("SELECT FROM pg_locks WHERE NOT granted AND transactionid = '%s'".formatted(id));
                TestCluster.executeSql(blocker, "BEGIN; LOCK archive");
                TestCluster.executeSql(second, "COMMIT");
            }
            awaitSourceRow("SELECT FROM pg_locks WHERE NOT granted AND relation = 'archive'::regclass");
            executeOnSource(rewriteSql);
            TestCluster.executeSql(blocker, "COMMIT");
        }
        awaitSameRows("SELECT id::int FROM orders UNION ALL SELECT id FROM parts");
    }

    @Test
    void copiesOnlyOnceTheSlotExists() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int)");
        createSubscription("TABLE orders", "create_slot = false");
        awaitError("does not exist");
        executeOnSource("INSERT INTO orders VALUES (1)");
        executeOnSource("SELECT pg_create_logical_replication_slot(current_database(), 'pgoutput')");
        awaitSameRows("TABLE orders");
    }

    @Test
    void stopsAtChangesThatItCannotIdentify() throws Exception {
        executeOnTarget("CREATE TABLE orders (id int, month int, note text)");
        executeOnSource("""
                CREATE TABLE orders (id int, month int, note text) PARTITION BY LIST (month);
                CREATE TABLE first PARTITION OF orders (PRIMARY KEY (id)) DEFAULT; INSERT INTO orders VALUES (1, 1), (2, 1), (3, 1)""");
        createSubscription("TABLE orders WITH (publish_via_partition_root)");
        awaitSameRows("TABLE orders");
        for (String sql : List.of(
                "DELETE FROM orders WHERE id = 2", "UPDATE orders SET note = 'a'", "UPDATE orders SET id = -id")) {
            executeOnSource(sql);
            awaitError("cannot identify");
            executeOnTarget("ALTER TABLE orders ADD PRIMARY KEY (id)");
            awaitSameRows("TABLE orders");
            executeOnTarget("ALTER TABLE orders DROP CONSTRAINT orders_pkey");
        }
    }

    @Test
    void followsRenamesAndCopiesReplacedTablesAgain() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE markers (id int)");
        executeOnSource("INSERT INTO orders VALUES (0)");
        createSubscription("ALL TABLES");
        awaitMarker();
        Random random = new Random(1);
        String name = "orders";
        for (int step = 0; step < 7; step++) {
            boolean isDisabled = random.nextBoolean();
            alterSubscription(isDisabled ? "DISABLE" : "ENABLE");
            executeOnSource("INSERT INTO %s VALUES (%d)".formatted(name, step));
            int kind = step < 4 ? step : random.nextInt(4);
            switch (kind) {
                case 0 -> {
                    executeOnBoth("ALTER TABLE %s RENAME TO t%d".formatted(name, step));
                    name = "t" + step;
                }
                case 1 -> executeOnTarget("DROP TABLE %1$s; CREATE TABLE %1$s (id int)".formatted(name));
                case 2 -> executeOnSource("DROP TABLE %1$s; CREATE TABLE %1$s (id int)".formatted(name));
                default ->
                    executeOnSource(
                            "CREATE TABLE rebuilt AS SELECT -1 id; DROP TABLE %1$s; ALTER TABLE rebuilt RENAME TO %1$s"
                                    .formatted(name));
            }
            executeOnSource("INSERT INTO %s VALUES (100)".formatted(name));
            alterSubscription("ENABLE");
            if (kind != 0) {
                awaitError("REFRESH PUBLICATION");
            }
            if (kind >= 2) {
                assertThatThrownBy(() -> alterSubscription("REFRESH PUBLICATION"))
                        .hasMessageContaining("is not empty");
                executeOnTarget("TRUNCATE " + name);
            }
            alterSubscription("REFRESH PUBLICATION");
            awaitMarker();
            assertThat(readRows(target, "TABLE " + name)).isEqualTo(readRows(source, "TABLE " + name));
        }
    }

    @Test
    void reportsAReplacedTableThatGetsNoChange() throws Exception {
        subscribeToOrders("id int");
        executeOnSource("CREATE TABLE rebuilt AS SELECT 1 id; DROP TABLE orders; ALTER TABLE rebuilt RENAME TO orders");
        awaitError("was replaced");
    }

    @Test
    void keepsTheLocalColumnsOfRowsWithoutAKey() throws Exception {
        executeOnSource("CREATE TABLE orders (id int, amount numeric); ALTER TABLE orders REPLICA IDENTITY FULL");
        executeOnTarget(
                "CREATE TABLE orders (number bigint GENERATED ALWAYS AS IDENTITY, id int, amount numeric, note json)");
        executeOnBoth("CREATE TABLE markers (id int)");
        executeOnSource("INSERT INTO orders SELECT i % 7, nullif(i % 2, 0) FROM generate_series(1, 60) i");
        createSubscription("ALL TABLES");
        awaitMarker();
        executeOnTarget("UPDATE orders SET note = '{\"k\": 1}'");
        List<String> localValues = readRows(target, "SELECT number, note FROM orders");
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            for (int count = random.nextInt(8); count >= 0; count--) {
                executeOnSource("UPDATE orders SET %s WHERE ctid IN (SELECT ctid FROM orders WHERE id = %d LIMIT %d)"
                        .formatted(
                                List.of("id = (id + 1) % 7", "amount = 1.0", "amount = NULL")
                                        .get(random.nextInt(3)),
                                random.nextInt(7),
                                random.nextInt(9)));
            }
            awaitMarker();
            assertThat(readRows(target, "SELECT id, amount FROM orders")).isEqualTo(readRows(source, "TABLE orders"));
            assertThat(readRows(target, "SELECT number, note FROM orders")).isEqualTo(localValues);
        }
        executeOnTarget("DELETE FROM orders");
        executeOnSource("UPDATE orders SET amount = 5");
        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    @Test
    void keepsTheLocalColumnsOfRowsThatSwapTheirKeys() throws Exception {
        subscribeToOrders("id int PRIMARY KEY, code int UNIQUE");
        executeOnSource("INSERT INTO orders VALUES (1, 1), (2, 2), (3, 3), (4, 4)");
        awaitMarker();
        executeOnTarget("ALTER TABLE orders ADD first_id int; UPDATE orders SET first_id = id");
        executeOnSource("""
                UPDATE orders SET id = 0, code = 0 WHERE id = 1; UPDATE orders SET id = 1 WHERE id = 2; UPDATE orders SET id = 2 WHERE id = 0;
                UPDATE orders SET code = 1 WHERE id = 3; UPDATE orders SET id = 5 WHERE id = 4; INSERT INTO orders VALUES (4, 3);
                DELETE FROM orders WHERE id = 5""");
        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).containsExactly("1|2|2", "2|0|1", "3|1|3", "4|3|null");
    }

    @Test
    void deletesOneOfManyEqualRows() throws Exception {
        executeOnBoth("CREATE TABLE orders (note text)");
        executeOnSource(
                "ALTER TABLE orders REPLICA IDENTITY FULL; INSERT INTO orders SELECT repeat('x', 1000) FROM generate_series(1, 150000)");
        createSubscription("TABLE orders");
        awaitSameRows("SELECT count(*) FROM orders");
        executeOnSource("DELETE FROM orders WHERE ctid = '(0,1)'");
        awaitSameRows("SELECT count(*) FROM orders");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsIfThePublisherReturnsToABackup(boolean passesAppliedPosition) throws Exception {
        subscribeToOrders("id int");
        restartPublisher("cp -a data backup");
        executeOnSource(
                "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000)); INSERT INTO orders VALUES (1)");
        awaitSameRows("TABLE orders");
        alterSubscription("DISABLE");
        restartPublisher("rm -r data && mv backup data");
        executeOnSource("INSERT INTO orders VALUES (2)");
        if (!passesAppliedPosition) {
            alterSubscription("ENABLE");
            awaitError("has returned");
        }
        executeOnSource(
                "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 5000000)); INSERT INTO orders VALUES (3)");
        String countQuery = "SELECT apply_error_count FROM pg_stat_subscription_stats";
        long errorCount = TestCluster.queryLong(target, countQuery);
        alterSubscription("ENABLE");
        await().atMost(TIMEOUT).until(() -> TestCluster.queryLong(target, countQuery) > errorCount + 2);
        awaitError("has returned");
        assertThat(readRows(target, "TABLE orders")).containsExactly("1");
    }

    @Test
    void continuesAfterACrashOfThePublisher() throws Exception {
        subscribeToOrders("id int");
        for (int round = 0; round < 3; round++) {
            executeOnSource("INSERT INTO orders VALUES (1)");
            awaitSameRows("TABLE orders");
            restartPublisher("true");
        }
        executeOnSource("INSERT INTO orders VALUES (2)");
        awaitSameRows("TABLE orders");
    }

    @ParameterizedTest
    @ValueSource(strings = {"repeat('x', 40 << 20)::bytea, NULL", "NULL, array_fill('a'::text, ARRAY[2000000])"})
    void refusesARowThatExceedsTheHeap(String values) throws Exception {
        String columns = "content bytea, tags text[]";
        subscribeToOrders(columns);
        executeOnSource("INSERT INTO orders VALUES (%s)".formatted(values));
        awaitError("54000");
        executeOnTarget("DROP TABLE orders; CREATE TABLE orders (%s)".formatted(columns));
        alterSubscription("REFRESH PUBLICATION");
        await().atMost(TIMEOUT)
                .until(() ->
                        TestCluster.queryLong(target, "SELECT sync_error_count FROM pg_stat_subscription_stats") > 0);
        awaitError("54000");
        executeOnSource("TRUNCATE orders; INSERT INTO orders VALUES (repeat('x', 2 << 20)::bytea)");
        awaitMarker();
        awaitSameRows("SELECT md5(content) FROM orders");
    }

    @Test
    void writesOnlyToTheSubscribedTable() throws Exception {
        subscribeToOrders("id int");
        executeOnTarget("ALTER TABLE orders RENAME TO old_orders; CREATE TABLE orders (id int)");
        executeOnSource("INSERT INTO orders VALUES (1)");
        awaitError("orders");
        assertThat(readRows(target, "TABLE orders")).isEmpty();
        executeOnTarget("DROP TABLE orders; ALTER TABLE old_orders RENAME TO orders");
        awaitSameRows("TABLE orders");
    }

    @Test
    void upgradesTheStateOfAnEarlierRelease() throws Exception {
        subscribeToOrders("id int");
        alterSubscription("DISABLE");
        executeOnTarget("""
                ALTER TABLE pg_wharf.subscription_progress DROP COLUMN IF EXISTS history;
                UPDATE pg_wharf.subscriptions SET definition = regexp_replace(definition, ',"local_id[^"]*":"[^"]*"', '', 'g')""");
        await().atMost(TIMEOUT)
                .until(() -> readRows(target, "SELECT definition FROM pg_wharf.subscriptions")
                        .getFirst()
                        .contains("local_id"));
        executeOnTarget("ALTER TABLE orders RENAME TO old_orders; CREATE TABLE orders (id int)");
        executeOnSource("INSERT INTO orders VALUES (1)");
        alterSubscription("ENABLE");
        awaitError("orders");
        executeOnTarget("DROP TABLE orders; ALTER TABLE old_orders RENAME TO orders");
        awaitSameRows("TABLE orders");
    }

    @Test
    void writesAsTheCurrentOwnerOfTheTable() throws Exception {
        executeOnBoth("""
                CREATE TABLE orders (id int) PARTITION BY LIST (id); CREATE TABLE first PARTITION OF orders DEFAULT;
                CREATE TABLE markers (id int)""");
        executeOnTarget("ALTER TABLE orders ADD writer text DEFAULT current_user");
        createSubscription("ALL TABLES");
        awaitMarker();
        executeOnSource("INSERT INTO orders VALUES (1)");
        awaitMarker();
        executeOnTarget("CREATE ROLE " + databaseName);
        executeOnTarget("ALTER TABLE orders OWNER TO " + databaseName);
        executeOnSource("INSERT INTO orders VALUES (2)");
        awaitMarker();
        assertThat(readRows(target, "SELECT writer FROM orders WHERE id = 2")).containsExactly(databaseName);
    }

    @Test
    void keepsTheSettingsThatADefaultChanges() throws Exception {
        subscribeToOrders("id int");
        executeOnTarget("""
                ALTER TABLE orders ADD path text; ALTER TABLE orders ALTER path SET DEFAULT set_config('search_path', 'public', false);
                ALTER TABLE markers ADD path text; ALTER TABLE markers ALTER path SET DEFAULT current_setting('search_path')""");
        executeOnSource("INSERT INTO orders VALUES (1)");
        awaitSameRows("SELECT id FROM orders");
        awaitMarker();
        assertThat(readRows(target, "SELECT path FROM markers WHERE id = " + markerCount))
                .containsExactly("pg_catalog");
    }

    @Test
    void commitsTheTransactionsBeforeAFailingOne() throws Exception {
        subscribeToOrders("id int PRIMARY KEY, note text");
        alterSubscription("DISABLE");
        alterSubscription("SET (disable_on_error)");
        executeOnSource("INSERT INTO orders VALUES (1, 'a')");
        executeOnSource("ALTER TABLE orders RENAME note TO remark");
        executeOnSource("INSERT INTO orders VALUES (2, 'b')");
        alterSubscription("ENABLE");
        await().atMost(TIMEOUT)
                .until(() -> readRows(target, "SELECT FROM pg_subscription WHERE subenabled")
                        .isEmpty());
        assertThat(readRows(target, "TABLE orders")).containsExactly("1|a");
        executeOnTarget("ALTER TABLE orders RENAME note TO remark");
        alterSubscription("ENABLE");
        awaitSameRows("TABLE orders");
    }

    @Test
    void appliesARowThatEntersTheRowFilter() throws Exception {
        executeOnBoth(
                "CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY, tenant int, note text, PRIMARY KEY (id, tenant))");
        executeOnSource(
                "ALTER TABLE orders ALTER note SET STORAGE EXTERNAL; INSERT INTO orders (tenant, note) VALUES (1, repeat('x', 9000)), (2, 'a')");
        createSubscription("TABLE orders WHERE (tenant > 1)");
        awaitSameRows("SELECT * FROM orders WHERE tenant > 1");
        executeOnSource("UPDATE orders SET tenant = tenant + 1");
        awaitSameRows("SELECT id, tenant, md5(note) FROM orders");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM orders WHERE id = 1",
                "UPDATE orders SET tenant = 1 WHERE id = 1",
                "UPDATE orders SET note = NULL WHERE id = 1",
                "UPDATE orders SET id = 3 WHERE id = 1; UPDATE orders SET id = 1, tenant = 2 WHERE id = 2",
                "TRUNCATE orders"
            })
    void appliesARowThatChangesAfterItEntersTheRowFilter(String laterSql) throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2 WHERE id = 1");
        executeOnSource(laterSql);
        alterSubscription("ENABLE");
        awaitMarker();
        awaitSameRows("SELECT id, tenant, md5(note) FROM orders WHERE tenant > 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "; COMMIT; BEGIN;"})
    void checksNoRowThatCombinesALaterLargeValueWithEarlierColumns(String separator) throws Exception {
        subscribeToFilteredOrders();
        executeOnBoth("ALTER TABLE orders ADD size int DEFAULT 9000 CHECK (size = length(note))");
        executeOnSource("BEGIN; UPDATE orders SET tenant = 2" + separator + "UPDATE orders SET tenant = 3" + separator
                + "UPDATE orders SET note = note || 'z', size = size + 1; COMMIT");
        alterSubscription("ENABLE");

        awaitMarker();
        awaitSameRows("SELECT id, tenant, size, md5(note) FROM orders");
    }

    @Test
    void checksNoUpdateOfARowWithALaterLargeValue() throws Exception {
        subscribeToFilteredOrders();
        executeOnBoth("ALTER TABLE orders ADD size int CHECK (size = length(note))");
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("UPDATE orders SET size = 9000");
        // The new description of the table separates the two updates into statements of their own.
        executeOnSource("ALTER TABLE orders ALTER size SET DEFAULT 0");
        executeOnSource("UPDATE orders SET note = note || 'z', size = size + 1");
        alterSubscription("ENABLE");

        awaitMarker();
        awaitSameRows("SELECT id, size, md5(note) FROM orders");
    }

    @Test
    void stopsAtALargeValueThatViolatesALocalCheck() throws Exception {
        subscribeToFilteredOrders();
        executeOnTarget("ALTER TABLE orders ADD CONSTRAINT blocker CHECK (length(note) < 10)");
        executeOnSource("UPDATE orders SET tenant = 2; INSERT INTO markers VALUES (0)");
        alterSubscription("ENABLE");

        awaitError("blocker");
        assertThat(readRows(target, "TABLE markers")).doesNotContain("0");
        executeOnTarget("ALTER TABLE orders DROP CONSTRAINT blocker");
        awaitSameRows("SELECT id, md5(note) FROM orders");
    }

    @ParameterizedTest
    @CsvSource({"DROP note, null", "RENAME note TO body, 9000", "RENAME id TO number, 9000"})
    void appliesARowThatEntersTheRowFilterBeforeAColumnChanges(String action, String expectedLength) throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("ALTER TABLE orders " + action);
        alterSubscription("ENABLE");

        awaitMarker();
        assertThat(readRows(target, "SELECT length(note) FROM orders")).containsExactly(expectedLength, expectedLength);
    }

    @Test
    void stopsIfALargeColumnMayHaveBeenRenamedOrDropped() throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("ALTER TABLE orders DROP note, ADD body text DEFAULT 'other'");
        alterSubscription("ENABLE");

        awaitError("no longer has that value");
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    @Test
    void readsNoOtherColumnAfterTheNameOfANeighborIsReused() throws Exception {
        subscribeToFilteredOrders();
        executeOnBoth("ALTER TABLE orders ADD size int, ADD body text");
        executeOnSource(
                "ALTER TABLE orders ALTER body SET STORAGE EXTERNAL; UPDATE orders SET body = repeat('z', 9000)");
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("""
                ALTER TABLE orders DROP size, ADD size int; ALTER TABLE orders RENAME body TO content;
                ALTER TABLE orders ADD status text DEFAULT 'draft'""");
        alterSubscription("ENABLE");

        awaitError("no longer has that value");
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders RENAME note TO body; ALTER TABLE orders ADD note text DEFAULT 'other'",
                "ALTER TABLE orders RENAME note TO body; ALTER TABLE orders RENAME tenant TO note; ALTER TABLE orders ADD tenant int DEFAULT 2"
            })
    void readsNoOtherColumnThatHasTakenTheNameOfALargeColumn(String alterSql) throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource(alterSql);
        alterSubscription("ENABLE");

        await().atMost(TIMEOUT)
                .until(() ->
                        TestCluster.queryLong(target, "SELECT apply_error_count FROM pg_stat_subscription_stats") > 0
                                || !readRows(target, "TABLE orders").isEmpty());
        assertThat(readRows(target, "TABLE orders")).isEmpty();
        awaitError("no longer has that value");
        TestCluster.executeSql(
                target,
                "DROP TABLE orders; CREATE TABLE orders (id int PRIMARY KEY, tenant int, body text, note text)");
        alterSubscription("REFRESH PUBLICATION");
        awaitSameRows("SELECT id, tenant, md5(body), note FROM orders");
    }

    @Test
    void readsALargeColumnAfterOtherColumnsAreAddedDroppedOrUnpublished() throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("""
                ALTER TABLE orders ADD obsolete int, ADD secret int, ADD size int, ADD body text;
                ALTER TABLE orders DROP obsolete, ALTER body SET STORAGE EXTERNAL;
                ALTER PUBLICATION changes SET TABLE markers, orders (id, tenant, note, size, body) WHERE (tenant > 1)""");
        executeOnTarget("ALTER TABLE orders ADD size int, ADD body text");
        executeOnSource("UPDATE orders SET body = repeat('z', 9000)");
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("ALTER TABLE orders ALTER body SET DEFAULT '', ADD status text");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id, md5(note), md5(body) FROM orders");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "no longer has that value")
    void readsARenamedLargeColumnAfterAnotherColumnIsAdded() throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("ALTER TABLE orders RENAME note TO body; ALTER TABLE orders ADD status text");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id FROM orders");
        assertThat(readRows(target, "SELECT length(note) FROM orders")).containsExactly("9000", "9000");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "no longer has that value")
    void readsAnAlteredLargeColumnAfterAnEarlierColumnIsRenamed() throws Exception {
        subscribeToFilteredOrders();
        executeOnBoth("ALTER TABLE orders ADD size int, ADD body text");
        executeOnSource(
                "ALTER TABLE orders ALTER body SET STORAGE EXTERNAL; UPDATE orders SET body = repeat('z', 9000)");
        executeOnSource("UPDATE orders SET tenant = 2");
        executeOnSource("ALTER TABLE orders RENAME size TO width; ALTER TABLE orders ADD status text");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id, md5(body) FROM orders");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE orders SET size = 1", "UPDATE orders SET note = 'short'"})
    void stopsIfALocalRowHasTheKeyOfARowThatEntersTheRowFilter(String laterSql) throws Exception {
        subscribeToFilteredOrders();
        executeOnBoth("ALTER TABLE orders ADD size int");
        executeOnTarget("INSERT INTO orders VALUES (1, 2, 'local')");
        executeOnSource("UPDATE orders SET tenant = 2; " + laterSql);
        alterSubscription("ENABLE");

        // Only a retry isolates the rows with fetched values.
        await().atMost(TIMEOUT)
                .until(() ->
                        TestCluster.queryLong(target, "SELECT apply_error_count FROM pg_stat_subscription_stats") > 2
                                || readRows(target, "SELECT id FROM orders").contains("2"));
        assertThat(readRows(target, "SELECT id, left(note, 9) FROM orders")).containsExactly("1|local");
        awaitError("23505");
        executeOnTarget("DELETE FROM orders");
        awaitSameRows("SELECT id, size, md5(note) FROM orders");
    }

    @Test
    void keepsALocalRowWhoseKeyAnOmittedRowHad() throws Exception {
        subscribeToFilteredOrders();
        executeOnTarget("INSERT INTO orders VALUES (1, 2, 'local')");
        executeOnSource("UPDATE orders SET tenant = 2; DELETE FROM orders");
        alterSubscription("ENABLE");

        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).containsExactly("1|2|local");
    }

    @Test
    void endsTheSnapshotOfAPausedOwner() throws Exception {
        subscribeToFilteredOrders();
        String ownerId = cluster.getOwnerNode(databaseName);
        try (Connection lockHolder = postgres.connect(databaseName)) {
            String sessionQuery = blockApplierWithSnapshot(lockHolder);
            cluster.pauseNode(ownerId);
            try {
                TestCluster.executeSql(lockHolder, "ROLLBACK");
                awaitSameRows("SELECT id, md5(note) FROM orders");
                await().atMost(TIMEOUT)
                        .untilAsserted(
                                () -> assertThat(readRows(source, sessionQuery)).isEmpty());
            } finally {
                cluster.resumeNode(ownerId);
            }
        }
        await().atMost(TIMEOUT).until(() -> cluster.getOwnerNode(databaseName).equals(ownerId));
        awaitMarker();
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "the session with the snapshot")
    void endsTheSnapshotOfAPausedOwnerOfADisabledSubscription() throws Exception {
        subscribeToFilteredOrders();
        String ownerId = cluster.getOwnerNode(databaseName);
        try (Connection lockHolder = postgres.connect(databaseName)) {
            String sessionQuery = blockApplierWithSnapshot(lockHolder);
            cluster.pauseNode(ownerId);
            try {
                TestCluster.executeSql(lockHolder, "ROLLBACK");
                // The publisher refuses the next owner until the subscription is disabled.
                try (Connection administrator = postgres.connect("postgres")) {
                    String accessSql = "ALTER DATABASE " + databaseName + " ALLOW_CONNECTIONS ";
                    TestCluster.executeSql(administrator, accessSql + false);
                    await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> alterSubscription("DISABLE"));
                    TestCluster.executeSql(administrator, accessSql + true);
                }
                await().atMost(Duration.ofSeconds(2))
                        .untilAsserted(() -> assertThat(readRows(source, sessionQuery))
                                .as("the session with the snapshot")
                                .isEmpty());
            } finally {
                cluster.resumeNode(ownerId);
                await().atMost(TIMEOUT)
                        .until(() -> cluster.getOwnerNode(databaseName).equals(ownerId));
            }
        }
    }

    @Test
    void holdsASnapshotBeyondThePublishersTransactionTimeout() throws Exception {
        subscribeToFilteredOrders();
        try (Connection lockHolder = postgres.connect(databaseName)) {
            executeOnSource("ALTER DATABASE %s SET transaction_timeout = '1s'".formatted(databaseName));
            String sessionQuery = blockApplierWithSnapshot(lockHolder);
            executeOnSource("SELECT pg_sleep(2)");
            assertThat(readRows(source, sessionQuery)).hasSize(1);
        }
        awaitSameRows("SELECT id, md5(note) FROM orders");
    }

    /** Blocks the subscription in its read of large values, and returns a query for the publisher's session that has the snapshot. */
    private String blockApplierWithSnapshot(Connection lockHolder) throws SQLException {
        executeOnSource("UPDATE orders SET tenant = 2");
        TestCluster.executeSql(lockHolder, "BEGIN; LOCK TABLE orders");
        alterSubscription("ENABLE");
        String query =
                "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock' AND query LIKE '%octet_length%'";
        List<String> processIds = await().atMost(TIMEOUT).until(() -> readRows(source, query), rows -> !rows.isEmpty());
        return "SELECT 1 FROM pg_stat_activity WHERE pid = " + processIds.getFirst();
    }

    @Test
    void readsALargeValueWithColumnPrivileges() throws Exception {
        subscribeToFilteredOrders();
        executeOnSource(
                "CREATE ROLE %s LOGIN REPLICATION PASSWORD '%s'; GRANT SELECT (id, tenant, note) ON orders TO %1$s"
                        .formatted(databaseName, postgres.getPassword()));
        alterSubscription("CONNECTION '%s'"
                .formatted(formatConnection().replace("user=" + PostgresServer.USER, "user=" + databaseName)));
        executeOnSource("UPDATE orders SET tenant = 2");
        alterSubscription("ENABLE");

        awaitSameRows("SELECT id, md5(note) FROM orders WHERE tenant > 1");
    }

    @Test
    void commitsNoLargeValueBeforeItsTransaction() throws Exception {
        subscribeToFilteredOrders();
        executeOnTarget("ALTER TABLE markers ADD CONSTRAINT blocker CHECK (id > 0)");
        executeOnSource("UPDATE orders SET tenant = 2 WHERE id = 1");
        executeOnSource("UPDATE orders SET note = 'later' WHERE id = 1; INSERT INTO markers VALUES (0)");
        alterSubscription("ENABLE");
        awaitError("blocker");

        assertThat(readRows(target, "SELECT note FROM orders")).doesNotContain("later");
        executeOnTarget("ALTER TABLE markers DROP CONSTRAINT blocker");
        awaitSameRows("SELECT id, note FROM orders WHERE tenant > 1");
    }

    @Test
    void appliesARowThatEntersTheRowFilterBeforeAChangeOfPublications() throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("UPDATE orders SET tenant = 2 WHERE id = 1");
        executeOnSource("CREATE PUBLICATION later FOR TABLE markers");
        alterSubscription("ADD PUBLICATION later");
        executeOnSource("DELETE FROM orders WHERE id = 1; INSERT INTO markers VALUES (0)");
        alterSubscription("ENABLE");
        String errorQuery = "SELECT last_error FROM pg_stat_subscription WHERE last_error IS NOT NULL";
        await().atMost(TIMEOUT)
                .until(() -> !readRows(target, errorQuery).isEmpty()
                        || readRows(target, "TABLE markers").contains("0"));

        assertThat(readRows(target, errorQuery)).isEmpty();
    }

    @Test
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
        awaitSameRows("SELECT id, progress, md5(note) FROM orders");
    }

    @Test
    void stopsIfThePublisherReturnsToABackupAndChangesItsPublication() throws Exception {
        subscribeToOrders("id int");
        restartPublisher("cp -a data backup");
        executeOnSource(
                "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000)); INSERT INTO orders VALUES (1)");
        awaitSameRows("TABLE orders");
        alterSubscription("DISABLE");
        restartPublisher("rm -r data && mv backup data");
        executeOnSource("ALTER PUBLICATION changes SET (publish = 'insert')");
        executeOnSource(
                "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 5000000)); INSERT INTO orders VALUES (2)");
        alterSubscription("ENABLE");
        awaitError("has returned");
        assertThat(readRows(target, "TABLE orders")).containsExactly("1");
    }

    @Test
    void stopsIfThePublisherIsReplacedByARunningColdCopy() throws Exception {
        subscribeToOrders("id int");
        int copyPort;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            copyPort = socket.getLocalPort();
        }
        String controlProgram = Programs.getPostgresProgram("pg_ctl");
        alterSubscription("DISABLE");
        // The clean shutdown lets the copy start without a recovery.
        restartPublisher(
                "%s -D data -l server.log -w start && %1$s -D data -w stop && cp -a data copy && %1$s -D copy -l copy.log -o -p%d -w start"
                        .formatted(controlProgram, copyPort));
        try (Connection copy = DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:%d/%s".formatted(copyPort, databaseName),
                PostgresServer.USER,
                postgres.getPassword())) {
            alterSubscription("ENABLE");
            executeOnSource(
                    "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000)); INSERT INTO orders VALUES (1)");
            awaitSameRows("TABLE orders");
            TestCluster.executeSql(copy, "ALTER PUBLICATION changes SET (publish = 'insert')");
            TestCluster.executeSql(copy, "INSERT INTO orders VALUES (2)");
            TestCluster.executeSql(
                    copy,
                    "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 5000000)); INSERT INTO orders VALUES (3)");
            alterSubscription("CONNECTION '%s'"
                    .formatted(formatConnection().replace("port=" + postgres.getPort(), "port=" + copyPort)));

            awaitError("has returned");
            assertThat(readRows(target, "TABLE orders")).containsExactly("1");
        } finally {
            restartPublisher(controlProgram + " -D copy -m immediate -w stop && rm -r copy");
        }
    }

    /** Either one row keeps changing its key, or a new row enters the filter at each step and changes its key at the next. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE orders SET tenant = tenant + 1 WHERE id = 1",
                "UPDATE orders SET tenant = tenant + 1 WHERE id IN (step, step + 1)"
            })
    void commitsWhileRowsThatEnteredTheRowFilterChangeTheirKeys(String updateSql) throws Exception {
        subscribeToFilteredOrders();
        executeOnSource("CREATE SEQUENCE stop_signal; CREATE TABLE unpublished (id int)");
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection writer = postgres.connect(databaseName)) {
            Future<?> load = executor.submit(() -> {
                TestCluster.executeSql(writer, """
                        DO $$ DECLARE step int := 1; BEGIN WHILE NOT (SELECT is_called FROM stop_signal) LOOP
                            INSERT INTO orders VALUES (step + 2, 1, repeat(md5(step::text), 100)); %s;
                            COMMIT; step := step + 1;
                            FOR index IN 1..10 LOOP INSERT INTO unpublished SELECT 1 FROM pg_sleep(0.001); COMMIT; END LOOP;
                        END LOOP; END $$""".formatted(updateSql));
                return true;
            });
            try {
                await().atMost(TIMEOUT).until(() -> TestCluster.queryLong(source, "SELECT count(*) FROM orders") > 5);
                alterSubscription("ENABLE");
                awaitMarker();
                awaitMarker();
            } finally {
                executeOnSource("SELECT nextval('stop_signal')");
            }
            load.get();
        }
        awaitSameRows("SELECT id, tenant, md5(note) FROM orders WHERE tenant > 1");
        assertThat(readRows(target, "SELECT apply_error_count FROM pg_stat_subscription_stats"))
                .containsExactly("0");
    }

    /** Leaves the subscription disabled. The rows 1 and 2 have large values, and are outside the filter. */
    private void subscribeToFilteredOrders() throws SQLException {
        executeOnBoth(
                "CREATE TABLE orders (id int, tenant int, note text, PRIMARY KEY (id, tenant)); CREATE TABLE markers (id int)");
        executeOnSource(
                "ALTER TABLE orders ALTER note SET STORAGE EXTERNAL; INSERT INTO orders VALUES (1, 1, repeat('x', 9000)), (2, 1, repeat('y', 9000))");
        createSubscription("TABLE markers, orders WHERE (tenant > 1)");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        String activityQuery = "SELECT 1 FROM pg_replication_slots WHERE active AND database = current_database()";
        await().atMost(TIMEOUT).until(() -> readRows(source, activityQuery).isEmpty());
    }

    @Test
    void truncatesPartitionsAndReferencedTables() throws Exception {
        executeOnBoth("""
                CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE orders_1 PARTITION OF orders FOR VALUES IN (1);
                CREATE TABLE orders_2 PARTITION OF orders DEFAULT; CREATE TABLE items (id int REFERENCES orders);
                CREATE TABLE payments (id int) PARTITION BY LIST (id); CREATE TABLE payments_1 PARTITION OF payments FOR VALUES IN (1);
                CREATE TABLE payments_2 PARTITION OF payments DEFAULT; CREATE TABLE markers (id int)""");
        createSubscription("ALL TABLES");
        awaitMarker();
        for (String tables : List.of("orders, items, payments", "orders_1, items, payments_2", "items")) {
            executeOnSource("""
                    INSERT INTO orders VALUES (1), (2) ON CONFLICT DO NOTHING; INSERT INTO payments VALUES (1), (2);
                    INSERT INTO items SELECT 1 FROM generate_series(1, 100000); TRUNCATE\s""" + tables);
            awaitMarker();
            awaitSameRows("TABLE orders UNION ALL TABLE payments UNION ALL TABLE items");
        }
    }

    @Test
    void appliesTheBacklogOfAReplacedPublication() throws Exception {
        subscribeToOrders("id int");
        alterSubscription("DISABLE");
        executeOnSource("INSERT INTO orders VALUES (1)");
        executeOnSource("CREATE PUBLICATION later FOR TABLE orders, markers");
        alterSubscription("SET PUBLICATION later");
        alterSubscription("ENABLE");
        awaitMarker();
        awaitSameRows("TABLE orders");
        executeOnSource("DROP PUBLICATION changes; INSERT INTO orders VALUES (2)");
        awaitSameRows("TABLE orders");
    }

    @Test
    void timesOutWhileThePublisherHasAnOpenTransaction() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int)");
        executeOnTarget("SET statement_timeout = '1s'");
        try (Connection writer = postgres.connect(databaseName)) {
            TestCluster.executeSql(
                    writer, "SET idle_in_transaction_session_timeout = '30s'; BEGIN; INSERT INTO orders VALUES (1)");
            assertThatThrownBy(() -> createSubscription("TABLE orders")).hasMessageContaining("statement timeout");
        }
        executeOnTarget("RESET statement_timeout");
        awaitSourceRow(
                "SELECT WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database())");
        assertThat(readRows(target, "TABLE pg_subscription")).isEmpty();
    }

    @Test
    void showsAGrowingLagWhileItIsStopped() throws Exception {
        subscribeToOrders("id int");
        executeOnSource("ALTER TABLE orders ADD note text; INSERT INTO orders VALUES (1)");
        await().atMost(TIMEOUT)
                .until(() -> !readRows(
                                target,
                                "SELECT FROM pg_stat_subscription WHERE apply_lag > '2 s' AND last_error IS NOT NULL")
                        .isEmpty());
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.readPage(NODE_ID, "/"))
                        .contains(" of database " + databaseName + " has stopped."));
    }

    @Test
    void showsAGrowingLagInTheConsoleDuringALongTransaction() throws Exception {
        subscribeToOrders("id int");
        executeOnTarget("ALTER TABLE orders ADD CHECK (pg_sleep(id)::text = '')");
        executeOnSource("INSERT INTO orders VALUES (600)");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(cluster.readPage(NODE_ID, "/subscriptions"))
                        .containsPattern(">" + databaseName + "<.*\"Lag\"[^>]*>[1-9][0-9]+ s<.*\"sql\"></td>"));
    }

    @Test
    void leavesTheSlotOfAnotherClusterAlone() throws Exception {
        subscribeToOrders("id int");
        String copyName = databaseName + "_copy";
        cluster.executeSql(NODE_ID, "CREATE DATABASE " + copyName);
        try (Connection copy = cluster.openConnection(NODE_ID, copyName)) {
            // The copy has the state that a restore into another cluster leaves.
            TestCluster.executeSql(
                    copy,
                    "CREATE SUBSCRIPTION %s CONNECTION '%s' PUBLICATION changes WITH (connect = false)"
                            .formatted(databaseName, formatConnection()));
            TestCluster.executeSql(copy, """
                    UPDATE pg_wharf.subscriptions SET definition = replace(regexp_replace(definition, '"clusterId":"[^"]*"', '"clusterId":"other"'), '"enabled":"false"', '"enabled":"true"')""");
            assertThatThrownBy(
                            () -> TestCluster.executeSql(copy, "ALTER SUBSCRIPTION %s ENABLE".formatted(databaseName)))
                    .hasMessageContaining("in use");
            TestCluster.executeSql(copy, "ALTER SUBSCRIPTION %s SET (slot_name = NONE)".formatted(databaseName));
            TestCluster.executeSql(copy, "DROP SUBSCRIPTION " + databaseName);
        }
        awaitMarker();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO orders VALUES (1, 5), (2, NULL), (3, 5); DELETE FROM orders WHERE amount <> 5 OR (id = 3 AND amount IS NULL)",
                "UPDATE orders SET id = id + 1",
                "UPDATE orders SET amount = 7; ALTER TABLE orders ALTER amount TYPE numeric(5, 2); UPDATE orders SET amount = 8"
            })
    void appliesATransactionWithTemporarilyEqualKeys(String sql) throws Exception {
        executeOnSource(
                "CREATE TABLE orders (id int PRIMARY KEY DEFERRABLE INITIALLY DEFERRED, amount numeric); ALTER TABLE orders REPLICA IDENTITY FULL");
        executeOnTarget("CREATE TABLE orders (id int PRIMARY KEY, amount numeric)");
        executeOnBoth("CREATE TABLE markers (id int)");
        executeOnSource("INSERT INTO orders VALUES (1, 1), (2, 2), (3, NULL)");
        createSubscription("ALL TABLES");
        awaitMarker();
        executeOnSource(sql);
        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).isEqualTo(readRows(source, "TABLE orders"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distinguishesAStoredRowWithNullsFromAPendingRow(boolean hasPartitionWithKey) throws Exception {
        executeOnTarget("CREATE TABLE orders (id int PRIMARY KEY, note text)");
        executeOnSource("""
                CREATE TABLE orders (id int NOT NULL, note text) PARTITION BY RANGE (id); ALTER TABLE orders REPLICA IDENTITY FULL;
                CREATE TABLE first PARTITION OF orders FOR VALUES FROM (0) TO (100); ALTER TABLE first REPLICA IDENTITY FULL;
                CREATE TABLE second PARTITION OF orders (PRIMARY KEY (id)) DEFAULT;
                INSERT INTO orders VALUES (1, 'a'), (2, NULL), (10, NULL), (101, NULL), (102, NULL)""");
        if (!hasPartitionWithKey) {
            executeOnSource("ALTER TABLE second REPLICA IDENTITY FULL");
        }
        createSubscription("TABLE orders WITH (publish_via_partition_root)");
        describePartitions("(50, NULL), (150, NULL)");

        executeOnSource("""
                UPDATE orders SET id = id + 1 WHERE id < 10; INSERT INTO orders VALUES (10, 'b'), (100, 'c');
                UPDATE orders SET note = 'd' WHERE id > 100; UPDATE orders SET id = 103 WHERE id = 102;
                DELETE FROM orders WHERE (id = 10 AND note IS NULL) OR id IN (100, 101)""");

        awaitRowsWithoutError("TABLE orders");
    }

    @Test
    void stopsIfAPartialOldRowMatchesAStoredAndAPendingRow() throws Exception {
        executeOnTarget("CREATE TABLE orders (id int PRIMARY KEY, month int)");
        executeOnSource("""
                CREATE TABLE orders (id int, month int) PARTITION BY LIST (month);
                CREATE TABLE first PARTITION OF orders (PRIMARY KEY (id)) FOR VALUES IN (1);
                CREATE TABLE second PARTITION OF orders (PRIMARY KEY (id)) DEFAULT; INSERT INTO orders VALUES (1, 1)""");
        createSubscription("TABLE orders WITH (publish_via_partition_root)");
        describePartitions("(2, 1), (3, 2)");

        executeOnSource("INSERT INTO orders VALUES (1, 2); DELETE FROM first WHERE id = 1");

        awaitError("the publisher has two rows");
    }

    /** Inserts {@code rows} after the copy. The stream describes the table at the first change of each partition, which flushes the pending changes. */
    private void describePartitions(String rows) throws SQLException {
        awaitSameRows("TABLE orders");
        executeOnSource("INSERT INTO orders VALUES " + rows);
        awaitSameRows("TABLE orders");
    }

    @Test
    void copiesNoPartitionThatHasRowsOfTheDefaultPartition() throws Exception {
        executeOnBoth("""
                CREATE TABLE orders (id int, month int) PARTITION BY LIST (month); CREATE TABLE other PARTITION OF orders DEFAULT;
                CREATE TABLE markers (id int)""");
        executeOnSource("ALTER TABLE other REPLICA IDENTITY FULL; INSERT INTO orders VALUES (1, 1), (2, 1), (3, 2)");
        createSubscription("ALL TABLES");
        awaitMarker();
        executeOnTarget("CREATE TABLE first PARTITION OF orders FOR VALUES IN (1)");
        executeOnSource("""
                CREATE TABLE first (LIKE orders);
                WITH moved AS (DELETE FROM other WHERE month = 1 RETURNING *) INSERT INTO first TABLE moved;
                ALTER TABLE orders ATTACH PARTITION first FOR VALUES IN (1)""");

        assertThatThrownBy(() -> alterSubscription("REFRESH PUBLICATION")).hasMessageContaining("is not empty");
        awaitError("has taken over a row");

        executeOnTarget("DELETE FROM first");
        alterSubscription("REFRESH PUBLICATION");
        awaitMarker();
        awaitSameRows("TABLE orders");
    }

    @Test
    void stopsAtAChangeOfARowThatANewPartitionHasTakenOver() throws Exception {
        executeOnBoth("""
                CREATE TABLE orders (id int, month int, state int, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
                CREATE TABLE other PARTITION OF orders DEFAULT; CREATE TABLE markers (id int)""");
        executeOnSource("INSERT INTO orders VALUES (1, 1, 0), (2, 1, 0), (3, 2, 0)");
        createSubscription("ALL TABLES");
        awaitMarker();
        awaitSameRows("TABLE orders");
        executeOnTarget("CREATE TABLE first PARTITION OF orders FOR VALUES IN (1)");

        executeOnSource("DELETE FROM orders WHERE id = 1; UPDATE orders SET state = 1");
        awaitError("has taken over a row");

        executeOnTarget(
                "BEGIN; CREATE TEMP TABLE saved AS TABLE first; DROP TABLE first; INSERT INTO orders TABLE saved; COMMIT");
        awaitMarker();
        awaitSameRows("TABLE orders");
    }

    @Test
    void dropsASubscriptionWhoseLoginHasADefaultRole() throws Exception {
        executeOnBoth("CREATE TABLE markers (id int)");
        executeOnSource("""
                CREATE PUBLICATION changes FOR TABLE markers; CREATE ROLE replicators REPLICATION; GRANT SELECT ON markers TO replicators;
                CREATE ROLE replicator LOGIN REPLICATION NOINHERIT PASSWORD 'secret' IN ROLE replicators;
                ALTER ROLE replicator SET role = replicators""");
        executeOnTarget(
                "CREATE SUBSCRIPTION %1$s CONNECTION 'host=127.0.0.1 port=%2$d dbname=%1$s user=replicator password=secret' PUBLICATION changes"
                        .formatted(databaseName, postgres.getPort()));
        awaitMarker();
        awaitSourceRow("SELECT FROM pg_stat_replication WHERE usename = 'replicator' AND state = 'streaming'");

        executeOnTarget("DROP SUBSCRIPTION " + databaseName);

        assertThat(readRows(source, "SELECT slot_name FROM pg_replication_slots"))
                .doesNotContain(databaseName);
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "23505")
    void appliesARowWhoseUniqueValueIsTheLaterLargeValueOfAnotherRow() throws Exception {
        String largeValue = "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 500) g)";
        executeOnBoth("""
                CREATE TABLE orders (id int, state int, body text, PRIMARY KEY (id, state)); CREATE UNIQUE INDEX ON orders (md5(body));
                CREATE TABLE markers (id int)""");
        executeOnSource("INSERT INTO orders VALUES (1, 0, 'a' || %1$s), (3, 0, 'c' || %1$s)".formatted(largeValue));
        createSubscription("TABLE markers, orders WHERE (state = 1)");
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("UPDATE orders SET state = 1 WHERE id = 1");
        executeOnSource("INSERT INTO orders VALUES (2, 1, %s)".formatted(largeValue));
        executeOnSource("UPDATE orders SET state = 1 WHERE id = 3");
        executeOnSource("DELETE FROM orders WHERE id = 2");
        executeOnSource("UPDATE orders SET body = %s WHERE id = 1".formatted(largeValue));
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id, md5(body) FROM orders");
    }

    @Test
    void appliesEachChangeOnceDuringARefresh() throws Exception {
        subscribeToOrders("id int");
        AtomicBoolean isStopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection writer = postgres.connect(databaseName)) {
            Future<Integer> insertion = executor.submit(() -> {
                int rowCount = 0;
                while (!isStopped.get()) {
                    TestCluster.executeSql(
                            writer, "INSERT INTO orders SELECT %d FROM pg_sleep(0.002)".formatted(++rowCount));
                }
                return rowCount;
            });
            try {
                for (int index = 0; index < 4; index++) {
                    executeOnBoth("CREATE TABLE added_%d (id int)".formatted(index));
                    alterSubscription("REFRESH PUBLICATION");
                    awaitMarker();
                }
            } finally {
                isStopped.set(true);
            }
            int rowCount = insertion.get();
            awaitMarker();
            assertThat(readRows(target, "SELECT count(*), count(DISTINCT id) FROM orders"))
                    .containsExactly(rowCount + "|" + rowCount);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void switchesPublicationsAtTheStatement(boolean copiesData) throws Exception {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE items (id int); CREATE TABLE markers (id int)");
        createSubscription("TABLE orders, markers");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("INSERT INTO orders VALUES (1)");
        executeOnSource("CREATE PUBLICATION later FOR TABLE orders, items, markers");
        if (copiesData) {
            executeOnSource("DROP PUBLICATION changes; INSERT INTO orders VALUES (2)");
        }
        alterSubscription("SET PUBLICATION later WITH (copy_data = %s)".formatted(copiesData));
        executeOnSource("INSERT INTO orders VALUES (3); INSERT INTO items VALUES (3)");
        executeOnSource("DROP PUBLICATION IF EXISTS changes; INSERT INTO orders VALUES (4)");
        alterSubscription("ENABLE");
        awaitSameRows("SELECT 'orders', id FROM orders UNION ALL SELECT 'items', id FROM items");
        awaitMarker();
    }

    @Test
    void keepsTheChangesBetweenTwoAddedPublications() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE items (id int); CREATE TABLE markers (id int)");
        createSubscription("TABLE markers");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        for (String tableName : List.of("orders", "items")) {
            executeOnSource("CREATE PUBLICATION %1$s FOR TABLE %1$s".formatted(tableName));
            alterSubscription("ADD PUBLICATION %s WITH (copy_data = false)".formatted(tableName));
            executeOnSource("INSERT INTO %s VALUES (1)".formatted(tableName));
        }
        alterSubscription("ENABLE");
        awaitMarker();

        assertThat(readRows(target, "SELECT id FROM orders UNION ALL SELECT id FROM items"))
                .hasSize(2);
    }

    @Test
    void keepsTheChangesAfterAPublicationIsSetWithoutARefresh() throws Exception {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE markers (id int)");
        createSubscription("TABLE markers, orders WHERE (id < 10)");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("INSERT INTO orders VALUES (1)");
        executeOnSource("CREATE PUBLICATION later FOR TABLE markers, orders");
        alterSubscription("SET PUBLICATION later WITH (refresh = false)");
        executeOnSource("INSERT INTO orders VALUES (20)");
        alterSubscription("ENABLE");
        awaitMarker();

        assertThat(readRows(target, "SELECT id FROM orders")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "true,true,false,false", "true,true,true,false", "true,true,false,true", "true,true,true,true",
        "false,true,false,false", "false,true,true,true", "false,false,true,false", "false,false,false,true"
    })
    void appliesEachOfSeveralReplacedPublications(
            boolean refreshesSecond, boolean refreshesThird, boolean dropsPrevious, boolean copiesTable)
            throws Exception {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE items (id int); CREATE TABLE markers (id int)");
        createSubscription("TABLE markers, orders WHERE (id = 1)");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("INSERT INTO orders VALUES (1); INSERT INTO items VALUES (1)");
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders WHERE (id = 2)");
        alterSubscription("SET PUBLICATION second WITH (refresh = %s)".formatted(refreshesSecond));
        executeOnSource("INSERT INTO orders VALUES (2)");
        executeOnSource("CREATE PUBLICATION third FOR TABLE markers, orders WHERE (id = 3)");
        alterSubscription("SET PUBLICATION third WITH (refresh = %s)".formatted(refreshesThird));
        if (dropsPrevious) {
            executeOnSource("DROP PUBLICATION changes, second");
        }
        executeOnSource("INSERT INTO orders VALUES (3)");
        if (copiesTable) {
            executeOnSource("ALTER PUBLICATION third ADD TABLE items");
            alterSubscription("REFRESH PUBLICATION");
        }
        alterSubscription("ENABLE");
        awaitMarker();

        awaitSameRows("SELECT id FROM orders");
        assertThat(readRows(target, "SELECT id FROM items")).hasSize(copiesTable ? 1 : 0);
    }

    private void subscribeToOrders(String columns) throws SQLException {
        executeOnBoth("CREATE TABLE orders (%s); CREATE TABLE markers (id int)".formatted(columns));
        createSubscription("ALL TABLES");
        // The second marker arrives through the stream.
        awaitMarker();
        awaitMarker();
    }

    private void awaitSourceRow(String query) {
        await().atMost(TIMEOUT).until(() -> !readRows(source, query).isEmpty());
    }

    private void restartPublisher(String shellCommand) throws IOException, SQLException {
        source.close();
        postgres.restartAfterCommand("/bin/sh", "-c", shellCommand);
        source = postgres.connect(databaseName);
    }

    private void executeOnTarget(String sql) throws SQLException {
        TestCluster.executeSql(target, sql);
    }
}
