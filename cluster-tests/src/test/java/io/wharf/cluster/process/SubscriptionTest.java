package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SubscriptionTest extends SubscriptionTestBase {
    private static final String COLUMNS =
            "id int NOT NULL, amount numeric, large text, tags text[], document json, created timestamptz";

    @Test
    void createsTheFirstSubscriptionsConcurrently() throws Exception {
        assertThat(cluster.executeConcurrently(
                        List.of(NODE_ID, NODE_ID, "ingest-0", "ingest-0"),
                        databaseName,
                        index ->
                                "CREATE SUBSCRIPTION s%d CONNECTION 'host=127.0.0.1 user=u' PUBLICATION p WITH (connect = false, slot_name = NONE)"
                                        .formatted(index)))
                .containsOnly("00000");
    }

    @Test
    void randomChangesApplyOnceThroughFailovers() throws Exception {
        List<String> tableNames = List.of("keyed", "full_keyed", "keyless");
        executeOnBoth(
                "CREATE TABLE keyed (%1$s, PRIMARY KEY (id)); CREATE TABLE full_keyed (%1$s, PRIMARY KEY (id)); CREATE TABLE keyless (%1$s); CREATE TABLE ledger (amount int)"
                        .formatted(COLUMNS));
        TestCluster.executeSql(
                source, "ALTER TABLE full_keyed REPLICA IDENTITY FULL; ALTER TABLE keyless REPLICA IDENTITY FULL");
        for (String tableName : tableNames) {
            TestCluster.executeSql(source, "ALTER TABLE %s ALTER large SET STORAGE EXTERNAL".formatted(tableName));
        }
        Random random = new Random(1);
        AtomicBoolean stopped = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor();
                Connection writer = postgres.connect(databaseName)) {
            Future<?> writes = executor.submit(() -> {
                while (!stopped.get()) {
                    TestCluster.executeSql(
                            writer,
                            IntStream.range(0, 1 + random.nextInt(12))
                                    .mapToObj(_ -> generateChange(random, tableNames.get(random.nextInt(3))))
                                    .collect(Collectors.joining(
                                            "; ",
                                            "INSERT INTO ledger VALUES (1); ",
                                            "; INSERT INTO ledger VALUES (-1)")));
                    Thread.sleep(5);
                }
                return null;
            });
            try {
                createSubscription("ALL TABLES");
                awaitProgress();
                cluster.pauseNode("ingest-0");
                awaitProgress();
                cluster.resumeNode("ingest-0");
                await().atMost(TIMEOUT)
                        .until(() -> cluster.getOwnerNode(databaseName).equals("ingest-0"));
                awaitProgress();
                cluster.killNode("ingest-0");
                awaitProgress();
                cluster.startNode("ingest-0");
            } finally {
                stopped.set(true);
            }
            writes.get();
        }
        awaitSameRows("SELECT count(*) FROM ledger");
        for (String tableName : tableNames) {
            awaitSameRows(
                    "SELECT id, amount::text, md5(large), tags::text, document::text, extract(epoch FROM created)::bigint FROM "
                            + tableName);
        }
    }

    private static String generateChange(Random random, String tableName) {
        int id = random.nextInt(40);
        int value = random.nextInt(3);
        boolean hasKey = !tableName.equals("keyless");
        String template = switch (random.nextInt(7)) {
            case 0, 1 ->
                "INSERT INTO %1$s VALUES (%2$d, round(1, %3$d), repeat('%3$d', 3000), ARRAY['a\"', NULL], '{ \"k\": 1}', '2024-01-01') ON CONFLICT DO NOTHING";
            case 2 -> "UPDATE %s SET amount = amount + 1, tags = NULL WHERE id = %d";
            case 3 -> "UPDATE %1$s SET large = nullif(repeat('é', 2000 * %3$d), '') WHERE id = %2$d";
            case 4 ->
                "UPDATE %1$s SET id = id + 1 WHERE id = %2$d"
                        + (hasKey ? " AND NOT EXISTS (SELECT FROM %1$s WHERE id = %2$d + 1)" : "");
            case 5 -> "DELETE FROM %1$s WHERE ctid = (SELECT min(ctid) FROM %1$s WHERE id = %2$d)";
            default ->
                random.nextInt(200) == 0
                        ? "TRUNCATE %s"
                        : "UPDATE %s SET created = created + interval '1 s' WHERE id / 8 = %d / 8";
        };
        return template.formatted(tableName, id, value);
    }

    /** Every snapshot has whole transactions, each of which adds 1 and -1. */
    private void awaitProgress() throws SQLException {
        long expectedCount = TestCluster.queryLong(source, "SELECT count(*) FROM ledger") + 100;
        await().atMost(TIMEOUT).until(() -> {
            assertThat(readRows(target, "SELECT coalesce(sum(amount), 0) FROM ledger"))
                    .containsExactly("0");
            return TestCluster.queryLong(target, "SELECT count(*) FROM ledger") >= expectedCount;
        });
    }

    @Test
    void followsFiltersRefreshesAndLargeTransactions() throws Exception {
        TestCluster.executeSql(
                source,
                "CREATE TABLE \"Orders\" (id int PRIMARY KEY, note text, secret text); INSERT INTO \"Orders\" SELECT i, E'a\\tb', 'x' FROM generate_series(-5, 5) i");
        TestCluster.executeSql(
                target,
                "CREATE TABLE \"Orders\" (note varchar(9), id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, loaded bool DEFAULT true)");
        createSubscription("TABLE \"Orders\" (id, note) WHERE (id > 0)");
        TestCluster.executeSql(
                source,
                "INSERT INTO \"Orders\" SELECT i, 'n' FROM generate_series(6, 150000) i; UPDATE \"Orders\" SET note = NULL WHERE id % 3 = 0; UPDATE \"Orders\" SET id = -id * 200000 WHERE id IN (-1, 1)");
        String query = "SELECT count(*), count(note), sum(id), min(note) FROM \"Orders\" WHERE id > 0";
        awaitSameRows(query);
        assertThat(readRows(target, "SELECT id FROM \"Orders\" WHERE id <= 0 OR loaded IS NOT TRUE"))
                .isEmpty();

        alterSubscription("DISABLE");
        executeOnBoth("CREATE TABLE later (id int)");
        TestCluster.executeSql(source, "ALTER PUBLICATION changes ADD TABLE later");
        TestCluster.executeSql(source, "INSERT INTO later VALUES (1); DELETE FROM \"Orders\" WHERE id = 2");
        alterSubscription("REFRESH PUBLICATION");
        assertThat(readRows(target, "SELECT srrelid::regclass::text, srsubstate FROM pg_subscription_rel"))
                .containsExactly("\"Orders\"|r", "later|d");
        assertThat(readRows(target, "SELECT id FROM \"Orders\" WHERE id = 2")).hasSize(1);
        alterSubscription("ENABLE");
        TestCluster.executeSql(source, "INSERT INTO later VALUES (2)");
        awaitSameRows(query);
        awaitSameRows("TABLE later");

        String position = readRows(source, "SELECT pg_logical_emit_message(true, 'unpublished', '')")
                .getFirst();
        await().atMost(TIMEOUT)
                .until(() -> !readRows(
                                source,
                                "SELECT FROM pg_replication_slots WHERE database = current_database() AND confirmed_flush_lsn >= '%s'"
                                        .formatted(position))
                        .isEmpty());
        assertThat(cluster.runClient(NODE_ID, "", "pg_dump", "--schema-only", databaseName)
                        .getCheckedOutput())
                .contains("CREATE SUBSCRIPTION")
                .doesNotContain("pg_wharf");
        TestCluster.executeSql(target, "DROP SUBSCRIPTION " + databaseName);
        assertThat(readRows(source, "SELECT FROM pg_replication_slots WHERE database = current_database()"))
                .isEmpty();
        assertThat(readRows(target, "TABLE pg_subscription")).isEmpty();
    }

    @Test
    void copiesANewTableTogetherWithThePendingChangesOfItsParent() throws Exception {
        executeOnBoth("CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int REFERENCES parents)");
        TestCluster.executeSql(source, "INSERT INTO parents VALUES (1)");
        createSubscription("TABLE parents");
        awaitSameRows("TABLE parents");
        alterSubscription("DISABLE");
        TestCluster.executeSql(
                source,
                "INSERT INTO parents VALUES (2); INSERT INTO children VALUES (2); ALTER PUBLICATION changes ADD TABLE children");
        alterSubscription("REFRESH PUBLICATION");
        alterSubscription("ENABLE");
        awaitSameRows("TABLE children");
        TestCluster.executeSql(source, "INSERT INTO children VALUES (1)");
        awaitSameRows("TABLE children");
    }

    @Test
    void keepsGeneratedAndUnsentValues() throws Exception {
        executeOnBoth("""
                CREATE TABLE computed (a int, twice int GENERATED ALWAYS AS (2 * a) STORED, b int);
                CREATE TABLE numbered (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY, b int)""");
        TestCluster.executeSql(target, "CREATE TABLE root (id int PRIMARY KEY, large text)");
        TestCluster.executeSql(source, """
                ALTER TABLE computed DROP twice, REPLICA IDENTITY FULL;
                CREATE TABLE root (id int PRIMARY KEY, large text STORAGE EXTERNAL) PARTITION BY RANGE (id);
                CREATE TABLE leaf PARTITION OF root DEFAULT; ALTER TABLE root REPLICA IDENTITY FULL; CREATE PUBLICATION leaves FOR TABLE leaf;
                INSERT INTO computed VALUES (1, 5), (1, 5); INSERT INTO numbered VALUES (1); INSERT INTO root VALUES (1, repeat('x', 9000))""");
        createSubscription("TABLE computed, numbered, root WITH (publish_via_partition_root)");
        awaitSameRows("TABLE numbered");
        alterSubscription("ADD PUBLICATION leaves");
        TestCluster.executeSql(
                source, "DELETE FROM computed WHERE ctid = '(0,1)'; UPDATE numbered SET b = 1; UPDATE root SET id = 2");
        awaitSameRows("SELECT a, computed.b, numbered.*, root.id, length(large) FROM computed, numbered, root");
    }

    @Test
    void changesRowsWithEnums() throws Exception {
        executeOnBoth("""
                CREATE SCHEMA "Other"; CREATE TYPE "Other".state AS ENUM ('new', 'paid');
                CREATE TABLE orders (id int PRIMARY KEY, state "Other".state, history "Other".state[])""");
        TestCluster.executeSql(source, "INSERT INTO orders VALUES (1, 'new', '{}'), (2, 'new', NULL)");
        createSubscription("TABLE orders");
        awaitSameRows("TABLE orders");
        TestCluster.executeSql(
                source, "UPDATE orders SET state = 'paid', history = '{new}'; DELETE FROM orders WHERE id = 2");
        awaitSameRows("TABLE orders");
    }

    @Test
    void appliesCascadesOnlyAsThePublisherSendsThem() throws Exception {
        executeOnBoth(
                "CREATE TABLE parents (id int PRIMARY KEY); CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents ON DELETE CASCADE)");
        TestCluster.executeSql(source, "INSERT INTO parents VALUES (1); INSERT INTO children VALUES (1, 1), (2, 1)");
        createSubscription("ALL TABLES");
        awaitSameRows("TABLE children");
        TestCluster.executeSql(
                source,
                "INSERT INTO parents VALUES (2); UPDATE children SET parent_id = 2 WHERE id = 2; DELETE FROM parents WHERE id = 1");
        awaitSameRows("TABLE children");
    }

    @Test
    void stopsWithTheCauseOfAMismatchOrAGap() throws Exception {
        TestCluster.executeSql(source, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (0)");
        assertThatThrownBy(() -> createSubscription("TABLE items"))
                .hasMessageContaining("\"public.items\" does not exist");
        TestCluster.executeSql(target, "CREATE TABLE items (id int PRIMARY KEY)");
        createSubscription("TABLE items");
        awaitSameRows("TABLE items");
        TestCluster.executeSql(
                source,
                "INSERT INTO items VALUES (1); ALTER TABLE items ADD weight int; INSERT INTO items VALUES (2, 5)");
        awaitError("\"weight\" does not exist");
        assertThat(readRows(target, "TABLE items")).containsExactly("0");
        TestCluster.executeSql(target, "ALTER TABLE items ADD weight int");
        awaitSameRows("TABLE items");
        assertThat(readRows(target, "SELECT last_error FROM pg_stat_subscription"))
                .containsExactly("null");

        TestCluster.executeSql(source, "ALTER TABLE items RENAME TO renamed; INSERT INTO renamed VALUES (3)");
        awaitError("is named");
        alterSubscription("DISABLE");
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> !readRows(
                                source, "SELECT pg_replication_slot_advance(current_database(), pg_current_wal_lsn())")
                        .isEmpty());
        alterSubscription("ENABLE");
        awaitError("are not applied");

        cluster.executeSql(
                NODE_ID, "CREATE ROLE reader; GRANT CREATE ON DATABASE %s TO reader".formatted(databaseName));
        TestCluster.executeSql(target, "SET ROLE reader");
        assertThat(readRows(target, "SELECT subconninfo FROM pg_subscription")).containsExactly("null");
        assertThatThrownBy(() -> alterSubscription("DISABLE")).hasMessageContaining("permission denied");
        assertThatThrownBy(() -> readRows(target, "TABLE pg_wharf.subscriptions"))
                .hasMessageContaining("permission denied");
    }

    @Test
    void databaseIsDroppedOnlyAfterItsSubscriptions() throws Exception {
        executeOnBoth("CREATE TABLE items (id int PRIMARY KEY)");
        createSubscription("TABLE items");
        String dropSql = "DROP DATABASE " + databaseName;
        assertThatThrownBy(() -> cluster.executeSql(NODE_ID, dropSql))
                .hasMessageContaining("is being used by logical replication subscription");
        TestCluster.executeSql(target, "DROP SUBSCRIPTION " + databaseName);
        cluster.executeSql(NODE_ID, dropSql);
        assertThat(readRows(source, "SELECT FROM pg_replication_slots WHERE database = current_database()"))
                .isEmpty();
    }
}
