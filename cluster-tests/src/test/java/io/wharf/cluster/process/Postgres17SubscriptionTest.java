package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.Programs;
import io.wharf.cluster.harness.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Before PostgreSQL 18, a stream fails at a change for which one of its publications did not exist. */
class Postgres17SubscriptionTest extends PublicationSwitchTest {
    @BeforeAll
    static void replacePublisher() throws IOException {
        postgres.close();
        postgres = startPublisher(Programs.getToolProgram("WHARF_POSTGRES17_BIN", ""));
    }

    @ParameterizedTest
    @CsvSource({"ADD,false,false", "SET,false,false", "SET,true,false", "SET,false,true", "SET,true,true"})
    void keepsTheChangesOfPublicationsWithoutARefresh(String action, boolean dropsPrevious, boolean copiesTable)
            throws SQLException {
        insertOrders(1, dropsPrevious ? 3 : 300);
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders WHERE (id BETWEEN 1000 AND 1999)");
        insertOrders(301, 301);
        alterSubscription(action + " PUBLICATION second WITH (refresh = false)");
        insertOrders(1000, 1002);
        executeOnSource("CREATE PUBLICATION third FOR TABLE markers, orders WHERE (id >= 2000)");
        alterSubscription(action + " PUBLICATION third WITH (refresh = false)");
        if (dropsPrevious) {
            executeOnSource("DROP PUBLICATION changes, second");
        }
        insertOrders(2000, 2002);
        if (copiesTable) {
            executeOnSource("ALTER PUBLICATION third ADD TABLE items; INSERT INTO items VALUES (1)");
            alterSubscription("REFRESH PUBLICATION");
        }
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @Test
    void keepsTheChangesBesideATransactionThatIsOlderThanThePublication() throws SQLException {
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            insertOrders(2, 4);
            executeOnSource("CREATE PUBLICATION second FOR TABLE orders WHERE (id >= 1000)");
            alterSubscription("ADD PUBLICATION second WITH (refresh = false)");
            insertOrders(1000, 1002);
            alterSubscription("ENABLE");
            insertOrders(1003, 1005);
            TestCluster.executeSql(older, "COMMIT");
        }
        insertOrders(1006, 1008);

        assertAllRowsApplied();
    }

    @Test
    void continuesAfterChangesForWhichNoPublicationExisted() throws SQLException {
        insertOrders(1, 2);
        alterSubscription("SET PUBLICATION second WITH (refresh = false)");
        executeOnSource("DROP PUBLICATION changes");
        executeOnSource("INSERT INTO items VALUES (1); DELETE FROM items");
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders");
        insertOrders(1000, 1002);
        alterSubscription("ENABLE");

        assertAllRowsApplied();
    }

