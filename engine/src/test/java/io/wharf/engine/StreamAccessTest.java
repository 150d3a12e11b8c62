package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamAccessTest extends AccessTestBase {
    private static final String CONSUME = "CREATE TEMPORARY TABLE copy AS SELECT * FROM s";

    private void executeAsAdmin(String sql) {
        local.execute(expandNames(sql));
    }

    @Test
    void needsPrivilegesOnTheStreamAndOnTheColumnsOfItsTable() {
        executeAsAdmin("CREATE STREAM s ON TABLE accounts");
        executeAsAdmin("DELETE FROM accounts WHERE id = 1");
        executeAsAdmin("GRANT SELECT ON STREAM s TO :first; GRANT SELECT ON accounts TO :second");
        first.expectError("SELECT id FROM s", "42501");
        second.expectError("SELECT id FROM s", "42501");
        assertThat(second.query("SELECT * FROM wharf_streams")).isEmpty();
        executeAsAdmin("GRANT SELECT (id) ON accounts TO :first");
        assertThat(first.query("SELECT id, metadata$action FROM s")).containsExactly("1|DELETE");
        first.expectError("SELECT id FROM s WHERE balance > 0", "42501");
        executeAsAdmin("GRANT SELECT ON accounts TO :first");
        first.expectError(CONSUME, "42501");
        first.expectError("ALTER STREAM s ADVANCE", "42501");
        first.expectError("CREATE OR REPLACE STREAM s ON TABLE accounts", "42501");
        executeAsAdmin("GRANT UPDATE ON s TO :first");
        assertThat(first.execute(CONSUME).tag()).isEqualTo("SELECT 1");
        assertThat(local.query("SELECT * FROM s")).isEmpty();
    }

    @Test
    void revealsNoVersionFromBeforeAGrant() {
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        first.execute("CREATE SCHEMA own");
        first.expectError("CREATE STREAM own.s ON TABLE accounts", "42501");
        executeAsAdmin("DELETE FROM accounts WHERE id = 1; GRANT SELECT ON accounts TO :first");
        first.expectError("SELECT * FROM accounts CHANGES AT (VERSION => %s)".formatted(version), "42501");
        first.expectError("CREATE STREAM own.s ON TABLE accounts AT (VERSION => %s)".formatted(version), "42501");
        first.execute("CREATE STREAM own.s ON TABLE accounts");
        executeAsAdmin("DELETE FROM accounts");
        assertThat(first.query("SELECT id FROM own.s")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void filtersTheOldAndTheNewRowByThePolicies(String usesLocalExecutor) {
        first.execute("SET enable_local_executor = " + usesLocalExecutor);
        executeAsAdmin("""
                INSERT INTO accounts VALUES (3, 0), (4, 0); GRANT SELECT ON accounts TO :first;
                ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY positive ON accounts USING (balance > 0)""");
        first.execute("CREATE SCHEMA own; CREATE STREAM own.s ON TABLE accounts");
        executeAsAdmin("UPDATE accounts SET balance = id % 2 * 5");
        assertThat(first.query("SELECT * FROM own.s WHERE 1 / balance >= 0"))
                .containsExactlyInAnyOrder(
                        "1|100|DELETE|true", "1|5|INSERT|true", "2|200|DELETE|false", "3|5|INSERT|false");
        executeAsAdmin("ALTER POLICY positive ON accounts USING (true)");
        first.expectError("SELECT * FROM own.s", "42501");
        first.execute("ALTER STREAM own.s ADVANCE");
        assertThat(first.query("SELECT * FROM own.s")).isEmpty();
    }
}
