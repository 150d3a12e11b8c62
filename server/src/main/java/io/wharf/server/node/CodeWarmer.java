package io.wharf.server.node;

import ch.qos.logback.classic.Level;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.ClusterStore;
import io.wharf.catalog.DataBucket;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.SplitStore;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitOptions;
import io.wharf.common.Directories;
import io.wharf.common.PrivateFiles;
import io.wharf.common.admission.SessionScheduler;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.server.config.Configuration;
import io.wharf.server.warmup.WarmupWorkload;
import io.wharf.store.CircuitBreakingStore;
import io.wharf.store.InMemoryObjectStore;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile a node's code before the node joins its cluster. It runs a workload on a private cluster of two nodes
 * inside this process, which has its own secrets and a store in the heap. See journal/warm-start.md.
 */
record CodeWarmer(Configuration configuration, Path directory) {
    private static final Logger LOG = LoggerFactory.getLogger(CodeWarmer.class);
    private static final Duration DURATION = Duration.ofSeconds(Long.getLong("wharf.warmupSeconds", 20));
    private static final long MIN_HEAP_BYTES = 1L << 30;
    private static final int CONNECT_TIMEOUT_MILLIS = 200;
    private static final int MAX_PROBED_PEER_COUNT = 3;
    private static final String LOOPBACK_HOST = "127.0.0.1";
    private static final Configuration.Compute SETTINGS =
            new Configuration.Compute(100, 256, 512, 256, 1, 1, Long.MAX_VALUE);

    /**
     * Returns whether a later start of the node at {@code address} prolongs no outage: its group is new, the whole cluster was
     * shut down, or another node of the group serves and the cluster has noticed that this one is gone.
     */
    static boolean canDelayStart(Topology topology, NodeAddress address, Predicate<NodeAddress> acceptsClients) {
        List<NodeRecord> group = topology.nodes().values().stream()
                .filter(node -> node.getGroupName().equals(address.groupName()))
                .toList();
        if (topology.getUpNodes().stream().anyMatch(node -> node.getNodeId().equals(address.nodeId()))) {
            return false;
        }
        return group.isEmpty()
                || (topology.getUpNodes().isEmpty()
                        && group.stream().allMatch(node -> node.state() == NodeRecord.State.STOPPED))
                || group.stream()
                        .filter(NodeRecord::isUp)
                        .limit(MAX_PROBED_PEER_COUNT)
                        .map(NodeRecord::address)
                        .anyMatch(acceptsClients);
    }

    static boolean canDelayStart(Catalog catalog, NodeAddress address) throws IOException {
        return canDelayStart(
                StoreConnection.retryUntilAvailable(catalog::readTopology), address, CodeWarmer::acceptsClients);
    }

    /** After a power loss, the topology still lists all nodes as up. */
    private static boolean acceptsClients(NodeAddress peer) {
        try (Socket socket = new Socket()) {
            socket.connect(new InetSocketAddress(peer.host(), peer.sqlPort()), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** A failure, such as a full disk, only leaves the code cold. */
    void warmCode() {
        if (!DURATION.isPositive() || MemoryPool.HEAP.getHeapBytes() < MIN_HEAP_BYTES) {
            return;
        }
        HeapPreallocator.startPreallocation();
        LOG.info("warming up for {} s", DURATION.toSeconds());
        long startNanos = System.nanoTime();
        try {
            long requestCount = runWorkload(() -> System.nanoTime() - startNanos > DURATION.toNanos());
            LOG.info(
                    "warmed up with {} requests in {} ms",
                    requestCount,
                    Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
        } catch (IOException | SQLException | ExecutionException | RuntimeException exception) {
            LOG.warn("the warm-up failed, so the first requests will be slow", exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns the number of requests that succeeded. */
    long runWorkload(BooleanSupplier isFinished)
            throws IOException, SQLException, ExecutionException, InterruptedException {
        // The messages of the private nodes would read as events of the real cluster.
        var logger = (ch.qos.logback.classic.Logger) LoggerFactory.getLogger("io.wharf");
        Level previousLevel = logger.getLevel();
        logger.setLevel(Level.OFF);
        NodeRuntime runtime = new NodeRuntime();
        runtime.addService(MemoryPool.HEAP.openCacheScope());
        try {
            Path passwordFile = Directories.resetDirectory(directory).resolve("password");
            InMemoryObjectStore store = new InMemoryObjectStore();
            String secret = UUID.randomUUID().toString();
            WarmupWorkload.Target target = new WarmupWorkload.Target(
                    startNode(runtime, "owner", store, secret, passwordFile),
                    startNode(runtime, "follower", store, secret, passwordFile),
                    ComputeNode.INITIAL_DATABASE,
                    ComputeNode.ADMIN_USER,
                    PrivateFiles.readSecret(passwordFile));
            return new WarmupWorkload(target, isFinished).runClients();
        } finally {
            runtime.closeServices();
            SessionScheduler.getShared().resetAdmission();
            logger.setLevel(previousLevel);
            Directories.deleteDirectory(directory);
        }
    }

    /** Returns the node's SQL port. */
    private int startNode(NodeRuntime runtime, String name, InMemoryObjectStore store, String secret, Path passwordFile)
            throws IOException {
        CircuitBreakingStore logStore = runtime.addService(
                new CircuitBreakingStore(ClusterStore.openOrCreate(store), CommitOptions.DEFAULT.failureTimeout()));
        return new ComputeNode(
                        runtime,
                        new Configuration(
                                null, configuration.storage(), SETTINGS, null, null, configuration.local(), Map.of()),
                        new NodeAddress(name, name, LOOPBACK_HOST, 0, 0),
                        LOOPBACK_HOST,
                        directory.resolve(name))
                .startServices(
                        "",
                        logStore,
                        new SplitStore(logStore, new DataBucket(logStore, null)),
                        runtime.addService(new RpcTransport("warmup-rpc", 1, secret, null)),
                        null,
                        passwordFile,
                        false,
                        Duration.ZERO);
    }
}
