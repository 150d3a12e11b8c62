package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.api.SqlSession.PreparedStatement;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CrossDatabaseAccessTest extends CrossDatabaseTestBase {
    private static final String COUNT_SQL = "SELECT count(*) FROM sales.public.orders";

    private String readerName;
    private TestSession reader;

    @BeforeEach
    void createReader() {
        readerName = "reader_" + databaseName;
        executeForReader(local, "CREATE ROLE %1$s LOGIN PASSWORD 'secret'; GRANT ALL ON accounts TO %1$s");
        executeForReader(
                local,
                "GRANT CONNECT ON DATABASE " + databaseName
                        + ", sales TO %1$s; REVOKE CONNECT ON DATABASE sales FROM PUBLIC");
        executeForReader(local, "GRANT USAGE ON COMPUTE GROUP ingest TO %1$s");
        reader = openSession(0, readerName);
    }

    private void executeForReader(TestSession session, String sqlFormat) {
        session.execute(sqlFormat.formatted(readerName));
    }

    @Test
    void requiresConnectBeforeResolvingNames() {
        executeForReader(sales, "GRANT SELECT ON orders TO %s");
        PreparedStatement statement = reader.prepare(COUNT_SQL);
        assertThat(reader.execute(statement).rows()).containsExactly("4");
        executeForReader(local, "REVOKE CONNECT ON DATABASE sales FROM %s");
        assertThat(TestSession.expectError(() -> reader.execute(statement), "42501"))
                .hasMessageContaining("database sales");
        reader.expectError("TABLE sales.public.missing", "42501");
        assertThat(reader.queryValue("SELECT count(*) FROM accounts")).isEqualTo("2");
    }

    @Test
    void checksTheRoleOfSetRole() {
        executeForReader(sales, "GRANT SELECT ON orders TO %s");
        assertThat(local.queryValue(COUNT_SQL)).isEqualTo("4");
        executeForReader(local, "REVOKE CONNECT ON DATABASE sales FROM %1$s; SET ROLE %1$s");
        local.expectError(COUNT_SQL, "42501");
        executeForReader(sales, "GRANT CONNECT ON DATABASE sales TO %s");
        assertThat(local.queryValue(COUNT_SQL)).isEqualTo("4");
        executeForReader(sales, "REVOKE SELECT ON orders FROM %s");
        local.expectError(COUNT_SQL, "42501");
    }

    @Test
    void checksSchemaTableAndColumnPrivileges() {
        reader.expectError(COUNT_SQL, "42501");
        reader.expectError("INSERT INTO accounts SELECT id, 0 FROM sales.public.orders", "42501");
        reader.expectError("EXPLAIN " + COUNT_SQL, "42501");
        executeForReader(sales, "GRANT SELECT (id) ON orders TO %s");
        assertThat(reader.queryValue("SELECT max(id) FROM sales.public.orders")).isEqualTo("13");
        reader.execute("INSERT INTO accounts SELECT id, 0 FROM sales.public.orders");
        reader.expectError("SELECT id FROM sales.public.orders ORDER BY amount", "42501");
        reader.expectError("SELECT to_json(o) FROM sales.public.orders o", "42501");
        reader.expectError("SELECT 1 FROM sales.public.orders JOIN (SELECT 1 amount) a USING (amount)", "42501");
        reader.expectError("COPY sales.public.orders TO STDOUT", "42501");
        reader.expectError(
                "UPDATE accounts a SET balance = amount FROM sales.public.orders o WHERE o.id = a.id", "42501");

        executeForReader(sales, "CREATE SCHEMA closed; CREATE TABLE closed.t (a int); GRANT SELECT ON closed.t TO %s");
        reader.expectError("TABLE sales.closed.t", "42501");
        executeForReader(sales, "GRANT USAGE ON SCHEMA closed TO %s");
        assertThat(reader.query("TABLE sales.closed.t")).isEmpty();
    }

    @Test
    void appliesRevocationToOpenSnapshot() {
        executeForReader(sales, "GRANT SELECT ON orders TO %s");
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ;" + COUNT_SQL);
        executeForReader(sales, "REVOKE SELECT ON orders FROM %s");
        reader.expectError(COUNT_SQL, "42501");
    }

    @Test
    void failsOpenSnapshotAfterNewPolicy() {
        executeForReader(sales, "GRANT SELECT ON orders TO %s");
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ;" + COUNT_SQL);
        sales.execute("ALTER TABLE orders ENABLE ROW LEVEL SECURITY");
        reader.expectError(COUNT_SQL, "40001");
    }

    @Test
    void checksPrivilegesAgainAtCommit() {
        executeForReader(sales, "GRANT SELECT ON orders TO %s");
        reader.execute("BEGIN; INSERT INTO accounts SELECT id, amount FROM sales.public.orders");
        executeForReader(local, "REVOKE CONNECT ON DATABASE sales FROM %s");
        reader.expectError("COMMIT", "42501");
    }

    @Test
    void hidesRowsBehindViews() {
        executeForReader(
                sales, "CREATE VIEW large AS SELECT * FROM orders WHERE amount + 0 > 6; GRANT SELECT ON large TO %s");
        assertThat(reader.query("SELECT id FROM sales.public.large WHERE 10 / (amount - 5) > 0 ORDER BY id"))
                .containsExactly("12", "13");
        assertThat(reader.query("EXPLAIN ANALYZE TABLE sales.public.large").getFirst())
                .startsWith("Logical plan");
        executeForReader(
                sales,
                "CREATE VIEW failing AS SELECT * FROM orders WHERE ('secret' || id)::int > 0; GRANT SELECT ON failing TO %s");
        assertThat(reader.expectError("TABLE sales.public.failing", "22P02")).hasMessageNotContaining("secret");
        executeForReader(
                sales, "CREATE VIEW invoked WITH (security_invoker) AS TABLE orders; GRANT SELECT ON invoked TO %s");
        reader.expectError("TABLE sales.public.invoked", "42501");
    }

    @Test
    void appliesRowSecurityWithSharedPlans() {
        executeForReader(sales, """
                CREATE TABLE members (name text, account_id bigint); INSERT INTO members VALUES ('%1$s', 1);
                GRANT SELECT ON orders, members TO %1$s""");
        assertThat(reader.queryValue(COUNT_SQL)).isEqualTo("4");
        executeForReader(sales, """
                ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON orders TO %s USING (account_id IN (
                    SELECT account_id FROM members WHERE name = current_user AND pg_has_role(name, 'MEMBER')))""");
        assertThat(local.queryValue(COUNT_SQL)).isEqualTo("4");
        assertThat(reader.queryValue(COUNT_SQL)).isEqualTo("2");
        assertThat(reader.query("SELECT id FROM sales.public.orders WHERE 10 / (amount - 8) < 0 ORDER BY id"))
                .containsExactly("10", "11");
        assertThat(reader.query("EXPLAIN " + COUNT_SQL).getFirst()).startsWith("Logical plan");
        reader.expectError("SET row_security = off;" + COUNT_SQL, "42501");
        executeForReader(sales, "REVOKE SELECT ON members FROM %s");
        reader.expectError(COUNT_SQL, "42501");
    }
}
