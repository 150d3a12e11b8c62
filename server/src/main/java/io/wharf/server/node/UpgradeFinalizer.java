package io.wharf.server.node;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.FormatUpgrade;
import io.wharf.catalog.FormatUpgrade.NodeRelease;
import io.wharf.catalog.Topology;
import io.wharf.common.ClusterFormat;
import io.wharf.common.UsageException;
import io.wharf.server.config.Configuration;
import io.wharf.store.ReplicatedObjectStore;
import io.wharf.store.StorageNodeStatus;
import io.wharf.store.proto.MapNode;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Witnesses;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Raises the cluster format version in the catalog, and then in the shard map. A repeated call completes an interrupted one. */
public final class UpgradeFinalizer {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_CONCURRENT_REQUEST_COUNT = 64;

    private UpgradeFinalizer() {}

    /** Returns the previous version. See {@link FormatUpgrade#raiseVersion} for the conditions. */
    public static int finalizeUpgrade(Configuration configuration, Set<String> ignoredNodeIds) throws IOException {
        try (StoreConnection connection = new StoreConnection(configuration)) {
            Catalog catalog = connection.openCatalog();
            Topology topology = catalog.readTopology();
            if (topology.equals(Topology.EMPTY)) {
                throw new UsageException("the storage holds no cluster");
            }
            if (connection.getStore() instanceof ReplicatedObjectStore store) {
                FormatUpgrade.raiseVersion(catalog, fetchReleases(store, configuration), ignoredNodeIds);
                store.getMembership().raiseFormatVersion(ClusterFormat.LATEST_VERSION);
            } else {
                FormatUpgrade.raiseVersion(catalog, List.of(), ignoredNodeIds);
            }
            return topology.formatVersion();
        }
    }

    private static List<NodeRelease> fetchReleases(ReplicatedObjectStore store, Configuration configuration) {
        ShardLayout layout = store.getMembership().readLayout();
        int witnessCount = Math.max(
                layout.getMap().getWitnessAddressesCount(),
                configuration.storage().witnesses().size());
        return Stream.concat(
                        layout.listNodes(MapNode.State.ACTIVE, MapNode.State.DRAINING).stream(),
                        IntStream.range(0, witnessCount).mapToObj(Witnesses::getNodeIndex))
                .gather(Gatherers.mapConcurrent(
                        MAX_CONCURRENT_REQUEST_COUNT,
                        nodeIndex -> new NodeRelease(
                                formatNodeId(nodeIndex),
                                store.fetchNodeStatus(nodeIndex, STATUS_TIMEOUT)
                                        .map(StorageNodeStatus::supportedFormatVersion))))
                .toList();
    }

    private static String formatNodeId(int nodeIndex) {
        return Witnesses.isWitness(nodeIndex)
                ? "witness-" + (nodeIndex - Witnesses.getNodeIndex(0))
                : "storage-" + nodeIndex;
    }
}
