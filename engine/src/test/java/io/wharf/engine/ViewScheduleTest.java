package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.engine.refresh.RefreshService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The node of the group ingest owns the database, and that of etl refreshes its views. */
@Tag("slow")
class ViewScheduleTest extends EngineTestBase {
    private static final String SCHEDULE = "WITH (target_lag = '1 second', compute_group = etl)";

    private List<RefreshService> services;

    @BeforeAll
    void startServices() {
        services = IntStream.range(0, 2)
                .mapToObj(index -> cluster.getEngine(index).startRefreshService())
                .toList();
    }

    @AfterAll
    void stopServices() {
        services.forEach(RefreshService::close);
    }

    private void awaitRows(String query, String... expectedRows) {
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .untilAsserted(() -> assertThat(local.query(query)).containsExactly(expectedRows));
    }

    @Test
    void keepsItsParameters() {
        local.execute(
                "CREATE MATERIALIZED VIEW v WITH (target_lag = '1.5 min', compute_group = 'other') AS TABLE accounts");
        String options = "SELECT unnest(reloptions) FROM pg_class WHERE relname = 'v'";
        assertThat(local.query(options)).containsExactly("target_lag=90 seconds", "compute_group=other");
        local.execute(
                "ALTER MATERIALIZED VIEW v SET (target_lag = DOWNSTREAM); REFRESH MATERIALIZED VIEW v WITH NO DATA");
        assertThat(local.query(options)).containsExactly("target_lag=downstream", "compute_group=other");
        local.execute("ALTER MATERIALIZED VIEW v RESET (target_lag)");
        assertThat(local.query(options)).isEmpty();

        local.expectError("ALTER MATERIALIZED VIEW v SET (target_lag = '1 minute')", "22023");
        local.expectError("ALTER MATERIALIZED VIEW v SET (target_lag = '10 ms', compute_group = etl)", "22023");
        local.expectError("ALTER TABLE accounts SET (target_lag = '1 minute', compute_group = etl)", "22023");
    }

    @Test
    void neverMixesVersionsOfATable() throws Exception {
        local.execute("CREATE MATERIALIZED VIEW total %s AS SELECT sum(balance) FROM accounts".formatted(SCHEDULE));
        local.execute(
                "CREATE MATERIALIZED VIEW copy WITH (target_lag = downstream, compute_group = etl) AS TABLE accounts");
        local.execute("UPDATE accounts SET balance = balance + 1");
        awaitRows("TABLE total", "302");
        assertThat(local.query("SELECT sum(balance) FROM copy")).containsExactly("300");
        local.execute("""
                CREATE MATERIALIZED VIEW sums %s AS
                SELECT sum AS first, (SELECT sum(balance) FROM copy) AS second, (SELECT sum(balance) FROM accounts) AS third FROM total""".formatted(SCHEDULE));
        AtomicBoolean isWriting = new AtomicBoolean(true);
        runConcurrently(2, index -> {
            if (index == 0) {
                TestSession writer = openSession(0);
                while (isWriting.get()) {
                    writer.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1");
                }
                return;
            }
            try {
                await().atMost(Duration.ofMinutes(1))
                        .pollInSameThread()
                        .pollInterval(Duration.ofMillis(20))
                        .until(() -> {
                            assertThat(local.query("SELECT first = second AND first = third FROM sums"))
                                    .containsExactly("true");
                            return local.query(
                                                    "SELECT 1 FROM wharf_materialized_views WHERE view_name = 'sums' AND refresh_count > 3")
                                            .size()
                                    == 1;
                        });
                local.execute("REFRESH MATERIALIZED VIEW sums");
                assertThat(local.query("SELECT first = second AND first = third FROM sums"))
                        .containsExactly("true");
            } finally {
                isWriting.set(false);
            }
        });
        awaitRows("SELECT first = (SELECT sum(balance) FROM accounts) FROM sums", "true");
        awaitRows("SELECT DISTINCT has_changes, failure_count FROM wharf_materialized_views", "false|0");
    }

    @Test
    void neverMixesVersionsOfTwoTablesBesideARefreshOfOneSource() throws Exception {
        String schedule = "WITH (target_lag = '1 hour', compute_group = etl)";
        local.execute("CREATE TABLE ledger CLONE accounts");
        local.execute("CREATE MATERIALIZED VIEW debit %s AS SELECT sum(balance) FROM accounts".formatted(schedule));
        local.execute("CREATE MATERIALIZED VIEW credit %s AS SELECT sum(balance) FROM ledger".formatted(schedule));
        local.execute("CREATE MATERIALIZED VIEW gap %s AS SELECT debit.sum - credit.sum FROM debit, credit"
                .formatted(schedule));
        String transfer = "UPDATE accounts SET balance = balance + 1; UPDATE ledger SET balance = balance + 1";
        TestSession writer = openSession(0);
        for (int round = 0; round < 15; round++) {
            writer.execute(transfer);
            runConcurrently(2, index -> {
                if (index == 0) {
                    local.execute("REFRESH MATERIALIZED VIEW gap");
                } else {
                    writer.execute(transfer);
                    writer.execute("REFRESH MATERIALIZED VIEW debit");
                    writer.execute(transfer);
                }
            });
            assertThat(local.query("TABLE gap")).containsExactly("0");
        }
    }

