package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Lease;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.cluster.inprocess.FaultyStore.Operation;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.CommitOptions;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.Peers;
import io.wharf.common.SqlState;
import io.wharf.common.rpc.RpcConnection;
import io.wharf.common.rpc.RpcServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Failure detection and planned transfers under load, with the detector's own timeouts. */
class FailoverTest extends InProcessCluster {
    private InProcessNode owner;
    private InProcessNode etl;
    private InProcessNode dev;
    private CounterTable counters;

    private void startNodes(CommitOptions options) {
        setOptions(options);
        owner = startNode("ingest-0");
        etl = startNode("etl-0");
        dev = startNode("dev-0");
        owner.createCounters(DATABASE);
        counters = etl.openCounters(DATABASE);
    }

    @Test
    void movesTheLeasesOfASlowOwnerUntilItIsFastAgain() {
        startNodes(createOptions(TIMEOUT, Duration.ZERO, TIMEOUT, TIMEOUT));
        delayLargeWrites(owner, new AtomicInteger());
        waitUntil(() -> !commitAndReadLease().nodeId().equals("ingest-0"));

        Lease movedLease = readLease(DATABASE);
        commitFor(Duration.ofSeconds(2));
        assertThat(readLease(DATABASE)).isEqualTo(movedLease);

        owner.store.clearFaults();
        waitUntil(() -> commitAndReadLease().nodeId().equals("ingest-0"));
    }

    @Test
    void aSlowOwnerKeepsItsLeasesUntilItsSuccessorHasReadTheLogs() {
        setOptions(createOptions(TIMEOUT, Duration.ofHours(1), TIMEOUT, TIMEOUT));
        owner = startNode("ingest-0");
        counters = owner.createCounters(DATABASE);
        Gate replay = startNode("etl-0").store.pauseBefore(Operation.READ, "/manifests/");
        delayLargeWrites(owner, new AtomicInteger());

        commitFor(Duration.ofSeconds(6));
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);

