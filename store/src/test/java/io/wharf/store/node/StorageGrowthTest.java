package io.wharf.store.node;

import static io.wharf.store.ObjectStoreContract.createRandomContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.ShardMap;
import io.wharf.store.protocol.LogKeys;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Shards;
import io.wharf.store.protocol.StoreMembership;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes of the nodes of a real cluster. The simulation covers the interleavings. */
@Tag("slow")
class StorageGrowthTest extends StorageClusterFixture {
    private static final int LOG_COUNT = 6;

    private void putLogsAndBlobs() {
        IntStream.range(0, LOG_COUNT).forEach(log -> putLogAndBlob("database-" + log));
    }

    private int countBlobs(Integer... nodes) throws IOException {
        int blobCount = 0;
        for (int node : nodes) {
            blobCount += listFiles(node, "blobs").size();
        }
        return blobCount;
    }

    @Test
    void movesObjectsToNewNodesAndRebuildsALostOne() {
        putLogsAndBlobs();
        String etag = store.putObject("lease", createRandomContent(10));
        cluster.addNode(3);
        cluster.addNode(4);
        cluster.getMembership().removeNode(0, false);
        cluster.awaitBalance();
        AWAIT.untilAsserted(
                () -> assertThat(List.of(countBlobs(0), countBlobs(1, 2, 3, 4))).containsExactly(0, 3 * LOG_COUNT));
        cluster.stopNode(0);

        cluster.stopNode(1);
        cluster.getMembership().removeNode(1, true);
        cluster.awaitBalance();
        assertThat(countSlots()).containsExactly(Map.entry(2, 64), Map.entry(3, 64), Map.entry(4, 64));

        // The client has sent nothing since the first change, and of the nodes that it knows only one still runs.
        expectedObjects.put("lease", createRandomContent(10));
        assertThat(store.putObjectIfMatch("lease", etag, expectedObjects.get("lease")))
                .isPresent();
        cluster.stopNode(2);
        verifyObjects();
    }

    /** Returns the number of slots of each node. */
    private Map<Integer, Integer> countSlots() {
        Map<Integer, Integer> slotCounts = new TreeMap<>();
        for (MapShard shard : cluster.getMembership().readLayout().getMap().getShardsList()) {
            Shards.listMemberNodes(shard).forEach(node -> slotCounts.merge(node, shard.getSlotCount(), Integer::sum));
        }
        return slotCounts;
    }

    @Test
    void refusesUnsafeChanges() {
        StoreMembership membership = cluster.getMembership();
        ShardMap originalMap = AWAIT.until(() -> membership.readLayout().getMap(), ShardMap::getClusterIdRequired);
        assertThatThrownBy(() -> membership.removeNode(0, false)).hasMessageContaining("fewer than 3 nodes");
        assertThatThrownBy(() -> membership.removeNode(7, true)).hasMessageContaining("no storage node has index 7");
        assertThatThrownBy(() -> membership.addNode(2, cluster.formatAddress(2)))
                .hasMessageContaining("use a new index");
        assertThatThrownBy(() -> membership.addNode(4, cluster.formatAddress(4)))
                .hasMessageContaining("start it first");

        StorageNode.formatDirectory(cluster.getConfig(3));
        cluster.startNode(cluster.getConfig(3));
        assertThatThrownBy(() -> membership.addNode(3, cluster.formatAddress(3)))
                .hasMessageContaining("formatted for another cluster");
        assertThat(membership.readLayout().getMap()).isEqualTo(originalMap);
    }

