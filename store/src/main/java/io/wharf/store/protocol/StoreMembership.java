package io.wharf.store.protocol;

import io.wharf.common.FormatFeature;
import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapNode.State;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.ShardMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Adds and removes storage nodes. It only records the change in the shard map; the nodes then move the shards. Each
 * method may be repeated, and throws {@link IllegalArgumentException} with the reason if the change is not allowed.
 */
public final class StoreMembership {
    private final ShardRouter router;
    private final MapRegister register;

    public StoreMembership(ShardRouter router) {
        this.router = router;
        this.register = new MapRegister(router);
    }

    public ShardLayout readLayout() {
        return register.readLayout();
    }

    /** Raises the cluster format version of the shard map to at least {@code formatVersion}. */
    public void raiseFormatVersion(int formatVersion) {
        for (RetryTimer timer = new RetryTimer(router, MapRegister.KEY); ; timer.awaitRetry()) {
            ShardMap map = register.readLayout().getMap();
            ShardMap.Builder nextMap =
                    map.toBuilder().setVersion(map.getVersion() + 1).setFormatVersion(formatVersion);
            if (map.getFormatVersion() >= formatVersion
                    || register.tryWriteMap(ShardLayout.buildWithClusterId(nextMap, router.getEnvironment()))) {
                // A written map is sent only to the storage nodes, but a witness records the format version too.
                router.sendMap(IntStream.range(0, map.getWitnessAddressesCount())
                        .mapToObj(Witnesses::getNodeIndex)
                        .toList());
                return;
            }
        }
    }

    /** Adds the node that runs with {@code index} at {@code address}, a {@code host:port}. */
    public void addNode(int index, String address) {
        changeNode(index, layout -> {
            Optional<MapNode> existing = layout.findNode(index);
            if (existing.isPresent()) {
                if (existing.get().getState() != State.ACTIVE
                        || !existing.get().getAddress().equals(address)) {
                    throw new IllegalArgumentException(
                            "index " + index + " belongs to a current or removed storage node; use a new index");
                }
                return existing.get();
            }
            checkNewNode(index, address);
            return MapNode.newBuilder().setIndex(index).setAddress(address).build();
        });
    }

    /** Begins to move the shards off the node. If it is lost, they are rebuilt from the other replicas. */
    public void removeNode(int index, boolean isLost) {
        try {
            recordRemoval(index, isLost);
        } catch (StoreUnavailableException e) {
            if (!isLost || !tryDeclareLostToMovingMap(index)) {
                throw e;
            }
            recordRemoval(index, true);
        }
    }

    /** During a handover, the map's shard has two voters. If one is lost, the successor must know that before it can vote. */
    private boolean tryDeclareLostToMovingMap(int index) {
        ShardClient shard = router.getShard(MapRegister.KEY);
        if (!shard.getShard().hasDeparting()
                || !shard.getNodes().contains(index)
                || !router.getLayout().listNodes(State.LOST).stream().allMatch(node -> node == index)) {
            return false;
        }
        shard.openExchange()
                .sendRequest(
                        shard.getNodes(),
                        shard.createRequest().setDeclareLostNode(index).build());
        return true;
    }

    private void recordRemoval(int index, boolean isLost) {
        changeNode(index, layout -> {
            MapNode node = layout.findNode(index)
                    .orElseThrow(() -> new IllegalArgumentException("no storage node has index " + index));
            if (node.getState() == State.REMOVED || node.getState() == State.LOST) {
                return node.toBuilder().clearTimedOut().build();
            }
            if (node.getState() == State.ACTIVE
                    && layout.listNodes(State.ACTIVE).size() <= ShardLayout.REPLICA_COUNT) {
                throw new IllegalArgumentException("removing storage node " + index + " would leave fewer than "
                        + ShardLayout.REPLICA_COUNT + " nodes; add its replacement first");
            }
            if (isLost && !layout.listNodes(State.LOST).isEmpty()) {
                throw new IllegalArgumentException("the shards of lost storage node "
                        + layout.listNodes(State.LOST).getFirst() + " are still being rebuilt");
            }
            boolean staysTimedOut =
                    node.getTimedOut() && !isLost && layout.allowsFeature(FormatFeature.SILENT_NODE_REMOVAL);
            return node.toBuilder()
                    .setState(isLost ? State.LOST : State.DRAINING)
                    .setTimedOut(staysTimedOut)
                    .setRemovalRequested(staysTimedOut)
                    .build();
        });
    }

    private void checkNewNode(int index, String address) {
        Environment environment = router.getEnvironment();
        environment.registerNode(index, address);
        Environment.Exchange exchange = environment.openExchange();
        exchange.sendRequest(
                List.of(index), router.createRequest().setGetMap(true).build());
        Environment.Response response = exchange.takeResponse(
                environment.getTimeNanos() + router.getTimeout().toNanos());
        if (response != null && response.reply().getCode() == Reply.Code.CONDITION_FAILED) {
            throw new IllegalArgumentException("storage node " + index + " at " + address
                    + " was formatted for another cluster; start it with an empty directory");
        }
        if (response == null || !response.isOk()) {
            throw new StoreUnavailableException(
                    "storage node " + index + " does not answer at " + address + "; start it first", null);
        }
    }

    private void changeNode(int index, Function<ShardLayout, MapNode> change) {
        for (RetryTimer timer = new RetryTimer(router, MapRegister.KEY); ; timer.awaitRetry()) {
            ShardLayout layout = register.readLayout();
            MapNode node = change.apply(layout);
            if (layout.findNode(index).equals(Optional.of(node))) {
                return;
            }
            ShardMap.Builder map = layout.startNextMap(node);
            if (layout.findNode(index).isEmpty()) {
                router.copyConfiguredAddresses(map);
            }
            if (register.tryWriteMap(ShardLayout.buildWithClusterId(map, router.getEnvironment()))) {
                return;
            }
        }
    }
}
