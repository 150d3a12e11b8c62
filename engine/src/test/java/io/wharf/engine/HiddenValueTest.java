package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Errors, old snapshots and the information schema show nothing that a role's grants hide. */
class HiddenValueTest extends AccessTestBase {
    @BeforeEach
    void createCards() {
        local.execute(expandNames("""
        CREATE TABLE cards (id int PRIMARY KEY, tenant text NOT NULL, number text);
        INSERT INTO cards VALUES (1, ':first', '4111'), (2, 'other', 'secret')"""));
    }

    @Test
    void errorOfACatchUpIsRedactedForTheRoleOfItsStatement() {
        local.execute(expandNames("GRANT SELECT (id, tenant), UPDATE (tenant) ON cards TO :first"));
        local.executeWithoutSync(expandNames("SET LOCAL ROLE :first"));
        var _ = local.executeWithheld("UPDATE cards SET tenant = nullif(tenant, 'closed') WHERE id + 0 = 2");
        remote.execute("UPDATE cards SET tenant = 'closed' WHERE id = 2");
        assertThat(TestSession.expectError(local::sync, "23502").getDetail()).isNull();
        assertThat(local.expectError("UPDATE cards SET tenant = NULL WHERE id = 2", "23502")
                        .getDetail())
                .contains("secret");
    }

    @Test
    void deferredViolationIsRedactedForTheRoleOfItsStatement() {
        local.execute(expandNames("""
        CREATE TABLE tickets (id int, account bigint DEFAULT 4711 REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
        GRANT INSERT (id) ON tickets TO :first"""));
        for (String endSql : List.of("COMMIT", "RESET ROLE; COMMIT", "RESET ROLE; SET CONSTRAINTS ALL IMMEDIATE")) {
            local.execute(expandNames("BEGIN; SET LOCAL ROLE :first; INSERT INTO tickets (id) VALUES (1)"));
            assertThat(local.expectError(endSql, "23503").getDetail())
                    .as(endSql)
                    .isNull();
            local.execute("ROLLBACK");
        }
    }

    @Test
    void newUniqueIndexShowsNoKeyThatAForcedPolicyHides() {
        first.execute("""
        CREATE SCHEMA own; CREATE TABLE own.codes AS SELECT 'secret' AS code FROM generate_series(1, 2);
        ALTER TABLE own.codes ENABLE ROW LEVEL SECURITY; ALTER TABLE own.codes FORCE ROW LEVEL SECURITY""");
        for (String sql : List.of(
                "CREATE UNIQUE INDEX ON own.codes (code)",
                "ALTER TABLE own.codes ADD PRIMARY KEY (code)",
                "ALTER TABLE own.codes RENAME TO renamed; ALTER TABLE own.renamed ADD UNIQUE (code)")) {
            assertThat(first.expectError(sql, "23505").getDetail()).as(sql).isNull();
            assertThat(local.expectError(sql, "23505").getDetail()).as(sql).contains("secret");
        }
    }

    @Test
    void oldSnapshotCannotUseTheReplacedFunctionOfAView() {
        local.execute("""
        CREATE FUNCTION mask_digits(number text) RETURNS text IMMUTABLE RETURN number;
        CREATE FUNCTION mask_number(number text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT mask_digits(number)';
        CREATE VIEW masked AS SELECT mask_number(number) FROM cards;""");
        local.execute(expandNames("GRANT SELECT ON masked TO :second"));
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        second.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        remote.execute(expandNames("""
        CREATE OR REPLACE FUNCTION mask_digits(number text) RETURNS text IMMUTABLE RETURN '****'; GRANT SELECT ON masked TO :first"""));
        first.expectError("TABLE masked", "40001");
        assertThat(second.query("TABLE masked")).contains("secret");
    }

    @Test
    void oldSnapshotCannotUseTheReplacedFunctionOfAPolicy() {
        local.execute("""
        CREATE FUNCTION is_visible(tenant text) RETURNS bool STABLE RETURN true; CREATE FUNCTION get_one() RETURNS int RETURN 1;
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON cards USING (is_visible(tenant)); GRANT ALL ON cards TO PUBLIC""");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        remote.execute("CREATE OR REPLACE FUNCTION get_one() RETURNS int RETURN 2");
        assertThat(first.query("SELECT get_one() FROM cards")).containsExactly("1", "1");
        remote.execute(
                "CREATE OR REPLACE FUNCTION is_visible(tenant text) RETURNS bool STABLE RETURN tenant = current_user");
        first.expectError("TABLE cards", "40001");
    }

    @Test
    void replacedFunctionOfAPolicyAppliesAtOnceOnItsOwnNode() {
        local.execute("""
        CREATE FUNCTION get_max_id() RETURNS int STABLE RETURN 2;
        ALTER TABLE cards ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON cards USING (id <= get_max_id()); GRANT ALL ON cards TO PUBLIC""");
        for (int round = 0; round < 5; round++) {
            first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
            // Without pushes, the node learns of its own commit only by reading the log.
            cluster.setPushesEnabled(false);
            try {
                remote.execute("CREATE OR REPLACE FUNCTION get_max_id() RETURNS int STABLE RETURN " + -round);
                first.expectError("TABLE cards", "40001");
            } finally {
                cluster.setPushesEnabled(true);
            }
            first.execute("ROLLBACK");
        }
    }

    @Test
    void importedSnapshotDoesNotCountALaterMembership() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("CREATE VIEW masked AS SELECT number FROM cards; GRANT SELECT ON masked TO :third"));
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        String snapshotId = first.queryValue("SELECT pg_export_snapshot()");
        remote.execute("CREATE OR REPLACE VIEW masked AS SELECT '****'::text AS number FROM cards");
        remote.execute(expandNames("GRANT :third TO :first"));
        TestSession importer = openSession(1, expandNames(":first"));
        importer.execute(
                "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT '%s'".formatted(snapshotId));
        assertThat(importer.query("SELECT 1")).containsExactly("1");
        importer.expectError("TABLE masked", "40001");
    }

    @Test
    void informationSchemaListsOnlyGrantedColumns() {
        local.execute(expandNames("""
        GRANT SELECT (tenant), UPDATE (number) ON cards TO :first; GRANT DELETE ON cards TO :second; GRANT INSERT ON accounts TO :second"""));
        String sql = "SELECT column_name FROM information_schema.%s WHERE table_schema = 'public' ORDER BY 1";
        assertThat(first.query(sql.formatted("columns"))).containsExactly("number", "tenant");
        assertThat(first.query(sql.formatted("key_column_usage"))).isEmpty();
        assertThat(second.query(sql.formatted("columns"))).containsExactly("balance", "id");
        assertThat(second.query(sql.formatted("key_column_usage"))).containsExactly("id");
    }
}
