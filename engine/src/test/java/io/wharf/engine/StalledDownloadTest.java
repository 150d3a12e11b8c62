package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement ends while storage does not answer its reads, and that affects no other statement. */
@Tag("slow")
class StalledDownloadTest extends EngineTestBase {
    private static final String TOTALS_QUERY = "SELECT count(*), sum(amount), count(DISTINCT code) FROM events";
    private static final String EXPECTED_TOTALS = "60000|60000|60000";

    private CompletableFuture<Void> release = new CompletableFuture<>();
    private CompletableFuture<Void> firstStalledRead = new CompletableFuture<>();

    static Stream<String> listStatements() {
        return Stream.of(
                "SELECT code FROM events WHERE id = 7",
                "SELECT sum(amount) FROM events",
                "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY code) r FROM events) ranked",
                "TABLE events",
                "UPDATE events SET amount = amount + 1 WHERE id = 7",
                "UPDATE events SET amount = amount + 1",
                "DELETE FROM events WHERE id IN (7, 20007, 40007)",
                "INSERT INTO events VALUES (7, '', 0) ON CONFLICT (id) DO UPDATE SET amount = 2",
                "INSERT INTO events SELECT id, '', 0 FROM generate_series(1, 60000) id",
                "MERGE INTO events USING generate_series(1::bigint, 60000) s(id) ON events.id = s.id WHEN MATCHED THEN UPDATE SET amount = 2",
                "CREATE TABLE copied AS TABLE events",
                "ALTER TABLE events ALTER amount TYPE bigint USING amount + 1");
    }

    @BeforeEach
    void createFiles() {
        for (int firstId = 1; firstId < 60_000; firstId += 20_000) {
            local.execute("CREATE TABLE IF NOT EXISTS events (id bigint PRIMARY KEY, code text, amount int)");
            // Consecutive ascending keys would be found without a read.
            local.execute("INSERT INTO events SELECT id, md5(id::text), 1 FROM generate_series(%d, %d, -1) id"
                    .formatted(firstId + 19_999, firstId));
        }
    }

    @AfterEach
    void releaseReads() {
        cluster.beforeRead = _ -> {};
        release.complete(null);
    }

    @ParameterizedTest
    @MethodSource("listStatements")
    void timeoutEndsStatement(String sql) {
        stallReads("/data/");
        remote.execute("SET statement_timeout = '500ms'");
        remote.expectError(sql, "57014");
        assertThat(release).isNotDone();

        releaseReads();
        remote.execute("RESET statement_timeout");
        assertThat(remote.query(TOTALS_QUERY)).containsExactly(EXPECTED_TOTALS);
    }

    @Test
    void cancellationDoesNotFailStatementThatNeedsSameFiles() {
        stallReads("/data/");
        CompletableFuture<Void> cancelled = startCancelledStatement("DELETE FROM events WHERE id = 7");
        CompletableFuture<List<String>> other = CompletableFuture.supplyAsync(
                () -> openSession(1).query("SELECT amount FROM events WHERE id = 7"), Thread::startVirtualThread);
        remote.session.cancelStatement();
        cancelled.join();
        assertThat(release).isNotDone();

        releaseReads();
        assertThat(other.join()).containsExactly("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT * FROM accounts FOR VERSION AS OF 3", "TABLE wharf_commits"})
    void cancellationEndsReadOfLog(String sql) {
        stallReads("/manifests/" + "0".repeat(19) + 1);
        CompletableFuture<Void> cancelled = startCancelledStatement(sql);
        remote.session.cancelStatement();
        cancelled.join();
        assertThat(release).isNotDone();
    }

    /** Returns once {@code sql} waits for storage. */
    private CompletableFuture<Void> startCancelledStatement(String sql) {
        CompletableFuture<Void> statement =
                CompletableFuture.runAsync(() -> remote.expectError(sql, "57014"), Thread::startVirtualThread);
        CompletableFuture.anyOf(statement, firstStalledRead).join();
        return statement;
    }

    private void stallReads(String keyPart) {
        release = new CompletableFuture<Void>().completeOnTimeout(null, 10, TimeUnit.SECONDS);
        firstStalledRead = new CompletableFuture<>();
        cluster.beforeRead = key -> {
            if (key.contains(keyPart)) {
                firstStalledRead.complete(null);
                release.join();
            }
        };
    }
}