    @Test
    void stopsAtATransactionThatNoPublicationCanDecode() throws SQLException {
        insertOrders(1, 2);
        executeOnSource(
                "INSERT INTO orders VALUES (3); ALTER PUBLICATION changes RENAME TO second; INSERT INTO orders VALUES (4)");
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        awaitError("Create the subscription again");
        assertThat(readRows(target, "TABLE orders")).containsExactly("1", "2");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "cannot send a transaction")
    void appliesAnOpenTransactionWhoseSuccessorHasANarrowerFilter() throws SQLException {
        executeOnSource("CREATE PUBLICATION extra FOR TABLE items");
        alterSubscription("ENABLE");
        alterSubscription("ADD PUBLICATION extra");
        awaitMarker();
        awaitMarker();
        alterSubscription("DISABLE");
        executeOnSource("CREATE PUBLICATION second FOR TABLE orders WHERE (id > 10)");
        executeOnSource("ALTER PUBLICATION second ADD TABLE markers");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (5), (15)");
            executeOnSource("DROP PUBLICATION changes, extra");
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (16); COMMIT");
        }
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id FROM orders WHERE id > 10");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAnOpenTransactionOnlyIfItsSuccessorAlreadyHadTheRowFilter(boolean hadFilter) throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers" + (hadFilter ? ", orders WHERE (id > 10)" : ""));
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (5), (15)");
            if (!hadFilter) {
                executeOnSource(
                        "ALTER PUBLICATION second ADD TABLE orders WHERE (id > 10); ALTER PUBLICATION second SET (publish = 'insert')");
            }
            executeOnSource("DROP PUBLICATION changes");
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (16); COMMIT");
        }
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        if (hadFilter) {
            awaitRowsWithoutError("SELECT id FROM orders WHERE id > 10");
        } else {
            awaitError("cannot send a transaction");
            assertThat(readRows(target, "TABLE orders")).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"changes", "changes, extra"})
    void stopsAtATransactionThatIsOpenWhileItsSuccessorIsRedefined(String droppedNames) throws SQLException {
        if (droppedNames.contains("extra")) {
            executeOnSource("CREATE PUBLICATION extra FOR TABLE items");
            alterSubscription("ADD PUBLICATION extra WITH (copy_data = false)");
        }
        executeOnSource("CREATE PUBLICATION second FOR TABLE items");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (15)");
            executeOnSource(
                    "ALTER PUBLICATION second SET (publish = 'insert'); ALTER PUBLICATION second SET TABLE markers, orders WHERE (id > 10)");
            executeOnSource("DROP PUBLICATION " + droppedNames);
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (16); COMMIT");
        }
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        awaitError("cannot send a transaction");
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "markers", "unpublished"})
    void stopsAtATransactionThatIsOlderThanOneOfTwoSuccessors(String firstTableName) throws SQLException {
        splitPublicationDuringTransaction(firstTableName, "orders");

        assertStopAtOrders();
        TestCluster.executeSql(target, "DROP TABLE orders; CREATE TABLE orders (id int)");
        alterSubscription("REFRESH PUBLICATION");
        assertAllRowsApplied();
    }

    @ParameterizedTest
    @ValueSource(strings = {"markers", "unpublished"})
    void appliesATransactionThatWritesNoTableOfTheYoungerSuccessor(String tableName) throws SQLException {
        splitPublicationDuringTransaction(tableName, tableName);

        assertAllRowsApplied();
        awaitSameRows("TABLE markers");
    }

    @Test
    void stopsAtATransactionWhoseTableHadAColonInItsName() throws SQLException {
        String name = "\"orders: open\"";
        executeOnSource("ALTER TABLE orders RENAME TO " + name);
        commitTransactionAcrossSplit("markers", name, name);
        executeOnSource("ALTER TABLE " + name + " RENAME TO orders");
        switchToSuccessors("second, third");

        assertStopAtOrders();
    }

    @Test
    void stopsAtATransactionWhoseSchemasHaveExchangedTheirNames() throws SQLException {
        executeOnSource("""
                ALTER SCHEMA public RENAME TO staging; CREATE SCHEMA public; ALTER TABLE staging.markers SET SCHEMA public;
                CREATE SCHEMA unused; CREATE TABLE unused.orders (id int); CREATE TABLE staging.audit (id int);
                CREATE TABLE unused.audit (id int)""");
        commitTransactionAcrossSplit("staging.audit", "staging.orders", "staging.orders");
        executeOnSource("""
                ALTER TABLE markers SET SCHEMA staging; ALTER SCHEMA public RENAME TO former;
                ALTER SCHEMA staging RENAME TO public; ALTER SCHEMA unused RENAME TO staging""");
        switchToSuccessors("second, third");

        assertStopAtOrders();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "CREATE TABLE renamed (id int)"})
    void stopsAtATransactionWhoseTableWasRenamedSince(String laterSql) throws SQLException {
        executeOnSource("ALTER TABLE orders RENAME TO renamed");
        commitTransactionAcrossSplit("markers", "renamed", "renamed");
        executeOnSource("ALTER TABLE renamed RENAME TO orders; " + laterSql);
        switchToSuccessors("second, third");

        assertStopAtOrders();
    }

    @Test
    void appliesATransactionThatWritesNoRenamedTable() throws SQLException {
        executeOnSource("ALTER TABLE orders RENAME TO renamed");
        commitTransactionAcrossSplit("markers", "markers", "renamed");
        executeOnSource("ALTER TABLE renamed RENAME TO orders");
        switchToSuccessors("second, third");

        assertAllRowsApplied();
    }

    @ParameterizedTest
    @ValueSource(strings = {"orders", "markers"})
    void appliesATransactionOnlyIfTheDroppedOlderSuccessorHadItsTable(String lastTableName) throws SQLException {
        commitTransactionAcrossSplit("markers", lastTableName, "orders");
        alterSubscription("SET PUBLICATION second, third WITH (refresh = false)");
        executeOnSource("CREATE PUBLICATION fourth FOR TABLE markers");
        executeOnSource("DROP PUBLICATION second");
        switchToSuccessors("third, fourth");

        if (lastTableName.equals("orders")) {
            assertStopAtOrders();
        } else {
            assertAllRowsApplied();
        }
    }

    @Test
    void appliesATransactionOfADroppedIntermediatePublication() throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (1)");
            alterSubscription("SET PUBLICATION second WITH (refresh = false)");
            executeOnSource("DROP PUBLICATION changes");
            executeOnSource("CREATE PUBLICATION third FOR TABLE markers, orders");
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (2); COMMIT");
        }
        executeOnSource("DROP PUBLICATION second");
        switchToSuccessors("third");

        assertAllRowsApplied();
    }

    @Test
    void stopsAtATransactionOfWhichADroppedSuccessorSendsOnlySomeRows() throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers, orders WHERE (id > 10)");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO markers VALUES (-1)");
            executeOnSource("CREATE PUBLICATION third FOR TABLE orders WHERE (id <= 10)");
            executeOnSource("DROP PUBLICATION changes");
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (5), (15); COMMIT");
        }
        alterSubscription("SET PUBLICATION second, third WITH (refresh = false)");
        executeOnSource("CREATE PUBLICATION fourth FOR TABLE markers, orders WHERE (id > 10)");
        executeOnSource("DROP PUBLICATION second");
        switchToSuccessors("third, fourth");

        assertStopAtOrders();
    }

    private void assertStopAtOrders() throws SQLException {
        awaitMarkerOrStop();
        assertThat(readRows(target, ERROR_QUERY).toString())
                .as("the error of a subscription that has the orders %s", readRows(target, "TABLE orders"))
                .contains("cannot send a transaction", "\"orders\"");
        assertThat(readRows(target, "TABLE orders")).isEmpty();
    }

    private void splitPublicationDuringTransaction(String firstTableName, String lastTableName) throws SQLException {
        commitTransactionAcrossSplit(firstTableName, lastTableName, "orders");
        switchToSuccessors("second, third");
    }

    private void commitTransactionAcrossSplit(String firstTableName, String lastTableName, String movedTableName)
            throws SQLException {
        executeOnSource("CREATE TABLE unpublished (id int); CREATE PUBLICATION second FOR TABLE markers");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO %s VALUES (-1)".formatted(firstTableName));
            executeOnSource("CREATE PUBLICATION third FOR TABLE " + movedTableName);
            executeOnSource("DROP PUBLICATION changes");
            TestCluster.executeSql(older, "INSERT INTO %s VALUES (-2); COMMIT".formatted(lastTableName));
        }
    }

    private void switchToSuccessors(String publicationNames) throws SQLException {
        insertOrders(3, 3);
        alterSubscription("SET PUBLICATION " + publicationNames);
        alterSubscription("ENABLE");
    }

    @Test
    void appliesAnOpenTransactionWhoseSuccessorGotANarrowerFilterBeforeIt() throws SQLException {
        dropPublicationsAfterSuccessorGetsFilter("changes");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "cannot send a transaction")
    void appliesAnOpenTransactionOfTwoPublicationsWhoseSuccessorGotANarrowerFilterBeforeIt() throws SQLException {
        executeOnSource("CREATE PUBLICATION extra FOR TABLE items");
        alterSubscription("ADD PUBLICATION extra WITH (copy_data = false)");
        dropPublicationsAfterSuccessorGetsFilter("changes, extra");
    }

    private void dropPublicationsAfterSuccessorGetsFilter(String droppedNames) throws SQLException {
        executeOnSource("CREATE PUBLICATION second FOR TABLE markers");
        executeOnSource("ALTER PUBLICATION second ADD TABLE orders WHERE (id > 10)");
        try (Connection older = postgres.connect(databaseName)) {
            TestCluster.executeSql(older, "BEGIN; INSERT INTO orders VALUES (5), (15)");
            executeOnSource("DROP PUBLICATION " + droppedNames);
            TestCluster.executeSql(older, "INSERT INTO orders VALUES (16); COMMIT");
        }
        alterSubscription("SET PUBLICATION second");
        alterSubscription("ENABLE");

        awaitRowsWithoutError("SELECT id FROM orders WHERE id > 10");
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "the number of failed streams")
    void opensNoStreamForEachTransactionAfterAnAddedPublicationIsDropped() throws SQLException {
        int transactionCount = 40;
        executeOnSource("CREATE PUBLICATION intermediate FOR TABLE markers, orders");
        alterSubscription("SET PUBLICATION intermediate WITH (refresh = false)");
        insertOrders(1, 1);
        executeOnSource("CREATE PUBLICATION third FOR TABLE markers, orders");
        alterSubscription("SET PUBLICATION third WITH (refresh = false)");
        executeOnSource("DROP PUBLICATION intermediate");
        insertOrders(2, 1 + transactionCount);
        alterSubscription("ENABLE");

        assertAllRowsApplied();
        long failureCount = TestCluster.queryLong(source, """
                SELECT regexp_count(pg_read_file('../server.log'), 'ERROR: +publication "intermediate" does not exist')""");
        assertThat(failureCount).as("the number of failed streams").isLessThan(transactionCount);
    }
}
