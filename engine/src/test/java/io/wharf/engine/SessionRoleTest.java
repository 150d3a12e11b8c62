package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SET ROLE, the parameter defaults of roles and databases, and administrative sessions. */
class SessionRoleTest extends AccessTestBase {
    @Test
    void roleNeedsAMembershipForAsLongAsItIsSet() {
        local.execute(expandNames("GRANT SELECT ON accounts TO :second"));
        first.expectError(expandNames("SET ROLE :second"), "42501");
        first.expectError("SELECT set_config('role', '" + TestCluster.ADMIN_NAME + "', false)", "42501");
        TestSession.expectError(
                () -> connect(":first", databaseName, Map.of("role", expandNames(":second")))
                        .close(),
                "42501");

        local.execute(expandNames("GRANT :second TO :first"));
        first.execute(expandNames("SET ROLE :second; TABLE accounts"));
        local.execute(expandNames("REVOKE :second FROM :first"));
        awaitDenial(first, "TABLE accounts");
        first.execute("RESET ROLE");
        assertThat(first.queryValue("SELECT current_user")).isEqualTo(expandNames(":first"));
    }

    @Test
    void catchUpRunsEachStatementAsItsOwnRole() {
        remote.execute(expandNames("""
                BEGIN; SET ROLE :first; CREATE SCHEMA owned; RESET ROLE;
                INSERT INTO accounts VALUES (1, 0) ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1; SET ROLE :second"""));
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        remote.execute("COMMIT");

        assertThat(local.queryValue("SELECT balance FROM accounts WHERE id = 1"))
                .isEqualTo("1");
        assertThat(local.queryValue("SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'owned'"))
                .isEqualTo(expandNames(":first"));
        remote.expectError("TABLE accounts", "42501");
        remote.expectError("TABLE wharf_commits", "42501");
        remote.expectError("CREATE ROLE forbidden", "42501");
    }

    @Test
    void mostSpecificDefaultApplies() {
        for (String scope : List.of("DATABASE :database", "ROLE :first", "ROLE :first IN DATABASE :database")) {
            remote.execute(expandNames("ALTER " + scope + " SET application_name = '" + scope + "'"));
            assertThat(openSession(1, expandNames(":first")).queryValue("RESET ALL; SHOW application_name"))
                    .isEqualTo(expandNames(scope));
        }
        try (TestSession session = connect(":first", databaseName, Map.of("application_name", "client"))) {
            assertThat(session.queryValue("SHOW application_name")).isEqualTo("client");
        }

        first.execute(expandNames(
                "ALTER ROLE :first RESET ALL; ALTER ROLE CURRENT_USER IN DATABASE :database RESET application_name"));
        assertThat(openSession(1, expandNames(":first")).queryValue("SHOW application_name"))
                .startsWith("DATABASE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE :second SET search_path = x",
                "ALTER ROLE ALL SET search_path = x",
                "ALTER DATABASE :database SET search_path = x",
                "ALTER ROLE :first SET app.tenant = 1",
                "ALTER ROLE :first SET ROLE :second",
                "CREATE SCHEMA AUTHORIZATION :second",
                "COMMENT ON SCHEMA public IS NULL",
                "COMMENT ON INDEX accounts_pkey IS NULL",
                "COMMENT ON CONSTRAINT accounts_pkey ON accounts IS NULL",
                "ALTER TABLE accounts ADD CHECK (balance > 0)",
                "ALTER TABLE accounts ALTER id ADD GENERATED ALWAYS AS IDENTITY",
                "CREATE DATABASE forbidden OWNER :second"
            })
    void statementOnAnotherRoleOrItsObjectIsDenied(String sql) {
        local.execute(expandNames("ALTER ROLE :first CREATEDB"));
        first.expectError(expandNames(sql), "42501");
    }

    @Test
    void administrativeSessionSeesNoObjectsAndCreatesDatabases() {
        try (TestSession session = connect(TestCluster.ADMIN_NAME, "template1", Map.of())) {
            assertThat(session.queryValue("SELECT current_database()")).isEqualTo("template1");
            assertThat(session.query("SELECT relname FROM pg_class WHERE relname = 'accounts'"))
                    .isEmpty();
            session.expectError("TABLE public.accounts", "42P01");
            session.expectError("CREATE SCHEMA misplaced", "0A000");
            session.expectError("GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC", "0A000");
            session.execute(expandNames("CREATE DATABASE owned OWNER :first"));
            assertThat(session.queryValue("SELECT pg_get_userbyid(datdba) FROM pg_database WHERE datname = 'owned'"))
                    .isEqualTo(expandNames(":first"));
        }
    }

    private TestSession connect(String userName, String name, Map<String, String> settings) {
        return new TestSession(cluster.getEngine(1), expandNames(userName), name, settings);
    }

    @Test
    void catalogShowsTheRoleThatCreatedATemporaryTable() {
        local.execute(expandNames("SET ROLE :first; CREATE TEMP TABLE scratch (id serial); RESET ROLE"));
        assertThat(local.query("SELECT DISTINCT pg_get_userbyid(relowner) FROM pg_class WHERE relname ~ '^scratch'"))
                .containsExactly(expandNames(":first"));
    }
}
