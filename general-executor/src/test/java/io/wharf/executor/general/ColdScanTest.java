package io.wharf.executor.general;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.common.Cancellation;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowStream;
import io.wharf.table.cache.ReadStatistics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans of a table that is several times the cache with scans of the same rows in a cache that holds them. */
@Tag("slow")
class ColdScanTest {
    private static final int FILE_COUNT = 24;
    private static final long CACHE_BYTES = 1 << 20;
    private static TestDatabase uncached;
    private static TestDatabase cached;
    private static Path cacheDirectory;

    @BeforeAll
    static void createTables(@TempDir Path directory) {
        cacheDirectory = directory.resolve("uncached/objects");
        uncached = new TestDatabase(directory.resolve("uncached"), CACHE_BYTES, settings -> settings);
        cached = new TestDatabase(directory.resolve("cached"), settings -> settings);
        for (TestDatabase database : List.of(uncached, cached)) {
            database.executeStatement("CREATE TABLE t (id int, code text, price numeric, waits interval[])");
            for (int first = 0; first < FILE_COUNT * 10_000; first += 10_000) {
                database.executeStatement("""
                        INSERT INTO t SELECT i, CASE WHEN i %% 7 > 0 THEN md5(i::text) END, i %% 100 * 0.5,
                            ARRAY[i %% 3 * interval '1 day'] FROM generate_series(%d, %d) i""".formatted(first, first + 9999));
            }
            database.addColumn("t", "added", SqlType.INTEGER, "5");
            database.executeStatement("DELETE FROM t WHERE id % 1000 = 3 OR id BETWEEN 30000 AND 39990");
            database.executeStatement("UPDATE t SET added = 6 WHERE id % 500 = 1");
        }
    }

