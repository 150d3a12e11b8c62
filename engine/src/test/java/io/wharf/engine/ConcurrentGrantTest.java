package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Grants and counters change between two bindings of a statement, although the snapshot's definitions do not. */
class ConcurrentGrantTest extends AccessTestBase {
    @BeforeEach
    void createShadowedTable() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("""
                CREATE SCHEMA team; GRANT USAGE ON SCHEMA team TO :third;
                CREATE TABLE public.totals (id int PRIMARY KEY, amount int); INSERT INTO public.totals VALUES (1, 0), (2, 0), (3, 0);
                CREATE TABLE team.totals (id int PRIMARY KEY, amount int); INSERT INTO team.totals VALUES (0, 50), (1, 50), (2, 50);
                GRANT ALL ON public.totals, team.totals TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC"""));
        first.execute("SET search_path = team, public");
    }

    @Test
    void batchKeepsItsTableAfterGrant() {
        first.execute("BEGIN");
        first.executeBatch(
                first.prepare(
                        "INSERT INTO totals VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET amount = totals.amount + 1"),
                List.of(List.of(1L), List.of(2L)));
        local.execute(expandNames("GRANT :third TO :first"));
        local.execute("UPDATE public.totals SET amount = 100 WHERE id = 1");
        first.execute("COMMIT");
        assertThat(first.query("TABLE public.totals ORDER BY 1")).containsExactly("1|101", "2|1", "3|0");
    }

    @Test
    void catchUpDoesNotWriteAnotherTableAfterRevocation() {
        local.execute(expandNames("GRANT USAGE ON SCHEMA team TO :first"));
        first.execute("BEGIN; DELETE FROM totals");
        local.execute(expandNames("REVOKE USAGE ON SCHEMA team FROM :first; UPDATE team.totals SET amount = 1"));
        first.expectError("COMMIT", "40001");
        assertThat(first.query("TABLE public.totals")).hasSize(3);
    }

    @Test
    void dropIfExistsSeesNewMembership() {
        local.execute(
                expandNames("ALTER TABLE team.totals RENAME TO staging; ALTER TABLE team.staging OWNER TO :third"));
        first.execute("SET search_path = public, team; TABLE totals");
        local.execute(expandNames("GRANT :third TO :first"));
        first.execute("DROP TABLE IF EXISTS staging");
        first.expectError("TABLE team.staging", "42P01");
    }

    @Test
    void privilegeFunctionsSeeChangesAfterTheSnapshot() {
        String query = expandNames(
                "SELECT has_table_privilege('public.totals', 'select')::text, pg_has_role(':third', 'member')::text");
        first.execute("BEGIN");
        assertThat(first.query(query)).containsExactly("true|false");
        local.execute(expandNames("REVOKE ALL ON public.totals FROM PUBLIC; GRANT :third TO :first"));
        assertThat(first.query(query)).containsExactly("false|true");
    }

    @Test
    void sessionOwnsItsTemporaryTable() {
        first.execute("CREATE TEMPORARY TABLE scratch (id int)");
        assertThat(first.queryValue("SELECT has_table_privilege('scratch', 'select')::text"))
                .isEqualTo("true");
    }

    @Test
    void insertIntoCloneFollowsItsNewGenerator() {
        local.execute(
                "CREATE TABLE orders (id serial, note text); INSERT INTO orders (note) VALUES ('old'); GRANT SELECT ON orders TO PUBLIC");
        first.execute(
                "BEGIN; CREATE TABLE draft CLONE orders; INSERT INTO draft (note) VALUES ('draft'); UPDATE totals SET amount = amount + 1");
        local.execute(
                "INSERT INTO orders (note) SELECT 'new' FROM generate_series(1, 1000); UPDATE totals SET amount = 9");
        first.execute("COMMIT");
        assertThat(first.query("SELECT count(*), count(DISTINCT id) FROM draft"))
                .containsExactly("1002|1002");
    }

    @Test
    void catchUpDoesNotWriteNewTableEarlierInThePath() {
        remote.execute("SET search_path = team, public; BEGIN; DELETE FROM accounts");
        local.execute("UPDATE accounts SET balance = 0; CREATE TABLE team.accounts AS TABLE accounts");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void privilegesKeepTheNamesOfTheSnapshot() {
        first.execute("BEGIN; TABLE totals");
        local.execute("ALTER TABLE totals RENAME TO sums");
        assertThat(
                        first.query(
                                "SELECT DISTINCT table_name FROM information_schema.table_privileges WHERE table_schema = 'public'"))
                .containsExactly("totals");
    }
}
