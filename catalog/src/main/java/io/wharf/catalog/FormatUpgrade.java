package io.wharf.catalog;

import io.wharf.common.ClusterFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Raises the catalog's {@link ClusterFormat} version to that of this release. */
public final class FormatUpgrade {
    /** A node that may be running. {@code supportedFormatVersion} is empty if the node has not reported it. */
    public record NodeRelease(String nodeId, Optional<Integer> supportedFormatVersion) {}

    private FormatUpgrade() {}

    /**
     * Throws 55000 unless each of {@code storageNodes}, and each compute node that may be running, supports the version or is in
     * {@code ignoredNodeIds}. The check is atomic with the registration of compute nodes, which cannot read a later version's topology.
     */
    public static void raiseVersion(Catalog catalog, List<NodeRelease> storageNodes, Set<String> ignoredNodeIds) {
        catalog.updateTopology(topology -> {
            Stream<NodeRelease> computeNodes = topology.nodes().values().stream()
                    .filter(node -> node.mayBeRunning() && topology.formatVersion() < ClusterFormat.LATEST_VERSION)
                    .map(node -> readRelease(catalog, node));
            List<String> problems = Stream.concat(storageNodes.stream(), computeNodes)
                    .filter(node -> !ignoredNodeIds.contains(node.nodeId()))
                    .filter(node -> node.supportedFormatVersion().orElse(0) < ClusterFormat.LATEST_VERSION)
                    .map(FormatUpgrade::describeProblem)
                    .toList();
            if (!problems.isEmpty()) {
                throw new WharfException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot raise the cluster format to version %d: %s. Start these nodes with this release, or pass --ignore-node for one whose process has exited"
                                .formatted(ClusterFormat.LATEST_VERSION, String.join("; ", problems)));
            }
            return topology.withFormatVersion(ClusterFormat.LATEST_VERSION);
        });
    }

    private static NodeRelease readRelease(Catalog catalog, NodeRecord node) {
        return new NodeRelease(
                node.getNodeId(), catalog.findCurrentHeartbeat(node).map(Heartbeat::supportedFormatVersion));
    }

    private static String describeProblem(NodeRelease node) {
        return node.supportedFormatVersion()
                .map(version -> "%s runs an older release, of version %d".formatted(node.nodeId(), version))
                .orElse(node.nodeId() + " has not reported its release");
    }
}
