package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SearchPathAccessTest extends AccessTestBase {
    @BeforeEach
    void createShadowedTable() {
        local.execute("""
                CREATE SCHEMA private; CREATE TABLE private.rates AS SELECT 'private' AS source, 1 AS margin;
                CREATE TABLE public.rates AS SELECT 'public' AS source;
                GRANT SELECT ON private.rates, public.rates TO PUBLIC; GRANT CREATE ON SCHEMA public TO PUBLIC""");
    }

    @Test
    void skipsSchemasWithoutUsage() {
        first.execute("SET search_path = private, public");
        first.execute("CREATE TABLE created (id int)");

        assertThat(first.query("TABLE rates")).containsExactly("public");
        assertThat(first.queryValue("SELECT current_schemas(false)::text")).isEqualTo("{public}");
        assertThat(
                        first.query(
                                "SELECT relnamespace::regnamespace::text FROM pg_class WHERE relname IN ('rates', 'created') AND pg_table_is_visible(oid)"))
                .containsExactly("public", "public");

        first.execute("SET search_path = private");
        first.expectError("TABLE rates", "42P01");
        first.expectError("CREATE TABLE other (id int)", "3F000");
    }

    @Test
    void searchPathOfAFunctionGrantsNoUsage() {
        first.execute(
                "CREATE FUNCTION read_source() RETURNS text LANGUAGE sql SET search_path = private, pg_temp AS 'SELECT source FROM rates'");
        first.expectError("SELECT read_source()", "42501");
        assertThat(local.queryValue("SELECT read_source()")).isEqualTo("private");
    }

    @Test
    void membershipFromAnotherNodeAppliesAtOnce() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("GRANT USAGE ON SCHEMA private TO :third"));
        first.execute("SET search_path = private, public");
        second.execute("SET search_path = private");
        assertThat(first.query("SELECT source FROM rates")).containsExactly("public");
        var statement = first.prepare("SELECT source FROM rates");

        local.execute(expandNames("GRANT :third TO :first"));
        assertThat(first.execute(statement).rows()).containsExactly("private");

        local.execute(expandNames("GRANT :third TO :second"));
        assertThat(second.query("SELECT source FROM rates")).containsExactly("private");
    }

    @Test
    void regclassLiteralNeedsSchemaUsage() {
        first.expectError("SELECT 'private.rates'::regclass", "42501");
        first.expectError("SELECT pg_table_size('private.rates')", "42501");
        first.execute("CREATE TEMPORARY TABLE notes (id int)");
        first.execute("SELECT 'pg_temp.notes'::regclass, 'public.rates'::regclass, 'pg_catalog.pg_class'::regclass,"
                + " 'information_schema.tables'::regclass");
        assertThat(first.query(
                        "SELECT oid::regclass::text FROM pg_class WHERE relname = 'rates' AND pg_table_size(oid) >= 0"))
                .containsExactlyInAnyOrder("private.rates", "rates");
        local.execute(
                "CREATE VIEW sizes AS SELECT pg_table_size('private.rates') >= 0; GRANT SELECT ON sizes TO PUBLIC");
        assertThat(first.queryValue("TABLE sizes")).isEqualTo("true");

        local.execute("GRANT USAGE ON SCHEMA private TO PUBLIC");
        assertThat(first.queryValue("SELECT pg_table_size('private.rates') >= 0"))
                .isEqualTo("true");
    }
}
