package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.state.ProjectionAccess;
import io.wharf.table.state.DatabaseState;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Compares deletes of old rows with queries of the same condition, and asserts which of them run no query and write no entries. */
@Tag("slow")
class RangeDeleteTest extends EngineTestBase {
    private static final int ROW_COUNT = 9000;

    /** The prepared queries that read the addresses of rows. */
    private final AtomicInteger deleteQueryCount = new AtomicInteger();

    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    /** The rows are 5 minutes apart, from March 1 to April 1. Each file also has late, early and deleted rows, and times that are NULL. */
    @BeforeEach
    void createEvents() {
        cluster.beforePrepare =
                plan -> deleteQueryCount.addAndGet(Plans.containsNode(plan, KeyPath::isTargetScan) ? 1 : 0);
        local.execute("""
                CREATE TABLE events (id bigint PRIMARY KEY, at timestamptz, local_at timestamp, day date, account bigint, amount int);
                INSERT INTO events
                SELECT n, at, at AT TIME ZONE 'UTC', at AT TIME ZONE 'UTC', 1 + n %% 2, n * 7919 %% 1000
                FROM generate_series(1, %1$d) n, LATERAL (SELECT CASE WHEN n = 77 THEN '-infinity' WHEN n = 78 THEN 'infinity'
                    WHEN n %% 211 > 0 THEN timestamptz '2027-03-01 00:00+00' + CASE WHEN n %% 97 = 0 THEN n * 31 %% %1$d ELSE n END * interval '5 min' END) t(at);
                DELETE FROM events WHERE id %% 13 = 0""".formatted(ROW_COUNT));
        local.execute("CREATE INDEX by_account ON events USING projection (account, at) INCLUDE (id, amount)");
        local.execute(
                "CREATE INDEX by_time ON events USING projection (at) WITH (measures = 'sum(amount)') WHERE amount > 100");
        local.execute("UPDATE events SET amount = amount + 1 WHERE id IN (5, 500, 3000, 8000)");
    }

    @AfterEach
    void removeHook() {
        cluster.beforeRemoteOwnerRequest = () -> {};
    }

    @Test
    void deletesTheRowsOfEachSpellingWithoutAQuery() {
        local.execute("SET TIME ZONE 'Europe/Berlin'");
        assertDelete("at < '2027-03-20'", false, true);
        assertDelete("at >= '2027-03-20'", false, false);
        // A query cannot subtract infinite times.
        local.execute("DELETE FROM events WHERE id IN (77, 78)");
        for (String condition : List.of(
                "'2027-03-20 10:00' >= at",
                "at BETWEEN '2027-03-01 06:00' AND '2027-03-20'",
                "at IS NOT NULL AND at < now() - (now() - timestamptz '2027-03-20')",
                "at::date <= date '2027-03-27'",
                "at::date < date '2027-03-29'",
                "date_trunc('week', at) < '2027-03-20'",
                "at + interval '8 days' < '2027-03-28 04:00'",
                "timestamptz '2027-04-01' - at > interval '7 days'",
                "(at AT TIME ZONE 'Asia/Kolkata')::date < '2027-03-20'",
                "at < (SELECT max(at) - interval '9 days' FROM copy)",
                "local_at < timestamptz '2027-03-28 12:00'",
                "day + 3 < timestamptz '2027-03-28 12:00'",
                "id < 6000.5")) {
            assertDelete(condition, false, true);
        }
        assertDelete("at::date = '2027-03-02' OR at < '2027-03-22'", true, true);
        assertDelete("at < '2027-03-25' AND amount > 20", true, true);
        assertDelete("at + interval '1 month' < '2027-04-30 12:00'", true, true);
        // The local times from 02:00 to 03:00 do not exist on that day, and count as an hour later.
        assertDelete("local_at < timestamptz '2027-03-28 03:30'", true, true);
    }

    @Test
    void bindsParameters() {
        long entryCount = countEntries("events");
        String expectedCount = local.queryValue("SELECT count(*) FROM events WHERE at < '2027-03-20'");

        TestSession.Result result =
                local.execute(local.prepare("DELETE FROM events WHERE at < $1::text::date"), "2027-03-20");

        assertThat(result.tag()).isEqualTo("DELETE " + expectedCount);
        assertThat(countEntries("events")).isLessThan(entryCount + 50);
        assertEqualToScans(2);
    }

    @Test
    void keepsProjectionsOfOtherColumnsRight() {
        local.execute("CREATE INDEX ON events USING projection (day) INCLUDE (id)");
        local.execute("CREATE INDEX ON events USING projection (amount) INCLUDE (id)");

        local.execute("DELETE FROM events WHERE at < '2027-03-05'");
        assertEqualToScans(4);
        long entryCount = countEntries("events");
        local.execute("DELETE FROM events WHERE at < '2027-03-28'");

        // Each projection would otherwise get about 6,000 entries.
        assertThat(countEntries("events")).isLessThan(entryCount + 3000);
        assertEqualToScans(4);
    }

