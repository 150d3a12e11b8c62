package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.engine.admission.SessionMemory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with 1 MiB for each of prepared statements, unread results and open snapshots. */
class SessionMemoryTest extends EngineTestBase {
    private static final String LARGE_QUERY = "SELECT i, repeat('x', 100) FROM generate_series(1, 1000000) i";

    @Override
    SessionMemory.Limits getSessionLimits() {
        return new SessionMemory.Limits(1 << 20, 1 << 20, 1 << 20);
    }

    @Test
    void refusesStatementsBeyondTheLimitUntilOthersAreReleased() {
        TestSession other = openSession(0);
        other.execute(formatPrepare("first", 25_000));
        local.expectError(formatPrepare("second", 25_000), "53000");
        assertThat(local.queryValue("SELECT 1")).isEqualTo("1");
        other.execute("DEALLOCATE first");
        other.execute(formatPrepare("third", 25_000));
        other.close();
        local.execute(formatPrepare("second", 25_000));
    }

    @Test
    void countsAStatementThatSessionsShareOnce() {
        for (int count = 0; count < 50; count++) {
            openSession(0).execute(formatPrepare("shared", 8000));
        }
        local.execute(formatPrepare("shared", 8000));
        assertThat(local.queryValue("EXECUTE shared")).isEqualTo("8000");
    }

    @Test
    void refusesLargeResultsWhileOthersStayUnread() {
        TestSession other = openSession(0);
        other.execute("BEGIN; DECLARE unread CURSOR FOR " + LARGE_QUERY);
        local.expectError(LARGE_QUERY, "53000");
        assertThat(local.queryValue("SELECT sum(balance) FROM accounts")).isEqualTo("300");
        other.execute("MOVE 500000 IN unread");
        assertThat(other.query("FETCH 1 FROM unread").getFirst()).startsWith("500001");
        other.execute("ROLLBACK");
        assertThat(local.query(LARGE_QUERY + " LIMIT 50000")).hasSize(50_000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN;", "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR"})
    void endsLongestIdleTransactionIfSnapshotsRetainTooManyRows(String prefix) {
        local.execute("CREATE TABLE events (payload text)");
        List<TestSession> readers = List.of(openSession(0), openSession(0));
        for (TestSession reader : readers) {
            local.execute("INSERT INTO events SELECT repeat(md5(g::text), 50) FROM generate_series(1, 1000) g");
            reader.execute("SET read_consistency = strong;" + prefix + " SELECT max(payload) FROM events");
            cluster.compactTables(databaseName);
            reader.execute("SELECT 1");
        }
        await().atMost(Duration.ofSeconds(30)).until(() -> readers.getFirst().disconnected);
        assertThat(readers.getLast().disconnected).isFalse();
    }

    private static String formatPrepare(String name, int literalLength) {
        return "PREPARE %s AS SELECT length('%s')".formatted(name, "x".repeat(literalLength));
    }
}
