package io.wharf.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ByteRanges;
import io.wharf.store.ObjectStore;
import io.wharf.table.cache.BlockCache;
import io.wharf.table.cache.ObjectTransfers;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.proto.ObjectReference;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Statements that time out leave a bounded amount of work behind. */
class AbandonedReadTest {
    private final CompletableFuture<Boolean> release = new CompletableFuture<>();
    private final AtomicInteger readCount = new AtomicInteger();

    @Test
    void limitsRunningRangeReads(@TempDir Path directory) {
        ByteString content = ByteString.copyFromUtf8("content");
        ObjectTransfers transfers = new ObjectTransfers(Reflection.newProxy(ObjectStore.class, (_, _, _) -> {
            readCount.incrementAndGet();
            release.join();
            return Optional.of(List.of(content));
        }));
        try (BlockCache cache = new BlockCache(transfers, directory, 0)) {
            Supplier<?> read = () -> cache.readRanges(
                    ObjectTransfers.describeBytes(UUID.randomUUID().toString(), content), List.of());
            for (int count = 0; count < 50; count++) {
                expectTimeout(read);
            }
            release.complete(true);
            assertThat(readCount).hasValueLessThanOrEqualTo(16);
            assertThat(new Cancellation().runWithCancellableWaits(read)).isEqualTo(List.of());
        }
    }

    /** The ranges are apart, so the store reads them on two threads. */
    @Test
    void abortsASharedReadOnlyAfterItsLastStatement(@TempDir Path directory) throws Exception {
        ByteString content = ByteString.copyFrom(new byte[1 << 20]);
        Semaphore startedReads = new Semaphore(0);
        Semaphore interruptedReads = new Semaphore(0);
        AtomicBoolean isStalled = new AtomicBoolean();
        ObjectTransfers transfers =
                new ObjectTransfers(Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
                    if (method.isDefault()) {
                        return InvocationHandler.invokeDefault(proxy, method, arguments);
                    }
                    if (isStalled.get()) {
                        startedReads.release();
                        assertThatThrownBy(release::get).isInstanceOf(InterruptedException.class);
                        interruptedReads.release();
                    }
                    return Optional.of(ByteRanges.sliceContent(content, (long) arguments[1], (int) arguments[2]));
                }));
        try (BlockCache cache = new BlockCache(transfers, directory, 0)) {
            ObjectReference object = ObjectTransfers.describeBytes("object", content);
            List<ByteRange> ranges = List.of(new ByteRange(0, 1), new ByteRange(1 << 19, 1));
            // This loads the checksums.
            var _ = cache.readRanges(object, List.of());
            isStalled.set(true);
            Cancellation first = new Cancellation();
            Cancellation second = new Cancellation();
            var _ = first.runWithCancellableWaits(() -> cache.startRead(object, ranges));
            var _ = second.runWithCancellableWaits(() -> cache.startRead(object, ranges));
            assertThat(startedReads.tryAcquire(2, 1, TimeUnit.MINUTES)).isTrue();

            first.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected timeout"));
            assertThat(interruptedReads.tryAcquire(1, TimeUnit.SECONDS)).isFalse();
            second.cancel(new WharfException(SqlState.QUERY_CANCELED, "injected timeout"));
            assertThat(interruptedReads.tryAcquire(2, 1, TimeUnit.MINUTES)).isTrue();

            isStalled.set(false);
            assertThat(cache.readRanges(object, ranges)).hasSize(2);
        }
    }

    @Test
    void skipsQueuedTasks() {
        try (WorkerPool pool = new WorkerPool("reader", 1)) {
            var _ = pool.submitTask(release::join);
            expectTimeout(() -> pool.mapInParallel(List.of(1, 1), readCount::addAndGet));
            release.complete(true);
            assertThat(pool.submitTask(readCount::get).join()).isZero();
        }
    }

    private static void expectTimeout(Supplier<?> work) {
        Cancellation cancellation = new Cancellation();
        WharfException reason = new WharfException(SqlState.QUERY_CANCELED, "injected timeout");
        CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS).execute(() -> cancellation.cancel(reason));
        assertThatThrownBy(() -> cancellation.runWithCancellableWaits(work)).isSameAs(reason);
    }
}
