package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The drop of a table or view that the {@code regclass} literal of a default or check names. */
class LiteralCascadesTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE changes (table_oid bigint DEFAULT 'facts'::regclass::bigint)",
                "CREATE TABLE changes (table_oid bigint CHECK (table_oid = 'facts'::regclass::bigint))",
                "CREATE DOMAIN fact_oid AS bigint DEFAULT 'facts'::regclass::bigint",
                "CREATE DOMAIN fact_oid AS bigint CHECK (VALUE = 'facts'::regclass::bigint)",
                "CREATE FUNCTION get_oid(table_oid bigint DEFAULT 'facts'::regclass::bigint) RETURNS bigint RETURN table_oid"
            })
    void literalPreventsTheDropAfterATableSwap(String dependentSql) {
        local.execute("CREATE TABLE facts (id int);" + dependentSql);
        local.execute("ALTER TABLE facts RENAME TO former_facts; CREATE TABLE facts (id int)");
        remote.expectError("DROP TABLE former_facts", "2BP01");
        remote.execute("DROP TABLE facts; DROP TABLE former_facts CASCADE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE source.facts CASCADE",
                "DROP SCHEMA source CASCADE",
                "DROP OWNED BY CURRENT_USER CASCADE"
            })
    void cascadeDropsTheDefaultsAndChecksOfAnotherRole(String dropSql) {
        String roleName = databaseName + "_owner";
        local.execute("CREATE ROLE " + roleName);
        local.execute("""
                CREATE SCHEMA source AUTHORIZATION %1$s; SET ROLE %1$s;
                CREATE TABLE source.facts (id int PRIMARY KEY); CREATE VIEW source.all_facts AS TABLE source.facts; RESET ROLE;
                CREATE DOMAIN fact_oid AS bigint DEFAULT 'source.facts'::regclass::bigint CHECK (VALUE = 'source.facts'::regclass::bigint);
                CREATE TABLE changes (id serial CHECK (id > 0), note text DEFAULT 'source.facts', domain_oid fact_oid,
                    table_oid bigint DEFAULT 'source.facts'::regclass::bigint,
                    view_oid bigint CONSTRAINT is_view CHECK (view_oid = 'source.all_facts'::regclass::bigint)) PARTITION BY LIST (id);
                CREATE TABLE all_changes PARTITION OF changes DEFAULT; COMMENT ON CONSTRAINT is_view ON changes IS 'dropped'""".formatted(roleName));
        remote.execute("CREATE TEMP TABLE drafts (id int, table_oid bigint DEFAULT 'source.facts'::regclass::bigint)");
        local.execute("SET ROLE " + roleName);
        local.expectError(dropSql.replace(" CASCADE", ""), "2BP01");
        local.execute(dropSql);
        remote.execute(
                "INSERT INTO changes DEFAULT VALUES; INSERT INTO all_changes (domain_oid, view_oid) VALUES (7, 8)");
        assertThat(remote.query("SELECT id, note, coalesce(table_oid, domain_oid, 0) FROM changes ORDER BY id"))
                .containsExactly("1|source.facts|0", "2|source.facts|7");
        remote.execute("INSERT INTO drafts (id) VALUES (1)");
        remote.expectError("INSERT INTO changes (id) VALUES (0)", "23514");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE source.facts, source.changes",
                "DROP TABLE source.changes; DROP TABLE source.facts",
                "DROP SCHEMA source CASCADE",
                "DROP OWNED BY CURRENT_USER"
            })
    void literalOfADroppedTableDoesNotPreventTheDrop(String dropSql) {
        String roleName = databaseName + "_owner";
        local.execute("CREATE ROLE " + roleName);
        local.execute("""
                CREATE SCHEMA source AUTHORIZATION %1$s; SET ROLE %1$s;
                CREATE TABLE source.facts (own_oid bigint DEFAULT 'source.facts'::regclass::bigint);
                CREATE TABLE source.changes (id int, table_oid bigint DEFAULT 'source.facts'::regclass::bigint
                    CHECK (table_oid <> 'source.changes'::regclass::bigint)) PARTITION BY LIST (id);
                CREATE TABLE source.all_changes PARTITION OF source.changes DEFAULT""".formatted(roleName));
        local.execute(dropSql);
        assertThat(local.query("SELECT tablename FROM pg_tables WHERE schemaname = 'source'"))
                .isEmpty();
    }

    @Test
    void cascadeDropsAForeignKeyAndADefaultOfOneTable() {
        local.execute("""
                CREATE TABLE changes (id bigint REFERENCES accounts, table_oid bigint DEFAULT 'accounts'::regclass::bigint);
                DROP TABLE accounts CASCADE; INSERT INTO changes (id) VALUES (9)""");
        assertThat(remote.query("SELECT id FROM changes WHERE table_oid IS NULL"))
                .containsExactly("9");
    }

    @Test
    void cascadeFromAPartitionDropsTheDefaultOfItsTable() {
        local.execute("""
                CREATE TABLE changes (id int, table_oid bigint) PARTITION BY LIST (id);
                CREATE TABLE first_changes PARTITION OF changes FOR VALUES IN (1); CREATE TABLE other_changes PARTITION OF changes DEFAULT;
                ALTER TABLE changes ALTER table_oid SET DEFAULT 'first_changes'::regclass::bigint; INSERT INTO changes (id) VALUES (1), (2)""");
        local.expectError("DROP TABLE first_changes", "2BP01");
        local.execute("DROP TABLE first_changes CASCADE; INSERT INTO other_changes (id) VALUES (3)");
        assertThat(remote.query("SELECT id, table_oid IS NULL FROM changes ORDER BY id"))
                .containsExactly("2|false", "3|true");
    }

    @Test
    void literalNeedsUsageOnTheSchemaOfItsTable() {
        String roleName = databaseName + "_writer";
        local.execute("CREATE ROLE " + roleName);
        local.execute("""
                CREATE SCHEMA source; CREATE TABLE source.facts (id int); GRANT CREATE ON SCHEMA public TO %1$s; SET ROLE %1$s;
                CREATE TABLE changes (table_oid bigint)""".formatted(roleName));
        for (String ddl : List.of(
                "ALTER TABLE changes ALTER table_oid SET DEFAULT %s",
                "ALTER TABLE changes ADD CHECK (table_oid = %s)",
                "CREATE TABLE others (table_oid bigint DEFAULT %s)",
                "CREATE DOMAIN fact_oid AS bigint DEFAULT %s",
                "CREATE DOMAIN fact_oid AS bigint CHECK (VALUE = %s)",
                "CREATE FUNCTION get_oid(table_oid bigint DEFAULT %s) RETURNS bigint RETURN table_oid")) {
            local.expectError(ddl.formatted("'source.facts'::regclass::bigint"), "42501");
        }
    }

    @Test
    void renameEditsOnlyLiteralsThatAreCastThemselves() {
        local.execute("""
                CREATE TABLE piers (id int);
                CREATE TABLE pier_changes (grouped bigint DEFAULT CAST((('piers')) AS regclass)::bigint);
                CREATE VIEW pier_oids AS SELECT ('piers')::regclass::bigint AS grouped, lower(('piers'))::regclass::bigint AS computed;
                ALTER TABLE piers RENAME TO former_piers; CREATE TABLE piers (id int)""");
        assertThat(local.queryValue(
                        "INSERT INTO pier_changes DEFAULT VALUES RETURNING grouped = 'former_piers'::regclass::bigint"))
                .isEqualTo("true");
        assertThat(
                        local.queryValue(
                                "SELECT grouped = 'former_piers'::regclass::bigint, computed = 'piers'::regclass::bigint FROM pier_oids"))
                .isEqualTo("true|true");
    }
}
