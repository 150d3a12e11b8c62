package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.CommitService;
import io.wharf.commit.node.ClusterClock;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.PeerInterceptor;
import io.wharf.commit.node.PeerMethod;
import io.wharf.common.SqlState;
import io.wharf.common.rpc.RpcException;
import io.wharf.common.rpc.RpcTransport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Takeovers with slow storage, many failures and partitions between compute nodes. */
class FailureDetectionTest extends InProcessCluster {
    @Test
    void replacesAPausedOwnerWhileHeartbeatReadsAreSlow() {
        setOptions(AUTOMATIC_FAILOVER);
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        InProcessNode watcher = startNode("etl-0");
        watcher.store.injectAlways(Operation.READ, "/heartbeats/", request -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(600));
            return request.get();
        });

        pauseNode(owner);

        waitUntil(() -> watcher.ownsDatabase(counters));
    }

    @Test
    void timesManySilentNodesConcurrently() {
        setOptions(AUTOMATIC_FAILOVER);
        network.isolateNode("ingest-0");
        startNode("ingest-0");

        catalog.updateTopology(topology -> {
            Topology updated = topology;
            for (int index = 1; index < 100; index++) {
                updated = updated.registerNode(new NodeAddress("ingest-" + index, "ingest", "127.0.0.1", 0, 0));
            }
            return updated;
        });

        waitUntil(() -> catalog.readTopology().getUpNodes().size() == 1);
    }

    @Test
    void aNodeThatWatchesOnlyOneSilentNodeTimesAllHeartbeats() {
        setOptions(createOptions(Duration.ofSeconds(3), Duration.ZERO, Duration.ofSeconds(1), TIMEOUT));
        network.isolateNode("etl-0");
        InProcessNode watcher = startNode("etl-0");
        Topology registered = catalog.updateTopology(topology -> {
            Topology updated =
                    topology.registerNode(new NodeAddress("maintenance-0", "maintenance", "127.0.0.1", 0, 0));
            for (String groupName : List.of("dashboards", "dev")) {
                for (int index = 0; index < 4; index++) {
                    updated = updated.registerNode(
                            new NodeAddress(groupName + "-" + index, groupName, "127.0.0.1", 0, 0));
                }
            }
            return updated;
        });
        assertThat(registered.rankWatchedNodes(watcher.service.getNode())).hasSize(1);

        await().atMost(Duration.ofSeconds(12))
                .until(() -> catalog.readTopology().getUpNodes().size() == 1);
    }

    @Test
    void movesAnUnreachableOwnersDatabaseToTheOnlyOtherNodeOnce() {
        setOptions(createOptions(Duration.ofSeconds(3), Duration.ZERO, Duration.ofSeconds(1), TIMEOUT));
        startNode("ingest-0").createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);

        network.isolateNode("ingest-0");

        waitUntilAsserted(() -> counters.putCounter(1, 1));
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
        assertThat(readLease(DATABASE).epoch()).isEqualTo(2);
        network.restoreLinks();
        waitUntil(() -> readLease(DATABASE).nodeId().equals("ingest-0"));
    }

    @Test
    void aNodeWhoseConnectionsAreRejectedTakesNoLeaseFromALiveOwner() {
        startNode("etl-0").createCounters(DATABASE);
        catalog.updateTopology(
                topology -> topology.updateDatabases(_ -> true, database -> database.withPreferredGroup("ingest")));
        AtomicInteger callCount = new AtomicInteger();
        PeerInterceptor firewall = new PeerInterceptor() {
            @Override
            public CompletableFuture<ByteString> interceptCall(
                    String targetNodeId,
                    PeerMethod method,
                    Duration timeout,
                    Supplier<CompletableFuture<ByteString>> call) {
                callCount.incrementAndGet();
                return CompletableFuture.failedFuture(
                        new RpcException(RpcException.Reason.CONNECTION_REFUSED, false, "injected"));
            }

            @Override
            public boolean acceptsPush(String sourceNodeId) {
                return false;
            }
        };

        try (RpcTransport transport = new RpcTransport("test-rpc", 1, "test secret");
                var _ = CommitService.start(
                        new NodeAddress("ingest-0", "ingest", "127.0.0.1", 0, 0),
                        new CommitEnvironment(
                                store,
                                createTableStorage(store),
                                transport,
                                CommitOptions.DEFAULT,
                                Ticker.systemTicker(),
                                new ClusterClock(InstantSource.system(), Ticker.systemTicker()),
                                firewall))) {
            waitUntil(() -> callCount.get() > 20);
            assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
        }
    }

    @Test
    void refusesABulkWriteWhoseOwnerFallsSilentDuringItsAnnouncement() {
        setOptions(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofSeconds(2), TIMEOUT));
        startNode("ingest-0").createCounters(DATABASE);
        CounterTable counters = startNode("etl-0").openCounters(DATABASE);
        CompletableFuture<ByteString> response = new CompletableFuture<>();
        network.injectOnce("etl-0", _ -> {
            network.isolateNode("ingest-0");
            return response;
        });

        CompletableFuture<Long> commit = runInBackground(() -> counters.putRange(0, CounterTable.BULK_ROW_COUNT, 1));

        try {
            waitUntil(commit::isDone);
            assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> getResult(commit));
        } finally {
            response.complete(ByteString.EMPTY);
        }
    }

    @Test
    void aNodeThatHasJustRejoinedEvictsAnUnreachableOwner() {
        InProcessNode owner = startNode("ingest-0");
        CounterTable counters = owner.createCounters(DATABASE);
        startNode("dev-0");
        setOptions(createOptions(Duration.ofSeconds(2), Duration.ofHours(1), Duration.ofSeconds(1), TIMEOUT));
        InProcessNode watcher = startNode("etl-0");
        evictNode(watcher, owner);
        waitUntil(() -> watcher.service.getNode().incarnation() > 1);

        network.isolateNode("ingest-0");

        waitUntil(() -> watcher.ownsDatabase(counters));
    }

    @Test
    void twoHalvesOfAClusterDoNotAlternateAsOwners() {
        setOptions(AUTOMATIC_FAILOVER);
        startNode("ingest-0").createCounters(DATABASE);
        List.of("ingest-1", "etl-0", "etl-1").forEach(this::startNode);

        for (String ingestId : List.of("ingest-0", "ingest-1")) {
            for (String etlId : List.of("etl-0", "etl-1")) {
                network.cutLink(ingestId, etlId);
                network.cutLink(etlId, ingestId);
            }
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(15));

        assertThat(readLease(DATABASE).epoch()).as("epoch during the partition").isLessThanOrEqualTo(2);
    }

    @Test
    void aReplacedProcessServesAgainAfterItsSuccessorHasStopped() {
        CounterTable counters = startNode("ingest-0").createCounters(DATABASE);
        startNode("ingest-0").stopNode();
        waitUntil(() -> catalog.readTopology().getUpNodes().size() == 1);

        waitUntilAsserted(() -> assertThat(counters.readCounters()).isEmpty());
        waitUntilAsserted(() -> counters.putCounter(1, 1));
    }

    @Test
    void aReplacedProcessServesAgainOnlyAfterItsSuccessorHasDied() {
        setOptions(createOptions(Duration.ofSeconds(2), Duration.ZERO, Duration.ofSeconds(1), TIMEOUT));
        CounterTable counters = startNode("ingest-0").createCounters(DATABASE);
        InProcessNode successor = startNode("ingest-0");
        NodeRecord registration = successor.service.getNode();
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(6));
        assertThat(catalog.readTopology().getUpNodes()).containsExactly(registration);

        successor.killNode();

        waitUntilAsserted(() -> counters.putCounter(1, 1));
        assertThat(catalog.findPins("ingest-0").orElseThrow().incarnation()).isGreaterThan(registration.incarnation());
    }

    @Test
    void anUnreadableDatabaseDoesNotKeepOthersFromReturningToTheirGroup() {
        InProcessNode etl = startNode("etl-0");
        CounterTable damaged = etl.createCounters("damaged");
        CounterTable counters = etl.createCounters(DATABASE);
        store.putObject(openLog(damaged).getDatabasePrefix() + "root", ByteString.copyFromUtf8("{"));
        catalog.updateTopology(
                topology -> topology.updateDatabases(_ -> true, database -> database.withPreferredGroup("ingest")));

        InProcessNode ingest = startNode("ingest-0");

        waitUntil(() -> ingest.ownsDatabase(counters));
    }
}
