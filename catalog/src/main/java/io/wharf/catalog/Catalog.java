package io.wharf.catalog;

import com.google.common.io.BaseEncoding;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.store.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The cluster's shared catalog, kept as conditional objects in the store. It caches only immutable objects, so any process
 * can use it. Every method reads or writes storage, and may throw {@link io.wharf.store.StoreUnavailableException}.
 */
public final class Catalog {
    /** Exists in every warehouse, under its {@link ClusterIdentity#getKeyPrefix}. */
    public static final String TOPOLOGY_KEY = "catalog/topology";

    private static final String HEARTBEAT_PREFIX = "catalog/heartbeats/";
    private static final String PINS_PREFIX = "catalog/pins/";
    private static final String ACCESS_POLICY_KEY = "catalog/access-policy";

    private final ObjectStore store;
    private final JsonObjects objects;
    private final TopologyStore topologies;

    public Catalog(ObjectStore store) {
        this.store = store;
        this.objects = new JsonObjects(store);
        this.topologies = new TopologyStore(store);
    }

    public Topology readTopology() {
        return topologies.readTopology();
    }

    /** Returns the current topology. If it is still {@code known}, only a few bytes are read. */
    public Topology refreshTopology(Topology known) {
        return topologies.refreshTopology(known);
    }

    /** Deletes the objects that only earlier revisions of the topology used. It is safe at any time. */
    public void deleteUnusedTopologyBases() {
        topologies.deleteUnusedBases();
    }

    /** Applies {@code update} atomically and returns the result. It may run again, also on its own result. */
    @CanIgnoreReturnValue
    public Topology updateTopology(UnaryOperator<Topology> update) {
        return topologies.updateTopology(update);
    }

    public void writeHeartbeat(String nodeId, Heartbeat heartbeat) {
        objects.writeValue(createKey(HEARTBEAT_PREFIX, nodeId), heartbeat);
    }

    public Optional<Heartbeat> findHeartbeat(String nodeId) {
        return objects.readValue(createKey(HEARTBEAT_PREFIX, nodeId), Heartbeat.class);
    }

    /** Returns the last heartbeat of this incarnation of {@code node}. */
    public Optional<Heartbeat> findCurrentHeartbeat(NodeRecord node) {
        return findHeartbeat(node.getNodeId()).filter(heartbeat -> heartbeat.incarnation() == node.incarnation());
    }

    /** The write is conditional, so that one that timed out earlier cannot replace it later. Throws 57P03 if a later incarnation has pins. */
    public void writePins(String nodeId, NodePins pins) {
        objects.updateValue(createKey(PINS_PREFIX, nodeId), NodePins.class, new NodePins(0, Map.of()), stored -> {
            if (stored.incarnation() > pins.incarnation()) {
                throw createReplacedError(nodeId);
            }
            return pins;
        });
    }

    public static WharfException createReplacedError(String nodeId) {
        return new WharfException(
                SqlState.CANNOT_CONNECT_NOW, "another process has replaced this one as node %s".formatted(nodeId));
    }

    public Optional<NodePins> findPins(String nodeId) {
        return objects.readValue(createKey(PINS_PREFIX, nodeId), NodePins.class);
    }

    /** Creates or replaces a role. */
    public void putRole(Role role) {
        updateAccessPolicy(policy -> policy.putRole(role));
    }

    public Optional<Role> findRole(String name) {
        return readAccessPolicy().findRole(name);
    }

    public AccessPolicy readAccessPolicy() {
        return objects.readValue(ACCESS_POLICY_KEY, AccessPolicy.class).orElse(AccessPolicy.EMPTY);
    }

    /** Applies {@code update} atomically. It may run again, also on its own result. */
    public void updateAccessPolicy(UnaryOperator<AccessPolicy> update) {
        PolicyPause.awaitEnd(store);
        objects.updateValue(ACCESS_POLICY_KEY, AccessPolicy.class, AccessPolicy.EMPTY, update);
    }

    /** Encodes {@code name} in hexadecimal, so that user input cannot address another key. */
    static String createKey(String prefix, String name) {
        return prefix + BaseEncoding.base16().lowerCase().encode(name.getBytes(StandardCharsets.UTF_8));
    }

    /** See {@link TaskAttempts#listSuspensions}. */
    public List<String> listSuspendedTasks() {
        return TaskAttempts.listSuspensions(store);
    }

    /** See {@link TaskAttempts#deleteExpiredRecords}. */
    public void deleteExpiredTaskRecords() {
        TaskAttempts.deleteExpiredRecords(store);
    }
}
