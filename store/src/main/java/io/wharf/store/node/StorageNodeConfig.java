package io.wharf.store.node;

import io.wharf.store.protocol.Witnesses;
import io.wharf.store.replica.ReplicaTasks.Settings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The configuration of one storage node.
 *
 * @param nodeIndex the node's key in {@code nodeAddresses}; it listens on that address
 * @param nodeAddresses storage nodes and {@link Witnesses} by node index; formatting needs all nodes of the new cluster
 * @param reservedBytes blobs are refused while less disk space is free, log entries below a quarter of it, and
 *     all writes below a sixteenth
 * @param scrubInterval the pause between passes that verify all data, and the age at which an unused blob is removed
 */
public record StorageNodeConfig(
        Path directory,
        int nodeIndex,
        Map<Integer, InetSocketAddress> nodeAddresses,
        long reservedBytes,
        Duration scrubInterval,
        Settings taskSettings) {
    public StorageNodeConfig {
        nodeAddresses = Map.copyOf(nodeAddresses);
        if (!nodeAddresses.containsKey(nodeIndex)) {
            throw new IllegalArgumentException(
                    "nodeIndex " + nodeIndex + " is not among the storage nodes " + nodeAddresses.keySet());
        }
    }

    public StorageNodeConfig(Path directory, int nodeIndex, Map<Integer, InetSocketAddress> nodeAddresses) {
        this(directory, nodeIndex, nodeAddresses, 1L << 30, Duration.ofMinutes(30), Settings.DEFAULT);
    }

    /** Returns the indexes of the configured nodes that are not witnesses. */
    List<Integer> listStorageNodes() {
        return nodeAddresses.keySet().stream()
                .filter(node -> !Witnesses.isWitness(node))
                .toList();
    }

    /** Lets the node vote with only one peer, on the operator's word that its disk has lost no write. */
    public StorageNodeConfig withTrustDisk(boolean trustDisk) {
        return withOverrides(trustDisk, taskSettings.acceptDataLoss());
    }

    /** Sets the operator's overrides for one start, which {@link Settings} describes. */
    public StorageNodeConfig withOverrides(boolean trustDisk, boolean acceptDataLoss) {
        return withSettings(taskSettings.withOverrides(trustDisk, acceptDataLoss));
    }

    /** See {@link Settings}. */
    public StorageNodeConfig withPlacement(String zone, Duration replacementDelay) {
        return withSettings(taskSettings.withPlacement(zone, replacementDelay));
    }

    private StorageNodeConfig withSettings(Settings settings) {
        return new StorageNodeConfig(directory, nodeIndex, nodeAddresses, reservedBytes, scrubInterval, settings);
    }

    public StorageNodeConfig withReservedBytes(long newReservedBytes) {
        return new StorageNodeConfig(
                directory, nodeIndex, nodeAddresses, newReservedBytes, scrubInterval, taskSettings);
    }
}
