package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Ticker;
import io.wharf.cluster.harness.KnownIssue;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.AdmissionQueue;
import io.wharf.executor.general.GeneralExecutorSettings;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.state.StoredFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Waits and reads that must end with their statement. */
class TimeBoundKnownIssuesTest extends InProcessCluster {
    private static final Duration REACTION_TIMEOUT = Duration.ofSeconds(1);

    private final Cancellation cancellation = new Cancellation();

    @AfterEach
    void cancelStatement() {
        cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected timeout"));
    }

    @Test
    void refusesAHeavyQueryThatWaitsBehindALongScan(@TempDir Path directory) {
        AtomicLong nowNanos = new AtomicLong();
        AdmissionQueue queue = new AdmissionQueue(
                "a heavy query",
                1,
                GeneralExecutorSettings.createDefault(directory, 2, 1L << 30)
                        .heavy()
                        .delayLimits(),
                new Ticker() {
                    @Override
                    public long read() {
                        return nowNanos.get();
                    }
                });
        queue.acquirePermit(TIMEOUT, cancellation);
        CompletableFuture<WharfException> refusal = new CompletableFuture<>();
        Thread query = Thread.startVirtualThread(() -> refusal.complete(
                catchThrowableOfType(WharfException.class, () -> queue.runWithPermit(false, cancellation, () -> {}))));
        waitUntil(() -> query.getState() == Thread.State.WAITING);

        while (nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(100)) < TimeUnit.MINUTES.toNanos(10)) {
            queue.refuseExcessRequests();
        }

        assertThat(refusal).as("the refusal after a wait of 10 minutes").succeedsWithin(REACTION_TIMEOUT);
        assertThat(refusal.join().getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    }

    @Test
    void endsAStartedReadWithItsStatement() {
        assertReadEndsWithItsStatement(table -> table::readCounters);
    }

    @Test
    @KnownIssue(isIntermittent = true, failurePattern = "the end of the read after its statement")
    void endsTheLoadOfAKeyIndexWithItsStatement() {
        assertReadEndsWithItsStatement(table -> () -> {
            try (PinnedSnapshot snapshot = table.acquireSnapshot()) {
                return ((StoredFile) CounterTable.listSealedSegments(snapshot, true)
                                .getFirst()
                                .data())
                        .loadKeyIndex();
            }
        });
    }

    /** Storage never answers the first read of a data object. */
    private void assertReadEndsWithItsStatement(Function<CounterTable, Supplier<Object>> createStatement) {
        startNode("ingest-0").createCounters(DATABASE).putDescendingFile();
        InProcessNode reader = startNode("science-0");
        CounterTable table = reader.openCounters(DATABASE);
        CompletableFuture<Boolean> readStart = new CompletableFuture<>();
        CompletableFuture<Boolean> readEnd = new CompletableFuture<>();
        CountDownLatch response = new CountDownLatch(1);
        reader.store.injectOnce(FaultyStore.Operation.READ, "/data/", request -> {
            readStart.complete(true);
            try {
                response.await();
                return request.get();
            } catch (InterruptedException exception) {
                throw new StoreUnavailableException("the read was interrupted", exception);
            } finally {
                readEnd.complete(true);
            }
        });
        try {
            CompletableFuture<?> statement =
                    runInBackground(() -> cancellation.runWithCancellableWaits(createStatement.apply(table)));
            getResult(readStart);
            cancelStatement();
            assertFailsWith(SqlState.QUERY_CANCELED, () -> getResult(statement));

            assertThat(readEnd).as("the end of the read after its statement").succeedsWithin(REACTION_TIMEOUT);
        } finally {
            response.countDown();
        }
    }
}
