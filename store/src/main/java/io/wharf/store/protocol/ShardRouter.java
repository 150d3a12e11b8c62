package io.wharf.store.protocol;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.proto.Request;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.Environment.Exchange;
import io.wharf.store.protocol.Environment.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's copy of the shard map. When a node refuses a request because their maps differ, the one with the older map
 * receives the newer. A stale map costs only retries, since replicas check the version of every request. Thread-safe.
 */
public final class ShardRouter {
    private static final Logger LOG = LoggerFactory.getLogger(ShardRouter.class);
    private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long FIRST_MAP_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Routes(ShardLayout layout, List<ShardClient> shardsBySlot) {}

    private final Environment environment;
    private final List<Integer> seedNodes;
    private final Duration timeout;
    private final OptionalInt localNode;
    private volatile @Nullable Routes routes;
    private volatile Map<Integer, Long> witnessIncarnations = Map.of();

    /** The cluster id of the map that each node last sent. */
    private final Map<Integer, Long> reportedClusterIds = new ConcurrentHashMap<>();

    /** The nodes whose last answer to a comparison of maps was that they belong to another cluster. */
    private final Set<Integer> foreignNodes = ConcurrentHashMap.newKeySet();

    /** The nodes whose last reported map version shows that they have no cluster id. */
    private final Set<Integer> unidentifiedNodes = ConcurrentHashMap.newKeySet();

    private volatile boolean trustsOnlyRemainingMap;
    private volatile long withheldMapVersion;
    private volatile String localZone = "";
    private @Nullable Exchange refreshExchange;
    private long refreshTimeNanos;

    /** Creates a router that gets its first map from {@code seedNodes}. Operations give up after {@code timeout}. */
    public ShardRouter(Environment environment, Collection<Integer> seedNodes, Duration timeout) {
        this(environment, seedNodes, timeout, OptionalInt.empty());
    }

    /** Creates the router of a client, or of the storage node {@code localNode}. */
    public ShardRouter(
            Environment environment, Collection<Integer> seedNodes, Duration timeout, OptionalInt localNode) {
        this.localNode = localNode;
        this.environment = environment;
        this.seedNodes = seedNodes.stream()
                .filter(node -> !Witnesses.isWitness(node))
                .sorted()
                .toList();
        this.timeout = timeout;
    }

    /**
     * Applies or ends {@code --accept-data-loss}: a later map is adopted even if its node has not verified it, and a first one if
     * two nodes report that they have no cluster id.
     */
    public void trustOnlyRemainingMap(boolean isTrusted) {
        trustsOnlyRemainingMap = isTrusted;
    }

    /** Keeps maps up to {@code version} from being sent to the nodes that have an earlier one. */
    public void withholdMaps(long version) {
        withheldMapVersion = version;
    }

    public void setLocalZone(String zone) {
        localZone = zone;
    }

    /** Returns a replica of {@code shard} in the local zone that has just answered, or else {@code defaultNode}. */
    int preferLocalZone(ShardClient shard, int defaultNode) {
        return localZone.isEmpty()
                ? defaultNode
                : shard.getNodes().stream()
                        .filter(node -> isInLocalZone(node) && environment.hasJustAnswered(node))
                        .findFirst()
                        .orElse(defaultNode);
    }

    boolean isInLocalZone(int node) {
        return !localZone.isEmpty() && getLayout().getZone(node).equals(localZone);
    }

    public Environment getEnvironment() {
        return environment;
    }

    Duration getTimeout() {
        return timeout;
    }

    /** Returns an immutable snapshot of the incarnations that the witnesses last reported, by node index. */
    Map<Integer, Long> getWitnessIncarnations() {
        return witnessIncarnations;
    }

    synchronized void setWitnessIncarnation(int node, long incarnation) {
        witnessIncarnations = ImmutableMap.<Integer, Long>builder()
                .putAll(witnessIncarnations)
                .put(node, incarnation)
                .buildKeepingLast();
    }

    /** Returns the latest known map, and waits for the first one if necessary. */
    public ShardLayout getLayout() {
        return awaitRoutes().layout();
    }

