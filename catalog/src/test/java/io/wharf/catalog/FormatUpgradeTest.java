package io.wharf.catalog;

import static io.wharf.common.ClusterFormat.INITIAL_VERSION;
import static io.wharf.common.ClusterFormat.LATEST_VERSION;
import static io.wharf.common.ClusterFormat.PREVIOUS_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wharf.catalog.FormatUpgrade.NodeRelease;
import io.wharf.common.ClusterFormat;
import io.wharf.common.FormatFeature;
import io.wharf.store.InMemoryObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FormatUpgradeTest {
    private final AtomicReference<Runnable> beforeNextUpdate = new AtomicReference<>(() -> {});
    private final InMemoryObjectStore store = new InMemoryObjectStore() {
        @Override
        public synchronized Optional<String> putObjectIfMatch(String key, String expectedEtag, ByteString content) {
            beforeNextUpdate.getAndSet(() -> {}).run();
            return super.putObjectIfMatch(key, expectedEtag, content);
        }
    };
    private final Catalog catalog = new Catalog(store);

    @BeforeEach
    void storeTopologyWithoutVersion() {
        store.putObject(Catalog.TOPOLOGY_KEY, ByteString.copyFromUtf8("""
                {"formatVersion":1,"value":{"revision":1,"nodes":{},"databases":{}}}"""));
    }

    @Test
    void startsANewClusterAtTheLatestVersion() {
        Catalog newCatalog = new Catalog(new InMemoryObjectStore());
        newCatalog.updateTopology(topology -> topology.registerNode(createAddress("etl-0")));
        assertThat(newCatalog.readTopology().formatVersion()).isEqualTo(LATEST_VERSION);
    }

    @Test
    void writesThePreviousVersionUntilTheVersionIsRaised() {
        catalog.updateTopology(topology -> topology.withFormatVersion(PREVIOUS_VERSION));
        List.of("etl-0", "etl-1", "etl-2").forEach(nodeId -> startNode(nodeId, LATEST_VERSION));
        assertThat(catalog.readTopology().formatVersion()).isEqualTo(PREVIOUS_VERSION);
        assertThat(List.of(
                        Catalog.TOPOLOGY_KEY,
                        store.listAllObjects("catalog/bases/").getFirst().key()))
                .allSatisfy(
                        key -> assertThat(readText(key)).startsWith("{\"formatVersion\":" + PREVIOUS_VERSION + ","));

        FormatUpgrade.raiseVersion(catalog, List.of(), Set.of());
        startNode("etl-3", LATEST_VERSION);
        assertThat(new Catalog(store).readTopology().formatVersion()).isEqualTo(LATEST_VERSION);
        assertThat(readText(Catalog.TOPOLOGY_KEY)).startsWith("{\"formatVersion\":" + LATEST_VERSION);
    }

    @Test
    void namesEachNodeThatMayRunAnOlderRelease() {
        startNode("etl-0", INITIAL_VERSION);
        startNode("etl-1", INITIAL_VERSION);
        catalog.updateTopology(topology -> topology.stopNode(topology.nodes().get("etl-1"))
                .evictNodes(List.of(topology.nodes().get("etl-0")), _ -> false));
        List<NodeRelease> storageNodes = List.of(new NodeRelease("storage-0", Optional.empty()));

        assertThatThrownBy(() -> FormatUpgrade.raiseVersion(catalog, storageNodes, Set.of()))
                .hasMessageContainingAll("etl-0 runs an older release", "storage-0 has not reported")
                .hasMessageNotContaining("etl-1");
        assertThat(catalog.readTopology().formatVersion()).isEqualTo(INITIAL_VERSION);

        FormatUpgrade.raiseVersion(catalog, storageNodes, Set.of("etl-0", "storage-0"));
        assertThat(catalog.readTopology().formatVersion()).isEqualTo(LATEST_VERSION);
    }

    @Test
    void refusesIfANodeRegistersAgainAfterItsCheck() {
        startNode("etl-0", LATEST_VERSION);
        beforeNextUpdate.set(() -> catalog.updateTopology(topology -> topology.registerNode(createAddress("etl-0"))));
        assertThatThrownBy(() -> FormatUpgrade.raiseVersion(catalog, List.of(), Set.of()))
                .hasMessageContaining("etl-0 has not reported");
    }

    @Test
    void tellsTheReleaseOfEachIncarnation() {
        NodeReleases releases = new NodeReleases(catalog);
        for (int version : List.of(INITIAL_VERSION, LATEST_VERSION, INITIAL_VERSION)) {
            startNode("etl-0", version);
            Topology topology = catalog.readTopology();
            assertThat(releases.mayRunEarlierRelease(topology, topology.nodes().get("etl-0")))
                    .isEqualTo(version == INITIAL_VERSION);
        }
    }

    @Test
    void namesTheCommandThatAllowsAFeature() {
        ClusterFormat format = new ClusterFormat(INITIAL_VERSION);
        assertThatThrownBy(() -> format.requireFeature(FormatFeature.PROJECTIONS))
                .hasMessageContaining("wharf cluster finalize-upgrade");
        format.raiseVersion(LATEST_VERSION);
        format.raiseVersion(INITIAL_VERSION);
        assertThat(format.allowsFeature(FormatFeature.PROJECTIONS)).isTrue();
    }

    private void startNode(String nodeId, int supportedFormatVersion) {
        long incarnation = catalog.updateTopology(topology -> topology.registerNode(createAddress(nodeId)))
                .nodes()
                .get(nodeId)
                .incarnation();
        catalog.writeHeartbeat(
                nodeId,
                new Heartbeat(
                        incarnation, 1, 0, 0, 0, Map.of(), supportedFormatVersion, 0, Map.of(), NodeCondition.UNKNOWN));
    }

    private String readText(String key) {
        return store.getObject(key).orElseThrow().content().toStringUtf8();
    }

    private static NodeAddress createAddress(String nodeId) {
        return new NodeAddress(nodeId, "etl", "127.0.0.1", 1, 2);
    }
}