    @Test
    void keepsLaterRowsBelowTheFloor() {
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("BEGIN");
        local.execute("INSERT INTO events (id, at, amount) VALUES (-1, '2027-03-02', 500)");
        local.execute("DELETE FROM events WHERE at < '2027-03-10'");
        local.execute("SAVEPOINT first");
        local.execute("DELETE FROM events WHERE at < '2027-03-25'");
        local.execute("ROLLBACK TO first");
        local.execute("INSERT INTO events (id, at, amount) VALUES (-2, '2027-03-03', 500)");
        assertThat(local.query("SELECT id FROM events WHERE at < '2027-03-10'")).containsExactly("-2");
        remote.execute("INSERT INTO events (id, at, amount) VALUES (-3, '2027-03-04', 500)");
        local.execute("COMMIT");
        local.execute("INSERT INTO events (id, at, amount) VALUES (-4, '2027-03-05', 500)");

        assertThat(local.queryValue("SELECT sum(amount) FROM events WHERE at < '2027-03-10' AND amount > 100"))
                .isEqualTo("1500");
        local.execute("CREATE TABLE copy CLONE events");
        local.execute("RESTORE TABLE events TO VERSION AS OF " + version);
        assertEqualToScans(4);
    }

    @Test
    void catchesUpWithUpdatesOfOldRows() {
        AtomicInteger remainingCount = new AtomicInteger(3);
        Thread writer = Thread.currentThread();
        cluster.beforeRemoteOwnerRequest = () -> {
            int round = Thread.currentThread().equals(writer) ? remainingCount.getAndDecrement() : 0;
            if (round > 0) {
                local.execute(
                        "UPDATE events SET at = at + CASE WHEN id %% 2 = 0 THEN interval '25 days' ELSE '0' END WHERE id IN (%d0, %<d1, %<d000)"
                                .formatted(round));
                local.execute("INSERT INTO events (id, at, amount) VALUES (-%d, '2027-03-04', 500)".formatted(round));
                cluster.compactTables(databaseName);
            }
        };

        remote.execute("DELETE FROM events WHERE at < '2027-03-20'");

        assertThat(remainingCount).hasValueLessThan(1);
        assertThat(local.query("SELECT id FROM events WHERE at < '2027-03-20' AND id > 0"))
                .isEmpty();
        assertEqualToScans(2);
    }

    @Test
    void deletesARangeInsideWith() {
        List<String> expected =
                local.query("SELECT count(*), count(*) FILTER (WHERE at >= '2027-03-20' OR at IS NULL) FROM events");
        deleteQueryCount.set(0);

        String count =
                local.queryValue("WITH d AS (DELETE FROM events WHERE at < '2027-03-20') SELECT count(*) FROM events");

        assertThat(expected).containsExactly(count + "|" + local.queryValue("SELECT count(*) FROM events"));
        assertThat(deleteQueryCount).hasValue(0);
        assertEqualToScans(2);
    }

    @Test
    void catchesUpInsideWith() {
        local.execute("CREATE TABLE archive (id bigint, amount int)");
        for (String main : List.of("SELECT count(*), sum(amount) FROM d", "INSERT INTO archive TABLE d")) {
            local.execute("CREATE TABLE copy CLONE events; CREATE TABLE expected CLONE events");
            AtomicInteger remainingCount = new AtomicInteger(main.startsWith("SELECT") ? 3 : 1);
            Thread writer = Thread.currentThread();
            cluster.beforeRemoteOwnerRequest = () -> {
                int round = Thread.currentThread().equals(writer) ? remainingCount.getAndDecrement() : 0;
                for (String table : round > 0 ? List.of("copy", "expected") : List.<String>of()) {
                    local.execute(
                            "UPDATE %s SET amount = amount + 7, at = at + id %% 2 * interval '25 days' WHERE id IN (%d0, %<d1)"
                                    .formatted(table, round));
                    local.execute("DELETE FROM %s WHERE id = %d2".formatted(table, round));
                }
            };
            String sql = "WITH d AS (DELETE FROM %s WHERE at < '2027-03-04' RETURNING id, amount) " + main;
            AtomicInteger lookupCount = new AtomicInteger();
            cluster.beforePrepare = plan -> lookupCount.addAndGet(
                    Plans.containsNode(
                                    plan,
                                    node -> node instanceof Plan.InputRelation input
                                            && !input.name().startsWith("WITH"))
                            ? 1
                            : 0);

            TestSession.Result result = remote.execute(sql.formatted("copy"));

            cluster.beforeRemoteOwnerRequest = () -> {};
            assertThat(lookupCount).as("the queries of changed keys").hasPositiveValue();
            assertThat(result).isEqualTo(local.execute(sql.formatted("expected")));
            assertThat(local.query("TABLE copy ORDER BY id")).isEqualTo(local.query("TABLE expected ORDER BY id"));
            assertThat(local.query("SELECT id FROM archive GROUP BY id, amount HAVING count(*) <> 2"))
                    .isEmpty();
            assertEqualToScans(6);
            local.execute("DROP TABLE copy, expected");
        }
    }

