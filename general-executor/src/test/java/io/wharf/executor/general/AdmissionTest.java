package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.reflect.Reflection;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.DelayLimits;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.FixedSession;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each lane runs one query, queues one and keeps one unfinished result open. */
@Tag("slow")
class AdmissionTest {
    private static final String ENDLESS_QUERY =
            "SELECT count(*) FROM generate_series(1, 1000000000000000) i WHERE i % 7 = 8";
    private static final String LARGE_RESULT = "SELECT i FROM generate_series(1, 100000000) i";

    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
    private final Cancellation cancellation = new Cancellation();
    private TestDatabase database;

    @BeforeEach
    void openDatabase(@TempDir Path directory) {
        database = createDatabase(directory, Duration.ofMinutes(1));
    }

    private static TestDatabase createDatabase(Path directory, Duration lightTimeout) {
        GeneralExecutorSettings.LaneSettings lane =
                new GeneralExecutorSettings.LaneSettings(1, 1 << 28, false, 1, 1, DelayLimits.createBatch(1));
        return new TestDatabase(
                directory, _ -> new GeneralExecutorSettings(directory, lane, lane, 1000, lightTimeout, Duration.ZERO));
    }

    @AfterEach
    void closeDatabase() {
        cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "the test has ended"));
        clients.close();
        database.close();
    }

    @Test
    void refusesExcessQueryAndCancelsRunningAndWaitingOnes() {
        List<CompletableFuture<WharfException>> failures = Stream.generate(
                        () -> CompletableFuture.supplyAsync(this::runEndlessQuery, clients))
                .limit(3)
                .toList();
        WharfException refusal = (WharfException) CompletableFuture.anyOf(failures.toArray(CompletableFuture[]::new))
                .join();
        assertThat(refusal.getHint()).isEqualTo("retry_after_ms=1000");
        assertThat(database.runQuery("SELECT count(*) FROM generate_series(1, 5)"))
                .as("the light lane")
                .isEqualTo("5");

        cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "cancelled"));
        assertThat(failures.stream().map(failure -> failure.join().getSqlState()))
                .containsExactlyInAnyOrder(
                        SqlState.INSUFFICIENT_RESOURCES, SqlState.QUERY_CANCELED, SqlState.QUERY_CANCELED);
        assertThat(database.runQuery("SELECT count(*) FROM generate_series(1, 5000)"))
                .isEqualTo("5000");
    }

    @Test
    void servesOthersWhileResultsStayUnread() {
        try (RowStream first = database.startQuery(LARGE_RESULT, cancellation);
                RowStream second = database.startQuery(LARGE_RESULT, cancellation)) {
            assertThat(database.runQuery("SELECT count(*) FROM generate_series(1, 5000)"))
                    .isEqualTo("5000");
            assertThatThrownBy(() -> List.of(first.readBatch(), second.readBatch()))
                    .hasMessageContaining("the result was not read");
        }
    }

    @Test
    void restartsSlowLightQueryInHeavyLane(@TempDir Path directory) {
        database.close();
        database = createDatabase(directory, Duration.ofMillis(50));
        String sql =
                "SELECT count(*) FROM generate_series(1, 300) a, generate_series(1, 300) b, generate_series(1, 300) c WHERE md5((a * b * c % 11)::text) < '' AND a < 50";
        assertThat(database.explainQuery(sql).getFirst()).contains("light");
        assertThat(database.runQuery(sql)).isEqualTo("0");
    }

    @Test
    void doesNotRestartLightQueryAfterSideEffect(@TempDir Path directory) {
        Duration lightTimeout = Duration.ofSeconds(1);
        database.close();
        database = createDatabase(directory, lightTimeout);
        assertThat(database.runQuery("SELECT random(1, 1)"))
                .as("warm-up of the worker's callbacks")
                .isEqualTo("1");
        AtomicInteger changeCount = new AtomicInteger();
        database.setSession(Reflection.newProxy(SessionContext.class, (_, method, arguments) -> {
            if (!method.getName().equals("changeSetting")) {
                return method.invoke(new FixedSession(ZoneOffset.UTC), arguments);
            }
            changeCount.incrementAndGet();
            Thread.sleep(lightTimeout.multipliedBy(2));
            return null;
        }));
        database.runQuery("SELECT set_config('application_name', 'test', false)");
        assertThat(changeCount).hasValue(1);
    }

    @Test
    void streamsLargeResultInOrder() {
        long expected = 0;
        for (RowBatch batch : database.startQuery(
                        "SELECT i FROM generate_series(1, 500000) i ORDER BY i DESC", cancellation)
                .readAllBatches()) {
            assertThat(batch.getColumn(0).getValue(0)).isEqualTo(500_000 - expected);
            expected += batch.rowCount();
        }
        assertThat(expected).isEqualTo(500_000);
    }

    private WharfException runEndlessQuery() {
        return catchThrowableOfType(WharfException.class, () -> database.startQuery(ENDLESS_QUERY, cancellation));
    }
}
