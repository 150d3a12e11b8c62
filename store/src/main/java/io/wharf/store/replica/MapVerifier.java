package io.wharf.store.replica;

import io.wharf.store.StoreUnavailableException;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.proto.ShardState;
import io.wharf.store.protocol.Environment;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.MapRegister;
import io.wharf.store.protocol.Messages;
import io.wharf.store.protocol.ShardClient;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.ShardRouter;
import io.wharf.store.protocol.Shards;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides whether the shard map on a starting node's disk was chosen by this cluster rather than by a copy of it. Until then, the
 * node neither passes the map on nor plans its successor.
 *
 * <p>Usually another node has the same map. Otherwise the peers learn it from the register, unless they need this node for a
 * quorum. Only then does a peer's vote for the map suffice, or its knowledge of this disk's join stamp,
 * unless it and the witnesses lack the disk's pair stamp.
 */
final class MapVerifier {
    private static final Duration REGISTER_TIMEOUT = Duration.ofSeconds(2);
    private static final String REFUSAL_CAUSE =
            "no other node has its shard map; if its directory has been used in a copy of this cluster, start it with its own or an empty one";

    private final ShardRouter router;
    private final Environment environment;
    private final Collection<Integer> seedNodes;
    private final NodeReplicas replicas;
    private final int nodeIndex;
    private volatile boolean isDisputed;

    /** The register has returned another map, so a later outage of it proves nothing. */
    private boolean isRefuted;

    MapVerifier(ShardRouter router, Collection<Integer> seedNodes, NodeReplicas replicas) {
        this.router = router;
        this.environment = router.getEnvironment();
        this.seedNodes = seedNodes;
        this.replicas = replicas;
        this.nodeIndex = replicas.getNodeIndex();
    }

    Optional<String> findRefusalCause() {
        return isDisputed && !replicas.isMapVerified() ? Optional.of(REFUSAL_CAUSE) : Optional.empty();
    }

    void verifyMap() {
        NodeReplicas.Assignment assignment = replicas.getAssignment();
        ShardLayout layout = Objects.requireNonNull(assignment.layout());
        Map<Integer, ShardMap> peerMaps = fetchPeerMaps(layout.getMap());
        if (peerMaps.containsValue(layout.getMap()) || (!isRefuted && isSoleHolder(assignment, layout, peerMaps))) {
            router.withholdMaps(0);
            replicas.markMapVerified();
            return;
        }
        isDisputed = !peerMaps.isEmpty() && peerMaps.values().stream().noneMatch(layout::isSupersededBy);
        if (isDisputed) {
            throw new StoreUnavailableException("node " + nodeIndex + " waits: " + REFUSAL_CAUSE, null);
        }
    }

    /** Returns the maps of the other nodes by node index, as soon as one equals {@code localMap}. */
    private Map<Integer, ShardMap> fetchPeerMaps(ShardMap localMap) {
        List<Integer> nodes = Stream.concat(router.listNodes().stream(), seedNodes.stream())
                .filter(node -> node != nodeIndex)
                .distinct()
                .toList();
        Request.Builder request = router.createRequest().clearMapVersion();
        // The router's exchanges would adopt the maps.
        Exchange exchange = environment.openExchange();
        exchange.sendRequest(
                nodes, request.setGetMap(true).setAcceptsUnverifiedMap(true).build());
        long deadlineNanos = environment.getTimeNanos() + Peer.STATUS_TIMEOUT.toNanos();
        Map<Integer, ShardMap> maps = new TreeMap<>();
        for (int i = 0; i < nodes.size() && !maps.containsValue(localMap); i++) {
            Response response = exchange.takeResponse(deadlineNanos);
            if (response != null && response.reply().hasMap()) {
                maps.put(response.node(), response.reply().getMap());
            }
        }
        return maps;
    }

    /** Returns whether this node may have learned a chosen map that its peers cannot learn without it. */
    private boolean isSoleHolder(
            NodeReplicas.Assignment assignment, ShardLayout layout, Map<Integer, ShardMap> peerMaps) {
        Replica replica = assignment.findReplica(layout.getSlot(MapRegister.KEY));
        return peerMaps.entrySet().stream()
                .filter(peer -> peer.getValue().getVersion() < layout.getVersion()
                        && ((replica != null && knowsLocalDisk(peer.getKey(), peer.getValue(), replica))
                                || hasAcceptedMap(peer.getKey(), peer.getValue(), layout.getMap())))
                .map(Map.Entry::getValue)
                .max(Comparator.comparingLong(ShardMap::getVersion))
                .filter(peerMap -> mayBeInRegister(layout, peerMap))
                .isPresent();
    }

    /** This is the only evidence for a map that has removed the local replica, and with it the stamp. */
    private boolean hasAcceptedMap(int node, ShardMap peerMap, ShardMap localMap) {
        ShardClient client = createRouter(peerMap).getShard(MapRegister.KEY);
        if (!client.getNodes().contains(node)) {
            return false;
        }
        Request.Builder request = client.createRequest();
        request.getFetchRecordsBuilder().addRecordsBuilder().setKey(MapRegister.KEY);
        return client.callNodeWithinRound(node, request).getRecordsList().stream()
                .anyMatch(record -> Messages.parseMessage(ShardMap.parser(), record.getContent())
                        .equals(localMap));
    }

    /** A position keeps its stamps when the shard is split or moved, so those of different versions are comparable. */
    private boolean knowsLocalDisk(int node, ShardMap peerMap, Replica replica) {
        MapShard shard = replica.getShard();
        if (replica.isIncoming(nodeIndex) || Shards.findReplica(shard, node).isEmpty()) {
            return false;
        }
        ShardRouter peerRouter = createRouter(peerMap);
        ShardClient client = peerRouter.getShard(MapRegister.KEY);
        Reply reply = client.callNodeWithinRound(node, client.createRequest().setGetStatus(true));
        int position = replica.isDeparting(nodeIndex)
                ? shard.getMovingPosition()
                : Shards.listMemberNodes(shard).indexOf(nodeIndex);
        ShardState state = replica.getStatus().getState();
        return reply.getCode() == Reply.Code.OK
                && !JoinStamps.lacksStamp(reply.getStatus().getState(), state, position)
                && !PairStamps.hasUnknownStamp(
                        state, reply.getStatus().getState(), new ShardClient(peerRouter, shard, 0));
    }

    private boolean mayBeInRegister(ShardLayout layout, ShardMap peerMap) {
        ShardMap chosenMap;
        try {
            chosenMap = new MapRegister(createRouter(peerMap)).readLayout().getMap();
        } catch (StoreUnavailableException e) {
            return true;
        }
        if (layout.isSupersededBy(chosenMap)) {
            router.adoptMap(chosenMap);
            return false;
        }
        isRefuted = !chosenMap.equals(layout.getMap());
        return !isRefuted;
    }

    /** Returns a router that passes on no map, because {@code peerMap} may itself be unverified. */
    private ShardRouter createRouter(ShardMap peerMap) {
        ShardRouter peerRouter = new ShardRouter(environment, seedNodes, REGISTER_TIMEOUT);
        peerRouter.withholdMaps(Long.MAX_VALUE);
        peerRouter.adoptMap(peerMap);
        return peerRouter;
    }
}
