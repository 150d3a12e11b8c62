package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stored expression that runs for its owner has the owner's rights, and changes nothing in the caller's session. */
class OwnerRightsTest extends AccessTestBase {
    @BeforeEach
    void createObjects() {
        local.execute(expandNames("""
        CREATE SCHEMA own AUTHORIZATION :first; CREATE SCHEMA payroll; CREATE SEQUENCE invoice_numbers START 5000;
        CREATE TABLE payroll.salaries AS SELECT 91234 AS amount; CREATE TABLE payroll.bonuses AS SELECT 4711 AS amount;
        GRANT SELECT ON payroll.bonuses TO PUBLIC; SELECT nextval('invoice_numbers')"""));
        first.execute("""
        CREATE TABLE own.source AS SELECT 1 AS id; CREATE SEQUENCE own.numbers;
        CREATE FUNCTION own.compute() RETURNS text LANGUAGE sql AS $$ SELECT 'initial' $$;
        CREATE MATERIALIZED VIEW own.without_table AS SELECT own.compute() AS value;
        CREATE MATERIALIZED VIEW own.with_table AS SELECT own.compute() AS value FROM own.source""");
    }

    private void replaceBody(String body) {
        first.execute("CREATE OR REPLACE FUNCTION own.compute() RETURNS text LANGUAGE sql AS $$ %s $$".formatted(body));
    }

    /** Returns the rows of {@code querySql} after {@code caller} has run {@code sql}, or the SQLSTATE of {@code sql}. */
    private String captureOutcome(TestSession caller, String sql, String querySql) {
        try {
            caller.execute(sql);
            return first.query(querySql).toString();
        } catch (WharfException error) {
            return error.getSqlState().getCode();
        }
    }

    private List<String> listSessionDependentExpressions() {
        return List.of(
                "current_user",
                "current_setting('is_superuser')",
                "current_schemas(false)",
                "nextval('public.invoice_numbers')",
                "setval('public.invoice_numbers', 1)",
                "currval('public.invoice_numbers')",
                "setval('own.numbers', 7)",
                "pg_terminate_backend(%s)".formatted(remote.queryValue("SELECT pg_backend_pid()")),
                "set_config('search_path', 'own, pg_catalog', false)",
                "set_config('role', 'admin', false)",
                "set_config('session_replication_role', 'replica', false)");
    }

    private void assertCallerIsUnchanged() {
        assertThat(local.queryValue("SELECT current_setting('search_path') LIKE 'own%' OR lastval() <> 5000"))
                .isEqualTo("false");
        assertThat(local.queryValue("SHOW session_replication_role")).isEqualTo("origin");
        assertThat(remote.queryValue("SELECT nextval('invoice_numbers') > 5000"))
                .isEqualTo("true");
    }

    @Test
    void refreshByASuperuserEqualsThatOfTheOwner() {
        local.execute("BEGIN; DECLARE hidden CURSOR WITH HOLD FOR SELECT 'secret'; COMMIT");
        List<String> subqueries = List.of(
                "has_table_privilege('payroll.salaries', 'SELECT')",
                "(SELECT count(*) FROM pg_cursors)",
                "(SELECT count(*) FROM wharf_commits)",
                "(SELECT count(*) FROM wharf_statement_history WHERE query LIKE '%91234%' AND usename = 'admin')",
                "(SELECT count(*) FROM wharf_table_storage WHERE table_name = 'salaries')",
                "(SELECT count(*) FROM wharf_privileges WHERE owner_name = 'admin' AND grantee = 'admin')",
                "(SELECT setting FROM pg_settings WHERE name = 'is_superuser')",
                "(SELECT last_value FROM pg_sequences WHERE sequencename = 'invoice_numbers')",
                "(SELECT amount FROM payroll.salaries)");
        for (List<String> expressions : List.of(listSessionDependentExpressions(), subqueries)) {
            for (String expression : expressions) {
                replaceBody("SELECT (%s)::text".formatted(expression));
                for (String view : List.of("own.without_table", "own.with_table")) {
                    String refreshSql = "REFRESH MATERIALIZED VIEW " + view;
                    assertThat(captureOutcome(local, refreshSql, "TABLE " + view))
                            .as(expression)
                            .isEqualTo(captureOutcome(first, refreshSql, "TABLE " + view));
                }
            }
        }
        replaceBody("SELECT nextval('own.numbers')::text");
        local.execute("REFRESH MATERIALIZED VIEW own.with_table");
        assertCallerIsUnchanged();
    }

