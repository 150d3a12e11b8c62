package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.Role;
import io.wharf.catalog.ScramVerifier;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.commit.node.PeerMethod;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Leases move to a node only if it needs them, and return only if the holder reaches it. */
class UnreachableNodeTest extends InProcessCluster {
    @Test
    void vacuumFullTakesTheDatabaseFromAnUnreachableOwner() {
        catalog.putRole(new Role("admin", true, ScramVerifier.createFromPassword("secret")));
        setOptions(createOptions(Duration.ofSeconds(3), Duration.ZERO, Duration.ofSeconds(1), TIMEOUT));
        CounterTable atOwner = startNode("ingest-0").createCounters(DATABASE);
        atOwner.putCounter(1, 1);
        atOwner.putCounter(1, 2);
        network.isolateNode("ingest-0");
        InProcessNode etl = startNode("etl-0");
        try (InProcessEngine engine = new InProcessEngine(etl)) {
            waitUntilAsserted(() -> engine.executeString(DATABASE, "VACUUM FULL counters"));
        }
        CounterTable counters = etl.openCounters(DATABASE);
        assertThat(etl.ownsDatabase(counters)).isTrue();
        assertThat(counters.readCounters()).hasSize(1).containsEntry(1L, 2L);
        try (var snapshot = counters.acquireSnapshot()) {
            assertThat(snapshot.getState().getTailBytes()).isZero();
        }
    }

    @Test
    void aNodeThatRejectsConnectionsReclaimsNoLease() {
        AtomicBoolean isRejecting = new AtomicBoolean(true);
        PeerInterceptor firewall = new PeerInterceptor() {
            @Override
            public CompletableFuture<ByteString> interceptCall(
                    String targetNodeId,
                    PeerMethod method,
                    Duration timeout,
                    Supplier<CompletableFuture<ByteString>> call) {
                return isRejecting.get()
                        ? CompletableFuture.failedFuture(
                                new RpcException(RpcException.Reason.CONNECTION_LOST, false, "injected"))
                        : call.get();
            }

            @Override
            public boolean acceptsPush(String sourceNodeId) {
                return true;
            }
        };
        try (RpcTransport transport = new RpcTransport("test-rpc", 1, "test secret");
                CommitService holder = CommitService.start(
                        new NodeAddress("etl-0", "etl", "127.0.0.1", 0, 0),
                        new CommitEnvironment(
                                store,
                                createTableStorage(store),
                                transport,
                                MANUAL_FAILOVER,
                                Ticker.systemTicker(),
                                new ClusterClock(InstantSource.system(), Ticker.systemTicker()),
                                firewall))) {
            holder.createDatabase(DATABASE);
            catalog.updateTopology(
                    topology -> topology.updateDatabases(_ -> true, database -> database.withPreferredGroup("ingest")));
            setOptions(createOptions(Duration.ofHours(1), Duration.ZERO, Duration.ofSeconds(1), TIMEOUT));
            startNode("ingest-0");
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
            assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
            isRejecting.set(false);
            waitUntil(() -> readLease(DATABASE).nodeId().equals("ingest-0"));
        }
    }
}
