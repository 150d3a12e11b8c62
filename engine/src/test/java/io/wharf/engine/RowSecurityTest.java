package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.WharfException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Row security and column privileges, in the features that PostgreSQL lacks. The differential script has the others. */
class RowSecurityTest extends AccessTestBase {
    @BeforeEach
    void createTenants() {
        local.execute(expandNames("""
        CREATE TABLE notes (id int PRIMARY KEY, tenant text NOT NULL, body text NOT NULL, amount int NOT NULL);
        INSERT INTO notes SELECT i, CASE WHEN i % 4 = 0 THEN ':first' ELSE ':second' END, CASE WHEN i % 4 = 0 THEN '7' ELSE 'secret' END, 1
        FROM generate_series(1, 40000) i;
        CREATE INDEX ON notes (body) INCLUDE (amount); GRANT ALL ON notes TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC"""));
    }

    private void enablePolicy() {
        local.execute(
                "ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = current_user)");
    }

    @Test
    void namedArbiterNeedsSelectOnItsColumns() {
        local.execute("""
        CREATE TABLE people (id int PRIMARY KEY, note text, tax_id text CONSTRAINT by_tax_id UNIQUE); INSERT INTO people VALUES (1, '', 'T-1');
        GRANT SELECT (id, note), INSERT, UPDATE (note) ON people TO PUBLIC""");
        String sql = "INSERT INTO people VALUES (1, '', 'T-1') ON CONFLICT ON CONSTRAINT %s DO %s RETURNING id";
        for (String action : List.of("NOTHING", "UPDATE SET note = 'x'")) {
            first.expectError(sql.formatted("by_tax_id", action), "42501");
        }
        assertThat(first.query(sql.formatted("people_pkey", "UPDATE SET note = 'x'")))
                .containsExactly("1");
    }

    @Test
    void sharedPlansAndSummariesSeparateTenants() {
        enablePolicy();
        String sql = "SELECT sum(amount) FROM notes";
        for (int round = 0; round < 30; round++) {
            assertThat(remote.queryValue(sql)).isEqualTo(Integer.toString(40000 + round));
            assertThat(first.queryValue(sql)).isEqualTo(Integer.toString(10000 + round));
            assertThat(second.queryValue(sql)).isEqualTo("30000");
            assertThat(first.query("SELECT amount FROM notes WHERE body = 'secret' LIMIT 1"))
                    .isEmpty();
            first.execute("UPDATE notes SET amount = amount + 1 WHERE id IN (3, 4)");
        }
    }

    @Test
    void sessionCannotReplaceWhatAPolicyFunctionNames() {
        local.execute(expandNames("""
        CREATE TABLE members AS SELECT ':first'::text tenant; GRANT SELECT ON members TO PUBLIC; CREATE SCHEMA own AUTHORIZATION :first;
        CREATE FUNCTION read_tenant() RETURNS text LANGUAGE sql STABLE AS 'SELECT tenant FROM members';
        CREATE FUNCTION get_tenant() RETURNS text LANGUAGE sql STABLE AS 'SELECT read_tenant()';
        CREATE FUNCTION count_members() RETURNS bigint LANGUAGE sql STABLE RETURN (SELECT count(*) FROM members);
        ALTER TABLE notes ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON notes USING (tenant = get_tenant())"""));
        first.execute(expandNames("""
        CREATE TEMP TABLE members AS SELECT ':second'::text tenant FROM generate_series(1, 2);
        CREATE FUNCTION own.read_tenant() RETURNS text LANGUAGE sql STABLE RETURN ':second'; SET search_path = own, public"""));
        assertThat(first.queryValue("SELECT read_tenant()")).isEqualTo(expandNames(":second"));
        assertThat(first.queryValue("SELECT public.read_tenant()")).isEqualTo(expandNames(":second"));
        assertThat(first.queryValue("SELECT count_members()")).isEqualTo("1");
        assertThat(first.queryValue("SELECT max(body) FROM notes")).isEqualTo("7");
        assertThat(first.queryValue("WITH members AS (TABLE members) SELECT max(body) FROM notes"))
                .isEqualTo("7");
        first.execute("UPDATE notes SET amount = 0");
        assertThat(local.queryValue("SELECT sum(amount) FROM notes")).isEqualTo("30000");
        assertThatThrownBy(() -> first.execute(expandNames("INSERT INTO notes VALUES (0, ':second', '', 0)")))
                .hasMessageContaining("row-level security");
    }

