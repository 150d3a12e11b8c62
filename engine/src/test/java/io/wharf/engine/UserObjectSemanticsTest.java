package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Domains, enums, generated columns and SQL functions in statements that must not store or return other values than in PostgreSQL. */
class UserObjectSemanticsTest extends EngineTestBase {
    @Test
    void parameterCastToDomainIsNotTruncated() {
        local.execute(
                "CREATE DOMAIN code AS varchar(4); CREATE DOMAIN flag AS char(2); CREATE TABLE parcels (code code)");
        var insert = local.prepare("INSERT INTO parcels VALUES ($1::code)");
        TestSession.expectError(() -> local.execute(insert, "ABCDEFG"), "22001");
        local.execute("ALTER TABLE parcels ADD note text");
        TestSession.expectError(() -> local.execute(insert, "ABCDEFG"), "22001");
        TestSession.expectError(() -> local.execute(local.prepare("SELECT $1::flag"), "ABC"), "22001");
        local.execute(insert, "ABCD  ");
        local.execute(local.prepare("INSERT INTO parcels VALUES ($1::text::code)"), "BCDEFG");
        local.execute("INSERT INTO parcels VALUES ('CDEFGH'::code)");
        assertThat(local.query("SELECT code FROM parcels ORDER BY 1")).containsExactly("ABCD", "BCDE", "CDEF");
    }