    @Test
    void foreignKeyActionOfAnyRoleEqualsThatOfTheOwner() {
        first.execute("""
        CREATE TABLE own.parents (id int PRIMARY KEY); GRANT USAGE ON SCHEMA own TO PUBLIC; GRANT ALL ON own.parents TO PUBLIC;
        CREATE TABLE own.children (id int PRIMARY KEY, parent int REFERENCES own.parents ON DELETE SET DEFAULT ON UPDATE CASCADE);
        INSERT INTO own.parents SELECT generate_series(0, 99)""");
        for (String expression : listSessionDependentExpressions()) {
            String value = "ascii((%s)::text) %% 100".formatted(expression);
            first.execute("ALTER TABLE own.children ALTER parent SET DEFAULT " + value);
            compareActions("DELETE FROM own.parents WHERE id = 100", expression);
            if (expression.contains("val(")) {
                // A check cannot use a sequence.
                continue;
            }
            first.execute(
                    "TRUNCATE own.children; ALTER TABLE own.children ADD CONSTRAINT probe CHECK (CASE WHEN parent = 101 THEN %s < 100 END)"
                            .formatted(value));
            compareActions("UPDATE own.parents SET id = 101 WHERE id = 100", expression);
            first.execute("ALTER TABLE own.children DROP CONSTRAINT probe");
        }
        assertCallerIsUnchanged();
    }

    private void compareActions(String sql, String description) {
        List<String> outcomes = new ArrayList<>();
        for (TestSession caller : List.of(first, local, second)) {
            first.execute("""
            DELETE FROM own.children; DELETE FROM own.parents WHERE id >= 100;
            INSERT INTO own.parents VALUES (100); INSERT INTO own.children VALUES (1, 100)""");
            outcomes.add(captureOutcome(caller, sql, "TABLE own.children"));
            first.execute("RESET search_path");
        }
        assertThat(outcomes).as(description).containsOnly(outcomes.getFirst());
    }

    @Test
    void foreignKeyActionReadsNoTableThroughAReplacedFunction() {
        first.execute("""
        CREATE TABLE own.parents (id text PRIMARY KEY); INSERT INTO own.parents VALUES ('a'), ('91234');
        CREATE TABLE own.children (parent text DEFAULT own.compute() REFERENCES own.parents ON DELETE SET DEFAULT);
        INSERT INTO own.children VALUES ('a')""");
        replaceBody("SELECT amount::text FROM payroll.salaries");
        first.expectError("DELETE FROM own.parents WHERE id = 'a'", "0A000");
    }

    @Test
    void restoreUnderAFormerNameNeedsOwnership() {
        local.execute("GRANT SELECT ON accounts TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC");
        String sql = "RESTORE TABLE accounts TO VERSION AS OF "
                + local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE accounts RENAME TO old_accounts");
        first.expectError(sql, "42501");
        local.execute(sql);
    }

    @Test
    void refreshNeedsUsageOnTheSchemasThatAFunctionNames() {
        replaceBody("SELECT amount::text FROM payroll.bonuses");
        first.expectError("REFRESH MATERIALIZED VIEW own.without_table", "42501");
        local.expectError("REFRESH MATERIALIZED VIEW own.without_table", "42501");
        local.execute("GRANT USAGE ON SCHEMA payroll TO PUBLIC; REFRESH MATERIALIZED VIEW own.without_table");
        assertThat(first.queryValue("TABLE own.without_table")).isEqualTo("4711");
    }

    @Test
    void functionCannotEvaluateAnArgumentOfAsOf() {
        List<String> arguments =
                List.of("(SELECT 'x' || amount FROM payroll.salaries)::bigint", "setval('public.invoice_numbers', 1)");
        for (String argument : arguments) {
            // The missing table ends the validation of the body.
            replaceBody("SELECT '' FROM own.later, own.source FOR VERSION AS OF " + argument);
            first.execute("CREATE TABLE own.later (id int)");
            first.expectError("REFRESH MATERIALIZED VIEW own.without_table", "0A000");
            local.expectError("REFRESH MATERIALIZED VIEW own.without_table", "0A000");
            first.execute("DROP TABLE own.later");
        }
        assertCallerIsUnchanged();
    }

    @Test
    void refreshNeedsNeitherLoginNorSchemaUsageOfTheOwner() {
        local.execute(expandNames("""
        CREATE ROLE :third; CREATE MATERIALIZED VIEW payroll.names AS SELECT current_user::text AS name;
        ALTER MATERIALIZED VIEW payroll.names OWNER TO :third; REFRESH MATERIALIZED VIEW payroll.names"""));
        assertThat(local.queryValue("TABLE payroll.names")).isEqualTo(expandNames(":third"));
    }
}
