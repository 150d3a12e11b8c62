package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ViewStates;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a refresh is incremental, and how it combines with other features. {@link ViewRefreshModelTest} covers the forms of queries. */
@Tag("slow")
class ViewRefreshTest extends EngineTestBase {
    private static final String DAILY =
            "SELECT at::date AS day, count(*), sum(amount), avg(amount), max(id) FROM sales GROUP BY 1";

    @BeforeEach
    void createSales() {
        local.execute("""
                CREATE TABLE sales (id int PRIMARY KEY, at timestamptz, amount numeric(10, 2), note text);
                INSERT INTO sales SELECT n, '2026-01-01Z'::timestamptz + n * interval '1 hour', n % 7, n FROM generate_series(1, 100) n""");
    }

    private void createView(String query) {
        local.execute("DROP MATERIALIZED VIEW IF EXISTS v");
        local.execute("CREATE MATERIALIZED VIEW v AS " + query);
    }

    /** Returns "incremental", or the reason for a full refresh. */
    private String refreshView(String query) {
        local.execute("REFRESH MATERIALIZED VIEW CONCURRENTLY v");
        assertThat(local.query("TABLE v")).containsExactlyInAnyOrderElementsOf(local.query(query));
        return local.queryValue(
                "SELECT coalesce(full_reason, refresh_mode) FROM wharf_materialized_views WHERE view_name = 'v'");
    }

    private DatabaseState readState() {
        try (var pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState();
        }
    }

    private long countStateTables() {
        return readState().getCatalog().getRelations().stream()
                .filter(ViewStates::isStateTable)
                .count();
    }

    @Test
    void namesTheReasonForAFullRefresh() {
        for (List<String> example : List.of(
                List.of("SELECT id FROM sales WHERE at < now()", "calls now"),
                List.of("SELECT id FROM sales WHERE at < current_timestamp(3)", "calls current_timestamp"),
                List.of("SELECT id FROM sales WHERE random() < 2", "calls random"),
                List.of("SELECT id, rank() OVER (ORDER BY amount) FROM sales", "window"),
                List.of("SELECT id FROM sales ORDER BY id LIMIT 3", "LIMIT"),
                List.of("SELECT count(DISTINCT amount) FROM sales", "over all rows"),
                List.of("SELECT id FROM sales WHERE amount > (SELECT avg(amount) FROM sales)", "no equality"),
                List.of("SELECT count(*) FROM pg_namespace", "system table"))) {
            createView(example.getFirst());
            local.execute("DELETE FROM sales WHERE id = (SELECT min(id) FROM sales)");
            assertThat(refreshView(example.getFirst())).contains(example.getLast());
        }
        createView(DAILY);
        local.execute("INSERT INTO sales SELECT n, '2026-02-01', 1 FROM generate_series(1000, 102000) n");
        assertThat(refreshView(DAILY)).contains("cheaper");
        local.execute("BEGIN; DELETE FROM sales WHERE id = 50; REFRESH MATERIALIZED VIEW v; COMMIT");
        assertThat(local.query("TABLE v")).containsExactlyInAnyOrderElementsOf(local.query(DAILY));
        assertThat(local.queryValue("SELECT full_reason FROM wharf_materialized_views"))
                .contains("the transaction has changed");
        assertThat(refreshView(DAILY)).contains("no position");
        local.execute("SET timezone = 'Asia/Tokyo'");
        assertThat(refreshView(DAILY)).contains("time zone");
        local.execute("REFRESH MATERIALIZED VIEW v WITH NO DATA");
        assertThat(countStateTables()).isZero();
        assertThat(refreshView(DAILY)).contains("no data");
        local.execute("UPDATE sales SET amount = 9 WHERE id = 60");
        assertThat(refreshView(DAILY)).isEqualTo("incremental");
        assertThat(local.queryValue("SELECT changed_rows FROM wharf_materialized_views"))
                .isEqualTo("2");
    }

    @Test
    void staysIncrementalThroughUnrelatedDefinitions() {
        createView(DAILY);
        local.execute(
                "CREATE UNIQUE INDEX ON v (day); ALTER TABLE sales ADD extra int DEFAULT 1; CREATE INDEX ON sales (at)");
        local.execute("ALTER TABLE sales DROP note; ALTER TABLE sales RENAME TO old; ALTER TABLE old RENAME TO sales");
        local.execute("UPDATE sales SET amount = amount + 1 WHERE id % 9 = 0");
        local.execute("VACUUM FULL");
        assertThat(refreshView(DAILY)).isEqualTo("incremental");
        local.execute("CREATE TABLE copy CLONE v; ALTER TABLE sales ALTER extra TYPE text");
        assertThat(refreshView(DAILY)).isEqualTo("incremental");
        assertThat(local.query("TABLE copy")).containsExactlyInAnyOrderElementsOf(local.query(DAILY));
    }