    @Test
    void valueOfAPastVersionIsTestedAgainstItsDomain() {
        local.execute(
                "CREATE DOMAIN code AS text; CREATE TABLE parcels (code code); INSERT INTO parcels VALUES (NULL), ('')");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("DROP TABLE parcels; ALTER DOMAIN code SET NOT NULL; ALTER DOMAIN code ADD CHECK (VALUE <> '');"
                + "CREATE TABLE parcels (code code)");
        String sql = "INSERT INTO parcels SELECT code FROM parcels FOR VERSION AS OF " + version;
        local.expectError(sql + " WHERE code IS NULL", "23502");
        local.expectError(sql + " WHERE code = ''", "23514");
        String creationSql = "CREATE TABLE copied AS SELECT code FROM parcels FOR VERSION AS OF " + version;
        local.expectError(creationSql + " WHERE code = ''", "23514");
        local.expectError(creationSql + " WHERE code IS NULL", "23502");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SET NOT NULL", "ADD CHECK (VALUE IS NOT NULL)"})
    void pastNullIsTestedOnlyIfItsDomainHasANewConstraint(String alteration) {
        local.execute("""
                CREATE DOMAIN code AS text; CREATE DOMAIN zone_id AS int NOT NULL;
                CREATE TABLE parcels (code code, zone_id zone_id); INSERT INTO parcels VALUES (NULL, 1)""");
        String source = "parcels FOR VERSION AS OF " + local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("DROP TABLE parcels");
        local.execute("ALTER DOMAIN code " + alteration);
        local.expectError(
                "CREATE TABLE copied AS SELECT code FROM " + source, alteration.startsWith("SET") ? "23502" : "23514");
        local.execute("CREATE TABLE copied AS SELECT code::text, lag(zone_id) OVER () AS zone_id FROM " + source);
        assertThat(local.queryValue("SELECT count(*) FROM copied WHERE zone_id IS NULL"))
                .isEqualTo("1");
    }

    @Test
    void housekeepingDoesNotReadItsTarget() {
        local.execute("CREATE ROLE parcel_owner");
        local.execute("""
                CREATE MATERIALIZED VIEW totals AS SELECT 1 AS total WITH NO DATA; CREATE TABLE parcels (id int);
                ALTER TABLE parcels ENABLE ROW LEVEL SECURITY; ALTER TABLE parcels FORCE ROW LEVEL SECURITY;
                ALTER TABLE parcels OWNER TO parcel_owner""");
        local.execute("SET row_security = off");
        for (String command : List.of("ANALYZE", "VACUUM", "VACUUM FULL")) {
            local.execute("RESET ROLE");
            local.execute(command + " totals");
            local.execute("SET ROLE parcel_owner");
            local.execute(command + " parcels");
            local.expectError(command + " missing", "42P01");
        }
        local.expectError("ANALYZE parcels (missing)", "42703");
        local.expectError("TABLE parcels", "42501");
    }

    @Test
    void cascadeFromAFunctionInADomainConstraintDropsNoColumn() {
        local.execute("""
        CREATE FUNCTION is_short(value text) RETURNS bool IMMUTABLE RETURN length(value) < 5;
        CREATE DOMAIN code AS text CHECK (is_short(VALUE)); CREATE TABLE parcels AS SELECT 1 AS id, 'A'::code""");
        local.expectError("DROP FUNCTION is_short CASCADE", "0A000");
        assertThat(local.query("SELECT * FROM parcels")).containsExactly("1|A");
    }

    @Test
    void generatedColumnCannotDependOnTimeZone() {
        String sql = "CREATE TABLE scans (at timestamptz, is_current bool GENERATED ALWAYS AS (at >= %s) STORED)";
        local.expectError(sql.formatted("date '2024-01-01'"), "42P17");
        local.expectError(sql.formatted("timestamp '2024-01-01'"), "42P17");
        local.execute(sql.formatted("'2024-01-01'"));
        local.expectError("ALTER TABLE scans ALTER is_current SET EXPRESSION AS (at >= date '2024-01-01')", "42P17");
        local.execute("ALTER TABLE scans ALTER is_current SET EXPRESSION AS (at >= timestamptz '2024-01-01')");
    }

    @Test
    void generatedColumnRejectsFunctionThatCouldChangeStoredValue() {
        local.execute("""
        CREATE FUNCTION draw_number() RETURNS float8 IMMUTABLE RETURN random();
        CREATE FUNCTION get_day(moment timestamptz) RETURNS date IMMUTABLE RETURN moment::date""");
        local.expectError("CREATE TABLE draws (number float8 GENERATED ALWAYS AS (draw_number()) STORED)", "42P17");
        local.expectError(
                "CREATE TABLE scans (at timestamptz, day date GENERATED ALWAYS AS (get_day(at)) VIRTUAL)", "42P17");
    }

    @Test
    void definitionOfRenamedFunctionHasNewQualifier() {
        local.execute("CREATE FUNCTION copy_value(amount int) RETURNS int RETURN copy_value.amount");
        local.execute("ALTER FUNCTION copy_value RENAME TO copy_amount");
        assertThat(local.queryValue("SELECT pg_get_function_sqlbody(oid) FROM pg_proc WHERE proname = 'copy_amount'"))
                .isEqualTo("RETURN copy_amount.amount");
    }

    @Test
    void exactOverloadPrecedesVariadicBuiltIn() {
        local.execute("CREATE FUNCTION concat(first text, second text) RETURNS text RETURN concat(first, '/', second)");
        assertThat(local.queryValue("SELECT concat('a'::text, 'b'::text)")).isEqualTo("a/b");
        assertThat(local.queryValue("SELECT pg_catalog.concat('a'::text, 'b'::text)"))
                .isEqualTo("ab");
        assertThat(local.queryValue("SELECT concat('a'::text, 1)")).isEqualTo("a1");
    }

    @Test
    void viewKeepsVariadicBuiltInAfterOverloadIsCreated() {
        local.execute("CREATE VIEW labels AS SELECT concat('a'::text, 'b'::text) AS label");
        local.execute("CREATE FUNCTION get_label() RETURNS text RETURN concat('a'::text, 'b'::text)");
        local.execute("CREATE FUNCTION concat(first text, second text) RETURNS text RETURN 'overload'");
        assertThat(local.queryValue("SELECT label || get_label() FROM labels")).isEqualTo("abab");
    }

    @Test
    void distinctJsonAggregateHasEnumOrder() {
        local.execute("""
                CREATE TYPE status AS ENUM ('quoted', 'booked'); CREATE TABLE parcels (status status);
                INSERT INTO parcels VALUES ('booked'), (NULL), ('quoted'), ('booked')""");
        for (String name : new String[] {"json_agg", "jsonb_agg"}) {
            assertThat(local.queryValue("SELECT %s(DISTINCT status)::text FROM parcels".formatted(name)))
                    .isEqualTo("[\"quoted\", \"booked\", null]");
            assertThat(local.queryValue("SELECT (%s(DISTINCT status) FILTER (WHERE false) IS NULL)::text FROM parcels"
                            .formatted(name)))
                    .isEqualTo("true");
        }
    }

    @Test
    void partitionWithAnotherColumnOrderIsUnsupported() {
        local.execute("""
                CREATE TABLE stops (id int, region text) PARTITION BY LIST (region);
                CREATE TABLE reordered (region text, id int); CREATE TABLE retyped (id bigint, region text)""");
        local.expectError("ALTER TABLE stops ATTACH PARTITION reordered FOR VALUES IN ('east')", "0A000");
        local.expectError("ALTER TABLE stops ATTACH PARTITION retyped FOR VALUES IN ('east')", "42804");
    }

    @Test
    void volatileFunctionCannotReadTableOfEarlierWriteInWith() {
        String functionSql =
                "CREATE OR REPLACE FUNCTION count_rows() RETURNS bigint LANGUAGE sql %s AS 'SELECT count(*) FROM regions'";
        String sql = "WITH added AS (INSERT INTO regions VALUES (4) RETURNING zip) SELECT count_rows() FROM added";
        local.execute("CREATE TABLE regions (zip int); CREATE TABLE counts (row_count bigint)");
        local.execute(functionSql.formatted("VOLATILE"));
        local.expectError(sql, "0A000");
        local.expectError(sql.replace("SELECT", "INSERT INTO counts SELECT"), "0A000");
        local.execute("WITH added AS (INSERT INTO counts VALUES (1) RETURNING 1) SELECT count_rows() FROM added");
        local.execute(functionSql.formatted("STABLE"));
        assertThat(local.queryValue(sql)).isEqualTo("0");
    }
}
