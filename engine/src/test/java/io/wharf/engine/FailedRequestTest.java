package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the error of a request agrees with its effect. */
class FailedRequestTest extends AccessTestBase {
    @ParameterizedTest
    @ValueSource(strings = {"", "WITH HOLD"})
    void failedCursorReportsNoEndOfRows(String holdClause) {
        local.execute(
                "BEGIN; DECLARE c CURSOR %s FOR SELECT 1 / (g - 2900000), md5(g::text) FROM generate_series(1, 3000000) g; SAVEPOINT s"
                        .formatted(holdClause));
        local.expectError("MOVE ALL c", "22012");
        local.expectError("ROLLBACK TO s; FETCH 1 c", "55000");
        local.execute("ROLLBACK TO s; COMMIT");
        local.expectError("FETCH 1 c", "34000");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE :first SUPERUSER",
                "CREATE ROLE :third; GRANT SELECT ON accounts TO :third; GRANT :third TO :first",
                "GRANT SELECT ON accounts TO :first; CREATE ROLE :third; INSERT INTO accounts VALUES (3, 3)",
                "DROP OWNED BY :second; DROP ROLE :second",
                "ALTER DATABASE :database SET history_retention = '3 days'",
                "ALTER DATABASE :database OWNER TO :first"
            })
    void queryStringChangesRolesAtomically(String template) {
        local.execute(expandNames("GRANT SELECT ON accounts TO :second"));
        String sql = expandNames(template);
        String original = describeCluster();
        local.expectError(sql + "; SELECT 1 / 0", "22012");
        assertThat(describeCluster()).isEqualTo(original);
        local.execute(sql + "; ROLLBACK");
        assertThat(describeCluster()).isEqualTo(original);
        local.execute(sql + "; SELECT 1");
        assertThat(describeCluster()).isNotEqualTo(original);
    }

    @Test
    void refusesIrreversibleStatementBeforeAnother() {
        local.execute(expandNames("CREATE DATABASE :database_other; ALTER DATABASE :database_other OWNER TO :first"));
        local.execute("CREATE TEMP TABLE staging (id int)");
        String original = describeCluster();
        local.expectError(expandNames("DROP DATABASE :database_other; ROLLBACK"), "25001");
        local.expectError(expandNames("CREATE DATABASE :database_new; SELECT 1 / 0"), "25001");
        local.expectError("DISCARD ALL; SELECT 1 / 0", "25001");
        assertThat(describeCluster()).isEqualTo(original);
        assertThat(local.query("TABLE staging")).isEmpty();
    }

    @Test
    void dropDatabaseRemovesGrantsOfItsQueryString() {
        local.execute(expandNames("CREATE DATABASE :database_other; CREATE ROLE :third"));
        local.execute(
                expandNames("GRANT CONNECT ON DATABASE :database_other TO :third; DROP DATABASE :database_other"));
        assertThat(local.execute(expandNames("DROP ROLE :third")).tag()).isEqualTo("DROP ROLE");
    }

    @Test
    void invalidChangeOfRolesOrDatabaseFailsBeforeRowsCommit() {
        local.expectError(
                expandNames("ALTER DATABASE :database SET owner_group = 'missing'; DELETE FROM accounts"), "42704");
        assertThat(readAccounts()).hasSize(2);
        remote.executeWithoutSync(expandNames("CREATE ROLE :third"));
        remote.executeWithoutSync("DELETE FROM accounts");
        local.execute(expandNames("CREATE ROLE :third"));
        TestSession.expectError(remote::sync, "42710");
        assertThat(readAccounts()).hasSize(2);
    }

    private String describeCluster() {
        return local.query("SELECT rolname, rolsuper FROM pg_roles ORDER BY 1").toString()
                + local.query("SELECT datname, datdba FROM pg_database ORDER BY 1")
                + local.query("SELECT count(*) FROM wharf_privileges")
                + local.query("SELECT retention FROM wharf_history");
    }
}
