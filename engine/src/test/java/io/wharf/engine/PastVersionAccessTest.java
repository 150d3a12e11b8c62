package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PastVersionAccessTest extends AccessTestBase {
    private String createAsOfClause() {
        return " FOR VERSION AS OF " + local.queryValue("SELECT current_version FROM wharf_history");
    }

    @Test
    void checksUsageOnCurrentSchema() {
        local.execute("CREATE SCHEMA hidden; GRANT SELECT ON accounts TO PUBLIC");
        String inPublic = "accounts" + createAsOfClause();
        local.execute("ALTER TABLE accounts SET SCHEMA hidden");
        String inHidden = "hidden.accounts" + createAsOfClause();
        first.expectError("SELECT * FROM " + inPublic, "42501");
        first.expectError("CREATE TEMP TABLE copy CLONE " + inPublic, "42501");
        local.execute("ALTER TABLE hidden.accounts SET SCHEMA public; DROP SCHEMA hidden");
        first.expectError("SELECT * FROM " + inHidden, "42501");
        assertThat(first.query("SELECT * FROM " + inPublic)).hasSize(2);
        local.execute("REVOKE SELECT ON accounts FROM PUBLIC");
        first.expectError("SELECT * FROM " + inPublic, "42501");
    }

    @Test
    void hidesColumnDroppedBeforeGrant() {
        local.execute(
                expandNames(
                        "GRANT SELECT ON accounts TO :first; GRANT INSERT, SELECT (id) ON accounts TO :second; GRANT CREATE ON SCHEMA public TO PUBLIC"));
        String source = "accounts" + createAsOfClause();
        local.execute(
                expandNames(
                        "ALTER TABLE accounts DROP balance; GRANT SELECT ON accounts TO :first, :second; ALTER TABLE accounts ADD balance int; ALTER TABLE accounts RENAME TO renamed"));
        for (String sql : List.of(
                "SELECT * FROM %s",
                "SELECT id FROM %s WHERE balance > 100",
                "SELECT id FROM %s ORDER BY balance",
                "SELECT sum(balance) FROM %s",
                "SELECT 100 IN (SELECT balance FROM %s)",
                "SELECT a.* FROM %s AS a",
                "SELECT count(*) FROM (SELECT DISTINCT * FROM %s) AS a",
                "SELECT 1, 100 INTERSECT SELECT * FROM %s",
                "WITH a AS MATERIALIZED (SELECT * FROM %s) SELECT a.balance FROM a, a AS b",
                "SELECT id FROM %s NATURAL JOIN (SELECT 100 AS balance) AS b",
                "COPY (SELECT * FROM %s) TO STDOUT",
                "CREATE TABLE copy AS SELECT * FROM %s",
                "CREATE TABLE copy CLONE %s")) {
            assertThatThrownBy(() -> second.execute(sql.formatted(source)), sql, source)
                    .hasMessage("permission denied for table accounts");
        }
        assertThat(second.query("SELECT id FROM " + source + " ORDER BY id")).containsExactly("1", "2");
        assertThat(second.queryValue("SELECT count(*) FROM " + source)).isEqualTo("2");
        String selectSum = "SELECT sum(balance) FROM " + source;
        assertThat(first.queryValue(selectSum)).isEqualTo("300");
        local.execute(expandNames("REVOKE SELECT ON renamed FROM :first; GRANT SELECT ON renamed TO :first"));
        first.expectError(selectSum, "42501");
    }

    @Test
    void hidesDroppedColumnInOldSnapshot() {
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT a");
        local.execute("ALTER TABLE accounts DROP balance; GRANT ALL ON accounts TO PUBLIC");
        assertThat(first.query("SELECT id FROM accounts")).hasSize(2);
        first.expectError("SELECT balance FROM accounts", "42501");
        first.expectError("ROLLBACK TO a; DELETE FROM accounts RETURNING balance", "42501");
    }

    @Test
    void successorOfDroppedTableGivesNoAccess() {
        local.execute("GRANT CREATE ON SCHEMA public TO PUBLIC; GRANT SELECT ON accounts TO PUBLIC");
        String source = "accounts" + createAsOfClause();
        local.execute("DROP TABLE accounts");
        first.expectError("RESTORE TABLE " + source.replace("FOR", "TO"), "42501");
        first.execute("CREATE TABLE accounts (id int)");
        first.expectError("SELECT * FROM " + source, "42501");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cloneKeepsRowSecurity(boolean clonesPastVersion) {
        local.execute("""
                ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC;
                ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
                CREATE POLICY first_row ON accounts USING (accounts.id = 1)""");
        local.execute("CREATE TABLE copy CLONE accounts" + (clonesPastVersion ? createAsOfClause() : ""));
        assertThat(first.query("SELECT id FROM copy")).containsExactly("1");
        local.execute("DROP TABLE accounts");
        assertThat(first.query("SELECT id FROM copy")).containsExactly("1");
        assertThat(local.query("SELECT tablename FROM pg_policies")).containsExactly("copy");
    }

    /** Each case has a setup, a statement that lets the first user read more, and a statement that the user runs first. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT | GRANT SELECT ON accounts TO :first | SELECT
            GRANT SELECT (id) ON accounts TO :first | GRANT SELECT (balance) ON accounts TO :first | SELECT
            GRANT SELECT ON accounts TO :second | GRANT :second TO :first | SELECT
            GRANT SELECT ON accounts TO :second | GRANT :second TO :first | SET ROLE :second
            GRANT SELECT ON accounts TO :second; CREATE ROLE :third; GRANT :third TO :first | GRANT :second TO :third | SELECT
            :secured; CREATE POLICY p ON accounts USING (id = 1) | ALTER POLICY p ON accounts USING (true) | SELECT
            :secured | ALTER TABLE accounts DISABLE ROW LEVEL SECURITY | SELECT
            :secured; CREATE POLICY p ON accounts TO :second USING (true) | GRANT :second TO :first | SELECT
            :secured; CREATE POLICY p ON accounts USING (true); CREATE POLICY r ON accounts AS RESTRICTIVE USING (id = 1) | DROP POLICY r ON accounts | SELECT
            :secured; CREATE FUNCTION f() RETURNS bool RETURN false; CREATE POLICY p ON accounts USING (f()) | CREATE OR REPLACE FUNCTION f() RETURNS bool RETURN true | SELECT
            :secured; CREATE POLICY p ON accounts USING (pg_has_role(':second', 'member')) | GRANT :second TO :first | SELECT
            :secured; CREATE VIEW v AS SELECT false AS ok; GRANT SELECT ON v TO PUBLIC; CREATE POLICY p ON accounts USING ((TABLE v)) | CREATE OR REPLACE VIEW v AS SELECT true AS ok | SELECT
            :secured; :lookup | CREATE POLICY q ON lookup USING (true) | SELECT
            :secured; :lookup; CREATE POLICY q ON lookup TO :second USING (true) | GRANT :second TO :first | SELECT
            """)
    void newRightsCoverNoEarlierVersion(String setupSql, String grantSql, String sessionSql) {
        local.execute(expandNames(setupSql.replace(":lookup", """
                CREATE TABLE lookup (id int); INSERT INTO lookup VALUES (1); GRANT SELECT ON lookup TO PUBLIC;
                ALTER TABLE lookup ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (EXISTS (TABLE lookup))""")
                .replace(
                        ":secured",
                        "GRANT SELECT ON accounts TO PUBLIC; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY")));
        String unmasked = "accounts" + createAsOfClause();
        local.execute(expandNames(grantSql + "; UPDATE accounts SET balance = 0"));
        String masked = "accounts" + createAsOfClause();
        local.execute("UPDATE accounts SET balance = 1");
        first.execute(expandNames(sessionSql));
        assertThat(first.query("SELECT balance FROM accounts")).containsExactly("1", "1");
        assertThat(first.query("SELECT balance FROM " + masked)).containsExactly("0", "0");
        first.expectError("SELECT balance FROM " + unmasked, "42501");
        first.expectError("CREATE TEMPORARY TABLE copy CLONE " + unmasked, "42501");
        first.expectError("RESTORE TABLE " + unmasked.replace("FOR", "TO"), "42501");
    }

    @Test
    void repeatedMembershipKeepsItsStart() {
        local.execute(expandNames("GRANT SELECT ON accounts TO :second"));
        String unmasked = "accounts" + createAsOfClause();
        local.execute("UPDATE accounts SET balance = 0");
        String masked = "accounts" + createAsOfClause();
        local.execute(expandNames("GRANT :second TO :first"));
        local.execute("UPDATE accounts SET balance = 1");
        local.execute(expandNames("REVOKE :second FROM :first; GRANT :second TO :first; ALTER ROLE :first CREATEDB"));
        assertThat(first.query("SELECT balance FROM " + masked)).containsExactly("0", "0");
        first.expectError("SELECT balance FROM " + unmasked, "42501");
    }
}
