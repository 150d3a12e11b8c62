package io.wharf.store.replica;

import io.wharf.common.FormatFeature;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import java.util.List;
import java.util.Optional;

/** The changes of the shard map that a node makes about itself. An empty {@code zone} keeps the recorded one. */
record NodeRegistration(ShardRouter router, MapRegister register, int nodeIndex, String zone) {
    /** Records the zone, and ends or undoes a {@link NodeReplacement}. */
    void updateMap() {
        if (planNextMap(router.getLayout()).isPresent()) {
            var _ = planNextMap(register.readLayout())
                    .map(map -> register.tryWriteMap(ShardLayout.buildWithClusterId(map, router.getEnvironment())));
        }
    }

    private Optional<ShardMap.Builder> planNextMap(ShardLayout layout) {
        if (!zone.isEmpty()
                && !zone.equals(layout.getZone(nodeIndex))
                && layout.allowsFeature(FormatFeature.AUTOMATIC_PLACEMENT)) {
            return Optional.of(layout.getMap().toBuilder()
                    .setVersion(layout.getVersion() + 1)
                    .putZones(nodeIndex, zone));
        }
        return layout.findNode(nodeIndex)
                .filter(MapNode::getTimedOut)
                .filter(_ -> NodeReplacement.findSilentNodes(router, List.of(nodeIndex))
                        .isEmpty())
                .map(node -> layout.startNextMap(node.toBuilder()
                        .setState(node.getRemovalRequested() ? node.getState() : MapNode.State.ACTIVE)
                        .clearRemovalRequested()
                        .clearTimedOut()
                        .build()));
    }
}
