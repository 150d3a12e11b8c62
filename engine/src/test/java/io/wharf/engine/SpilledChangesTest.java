package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bulk statement whose computed rows do not fit the heap waits for its permit with those rows on disk. */
@Tag("slow")
class SpilledChangesTest extends EngineTestBase {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(1, TIMEOUT, 64 << 20, 1);
    }

    @BeforeEach
    void createTables() {
        local.execute("""
                CREATE TABLE source AS SELECT i AS id, repeat(md5(i::text), CASE WHEN i % 1000 = 0 THEN 20000 ELSE 30 END) AS body,
                    nullif(i % 7, 0) * 1.50 AS price, ARRAY[i, NULL] AS items, i * interval '1 hour' AS duration
                FROM generate_series(1, 6000) i""");
        local.execute("CREATE TABLE target (LIKE source, PRIMARY KEY (id))");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void insertsAndUpdatesAllRows(String enablesLocalExecutor) throws Exception {
        local.execute("SET enable_local_executor = " + enablesLocalExecutor);
        local.execute("CREATE SEQUENCE numbers");

        assertThat(runBehindBulkStatement(() -> local.query(
                        "INSERT INTO target SELECT * FROM source WHERE nextval('numbers') > 0 RETURNING id, price")))
                .containsExactlyInAnyOrderElementsOf(local.query("SELECT id, price FROM source"));
        assertThat(local.queryValue("SELECT nextval('numbers')")).isEqualTo("6001");
        assertThat(runBehindBulkStatement(() -> local.query("UPDATE target SET body = body || 'x' RETURNING id")))
                .hasSize(6000);

        assertThat(local.query("SELECT id, md5(body), price, items, duration FROM target ORDER BY id"))
                .isEqualTo(local.query("SELECT id, md5(body || 'x'), price, items, duration FROM source ORDER BY id"));
    }

    @Test
    void endsTheWaitAtTheStatementTimeout() {
        local.execute("SET statement_timeout = '1s'");
        openSession(0)
                .copyRows(
                        "accounts",
                        streamAccounts(
                                10,
                                60,
                                10_000,
                                () -> local.expectError("INSERT INTO target SELECT * FROM source", "57014")));

        local.execute("RESET statement_timeout");
        local.execute("INSERT INTO target SELECT * FROM source");
        assertThat(local.queryValue("SELECT count(*) FROM target")).isEqualTo("6000");
    }

    /** A COPY holds the only permit until {@code statement} waits for it or has ended. */
    private List<String> runBehindBulkStatement(Supplier<List<String>> statement) throws Exception {
        FutureTask<List<String>> result = new FutureTask<>(statement::get);
        TestSession loader = openSession(0);
        loader.execute("BEGIN");
        loader.copyRows("accounts", streamAccounts(10, 60, 10_000, () -> {
            Thread thread = Thread.startVirtualThread(result);
            await().atMost(TIMEOUT).until(() -> result.isDone() || isWaitingForPermit(thread));
        }));
        loader.execute("ROLLBACK");
        return result.get();
    }

    private static boolean isWaitingForPermit(Thread thread) {
        return Arrays.stream(thread.getStackTrace())
                .anyMatch(frame -> frame.getMethodName().equals("acquirePermit"));
    }
}
