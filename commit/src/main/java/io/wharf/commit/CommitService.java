package io.wharf.commit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.NodeCondition;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.TaskAttempts;
import io.wharf.catalog.Topology;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.StateLimit;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.FailureDetector;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.PeerMethod;
import io.wharf.commit.node.PeerSaturation;
import io.wharf.commit.node.Peers;
import io.wharf.commit.owner.LeaseTransfers;
import io.wharf.commit.owner.Owners;
import io.wharf.commit.owner.Standby;
import io.wharf.commit.owner.StandbyTakeover;
import io.wharf.commit.replica.PrefetchListener;
import io.wharf.commit.replica.Prefetcher;
import io.wharf.commit.replica.PushReceiver;
import io.wharf.commit.replica.Relay;
import io.wharf.commit.replica.Replica;
import io.wharf.commit.replica.Replicas;
import io.wharf.commit.replica.StandbyRole;
import io.wharf.commit.replica.Subscriptions;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.common.SqlState;
import io.wharf.common.ThreadScheduling;
import io.wharf.common.WharfException;
import io.wharf.common.rpc.RpcServer;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A compute node's part in the cluster: it registers the node, owns the databases whose leases the node holds, follows
 * those that the node uses, and watches a few other nodes. Thread-safe. Errors are {@link WharfException}s.
 */