    @Test
    void ignoresANodeOfAnEarlierClusterAtTheSameAddresses() throws IOException {
        cluster.addNode(3);
        cluster.awaitBalance();
        IntStream.range(0, 3).forEach(cluster::stopNode);
        for (int node = 0; node < 3; node++) {
            NodeDirectory.deleteTree(getNodePath(node));
            StorageNode.formatDirectory(cluster.getConfig(node));
            // Each node runs alone at first, so that it has no cluster id when node 3 sends its map.
            cluster.startNode(cluster.getConfig(node));
            int startedNode = node;
            AWAIT.until(() -> cluster.getStatus(startedNode).getCounter("adopt_map") > 1);
            cluster.stopNode(node);
        }
        IntStream.range(0, 3).forEach(node -> cluster.startNode(cluster.getConfig(node)));

        store = cluster.createClient(Duration.ofSeconds(30));
        putLogAndBlob("new");
        verifyObjects();
        StoreMembership membership = cluster.getMembership();
        ShardMap map = AWAIT.until(() -> membership.readLayout().getMap(), ShardMap::getClusterIdRequired);
        // One version draws the cluster id, and one requires it.
        assertThat(map.getVersion()).isEqualTo(ShardLayout.INITIAL_VERSION + 2);
        assertThat(map.getNodesList())
                .isEqualTo(ShardLayout.createInitial(3).getMap().getNodesList());
    }

    @Test
    void learnsNoAddressFromTheMapOfARelocatedCluster() throws IOException {
        cluster.addNode(3);
        cluster.awaitBalance();
        var original = cluster.createClient(Duration.ofSeconds(30));
        var relocated = cluster.createRelocatedClient();
        original.putObject("key", createRandomContent(10));
        assertThat(relocated.getObject("key")).isPresent();

        assertThat(original.fetchNodeStatus(3, Duration.ofSeconds(30))).isPresent();
        assertThat(relocated.fetchNodeStatus(3, Duration.ofSeconds(30))).isEmpty();
    }

    @Test
    void opensAndGrowsAStoreOfFormat1() throws IOException {
        putLogsAndBlobs();
        IntStream.range(0, 3).forEach(cluster::stopNode);
        for (int node = 0; node < 3; node++) {
            convertToFormat1(cluster.getConfig(node));
            cluster.startNode(cluster.getConfig(node));
        }
        IntStream.range(0, 3).forEach(cluster::awaitUp);
        assertThat(getNodePath(0).resolve("IDENTITY")).hasContent("wharf storage format 4, node 0 of 3");

        // A move finds the records through the rebuilt buckets.
        cluster.addNode(3);
        cluster.awaitBalance();
        assertThat(countSlots().values()).containsExactly(48, 48, 48, 48);
        AWAIT.untilAsserted(() -> assertThat(countBlobs(0, 1, 2, 3)).isEqualTo(3 * LOG_COUNT));
        cluster.stopNode(0);
        verifyObjects();
    }

    /** Format 1 has no map, and hashes a key into one of 4,096 buckets regardless of its slot. */
    private static void convertToFormat1(StorageNodeConfig config) throws IOException {
        try (RocksRowStore rows = new RocksRowStore(new NodeDirectory(config))) {
            ByteString bucketPrefix = ByteString.copyFromUtf8("B\0\0");
            Map<ByteString, Optional<ByteString>> removals =
                    new HashMap<>(Map.of(ByteString.copyFromUtf8("M"), Optional.empty()));
            Map<ByteString, Optional<ByteString>> additions = new HashMap<>();
            rows.scanRows(bucketPrefix, bucketPrefix, (rowKey, ballot) -> {
                ByteString key = rowKey.substring(bucketPrefix.size() + Short.BYTES);
                ByteString bucket = ByteString.copyFrom(Shorts.toByteArray((short) LogKeys.hashKey(key, 3, 4096)));
                removals.put(rowKey, Optional.empty());
                additions.put(bucketPrefix.concat(bucket).concat(key), Optional.of(ballot));
                return true;
            });
            rows.writeRows(removals);
            rows.writeRows(additions);
        }
        Files.writeString(
                config.directory().resolve("IDENTITY"),
                "wharf storage format 1, node " + config.nodeIndex() + " of 3\n");
    }
}
