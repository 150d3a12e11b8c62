package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.common.FormatFeature;
import io.wharf.store.proto.MapNode;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One version of the shard map. A key hashes to a slot, and all keys of one log to the same. The slots form one partition
 * for each shard that the cluster was formatted with, and a shard is a range of the slots of one partition.
 */
public final class ShardLayout {
    public static final int REPLICA_COUNT = 3;
    public static final int SLOTS_PER_PARTITION = 64;
    public static final long INITIAL_VERSION = 1;

    private final ShardMap map;
    private final int partitionCount;
    private final List<MapShard> shardsBySlot = new ArrayList<>();

    public ShardLayout(ShardMap map) {
        this.map = map;
        this.partitionCount = countPartitions(map.getFormattedNodeCount());
        map.getShardsList().forEach(shard -> shardsBySlot.addAll(Collections.nCopies(shard.getSlotCount(), shard)));
    }

    /** Returns the layout of a new cluster, in which partition i is a shard on nodes i, i+1 and i+2. */
    public static ShardLayout createInitial(int nodeCount) {
        if (nodeCount < REPLICA_COUNT) {
            throw new IllegalArgumentException("the store needs at least 3 nodes, but " + nodeCount + " are listed");
        }
        ShardMap.Builder map = ShardMap.newBuilder().setVersion(INITIAL_VERSION).setFormattedNodeCount(nodeCount);
        for (int node = 0; node < nodeCount; node++) {
            map.addNodesBuilder().setIndex(node);
        }
        for (int partition = 0; partition < countPartitions(nodeCount); partition++) {
            MapShard.Builder shard = map.addShardsBuilder()
                    .setFirstSlot(partition * SLOTS_PER_PARTITION)
                    .setSlotCount(SLOTS_PER_PARTITION)
                    .setVersion(INITIAL_VERSION);
            for (int position = 0; position < REPLICA_COUNT; position++) {
                shard.addMembersBuilder()
                        .setNode((partition + position) % nodeCount)
                        .setJoinedVersion(INITIAL_VERSION);
            }
        }
        return new ShardLayout(map.build());
    }

    public ShardMap getMap() {
        return map;
    }

    public long getVersion() {
        return map.getVersion();
    }

    /** Returns {@code nextMap}, with a new cluster id unless it has one. */
    public static ShardMap buildWithClusterId(ShardMap.Builder nextMap, Environment environment) {
        if (nextMap.getClusterId() == 0) {
            nextMap.setClusterId(environment.drawRandomLong() | 1).setClusterIdPending(true);
        }
        return nextMap.build();
    }

    public int getSlotCount() {
        return shardsBySlot.size();
    }

    /** Stored data depends on this function. */
    public int getSlot(ByteString key) {
        int hash = LogKeys.hashKey(key, LogKeys.DIGIT_COUNT, partitionCount * SLOTS_PER_PARTITION);
        return hash % partitionCount * SLOTS_PER_PARTITION + hash / partitionCount;
    }

    public MapShard getShard(ByteString key) {
        return shardsBySlot.get(getSlot(key));
    }

    /** Returns whether {@code other} is a later version of this cluster's map. */
    public boolean isSupersededBy(ShardMap other) {
        return other.getVersion() > map.getVersion()
                && mayBeSameCluster(other.getFormattedNodeCount(), other.getClusterId());
    }

    /** Returns false if a map with these fields belongs to another cluster. A value of 0 is unknown. */
    public boolean mayBeSameCluster(int formattedNodeCount, long clusterId) {
        return (formattedNodeCount == 0 || formattedNodeCount == map.getFormattedNodeCount())
                && (clusterId == 0 || map.getClusterId() == 0 || clusterId == map.getClusterId());
    }

    public Optional<MapNode> findNode(int index) {
        return map.getNodesList().stream()
                .filter(node -> node.getIndex() == index)
                .findFirst();
    }

    /** Begins the next version of the map, in which {@code node} is added or replaces the one with its index. */
    public ShardMap.Builder startNextMap(MapNode node) {
        Map<Integer, MapNode> nodes = new TreeMap<>();
        map.getNodesList().forEach(other -> nodes.put(other.getIndex(), other));
        nodes.put(node.getIndex(), node);
        return map.toBuilder().setVersion(getVersion() + 1).clearNodes().addAllNodes(nodes.values());
    }

    /** Returns whether {@code node} is being replaced because it is silent. */
    public boolean isTimedOut(int node) {
        return findNode(node).filter(MapNode::getTimedOut).isPresent();
    }

    public boolean allowsFeature(FormatFeature feature) {
        return map.getFormatVersion() >= feature.getFormatVersion();
    }

    /** Returns the zone of a storage node or witness. Those that have declared none share the empty name. */
    public String getZone(int node) {
        return map.getZonesOrDefault(node, "");
    }

    /** Returns the zones whose loss would stop a shard: those with two of its replicas, or with one and all witnesses. */
    public Set<String> listCriticalZones() {
        Set<String> criticalZones = new TreeSet<>();
        for (MapShard shard : map.getShardsList()) {
            List<String> replicaZones =
                    Shards.listMemberNodes(shard).stream().map(this::getZone).toList();
            List<String> witnessZones = Witnesses.listNodes(shard).stream()
                    .map(this::getZone)
                    .distinct()
                    .toList();
            replicaZones.stream()
                    .filter(zone -> Collections.frequency(replicaZones, zone) > 1 || witnessZones.equals(List.of(zone)))
                    .forEach(criticalZones::add);
        }
        return criticalZones;
    }

    /** Returns the indexes of the nodes that have one of {@code states}. */
    public List<Integer> listNodes(MapNode.State... states) {
        return map.getNodesList().stream()
                .filter(node -> List.of(states).contains(node.getState()))
                .map(MapNode::getIndex)
                .toList();
    }

    private static int countPartitions(int formattedNodeCount) {
        return formattedNodeCount == REPLICA_COUNT ? 1 : formattedNodeCount;
    }
}
