package io.wharf.store.node;

import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.replica.ReplicaTasks.Settings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The configuration of one storage node.
 *
 * @param nodeIndex the node's position in {@code nodeAddresses}; it listens on that address
 * @param nodeAddresses all storage nodes, in the same order on every node and client
 * @param reservedBytes blobs are refused while less disk space is free, log entries below a quarter of it, and
 *     all writes below a sixteenth
 * @param scrubInterval the pause between passes that verify all data, and the age at which an unused blob is removed
 */
public record StorageNodeConfig(
        Path directory,
        int nodeIndex,
        List<InetSocketAddress> nodeAddresses,
        long reservedBytes,
        Duration scrubInterval,
        Settings taskSettings) {
    public StorageNodeConfig {
        nodeAddresses = List.copyOf(nodeAddresses);
        if (nodeIndex < 0 || nodeIndex >= nodeAddresses.size()) {
            throw new IllegalArgumentException(
                    "nodeIndex " + nodeIndex + " is outside the list of " + nodeAddresses.size() + " storage nodes");
        }
    }

    public StorageNodeConfig(Path directory, int nodeIndex, List<InetSocketAddress> nodeAddresses) {
        this(directory, nodeIndex, nodeAddresses, 1L << 30, Duration.ofMinutes(30), Settings.DEFAULT);
    }

    /** Lets the node vote with only one peer, on the operator's word that its disk has lost no write. */
    public StorageNodeConfig withTrustDisk(boolean trustDisk) {
        Settings settings = new Settings(
                taskSettings.exclusionTimeout(),
                taskSettings.repairInterval(),
                taskSettings.purgeInterval(),
                trustDisk);
        return new StorageNodeConfig(directory, nodeIndex, nodeAddresses, reservedBytes, scrubInterval, settings);
    }

    public StorageNodeConfig withReservedBytes(long newReservedBytes) {
        return new StorageNodeConfig(
                directory, nodeIndex, nodeAddresses, newReservedBytes, scrubInterval, taskSettings);
    }

    ShardLayout getLayout() {
        return new ShardLayout(nodeAddresses.size());
    }
}
