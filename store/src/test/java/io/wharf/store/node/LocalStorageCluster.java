package io.wharf.store.node;

import static org.awaitility.Awaitility.await;

import io.wharf.common.rpc.RpcTransport;
import io.wharf.store.PortRange;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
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
            new Settings(Duration.ofSeconds(2), Duration.ofMillis(300), Duration.ofMillis(300), false);

    private final Path directory;
    private final PortRange ports = PortRange.reservePorts();
    private final RpcTransport transport = new RpcTransport("storage-test", 1, "secret");
    private final List<InetSocketAddress> addresses = new ArrayList<>();
    private final Map<Integer, StorageNode> nodes = new HashMap<>();
    private final List<ReplicatedObjectStore> clients = new ArrayList<>();

    public LocalStorageCluster(Path directory, int nodeCount) throws IOException {
        this.directory = directory;
        for (int node = 0; node < nodeCount; node++) {
            addresses.add(new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.getBasePort() + 1 + node));
        }
        IntStream.range(0, nodeCount).forEach(node -> StorageNode.formatDirectory(getConfig(node)));
        for (int node = 0; node < nodeCount; node++) {
            startNode(getConfig(node));
        }
        IntStream.range(0, nodeCount).forEach(this::awaitUp);
    }

    public StorageNodeConfig getConfig(int node) {
        return new StorageNodeConfig(
                directory.resolve("node-" + node), node, addresses, 1 << 20, Duration.ofSeconds(2), SETTINGS);
    }

    public ReplicatedObjectStore createClient(Duration timeout) {
        clients.add(new ReplicatedObjectStore(addresses, transport, "test", timeout));
        return clients.getLast();
    }

    void startNode(StorageNodeConfig config) {
        nodes.put(config.nodeIndex(), StorageNode.startNode(config, transport));
    }

    public void startNodeAndAwaitUp(int node) {
        startNode(getConfig(node));
        awaitUp(node);
    }

    public void stopNode(int node) {
        nodes.remove(node).close();
    }

    StorageNodeStatus getStatus(int node) {
        return nodes.get(node).getStatus();
    }

    void awaitUp(int node) {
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