        replay.openGate();
        waitUntil(() -> commitAndReadLease().nodeId().equals("etl-0"));
    }

    @Test
    void aSlowOwnerKeepsTheLeasesForWhichItsWatcherLacksTheHeap() {
        setOptions(createOptions(TIMEOUT, Duration.ofHours(1), TIMEOUT, TIMEOUT));
        owner = startNode("ingest-0");
        counters = owner.createCounters(DATABASE);
        counters.putRange(10, 4000, 1);
        setHeapLimits(1 << 10, 1 << 10);
        InProcessNode watcher = startNode("etl-0");
        delayLargeWrites(owner, new AtomicInteger());

        waitUntil(() -> commitAndReadLease().epoch() > 1 || watcher.service.isOverHeapLimit(counters.database.getId()));
        commitFor(Duration.ofSeconds(1));
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
    }

    @Test
    void keepsTheOwnerWhenStorageIsSlowForAllNodes() {
        startNodes(createOptions(TIMEOUT, Duration.ZERO, TIMEOUT, TIMEOUT));
        Lease lease = readLease(DATABASE);
        AtomicInteger watcherProbeCount = new AtomicInteger();
        delayLargeWrites(owner, new AtomicInteger());
        Stream.of(etl, dev).forEach(watcher -> delayLargeWrites(watcher, watcherProbeCount));

        commitFor(Duration.ofSeconds(4));

        assertThat(watcherProbeCount).hasPositiveValue();
        assertThat(readLease(DATABASE)).isEqualTo(lease);
    }

    private static void delayLargeWrites(InProcessNode node, AtomicInteger probeCount) {
        Stream.of("databases/", "write-probe")
                .forEach(keyPart -> node.store.injectAlways(FaultyStore.Operation.WRITE, keyPart, request -> {
                    if (keyPart.equals("write-probe")) {
                        probeCount.incrementAndGet();
                    }
                    Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
                    return request.get();
                }));
    }

    private void commitFor(Duration duration) {
        for (long endNanos = System.nanoTime() + duration.toNanos(); System.nanoTime() < endNanos; ) {
            var _ = commitAndReadLease();
        }
    }

    private Lease commitAndReadLease() {
        waitUntilAsserted(() -> counters.incrementCounter(1));
        return readLease(DATABASE);
    }

    @Test
    void movesFortyDatabasesWhenTheirOwnerDiesAndPrefersItsGroup() {
        // The failure timeout never fires here, so only the refused connection can cause the takeover.
        setOptions(new CommitOptions(
                CommitOptions.DEFAULT.heartbeatInterval(),
                Duration.ofHours(1),
                Duration.ofHours(1),
                TIMEOUT,
                TIMEOUT,
                TIMEOUT,
                TIMEOUT,
                1 << 30));
        owner = startNode("ingest-0");
        etl = startNode("etl-0");
        InProcessNode sibling = startNode("ingest-1");
        IntStream.range(0, 40)
                .forEach(index -> owner.createCounters("database" + index).putCounter(1, index));
        waitUntil(() -> Stream.of(etl, sibling)
                .allMatch(node -> node.service.getTopology().equals(catalog.readTopology())));
        owner.killNode();

        waitUntil(() -> sibling.service.getOwnedVersions().size() == 40);
        for (long index = 0; index < 40; index++) {
            CounterTable moved = etl.openCounters("database" + index);
            moved.incrementCounter(1);
            assertThat(moved.readCounters()).isEqualTo(Map.of(1L, index + 1));
        }
    }

    @Test
    void refusesWritesAndServesReadsWhileThereIsNoOwner() {
        startNodes(MANUAL_FAILOVER);
        counters.putCounter(1, 1);
        Stream.of(etl, dev)
                .forEach(
                        node -> node.store.injectAlways(Operation.WRITE, "catalog/topology", FaultyStore.LOSE_REQUEST));
        owner.killNode();
        // The first attempts may still meet the closing connection, and wait for the takeover.
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> counters.putCounter(2, 2));
        assertThat(counters.readCounters()).isEqualTo(Map.of(1L, 1L));

        etl.store.clearFaults();
        waitUntilAsserted(() -> counters.putCounter(3, 3));
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L, 3L, 3L));
    }

    @Test
    void refusesWritesToASilentOwnerWithoutSendingThem() {
        startNodes(createOptions(Duration.ofHours(1), Duration.ofHours(1), Duration.ofMillis(500), TIMEOUT));
        counters.putCounter(1, 1);
        // Requests still arrive, so the owner would commit any write that was sent.
        network.cutLink("ingest-0", "etl-0");
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> counters.putCounter(2, 2));
        assertFailsWith(SqlState.CANNOT_CONNECT_NOW, () -> counters.putCounter(3, 3));
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);

        network.restoreLinks();
        waitUntilAsserted(() -> counters.putCounter(4, 4));
        assertThat(readFromStorage(DATABASE)).isEqualTo(Map.of(1L, 1L, 4L, 4L));
    }

    @Test
    void replacesAPausedOwnerAndReturnsOwnershipWhenItIsStableAgain() {
        startNodes(AUTOMATIC_FAILOVER);
        IncrementLoad load = new IncrementLoad(this, owner, etl, dev);
        load.awaitProgress(50);
        pauseNode(owner);
        awaitOwnerOutsideIngest();
        load.awaitProgress(50);
        resumeNode(owner);
        waitUntil(() -> readLease(DATABASE).nodeId().equals("ingest-0"));
        load.awaitProgress(50);
        load.stopAndCheck(this);
    }

    @Test
    void replacesAnOwnerThatCanRenewButNotCommit() {
        startNodes(AUTOMATIC_FAILOVER);
        IncrementLoad load = new IncrementLoad(this, etl, dev);
        owner.store.injectAlways(Operation.WRITE, "/manifests/", FaultyStore.LOSE_REQUEST);
        awaitOwnerOutsideIngest();
        load.awaitProgress(20);
        // The node rejoins and takes the lease back, but then cannot write its fence either.
        waitUntil(() -> owner.service.getNode().incarnation() > 2);
        awaitOwnerOutsideIngest();
        load.awaitProgress(20);
        owner.store.clearFaults();
        load.stopAndCheck(this);
    }

    @Test
    void replacesAnOwnerThatItsPeersCannotReach() {
        startNodes(AUTOMATIC_FAILOVER);
        IncrementLoad load = new IncrementLoad(this, etl, dev);
        network.cutLink(FaultyNetwork.ANY_NODE, "ingest-0");
        awaitOwnerOutsideIngest();
        load.awaitProgress(20);
        network.restoreLinks();
        load.stopAndCheck(this);
    }

    @Test
    void sendsPingsCommitsAndSubscriptionsOnSeparateConnections() {
        CommitEnvironment environment = startNode("etl-0").service.getEnvironment();
        Map<PeerMethod, RpcConnection> connections = new ConcurrentHashMap<>();
        try (RpcServer server = environment.transport().createServer();
                Peers peers = new Peers(environment)) {
            int port = server.bindAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .getPort();
            NodeRecord peer = new NodeRecord(
                    new NodeAddress("dev-0", "dev", "127.0.0.1", port, 0), 1, NodeRecord.State.UP, false, 0);
            for (PeerMethod method : PeerMethod.values()) {
                server.registerHandler(method.getId(), (connection, request) -> {
                    connections.put(method, connection);
                    return CompletableFuture.completedFuture(request);
                });
                getResult(peers.callPeer(peer, method, ByteString.EMPTY, TIMEOUT));
            }
        }

        assertThat(Stream.of(PeerMethod.PING, PeerMethod.OWNER_REQUEST, PeerMethod.SUBSCRIBE)
                        .map(connections::get))
                .doesNotHaveDuplicates();
        assertThat(connections.get(PeerMethod.ACKNOWLEDGE_ANNOUNCEMENT))
                .isSameAs(connections.get(PeerMethod.SUBSCRIBE))
                .isSameAs(connections.get(PeerMethod.SUBSCRIBE_AT_RELAY));
    }

    @Test
    void keepsTheOwnerWhenOnlyAWatcherIsCutOff() {
        startNodes(AUTOMATIC_FAILOVER);
        network.isolateNode("dev-0");
        waitUntil(() -> dev.service.getNode().incarnation() > 2);
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
    }

    @Test
    void keepsAllLeasesThroughAStorageOutage() {
        startNodes(AUTOMATIC_FAILOVER);
        IncrementLoad load = new IncrementLoad(this, owner, etl);
        load.awaitProgress(20);
        Stream.of(owner, etl, dev).forEach(node -> node.store.injectEverywhere(FaultyStore.LOSE_REQUEST));
        Uninterruptibles.sleepUninterruptibly(
                AUTOMATIC_FAILOVER.failureTimeout().multipliedBy(2));
        Stream.of(owner, etl, dev).forEach(node -> node.store.clearFaults());
        load.awaitProgress(200);
        load.stopAndCheck(this);
        assertThat(readLease(DATABASE).epoch()).isEqualTo(1);
    }

    @Test
    void transfersOwnershipManyTimesToANodeWithSlowStorage() {
        startNodes(MANUAL_FAILOVER);
        etl.store.injectEverywhere(request -> {
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(3_000_000));
            return request.get();
        });
        IncrementLoad load = new IncrementLoad(this, owner, etl, dev);
        for (int transferIndex = 0; transferIndex < 10; transferIndex++) {
            String groupName = transferIndex % 2 == 0 ? "etl" : "ingest";
            dev.service.setOwnerGroup(DATABASE, groupName);
            assertThat(readLease(DATABASE).groupName()).isEqualTo(groupName);
            load.awaitProgress(10);
        }
        load.stopAndCheck(this);
    }

    @Test
    void handsOverAtShutdownAndTakesBackAtStart() {
        startNodes(MANUAL_FAILOVER);
        IncrementLoad load = new IncrementLoad(this, etl, dev);
        load.awaitProgress(20);
        owner.stopNode();
        assertThat(readLease(DATABASE).groupName()).isNotEqualTo("ingest");
        load.awaitProgress(20);
        assertThat(startNode("ingest-0").ownsDatabase(counters)).isTrue();
        load.awaitProgress(20);
        load.stopAndCheck(this);
    }

    @Test
    void recoversFromStorageAfterEveryNodeDied() {
        startNodes(MANUAL_FAILOVER);
        counters.putCounter(1, 1);
        Stream.of(owner, etl, dev).forEach(node -> node.store.injectEverywhere(FaultyStore.LOSE_REQUEST));
        Stream.of(owner, etl, dev).forEach(InProcessNode::killNode);
        CounterTable recovered = startNode("science-0").openCounters(DATABASE);
        waitUntilAsserted(() -> recovered.putCounter(2, 2));
        assertThat(recovered.readCounters()).isEqualTo(Map.of(1L, 1L, 2L, 2L));
    }

    private void awaitOwnerOutsideIngest() {
        waitUntil(() -> etl.ownsDatabase(counters) || dev.ownsDatabase(counters));
    }
}
