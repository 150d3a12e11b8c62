package io.wharf.commit.owner;

import com.google.common.collect.Maps;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Heartbeat;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.replica.Replica;
import io.wharf.commit.replica.Replicas;
import io.wharf.commit.replica.StandbyRole;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.RelationDefinition;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the databases of the nodes whose first watcher this node is, so that a takeover needs only the fences. For a node of its own
 * group, whose clients it would inherit too, it also holds the key indexes. It gives way to the databases that this node uses.
 * One thread uses it.
 */
public final class Standby {
    private static final Logger LOG = LoggerFactory.getLogger(Standby.class);
    private static final Duration VERSION_CHECK_INTERVAL = Duration.ofSeconds(5);

    /** How long a database is not loaded again after it was unreadable or did not fit in the heap. */
    private static final Duration RELOAD_DELAY = Duration.ofMinutes(1);

    private final Catalog catalog;
    private final Membership membership;
    private final Replicas replicas;
    private final CommitEnvironment environment;
    private final long startNanos;
    private final Map<String, Long> reloadNanosByDatabaseId = new HashMap<>();
    private long checkedAtNanos;

    public Standby(Catalog catalog, Membership membership, Replicas replicas, CommitEnvironment environment) {
        this.catalog = catalog;
        this.membership = membership;
        this.replicas = replicas;
        this.environment = environment;
        this.startNanos = environment.ticker().read();
        this.checkedAtNanos = startNanos;
    }

    /** Loads and releases databases. It does nothing during the first stability period, in which other nodes may still be joining. */
    public void reconcileDatabases() {
        long nowNanos = environment.ticker().read();
        if (nowNanos - startNanos < environment.options().stabilityPeriod().toNanos()) {
            return;
        }
        Topology topology = membership.getTopology();
        List<NodeRecord> owners =
                List.copyOf(Maps.filterValues(membership.rankWatchedNodes(topology), rank -> rank == 0)
                        .keySet());
        List<DatabaseRecord> databases = owners.stream()
                .flatMap(owner -> topology.listHeldDatabases(owner).stream())
                .toList();
        Set<String> databaseIds = databases.stream().map(DatabaseRecord::id).collect(Collectors.toSet());
        listStandbyReplicas()
                .filter(replica -> !databaseIds.contains(replica.getDatabaseId()))
                .forEach(replica -> replica.setStandbyRole(StandbyRole.NONE));
        reloadNanosByDatabaseId.values().removeIf(reloadNanos -> nowNanos - reloadNanos > 0);
        releaseUnderMemoryPressure();
        databases.forEach(this::followDatabase);
        if (nowNanos - checkedAtNanos >= VERSION_CHECK_INTERVAL.toNanos()) {
            checkedAtNanos = nowNanos;
            databases.stream()
                    .flatMap(database -> topology.findHolder(database.lease()).stream())
                    .distinct()
                    .forEach(this::readMissedEntries);
        }
    }

    private Stream<Replica> listStandbyReplicas() {
        return replicas.getReplicas().values().stream().filter(replica -> replica.getStandbyRole() != StandbyRole.NONE);
    }

    /** Returns whether at least one part in {@code divisor} of the heap for database states is free. */
    private boolean hasFreeMemory(int divisor) {
        MemoryAccount account = replicas.getMemoryAccount();
        return account.getLimitBytes() - account.getUsedBytes() >= account.getLimitBytes() / divisor
                && account.getGrantableBytes() > 0;
    }

    private void releaseUnderMemoryPressure() {
        listStandbyReplicas()
                .filter(replica -> replica.getFollower().isOverLimit())
                .forEach(replica -> releaseReplica(replica, RELOAD_DELAY));
        while (!hasFreeMemory(4)) {
            Optional<Replica> largest = listStandbyReplicas()
                    .max(Comparator.comparingLong(
                            replica -> replica.getFollower().getResidentBytes()));
            if (largest.isEmpty()) {
                return;
            }
            releaseReplica(largest.get(), RELOAD_DELAY);
        }
    }

    private void releaseReplica(Replica replica, Duration reloadDelay) {
        LOG.info("database {} has no standby for {} s", replica.getDatabaseId(), reloadDelay.toSeconds());
        reloadNanosByDatabaseId.put(
                replica.getDatabaseId(), environment.ticker().read() + reloadDelay.toNanos());
        replicas.releaseStandbyReplica(replica);
    }

    private void followDatabase(DatabaseRecord database) {
        StandbyRole role =
                database.lease().groupName().equals(membership.getNode().getGroupName())
                        ? StandbyRole.OWNER_AND_WRITER
                        : StandbyRole.OWNER;
        Replica existing = replicas.getReplicas().get(database.id());
        if ((existing != null && existing.getStandbyRole() == role)
                || reloadNanosByDatabaseId.containsKey(database.id())
                || !hasFreeMemory(2)) {
            return;
        }
        Replica replica = replicas.openStandbyReplica(database.id(), role);
        try {
            replica.confirmHead();
            if (role == StandbyRole.OWNER_AND_WRITER) {
                prefetchKeyIndexes(replica);
            }
        } catch (WharfException e) {
            LOG.warn("cannot load database {} as its standby: {}", database.name(), e.getMessage());
            releaseReplica(
                    replica, e.getSqlState() == SqlState.CANNOT_CONNECT_NOW ? VERSION_CHECK_INTERVAL : RELOAD_DELAY);
        }
    }

    /** Loads the key indexes of the tables that take small writes. Those of later files are prefetched when they are announced. */
    private void prefetchKeyIndexes(Replica replica) {
        DatabaseState state = replica.pinHead().state();
        try {
            for (RelationDefinition relation : state.getCatalog().getRelations()) {
                if (state.getTailBytes(relation.id()) > 0) {
                    environment.tableStorage().prefetchSparseKeyIndexes(state.getTable(relation.id()));
                }
            }
        } catch (RuntimeException e) {
            LOG.info("cannot prefetch the key indexes of database {}: {}", replica.getDatabaseId(), e.toString());
        } finally {
            replica.releaseSnapshot(state.getVersion());
        }
    }

    /** No statement confirms these heads, and one whose pushes have stopped would keep its pin from advancing. */
    private void readMissedEntries(NodeRecord owner) {
        Map<String, Long> versions = catalog.findCurrentHeartbeat(owner)
                .map(Heartbeat::ownedVersions)
                .orElse(Map.of());
        listStandbyReplicas()
                .filter(replica -> replica.getHead().getVersion() < versions.getOrDefault(replica.getDatabaseId(), 0L))
                .forEach(Replica::confirmHead);
    }
}