    @Test
    void preparedStatementFollowsMembershipsAndAttributes() {
        enablePolicy();
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("CREATE POLICY audit ON notes TO :third USING (id = 1)"));
        first.execute("PREPARE counting AS SELECT count(*) FROM notes");
        assertThat(first.queryValue("EXECUTE counting")).isEqualTo("10000");
        remote.execute(expandNames("GRANT :third TO :first"));
        assertThat(first.queryValue("EXECUTE counting")).isEqualTo("10001");
        first.expectError("ALTER ROLE CURRENT_USER BYPASSRLS", "42501");
        remote.execute(expandNames("ALTER ROLE :first BYPASSRLS"));
        assertThat(first.queryValue("EXECUTE counting")).isEqualTo("40000");
        remote.execute(expandNames("ALTER ROLE :first NOBYPASSRLS; REVOKE :third FROM :first"));
        assertThat(first.queryValue("EXECUTE counting")).isEqualTo("10000");
    }

    @Test
    void pastVersionsHaveTheCurrentPolicies() {
        String past = "notes FOR VERSION AS OF " + local.queryValue("SELECT max(version) FROM wharf_commits");
        enablePolicy();
        assertThat(first.queryValue("SELECT count(*) FROM " + past)).isEqualTo("10000");
        first.expectError("CREATE TABLE copied CLONE notes", "42501");
        first.expectError("CREATE TEMPORARY TABLE copied CLONE " + past, "42501");
        local.execute(
                "ALTER TABLE notes ADD hidden bool; CREATE POLICY shown ON notes AS RESTRICTIVE USING (hidden IS NULL)");
        first.expectError("SELECT count(*) FROM " + past, "42501");
        local.execute("ALTER TABLE notes RENAME TO moved");
        first.expectError("RESTORE TABLE " + past, "42501");
    }

    @Test
    void snapshotFromBeforeAPolicyIsRefused() {
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM notes");
        remote.execute("ALTER TABLE notes ENABLE ROW LEVEL SECURITY");
        first.expectError("SELECT count(*) FROM notes", "40001");
    }

    @Test
    void catchUpDoesNotChangeARowThatMovedToAnotherTenant() {
        enablePolicy();
        first.execute("BEGIN; UPDATE notes SET amount = 5 WHERE id = 4");
        local.execute(expandNames("UPDATE notes SET tenant = ':second' WHERE id = 4"));
        first.expectError("COMMIT", "40001");
        first.execute(
                "BEGIN; INSERT INTO notes VALUES (0, current_user, '', 5) ON CONFLICT (id) DO UPDATE SET amount = 5, tenant = current_user");
        second.execute("INSERT INTO notes VALUES (0, current_user, '', 1)");
        assertThatThrownBy(() -> first.execute("COMMIT")).isInstanceOf(WharfException.class);
        assertThat(local.query("SELECT amount FROM notes WHERE id IN (0, 4)")).containsExactly("1", "1");
    }

    @Test
    void errorsAndPlansShowNothingOfHiddenRows() {
        enablePolicy();
        assertThat(first.queryValue("SELECT count(*) FROM notes WHERE body::int = 7"))
                .isEqualTo("10000");
        assertThat(first.query("EXPLAIN ANALYZE SELECT id FROM notes WHERE body = 'secret'"))
                .noneMatch(line -> line.contains("0000"))
                .contains("Rows: 0");
        local.execute("ALTER POLICY own ON notes USING (id = current_setting('app.id')::int)");
        assertThat(first.expectError("TABLE notes", "42704")).hasMessageContaining("app.id");
        local.execute("ALTER POLICY own ON notes USING (body::int = 7)");
        assertThat(first.expectError("TABLE notes", "22P02")).hasMessageNotContaining("secret");
    }

    @Test
    void violationsShowNoUnreadableColumn() {
        local.execute(
                "REVOKE ALL ON notes FROM PUBLIC; GRANT SELECT (id), UPDATE (amount) ON notes TO PUBLIC; CREATE UNIQUE INDEX ON notes (body, amount) WHERE amount > 1");
        assertThat(first.expectError("UPDATE notes SET amount = NULL WHERE id = 1", "23502")
                        .getDetail())
                .isNull();
        assertThat(first.expectError("UPDATE notes SET amount = 2 WHERE id < 3", "23505")
                        .getDetail())
                .isNull();
        assertThat(local.expectError("UPDATE notes SET amount = NULL WHERE id = 1", "23502")
                        .getDetail())
                .contains("secret");
        first.expectError("CREATE TABLE copied CLONE notes", "42501");
        String past = "notes FOR VERSION AS OF " + local.queryValue("SELECT max(version) FROM wharf_commits");
        assertThat(first.queryValue("SELECT max(id) FROM " + past)).isEqualTo("40000");
        first.expectError("SELECT max(body) FROM " + past, "42501");
    }
}
