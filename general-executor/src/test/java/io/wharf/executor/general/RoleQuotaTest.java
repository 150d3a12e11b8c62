package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.common.Cancellation;
import io.wharf.common.RoleQuota;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.DelayLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each lane runs four queries, and each queue admits one waiting query. */
@Tag("slow")
class RoleQuotaTest {
    private static final String ENDLESS_QUERY =
            "SELECT count(*) FROM generate_series(1, 1000000000000000) i WHERE i % 7 = 8";

    private static TestDatabase createDatabase(Path directory) {
        GeneralExecutorSettings.LaneSettings lane =
                new GeneralExecutorSettings.LaneSettings(1, 1 << 28, false, 4, 4, DelayLimits.createBatch(1));
        return new TestDatabase(
                directory,
                _ -> new GeneralExecutorSettings(directory, lane, lane, 1000, Duration.ofMinutes(1), Duration.ZERO));
    }

    private static Cancellation createStatement(String roleName, int maxLargeQueryCount, long maxSpillBytes) {
        Cancellation cancellation = new Cancellation();
        cancellation.setQuota(new RoleQuota(roleName, maxLargeQueryCount, maxSpillBytes));
        return cancellation;
    }

    private static WharfException runFailingQuery(TestDatabase database, String sql, Cancellation cancellation) {
        return catchThrowableOfType(
                WharfException.class,
                () -> database.startQuery(sql, cancellation).readAllBatches());
    }

    @Test
    void queuesLargeQueriesBeyondLimitOfRole(@TempDir Path directory) {
        Cancellation limited = createStatement("maria", 1, RoleQuota.NO_LIMIT);
        try (TestDatabase database = createDatabase(directory)) {
            List<CompletableFuture<WharfException>> failures = Stream.generate(() -> CompletableFuture.supplyAsync(
                            () -> runFailingQuery(database, ENDLESS_QUERY, limited), Thread::startVirtualThread))
                    .limit(3)
                    .toList();
            try {
                assertThat((WharfException) CompletableFuture.anyOf(failures.toArray(CompletableFuture[]::new))
                                .join())
                        .hasMessageContaining("max_large_queries = 1");
                assertThat(database.runQuery("SELECT count(*) FROM generate_series(1, 5000)"))
                        .isEqualTo("5000");
                assertThat(database.startQuery("SELECT count(*) FROM generate_series(1, 5)", limited)
                                .readAllBatches())
                        .as("a small query of the limited role")
                        .hasSize(1);
            } finally {
                limited.cancel(new WharfException(SqlState.QUERY_CANCELED, "cancelled"));
                failures.forEach(CompletableFuture::join);
            }
        }
    }

    @Test
    void endsQueryThatExceedsSpillLimit(@TempDir Path directory) {
        String sql =
                "SELECT max(r) FROM (SELECT rank() OVER (ORDER BY -i) AS r FROM generate_series(1::bigint, %d) i) AS ranked";
        try (TestDatabase database = createDatabase(directory)) {
            assertThat(runFailingQuery(
                            database,
                            sql.formatted(100_000_000),
                            createStatement("maria", RoleQuota.NO_LIMIT, 1 << 20)))
                    .hasMessage("temporary file size exceeds \"temp_file_limit\" (1024kB)");
            assertThat(database.startQuery(sql.formatted(100_000), createStatement("maria", RoleQuota.NO_LIMIT, 0))
                            .readAllBatches())
                    .hasSize(1);
        }
    }

    @Test
    void chargesNoQueryForLastFilesOfCancelledOne() {
        AtomicLong spillBytes = new AtomicLong();
        SpillQuotas quotas = new SpillQuotas(() -> spillBytes.addAndGet(100));
        Cancellation cancelled = createStatement("maria", 1, 0);
        Cancellation next = createStatement("maria", 1, 0);
        quotas.enforceLimits(List.of(cancelled));
        quotas.enforceLimits(List.of(cancelled));
        quotas.enforceLimits(List.of(next));
        assertThat(cancelled.isCancelled()).isTrue();
        assertThat(next.isCancelled()).isFalse();
    }

    @Test
    void chargesNoRoleForFilesOfOthers() {
        AtomicLong spillBytes = new AtomicLong();
        SpillQuotas quotas = new SpillQuotas(() -> spillBytes.addAndGet(100));
        Cancellation first = createStatement("first", 1, 100);
        Cancellation second = createStatement("second", 1, 150);
        for (int pollCount = 0; pollCount < 5; pollCount++) {
            quotas.enforceLimits(List.of(first, new Cancellation()));
        }
        quotas.enforceLimits(List.of(first, second));
        quotas.enforceLimits(List.of(first, second));
        assertThat(first.isCancelled()).isFalse();
        quotas.enforceLimits(List.of(first, second));
        quotas.enforceLimits(List.of(first, second));
        assertThat(first.isCancelled()).isTrue();
        assertThat(second.isCancelled()).isFalse();
    }
}
