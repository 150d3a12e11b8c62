package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoleStatementTest extends AccessTestBase {
    private static final String SOFT_HYPHEN = Character.toString(0xAD);

    @Test
    void userChangesOwnPasswordAsCurrentUser() {
        first.execute("ALTER ROLE CURRENT_USER PASSWORD 'changed'");

        assertThat(matchesPassword("changed")).isTrue();
        first.expectError("ALTER USER SESSION_USER SUPERUSER", "42501");
    }

    @Test
    void md5HashDoesNotBecomeThePassword() {
        String hash = "md5" + "0123456789abcdef".repeat(2);

        local.expectError(expandNames("ALTER ROLE :first PASSWORD '" + hash + "'"), "0A000");
        local.execute(expandNames("ALTER ROLE :first PASSWORD 'md5 is only a prefix'"));
    }

    @Test
    void passwordOfIgnoredCharactersIsRefused() {
        assertThat(matchesPassword(SOFT_HYPHEN)).isFalse();
        local.expectError(expandNames("ALTER ROLE :first PASSWORD '" + SOFT_HYPHEN + "'"), "22023");
    }

    @Test
    void otherPrivilegesOfPostgresAreUnsupported() {
        local.expectError("GRANT SELECT, REFERENCES ON accounts TO PUBLIC", "0A000");
        local.expectError("GRANT REFERENCES ON SCHEMA public TO PUBLIC", "0LP01");
    }

    @Test
    void viewNeedsNoPrivilegeOnTableThatItOnlyNames() {
        local.execute("GRANT SELECT ON accounts TO PUBLIC");
        first.execute("""
                CREATE SCHEMA own; CREATE VIEW own.readable AS SELECT has_table_privilege('accounts', 'SELECT')::int AS value;
                CREATE VIEW own.counted AS SELECT 'accounts'::regclass::text AS name, count(*) FROM accounts""");
        local.execute("REVOKE SELECT ON accounts FROM PUBLIC");

        assertThat(first.queryValue("TABLE own.readable")).isEqualTo("0");
        first.expectError("SELECT FROM own.readable, own.counted", "42501");
    }

    private boolean matchesPassword(String password) {
        return cluster.getEngine(1)
                .authenticateUser(expandNames(":first"), password)
                .isPresent();
    }
}
