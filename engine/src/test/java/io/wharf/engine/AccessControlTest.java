package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.catalog.ScramVerifier;
import io.wharf.engine.api.SqlSession;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class AccessControlTest extends EngineTestBase {
    private String userName;
    private TestSession user;

    @BeforeEach
    void createUser() {
        userName = "user_of_" + databaseName;
        local.execute("CREATE USER " + userName + " PASSWORD 'first'");
        user = openSession(1, userName);
    }

    @Test
    void requiresEachTablePrivilege() {
        user.expectError("SELECT * FROM accounts", "42501");
        user.expectError("SELECT 1 WHERE EXISTS (SELECT FROM accounts)", "42501");
        user.expectError("COPY accounts TO STDOUT", "42501");
        local.execute("GRANT INSERT ON accounts TO " + userName);
        user.execute("INSERT INTO accounts VALUES (3, 0)");
        user.expectError("INSERT INTO accounts VALUES (4, 0) RETURNING id", "42501");
        local.execute("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC");
        assertThat(user.query("SELECT * FROM accounts")).hasSize(3);
        for (String sql : List.of(
                "UPDATE accounts SET balance = 0 WHERE id = 1",
                "INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = 0",
                "EXPLAIN ANALYZE DELETE FROM accounts",
                "TRUNCATE accounts",
                "ALTER TABLE accounts ADD note text",
                "DROP TABLE accounts",
                "GRANT ALL ON accounts TO PUBLIC")) {
            user.expectError(sql, "42501");
        }
    }

    @Test
    void informationSchemaShowsOnlyAccessibleObjects() {
        local.execute(
                "CREATE SCHEMA hidden; CREATE TABLE hidden.secrets (id int PRIMARY KEY); CREATE VIEW ids AS SELECT id FROM accounts");
        String selectTables =
                "SELECT DISTINCT table_name FROM information_schema.%s WHERE table_schema IN ('public', 'hidden') ORDER BY 1";
        for (String viewName : List.of(
                "tables",
                "columns",
                "views",
                "table_constraints",
                "key_column_usage",
                "constraint_column_usage",
                "table_privileges")) {
            assertThat(user.query(selectTables.formatted(viewName)))
                    .as(viewName)
                    .isEmpty();
            assertThat(local.query(selectTables.formatted(viewName)))
                    .as(viewName)
                    .isNotEmpty();
        }
        assertThat(user.query("SELECT schema_name FROM information_schema.schemata"))
                .contains("public")
                .doesNotContain("hidden");

        local.execute("GRANT SELECT ON accounts, ids TO " + userName);
        local.execute("GRANT CREATE ON SCHEMA public TO " + userName);
        user.execute("BEGIN; CREATE TABLE uncommitted (id int PRIMARY KEY); CREATE TEMP TABLE scratch (id int)");

        assertThat(user.query(selectTables.formatted("columns"))).containsExactly("accounts", "ids", "uncommitted");
        assertThat(user.query(selectTables.formatted("table_constraints"))).containsExactly("uncommitted");
        assertThat(user.queryValue("SELECT view_definition FROM information_schema.views WHERE table_name = 'ids'"))
                .isEqualTo("null");
        assertThat(user.query("SELECT table_name FROM information_schema.tables WHERE table_type = 'LOCAL TEMPORARY'"))
                .containsExactly("scratch");
    }

    @Test
    void sqlReachesNoFileAndClonesNoOtherDatabase() {
        for (String sql : List.of(
                "SELECT * FROM read_csv('rows.csv')",
                "SELECT * FROM read_parquet('objects/*')",
                "SELECT * FROM glob('*')",
                "SELECT pg_read_file('rows.csv')",
                "SELECT * FROM duckdb_settings()")) {
            local.expectError(sql, "42883");
        }
        local.expectError("SELECT * FROM \"rows.csv\"", "42P01");
        for (String sql : List.of(
                "COPY accounts FROM 'rows.csv'",
                "COPY accounts TO 'rows.csv'",
                "CREATE TABLE copy CLONE wharf.public.accounts")) {
            local.expectError(sql, "0A000");
        }
    }

    @Test
    void appliesRevocationToOpenSessionOnAnotherNode() {
        local.execute("CREATE ROLE readers; GRANT SELECT ON accounts TO readers; GRANT readers TO " + userName);
        SqlSession.PreparedStatement select = user.prepare("SELECT * FROM accounts");
        assertThat(user.execute(select).rows()).hasSize(2);
        local.expectError("DROP ROLE readers", "2BP01");
        local.expectError("GRANT " + userName + " TO readers", "0LP01");

        local.execute("REVOKE readers FROM " + userName);

        await().untilAsserted(() -> TestSession.expectError(() -> user.execute(select), "42501"));
    }

    @Test
    void givesCreatorOwnership() {
        user.expectError("CREATE TABLE mine (a int)", "42501");
        user.expectError("CREATE SCHEMA work", "42501");
        local.execute("GRANT CREATE ON DATABASE " + databaseName + " TO " + userName);
        user.execute(
                "BEGIN; CREATE SCHEMA work; CREATE TABLE work.mine (a int); INSERT INTO work.mine VALUES (1); COMMIT");

        openSession(0, userName).execute("DELETE FROM work.mine; DROP SCHEMA work CASCADE");
        local.execute("CREATE SCHEMA work; CREATE TABLE work.mine (a int)");
        openSession(0, userName).expectError("DROP TABLE work.mine", "42501");
    }

    @Test
    void readsThroughViewWithOwnersPrivileges() {
        local.execute("CREATE VIEW totals AS SELECT sum(balance) FROM accounts");
        local.execute("GRANT SELECT ON totals TO " + userName + "; GRANT CREATE ON SCHEMA public TO " + userName);
        assertThat(user.queryValue("SELECT * FROM totals")).isEqualTo("300");
        user.execute("CREATE VIEW own_view AS SELECT * FROM totals");
        assertThat(user.queryValue("SELECT * FROM own_view")).isEqualTo("300");
        user.expectError("CREATE VIEW other_view AS SELECT * FROM accounts; SELECT * FROM other_view", "42501");
    }

    @Test
    void restrictsConnectionsByDatabaseAndGroup() {
        local.execute("REVOKE USAGE ON COMPUTE GROUP ingest FROM PUBLIC");
        TestSession.expectError(() -> openSession(0, userName), "42501");
        local.execute("GRANT USAGE ON COMPUTE GROUP ingest TO PUBLIC");
        TestSession session = openSession(0, userName);
        local.execute("REVOKE CONNECT ON DATABASE " + databaseName + " FROM PUBLIC");
        session.expectError("SELECT 1", "42501");
    }

    @Test
    void limitsAdministrationToSuperusers() {
        user.expectError("CREATE DATABASE refused", "42501");
        user.expectError("ALTER DATABASE " + databaseName + " SET owner_group = 'etl'", "42501");
        user.expectError("CREATE ROLE refused", "42501");
        user.expectError("ALTER ROLE " + userName + " SUPERUSER", "42501");
        user.expectError("ALTER ROLE admin PASSWORD 'x'", "42501");
        local.expectError("ALTER ROLE admin NOSUPERUSER", "55000");
        local.expectError("CREATE ROLE " + userName, "42710");
    }

    @Test
    void changesPasswordAndLoginOnAllNodes() {
        Engine otherNode = cluster.getEngine(0);
        ScramVerifier firstVerifier = otherNode.findVerifier(userName).orElseThrow();
        user.execute("ALTER USER " + userName + " PASSWORD 'second'");
        assertThat(otherNode.findVerifier(userName).orElseThrow()).isNotEqualTo(firstVerifier);
        remote.execute("ALTER USER " + userName + " NOLOGIN");
        assertThat(otherNode.findVerifier(userName)).isEmpty();
    }
}