    @Test
    void followsForeignKeysAndPolicies() {
        local.execute("""
                ALTER TABLE events ADD FOREIGN KEY (account) REFERENCES accounts;
                CREATE TABLE notes (event bigint REFERENCES events ON DELETE CASCADE);
                CREATE TABLE claims (event bigint REFERENCES events);
                INSERT INTO notes VALUES (1), (8000);
                INSERT INTO claims VALUES (2)""");
        local.expectError("DELETE FROM events WHERE at < '2027-03-10'", "23503");
        local.execute("DELETE FROM claims");
        local.execute("DELETE FROM events WHERE at < '2027-03-10'");
        assertThat(local.query("SELECT * FROM notes")).containsExactly("8000");

        local.execute("CREATE ROLE range_clerk");
        local.execute("""
                GRANT ALL ON events TO range_clerk;
                ALTER TABLE events ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON events USING (account = 1)""");
        String expectedCount = local.queryValue("SELECT count(*) FROM events WHERE account = 2");
        local.execute("SET ROLE range_clerk");
        local.execute("DELETE FROM events WHERE at < '2027-03-25'");
        local.execute("RESET ROLE");
        assertThat(local.queryValue("SELECT count(*) FROM events WHERE account = 2"))
                .isEqualTo(expectedCount);
        assertEqualToScans(2);
    }

    @Test
    void dropsAPartitionWithoutAQuery() {
        local.execute("""
                CREATE TABLE parts (id bigint, at timestamptz, amount int) PARTITION BY RANGE (at);
                CREATE TABLE early PARTITION OF parts FOR VALUES FROM ('2027-03-01') TO ('2027-03-20');
                CREATE TABLE rest PARTITION OF parts DEFAULT;
                CREATE INDEX ON parts USING projection (at) INCLUDE (id);
                INSERT INTO parts SELECT id, at, amount FROM events""");
        String expectedCount = local.queryValue("SELECT count(*) FROM rest");
        long entryCount = countEntries("parts");
        deleteQueryCount.set(0);

        local.execute("DROP TABLE early");

        assertThat(deleteQueryCount).hasValue(0);
        assertThat(countEntries("parts")).isLessThan(entryCount + 50);
        assertThat(local.queryValue("SELECT count(amount) FROM parts")).isEqualTo(expectedCount);
        assertEqualToScans(3);
    }

    private void assertDelete(String condition, boolean runsQuery, boolean raisesFloor) {
        local.execute("CREATE TABLE copy CLONE events");
        List<String> expectedIds =
                local.query("SELECT id FROM copy WHERE (%s) IS NOT TRUE ORDER BY id".formatted(condition));
        long expectedCount = Long.parseLong(local.queryValue("SELECT count(*) FROM copy")) - expectedIds.size();
        long entryCount = countEntries("copy");
        deleteQueryCount.set(0);

        assertThat(local.execute("DELETE FROM copy WHERE " + condition).tag())
                .as(condition)
                .isEqualTo("DELETE " + expectedCount);

        assertThat(deleteQueryCount.get() > 0).as("%s runs a query", condition).isEqualTo(runsQuery);
        if (!runsQuery) {
            assertThat(countEntries("copy") < entryCount + expectedCount / 2)
                    .as("%s raises a floor", condition)
                    .isEqualTo(raisesFloor);
        }
        assertThat(local.query("SELECT id FROM copy ORDER BY id")).as(condition).isEqualTo(expectedIds);
        assertEqualToScans(4);
        local.execute("DROP TABLE copy");
    }

    private long countEntries(String tableName) {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            TableDefinition table = (TableDefinition)
                    state.getCatalog().findRelation("public", tableName).orElseThrow();
            return ProjectionLayout.listLayouts(table).stream()
                    .map(layout -> ProjectionAccess.describeProjection(state.getTable(table.id()), layout))
                    .mapToLong(status -> status.entryCount() + status.pendingRowCount())
                    .sum();
        }
    }

    private void assertEqualToScans(int projectionCount) {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(ProjectionContents.assertEqualToScans(pin.getState())).isEqualTo(projectionCount);
        }
    }
}
