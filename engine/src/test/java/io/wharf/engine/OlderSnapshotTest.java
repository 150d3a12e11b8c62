package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.table.state.DatabaseState;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a READ COMMITTED block does not keep flushed rows on the heap. */
@Tag("slow")
class OlderSnapshotTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM events WHERE id = 0",
                "INSERT INTO progress VALUES (1)",
                "INSERT INTO progress SELECT min(id) FROM accounts",
                "SELECT 1; SAVEPOINT s"
            })
    void releasesEarlierSnapshotsAndStillCatchesUp(String sql) {
        local.execute("CREATE TABLE events (id int, payload text); CREATE TABLE progress (id int)");
        TestSession job = openSession(0);
        job.execute("SET read_consistency = strong; SET enable_local_executor = off");
        job.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = balance + 1");
        WeakReference<DatabaseState> firstState = runBesideIngest(job, sql);
        for (int round = 0; round < 16; round++) {
            var _ = runBesideIngest(job, sql);
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            System.gc();
            return firstState.refersTo(null);
        });
        local.execute("UPDATE accounts SET balance = balance + 10");
        job.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|111", "2|211");
    }

    /** The sizes make a COPY start a chunk, extend one, move one into its file, and stream. */
    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void copyKeepsRowsAndGeneratedValuesWithoutItsSnapshot(String keySql) {
        local.execute(
                "CREATE TABLE events (id int, payload text); CREATE TABLE loaded (id bigint %s, balance bigint, number serial, token uuid DEFAULT gen_random_uuid())"
                        .formatted(keySql));
        TestSession job = openSession(0);
        job.execute("SET read_consistency = strong; BEGIN ISOLATION LEVEL READ COMMITTED");
        long nextId = 0;
        for (int rowCount : List.of(3, 0, 5, 60_000, 2, 300_000, 300_000, 7, 300_000, 300_000, 300_000, 300_000, 4)) {
            job.copyRows("loaded (id, balance)", streamAccounts(nextId, Math.min(1, rowCount), rowCount, () -> {}));
            job.execute("DELETE FROM loaded WHERE id = " + nextId);
            nextId += rowCount;
        }
        String digestSql = "SELECT count(*), sum(id * number % 1009), max(token::text) FROM loaded WHERE id >= 0";
        String expectedDigest = job.queryValue(digestSql);
        for (int conflictIndex = 1; conflictIndex <= 2; conflictIndex++) {
            job.execute("UPDATE accounts SET balance = balance + 1");
            for (int round = 0; round < 17; round++) {
                var _ = runBesideIngest(job, "SELECT 1");
            }
            local.execute(
                    "UPDATE accounts SET balance = balance + 10; INSERT INTO loaded VALUES (-" + conflictIndex + ")");
        }
        job.execute("COMMIT");
        assertThat(local.queryValue(digestSql)).isEqualTo(expectedDigest);
        assertThat(readAccounts()).containsExactly("1|122", "2|222");
    }

    @Test
    void copyWithoutItsSnapshotConflictsOnConcurrentKey() {
        local.execute("CREATE TABLE events (id int, payload text)");
        TestSession job = openSession(0);
        job.execute("SET read_consistency = strong; BEGIN ISOLATION LEVEL READ COMMITTED");
        job.copyRows("accounts", streamAccounts(3, 1, 2, () -> {}));
        for (int round = 0; round < 17; round++) {
            var _ = runBesideIngest(job, "SELECT 1");
        }
        local.execute("INSERT INTO accounts VALUES (4, 400)");
        job.expectError("COMMIT", "40001");
        assertThat(readAccounts()).containsExactly("1|100", "2|200", "4|400");
    }

    /** Before the first write, a snapshot is unpinned at the next statement, so a catch-up must not be able to read it. */
    @Test
    void releasesUnpinnedSnapshotOfLeadingQuery() {
        local.execute("CREATE TABLE events (id int, payload text)");
        TestSession job = openSession(0);
        job.execute(
                "SET read_consistency = strong; SET enable_local_executor = off; BEGIN ISOLATION LEVEL READ COMMITTED");
        WeakReference<DatabaseState> firstState = runBesideIngest(job, "SELECT max(id) FROM events");
        job.execute("UPDATE accounts SET balance = balance + 1");
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            System.gc();
            return firstState.refersTo(null);
        });
        local.execute("DELETE FROM events WHERE id = 7; UPDATE accounts SET balance = balance + 10");
        job.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|111", "2|211");
    }

    @Test
    void releasesSnapshotsOfWritesThatChangeNoRow() {
        local.execute("CREATE TABLE events (id int, payload text)");
        TestSession job = openSession(0);
        var update = job.prepare("UPDATE accounts SET balance = 0 WHERE id = $1");
        job.execute("SET read_consistency = strong; BEGIN ISOLATION LEVEL READ COMMITTED");
        List<WeakReference<DatabaseState>> states = new ArrayList<>();
        for (int round = 0; round < 17; round++) {
            states.add(runBesideIngest(job, "UPDATE accounts SET balance = 0 WHERE id = 3"));
            var _ = job.executeBatch(update, List.of(List.of(3L), List.of(4L)));
            try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, false)) {
                states.add(new WeakReference<>(pin.getState()));
            }
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> {
            System.gc();
            return states.get(0).refersTo(null) && states.get(1).refersTo(null);
        });
    }

    private WeakReference<DatabaseState> runBesideIngest(TestSession job, String sql) {
        local.execute("INSERT INTO events SELECT g, repeat('x', 1000) FROM generate_series(1, 1000) g");
        job.execute(sql);
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, false)) {
            cluster.compactTables(databaseName);
            return new WeakReference<>(pin.getState());
        }
    }
}
