package io.wharf.store.node;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.PortRange;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.protocol.StoreMembership;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.RebalancePlanner;
import io.wharf.store.replica.ReplicaTasks.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Storage nodes in this process, with real sockets and disks, and short background intervals. */
public final class LocalStorageCluster implements AutoCloseable {
    private static final Settings SETTINGS =
            new Settings(Duration.ofSeconds(2), Duration.ofMillis(300), Duration.ofMillis(300));

    private final Path directory;
    private final PortRange ports = PortRange.reservePorts();
    private final RpcTransport transport = new RpcTransport("storage-test", 1, "secret");
    private final Map<Integer, InetSocketAddress> initialAddresses = new HashMap<>();
    private final Map<Integer, StorageNode> nodes = new HashMap<>();
    private final List<ReplicatedObjectStore> clients = new ArrayList<>();

    public LocalStorageCluster(Path directory, int nodeCount) throws IOException {
        this.directory = directory;
        for (int node = 0; node < nodeCount; node++) {
            initialAddresses.put(node, getAddress(node));
        }
        IntStream.range(0, nodeCount).forEach(node -> StorageNode.formatDirectory(getConfig(node)));
        for (int node = 0; node < nodeCount; node++) {
            startNode(getConfig(node));
        }
        IntStream.range(0, nodeCount).forEach(this::awaitUp);
    }

    /** Like every client, the node knows only the initial nodes and itself. */
    public StorageNodeConfig getConfig(int node) {
        Map<Integer, InetSocketAddress> knownAddresses = new HashMap<>(initialAddresses);
        knownAddresses.put(node, getAddress(node));
        return new StorageNodeConfig(
                directory.resolve("node-" + node), node, knownAddresses, 1 << 20, Duration.ofSeconds(2), SETTINGS);
    }

    public ReplicatedObjectStore createClient(Duration timeout) {
        clients.add(new ReplicatedObjectStore(initialAddresses, transport, "test", timeout));
        return clients.getLast();
    }

    /** Lists a witness in the configuration of later nodes and clients, and returns its node index. */
    int configureWitness() {
        int node = Witnesses.getNodeIndex(0);
        initialAddresses.put(node, getAddress(node));
        return node;
    }

    private InetSocketAddress getAddress(int node) {
        return new InetSocketAddress(
                InetAddress.getLoopbackAddress(), ports.getBasePort() + (Witnesses.isWitness(node) ? 1 : 2 + node));
    }

    /** Returns the {@code host:port} of {@code node}, which need not be part of the cluster. */
    String formatAddress(int node) {
        return getAddress(node).getAddress().getHostAddress() + ":"
                + getAddress(node).getPort();
    }

    public void startNode(StorageNodeConfig config) {
        nodes.put(config.nodeIndex(), StorageNode.startNode(config, transport));
    }

    public void startNodeAndAwaitUp(int node) {
        startNode(getConfig(node));
        awaitUp(node);
    }

    /** Starts a node with an empty directory, and adds it to the shard map. */
    public void addNode(int node) {
        startNodeAndAwaitUp(node);
        getMembership().addNode(node, formatAddress(node));
    }

    /** Returns a client that reaches the initial nodes under addresses that the cluster has never seen. */
    ReplicatedObjectStore createRelocatedClient() throws IOException {
        // The cluster knows its initial nodes by the name localhost.
        InetAddress host =
                InetAddress.getByAddress(InetAddress.getLoopbackAddress().getAddress());
        clients.add(new ReplicatedObjectStore(
                Maps.transformValues(initialAddresses, address -> new InetSocketAddress(host, address.getPort())),
                transport,
                "test",
                Duration.ofSeconds(30)));
        return clients.getLast();
    }

    public StoreMembership getMembership() {
        return createClient(Duration.ofSeconds(30)).getMembership();
    }

    public void awaitBalance() {
        StoreMembership membership = getMembership();
        await().atMost(Duration.ofMinutes(2)).until(() -> RebalancePlanner.isBalanced(membership.readLayout()));
    }

    public void stopNode(int node) {
        nodes.remove(node).close();
    }

    StorageNodeStatus getStatus(int node) {
        return nodes.get(node).getStatus();
    }

    public void awaitUp(int node) {
        await().atMost(Duration.ofMinutes(1)).until(() -> getStatus(node).state() == StorageNodeStatus.State.UP);
    }

    @Override
    public void close() {
        clients.forEach(ReplicatedObjectStore::close);
        nodes.values().forEach(StorageNode::close);
        transport.close();
        ports.close();
    }
}