    public ShardClient getShard(ByteString key) {
        Routes current = awaitRoutes();
        return current.shardsBySlot().get(current.layout().getSlot(key));
    }

    ShardClient getShardOfSlot(int slot) {
        return awaitRoutes().shardsBySlot().get(slot);
    }

    List<ShardClient> listShards() {
        return awaitRoutes().shardsBySlot().stream().distinct().toList();
    }

    /** Returns the nodes of the map that are not removed, or the seed nodes while there is no map. */
    public List<Integer> listNodes() {
        Routes current = routes;
        return current == null
                ? seedNodes
                : current.layout().listNodes(MapNode.State.ACTIVE, MapNode.State.DRAINING, MapNode.State.LOST);
    }

    public Request.Builder createRequest() {
        Routes current = routes;
        return current == null
                ? Request.newBuilder()
                : Request.newBuilder()
                        .setMapVersion(current.layout().getVersion())
                        .setClusterId(current.layout().getMap().getClusterId())
                        .setFormattedNodeCount(current.layout().getMap().getFormattedNodeCount());
    }

    /** Uses {@code map}, which must be a chosen one, if it is newer than the current one. */
    public synchronized void adoptMap(ShardMap map) {
        Routes previous = routes;
        if (previous != null && !previous.layout().isSupersededBy(map)) {
            return;
        }
        registerNodes(map);
        List<ShardClient> shardsBySlot = new ArrayList<>();
        for (MapShard shard : map.getShardsList()) {
            long epoch = previous == null
                    ? 0
                    : previous.shardsBySlot().get(shard.getFirstSlot()).getEpoch();
            shardsBySlot.addAll(Collections.nCopies(shard.getSlotCount(), new ShardClient(this, shard, epoch)));
        }
        routes = new Routes(new ShardLayout(map), shardsBySlot);
    }

    /** A map that has other addresses for all configured nodes was copied, and its addresses are the original cluster's. */
    private void registerNodes(ShardMap map) {
        List<MapNode> nodes = map.getNodesList().stream()
                .filter(node -> !node.getAddress().isEmpty())
                .toList();
        List<Boolean> matches = nodes.stream()
                .flatMap(node ->
                        environment.findConfiguredAddress(node.getIndex()).map(node.getAddress()::equals).stream())
                .toList();
        if (matches.contains(true)) {
            for (int index = 0; index < map.getWitnessAddressesCount(); index++) {
                environment.registerNode(Witnesses.getNodeIndex(index), map.getWitnessAddresses(index));
            }
        }
        for (MapNode node : nodes) {
            if (matches.isEmpty() || matches.contains(true)) {
                environment.registerNode(node.getIndex(), node.getAddress());
            } else if (node.getState() != MapNode.State.REMOVED
                    && environment.findConfiguredAddress(node.getIndex()).isEmpty()) {
                LOG.error(
                        "storage node {} at {} is not used, because the configured nodes have moved; add its address to storage.nodes",
                        node.getIndex(),
                        node.getAddress());
            }
        }
    }

    /** Stores the addresses of this process's configuration in {@code map}, from which other processes learn those that they lack. */
    public void copyConfiguredAddresses(ShardMap.Builder map) {
        map.getNodesBuilderList()
                .forEach(node ->
                        environment.findConfiguredAddress(node.getIndex()).ifPresent(node::setAddress));
        map.clearWitnessAddresses();
        IntStream.iterate(0, index -> index + 1)
                .mapToObj(index -> environment.findConfiguredAddress(Witnesses.getNodeIndex(index)))
                .takeWhile(Optional::isPresent)
                .forEach(address -> map.addWitnessAddresses(address.orElseThrow()));
    }

    /** Sends the current map to {@code nodes}, without waiting. */
    public void sendMap(List<Integer> nodes) {
        Request.Builder request = createRequest().setAdoptMap(getLayout().getMap());
        localNode.ifPresent(request::setSenderNode);
        environment.openExchange().sendRequest(nodes, request.build());
    }

