package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.CommitService;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.RetentionRegistry;
import io.wharf.commit.log.RetentionRegistry.Content;
import io.wharf.commit.log.RetentionRegistry.Progress;
import io.wharf.engine.retention.RetentionService;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The service runs on the node that does not own the database. */
class RetentionTest extends EngineTestBase {
    private static final Duration START_DELAY = Duration.ofMillis(60);

    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup();
    }

    /** The rows with ids up to 2,160 are kept. */
    @BeforeEach
    void createEvents() {
        local.execute("""
                CREATE TABLE events (id bigint PRIMARY KEY, at timestamptz, note text)
                    WITH (fillfactor = 70, retention_column = at, retention_period = '90 days');
                CREATE INDEX ON events USING projection (at);
                INSERT INTO events SELECT n, now() - (n - 0.5) * interval '1 hour' FROM generate_series(1, 5000) n;
                INSERT INTO events VALUES (0, NULL)""");
    }

    @AfterEach
    void removeHook() {
        cluster.beforeRemoteOwnerRequest = () -> {};
    }

    @Test
    void followsTheDefinitionOfItsTable() {
        local.execute("ALTER TABLE events RENAME at TO \"Event Time\"; ALTER TABLE events RENAME TO log");
        local.execute("ALTER TABLE log SET (retention_period = '1 year 2 weeks'), ALTER \"Event Time\" TYPE timestamp");
        local.execute("CREATE TABLE copy CLONE log; CREATE TABLE plain (LIKE log INCLUDING ALL)");

        String options = "retention_column=Event Time retention_period=1 year 14 days";
        assertThat(listOptions("log")).containsExactly(options);
        assertThat(listOptions("copy")).containsExactly(options + " retention_enabled=false");
        assertThat(listOptions("plain")).isEmpty();
        local.execute("ALTER TABLE copy RESET (retention_enabled)");
        assertThat(listOptions("copy")).containsExactly(options);

        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE copy RESET (retention_period); ALTER TABLE log DROP \"Event Time\"");
        assertThat(local.query("SELECT table_name FROM wharf_retention")).isEmpty();
        local.execute("RESTORE TABLE log TO VERSION AS OF " + version);
        assertThat(local.query("SELECT table_name, state FROM wharf_retention")).containsExactly("log|disabled");
    }

    @Test
    void refusesDoubtfulDeclarations() {
        for (String period :
                List.of("90", "90000", "600 m", "59 minutes", "-90 days", "1 year -364 days", "9000 years")) {
            local.expectError("ALTER TABLE events SET (retention_period = '%s')".formatted(period), "22023");
        }
        local.expectError("ALTER TABLE events SET (retention_period = '90 dyas')", "22007");
        local.expectError("ALTER TABLE events SET (retention_column = 'note')", "42804");
        local.expectError("ALTER TABLE events SET (retention_column = 'absent')", "42703");
        local.execute("DROP INDEX events_at_idx");
        local.expectError("ALTER TABLE events ALTER at TYPE text", "42804");
        local.expectError("ALTER TABLE accounts SET (retention_period = '90 days')", "22023");
        assertThat(local.expectError("ALTER TABLE events SET (ttl = '90 days')", "0A000")
                        .getHint())
                .contains("retention_period");
        String options = " WITH (retention_column = 'at', retention_period = 'P6M')";
        local.expectError("CREATE TEMP TABLE t (at date)" + options, "0A000");
        local.expectError("CREATE MATERIALIZED VIEW t" + options + " AS SELECT at FROM events", "0A000");
        local.execute("CREATE TABLE t (at date) PARTITION BY RANGE (at)" + options);
        local.execute("CREATE TABLE p PARTITION OF t DEFAULT; CREATE TABLE u" + options + " AS SELECT at FROM events");
        local.expectError("ALTER TABLE p SET (retention_column = 'at', retention_period = '1 day')", "0A000");
        assertThat(listOptions("t"))
                .isEqualTo(listOptions("u"))
                .containsExactly("retention_column=at retention_period=6 mons");
    }

    @Test
    void deletesExpiredRowsBesideOtherWrites() {
        local.execute("""
                CREATE TABLE copy CLONE events;
                CREATE STREAM event_changes ON TABLE events;
                CREATE TABLE days (day date, at timestamp) WITH (retention_column = day, retention_period = '3 days');
                INSERT INTO days SELECT (now() AT TIME ZONE 'Etc/GMT+12')::date - n FROM generate_series(0, 9) n""");
        local.execute("ALTER TABLE events ENABLE ROW LEVEL SECURITY; ALTER TABLE events FORCE ROW LEVEL SECURITY");
        runDuringFirstDelete(
                "UPDATE events SET note = 'late' WHERE id = 4000; INSERT INTO events VALUES (9000, '2001-01-01')");

        try (RetentionService _ = startService()) {
            waitUntil(
                    "SELECT string_agg(state || ' ' || deleted_rows, ', ' ORDER BY table_name) FROM wharf_retention WHERE table_name <> 'days'",
                    "disabled 0, active 2841");
            waitUntil("SELECT count(*) BETWEEN 3 AND 4 FROM days", "true");
            local.execute("INSERT INTO events VALUES (9001, '-infinity')");
            waitUntil("SELECT count(*) || ' ' || count(at) || ' ' || max(id) FROM events", "2161 2160 2160");
        }
        assertThat(local.queryValue("SELECT count(*) FROM copy")).isEqualTo("5001");
        local.execute("ALTER TABLE events DISABLE ROW LEVEL SECURITY");
        assertThat(
                        remote.query(
                                "SELECT metadata$action, count(*), min(id), max(id), count(note) FROM event_changes GROUP BY 1"))
                .containsExactly("DELETE|2840|2161|5000|0");
    }

    @Test
    void deletesNothingByAReplacedDeclaration() {
        runDuringFirstDelete("""
                ALTER TABLE events RENAME TO archive;
                ALTER TABLE archive SET (retention_period = '100 years');
                CREATE TABLE events CLONE archive""");

        try (RetentionService _ = startService()) {
            waitUntil("SELECT count(*) FROM wharf_retention WHERE table_name = 'archive' AND state = 'active'", "1");
        }

        assertThat(local.query("SELECT count(*) FROM events UNION ALL SELECT count(*) FROM archive"))
                .containsExactly("5001", "5001");
    }

    @Test
    void reportsAReferencedRowAndContinuesWithoutIt() {
        local.execute("""
                CREATE TABLE claims (event bigint REFERENCES events);
                CREATE TABLE notes (event bigint REFERENCES events ON DELETE CASCADE);
                INSERT INTO claims VALUES (3000);
                INSERT INTO notes VALUES (1), (4000)""");

        try (RetentionService _ = startService()) {
            waitUntil("SELECT state || coalesce(left(last_error, 5), '') FROM wharf_retention", "failing23503");
            assertThat(local.queryValue("SELECT count(*) FROM events")).isEqualTo("5001");
            local.execute("DELETE FROM claims");
            waitUntil("SELECT state || deleted_rows FROM wharf_retention", "active2840");
        }
        assertThat(local.query("SELECT * FROM notes")).containsExactly("1");
    }

    @Test
    void distrustsTheClockAfterALongGap() {
        try (RetentionService _ = startService()) {
            waitUntil("SELECT state FROM wharf_retention", "active");
        }
        // The last step appears to be 30 days old, as if all clocks had been set forward.
        local.execute(
                "INSERT INTO events VALUES (9000, now() - interval '100 days'), (9001, now() - interval '130 days')");
        Map.Entry<Long, Progress> entry = openRegistry()
                .readContent()
                .progressByTableId()
                .entrySet()
                .iterator()
                .next();
        Progress progress = new Progress(
                entry.getValue().declaration(),
                entry.getValue().clockMicros() - TimeUnit.DAYS.toMicros(30),
                0,
                1,
                "",
                0,
                "");
        var _ = openRegistry().updateContent(_ -> new Content(false, Map.of(entry.getKey(), progress)));

        try (RetentionService _ = startService()) {
            waitUntil("SELECT coalesce(clock_lag > '29 days', false) FROM wharf_retention", "true");
            assertThat(local.query("SELECT id FROM events WHERE id >= 9000")).containsExactly("9000");
            local.execute("ALTER TABLE events SET (retention_enabled = true)");
            waitUntil("SELECT count(*) FROM events WHERE id >= 9000", "0");
        }
    }

    @Test
    void isDisabledInARestoredDatabase() {
        var _ = openRegistry().updateContent(_ -> new Content(true, Map.of()));

        try (RetentionService _ = startService()) {
            waitUntil("SELECT count(*) FROM pg_class WHERE 'retention_enabled=false' = ANY (reloptions)", "1");
            assertThat(local.queryValue("SELECT count(*) FROM events")).isEqualTo("5001");
            local.execute("ALTER TABLE events SET (retention_enabled)");
            waitUntil("SELECT count(*) FROM events", "2161");
        }
    }

    /** Runs {@code sql} before the first commit of the service reaches the owner. */
    private void runDuringFirstDelete(String sql) {
        TestSession session = openSession(0);
        AtomicBoolean hasRun = new AtomicBoolean();
        cluster.beforeRemoteOwnerRequest = () -> {
            if (StackWalker.getInstance()
                            .walk(frames -> frames.anyMatch(
                                    frame -> frame.getMethodName().equals("submitChanges")))
                    && !hasRun.getAndSet(true)) {
                session.execute(sql);
            }
        };
    }

    private RetentionService startService() {
        CommitService commits = cluster.getCommitService(1);
        return new RetentionService(
                cluster.getEngine(1),
                commits,
                () -> commits.getTopology().findDatabase(databaseName).stream().toList(),
                START_DELAY);
    }

    private RetentionRegistry openRegistry() {
        return new RetentionRegistry(new ManifestLog(
                cluster.getCommitService(0).getEnvironment().store(),
                cluster.openDatabase(databaseName).getId()));
    }

    private List<String> listOptions(String tableName) {
        return local.query(
                "SELECT array_to_string(reloptions, ' ') FROM pg_class WHERE relname = '%s' AND reloptions IS NOT NULL"
                        .formatted(tableName));
    }

    private void waitUntil(String sql, String expectedValue) {
        Instant deadline = Instant.now().plusSeconds(60);
        while (!expectedValue.equals(local.queryValue(sql)) && Instant.now().isBefore(deadline)) {
            Uninterruptibles.sleepUninterruptibly(START_DELAY);
        }
        assertThat(local.queryValue(sql))
                .as("%s with %s", sql, local.query("TABLE wharf_retention"))
                .isEqualTo(expectedValue);
    }
}
