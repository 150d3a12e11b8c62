package io.wharf.maintenance.collection;

import com.google.common.base.Ticker;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.NodePins;
import io.wharf.catalog.NodeRecord;
import io.wharf.store.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the pins of every node and backup, and drops those that have stayed unrenewed for too long on this node's clock. */
final class PinReader {
    /** A running node that was wrongly recorded as crashed registers again within this time, if it reaches storage. */
    private static final Duration CRASHED_NODE_PIN_TIMEOUT = Duration.ofSeconds(10);

    /** New pins, an eviction and a registration each restart the timeout. */
    private record Observation(long sequence, NodeRecord node, long sinceNanos) {}

    private record BackupObservation(long sequence, long sinceNanos) {}

    private final ObjectStore store;
    private final Catalog catalog;
    private final Ticker ticker;
    private final Duration pinTimeout;
    private final Map<String, Observation> observations = new HashMap<>();
    private final Map<String, BackupObservation> backupObservations = new HashMap<>();

    PinReader(ObjectStore store, Ticker ticker, Duration pinTimeout) {
        this.store = store;
        this.catalog = new Catalog(store);
        this.ticker = ticker;
        this.pinTimeout = pinTimeout;
    }

    /** An evicted node may be only paused, so its pins count until they expire. A failed read fails the whole call. */
    List<NodePins> readPins() {
        List<NodePins> livePins = new ArrayList<>();
        for (NodeRecord node : catalog.readTopology().nodes().values()) {
            if (node.state() != NodeRecord.State.STOPPED) {
                long readStartNanos = ticker.read();
                Duration timeout = node.state() == NodeRecord.State.CRASHED ? CRASHED_NODE_PIN_TIMEOUT : pinTimeout;
                catalog.findPins(node.getNodeId())
                        .filter(pins -> readStartNanos - observePins(node, pins).sinceNanos() < timeout.toNanos())
                        .ifPresent(livePins::add);
            }
        }
        livePins.addAll(readBackupPins());
        return livePins;
    }

    private List<NodePins> readBackupPins() {
        long readStartNanos = ticker.read();
        Map<String, NodePins> pinsByBackupId = BackupPins.readPins(store);
        backupObservations.keySet().retainAll(pinsByBackupId.keySet());
        List<NodePins> livePins = new ArrayList<>();
        pinsByBackupId.forEach((backupId, pins) -> {
            BackupObservation observation = backupObservations.merge(
                    backupId,
                    new BackupObservation(pins.sequence(), ticker.read()),
                    (previous, current) -> previous.sequence() == current.sequence() ? previous : current);
            if (readStartNanos - observation.sinceNanos() < pinTimeout.toNanos()) {
                livePins.add(pins);
            } else {
                BackupPins.replacePins(store, backupId, null);
            }
        });
        return livePins;
    }

    private Observation observePins(NodeRecord node, NodePins pins) {
        return observations.merge(
                node.getNodeId(),
                new Observation(pins.sequence(), node, ticker.read()),
                (previous, current) -> previous.sequence() == current.sequence()
                                && previous.node().equals(current.node())
                        ? previous
                        : current);
    }
}
