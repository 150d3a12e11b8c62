package io.wharf.maintenance.collection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodeAddress;
import io.wharf.catalog.NodePins;
import io.wharf.catalog.NodeRecord;
import io.wharf.store.InMemoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PinReaderTest {
    private static final NodePins PINS = new NodePins(1, Map.of("id", new NodePins.DatabasePins(5, List.of(3L))));

    private final InMemoryObjectStore store = new InMemoryObjectStore();
    private final Catalog catalog = new Catalog(store);
    private final NodeRecord node = registerNode("ingest-0");
    private final NodeRecord watcher = registerNode("ingest-1");
    private long nowNanos;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    };
    private final PinReader reader = new PinReader(store, ticker, GarbageCollector.PIN_TIMEOUT);

    @BeforeEach
    void publishPins() {
        catalog.writePins(node.getNodeId(), PINS);
        assertThat(reader.readPins()).containsExactly(PINS);
    }

    @Test
    void keepsThePinsOfAnEvictedNodeUntilThePinTimeout() {
        catalog.updateTopology(topology -> topology.evictNode(node, watcher));
        assertThat(readPinsAfter(Duration.ofSeconds(30))).containsExactly(PINS);
        assertThat(readPinsAfter(GarbageCollector.PIN_TIMEOUT.minusSeconds(1))).containsExactly(PINS);
        assertThat(readPinsAfter(Duration.ofSeconds(1))).isEmpty();
    }

    @Test
    void dropsThePinsOfACrashedNodeTenSecondsAfterObservingTheCrash() {
        catalog.updateTopology(topology -> topology.evictCrashedNode(node, watcher));
        assertThat(readPinsAfter(Duration.ofSeconds(20))).containsExactly(PINS);
        assertThat(readPinsAfter(Duration.ofSeconds(9))).containsExactly(PINS);
        assertThat(readPinsAfter(Duration.ofSeconds(1))).isEmpty();
    }

    @Test
    void removesThePinsOfABackupThatStopsRenewingThem() {
        catalog.updateTopology(topology -> topology.stopNode(node));
        try (BackupPins pins = new BackupPins(store)) {
            pins.setVersions(Map.of("id", 3L));
            assertThat(PinSet.combinePins(reader.readPins(), "id").heldVersions())
                    .containsExactly(3L);
            assertThat(readPinsAfter(GarbageCollector.PIN_TIMEOUT.minusSeconds(1)))
                    .hasSize(1);
            assertThat(readPinsAfter(Duration.ofSeconds(1))).isEmpty();
            assertThat(BackupPins.readPins(store)).isEmpty();
        }
    }

    @Test
    void keepsThePinsOfABackupAfterOneTruncatedRead() {
        AtomicBoolean truncatesNextRead = new AtomicBoolean();
        InMemoryObjectStore truncatingStore = new InMemoryObjectStore() {
            @Override
            public synchronized Optional<StoredObject> getObject(String key) {
                return super.getObject(key)
                        .map(object -> truncatesNextRead.getAndSet(false)
                                ? new StoredObject(object.content().substring(0, 10), object.etag())
                                : object);
            }
        };
        BackupPins.replacePins(truncatingStore, "backup", PINS);
        truncatesNextRead.set(true);
        assertThat(BackupPins.readPins(truncatingStore)).containsValue(PINS);
        assertThat(BackupPins.readPins(truncatingStore)).containsValue(PINS);
    }

    @Test
    void deletesThePinsOfBackupsIfTheirObjectIsDamaged() {
        store.putObject("catalog/backup-pins", ByteString.copyFromUtf8("{"));
        assertThat(BackupPins.readPins(store)).isEmpty();
        assertThat(store.getObject("catalog/backup-pins")).isEmpty();
    }

    @Test
    void keepsThePinsOfANodeThatRegistersAgain() {
        catalog.updateTopology(topology -> topology.evictCrashedNode(node, watcher));
        assertThat(reader.readPins()).containsExactly(PINS);
        catalog.updateTopology(topology -> topology.registerNode(node.address()));
        assertThat(readPinsAfter(Duration.ofMinutes(1))).containsExactly(PINS);
    }

    /** A firewall that refuses connections to a running node causes this sequence. */
    @Test
    void keepsThePinsOfANodeThatIsRecordedAsCrashedInEveryRound() {
        for (int round = 0; round < 3; round++) {
            NodeRecord incarnation = registerNode(node.getNodeId());
            catalog.updateTopology(topology -> topology.evictCrashedNode(incarnation, watcher));
            assertThat(readPinsAfter(Duration.ofSeconds(10))).containsExactly(PINS);
        }
    }

    @Test
    void removesANodeOnlyAfterItsPinsHaveBeenUnchangedForTheRetention() {
        CatalogCollector collector = new CatalogCollector(catalog, ticker);
        collector.collectGarbage(catalog.updateTopology(topology -> topology.evictNode(node, watcher)));
        catalog.writePins(node.getNodeId(), new NodePins(2, PINS.databases()));

        nowNanos += CatalogCollector.NODE_RETENTION.toNanos();
        collector.collectGarbage(catalog.readTopology());
        assertThat(catalog.readTopology().nodes()).hasSize(2);

        nowNanos += CatalogCollector.NODE_RETENTION.toNanos();
        collector.collectGarbage(catalog.readTopology());
        assertThat(catalog.readTopology().nodes()).containsOnlyKeys(watcher.getNodeId());
        assertThat(registerNode(node.getNodeId()).incarnation()).isGreaterThan(node.incarnation());
    }

    private List<NodePins> readPinsAfter(Duration delay) {
        nowNanos += delay.toNanos();
        return reader.readPins();
    }

    private NodeRecord registerNode(String nodeId) {
        NodeAddress address = new NodeAddress(nodeId, "ingest", "127.0.0.1", 1, 2);
        return Objects.requireNonNull(catalog.updateTopology(topology -> topology.registerNode(address))
                .nodes()
                .get(nodeId));
    }
}
