package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Views, generated columns and other stored definitions after DDL on the objects that they name. */
class StoredDefinitionTest extends EngineTestBase {
    private static final String REPLACE_SQL = "CREATE OR REPLACE FUNCTION reduce(a int) RETURNS int IMMUTABLE RETURN ";

    private void createVirtualColumn() {
        local.execute(REPLACE_SQL + "a % 10");
        local.execute("""
                CREATE FUNCTION call_reduce(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT reduce(a)';
                CREATE TABLE items (id int PRIMARY KEY, direct int GENERATED ALWAYS AS (reduce(id)) VIRTUAL CHECK (direct < 50),
                    indirect int GENERATED ALWAYS AS (call_reduce(id)), kept int GENERATED ALWAYS AS (reduce(id)) STORED);
                CREATE TABLE parts (item_id int REFERENCES items); INSERT INTO items VALUES (17); INSERT INTO parts VALUES (17)""");
    }

    @Test
    void virtualColumnFollowsItsReplacedFunction() {
        createVirtualColumn();
        local.execute(REPLACE_SQL + "a % 5");
        assertThat(local.query("TABLE items")).containsExactly("17|2|2|7");
        local.execute(
                "BEGIN; INSERT INTO items VALUES (9);" + REPLACE_SQL + "a % 4; INSERT INTO items VALUES (7); COMMIT");
        assertThat(local.query("TABLE items ORDER BY id")).containsExactly("7|3|3|3", "9|1|1|4", "17|1|1|7");
    }

    @Test
    void invalidReplacementChangesNeitherFunctionNorVirtualColumn() {
        createVirtualColumn();
        local.expectError(REPLACE_SQL + "a * 10", "23514");
        local.expectError(REPLACE_SQL + "a + random()::int", "42P17");
        local.execute("CREATE TABLE copies CLONE items");
        local.expectError(REPLACE_SQL + "a % 5", "0A000");
        local.execute(REPLACE_SQL + "(a % 10)");
        local.execute("CREATE ROLE item_owner");
        local.execute("DROP TABLE copies; ALTER TABLE items OWNER TO item_owner");
        local.expectError(REPLACE_SQL + "a % 5", "0A000");
        assertThat(local.query("SELECT direct, reduce(id) FROM items")).containsExactly("7|7");
    }

    @Test
    void pastVirtualValuesOfAReplacedFunctionAreNotRestored() {
        createVirtualColumn();
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(REPLACE_SQL + "a % 5");
        local.expectError("RESTORE TABLE items TO VERSION AS OF " + version, "0A000");
        local.expectError("CREATE TABLE copies CLONE items FOR VERSION AS OF " + version, "0A000");
        local.execute(REPLACE_SQL + "a % 10");
        local.execute("CREATE TABLE copies CLONE items FOR VERSION AS OF " + version);
        assertThat(local.query("TABLE copies")).containsExactly("17|7|7|7");
    }

    @Test
    void pastVirtualValuesAreRestoredAfterAddValue() {
        local.execute("""
                CREATE TYPE priority AS ENUM ('low', 'high');
                CREATE FUNCTION is_low(text) RETURNS boolean IMMUTABLE RETURN $1::priority = 'low';
                CREATE FUNCTION is_urgent(priority) RETURNS boolean IMMUTABLE RETURN $1 > 'low';
                CREATE TABLE tickets (label text, severity priority, low boolean GENERATED ALWAYS AS (is_low(label)) VIRTUAL,
                    urgent boolean GENERATED ALWAYS AS (is_urgent(severity)) VIRTUAL);
                INSERT INTO tickets VALUES ('low', 'high')""");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TYPE priority ADD VALUE 'critical'");
        local.execute("DELETE FROM tickets");
        local.execute("RESTORE TABLE tickets TO VERSION AS OF " + version);
        local.execute("CREATE TABLE copies CLONE tickets FOR VERSION AS OF " + version);
        assertThat(local.query(
                        "SELECT label FROM (TABLE tickets UNION ALL TABLE copies) AS all_rows WHERE low AND urgent"))
                .containsExactly("low", "low");
    }

    @Test
    void regtypeLiteralKeepsItsType() {
        local.execute("""
                CREATE TYPE mood AS ENUM ('a'); CREATE SCHEMA other; CREATE TYPE other.mood AS ENUM ('a', 'b');
                CREATE VIEW labels AS SELECT enumlabel FROM pg_enum WHERE enumtypid = 'mood'::regtype;
                CREATE FUNCTION get_type() RETURNS oid RETURN 'mood'::regtype;
                CREATE TABLE kinds (kind bigint DEFAULT 'mood'::regtype::bigint CHECK (kind = 'mood'::regtype::bigint));
                ALTER TYPE mood RENAME VALUE 'a' TO 'c'; ALTER TYPE mood RENAME TO feeling; SET search_path = other, public;
                INSERT INTO kinds DEFAULT VALUES""");
        assertThat(local.query(
                        "SELECT enumlabel, kind::oid::regtype::text, get_type()::regtype::text FROM labels, kinds"))
                .containsExactly("c|feeling|feeling");
        assertThat(local.queryValue("SELECT pg_get_viewdef('labels')")).contains("'feeling'::regtype");
        local.expectError("DROP TYPE feeling", "2BP01");
    }

    @Test
    void regclassLiteralOfAReturnBodyKeepsItsTable() {
        local.execute("""
                CREATE TABLE facts (id int); CREATE FUNCTION get_table() RETURNS oid RETURN 'facts'::regclass;
                ALTER TABLE facts RENAME TO events; CREATE TABLE facts (id int)""");
        assertThat(local.queryValue("SELECT get_table()::regclass::text")).isEqualTo("events");
        local.expectError("DROP TABLE events", "2BP01");
    }

    @Test
    void regclassLiteralOfADefaultIgnoresTheSearchPath() {
        local.execute("""
                CREATE TABLE facts (id int); CREATE SCHEMA other; CREATE TABLE other.facts (id int);
                CREATE TABLE changes (table_oid bigint DEFAULT 'facts'::regclass::bigint);
                SET search_path = other, public; INSERT INTO changes DEFAULT VALUES""");
        assertThat(local.queryValue("SELECT table_oid::oid::regclass::text FROM changes"))
                .isEqualTo("public.facts");
    }

    @Test
    void partitionCannotDropTheDefaultOrKeyOfItsTable() {
        local.execute("""
                CREATE TABLE visits (id serial PRIMARY KEY, code int DEFAULT 5, note text) PARTITION BY LIST (id);
                CREATE TABLE first_visits PARTITION OF visits FOR VALUES IN (1)""");
        local.expectError("ALTER TABLE first_visits ALTER code DROP DEFAULT", "0A000");
        local.expectError("ALTER TABLE ONLY first_visits ALTER code DROP DEFAULT", "0A000");
        local.expectError("ALTER TABLE first_visits DROP CONSTRAINT first_visits_pkey", "42P16");
        local.execute("ALTER TABLE first_visits ALTER note DROP DEFAULT");
        local.execute("ALTER TABLE ONLY first_visits ALTER id DROP DEFAULT");
        local.execute("ALTER TABLE IF EXISTS first_visits ALTER COLUMN id DROP DEFAULT");
        assertThat(local.queryValue("INSERT INTO visits DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
    }
}