    @AfterAll
    static void closeDatabases() {
        uncached.close();
        cached.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM t",
                "SELECT added, waits, count(code), max(code), sum(price), sum(id) FROM t GROUP BY 1, 2 ORDER BY 1, 2",
                "SELECT count(*), min(b.code) FROM t a JOIN t b ON a.id = b.id + 1",
                "SELECT * FROM t ORDER BY code LIMIT 5",
                "SELECT count(*) FROM (SELECT code FROM t LIMIT 10) s",
                "WITH RECURSIVE r(i) AS (SELECT 10 UNION ALL SELECT id FROM r, t WHERE id = i + 1 AND i < 13) SELECT * FROM r"
            })
    void givesTheAnswersOfACachedTable(String sql) {
        assertThat(uncached.runQuery(sql)).isEqualTo(cached.runQuery(sql));
    }

    @Test
    void keepsTheCacheWithinItsCapacity() throws InterruptedException {
        assertThat(cached.getCacheSizeBytes()).isGreaterThan(3 * CACHE_BYTES);
        CompletableFuture<String> result =
                CompletableFuture.supplyAsync(() -> uncached.runQuery("SELECT count(DISTINCT code) FROM t"));
        while (!result.isDone()) {
            assertThat(uncached.getCacheSizeBytes()).isLessThanOrEqualTo(CACHE_BYTES * 11 / 10);
            Thread.sleep(1);
        }
        assertThat(result.join()).isEqualTo(cached.runQuery("SELECT count(DISTINCT code) FROM t"));
        assertThat(cacheDirectory.toFile().list()).hasSizeLessThan(FILE_COUNT / 2);
    }

    @Test
    void scanSucceedsAfterFailedAndAbandonedOnes() {
        assertThatThrownBy(() -> uncached.runQuery("SELECT sum(1 / (id - 100000)) FROM t"))
                .hasMessage("division by zero");
        try (RowStream rows = uncached.startQuery("SELECT code FROM t, generate_series(1, 100)", new Cancellation())) {
            assertThat(rows.readBatch()).isNotNull();
        }
        String sql = "SELECT max(code) FROM t WHERE id BETWEEN 100000 AND 139999";
        assertThat(uncached.runQuery(sql)).isEqualTo(cached.runQuery(sql));
    }

    @Test
    void fetchesOnlyTheScannedColumnsOnce(@TempDir Path directory) {
        try (TestDatabase database = new TestDatabase(directory, 1 << 30, 250_000, settings -> settings)) {
            database.executeStatement("CREATE TABLE t (a float8, b float8, c text, d text)");
            database.executeStatement(
                    "INSERT INTO t SELECT random(), random(), md5(i::text), md5((-i)::text) FROM generate_series(1, 400000) i");
            String sql = "SELECT max(a), max(b) FROM t";
            String expected = database.runQuery(sql);
            database.clearCache();
            long columnBytes = 2 * 400_000 * Double.BYTES;

            ReadStatistics coldReads = new ReadStatistics();
            assertThat(coldReads.measureReads(() -> database.runQuery(sql))).isEqualTo(expected);
            assertThat(coldReads.getFetchedBytes()).isBetween(columnBytes * 8 / 10, columnBytes * 12 / 10);

            ReadStatistics warmReads = new ReadStatistics();
            assertThat(warmReads.measureReads(() -> database.runQuery(sql))).isEqualTo(expected);
            assertThat(warmReads.getFetchedBytes()).isZero();
            assertThat(warmReads.getReadBytes()).isGreaterThan(columnBytes * 8 / 10);
        }
    }

    @Test
    void readsAheadButNotInSkippedRowGroups(@TempDir Path directory) {
        try (TestDatabase database = new TestDatabase(directory, 1 << 30, 1_000_000, settings -> settings)) {
            database.executeStatement("CREATE TABLE t (id int, a float8)");
            database.executeStatement("INSERT INTO t SELECT i, random() FROM generate_series(1, 1900000) i");
            database.clearCache();
            ReadStatistics reads = new ReadStatistics();
            assertThat(reads.measureReads(() ->
                            database.runQuery("SELECT count(DISTINCT a) FROM t WHERE id BETWEEN 300001 AND 300100")))
                    .isEqualTo("100");
            assertThat(reads.getFetchedBytes()).isBetween(500_000L, 1_500_000L);

            AtomicInteger runningCount = new AtomicInteger();
            AtomicInteger maxRunningCount = new AtomicInteger();
            database.setFetchListener(() -> {
                maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(30));
                runningCount.decrementAndGet();
            });
            assertThat(database.runQuery("SELECT sum(a) > 0 FROM t")).isEqualTo(database.runQuery("SELECT true"));
            assertThat(maxRunningCount).hasValueGreaterThan(1);
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void queriesThatWaitForTheStoreTakeNoPermitsOfCachedOnes(@TempDir Path directory) {
        CountDownLatch stallEnd = new CountDownLatch(1);
        try (TestDatabase database = new TestDatabase(
                directory,
                settings -> new GeneralExecutorSettings(
                        settings.spillDirectory(),
                        settings.light(),
                        settings.heavy(),
                        settings.maxLightRowCount(),
                        Duration.ofHours(1),
                        settings.stalledResultTimeout()))) {
            for (String table : List.of("cold1", "cold2", "warm")) {
                database.executeStatement("CREATE TABLE " + table + " (id int)");
                database.executeStatement("INSERT INTO " + table + " SELECT generate_series(1, 2000)");
            }
            database.clearCache();
            String expected = database.runQuery("SELECT sum(id) FROM warm");
            // The light lane has two permits.
            CountDownLatch stalledQueries = new CountDownLatch(2);
            database.setFetchListener(() -> {
                stalledQueries.countDown();
                Uninterruptibles.awaitUninterruptibly(stallEnd);
            });
            List<CompletableFuture<String>> results = Stream.of("cold1", "cold2")
                    .map(table -> CompletableFuture.supplyAsync(
                            () -> database.runQuery("SELECT sum(id) FROM " + table), Thread::startVirtualThread))
                    .toList();
            Uninterruptibles.awaitUninterruptibly(stalledQueries);

            assertThat(database.runQuery("SELECT sum(id) FROM warm")).isEqualTo(expected);

            stallEnd.countDown();
            assertThat(results).allMatch(result -> result.join().equals(expected));
        } finally {
            stallEnd.countDown();
        }
    }

    @Test
    void absentFileFailsTheScan(@TempDir Path directory) {
        try (TestDatabase database = new TestDatabase(directory, 1, settings -> settings)) {
            database.executeStatement("CREATE TABLE t (id int)");
            database.executeStatement("INSERT INTO t SELECT generate_series(1, 50000)");
            // Files that were uploading together may all have stayed in the cache. A later file evicts them.
            database.executeStatement("CREATE TABLE other (id int)");
            database.executeStatement("INSERT INTO other SELECT generate_series(1, 5000)");
            database.deleteStoredObjects();
            assertThatThrownBy(() -> database.runQuery("SELECT sum(id) FROM t")).hasMessage("snapshot too old");
        }
    }
}
