package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of a subscription's publications during a backlog. {@link Postgres17SubscriptionTest} repeats them on that release. */
class PublicationSwitchTest extends SubscriptionTestBase {
    static final String ERROR_QUERY = "SELECT last_error FROM pg_stat_subscription";
    private static final int RANDOM_SWITCH_COUNT = 5;
    private static final String PARTITIONED_TABLE_SQL = """
            CREATE TABLE events (id int PRIMARY KEY, version int) PARTITION BY RANGE (id);
            CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (10);
            CREATE TABLE events_high PARTITION OF events DEFAULT""";

    private int lastRowId;

    @BeforeEach
    void createDisabledSubscription() throws SQLException {
        executeOnBoth("CREATE TABLE orders (id int); CREATE TABLE items (id int); CREATE TABLE markers (id int)");
        createSubscription("TABLE markers, orders WHERE (id < 1000)");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
    }

    @AfterEach
    void disableSubscription() throws SQLException {
        alterSubscription("DISABLE");
    }

    @Test
    void reconnectsAfterATransactionThatWasOpenWhileItsPublicationChanged() throws Exception {
        alterSubscription("ENABLE");
        awaitMarker();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1001)");
            executeOnSource("ALTER PUBLICATION changes SET TABLE markers, orders");
            executeOnSource("INSERT INTO orders VALUES (1002)");
            awaitSameRows("TABLE orders");
            TestCluster.executeSql(older, "COMMIT");
        }
        // The connection must end before the next status message confirms the commit.
        await().atMost(TIMEOUT)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> readRows(target, "TABLE orders").contains("1001"));
        executeOnSource(
                "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE database = current_database()");
        executeOnSource("INSERT INTO markers VALUES (0)");

        String errorQuery = "SELECT last_error FROM pg_stat_subscription WHERE last_error IS NOT NULL";
        await().atMost(TIMEOUT)
                .until(() -> readRows(target, errorQuery).toString().contains("55000")
                        || readRows(target, "TABLE markers").contains("0"));
        assertThat(readRows(target, errorQuery).toString()).doesNotContain("55000");
        awaitSameRows("TABLE orders");
    }

    @Test
    void continuesIfARestartedPublisherOmitsTheLastTransaction() throws Exception {
        copySlotAndEnable();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1001)");
            executeOnSource("ALTER PUBLICATION changes SET TABLE markers, orders");
            executeOnSource("INSERT INTO orders VALUES (1002)");
            TestCluster.executeSql(older, "COMMIT");
        }
        awaitSameRows("TABLE orders");
        disableAndRewindSlot();
        executeOnSource("CHECKPOINT");
        postgres.restartAfterCommand("/bin/true");
        source = postgres.connect(databaseName);
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @Test
    void continuesIfANewStreamAddsATransactionOfARemovedTable() throws Exception {
        copySlotAndEnable();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            executeOnSource("ALTER PUBLICATION changes DROP TABLE orders");
            executeOnSource("INSERT INTO orders VALUES (2)");
            awaitMarker();
            TestCluster.executeSql(older, "COMMIT");
        }
        String confirmationQuery = "SELECT confirmed_flush_lsn >= '%s' FROM pg_replication_slots WHERE slot_name = '%s'"
                .formatted(readRows(source, "SELECT pg_current_wal_lsn()").getFirst(), databaseName);
        await().atMost(TIMEOUT).until(() -> readRows(source, confirmationQuery).contains("t"));
        disableAndRewindSlot();
        alterSubscription("ENABLE");

        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "all replication slots are in use")
    void verifiesTheLastTransactionWithoutAFreeSlot() throws Exception {
        copySlotAndEnable();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1001)");
            executeOnSource("ALTER PUBLICATION changes SET TABLE markers, orders");
            executeOnSource("INSERT INTO orders VALUES (1002)");
            TestCluster.executeSql(older, "COMMIT");
        }
        awaitSameRows("TABLE orders");
        disableAndRewindSlot();
        try {
            executeOnSource("""
                    SELECT pg_create_physical_replication_slot('filler_' || generate_series(1,
                        current_setting('max_replication_slots')::int - (SELECT count(*) FROM pg_replication_slots)))""");
            insertOrders(1, 1);
            alterSubscription("ENABLE");

            awaitRowsWithoutError("TABLE orders");
        } finally {
            executeOnSource(
                    "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name LIKE 'filler%'");
        }
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "temp_file_limit")
    void replacesDroppedPublicationsWithinTheTemporaryFileLimit() throws SQLException {
        executeOnSource("ALTER DATABASE %s SET temp_file_limit = '1MB'".formatted(databaseName));
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        executeOnSource("CREATE TABLE unpublished AS SELECT repeat('x', 100000) FROM generate_series(1, 100)");
        insertOrders(1, 1);
        executeOnSource("ALTER PUBLICATION second ADD TABLE orders; DROP PUBLICATION changes");
        insertOrders(2, 2);
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("TABLE orders");
    }

    private void copySlotAndEnable() throws SQLException {
        executeOnSource("SELECT pg_copy_logical_replication_slot('%s', '%1$s_copy')".formatted(databaseName));
        alterSubscription("ENABLE");
        awaitMarker();
    }

    private void awaitInactiveSlot() {
        String activityQuery = "SELECT 1 FROM pg_replication_slots WHERE active AND database = current_database()";
        await().atMost(TIMEOUT).until(() -> readRows(source, activityQuery).isEmpty());
    }

    /** Reverts the slot to its copy, as if the publisher had lost the confirmations since {@link #copySlotAndEnable}. */
    private void disableAndRewindSlot() throws SQLException {
        alterSubscription("DISABLE");
        awaitInactiveSlot();
        executeOnSource("""
                SELECT pg_drop_replication_slot('%s'); SELECT pg_copy_logical_replication_slot('%1$s_copy', '%1$s');
                SELECT pg_drop_replication_slot('%1$s_copy')""".formatted(databaseName));
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "false", "copy"})
    void keepsTransactionsThatAreOpenWhileTheirTableMovesFromADroppedPublication(String refreshMode)
            throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        try (Connection first = postgres.connect(databaseName);
                Connection second = postgres.connect(databaseName)) {
            TestCluster.executeSql(first, "BEGIN; INSERT INTO orders VALUES (1)");
            TestCluster.executeSql(second, "BEGIN; INSERT INTO orders VALUES (2)");
            // The savepoint gives the catalog row the id of a subtransaction.
            executeOnSource("BEGIN; %s ALTER PUBLICATION second ADD TABLE orders; COMMIT"
                    .formatted(refreshMode.equals("false") ? "SAVEPOINT s;" : ""));
            executeOnSource("DROP PUBLICATION changes");
            executeOnSource("INSERT INTO markers VALUES (0)");
            TestCluster.executeSql(second, "COMMIT");
            executeOnSource("INSERT INTO markers VALUES (0)");
            TestCluster.executeSql(first, "COMMIT");
        }
        insertOrders(3, 4);
        if (refreshMode.equals("copy")) {
            executeOnSource("INSERT INTO items VALUES (1); ALTER PUBLICATION second ADD TABLE items");
        }
        alterSubscription("SET PUBLICATION second WITH (refresh = %s)".formatted(!refreshMode.equals("false")));
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "markers"})
    void appliesNoPartOfATransactionThatWritesBeforeAndAfterItsTableMoves(String firstTableName) throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO %s VALUES (-1)".formatted(firstTableName));
            executeOnSource("ALTER PUBLICATION second ADD TABLE orders; DROP PUBLICATION changes");
            executeOnSource("INSERT INTO markers VALUES (0)");
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (2); COMMIT");
        }
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        if (firstTableName.equals("orders") && source.getMetaData().getDatabaseMajorVersion() < 18) {
            awaitError("cannot send a transaction");
            assertThat(readRows(target, "TABLE orders")).isEmpty();
            assertThat(readRows(target, "TABLE markers")).contains("0");
            TestCluster.executeSql(target, "DROP TABLE orders; CREATE TABLE orders (id int)");
            alterSubscription("REFRESH PUBLICATION");
        }
        assertAllRowsApplied();
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true"})
    void keepsATransactionThatIsOpenWhileItsTableMovesBetweenTwoDroppedPublications(
            boolean refreshes, boolean hasEarlierSwitch) throws SQLException {
        String oldName = hasEarlierSwitch ? "earlier" : "changes";
        if (hasEarlierSwitch) {
            insertOrders(3, 3);
            executeOnSource("CREATE PUBLICATION earlier FOR TABLE markers, orders");
            alterSubscription("SET PUBLICATION earlier");
            executeOnSource("DROP PUBLICATION changes");
        }
        moveTableBetweenDroppedPublications(oldName, refreshes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsAnOpenTransactionOfADroppedPublicationThatWasSetWithoutARefresh(boolean writesBetweenDrops)
            throws SQLException {
        awaitInactiveSlot();
        insertOrders(3, 3);
        executeOnSource("CREATE PUBLICATION earlier FOR TABLE markers, orders");
        alterSubscription("SET PUBLICATION earlier WITH (refresh = false)");
        executeOnSource("DROP PUBLICATION changes");
        if (writesBetweenDrops) {
            insertOrders(4, 4);
        }
        moveTableBetweenDroppedPublications("earlier", true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsATransactionThatIsOpenWhileItsPublicationIsReplacedByANewOne(boolean refreshes) throws SQLException {
        awaitInactiveSlot();
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders");
            executeOnSource("DROP PUBLICATION changes");
            executeOnSource("INSERT INTO markers VALUES (0)");
            TestCluster.executeSql(older, "COMMIT");
        }
        insertOrders(2, 2);
        alterSubscription("SET PUBLICATION second WITH (refresh = %s)".formatted(refreshes));
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    static LongStream listOpenTransactionSeeds() {
        return LongStream.iterate(8, seed -> seed + 1).limit(Long.getLong("wharf.publicationSeedCount", 1));
    }

    /** Each transaction has one change, so one of the publications can send it on each release. */
    @ParameterizedTest
    @MethodSource("listOpenTransactionSeeds")
    void losesNoOpenTransactionAtRandomSwitches(long seed) throws SQLException {
        awaitInactiveSlot();
        SplittableRandom random = new SplittableRandom(seed);
        List<String> steps = new ArrayList<>();
        try (Connection first = postgres.connect(databaseName);
                Connection second = postgres.connect(databaseName)) {
            String oldName = "changes";
            for (int generation = 1; generation <= 2; generation++) {
                String name = "generation_" + generation;
                List<String> statements = new ArrayList<>(
                        random.nextBoolean()
                                ? List.of("CREATE PUBLICATION %s FOR TABLE markers, orders".formatted(name))
                                : List.of(
                                        "CREATE PUBLICATION %s FOR TABLE markers".formatted(name),
                                        "ALTER PUBLICATION %s ADD TABLE orders".formatted(name)));
                statements.add("DROP PUBLICATION " + oldName);
                List<Connection> writers = List.of(first, second);
                for (String statement : statements) {
                    runRandomWrites(random, writers, steps);
                    executeOnSource(statement);
                    steps.add(statement);
                }
                runRandomWrites(random, writers, steps);
                boolean refreshes = random.nextBoolean();
                if (refreshes || generation == 2) {
                    for (Connection writer : writers) {
                        writer.setAutoCommit(true);
                    }
                }
                alterSubscription("SET PUBLICATION %s WITH (refresh = %s)".formatted(name, refreshes));
                steps.add("refresh = " + refreshes);
                oldName = name;
            }
        }
        alterSubscription("ENABLE");

        executeOnSource("INSERT INTO markers VALUES (0)");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(readRows(target, "TABLE markers"))
                        .as("%s %s", steps, readRows(target, "SELECT last_error FROM pg_stat_subscription"))
                        .contains("0"));
        String query = "TABLE orders UNION ALL TABLE markers";
        assertThat(readRows(target, query)).as("%s", steps).isEqualTo(readRows(source, query));
    }

    /** Before PostgreSQL 18, no stream may be able to send a transaction with several changes. */
    @ParameterizedTest
    @MethodSource("listOpenTransactionSeeds")
    void appliesAllRowsOrStopsAtARandomSplitOrMerge(long seed) throws SQLException {
        SplittableRandom random = new SplittableRandom(seed);
        executeOnSource("CREATE TABLE unpublished (id int); CREATE PUBLICATION retained");
        executeOnSource("ALTER PUBLICATION changes ADD TABLE items");
        alterSubscription("ADD PUBLICATION retained WITH (copy_data = false)");
        alterSubscription("ENABLE");
        awaitMarker();
        alterSubscription("DISABLE");
        awaitInactiveSlot();
        List<String> names = new ArrayList<>(List.of("retained"));
        List<String> statements = new ArrayList<>();
        for (String tables : List.of("orders", "items, markers")) {
            if (random.nextBoolean()) {
                statements.add("ALTER PUBLICATION retained ADD TABLE " + tables);
            } else {
                names.add("successor_" + names.size());
                statements.add("CREATE PUBLICATION %s FOR TABLE %s".formatted(names.getLast(), tables));
            }
        }
        statements.add("DROP PUBLICATION changes");
        statements.add("INSERT INTO markers VALUES (-1)");
        List<String> tableNames = List.of("orders", "items", "unpublished");
        List<String> steps = new ArrayList<>();
        try (Connection first = postgres.connect(databaseName);
                Connection second = postgres.connect(databaseName)) {
            List<Connection> writers = List.of(first, second);
            for (String statement : statements) {
                for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
                    int index = random.nextInt(writers.size());
                    String sql = "INSERT INTO %s VALUES (%d)"
                            .formatted(tableNames.get(random.nextInt(tableNames.size())), ++lastRowId);
                    boolean commits = random.nextInt(4) == 0;
                    writers.get(index).setAutoCommit(false);
                    TestCluster.executeSql(writers.get(index), sql);
                    writers.get(index).setAutoCommit(commits);
                    steps.add("writer %d: %s%s".formatted(index, sql, commits ? "; COMMIT" : ""));
                }
                executeOnSource(statement);
                steps.add(statement);
            }
            first.setAutoCommit(true);
            second.setAutoCommit(true);
        }
        steps.add("SET PUBLICATION %s WITH (refresh = %s)".formatted(String.join(", ", names), random.nextBoolean()));
        alterSubscription(steps.getLast());
        alterSubscription("ENABLE");

        if (awaitMarkerOrStop()) {
            String query = "TABLE orders UNION ALL TABLE items UNION ALL TABLE markers";
            assertThat(readRows(target, query)).as("%s", steps).isEqualTo(readRows(source, query));
        } else {
            assertThat(source.getMetaData().getDatabaseMajorVersion())
                    .as("%s", steps)
                    .isLessThan(18);
        }
    }

    /** Returns whether a new row of {@code markers} has arrived, or false if the publisher cannot send an earlier transaction. */
    boolean awaitMarkerOrStop() throws SQLException {
        executeOnSource("INSERT INTO markers VALUES (0)");
        await().atMost(TIMEOUT)
                .until(() -> readRows(target, ERROR_QUERY).toString().contains("cannot send a transaction")
                        || readRows(target, "TABLE markers").contains("0"));
        return readRows(target, "TABLE markers").contains("0");
    }

    private void runRandomWrites(SplittableRandom random, List<Connection> writers, List<String> steps)
            throws SQLException {
        for (int remainingCount = 1 + random.nextInt(4); remainingCount > 0; remainingCount--) {
            int index = random.nextInt(2 * writers.size());
            // A committed change of another table makes the stream cache the publications, but not the writers' table.
            boolean writesOrders = index < writers.size() || random.nextInt(5) == 0;
            String sql = "INSERT INTO %s VALUES (%d)".formatted(writesOrders ? "orders" : "markers", --lastRowId);
            if (index >= writers.size()) {
                executeOnSource(sql);
                steps.add(sql);
            } else if (writers.get(index).getAutoCommit()) {
                writers.get(index).setAutoCommit(false);
                TestCluster.executeSql(writers.get(index), sql);
                steps.add("writer %d: %s".formatted(index, sql));
            } else if (random.nextBoolean()) {
                writers.get(index).setAutoCommit(true);
                steps.add("writer %d: COMMIT".formatted(index));
            }
        }
    }

    private void moveTableBetweenDroppedPublications(String oldName, boolean refreshes) throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            executeOnSource("ALTER PUBLICATION second ADD TABLE orders; DROP PUBLICATION " + oldName);
            executeOnSource("INSERT INTO markers VALUES (0)");
            TestCluster.executeSql(older, "COMMIT");
        }
        insertOrders(2, 2);
        alterSubscription("SET PUBLICATION second WITH (refresh = %s)".formatted(refreshes));
        executeOnSource("CREATE PUBLICATION third FOR TABLE markers, orders");
        alterSubscription("SET PUBLICATION third");
        executeOnSource("DROP PUBLICATION second");
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @Test
    void waitsUntilThePublisherAllowsTheTestDecodingPlugin() throws SQLException {
        assumeThat(readRows(source, "SELECT 1 FROM pg_settings WHERE name = 'output_plugin_libraries'"))
                .isNotEmpty();
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        insertOrders(1, 1);
        executeOnSource("ALTER PUBLICATION second ADD TABLE orders; DROP PUBLICATION changes");
        alterSubscription("SET PUBLICATION second");
        try {
            executeOnSource("ALTER SYSTEM SET output_plugin_libraries = pgoutput");
            executeOnSource("SELECT pg_reload_conf()");
            await().atMost(TIMEOUT)
                    .until(() ->
                            readRows(source, "SHOW output_plugin_libraries").contains("pgoutput"));
            alterSubscription("ENABLE");
            awaitError("55000: the publisher needs the output plugin test_decoding");
            assertThat(readRows(target, "TABLE orders")).isEmpty();
        } finally {
            executeOnSource("ALTER SYSTEM RESET output_plugin_libraries");
            executeOnSource("SELECT pg_reload_conf()");
        }

        assertAllRowsApplied();
    }

    @Test
    void keepsTheBacklogOfATableThatMovesToARetainedPublication() throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        alterSubscription("ADD PUBLICATION second");
        alterSubscription("ENABLE");
        awaitMarker();
        alterSubscription("DISABLE");
        insertOrders(1, 2);
        executeOnSource("ALTER PUBLICATION second ADD TABLE orders");
        alterSubscription("DROP PUBLICATION changes");
        insertOrders(3, 4);
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheBacklogOfATableThatMovesToARetainedPublicationWithoutARefresh(boolean dropsPrevious)
            throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        alterSubscription("ADD PUBLICATION second");
        alterSubscription("ENABLE");
        awaitMarker();
        alterSubscription("DISABLE");
        awaitInactiveSlot();
        insertOrders(1, 1);
        executeOnSource("ALTER PUBLICATION second ADD TABLE orders");
        insertOrders(2, 2);
        if (dropsPrevious) {
            executeOnSource("DROP PUBLICATION changes");
        }
        insertOrders(3, 3);
        alterSubscription("DROP PUBLICATION changes WITH (refresh = false)");
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @Test
    void stopsUntilARenamedPublicationIsSet() throws SQLException {
        insertOrders(1, 2);
        executeOnSource("ALTER PUBLICATION changes RENAME TO second");
        insertOrders(3, 4);
        alterSubscription("ENABLE");
        awaitError("publication \"changes\" does not exist");
        assertThat(readRows(target, "TABLE orders")).containsExactly("1", "2");
        alterSubscription("SET PUBLICATION second");

        assertAllRowsApplied();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacesAColumnList(boolean refreshes) throws SQLException {
        executeOnBoth("ALTER TABLE orders ADD note text");
        executeOnSource("ALTER PUBLICATION changes SET TABLE markers, orders (id)");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders (id, note)");
            insertOrders(2, 3);
            TestCluster.executeSql(older, "COMMIT");
        }
        alterSubscription("SET PUBLICATION second WITH (refresh = %s)".formatted(refreshes));
        executeOnSource("INSERT INTO orders VALUES (4, 'published')");
        executeOnSource("DROP PUBLICATION changes");
        alterSubscription("ENABLE");

        awaitMarker();
        assertThat(readRows(target, "TABLE orders")).containsExactly("1|null", "2|null", "3|null", "4|published");
    }

    @Test
    void resumesOnceOneOfTwoColumnListsIsDropped() throws SQLException {
        executeOnBoth("ALTER TABLE orders ADD note text");
        executeOnSource("CREATE PUBLICATION second FOR TABLE items");
        alterSubscription("ADD PUBLICATION second WITH (copy_data = false)");
        executeOnSource("ALTER PUBLICATION second SET TABLE orders (id)");
        insertOrders(1, 2);
        alterSubscription("ENABLE");
        awaitError("different column lists");
        alterSubscription("DROP PUBLICATION second");

        awaitMarker();
        awaitSameRows("TABLE orders");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheBacklogOfPartitionsWhenThePublicationChangesToTheRoot(boolean wasViaRoot) throws SQLException {
        executeOnBoth(PARTITIONED_TABLE_SQL);
        String optionSql = "ALTER PUBLICATION changes SET (publish_via_partition_root = %s)";
        executeOnSource("ALTER PUBLICATION changes ADD TABLE events;" + optionSql.formatted(wasViaRoot));
        alterSubscription("REFRESH PUBLICATION WITH (copy_data = false)");
        executeOnSource("INSERT INTO events VALUES (3, 1)");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO events VALUES (1, 1)");
            executeOnSource(optionSql.formatted(!wasViaRoot));
            executeOnSource("INSERT INTO events VALUES (2, 1)");
            TestCluster.executeSql(older, "COMMIT");
        }
        executeOnSource("UPDATE events SET version = 2");
        alterSubscription("REFRESH PUBLICATION WITH (copy_data = false)");
        alterSubscription("ENABLE");

        awaitMarker();
        assertThat(readRows(target, "TABLE events")).containsExactly("1|2", "2|2", "3|2");
        assertThat(readRows(target, "SELECT srrelid FROM pg_subscription_rel")).hasSize(wasViaRoot ? 4 : 3);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesARowWithALargeValueThatEntersTheRowFilterBeforeASwitchOrCopy(boolean copiesTable) throws SQLException {
        executeOnBoth("CREATE TABLE notes (id int, tenant int, note text, PRIMARY KEY (id, tenant))");
        executeOnSource("""
                ALTER TABLE notes ALTER note SET STORAGE EXTERNAL; INSERT INTO notes VALUES (1, 1, repeat('x', 9000));
                ALTER PUBLICATION changes ADD TABLE notes WHERE (tenant > 1); CREATE PUBLICATION second FOR TABLE items""");
        alterSubscription("REFRESH PUBLICATION WITH (copy_data = false)");
        executeOnSource("UPDATE notes SET tenant = 2");
        alterSubscription("ADD PUBLICATION second WITH (copy_data = %s)".formatted(copiesTable));
        if (copiesTable) {
            // The default delays the copy between its snapshot and the changes of the other tables.
            TestCluster.executeSql(
                    target,
                    "ALTER TABLE items ADD delay text; ALTER TABLE items ALTER delay SET DEFAULT pg_sleep(2)::text");
            executeOnSource("INSERT INTO items VALUES (1)");
            alterSubscription("ENABLE");
            String lockQuery = "SELECT 1 FROM pg_locks WHERE relation = 'items'::regclass";
            await().atMost(TIMEOUT)
                    .until(() -> !readRows(source, lockQuery).isEmpty()
                            || !readRows(target, "TABLE items").isEmpty());
            executeOnSource("UPDATE notes SET id = 2");
        } else {
            executeOnSource("UPDATE notes SET id = 2");
            alterSubscription("ENABLE");
        }

        awaitMarker();
        awaitSameRows("SELECT id, tenant, md5(note) FROM notes");
        assertThat(readRows(target, "SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats"))
                .containsExactly("0");
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wharf.publicationSeedCount", 3));
    }

    /** Each row of {@code filtered} is in only the publication that applies at its insert, so no other one can supply it. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void losesNoChangeAtRandomSwitches(long seed) throws SQLException {
        SplittableRandom random = new SplittableRandom(seed);
        executeOnBoth("CREATE TABLE filtered (id int, generation int, note text);" + PARTITIONED_TABLE_SQL);
        executeOnSource("ALTER PUBLICATION changes ADD TABLE events, filtered WHERE (generation = 0)");
        alterSubscription("REFRESH PUBLICATION WITH (copy_data = false)");
        List<String> tableNames = new ArrayList<>(List.of("markers", "events"));
        String oldName = "changes";
        boolean isViaRoot = false;
        for (int generation = 1; generation <= RANDOM_SWITCH_COUNT; generation++) {
            String name = "generation_" + generation;
            boolean refreshes = random.nextBoolean();
            boolean isCreatedEmpty = random.nextBoolean();
            int dropStep = random.nextInt(3);
            isViaRoot = refreshes ? random.nextBoolean() : isViaRoot;
            String tables = "TABLE %s, filtered (id, generation%s) WHERE (generation = %d)"
                    .formatted(String.join(", ", tableNames), random.nextBoolean() ? ", note" : "", generation);
            writeRandomRows(random, generation - 1);
            executeOnSource("CREATE PUBLICATION %s %s".formatted(name, isCreatedEmpty ? "" : "FOR " + tables));
            writeRandomRows(random, generation - 1);
            if (isCreatedEmpty) {
                executeOnSource("ALTER PUBLICATION %s ADD %s".formatted(name, tables));
            }
            executeOnSource("ALTER PUBLICATION %s SET (publish_via_partition_root = %s)".formatted(name, isViaRoot));
            if (dropStep == 0) {
                executeOnSource("DROP PUBLICATION " + oldName);
                writeRandomRows(random, generation);
            }
            alterSubscription("SET PUBLICATION %s WITH (refresh = %s, copy_data = false)".formatted(name, refreshes));
            writeRandomRows(random, generation);
            if (dropStep == 1) {
                executeOnSource("DROP PUBLICATION " + oldName);
            }
            if (random.nextInt(5) == 0) {
                String tableName = "copied_" + generation;
                tableNames.add(tableName);
                executeOnBoth("CREATE TABLE %s (id int)".formatted(tableName));
                executeOnSource("INSERT INTO %1$s VALUES (1); ALTER PUBLICATION %2$s ADD TABLE %1$s"
                        .formatted(tableName, name));
                alterSubscription("REFRESH PUBLICATION");
            }
            alterSubscription(random.nextInt(4) == 0 ? "ENABLE" : "DISABLE");
            oldName = name;
        }
        alterSubscription("ENABLE");

        // Before PostgreSQL 18, the search for the dropped publications takes hundreds of streams.
        executeOnSource("INSERT INTO markers VALUES (0)");
        await().atMost(TIMEOUT.multipliedBy(3))
                .untilAsserted(() -> assertThat(readRows(target, "TABLE markers"))
                        .as("%s", readRows(target, "SELECT last_error FROM pg_stat_subscription"))
                        .contains("0"));
        tableNames.add("(SELECT id, generation FROM filtered)");
        for (String tableName : tableNames) {
            String query = "SELECT * FROM %s source".formatted(tableName);
            assertThat(readRows(target, query)).as(query).isEqualTo(readRows(source, query));
        }
    }

    private void writeRandomRows(SplittableRandom random, int generation) throws SQLException {
        for (int remainingCount = random.nextInt(4); remainingCount > 0; remainingCount--) {
            executeOnSource("""
                    INSERT INTO filtered VALUES (%1$d, %2$d); INSERT INTO events VALUES (%1$d, 0);
                    UPDATE events SET version = version + 1 WHERE id = %3$d""".formatted(++lastRowId, generation, 1 + random.nextInt(lastRowId)));
        }
    }

    void assertAllRowsApplied() throws SQLException {
        awaitMarker();
        String query = "TABLE orders UNION ALL TABLE items";
        assertThat(readRows(target, query)).as("the rows of the publisher").isEqualTo(readRows(source, query));
    }

    /** Each row has a transaction of its own. */
    void insertOrders(int firstId, int lastId) throws SQLException {
        for (int id = firstId; id <= lastId; id++) {
            executeOnSource("INSERT INTO orders VALUES (%d)".formatted(id));
        }
    }
}
