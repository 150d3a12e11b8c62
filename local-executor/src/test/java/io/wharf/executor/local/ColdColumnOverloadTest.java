package io.wharf.executor.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.executor.local.cache.ColumnCache;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.cache.TableCache;
import io.wharf.table.DataFileCache;
import io.wharf.table.TableSnapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements arrive faster than their node can read the columns that are not in its cache. */
@Tag("slow")
class ColdColumnOverloadTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheExcessStatements(boolean isScan, @TempDir Path directory) throws InterruptedException {
        CountDownLatch readsResume = new CountDownLatch(1);
        CountDownLatch refusal = new CountDownLatch(1);
        try (MutatingDatabase database = new MutatingDatabase(directory, 1);
                ColumnCache columns = new ColumnCache(
                        blockReads(database.getFileCache(), readsResume),
                        new ColumnCache.Settings(directory.resolve("columns"), 1 << 30, 1 << 26, Duration.ZERO));
                ExecutorService sessions = Executors.newCachedThreadPool()) {
            TableSnapshot table = database.getSnapshot().getTable(1);
            try {
                for (int count = 0; count < 400 && !refusal.await(50, TimeUnit.MILLISECONDS); count++) {
                    sessions.execute(() -> {
                        try {
                            readColumn(columns.getTable(1), table, isScan);
                        } catch (WharfException error) {
                            assertThat(error.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
                            refusal.countDown();
                        }
                    });
                }
            } finally {
                readsResume.countDown();
            }
            assertThat(refusal.getCount()).as("missing refusals").isZero();
            sessions.shutdown();
            assertThat(sessions.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
            readColumn(columns.getTable(1), table, isScan);
        }
    }

    @Test
    void skipsTheQueuedReadsOfACancelledStatement(@TempDir Path directory) {
        AtomicInteger readCount = new AtomicInteger();
        try (MutatingDatabase database = new MutatingDatabase(directory, 1);
                ColumnCache columns = new ColumnCache(
                        Reflection.newProxy(DataFileCache.class, (_, method, arguments) -> {
                            readCount.addAndGet(method.getName().equals("startRowRead") ? 1 : 0);
                            return method.invoke(database.getFileCache(), arguments);
                        }),
                        new ColumnCache.Settings(directory.resolve("columns"), 1 << 30, 1 << 26, Duration.ZERO))) {
            TableSnapshot table = database.getSnapshot().getTable(1);
            Cancellation cancellation = new Cancellation();
            cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected cancellation"));
            for (int count = 0; count < 100; count++) {
                assertThatThrownBy(() -> readColumn(columns.getTable(1), table, false, cancellation))
                        .hasMessage("injected cancellation");
            }
            readColumn(columns.getTable(1), table, false);
            assertThat(readCount).hasValue(1);
        }
    }

    private static void readColumn(TableCache cache, TableSnapshot table, boolean isScan) {
        readColumn(cache, table, isScan, new Cancellation());
    }

    private static void readColumn(TableCache cache, TableSnapshot table, boolean isScan, Cancellation cancellation) {
        SegmentReader file = cache.openSegment(table.getSegments().getLast());
        List<ColumnUse> uses =
                List.of(new ColumnUse(table.getDefinition().columns().getFirst(), ColumnUse.Kind.VALUES));
        if (isScan) {
            cache.admitScan(table, List.of(file), uses, cancellation);
        } else {
            List<TableCache.SegmentRows> rows = List.of(new TableCache.SegmentRows(file, IntArrayList.of(0)));
            assertThat(cache.admitLookup(table, rows, uses, cancellation)).hasSize(1);
        }
    }

    private static DataFileCache blockReads(DataFileCache files, CountDownLatch readsResume) {
        return Reflection.newProxy(DataFileCache.class, (_, method, arguments) -> {
            if (Set.of("startRowRead", "openColumn").contains(method.getName())) {
                readsResume.await();
            }
            return method.invoke(files, arguments);
        });
    }
}
