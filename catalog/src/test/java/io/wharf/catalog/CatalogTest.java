package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.common.ClusterFormat;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final Catalog catalog = new Catalog(store);

    @Test
    void losesNoConcurrentUpdate() {
        IntStream.range(0, 24).parallel().forEach(index -> registerNode("dev-" + index));
        assertThat(catalog.readTopology().nodes()).hasSize(24);
        assertThat(catalog.readTopology().revision()).isEqualTo(24);
    }

    @Test
    void opensAndUpdatesATopologyThatWasStoredWhole() {
        store.putObject("catalog/topology", ByteString.copyFromUtf8("""
                {"formatVersion":1,"value":{"revision":3,"nodes":{\
                "etl-0":{"address":{"nodeId":"etl-0","groupName":"etl","host":"127.0.0.1","rpcPort":1,"sqlPort":2},\
                "incarnation":1,"state":"STOPPED","recovered":false},\
                "ingest-0":{"address":{"nodeId":"ingest-0","groupName":"ingest","host":"127.0.0.1","rpcPort":1,"sqlPort":2},\
                "incarnation":4,"state":"UP","recovered":true}},\
                "databases":{"id":{"id":"id","name":"freight","preferredGroup":"ingest",\
                "lease":{"groupName":"ingest","nodeId":"ingest-0","incarnation":4,"epoch":7},"dropped":false}}}}"""));
        assertThat(readLease()).isEqualTo(new Lease("ingest", "ingest-0", 4, 7));

        assertThat(List.of("etl-0", "dev-0", "ingest-0", "etl-0"))
                .map(nodeId -> registerNode(nodeId).number())
                .containsExactly(1, 2, 3, 1);
        assertThat(listBaseKeys()).isNotEmpty();
        assertThat(new Catalog(store).readTopology()).isEqualTo(catalog.readTopology());
        assertThat(readLease()).isEqualTo(new Lease("ingest", "ingest-0", 5, 8));
    }

    @Test
    void keepsTheHeadSmallAndEveryReaderExactUnderRandomChanges() {
        Random random = new Random(1);
        Catalog reader = new Catalog(store);
        NodeChooser owners = NodeChooser.createForGroup("dev");
        NodeChooser relays = NodeChooser.createForRelays("dev");
        registerNode("dev-0");
        for (int step = 0; step < 600; step++) {
            long seed = random.nextLong();
            Topology expected = catalog.updateTopology(topology -> changeRandomly(topology, new Random(seed)));
            catalog.deleteUnusedTopologyBases();

            assertThat(reader.readTopology()).isEqualTo(expected);
            assertThat(listBaseKeys()).hasSizeLessThan(2);
            assertThat(store.getObject("catalog/topology")
                            .orElseThrow()
                            .content()
                            .size())
                    .isLessThan(4000);
            for (DatabaseRecord database : expected.databases().values()) {
                assertThat(owners.chooseNode(expected, database))
                        .isEqualTo(NodeChooser.createForGroup("dev").chooseNode(expected, database));
                assertThat(relays.chooseNode(expected, database))
                        .isEqualTo(NodeChooser.createForRelays("dev").chooseNode(expected, database));
            }
        }
        assertThat(reader.readTopology().databases()).hasSizeGreaterThan(30);
    }

    private static Topology changeRandomly(Topology topology, Random random) {
        String databaseId = "id" + random.nextInt(100);
        String groupName = random.nextBoolean() ? "dev" : "etl";
        NodeRecord upNode =
                topology.getUpNodes().get(random.nextInt(topology.getUpNodes().size()));
        NodeRecord node = List.copyOf(topology.nodes().values())
                .get(random.nextInt(topology.nodes().size()));
        return switch (random.nextInt(7)) {
            case 0 ->
                topology.registerNode(
                        new NodeAddress(groupName + "-" + random.nextInt(10), groupName, "127.0.0.1", 1, 2));
            case 1 -> node.equals(upNode) ? topology : topology.evictNode(node, upNode);
            case 2 -> topology.removeNode(node);
            case 3 -> topology.removeDatabase(databaseId);
            case 4 ->
                topology.updateDatabases(
                        database -> database.id().equals(databaseId), database -> database.transferLease(upNode));
            default -> topology.createDatabase(databaseId, databaseId, upNode);
        };
    }

    @Test
    void repeatsAnUpdateWhoseBaseIsDeletedMeanwhile() {
        IntStream.range(0, 5).forEach(index -> registerNode("dev-" + index));
        Topology result = catalog.updateTopology(topology -> {
            if (topology.revision() == 5) {
                IntStream.range(5, 20).forEach(index -> registerNode("dev-" + index));
                catalog.deleteUnusedTopologyBases();
            }
            return topology.createDatabase(
                    "id", "freight", topology.getUpNodes().getFirst());
        });

        assertThat(result.nodes()).hasSize(20);
        assertThat(result.databases()).containsOnlyKeys("id");
        assertThat(new Catalog(store).readTopology()).isEqualTo(result);
    }

    @Test
    void reportsAMissingBase() {
        IntStream.range(0, 5).forEach(index -> registerNode("dev-" + index));
        listBaseKeys().forEach(store::deleteObject);

        assertThatThrownBy(new Catalog(store)::readTopology).hasMessageContaining("missing object catalog/bases/");
    }

    @Test
    void keepsTheLastNodeOfAGroup() {
        NodeRecord node = registerNode("etl-0");
        Topology topology = catalog.readTopology().stopNode(node);

        assertThat(topology.removeNode(topology.nodes().get("etl-0"))).isEqualTo(topology);
    }

    private List<String> listBaseKeys() {
        return store.listAllObjects("catalog/bases/").stream()
                .map(ObjectStore.ObjectSummary::key)
                .toList();
    }

    @Test
    void reusesTheNumberOfAStoppedNodeOnlyWhenNoneIsFree() {
        TreeMap<String, NodeRecord> nodes = new TreeMap<>();
        for (int number = 1; number < 1 << NodeRecord.NUMBER_BIT_COUNT; number++) {
            nodes.put(
                    "dev-" + number,
                    new NodeRecord(
                            new NodeAddress("dev-" + number, "dev", "127.0.0.1", 1, 2),
                            1,
                            NodeRecord.State.UP,
                            false,
                            number));
        }
        Topology full = new Topology(1, nodes, new TreeMap<>(), 0, ClusterFormat.LATEST_VERSION);
        NodeAddress address = new NodeAddress("etl-0", "etl", "127.0.0.1", 1, 2);
        assertThatThrownBy(() -> full.registerNode(address)).hasMessageContaining("limit of 8191 compute nodes");
        assertThat(full.stopNode(nodes.get("dev-7"))
                        .registerNode(address)
                        .findNode(7)
                        .map(NodeRecord::getNodeId))
                .contains("etl-0");
    }

    @Test
    void rereadsTheTopologyOnlyAfterAChange() {
        registerNode("ingest-0");
        Topology known = catalog.readTopology();
        assertThat(catalog.refreshTopology(known)).isSameAs(known);
        IntStream.range(0, 10).forEach(index -> registerNode("etl-0"));
        assertThat(catalog.refreshTopology(known).revision()).isEqualTo(11);
    }

    @Test
    void raisesTheEpochAtEveryRestartAndEviction() {
        NodeRecord first = registerNode("ingest-0");
        NodeRecord watcher = registerNode("etl-0");
        catalog.updateTopology(topology -> topology.createDatabase("id", "freight", first));
        NodeRecord restarted = registerNode("ingest-0");
        assertThat(readLease()).isEqualTo(new Lease("ingest", "ingest-0", 2, 2));

        catalog.updateTopology(topology -> topology.evictNode(first, watcher));
        assertThat(readLease().epoch())
                .as("evicting an old incarnation changes nothing")
                .isEqualTo(2);
        catalog.updateTopology(topology -> topology.evictNode(restarted, watcher));
        assertThat(readLease()).isEqualTo(new Lease("etl", "etl-0", 1, 3));
        catalog.updateTopology(topology -> topology.evictNode(watcher, restarted));
        assertThat(readLease().epoch()).as("an evicted node evicts nobody").isEqualTo(3);
    }

    @Test
    void spreadsWatchersAndRanksTheSameGroupFirst() {
        IntStream.range(0, 100).forEach(index -> registerNode("group" + index % 5 + "-" + index));
        Topology topology = catalog.readTopology();
        Map<NodeRecord, Integer> watchCounts = new HashMap<>();
        for (NodeRecord node : topology.getUpNodes()) {
            List<NodeRecord> watchers = topology.getWatchers(node);
            assertThat(watchers)
                    .doesNotContain(node)
                    .map(watcher -> watcher.getGroupName().equals(node.getGroupName()))
                    .containsExactly(true, true, false);
            watchers.forEach(watcher -> watchCounts.merge(watcher, 1, Integer::sum));
        }
        assertThat(watchCounts)
                .hasSize(100)
                .allSatisfy((watcher, count) -> assertThat(count).isLessThan(10));
    }

    @Test
    void choosesAStandbyInTheSameGroupAndAnotherZone() {
        Topology topology = Topology.EMPTY;
        for (int index = 0; index < 1000; index++) {
            topology = topology.registerNode(
                    new NodeAddress("node-" + index, "group" + index % 32, "127.0.0.1", 1, 2, "zone-" + index % 3));
        }
        WatcherRing ring = new WatcherRing(topology.getUpNodes());
        Map<NodeRecord, Integer> watchCounts = new HashMap<>();
        for (NodeRecord node : topology.getUpNodes()) {
            NodeRecord standby = ring.listWatchers(node).getFirst();
            assertThat(standby.getGroupName()).isEqualTo(node.getGroupName());
            assertThat(standby.address().zone()).isNotEqualTo(node.address().zone());
            ring.listWatchers(node).forEach(watcher -> watchCounts.merge(watcher, 1, Integer::sum));
        }
        assertThat(watchCounts)
                .hasSize(1000)
                .allSatisfy((_, count) -> assertThat(count).isLessThan(20));
        assertThat(ClusterStatus.listZoneRisks(topology.getUpNodes())).isEmpty();
        assertThat(ClusterStatus.listZoneRisks(
                        topology.registerNode(new NodeAddress("etl-0", "etl", "127.0.0.1", 1, 2, "zone-1"))
                                .getUpNodes()))
                .singleElement()
                .asString()
                .contains("etl", "zone-1");
    }

    @Test
    void theOnlyNodeOfAGroupHasItsStandbyInTheMaintenanceGroup() {
        List<NodeRecord> nodes = Stream.of("ingest-0", "etl-0", "dashboards-0", "science-0", "dev-0")
                .map(this::registerNode)
                .toList();
        NodeRecord maintenance = registerNode("maintenance-0");
        Topology topology = catalog.readTopology();
        assertThat(nodes).map(node -> topology.getWatchers(node).getFirst()).containsOnly(maintenance);
        assertThat(topology.getWatchers(maintenance).getFirst().getNodeId()).isEqualTo("etl-0");
    }

    @Test
    void storesTheZoneOfANode() {
        NodeAddress address = new NodeAddress("etl-0", "etl", "127.0.0.1", 1, 2, "east");
        catalog.updateTopology(topology -> topology.registerNode(address));
        assertThat(new Catalog(store).readTopology().getUpNodes().getFirst().address())
                .isEqualTo(address);
    }

    @Test
    void refusesAnUnknownFormatVersion() {
        store.putObject("catalog/topology", ByteString.copyFromUtf8("{\"formatVersion\":99,\"value\":{}}"));
        assertThatThrownBy(catalog::readTopology)
                .isInstanceOf(WharfException.class)
                .hasMessageContaining("format version 99");
    }

    private Lease readLease() {
        return catalog.readTopology().findDatabase("freight").orElseThrow().lease();
    }

    @CanIgnoreReturnValue
    private NodeRecord registerNode(String nodeId) {
        NodeAddress address = new NodeAddress(nodeId, nodeId.substring(0, nodeId.indexOf('-')), "127.0.0.1", 1, 2);
        return catalog.updateTopology(topology -> topology.registerNode(address))
                .nodes()
                .get(nodeId);
    }
}
