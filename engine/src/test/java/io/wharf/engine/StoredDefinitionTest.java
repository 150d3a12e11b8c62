package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    private void createIndirectCallers() {
        local.execute("""
                CREATE SCHEMA preferred; CREATE SCHEMA helpers; CREATE DOMAIN helpers.amount AS numeric(5, 1);
                CREATE FUNCTION helpers.add_fee(a bigint) RETURNS bigint IMMUTABLE RETURN a + 1;
                CREATE FUNCTION add_fee(a bigint) RETURNS bigint IMMUTABLE RETURN a + 100;
                CREATE FUNCTION compute_price(a int) RETURNS numeric LANGUAGE sql IMMUTABLE
                    SET search_path = preferred, helpers, public AS 'SELECT (add_fee(a) / 3.0)::amount';
                CREATE TABLE items (id int, price numeric GENERATED ALWAYS AS (compute_price(id)) VIRTUAL);
                INSERT INTO items VALUES (1)""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP FUNCTION helpers.add_fee | 0A000
            DROP FUNCTION helpers.add_fee, public.add_fee | 2BP01
            ALTER FUNCTION helpers.add_fee RENAME TO add_old_fee | 0A000
            ALTER FUNCTION helpers.add_fee SET SCHEMA archive | 0A000
            CREATE FUNCTION helpers.add_fee(a int) RETURNS int IMMUTABLE RETURN a + 5 | 0A000
            CREATE FUNCTION preferred.add_fee(a bigint) RETURNS bigint IMMUTABLE RETURN a + 5 | 0A000
            CREATE DOMAIN preferred.amount AS numeric(5, 2) | 0A000
            DROP DOMAIN helpers.amount | 2BP01
            ALTER DOMAIN helpers.amount RENAME TO old_amount | 2BP01
            """)
    void ddlCannotRedirectTheNamesOfAVirtualColumn(String ddl, String sqlState) {
        createIndirectCallers();
        local.execute("CREATE SCHEMA archive");
        local.expectError(ddl, sqlState);
        assertThat(local.query("SELECT price, compute_price(id) FROM items")).containsExactly("0.7|0.7");
        local.execute("ALTER TABLE items ALTER price SET EXPRESSION AS (0)");
        local.execute(ddl);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            DROP SCHEMA helpers CASCADE | 42704
            DROP FUNCTION helpers.add_fee, public.add_fee CASCADE | 42883
            """)
    void cascadeDropsTheHelperOfAVirtualColumn(String ddl, String sqlState) {
        createIndirectCallers();
        local.execute(ddl);
        assertThat(local.query("TABLE items")).containsExactly("1|0.7");
        local.expectError("INSERT INTO items VALUES (1)", sqlState);
    }

    @ParameterizedTest
    @CsvSource({"TABLE, true", "TEMP TABLE, true", "TEMP TABLE, false"})
    void virtualColumnOfAnotherRoleOrSessionBlocksNoDdl(String tableKind, boolean hasOtherOwner) {
        String roleName = "tenant_" + databaseName;
        local.execute("CREATE ROLE " + roleName);
        local.execute("GRANT CREATE ON SCHEMA public TO " + roleName);
        local.execute("""
                CREATE TYPE stage AS ENUM ('new'); CREATE SCHEMA preferred;
                CREATE FUNCTION add_fee(a int) RETURNS int IMMUTABLE RETURN a + 1""");
        TestSession tenant = openSession(0);
        tenant.execute("SET ROLE " + (hasOtherOwner ? roleName : "NONE"));
        tenant.execute("""
                CREATE FUNCTION compute_price(a int) RETURNS int LANGUAGE sql IMMUTABLE
                    SET search_path = preferred, public AS 'SELECT add_fee(a)';
                CREATE %s items (id int, step stage, price int GENERATED ALWAYS AS (compute_price(id)) VIRTUAL,
                    finished boolean GENERATED ALWAYS AS (step = enum_last(step)) VIRTUAL)""".formatted(tableKind));
        local.execute("ALTER TYPE stage ADD VALUE 'done'");
        local.execute("CREATE FUNCTION preferred.add_fee(a int) RETURNS int IMMUTABLE RETURN a + 5");
        local.execute("ALTER FUNCTION preferred.add_fee RENAME TO add_old_fee");
        local.expectError("CREATE OR REPLACE FUNCTION add_fee(a int) RETURNS int IMMUTABLE RETURN a + 2", "0A000");
        local.execute("DROP FUNCTION add_fee");
        tenant.expectError("INSERT INTO items VALUES (1)", "42883");
    }

    @Test
    void temporaryVirtualColumnIsCheckedInItsSession() {
        createIndirectCallers();
        local.execute(
                "DROP TABLE items; CREATE TEMP TABLE drafts (id int, price numeric GENERATED ALWAYS AS (compute_price(id)))");
        local.expectError("DROP FUNCTION helpers.add_fee", "0A000");
    }

    @Test
    void domainCheckIsNoInputOfAVirtualColumn() {
        String functionSql = "CREATE OR REPLACE FUNCTION is_valid(a int) RETURNS boolean IMMUTABLE RETURN ";
        local.execute(functionSql + "a > 0");
        local.execute("""
                CREATE DOMAIN quantity AS int CHECK (is_valid(VALUE));
                CREATE TABLE items (id int, amount int GENERATED ALWAYS AS (id::quantity) VIRTUAL);
                INSERT INTO items VALUES (1); CREATE TABLE copies CLONE items""");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(functionSql + "a > 1");
        local.expectError("INSERT INTO items VALUES (1)", "23514");
        local.execute("ALTER DOMAIN quantity DROP CONSTRAINT quantity_check");
        local.execute("RESTORE TABLE items TO VERSION AS OF " + version);
        local.execute("CREATE TABLE old_items CLONE items FOR VERSION AS OF " + version);
        assertThat(local.query("TABLE items UNION ALL TABLE old_items")).containsExactly("1|1", "1|1");
    }

    @Test
    void dropOwnedCannotRedirectTheNamesOfAVirtualColumn() {
        createIndirectCallers();
        local.execute("CREATE ROLE helper_owner");
        local.execute("ALTER FUNCTION helpers.add_fee OWNER TO helper_owner");
        local.expectError("DROP OWNED BY helper_owner", "0A000");
        local.execute("ALTER TABLE items OWNER TO helper_owner");
        local.execute("DROP OWNED BY helper_owner");
    }

    @Test
    void dropOfAFunctionConflictsWithANewVirtualCaller() {
        createIndirectCallers();
        local.execute("ALTER TABLE items DROP price");
        remote.execute("BEGIN; DROP FUNCTION helpers.add_fee");
        local.execute("ALTER TABLE items ADD price numeric GENERATED ALWAYS AS (compute_price(id)) VIRTUAL");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void ddlThatKeepsVirtualValuesIsAccepted() {
        createIndirectCallers();
        local.execute("""
                CREATE TABLE copies CLONE items; CREATE TYPE stage AS ENUM ('new', 'sent');
                CREATE FUNCTION is_positive(numeric) RETURNS boolean IMMUTABLE RETURN $1 > 0;
                CREATE FUNCTION is_started(stage) RETURNS boolean IMMUTABLE RETURN $1 > 'new';
                CREATE TABLE tasks (step stage, started boolean GENERATED ALWAYS AS (is_started(step)),
                    is_first boolean GENERATED ALWAYS AS (step = enum_first(step)));
                INSERT INTO tasks VALUES ('sent'); CREATE TABLE old_tasks CLONE tasks""");
        for (String ddl : List.of(
                "DROP FUNCTION public.add_fee",
                "CREATE FUNCTION helpers.add_fee(a text) RETURNS text IMMUTABLE RETURN a",
                "CREATE FUNCTION add_fee(a bigint) RETURNS bigint IMMUTABLE RETURN a + 5",
                "CREATE FUNCTION preferred.add_fee(a bigint) RETURNS bigint IMMUTABLE RETURN a + 1",
                "DROP FUNCTION preferred.add_fee",
                "COMMENT ON FUNCTION compute_price IS 'gross'",
                "ALTER FUNCTION compute_price RENAME TO compute_gross",
                "ALTER FUNCTION compute_gross SET SCHEMA helpers",
                "ALTER DOMAIN helpers.amount ADD CONSTRAINT positive CHECK (is_positive(VALUE))",
                "ALTER DOMAIN helpers.amount DROP CONSTRAINT positive",
                "ALTER TYPE stage ADD VALUE 'paid' BEFORE 'sent'",
                "ALTER TYPE stage RENAME TO phase",
                "ALTER TYPE phase SET SCHEMA preferred")) {
            local.execute(ddl);
        }
        assertThat(local.query("SELECT price, helpers.compute_gross(id) FROM items"))
                .containsExactly("0.7|0.7");
        assertThat(local.query("TABLE tasks")).containsExactly("sent|true|false");
        local.execute("DROP SCHEMA public, helpers, preferred CASCADE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"step = enum_last(step)", "cardinality(enum_range(step)) = 2", "is_last(step)"})
    void virtualColumnFollowsTheLabelsOfItsEnum(String expressionSql) {
        local.execute("""
                CREATE TYPE stage AS ENUM ('new', 'sent');
                CREATE FUNCTION is_last(stage) RETURNS boolean IMMUTABLE RETURN $1 = enum_last($1);
                CREATE TABLE tasks (step stage, finished boolean GENERATED ALWAYS AS (%s) VIRTUAL) PARTITION BY LIST (step);
                CREATE TABLE all_tasks PARTITION OF tasks DEFAULT; INSERT INTO tasks VALUES ('sent')""".formatted(expressionSql));
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TYPE stage ADD VALUE 'done'");
        assertThat(local.query("TABLE all_tasks")).containsExactly("sent|false");
        local.expectError("CREATE TABLE copies CLONE tasks FOR VERSION AS OF " + version, "0A000");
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT prices.net, (SELECT max(net) FROM sibling.prices WHERE sibling.prices.net > public.prices.net) FROM prices",
                "SELECT prices.net * 2, (SELECT max(net) FROM sibling.prices WHERE prices.net > public.prices.net) FROM public.prices",
                "SELECT (SELECT max(net) FROM costs AS prices WHERE prices.net > public.prices.net), prices.* FROM prices",
                "WITH prices AS (TABLE costs) SELECT (SELECT max(net) FROM prices WHERE net > public.prices.net) FROM public.prices",
                "SELECT to_jsonb(prices), (SELECT to_jsonb(prices.*) FROM sibling.prices WHERE net > public.prices.net) AS other FROM prices",
                "SELECT public.prices.net + sibling.prices.net FROM prices, sibling.prices UNION ALL TABLE prices",
                "SELECT prices.net, (SELECT max(net) FROM sibling.prices WHERE net > public.prices.net) FROM prices GROUP BY prices.net ORDER BY prices.net",
                "SELECT public.prices.net, 'moved.prices.' AS note FROM prices",
                "WITH RECURSIVE steps (step) AS (VALUES (1) UNION SELECT 2 FROM steps) SELECT rank() OVER (ORDER BY public.prices.net), step FROM public.prices, steps WHERE random() < 2 AND 'a'::bytea <> ''"
            })
    void viewTextKeepsItsReferencesAfterDdl(String querySql) {
        local.execute("""
                CREATE SCHEMA moved; CREATE SCHEMA sibling; CREATE TABLE costs AS SELECT 7 AS net;
                CREATE TABLE prices AS SELECT 3 AS net; CREATE TABLE sibling.prices AS SELECT 5 AS net;
                CREATE VIEW original AS\s""" + querySql);
        for (String ddl : List.of(
                "ALTER TABLE prices SET SCHEMA moved",
                "ALTER TABLE sibling.prices RENAME net TO gross",
                "ALTER TABLE moved.prices RENAME TO fees")) {
            local.execute(ddl);
            assertThat(local.query(local.queryValue("SELECT pg_get_viewdef('original')")))
                    .as(ddl)
                    .containsExactlyInAnyOrderElementsOf(local.query("TABLE original"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "EXISTS (SELECT FROM costs WHERE costs.net > public.prices.net)",
                "EXISTS (SELECT FROM public.costs AS prices WHERE prices.net > public.prices.net)",
                "EXISTS (SELECT FROM sibling.prices WHERE sibling.prices.net > public.prices.net)",
                "EXISTS (SELECT FROM sibling.prices, costs WHERE prices.net > public.prices.net)",
                "EXISTS (SELECT FROM prices AS other WHERE other.net > public.prices.net)",
                "EXISTS (SELECT FROM (SELECT 5 AS net) AS prices WHERE prices.net > public.prices.net)"
            })
    void policyTextKeepsItsReferencesAfterDdl(String conditionSql) {
        local.execute("""
                CREATE SCHEMA moved; CREATE SCHEMA sibling; CREATE TABLE costs AS SELECT 7 AS net;
                CREATE TABLE prices (net int); INSERT INTO prices VALUES (3), (9); CREATE TABLE sibling.prices AS SELECT 5 AS net;
                CREATE POLICY cheap ON prices USING (%s); SET search_path = ''""".formatted(conditionSql));
        for (String ddl : List.of(
                "ALTER TABLE public.prices ADD note text",
                "ALTER TABLE public.prices SET SCHEMA moved",
                "ALTER TABLE sibling.prices RENAME TO rates",
                "ALTER TABLE moved.prices RENAME TO fees")) {
            local.execute(ddl);
            assertThat(
                            local.query(
                                    local.queryValue(
                                            "SELECT format('SELECT net FROM %I.%I WHERE %s', schemaname, tablename, qual) FROM pg_policies")))
                    .as(ddl)
                    .containsExactly("3");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE items ADD result int GENERATED ALWAYS AS (reduce(id)) VIRTUAL",
                "ALTER TABLE items ADD result int GENERATED ALWAYS AS (call_reduce(id)) VIRTUAL",
                "ALTER TABLE items ADD result int GENERATED ALWAYS AS (return_reduce(id)) VIRTUAL",
                "ALTER TABLE items ALTER shifted SET EXPRESSION AS (call_reduce(id))",
                "CREATE OR REPLACE FUNCTION shift(a int) RETURNS int IMMUTABLE RETURN reduce(a) + 1",
                "CREATE OR REPLACE FUNCTION shift(a int) RETURNS int IMMUTABLE RETURN reduce(a)",
                "RESTORE TABLE items TO VERSION AS OF %s",
                "DROP TABLE items; CREATE TABLE items CLONE archive FOR VERSION AS OF %s",
                "DROP TABLE items; CREATE TABLE items (id int, result int GENERATED ALWAYS AS (call_reduce(id))); INSERT INTO items VALUES (17)"
            })
    void newVirtualColumnConflictsWithAReplacement(String ddl) {
        local.execute(REPLACE_SQL + "a % 10");
        local.execute("""
                CREATE FUNCTION call_reduce(a int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT REDUCE(a)';
                CREATE FUNCTION return_reduce(a int) RETURNS int IMMUTABLE RETURN call_reduce(a)""");
        for (TestSession open : List.of(local, remote)) {
            for (boolean replacesFirst : List.of(true, false)) {
                local.execute("DROP TABLE IF EXISTS items, archive;" + REPLACE_SQL + "a % 10");
                local.execute("""
                        CREATE OR REPLACE FUNCTION shift(a int) RETURNS int IMMUTABLE RETURN a % 10;
                        CREATE TABLE items (id int, shifted int GENERATED ALWAYS AS (shift(id)), past int GENERATED ALWAYS AS (call_reduce(id)));
                        INSERT INTO items VALUES (17); CREATE TABLE archive CLONE items""");
                String callerSql = ddl.formatted(local.queryValue("SELECT current_version FROM wharf_history"));
                local.execute("ALTER TABLE items DROP past; ALTER TABLE archive DROP past, DROP shifted");
                String replacementSql = REPLACE_SQL + "a % 5";
                open.execute("BEGIN;" + (replacesFirst ? replacementSql : callerSql));
                (open == local ? remote : local).execute(replacesFirst ? callerSql : replacementSql);
                open.expectError("COMMIT", "40001");
            }
        }
    }

    @Test
    void replacementDoesNotConflictWithOtherDdlOrStoredColumns() {
        createVirtualColumn();
        local.execute("CREATE FUNCTION negate(a int) RETURNS int IMMUTABLE RETURN -a");
        remote.execute("BEGIN;" + REPLACE_SQL + "a % 5");
        local.execute("""
                CREATE TABLE others (id int, negated int GENERATED ALWAYS AS (negate(id)), kept int GENERATED ALWAYS AS (reduce(id)) STORED);
                CREATE VIEW reduced AS SELECT reduce(1); CREATE OR REPLACE FUNCTION negate(a int) RETURNS int IMMUTABLE RETURN -a - 1""");
        remote.execute("COMMIT");
        assertThat(local.query("TABLE items")).containsExactly("17|2|2|7");
    }

    @Test
    void concurrentDdlOutsideBlocksKeepsVirtualValuesCurrent() throws Exception {
        local.execute(REPLACE_SQL + "a");
        local.execute("CREATE TABLE items AS SELECT 17 AS id");
        for (int divisor = 2; divisor < 12; divisor++) {
            List<String> statements = List.of(
                    REPLACE_SQL + "a + " + divisor,
                    "ALTER TABLE items ADD result int GENERATED ALWAYS AS (reduce(id))");
            runConcurrently(2, index -> List.of(local, remote).get(index).execute(statements.get(index)));
            assertThat(local.queryValue("SELECT result - reduce(id) FROM items"))
                    .isEqualTo("0");
            local.execute("ALTER TABLE items DROP result");
        }
    }

    @Test
    void pastVirtualValuesOfAReplacedParameterDefaultAreNotRestored() {
        String functionSql =
                "CREATE OR REPLACE FUNCTION shift(a int, b int DEFAULT %d) RETURNS int IMMUTABLE RETURN a + b";
        local.execute(functionSql.formatted(1));
        local.execute(
                "CREATE TABLE items (id int, shifted int GENERATED ALWAYS AS (shift(id))); INSERT INTO items VALUES (1)");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(functionSql.formatted(2));
        local.expectError("RESTORE TABLE items TO VERSION AS OF " + version, "0A000");
    }

    @Test
    void pastVirtualValuesAreRestoredAfterAddValueAndChangesOfOtherFunctions() {
        local.execute(REPLACE_SQL + "a % 10");
        local.execute("""
                CREATE TYPE priority AS ENUM ('low', 'high'); CREATE FUNCTION get_one() RETURNS int RETURN 1;
                CREATE FUNCTION is_urgent(priority) RETURNS boolean IMMUTABLE RETURN $1 > 'low';
                CREATE TABLE tickets (id int, severity priority, urgent boolean GENERATED ALWAYS AS (is_urgent(severity)) VIRTUAL,
                    kept int GENERATED ALWAYS AS (reduce(id)) STORED);
                INSERT INTO tickets VALUES (17, 'high')""");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TYPE priority ADD VALUE 'critical'");
        local.execute(
                "DELETE FROM tickets; DROP FUNCTION get_one; CREATE FUNCTION is_urgent(int) RETURNS boolean RETURN true");
        local.execute(REPLACE_SQL + "a % 5");
        local.execute("RESTORE TABLE tickets TO VERSION AS OF " + version);
        local.execute("CREATE TABLE copies CLONE tickets FOR VERSION AS OF " + version);
        assertThat(local.query("TABLE tickets UNION ALL TABLE copies"))
                .containsExactly("17|high|true|7", "17|high|true|7");
    }

    @Test
    void returnBodyKeepsItsQualifiedColumnsAfterSetSchema() {
        local.execute("""
                CREATE SCHEMA moved; CREATE SCHEMA sibling; CREATE TABLE prices AS SELECT 3 AS net; CREATE TABLE sibling.prices AS SELECT 5 AS net;
                CREATE FUNCTION get_margin() RETURNS int RETURN (SELECT sibling.prices.net - public.prices.net FROM prices, sibling.prices);
                ALTER TABLE prices SET SCHEMA moved; ALTER TABLE sibling.prices SET SCHEMA public""");
        assertThat(local.queryValue("SELECT get_margin()")).isEqualTo("2");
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
    void regclassLiteralsOfDefaultsAndChecksFollowTheirTable() {
        local.execute("CREATE ROLE fact_owner");
        local.execute("""
                CREATE TABLE facts (id int); CREATE SCHEMA other AUTHORIZATION fact_owner; ALTER TABLE facts OWNER TO fact_owner;
                GRANT CREATE ON SCHEMA public TO fact_owner;
                ALTER TABLE facts ALTER id SET DEFAULT 'facts'::regclass::int;
                CREATE DOMAIN fact_oid AS bigint DEFAULT 'facts'::regclass::bigint CHECK (VALUE = 'facts'::regclass::bigint);
                CREATE TABLE changes (id serial, table_oid bigint DEFAULT CAST('facts' AS regclass)::bigint CHECK (table_oid = 'facts'::regclass::bigint),
                    domain_oid fact_oid, note text DEFAULT 'public.facts') PARTITION BY LIST (id);
                CREATE TABLE all_changes PARTITION OF changes DEFAULT;
                SET ROLE fact_owner; ALTER TABLE facts RENAME TO "it's"; ALTER TABLE "it's" SET SCHEMA other; RESET ROLE;
                CREATE TABLE facts (id int); INSERT INTO all_changes DEFAULT VALUES; INSERT INTO other."it's" DEFAULT VALUES""");
        assertThat(local.query("""
                        SELECT table_oid::oid::regclass::text, domain_oid = table_oid, fact.id = table_oid, note FROM changes, other."it's" AS fact""")).containsExactly("other.\"it's\"|true|true|public.facts");
    }

    @Test
    void regclassLiteralNamesTheCreatedTable() {
        local.execute("""
                CREATE TABLE facts (own_oid bigint DEFAULT 'public.facts'::regclass::bigint CHECK (own_oid = 'facts'::regclass::bigint));
                ALTER TABLE facts RENAME TO events; INSERT INTO events DEFAULT VALUES""");
        assertThat(local.queryValue("SELECT own_oid::oid::regclass::text FROM events"))
                .isEqualTo("events");
        local.expectError(
                "CREATE TABLE facts (own_oid bigint DEFAULT 'information_schema.facts'::regclass::bigint)", "42P01");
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

    @Test
    void partitionCannotHaveItsOwnSequenceDefault() {
        local.execute("""
                CREATE SEQUENCE ids;
                CREATE TABLE readings (id int, n serial, shared bigint DEFAULT nextval('ids')) PARTITION BY LIST (n);
                CREATE TABLE first_readings PARTITION OF readings FOR VALUES IN (1);
                CREATE TABLE detached (id int DEFAULT nextval('ids'), n int NOT NULL, shared bigint)""");
        local.expectError("ALTER TABLE first_readings ALTER id SET DEFAULT nextval('ids')", "0A000");
        local.expectError("ALTER TABLE first_readings ALTER n SET DEFAULT nextval('ids')", "0A000");
        local.expectError("ALTER TABLE readings ATTACH PARTITION detached DEFAULT", "0A000");
        local.execute("ALTER TABLE first_readings ALTER n SET DEFAULT nextval('readings_n_seq')");
        local.execute("ALTER TABLE first_readings ALTER shared SET DEFAULT nextval('ids')");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (label::level >= 'high')::text | ALTER TYPE level RENAME VALUE 'low' TO 'lowest' | 22P02
            'sensors'::regclass::oid::text | ALTER TABLE sensors RENAME TO old_sensors | 2BP01
            'sensors'::regclass::oid::text | DROP TABLE sensors | 2BP01
            """)
    void ddlCannotRemoveALabelOrTableOfAVirtualColumn(String bodySql, String ddl, String expectedState) {
        local.execute("""
                CREATE TYPE level AS ENUM ('low', 'high', 'top'); CREATE TABLE sensors (id int);
                CREATE FUNCTION describe_label(label text) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT %s$$;
                CREATE TABLE readings (label text, description text GENERATED ALWAYS AS (describe_label(label)) VIRTUAL);
                INSERT INTO readings VALUES ('low')""".formatted(bodySql));
        local.expectError(ddl, expectedState);
        local.execute("ALTER TYPE level RENAME VALUE 'top' TO 'highest'; ALTER TABLE sensors ADD note text");
        assertThat(local.queryValue("SELECT count(*) FROM readings WHERE description = describe_label(label)"))
                .isEqualTo("1");
    }
}
