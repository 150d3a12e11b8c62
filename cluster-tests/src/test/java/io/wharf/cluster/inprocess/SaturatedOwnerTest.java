package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.rpc.RpcClient;
import io.wharf.common.rpc.RpcException;
import io.wharf.table.write.Workspace;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SaturatedOwnerTest extends InProcessCluster {
    @Test
    void anOwnerThatAnswersPingsTooLateIsOverloaded() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(2), TIMEOUT));
        InProcessNode owner = startNode("ingest-0");
        owner.createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        // A handler occupies the owner's only RPC thread, as a lack of CPU time would.
        Gate handler = new Gate();
        owner.service.getServer().registerHandler(100, (_, request) -> {
            handler.passGate();
            return CompletableFuture.completedFuture(request);
        });
        try (RpcClient client = owner.service
                .getEnvironment()
                .transport()
                .createClient(new InetSocketAddress(
                        InetAddress.getLoopbackAddress(),
                        owner.service.getNode().address().rpcPort()))) {
            var _ = client.callMethod(100, ByteString.EMPTY, TIMEOUT);
            try {
                handler.awaitArrival();
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
                assertFailsWith(SqlState.INSUFFICIENT_RESOURCES, () -> counters.putCounter(1, 1));
            } finally {
                handler.openGate();
            }
        }
    }

    /** A batch holds about 16 commits, so the queue takes over twice the response timeout. */
    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "etl-0"})
    void aLongQueueThatAdvancesCausesNoRefusal(String writerId) {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(2), TIMEOUT));
        InProcessNode owner = startNode("ingest-0");
        CounterTable atOwner = owner.createCounters(DATABASE);
        CounterTable counters =
                writerId.equals("ingest-0") ? atOwner : startNode(writerId).openCounters(DATABASE);
        owner.store.injectAlways(FaultyStore.Operation.WRITE, "/manifests/", request -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
            return request.get();
        });
        long[] incompressibleValues = new Random(1).longs(8000).toArray();
        List<CompletableFuture<Long>> commits = LongStream.range(0, 200)
                .mapToObj(index -> runInBackground(() -> {
                    try (PinnedSnapshot snapshot = counters.acquireSnapshot()) {
                        return counters.commitWorkspace(CounterTable.stageValues(
                                Workspace.begin(snapshot.getState()),
                                index * incompressibleValues.length,
                                incompressibleValues));
                    }
                }))
                .toList();
        waitUntil(() -> atOwner.countRows() >= 160L * incompressibleValues.length);

        counters.putCounter(-1, 1);

        commits.forEach(commit -> getResult(commit));
        assertThat(counters.countRows()).isEqualTo((long) commits.size() * incompressibleValues.length + 1);
    }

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
