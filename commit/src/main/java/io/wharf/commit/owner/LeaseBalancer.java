package io.wharf.commit.owner;

import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Chooses the databases that a node takes from a busier node of its group. It compares itself with one random peer at a time, so its
 * cost does not grow with the group, and only once the leases of both have been unchanged for the stability period.
 */
final class LeaseBalancer {
    /** Smaller differences between two nodes, as a share of the greater load, may be noise. */
    private static final double MIN_IMBALANCE = 0.25;

    /** A database moves only if the difference exceeds its load by this factor, so that the move is not reversed. */
    private static final double MIN_DIFFERENCE_FACTOR = 1.5;

    private static final int HEARTBEATS_PER_COMPARISON = 4;

    private record Holding(List<DatabaseRecord> databases, long sinceNanos) {}

    private final Catalog catalog;
    private final CommitEnvironment environment;

    // Guarded by this.
    private final Map<NodeRecord, Holding> holdings = new LinkedHashMap<>();
    private long observedRevision = -1;
    private long comparedAtNanos;

    LeaseBalancer(Catalog catalog, CommitEnvironment environment) {
        this.catalog = catalog;
        this.environment = environment;
        this.comparedAtNanos = environment.ticker().read();
    }

    List<DatabaseRecord> chooseDatabases(Topology topology, NodeRecord self, Supplier<Map<String, Long>> ownLoads) {
        Optional<NodeRecord> peer = choosePeer(topology, self);
        Optional<Heartbeat> heartbeat = peer.flatMap(catalog::findCurrentHeartbeat);
        if (heartbeat.isEmpty()) {
            return List.of();
        }
        Map<String, Long> loads = new HashMap<>(heartbeat.get().ownedLoads());
        loads.putAll(ownLoads.get());
        return selectMoves(topology.listHeldDatabases(peer.orElseThrow()), topology.listHeldDatabases(self), loads);
    }

    /** Returns those of {@code peerDatabases} whose move evens the loads, the busiest first. An idle database counts as one unit. */
    static List<DatabaseRecord> selectMoves(
            List<DatabaseRecord> peerDatabases,
            List<DatabaseRecord> ownDatabases,
            Map<String, Long> loadsByDatabaseId) {
        ToLongFunction<DatabaseRecord> getLoad = database -> 1 + loadsByDatabaseId.getOrDefault(database.id(), 0L);
        long peerLoad = peerDatabases.stream().mapToLong(getLoad).sum();
        long difference = peerLoad - ownDatabases.stream().mapToLong(getLoad).sum();
        if (difference <= MIN_IMBALANCE * peerLoad) {
            return List.of();
        }
        List<DatabaseRecord> moves = new ArrayList<>();
        for (DatabaseRecord database : peerDatabases.stream()
                .filter(candidate ->
                        candidate.preferredGroup().equals(candidate.lease().groupName()))
                .sorted(Comparator.comparingLong(getLoad).reversed())
                .toList()) {
            long load = getLoad.applyAsLong(database);
            if (difference > MIN_DIFFERENCE_FACTOR * load) {
                moves.add(database);
                difference -= 2 * load;
            }
        }
        return List.copyOf(moves);
    }

    private synchronized Optional<NodeRecord> choosePeer(Topology topology, NodeRecord self) {
        long nowNanos = environment.ticker().read();
        if (topology.revision() != observedRevision) {
            observedRevision = topology.revision();
            recordHoldings(topology, self.getGroupName(), nowNanos);
        }
        Predicate<Holding> isSettled = holding -> nowNanos - holding.sinceNanos()
                >= environment.options().stabilityPeriod().toNanos();
        Holding own = holdings.get(self);
        if (own == null
                || !isSettled.test(own)
                || nowNanos - comparedAtNanos
                        < HEARTBEATS_PER_COMPARISON
                                * environment.options().heartbeatInterval().toNanos()) {
            return Optional.empty();
        }
        comparedAtNanos = nowNanos;
        List<NodeRecord> peers = holdings.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(self)
                        && entry.getValue().databases().size() > 1
                        && isSettled.test(entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        return peers.isEmpty()
                ? Optional.empty()
                : Optional.of(peers.get(ThreadLocalRandom.current().nextInt(peers.size())));
    }

    private void recordHoldings(Topology topology, String groupName, long nowNanos) {
        Map<String, List<DatabaseRecord>> databasesByNodeId = topology.getLiveDatabases().stream()
                .collect(Collectors.groupingBy(database -> database.lease().nodeId()));
        holdings.keySet().removeIf(node -> !topology.isUp(node));
        for (NodeRecord node : topology.getUpNodes()) {
            if (node.getGroupName().equals(groupName)) {
                holdings.merge(
                        node,
                        new Holding(databasesByNodeId.getOrDefault(node.getNodeId(), List.of()), nowNanos),
                        (previous, current) -> previous.databases().equals(current.databases()) ? previous : current);
            }
        }
    }
}
