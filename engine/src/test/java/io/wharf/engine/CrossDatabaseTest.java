package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.table.write.Workspace;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CrossDatabaseTest extends CrossDatabaseTestBase {
    private static final String SUM_SQL = "SELECT sum(amount) FROM sales.public.orders";

    @Test
    void readsInQueries() {
        assertThat(remote.query("""
                SELECT a.id, sum(o.amount) FROM accounts a JOIN sales.public.orders o ON o.account_id = a.id
                GROUP BY 1 ORDER BY 1""")).containsExactly("1|11", "2|7");
        assertThat(
                        remote.query(
                                "SELECT id FROM accounts WHERE id IN (SELECT account_id FROM sales.public.orders WHERE amount > 6)"))
                .containsExactly("2");
        assertThat(remote.query("TABLE sales.public.orders")).hasSize(4);
        assertThat(remote.query("SELECT to_json(o) FROM sales.public.orders o WHERE id = 10"))
                .containsExactly("{\"id\":10,\"account_id\":1,\"amount\":5}");
        assertThat(remote.execute("COPY sales.public.orders (id) TO STDOUT").tag())
                .isEqualTo("COPY 4");
        assertThat(remote.execute("COPY sales.public.orders TO STDOUT").tag()).isEqualTo("COPY 4");
        remote.expectError("SELECT * FROM sales.public.accounts", "42P01");
        remote.expectError("SELECT * FROM missing.public.orders", "3D000");
    }

    @Test
    void distinguishesTablesWithOneNameByTheirDatabase() {
        sales.execute("CREATE TABLE accounts (id bigint, balance bigint); INSERT INTO accounts VALUES (1, -1)");
        assertThat(remote.query("""
                SELECT %1$s.public.accounts.balance, sales.public.accounts.*
                FROM accounts JOIN sales.public.accounts ON sales.public.accounts.id = %1$s.public.accounts.id""".formatted(databaseName))).containsExactly("100|1|-1");
        remote.expectError("SELECT accounts.id FROM accounts, sales.public.accounts", "42P09");
        remote.expectError("SELECT sales.public.accounts.id FROM accounts", "42P01");
        remote.expectError("SELECT 1 FROM sales.public.accounts, sales.public.accounts", "42712");
        remote.execute("""
                UPDATE accounts SET balance = sales.public.accounts.balance FROM sales.public.accounts
                WHERE sales.public.accounts.id = %s.public.accounts.id""".formatted(databaseName));
        assertThat(readAccounts()).containsExactly("1|-1", "2|200");
    }

    @Test
    void readsAsSourceOfWrites() {
        remote.execute("INSERT INTO accounts SELECT id, amount FROM sales.public.orders WHERE id < 12");
        remote.execute("DELETE FROM accounts a USING sales.public.orders o WHERE a.id = o.id AND o.amount = 5");
        remote.execute("""
                MERGE INTO accounts a USING (SELECT account_id, sum(amount) total FROM sales.public.orders GROUP BY 1) o
                ON a.id = o.account_id WHEN MATCHED THEN UPDATE SET balance = balance + total
                WHEN NOT MATCHED THEN INSERT VALUES (account_id, total)""");
        remote.execute(
                "MERGE INTO accounts a USING sales.public.orders o ON a.id = o.id WHEN MATCHED THEN UPDATE SET balance = -amount");
        remote.execute("UPDATE accounts SET balance = (SELECT max(amount) FROM sales.public.orders) WHERE id = 2");
        remote.execute("INSERT INTO accounts VALUES (4, (SELECT min(amount) FROM sales.public.orders))");
        assertThat(readAccounts()).containsExactly("1|111", "2|8", "3|8", "4|5", "11|-6");
        remote.execute("CREATE TABLE copied AS SELECT * FROM sales.public.orders");
        assertThat(local.queryValue("SELECT sum(amount) FROM copied")).isEqualTo("26");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO sales.public.orders VALUES (1, 1, 1)",
                "UPDATE sales.public.orders SET amount = 1",
                "DELETE FROM sales.public.orders",
                "MERGE INTO sales.public.orders o USING accounts a ON a.id = o.id WHEN MATCHED THEN DELETE",
                "WITH d AS (DELETE FROM sales.public.orders RETURNING id) SELECT * FROM d",
                "COPY sales.public.orders FROM STDIN",
                "TRUNCATE sales.public.orders",
                "DROP TABLE IF EXISTS sales.public.orders",
                "CREATE TABLE sales.public.other (a int)",
                "CREATE TABLE other CLONE sales.public.orders",
                "CREATE TABLE other (a bigint REFERENCES sales.public.orders)",
                "SELECT * FROM sales.public.orders FOR UPDATE",
                "SELECT * FROM sales.public.orders FOR VERSION AS OF 1",
                "SELECT * FROM sales.pg_catalog.pg_class",
                "SELECT * FROM sales.information_schema.tables",
                "SELECT sales.public.f(1)",
                "SELECT 'a'::sales.public.mood",
                "CREATE VIEW v AS SELECT * FROM sales.public.orders",
                "CREATE TEMP VIEW v AS SELECT (SELECT count(*) FROM sales.public.orders)",
                "CREATE MATERIALIZED VIEW v AS SELECT * FROM sales.public.orders",
                "CREATE POLICY p ON accounts USING (id IN (SELECT id FROM sales.public.orders))",
                "CREATE FUNCTION f() RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sales.public.orders'",
                "CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM sales.public.orders)"
            })
    void refusesWritesAndDefinitions(String sql) {
        assertThat(remote.expectError(sql, "0A000")).hasMessageContaining("sales");
    }

    @Test
    void bindsDefinitionsInTheirOwnDatabase() {
        local.execute("CREATE FUNCTION scale_amount(a bigint) RETURNS bigint RETURN 0; CREATE TABLE rates (rate int)");
        sales.execute("""
                CREATE TABLE rates (rate int); INSERT INTO rates VALUES (3);
                CREATE FUNCTION scale_amount(a bigint) RETURNS bigint STABLE LANGUAGE sql AS 'SELECT a * rate FROM rates';
                CREATE VIEW scaled AS SELECT id, scale_amount(amount) amount, current_database() origin FROM orders;
                CREATE VIEW nested AS SELECT * FROM sales.public.scaled;
                CREATE MATERIALIZED VIEW totals AS SELECT sum(amount) FROM orders;
                CREATE SEQUENCE numbers; CREATE VIEW schemas AS SELECT current_schema();
                CREATE TABLE events (day int, note text) PARTITION BY RANGE (day);
                CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
                CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
                INSERT INTO events VALUES (1, 'a'), (11, 'b')""");
        assertThat(remote.query("SELECT *, scale_amount(amount) FROM sales.public.nested WHERE id = 10"))
                .containsExactly("10|15|sales|0");
        assertThat(remote.query("TABLE sales.public.totals")).containsExactly("26");
        assertThat(remote.query("TABLE sales.public.late")).containsExactly("11|b");
        assertThat(remote.query("TABLE sales.public.events")).hasSize(2);
        remote.expectError("TABLE sales.public.schemas", "0A000");
        remote.expectError("TABLE sales.public.numbers", "0A000");
    }

    @Test
    void ordersEnumsAndReturnsThemAsText() {
        sales.execute("""
                CREATE TYPE size AS ENUM ('small', 'medium', 'large'); CREATE DOMAIN positive AS int CHECK (VALUE > 0);
                CREATE TABLE items (size size, quantity positive, sizes size[]);
                INSERT INTO items VALUES ('large', 1, '{small}'), ('small', 2, NULL), ('medium', 3, NULL)""");
        assertThat(remote.query("SELECT size FROM sales.public.items ORDER BY size"))
                .containsExactly("small", "medium", "large");
        assertThat(remote.queryValue("SELECT max(size) FROM sales.public.items WHERE size < 'large'"))
                .isEqualTo("medium");
        remote.expectError("SELECT FROM sales.public.items WHERE size = 'huge'", "22P02");
        sales.execute("CREATE VIEW type_names AS SELECT pg_typeof(quantity)::text FROM items");
        remote.expectError("TABLE sales.public.type_names", "0A000");
        remote.expectError("SELECT pg_typeof(size) FROM sales.public.items", "0A000");
        assertThat(remote.query("SELECT DISTINCT pg_typeof(quantity)::text FROM sales.public.items"))
                .containsExactly("integer");
        assertThat(remote.prepare("TABLE sales.public.items").getResultColumns())
                .extracting(column -> column.type())
                .containsExactly(SqlType.TEXT, SqlType.INTEGER, SqlType.createArray(SqlType.TEXT));
        assertThat(
                        remote.query(
                                "UPDATE accounts SET balance = 0 FROM sales.public.items WHERE id = quantity AND id = 1 RETURNING size"))
                .containsExactly("large");
        remote.execute(
                "CREATE TABLE copied AS TABLE sales.public.items; INSERT INTO copied VALUES ('huge', -1, '{a}')");
        remote.execute("INSERT INTO copied (size) SELECT size FROM sales.public.items");
        assertThat(remote.queryValue("SELECT count(*) FROM copied")).isEqualTo("7");
    }

    @Test
    void separatesObjectsWithEqualIds() {
        sales.execute(
                "CREATE TYPE size AS ENUM ('small', 'large'); CREATE TABLE items (id int PRIMARY KEY, size size)");
        copyDefinitions("size", "items");
        sales.execute(
                "ALTER TYPE size ADD VALUE 'tiny' BEFORE 'small'; INSERT INTO items VALUES (1, 'small'), (2, 'tiny')");
        local.execute("ALTER TYPE size ADD VALUE 'tiny'; INSERT INTO items VALUES (1, 'tiny'), (3, 'large')");
        assertThat(remote.query(
                        "SELECT a.size, b.size FROM items a FULL JOIN sales.public.items b USING (id) ORDER BY b.size"))
                .containsExactly("null|tiny", "tiny|small", "large|null");
        assertThat(remote.query("SELECT id FROM sales.public.items ORDER BY id"))
                .containsExactly("1", "2");
        remote.execute(
                "INSERT INTO items SELECT id, size::text::size FROM sales.public.items ON CONFLICT (id) DO UPDATE SET size = excluded.size");
        assertThat(remote.query("SELECT * FROM items ORDER BY size")).containsExactly("1|small", "3|large", "2|tiny");
    }

    /** Creates the objects {@code names} of sales in the test's database, with the same ids. */
    private void copyDefinitions(String... names) {
        Database target = cluster.openDatabase(databaseName);
        try (PinnedSnapshot source = cluster.openDatabase("sales").acquireSnapshot(0, true);
                PinnedSnapshot head = target.acquireSnapshot(0, true)) {
            List<SchemaChange> changes = Arrays.stream(names)
                    .<SchemaChange>map(name -> new SchemaChange.CreateRelation(source.getState()
                            .getCatalog()
                            .findRelation("public", name)
                            .orElseThrow()))
                    .toList();
            target.commitTransaction(Workspace.begin(head.getState()).applySchemaChanges(changes), Workspace::rebase);
        }
    }

    @Test
    void rebindsPreparedStatementAfterDdl() {
        sales.execute("CREATE VIEW chosen AS SELECT amount FROM orders WHERE id = 10");
        PreparedStatement statement = remote.prepare("SELECT amount + $1::bigint FROM sales.public.chosen");
        assertThat(remote.execute(statement, 1L).rows()).containsExactly("6");
        sales.execute("CREATE OR REPLACE VIEW chosen AS SELECT amount FROM orders WHERE id = 13");
        assertThat(remote.execute(statement, 1L).rows()).containsExactly("9");
        sales.execute("DROP VIEW chosen");
        TestSession.expectError(() -> remote.execute(statement, 1L), "42P01");
    }

    @Test
    void followsIsolationLevel() {
        remote.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        assertThat(remote.queryValue(SUM_SQL)).isEqualTo("26");
        local.execute(
                "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT amount FROM sales.public.orders ORDER BY id");
        sales.execute("UPDATE orders SET amount = 1; ALTER TABLE orders ADD note text");
        cluster.compactTables("sales");
        assertThat(remote.queryValue(SUM_SQL)).isEqualTo("26");
        assertThat(local.queryValue(SUM_SQL)).isEqualTo("4");
        assertThat(local.query("FETCH ALL c")).containsExactly("5", "6", "7", "8");
        remote.execute("INSERT INTO accounts SELECT 3, sum(amount) FROM sales.public.orders; COMMIT");
        local.execute("COMMIT");
        assertThat(readAccounts()).contains("3|26");
        assertThat(remote.queryValue(SUM_SQL)).isEqualTo("4");
    }

    @Test
    void readsInBatchesAndHeldCursors() {
        PreparedStatement insert = remote.prepare(
                "INSERT INTO accounts VALUES ($1, (SELECT amount FROM sales.public.orders WHERE id = $1))");
        assertThat(remote.session.canBatch(insert, insert))
                .as("a batch would release the snapshots of its executions")
                .isFalse();
        var _ = remote.executeBatch(insert, List.of(List.of(10L), List.of(11L)));
        assertThat(readAccounts()).contains("10|5", "11|6");

        remote.execute("PREPARE find(bigint) AS SELECT amount FROM sales.public.orders WHERE id = $1");
        remote.execute("DECLARE held CURSOR WITH HOLD FOR SELECT amount FROM sales.public.orders ORDER BY id");
        sales.execute("UPDATE orders SET amount = 0");
        assertThat(remote.query("FETCH ALL held")).containsExactly("5", "6", "7", "8");
        assertThat(remote.query("EXECUTE find(10)")).containsExactly("0");
    }

    @Test
    void givesUpCatchUpAfterManySnapshots() {
        remote.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
        remote.execute("UPDATE accounts a SET balance = amount FROM sales.public.orders o WHERE o.id = a.id + 9");
        for (int index = 1; index <= 70; index++) {
            sales.execute("UPDATE orders SET amount = amount + 1 WHERE id = 10");
            assertThat(remote.queryValue(SUM_SQL)).isEqualTo(String.valueOf(26 + index));
        }
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        assertThat(remote.expectError("COMMIT", "40001").getHint()).contains("snapshots of other databases");
    }

    @Test
    void refusesSerializableWriteWithRead() {
        String insertSql = "INSERT INTO accounts VALUES (3, 0)";
        for (String sql : List.of(
                SUM_SQL + ";" + insertSql,
                insertSql + ";" + SUM_SQL,
                "INSERT INTO accounts SELECT id, 0 FROM sales.public.orders")) {
            remote.expectError("BEGIN ISOLATION LEVEL SERIALIZABLE;" + sql, "0A000");
            remote.execute("ROLLBACK");
        }
        remote.execute("BEGIN ISOLATION LEVEL SERIALIZABLE;" + SUM_SQL + "; COMMIT");
    }

    @Test
    void keepsSnapshotInCatchUp() {
        remote.execute("BEGIN ISOLATION LEVEL READ COMMITTED");
        remote.execute(
                "UPDATE accounts a SET balance = balance + amount FROM sales.public.orders o WHERE o.id = a.id + 9");
        sales.execute("UPDATE orders SET amount = 1000");
        assertThat(remote.queryValue(SUM_SQL)).isEqualTo("4000");
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|5", "2|206");
    }

    @Test
    void readsCommitsOfTheSameNodeWithoutPushes() {
        TestSession reader = openSession(1);
        assertThat(reader.queryValue(SUM_SQL)).isEqualTo("26");
        cluster.setPushesEnabled(false);
        try (TestSession writer = new TestSession(cluster.getEngine(1), TestCluster.ADMIN_NAME, "sales", Map.of())) {
            writer.execute("INSERT INTO orders VALUES (14, 1, 4)");
            assertThat(reader.queryValue(SUM_SQL)).isEqualTo("30");
            sales.execute("INSERT INTO orders VALUES (15, 1, 10)");
            reader.execute("INSERT INTO accounts SELECT 3, sum(amount) FROM sales.public.orders");
        } finally {
            cluster.setPushesEnabled(true);
        }
        assertThat(readAccounts()).contains("3|40");
    }

    @Test
    void survivesDropOfTheOtherDatabase() {
        PreparedStatement statement = remote.prepare(SUM_SQL);
        remote.execute("BEGIN; INSERT INTO accounts SELECT id, amount FROM sales.public.orders");
        sales.close();
        local.execute("DROP DATABASE sales");
        remote.execute("COMMIT");
        assertThat(readAccounts()).hasSize(6);
        TestSession.expectError(() -> remote.execute(statement), "3D000");
        createSalesDatabase();
        sales.execute("DELETE FROM orders WHERE id > 10");
        assertThat(remote.execute(statement).rows()).containsExactly("5");
    }
}
