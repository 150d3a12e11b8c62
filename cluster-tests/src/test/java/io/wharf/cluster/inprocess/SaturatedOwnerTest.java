package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.rpc.RpcException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SaturatedOwnerTest extends InProcessCluster {
    @Test
    void anOwnerThatCommitsButAnswersLateIsOverloaded() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(4), TIMEOUT));
        InProcessNode owner = startNode("ingest-0");
        CounterTable atOwner = owner.createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        // The requests of one group time out in its queue, while those of another group commit.
        AtomicBoolean hasBacklog = new AtomicBoolean(true);
        AtomicInteger timeoutCount = new AtomicInteger();
        network.injectOnce("etl-0", new FaultyNetwork.Fault() {
            @Override
            public CompletableFuture<ByteString> interceptCall(Supplier<CompletableFuture<ByteString>> call) {
                if (!hasBacklog.get()) {
                    return call.get();
                }
                network.injectOnce("etl-0", this);
                counters.database
                        .acquireSnapshot(atOwner.incrementCounter(0), false)
                        .close();
                timeoutCount.incrementAndGet();
                return CompletableFuture.failedFuture(new RpcException(RpcException.Reason.TIMEOUT, true, "injected"));
            }
        });
        CompletableFuture<Long> queuedCommit = runInBackground(() -> counters.putCounter(1, 1));
        waitUntil(() -> timeoutCount.get() > 2);

        assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> counters.putCounter(2, 2));

        hasBacklog.set(false);
        getResult(queuedCommit);
        assertThat(readFromStorage(DATABASE)).containsOnlyKeys(0L, 1L);
    }
}
