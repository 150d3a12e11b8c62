package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a catch-up considers the inputs of a statement other than committed rows. */
class CatchUpInputTest extends AccessTestBase {
    private static final String CONFLICTING_WRITE = "UPDATE accounts SET balance = balance + 1";

    @Test
    void keepsDeleteThatFoundNoRowAtFirst() {
        remote.execute("BEGIN");
        var deletion = remote.executeWithheld("DELETE FROM accounts WHERE balance < 0");
        remote.execute(CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE + "; INSERT INTO accounts VALUES (3, -1), (4, -1)");
        remote.execute("COMMIT");
        assertThat(deletion.get().tag()).isEqualTo("DELETE 2");
        assertThat(readAccounts()).containsExactly("1|102", "2|202");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT current_version FROM wharf_history", "SELECT pg_table_size('events')"})
    void evaluatesSystemViewAgain(String query) {
        local.execute("CREATE TABLE progress (value bigint); CREATE TABLE events (id int)");
        remote.execute("BEGIN; INSERT INTO progress " + query + ";" + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE + "; INSERT INTO events SELECT generate_series(1, 50000)");
        String expectedValue = local.queryValue(query);
        remote.execute("COMMIT");
        assertThat(local.queryValue("TABLE progress")).isEqualTo(expectedValue);

        remote.execute("BEGIN;" + query + ";" + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE + "; INSERT INTO events VALUES (1)");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void keepsSessionViewsOfFirstRun() {
        local.execute("CREATE TABLE progress (value text)");
        remote.execute("BEGIN; SET application_name = 'first';"
                + " INSERT INTO progress SELECT setting FROM pg_settings, accounts WHERE name = 'application_name';"
                + " SET application_name = 'second';" + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE);
        remote.execute("COMMIT");
        assertThat(local.query("TABLE progress")).containsExactly("first", "first");
    }

    @Test
    void keepsVersionOfAsOfArgument() {
        local.execute("CREATE TABLE source AS TABLE accounts");
        remote.execute(
                "BEGIN; UPDATE accounts a SET balance = s.balance FROM source FOR TIMESTAMP AS OF clock_timestamp() s WHERE s.id = a.id");
        local.execute(
                "UPDATE source SET balance = 0; UPDATE accounts SET balance = 1 WHERE id = 1; CREATE TABLE unrelated (id int)");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|100", "2|200");
    }

    @Test
    void evaluatesSearchPathAgain() {
        local.execute("CREATE TABLE progress (value text)");
        remote.execute("BEGIN; SET search_path = reports, public; SELECT current_schema();" + CONFLICTING_WRITE);
        local.execute(CONFLICTING_WRITE + "; CREATE SCHEMA reports");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void refusesCatchUpAfterWriteChangedSetting() {
        remote.execute("BEGIN");
        var _ = remote.executeWithheld(
                CONFLICTING_WRITE + " RETURNING set_config('job.value', (balance % 100)::text, true)");
        remote.execute("INSERT INTO accounts VALUES (3, current_setting('job.value')::int)");
        local.execute(CONFLICTING_WRITE);
        assertThat(remote.expectError("COMMIT", "40001").getHint()).contains("set_config");
    }

    @Test
    void givesRowsOfGroupOneValueOfUnorderedAggregate() {
        local.execute("""
                CREATE TABLE tags (id int PRIMARY KEY, category int, name text);
                INSERT INTO tags VALUES (1, 1, 'a'), (2, 1, 'b');
                CREATE TABLE items (id int PRIMARY KEY, category int, names text, computed_at timestamptz);
                INSERT INTO items VALUES (1, 1), (2, 1)""");
        remote.execute("""
                BEGIN; UPDATE items i SET names = t.names, computed_at = clock_timestamp()
                FROM (SELECT category, string_agg(name, '') AS names FROM tags GROUP BY category) t WHERE t.category = i.category""");
        local.execute(
                "UPDATE items SET names = '' WHERE id = 1; CREATE TABLE conflict_time AS SELECT clock_timestamp()");
        remote.execute("COMMIT");
        assertThat(local.query("SELECT id FROM items WHERE computed_at > (TABLE conflict_time)"))
                .containsExactlyInAnyOrder("1", "2");
    }

    @Test
    void dropOwnedKeepsConcurrentlyCreatedTable() {
        local.execute(
                expandNames(
                        "REVOKE CREATE ON DATABASE :database FROM :first; CREATE TABLE old_table (id int); ALTER TABLE old_table OWNER TO :first"));
        remote.execute(expandNames("BEGIN; DROP OWNED BY :first;" + CONFLICTING_WRITE));
        local.execute(expandNames(
                CONFLICTING_WRITE + "; CREATE TABLE new_table AS SELECT 1; ALTER TABLE new_table OWNER TO :first"));
        remote.expectError("COMMIT", "40001");
        assertThat(local.query("TABLE new_table")).containsExactly("1");
    }

    @ParameterizedTest
    @CsvSource({
        "REVOKE :first FROM :third, true, 42501",
        "REVOKE :first FROM :third, false, 42501",
        "DROP ROLE :third, true, 28000",
        "DROP ROLE :third, false, 28000"
    })
    void commitUsesCurrentRoles(String revocation, boolean conflicts, String expectedCode) {
        local.execute(expandNames("CREATE USER :third; GRANT :first TO :third; GRANT ALL ON accounts TO :first"));
        TestSession member = openSession(0, expandNames(":third"));
        member.execute("BEGIN; UPDATE accounts SET balance = 0");
        local.execute(expandNames(revocation));
        if (conflicts) {
            local.execute(CONFLICTING_WRITE);
        }
        member.expectError("COMMIT", expectedCode);
        assertThat(local.query("SELECT id FROM accounts WHERE balance = 0")).isEmpty();
    }

    @Test
    void commitWithoutLogUsesCurrentMemberships() {
        local.execute(expandNames("CREATE USER :third; GRANT :first TO :third; GRANT ALL ON accounts TO :first"));
        TestSession member = openSession(0, expandNames(":third"));
        member.execute("BEGIN; UPDATE accounts SET balance = 0; SAVEPOINT s; ROLLBACK TO s");
        local.execute(expandNames("REVOKE :first FROM :third"));
        member.expectError("COMMIT", "42501");
    }

    @Test
    void withheldQueryUsesCurrentMemberships() {
        local.execute("CREATE TABLE secrets (id int)");
        local.execute(
                expandNames(
                        "CREATE USER :third; GRANT :first TO :third; GRANT ALL ON accounts TO :third; GRANT SELECT ON secrets TO :first"));
        TestSession member = openSession(0, expandNames(":third"));
        member.execute("BEGIN;" + CONFLICTING_WRITE);
        var secrets = member.executeWithheld("TABLE secrets");
        local.execute(expandNames("REVOKE :first FROM :third"));
        local.execute(CONFLICTING_WRITE + "; INSERT INTO secrets VALUES (1)");
        assertThat(member.expectError("COMMIT", "40001")).hasMessageContaining("permission denied");
        assertThat(secrets.get().rows()).isEmpty();
    }
}
