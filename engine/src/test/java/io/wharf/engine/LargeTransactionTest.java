package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.CancellationPoints;
import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with one bulk permit and 32 MiB for small writes. */
@Tag("slow")
class LargeTransactionTest extends EngineTestBase {
    private static final String INSERT = "INSERT INTO %s SELECT repeat('x', 1000) FROM generate_series(1, %d)";

    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(1, Duration.ofSeconds(5), 32 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 30})
    void loadsManyFilesInOneTransaction(int batchCount) {
        local.execute("CREATE TABLE events (id bigint, amount bigint); BEGIN");
        for (int fileIndex = 0; fileIndex < 15; fileIndex++) {
            local.copyRows("events", streamAccounts(0, batchCount, 10_000, () -> {}));
        }
        local.execute("COMMIT");
        assertThat(local.queryValue("SELECT count(*) FROM events")).isEqualTo(String.valueOf(150_000 * batchCount));
    }

    @Test
    void boundsInlineRowsOfAllTables() {
        remote.execute("BEGIN");
        for (int index = 0; index < 12; index++) {
            remote.execute(
                    "CREATE TABLE notes_%d (body text);".formatted(index) + INSERT.formatted("notes_" + index, 1500));
        }
        remote.execute("COMMIT");
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(pin.getState().getTailBytes()).isLessThan(9 << 20);
        }
    }

    @Test
    void loadsManyFilesUnderReleasedSavepoints() {
        local.execute("CREATE TABLE events (id bigint, amount bigint); BEGIN");
        local.execute("CREATE TABLE notes (body text);" + INSERT.formatted("notes", 1800));
        for (int fileIndex = 0; fileIndex < 20; fileIndex++) {
            local.execute("SAVEPOINT s");
            local.copyRows("events", streamAccounts(0, 10, 10_000, () -> {}));
            local.execute("RELEASE s");
        }
        assertThat(local.queryValue("COMMIT; SELECT count(*) FROM events")).isEqualTo("2000000");
    }

    @Test
    void keepsFewRowsInlineAfterOtherTablesReachedLimit() {
        remote.execute("BEGIN");
        for (int index = 0; index < 25; index++) {
            remote.execute(
                    "CREATE TABLE notes_%d (body text);".formatted(index) + INSERT.formatted("notes_" + index, 400));
        }
        assertThat(remote.queryValue("COMMIT; SELECT sum(file_count) FROM wharf_table_storage"))
                .isEqualTo("0");
    }

    @Test
    void catchesUpWhileBudgetHasRoom() {
        remote.execute("BEGIN; CREATE TABLE notes (body text); UPDATE accounts SET balance = balance + 1;"
                + (INSERT.formatted("notes", 3000) + ";").repeat(6));
        local.execute("UPDATE accounts SET balance = 0");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("1|1", "2|1");
    }

    @Test
    void conflictIsRefusalIfBudgetHadNoRoomForCatchUp() {
        remote.execute("BEGIN; CREATE TABLE notes (body text); UPDATE accounts SET balance = balance + 1;"
                + (INSERT.formatted("notes", 3000) + ";").repeat(9));
        local.execute("UPDATE accounts SET balance = 0");
        assertThat(remote.expectError("COMMIT", "53000").getHint()).contains("retry_after_ms=");
        assertThat(readAccounts()).containsExactly("1|0", "2|0");
    }

    @Test
    void idleCopyReleasesItsBulkPermit() {
        TestSession other = openSession(0);
        local.copyRows("accounts", streamAccounts(10, 60, 10_000, () -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2100));
            // The protocol does this while it waits for input.
            CancellationPoints.reportSteps(Integer.MAX_VALUE);
            other.copyRows("accounts", streamAccounts(1_000_000, 40, 10_000, () -> {}));
        }));
        assertThat(local.queryValue("SELECT count(*) FROM accounts")).isEqualTo("1000002");
    }

    @Test
    void releasesMemoryOfQueryThatCaughtUp() {
        local.execute(
                "CREATE TABLE orders AS SELECT g AS id, 0 AS status, g AS a, g AS b, g AS c, g AS d FROM generate_series(1, 250000) g; CREATE TABLE notes (body text)");
        remote.execute(
                "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = 0; SELECT sum(a), sum(b), sum(c), sum(d) FROM orders");
        for (int round = 0; round < 3; round++) {
            local.execute("UPDATE orders SET status = 1 WHERE id %% 1000 = %d; UPDATE accounts SET balance = 1"
                    .formatted(round));
            remote.execute("SELECT 1");
        }
        remote.execute("COMMIT");
        assertThat(remote.query(INSERT.formatted("notes", 26_000) + " RETURNING body"))
                .hasSize(26_000);
    }
}
