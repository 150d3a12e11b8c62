package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** RESTORE TABLE of a table whose name, key or columns have been reused since. */
class RestoreTargetTest extends AccessTestBase {
    private String restoreSql;

    @BeforeEach
    void createTable() {
        local.execute("CREATE TABLE orders (id int PRIMARY KEY, item text); INSERT INTO orders VALUES (1, 'old')");
        restoreSql = "RESTORE TABLE orders TO VERSION AS OF "
                + local.queryValue("SELECT current_version FROM wharf_history");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id int", "id int, item text, amount int", "id int, item text COLLATE \"C\""})
    void refusesTableWithOtherColumns(String columns) {
        local.execute("DROP TABLE orders; CREATE TABLE orders (%s); INSERT INTO orders VALUES (2)".formatted(columns));
        local.expectError(restoreSql, "42P07");
        assertThat(local.query("SELECT id FROM orders")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TEMP TABLE orders CLONE public.orders",
                "CREATE SCHEMA dev; SET search_path = dev, public; CREATE TABLE orders CLONE public.orders",
                "CREATE SCHEMA dev; SET search_path = dev, public; CREATE VIEW orders AS SELECT 1"
            })
    void refusesNameThatNowMeansAnotherRelation(String shadowingSql) {
        local.execute("INSERT INTO orders VALUES (2, 'new')");
        local.execute(shadowingSql);
        local.expectError(restoreSql, "42P07");
        assertThat(local.query("SELECT count(*) FROM public.orders")).containsExactly("2");
        local.execute(restoreSql.replace("orders", "public.orders"));
        assertThat(local.query("TABLE public.orders")).containsExactly("1|old");
    }

    @Test
    void refusesTableOfAnotherOwner() {
        local.execute(expandNames("DROP TABLE orders; GRANT CREATE ON SCHEMA public TO :first"));
        first.execute("CREATE TABLE orders (id int PRIMARY KEY, item text); INSERT INTO orders VALUES (2, 'new')");
        local.expectError(restoreSql, "42P07");
        assertThat(first.query("TABLE orders")).containsExactly("2|new");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE orders (id int, item text); GRANT SELECT ON orders TO PUBLIC",
                "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC"
            })
    void droppedTableReturnsWithoutGrants(String grantSql) {
        local.execute("DROP TABLE orders");
        local.execute(grantSql);
        local.execute(restoreSql);
        assertThat(local.query("TABLE orders")).containsExactly("1|old");
        first.expectError("TABLE orders", "42501");
    }

    @Test
    void viewOfRecreatedTableReadsRestoredRows() {
        local.execute("DROP TABLE orders; CREATE TABLE orders (id int, item text); CREATE VIEW items AS TABLE orders");
        local.execute(restoreSql);
        assertThat(local.query("TABLE items")).containsExactly("1|old");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE orders DROP CONSTRAINT orders_pkey; ALTER TABLE orders ADD PRIMARY KEY (item)",
                "DROP TABLE orders; CREATE TABLE orders (id int, item text PRIMARY KEY)"
            })
    void refusesToRemoveKeyThatViewNeeds(String keySql) {
        local.execute(keySql);
        local.execute("CREATE VIEW grouped AS SELECT id FROM orders GROUP BY item");
        local.expectError(restoreSql, "2BP01");
    }
}