public final class CommitService implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CommitService.class);

    /** Its threads end when idle, so an idle database has none. */
    private final ExecutorService executor = Executors.newCachedThreadPool(ThreadScheduling.LOW_LATENCY.wrapFactory(
            Thread.ofPlatform().name("commit-", 0).daemon().factory()));

    private final Map<String, Database> databases = new ConcurrentHashMap<>();
    private final Catalog catalog;
    private final RpcServer server;
    private final NodeServices node;
    private final LeaseTransfers leaseTransfers;
    private final NodeTasks tasks;
    private final Prefetcher prefetcher;
    private final TaskAttempts taskAttempts;

    private CommitService(NodeAddress address, CommitEnvironment environment, RpcServer server) {
        this.catalog = new Catalog(environment.store());
        this.server = server;
        Membership membership = new Membership(catalog, address, environment, executor);
        this.taskAttempts = new TaskAttempts(
                environment.store(), membership::getNode, membership::getTopology, environment.ticker());
        Peers peers = new Peers(environment);
        Replicas replicas = new Replicas(catalog, membership, environment, executor);
        this.prefetcher = new Prefetcher(replicas, environment, executor);
        Subscriptions subscriptions = new Subscriptions(replicas, membership, peers, environment);
        Relay relay = new Relay(replicas, subscriptions, membership, executor);
        Owners owners = new Owners(membership, replicas, prefetcher, environment, executor);
        this.node = new NodeServices(
                environment,
                membership,
                peers,
                new PeerSaturation(catalog, environment, executor),
                replicas,
                subscriptions,
                relay,
                owners,
                executor,
                new AtomicLong(new SecureRandom().nextLong()));
        this.leaseTransfers = new LeaseTransfers(catalog, membership, peers, replicas, owners, environment);
        this.tasks = new NodeTasks(node);
        FailureDetector failureDetector = new FailureDetector(
                catalog, membership, peers, leaseTransfers::preloadDatabases, environment, executor);
        peers.addListener(new PushReceiver(replicas, subscriptions, relay, prefetcher, membership, peers, environment));
        membership.addListener(owners::reconcileOwners);
        membership.addListener(subscriptions::reconcileSubscriptions);
        membership.addListener(() -> node.peerSaturation().retainUpNodes(membership.getTopology()));
        membership.addListener(
                () -> peers.retainNodes(membership.getTopology().nodes().keySet()));
        membership.addListener(() -> databases
                .keySet()
                .retainAll(membership.getTopology().databases().keySet()));
        PeerHandlers.registerHandlers(server, node, failureDetector, leaseTransfers, this::getDatabase, executor);
        server.registerHandler(
                PeerMethod.DISCARD_COUNTER_BLOCK.getId(),
                (_, request) -> CompletableFuture.completedFuture(Generators.discardBlock(request, databases)));
        owners.reconcileOwners();
        environment
                .tableStorage()
                .setUploadListener((databasePrefix, announcement) ->
                        databases.values().forEach(database -> database.announceUploads(databasePrefix, announcement)));
        tasks.startTasks(
                failureDetector,
                leaseTransfers,
                new Standby(catalog, membership, replicas, environment),
                new StandbyTakeover(catalog, membership, peers, replicas, leaseTransfers, environment));
    }

    /**
     * Listens on the address (an {@code rpcPort} of 0 picks a free port), registers the node, and returns when the
     * databases that it owns accept writes.
     *
     * @throws StoreUnavailableException if the node cannot register
     */
    public static CommitService start(NodeAddress address, CommitEnvironment environment) {
        CommitService service = startCold(address, environment);
        service.markWarm();
        return service;
    }

    /** Like {@link #start}, but it waits for no takeover, and until {@link #markWarm} the node takes only the leases that have no running holder. */
    public static CommitService startCold(NodeAddress address, CommitEnvironment environment) {
        environment.clock().sampleStorage(environment.store());
        RpcServer server = environment.transport().createServer();
        CommitService service;
        try {
            int rpcPort = server.bindAddress(new InetSocketAddress(address.host(), address.rpcPort()))
                    .getPort();
            service = new CommitService(address.withRpcPort(rpcPort), environment, server);
        } catch (RuntimeException e) {
            server.close();
            throw e;
        }
        service.writeFirstHeartbeat();
        return service;
    }

    /** Returns whether this node has not crashed and another of its group is up, so that no client waits for its start. */
    public boolean isPlannedStart() {
        return !getNode().recovered() && getTopology().hasGroupPeer(getNode());
    }

    /** Loads the databases that another node of the group follows, so that its clients can move here. It waits a bounded time, and not at all after a crash. */
    public void preloadGroupDatabases() {
        List<NodeRecord> watchers = getTopology().getWatchers(getNode());
        if (isPlannedStart() && !watchers.isEmpty()) {
            String peerId = watchers.getFirst().getNodeId();
            CompletableFuture.runAsync(
                            () -> catalog.findPins(peerId)
                                    .ifPresent(pins -> node.replicas()
                                            .preloadDatabases(pins.databases().keySet())),
                            executor)
                    .exceptionally(failure -> {
                        LOG.info("cannot preload the databases of node {}: {}", peerId, failure.getMessage());
                        return null;
                    })
                    .completeOnTimeout(null, LeaseTransfers.TAKEOVER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    /** Takes back the databases that belong to this node, and returns when they accept writes. */
    public void markWarm() {
        leaseTransfers.markWarm();
        awaitOwnedDatabases();
    }

    /** Hands this node's databases to its watchers, and takes no more. Its sessions continue to commit, at the new owners. */
    public void handOverDatabases() {
        leaseTransfers.handOverLeases();
    }

    /** Undoes the refusal of {@link #handOverDatabases}. */
    public void resumeTakingDatabases() {
        leaseTransfers.resumeTakingLeases();
    }

    public NodeCondition getCondition() {
        return tasks.getCondition();
    }

    /** The next heartbeat publishes {@code condition}. */
    public void setCondition(NodeCondition condition) {
        tasks.setCondition(condition);
    }

    /** Returns the number of databases that this node has loaded as the standby of their owner. */
    public long countStandbyDatabases() {
        return node.replicas().getReplicas().values().stream()
                .filter(replica -> replica.getStandbyRole() != StandbyRole.NONE && replica.isLoaded())
                .count();
    }

    public CommitEnvironment getEnvironment() {
        return node.environment();
    }

    /** Like {@link ClusterFormat#requireFeature}, but it reads the catalog before it refuses. */
    public void requireFeature(FormatFeature feature) {
        refreshFormat(feature.getFormatVersion()).requireFeature(feature);
    }

    /** Returns the cluster format, after reading the catalog if the known version is below {@code minVersion}. */
    public ClusterFormat refreshFormat(int minVersion) {
        ClusterFormat format = getEnvironment().getClusterFormat();
        if (format.getVersion() < minVersion) {
            node.membership().refreshTopology(Duration.ZERO);
        }
        return format;
    }

    /** Returns the server on the node's RPC port. Other services may register method ids from 100. */
    public RpcServer getServer() {
        return server;
    }

    public NodeRecord getNode() {
        return node.membership().getNode();
    }

    /** Returns what this node's background tasks run through, so that none ends one node after another. */
    public TaskAttempts getTaskAttempts() {
        return taskAttempts;
    }

    /** Returns the cached topology, which is normally at most a second old. */
    public Topology getTopology() {
        return node.membership().getTopology();
    }

    /** Returns the last durable version of each database whose writes this node accepts, by database id. */
    public Map<String, Long> getOwnedVersions() {
        return node.owners().getOwnedVersions();
    }

    /** Returns the size of all requests that this process has served as an owner, its own included. */
    public long getCommitRequestBytes() {
        return node.owners().getCommitRequestBytes();
    }

    /** Returns the subscriptions that this node serves as an owner. */
    public int countOwnerSubscribers() {
        return node.owners().countSubscribers();
    }

    /** Returns the subscriptions that this node serves as a relay. */
    public int countRelaySubscribers() {
        return node.relay().countSubscribers();
    }

    public List<Prefetcher.FollowedTable> listFollowedTables() {
        return prefetcher.listFollowedTables();
    }

    public void setPrefetchListener(PrefetchListener listener) {
        prefetcher.setListener(listener);
    }

    /** Passes {@code listener} the predicted snapshot after each announced bulk write. The writer waits for it for a bounded time. */
    public void setPreviewListener(Consumer<DatabaseSnapshot> listener) {
        prefetcher.setPreviewListener(listener);
    }

    /** Returns the newest known snapshot of each database that this node follows. They are neither confirmed nor pinned. */
    public List<DatabaseSnapshot> listFollowedSnapshots() {
        return node.replicas().getReplicas().values().stream()
                .<DatabaseSnapshot>map(replica -> replica.getHead().state())
                .toList();
    }

    /** Like {@link #listFollowedSnapshots}, for one database. It does not count as a use of the database. */
    public Optional<DatabaseState> findFollowedState(String databaseId) {
        return Optional.ofNullable(node.replicas().getReplicas().get(databaseId))
                .map(replica -> replica.getHead().state());
    }

    /** Answers {@link #fetchActivityReport} with the result of {@code handler}, which may block. */
    public void serveActivityReport(UnaryOperator<ByteString> handler) {
        server.registerHandler(
                PeerMethod.REPORT_ACTIVITY.getId(),
                (_, request) -> CompletableFuture.supplyAsync(() -> handler.apply(request), executor));
    }

    /** Asks {@code peer}, which may be this node, for its report. The future completes on an event loop thread. */
    public CompletableFuture<ByteString> fetchActivityReport(NodeRecord peer, ByteString request, Duration timeout) {
        return node.peers().callPeer(peer, PeerMethod.REPORT_ACTIVITY, request, timeout);
    }

    /** Answers {@link #cancelPeerSession} with {@code handler}, which may block. */
    public void serveSessionCancellation(UnaryOperator<ByteString> handler) {
        server.registerHandler(
                PeerMethod.CANCEL_SESSION.getId(),
                (_, request) -> CompletableFuture.supplyAsync(() -> handler.apply(request), executor));
    }

    public CompletableFuture<ByteString> cancelPeerSession(NodeRecord peer, ByteString request, Duration timeout) {
        return node.peers().callPeer(peer, PeerMethod.CANCEL_SESSION, request, timeout);
    }

    /** Returns the node with {@code number}, unless it has exited. It reads storage if the cached topology has none. */
    public Optional<NodeRecord> findRunningNode(int number) {
        return getTopology()
                .findNode(number)
                .filter(NodeRecord::mayBeRunning)
                .or(() -> node.membership()
                        .refreshTopology(Duration.ZERO)
                        .findNode(number)
                        .filter(NodeRecord::mayBeRunning));
    }

    /** Returns the database that has {@code name} now, or throws 3D000. Concurrent calls share one storage read. */
    public Database openDatabase(String name) {
        return getDatabase(readDatabase(name));
    }

    /** Returns the database of a record from {@link #getTopology}, without a storage request. */
    public Database getDatabase(DatabaseRecord record) {
        return databases.computeIfAbsent(record.id(), id -> new Database(record, node, this::getDatabase));
    }

    /**
     * Returns the version of each of {@code records} as of its owner's last heartbeat, by name. It reads one object for each owning
     * node, and follows no database. A database without an owner is missing.
     */
    public Map<String, Long> readLatestVersions(List<DatabaseRecord> records) {
        Map<String, Map<String, Long>> versionsByNode = new HashMap<>();
        Map<String, Long> versions = new TreeMap<>();
        for (DatabaseRecord database : records) {
            Long version = versionsByNode
                    .computeIfAbsent(
                            database.lease().nodeId(),
                            nodeId -> catalog.findHeartbeat(nodeId)
                                    .map(Heartbeat::ownedVersions)
                                    .orElse(Map.of()))
                    .get(database.id());
            if (version != null) {
                versions.put(database.name(), version);
            }
        }
        return versions;
    }

    /** Creates a database that this node owns, or throws 42P04. */
    public void createDatabase(String name) {
        String id = UUID.randomUUID().toString();
        node.membership().refreshTopology(Duration.ZERO);
        changeTopology("CREATE DATABASE", topology -> topology.createDatabase(id, name, getNode()));
        node.owners().awaitTakeover(id, LeaseTransfers.TAKEOVER_TIMEOUT);
    }

    /** Releases the name and ends the log, after which nothing commits. Returns false if there is no such database. */
    @CanIgnoreReturnValue
    public boolean dropDatabase(String name) {
        Optional<DatabaseRecord> found =
                node.membership().refreshTopology(Duration.ZERO).findDatabase(name);
        if (found.isEmpty()) {
            return false;
        }
        String id = found.get().id();
        checkFitsHeap(id);
        Topology topology = changeTopology(
                "DROP DATABASE",
                current -> current.updateDatabases(database -> database.id().equals(id), DatabaseRecord::markDropped));
        topology.findHolder(found.get().lease()).ifPresent(node.peers()::notifyTopologyChange);
        try {
            node.replicas().openReplica(id).getFollower().appendFence(LogHead.DROPPED_EPOCH);
        } catch (StoreUnavailableException e) {
            throw createOutcomeUnknown("DROP DATABASE", e);
        }
        return true;
    }

    /** The final fence needs the database's state. Other errors are ignored, so that a damaged database can be dropped. */
    private void checkFitsHeap(String databaseId) {
        try {
            node.replicas().openReplica(databaseId).getFollower().readToEnd();
        } catch (RuntimeException e) {
            if (e instanceof WharfException error && error.getSqlState() == SqlState.INSUFFICIENT_RESOURCES) {
                throw e;
            }
        }
    }

    /** Returns the heap limit for a further copy of a database's state. */
    public StateLimit createStateLimit(String databaseId) {
        return node.replicas().createStateLimit(databaseId);
    }

    /** Returns whether this node refuses the database, because its state does not fit in the heap. */
    public boolean isOverHeapLimit(String databaseId) {
        Replica replica = node.replicas().getReplicas().get(databaseId);
        return replica != null && replica.getFollower().isOverLimit();
    }

    /** Returns the number of databases that this node should own or flush, but that exceed its heap limit. */
    public long countOversizedDatabases() {
        return getTopology().getLiveDatabases().stream()
                .filter(node.replicas()::lacksHeapFor)
                .count();
    }

    /** Names the databases that no other node can flush, whose unflushed rows this one spills instead of refusing them. */
    public void setMaintainedDatabases(Set<String> databaseIds) {
        node.replicas().setMaintainedDatabases(databaseIds);
    }

    /** Makes {@code groupName} the database's preferred group, and waits until a node of that group owns it. */
    public void setOwnerGroup(String databaseName, String groupName) {
        DatabaseRecord record = readDatabase(databaseName);
        String id = record.id();
        var _ = listOwnerCandidates(record.withPreferredGroup(groupName));
        changeTopology(
                "ALTER DATABASE",
                topology -> topology.updateDatabases(
                        database -> database.id().equals(id), database -> database.withPreferredGroup(groupName)));
        moveToPreferredGroup(id);
    }

    /** Lists the groups that refresh views in the database {@code id}, unless this node has lost its lease. */
    public void setRefreshGroups(String id, List<String> groupNames) {
        var _ = node.membership()
                .updateTopology(topology -> topology.updateDatabases(
                        database -> database.id().equals(id) && database.lease().isHeldBy(getNode()),
                        database -> database.withRefreshGroups(groupNames)));
    }

    private List<NodeRecord> listOwnerCandidates(DatabaseRecord database) {
        List<NodeRecord> candidates = NodeChooser.rankOwners(getTopology(), database);
        if (candidates.isEmpty()) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    "compute group \"%s\" has no running node".formatted(database.preferredGroup()));
        }
        return candidates;
    }

    /** Waits until a node of its preferred group owns the database {@code id}, unless it has been dropped. */
    public void moveToPreferredGroup(String id) {
        DatabaseRecord record =
                node.membership().refreshTopology(Duration.ZERO).databases().get(id);
        if (record == null || record.dropped()) {
            return;
        }
        long deadlineNanos = System.nanoTime() + LeaseTransfers.TAKEOVER_TIMEOUT.toNanos();
        WharfException failure = new WharfException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "database \"%s\" now prefers group \"%s\", but no node of it has confirmed the takeover"
                        .formatted(record.name(), record.preferredGroup()));
        for (NodeRecord target : listOwnerCandidates(record)) {
            try {
                node.peers()
                        .callPeer(
                                target,
                                PeerMethod.ADOPT_DATABASE,
                                ByteString.copyFromUtf8(id),
                                LeaseTransfers.TAKEOVER_TIMEOUT)
                        .join();
                // A draining node responds without taking the lease.
                DatabaseRecord current = node.membership()
                        .refreshTopology(Duration.ZERO)
                        .databases()
                        .get(id);
                if (current == null
                        || current.dropped()
                        || !current.preferredGroup().equals(record.preferredGroup())
                        || current.lease().groupName().equals(record.preferredGroup())) {
                    return;
                }
            } catch (CompletionException e) {
                failure.addSuppressed(e);
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                break;
            }
        }
        throw failure;
    }

    /** Finishes the commits in flight, hands this node's leases to another node, and leaves the cluster. */
    @Override
    public void close() {
        leaseTransfers.handOverLeases();
        tasks.close();
        NodeRecord self = getNode();
        try {
            node.owners().stopOwners(node.getOptions().responseTimeout());
            List<NodeRecord> watchers = getTopology().getWatchers(self);
            node.membership().updateTopology(topology -> topology.stopNode(self));
            if (!watchers.isEmpty()) {
                node.peers()
                        .notifyTopologyChange(watchers.getFirst())
                        .exceptionally(failure -> ByteString.EMPTY)
                        .join();
            }
        } catch (StoreUnavailableException e) {
            LOG.warn("node {} cannot hand over its leases: {}", self.getNodeId(), e.getMessage());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            server.close();
            node.peers().close();
            executor.shutdown();
        }
    }

    /** Starting nodes wait for it before they register. */
    private void writeFirstHeartbeat() {
        try {
            tasks.writeHeartbeat();
        } catch (StoreUnavailableException | WharfException e) {
            LOG.warn("the first lease renewal failed: {}", e.getMessage());
        }
    }

    private void awaitOwnedDatabases() {
        try {
            // Clients wait for a node that has crashed, so it takes its leases back in the background.
            if (!getNode().recovered()) {
                leaseTransfers.reclaimLeases();
            }
            long deadlineNanos = System.nanoTime() + LeaseTransfers.TAKEOVER_TIMEOUT.toNanos();
            for (DatabaseRecord database : getTopology().getLiveDatabases()) {
                if (database.lease().isHeldBy(getNode())) {
                    node.owners().awaitTakeover(database.id(), Duration.ofNanos(deadlineNanos - System.nanoTime()));
                }
            }
            tasks.writeHeartbeat();
        } catch (StoreUnavailableException | WharfException e) {
            LOG.warn(
                    "node {} continues its takeovers in the background: {}",
                    getNode().getNodeId(),
                    e.getMessage());
        }
    }

    private DatabaseRecord readDatabase(String name) {
        return node.membership()
                .refreshTopology(Duration.ZERO)
                .findDatabase(name)
                .orElseThrow(() -> new WharfException(
                        SqlState.INVALID_CATALOG_NAME, "database \"%s\" does not exist".formatted(name)));
    }

    @CanIgnoreReturnValue
    private Topology changeTopology(String command, UnaryOperator<Topology> update) {
        try {
            return node.membership().updateTopology(update);
        } catch (StoreUnavailableException e) {
            throw createOutcomeUnknown(command, e);
        }
    }

    private static WharfException createOutcomeUnknown(String command, StoreUnavailableException cause) {
        return new WharfException(
                SqlState.STATEMENT_COMPLETION_UNKNOWN,
                "the outcome of %s is unknown: %s".formatted(command, cause.getMessage()),
                cause);
    }
}