    /** Processes the replies to the previous call, and compares maps with all nodes at most once a second. Never waits. */
    public synchronized void refreshMap() {
        long nowNanos = environment.getTimeNanos();
        if (refreshExchange != null) {
            // Taking a response reconciles the maps.
            for (Response response = refreshExchange.takeResponse(nowNanos);
                    response != null;
                    response = refreshExchange.takeResponse(nowNanos)) {
                if (response.reply().getCode() == Reply.Code.CONDITION_FAILED) {
                    foreignNodes.add(response.node());
                } else {
                    foreignNodes.remove(response.node());
                }
            }
        }
        if (refreshExchange == null || nowNanos - refreshTimeNanos >= REFRESH_INTERVAL_NANOS) {
            refreshTimeNanos = nowNanos;
            // All nodes of an old map may have been replaced by those of the configuration.
            refreshExchange = requestMaps(Stream.concat(listNodes().stream(), seedNodes.stream())
                    .distinct()
                    .toList());
        }
    }

    /** Returns whether two nodes report that this router's map belongs to another cluster. */
    public boolean isRefusedAsForeign() {
        return listNodes().stream().filter(foreignNodes::contains).count() >= 2;
    }

    /** Returns an exchange that reconciles the maps when a response reports another version. */
    Exchange openExchange() {
        Exchange exchange = environment.openExchange();
        return new Exchange() {
            @Override
            public void sendRequest(List<Integer> nodes, Request request, long tag) {
                exchange.sendRequest(nodes, request, tag);
            }

            @Override
            public @Nullable Response takeResponse(long deadlineNanos) {
                Response response = exchange.takeResponse(deadlineNanos);
                if (response != null && response.reply().hasMapVersion()) {
                    reconcileMaps(response.node(), response.reply());
                }
                return response;
            }
        };
    }

    private Exchange requestMaps(List<Integer> nodes) {
        Exchange exchange = openExchange();
        exchange.sendRequest(
                nodes,
                createRequest()
                        .setGetMap(true)
                        .setAcceptsUnverifiedMap(trustsOnlyRemainingMap)
                        .build());
        return exchange;
    }

    private void reconcileMaps(int node, Reply reply) {
        Routes current = routes;
        if (reply.hasMap()) {
            reportedClusterIds.put(node, reply.getMap().getClusterId());
        }
        if (reply.getMapVersion() <= ShardLayout.INITIAL_VERSION) {
            unidentifiedNodes.add(node);
        } else {
            unidentifiedNodes.remove(node);
        }
        if (reply.hasMap() && isTrusted(node, reply, current)) {
            adoptMap(reply.getMap());
        } else if (current != null
                && current.layout().getVersion() > Math.max(reply.getMapVersion(), withheldMapVersion)) {
            sendMap(List.of(node));
        }
    }

    /** One node may have the disk of another cluster, so it does not decide alone which cluster this process joins. */
    private boolean isTrusted(int node, Reply reply, @Nullable Routes current) {
        ShardMap map = reply.getMap();
        if (map.getVersion() == ShardLayout.INITIAL_VERSION) {
            // A node that was formatted by mistake before being added has the initial map of another cluster.
            return node < ShardLayout.REPLICA_COUNT;
        }
        // While the id is pending, a single node may be the only one that has learned it.
        boolean continuesMap =
                current != null && (current.layout().getMap().getClusterId() != 0 || map.getClusterIdPending());
        return continuesMap
                || reply.getMapConfirmed()
                || (trustsOnlyRemainingMap && unidentifiedNodes.size() >= 2)
                || Collections.frequency(reportedClusterIds.values(), map.getClusterId()) >= 2;
    }

    private Routes awaitRoutes() {
        Routes current = routes;
        if (current != null) {
            return current;
        }
        for (RetryTimer timer = new RetryTimer(this, MapRegister.KEY); ; timer.awaitRetry()) {
            Exchange exchange = requestMaps(seedNodes);
            long deadlineNanos = environment.getTimeNanos() + FIRST_MAP_ROUND_NANOS;
            for (int i = 0; i < seedNodes.size(); i++) {
                exchange.takeResponse(deadlineNanos);
                current = routes;
                if (current != null) {
                    return current;
                }
            }
        }
    }
}