    @Test
    void followsReplacedViewsFunctionsAndTypes() {
        local.execute("""
                CREATE TYPE size AS ENUM ('small', 'large'); ALTER TABLE sales ADD size size DEFAULT 'large';
                CREATE VIEW recent AS SELECT id, amount, size FROM sales WHERE id > 10;
                CREATE FUNCTION tax(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN $1 * 0.2""");
        String query = "SELECT size, sum(tax(amount)), min(size) FROM recent GROUP BY size";
        createView(query);
        local.execute("UPDATE sales SET size = 'small' WHERE id = 20");
        assertThat(refreshView(query)).isEqualTo("incremental");
        local.execute("CREATE OR REPLACE VIEW recent AS SELECT id, amount, size FROM sales WHERE id > 11");
        assertThat(refreshView(query)).contains("has changed");
        local.execute(
                "CREATE OR REPLACE FUNCTION tax(numeric) RETURNS numeric LANGUAGE sql IMMUTABLE RETURN $1 * 0.20");
        assertThat(refreshView(query)).contains("has changed");
        assertThat(refreshView(query)).isEqualTo("incremental");
        local.execute("DROP TYPE size CASCADE");
        assertThat(countStateTables()).isZero();
    }

    @Test
    void appliesThePoliciesOfItsOwner() {
        String role = databaseName + "_analyst";
        local.execute("CREATE ROLE %s LOGIN".formatted(role));
        local.execute("""
                GRANT SELECT ON sales, accounts TO %s; GRANT CREATE ON SCHEMA public TO %1$s; ALTER TABLE sales ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON sales USING (id IN (SELECT id FROM accounts) OR note = current_user)""".formatted(role));
        TestSession admin = local;
        admin.execute("SET ROLE " + role);
        String query = "SELECT id, 1 / (id - 3) AS ratio FROM sales";
        createView(query);
        admin.execute("RESET ROLE; INSERT INTO accounts VALUES (4, 0); UPDATE sales SET amount = 0; SET ROLE " + role);
        assertThat(refreshView(query)).isEqualTo("incremental");
        assertThat(admin.query("SELECT id FROM v")).hasSize(3);
        admin.execute("RESET ROLE; ALTER POLICY own ON sales USING (id > 90); SET ROLE " + role);
        assertThat(refreshView(query)).contains("policy");
        admin.execute("RESET ROLE; REVOKE SELECT ON sales FROM " + role);
        admin.expectError("REFRESH MATERIALIZED VIEW v", "42501");
    }