    @Test
    void reportsAndRetriesAFailure() {
        local.execute("SET timezone = 'Asia/Tokyo'");
        local.execute("""
                CREATE MATERIALIZED VIEW ratios %s AS
                SELECT 600 / balance AS ratio, to_timestamp(id * 72000)::date::text AS day FROM accounts""".formatted(SCHEDULE));
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        awaitRows("SELECT last_error FROM wharf_materialized_views", "22012: division by zero");
        await().atMost(Duration.ofMinutes(1))
                .until(() -> services.getLast().getFailingViews().size() == 1);
        assertThat(services.getFirst().getFailingViews()).isEmpty();

        local.execute("UPDATE accounts SET balance = 300 WHERE id = 1");
        awaitRows("TABLE ratios ORDER BY 1", "2|1970-01-02", "3|1970-01-03");
        assertThat(local.query("SELECT refresh_mode, failure_count FROM wharf_materialized_views"))
                .containsExactly("incremental|0");
    }

    @Test
    void followsPoliciesAndMembershipsWithoutAChangeOfRows() {
        String owner = databaseName + "_owner";
        local.execute("CREATE ROLE %s; CREATE ROLE %1$s_group".formatted(owner));
        local.execute("""
                GRANT SELECT ON accounts TO %s; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
                CREATE POLICY second ON accounts TO %1$s_group USING (id = 2);
                CREATE MATERIALIZED VIEW visible %s AS SELECT id FROM accounts; ALTER MATERIALIZED VIEW visible OWNER TO %1$s""".formatted(owner, SCHEDULE));
        awaitRows("TABLE visible");
        local.execute("CREATE POLICY first ON accounts USING (id = 1)");
        awaitRows("TABLE visible", "1");
        local.execute("GRANT %s_group TO %1$s".formatted(owner));
        // A login makes the node read the roles now, instead of within seconds.
        openSession(1).execute("SELECT 1");
        awaitRows("TABLE visible ORDER BY id", "1", "2");
    }

    @Test
    void hasItsOwnerAsTheSessionUser() {
        String owner = databaseName + "_author";
        local.execute("CREATE ROLE %s LOGIN".formatted(owner));
        local.execute("""
                CREATE TABLE notes AS SELECT unnest(ARRAY['%s', '%s']) AS author; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON notes USING (author = session_user);
                GRANT SELECT ON notes TO %1$s; GRANT CREATE ON SCHEMA public TO %1$s""".formatted(owner, TestCluster.ADMIN_NAME));
        openSession(0, owner).execute("CREATE MATERIALIZED VIEW own_notes %s AS TABLE notes".formatted(SCHEDULE));
        awaitRows("SELECT refresh_count > 1 FROM wharf_materialized_views", "true");
        assertThat(local.query("TABLE own_notes")).containsExactly(owner);
    }

    @Test
    void hasTheDefaultsAndLimitsOfItsOwner() {
        String owner = databaseName + "_tenant";
        local.execute("CREATE ROLE %s LOGIN".formatted(owner));
        local.execute("ALTER ROLE %s SET app.tenant = 'own'".formatted(owner));
        local.execute("ALTER ROLE %s SET max_statement_time = '2s'".formatted(owner));
        String create =
                "CREATE MATERIALIZED VIEW %s %s AS SELECT %s WITH NO DATA; ALTER MATERIALIZED VIEW %1$s OWNER TO %s";
        local.execute(create.formatted("tenant", SCHEDULE, "current_setting('app.tenant')", owner));
        local.execute(create.formatted("sleeper", SCHEDULE, "pg_sleep(600) IS NULL", owner));
        awaitRows(
                "SELECT view_name, left(last_error, 5) FROM wharf_materialized_views WHERE view_name = 'sleeper'",
                "sleeper|57014");
        awaitRows("SELECT ispopulated FROM pg_matviews WHERE matviewname = 'tenant'", "true");
        assertThat(local.query("TABLE tenant")).containsExactly("own");
        local.execute("DROP MATERIALIZED VIEW tenant, sleeper");
    }

    @Test
    void needsTheOwnersUsageOfTheGroup() {
        String role = databaseName + "_analyst";
        local.execute("CREATE ROLE %s LOGIN".formatted(role));
        local.execute("GRANT SELECT ON accounts TO %s; GRANT CREATE ON SCHEMA public TO %1$s".formatted(role));
        local.execute(
                "CREATE MATERIALIZED VIEW who AS SELECT current_user, count(*) FROM accounts; ALTER MATERIALIZED VIEW who OWNER TO "
                        + role);
        local.execute("REVOKE USAGE ON COMPUTE GROUP etl FROM PUBLIC");
        try {
            String schedule = "ALTER MATERIALIZED VIEW who SET (target_lag = '1 second', compute_group = etl)";
            openSession(0, role).expectError(schedule, "42501");
            local.execute(schedule);
            awaitRows("SELECT left(last_error, 5) FROM wharf_materialized_views", "42501");
        } finally {
            local.execute("GRANT USAGE ON COMPUTE GROUP etl TO PUBLIC");
        }
        awaitRows("TABLE who", role + "|2");
    }
}
