package io.wharf.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.wharf.common.WharfException;
import io.wharf.store.InMemoryObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
    void numbersNodesThatWereStoredWithoutANumber() {
        registerNode("ingest-0");
        registerNode("etl-0");
        String stored =
                store.getObject("catalog/topology").orElseThrow().content().toStringUtf8();
        store.putObject("catalog/topology", ByteString.copyFromUtf8(stored.replaceAll(",\"number\":[0-9]+", "")));
        assertThat(List.of("etl-0", "dev-0", "ingest-0", "etl-0"))
                .map(nodeId -> registerNode(nodeId).number())
                .containsExactly(1, 2, 3, 1);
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
        Topology full = new Topology(1, nodes, new TreeMap<>());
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
    void refusesAnUnknownFormatVersion() {
        store.putObject("catalog/topology", ByteString.copyFromUtf8("{\"formatVersion\":2,\"value\":{}}"));
        assertThatThrownBy(catalog::readTopology)
                .isInstanceOf(WharfException.class)
                .hasMessageContaining("format version 2");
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