    @Test
    void raisesTheErrorsOfAFullRefresh() {
        String query = "SELECT id % 10 AS digit, 1 / sum(amount - 100) AS ratio FROM sales GROUP BY 1";
        createView(query);
        local.execute("UPDATE sales SET amount = 100 WHERE id % 10 = 3");
        local.expectError("REFRESH MATERIALIZED VIEW v", "22012");
        local.execute("UPDATE sales SET amount = 1 WHERE id = 3");
        assertThat(refreshView(query)).isEqualTo("incremental");

        createView("SELECT note FROM sales");
        local.execute("CREATE UNIQUE INDEX ON v (note); UPDATE sales SET note = 101 - id");
        assertThat(refreshView("SELECT note FROM sales")).isEqualTo("incremental");
        local.execute("UPDATE sales SET note = '5' WHERE id = 6");
        local.expectError("REFRESH MATERIALIZED VIEW v", "23505");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/Havana", "Pacific/Kiritimati"})
    void recomputesWholeTimeBuckets(String zone) {
        local.execute("SET timezone = '%s'".formatted(zone));
        local.execute(
                "INSERT INTO sales SELECT n, '2026-10-25Z'::timestamptz + (n - 1000) * interval '20 minutes' FROM generate_series(1000, 2000) n");
        int remainder = 0;
        for (String bucket : List.of(
                "at::date",
                "date_trunc('hour', at)",
                "date_trunc('DAY', at)",
                "date_trunc('month', at)::date",
                "date_trunc('week', at AT TIME ZONE 'Pacific/Pago_Pago')")) {
            String query = "SELECT %s AS bucket, count(DISTINCT id) FROM sales GROUP BY 1".formatted(bucket);
            createView(query);
            local.execute("DELETE FROM sales WHERE id % 390 = " + 7 * ++remainder);
            assertThat(refreshView(query)).isEqualTo("incremental");
            local.execute("UPDATE sales SET at = %s WHERE id = 150%d"
                    .formatted(remainder % 2 == 0 ? "NULL" : "'infinity'", remainder));
            assertThat(refreshView(query)).isEqualTo("incremental");
        }
    }

    @Test
    void refreshesInFullFromAStalePosition() {
        createView(DAILY);
        local.execute("DELETE FROM sales WHERE id < 9");
        var expiry = Changes.createBuilder();
        readState().getPositions().asMap().forEach((key, position) -> {
            if (key.holderId() != key.tableId()) {
                expiry.addPositionEdits(key.startEdit()
                        .setIsMaintenance(true)
                        .setExpected(position)
                        .setReplacement(position.toBuilder().setIsStale(true)));
            }
        });
        var _ = cluster.openDatabase(databaseName).commitMaintenance(Changes.finishCommit(expiry));
        assertThat(refreshView(DAILY)).contains("stale");
        local.execute("DELETE FROM sales WHERE id < 19");
        assertThat(refreshView(DAILY)).isEqualTo("incremental");
    }

    @Test
    void keepsItsPositionAfterACancellation() {
        String query =
                "SELECT id, count(*) FROM sales, generate_series(1, 1 + amount::int / 100 * 200000) m, generate_series(1, 1 + amount::int / 100 * 200000) n WHERE m * 7 % n = 0 GROUP BY id";
        createView(query);
        local.execute("UPDATE sales SET amount = 500 WHERE id = 1; SET statement_timeout = 200");
        local.expectError("REFRESH MATERIALIZED VIEW v", "57014");
        local.execute("RESET statement_timeout");
        local.execute("DELETE FROM sales WHERE id = 1");
        assertThat(refreshView(query)).isEqualTo("incremental");
    }

    @Test
    void hidesItsStateTables() {
        createView(DAILY);
        String stateName = readState().getCatalog().getRelations().stream()
                .filter(ViewStates::isStateTable)
                .findFirst()
                .orElseThrow()
                .name();
        assertThat(local.query(
                        "SELECT relname FROM pg_class WHERE relname = '%s' UNION ALL SELECT table_name FROM wharf_table_storage WHERE table_name = '%1$s'"
                                .formatted(stateName)))
                .isEmpty();
        assertThat(
                        local.query(
                                "SELECT table_name FROM information_schema.table_privileges WHERE table_schema = 'pg_view_state'"))
                .isEmpty();
        local.expectError("TABLE pg_view_state.\"%s\"".formatted(stateName), "3F000");
        local.execute("SET search_path = pg_view_state, public");
        for (String statement : List.of("TABLE", "DROP TABLE", "TRUNCATE", "DELETE FROM")) {
            local.expectError("%s \"%s\"".formatted(statement, stateName), "42P01");
        }
        local.execute("BEGIN; CREATE MATERIALIZED VIEW w AS " + DAILY + "; DROP TABLE sales CASCADE; COMMIT");
        assertThat(countStateTables()).isZero();
        assertThat(readState().getPositions().asMap()).isEmpty();
    }

    @Test
    void appliesEachChangeOnceUnderConcurrentRefreshes() throws Exception {
        createView(DAILY);
        runConcurrently(3, index -> {
            TestSession session = openSession(index % 2);
            for (int step = 0; step < 8; step++) {
                session.execute("INSERT INTO sales VALUES (%d, '2026-03-0%d', 1)"
                        .formatted(1000 * (index + 1) + step, 1 + step));
                session.execute("REFRESH MATERIALIZED VIEW v");
            }
        });
        assertThat(refreshView(DAILY)).isEqualTo("incremental");

        local.execute("BEGIN; SAVEPOINT s");
        remote.execute("DELETE FROM sales WHERE id < 30");
        local.execute("REFRESH MATERIALIZED VIEW v; ROLLBACK TO s; REFRESH MATERIALIZED VIEW v");
        remote.execute("DELETE FROM sales WHERE id < 40");
        local.execute("DELETE FROM sales WHERE id = 77; COMMIT");
        assertThat(refreshView(DAILY)).isEqualTo("incremental");
    }
}
