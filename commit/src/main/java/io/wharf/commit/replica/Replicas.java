package io.wharf.commit.replica;

import com.google.common.collect.Comparators;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.Lease;
import io.wharf.catalog.NodePins;
import io.wharf.catalog.NodeRecord;
import io.wharf.commit.log.StateLimit;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.node.Membership;
import io.wharf.commit.node.SharedRefresh;
import io.wharf.commit.replica.ReplicaHeapLimit.Priority;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The databases that a node follows, and the pins that it publishes for them in one object. */
public final class Replicas {
    /** A node stops following a database that it has not used for this long. */
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

    /** The same while the unflushed rows of the followed databases exceed their budget. */
    private static final Duration IDLE_TIMEOUT_OVER_BUDGET = Duration.ofSeconds(5);

    /** A replica used this recently is far from idle, so opening it needs no lock against its removal. */
    private static final Duration USE_RECORDING_INTERVAL = Duration.ofSeconds(1);

    private static final Duration PIN_RENEWAL_INTERVAL = Duration.ofSeconds(30);
    /** Published pins that are out of date only delay collection, so a node with many databases writes them less often. */
    private static final Duration PIN_AGE_PER_DATABASE = Duration.ofMillis(50);

    private static final Duration PIN_TIMEOUT = Duration.ofSeconds(5);

    private final Catalog catalog;
    private final Membership membership;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
    private final SharedRefresh pinPublication;
    private final MemoryAccount account;
    private final Map<String, Lease> declinedLeases = new ConcurrentHashMap<>();
    private final Multiset<String> adoptedDatabaseIds = ConcurrentHashMultiset.create();

    /** The declined leases that no other node has taken. */
    private final Map<String, Lease> lastResortLeases = new ConcurrentHashMap<>();

    private volatile Set<String> maintainedDatabaseIds = Set.of();

    // Confined to pinPublication.
    private long pinSequence = ThreadLocalRandom.current().nextLong();
    private @Nullable Map<String, NodePins.DatabasePins> publishedPins;
    private long publishedAtNanos;
    private volatile long publishedIncarnation;

    public Replicas(Catalog catalog, Membership membership, CommitEnvironment environment, Executor executor) {
        this.catalog = catalog;
        this.membership = membership;
        this.environment = environment;
        this.executor = executor;
        this.account = MemoryPool.HEAP.openAccount(
                MemoryUse.DATABASE_STATES, environment.options().maxResidentBytes());
        this.pinPublication = new SharedRefresh(this::writePins, executor, environment.ticker());
    }

    /** Returns the database's replica without blocking. A new one loads at its first head confirmation. */
    public Replica openReplica(String databaseId) {
        Replica recent = replicas.get(databaseId);
        if (recent != null && recent.wasUsedWithin(USE_RECORDING_INTERVAL)) {
            return recent;
        }
        return replicas.compute(databaseId, (id, existing) -> {
            Replica replica = existing == null ? createReplica(id) : existing;
            replica.recordUse();
            return replica;
        });
    }

    /** Like {@link #openReplica}, but it does not count as a use. */
    public Replica openStandbyReplica(String databaseId, StandbyRole role) {
        return replicas.compute(databaseId, (id, existing) -> {
            Replica replica = existing == null ? createReplica(id) : existing;
            if (existing == null) {
                replica.backdateUse(IDLE_TIMEOUT);
            }
            replica.setStandbyRole(role);
            return replica;
        });
    }

    /** Loads {@code databaseIds} while half of the heap for database states is free. */
    public void preloadDatabases(Set<String> databaseIds) {
        for (String databaseId : databaseIds) {
            if (account.getUsedBytes() < account.getLimitBytes() / 2) {
                openReplica(databaseId).confirmHead();
            }
        }
    }

    /** Ends the standby role of {@code released}, and frees its memory unless statements use it. */
    public void releaseStandbyReplica(Replica released) {
        released.setStandbyRole(StandbyRole.NONE);
        replicas.computeIfPresent(
                released.getDatabaseId(), (_, replica) -> isUnused(replica, IDLE_TIMEOUT_OVER_BUDGET) ? null : replica);
        updateMemoryAccount();
    }

    /** Returns whether this node follows the database only as its standby. */
    boolean isOnlyStandby(String databaseId) {
        Replica replica = replicas.get(databaseId);
        return replica != null && replica.getStandbyRole() != StandbyRole.NONE && !replica.wasUsedWithin(IDLE_TIMEOUT);
    }

    private Replica createReplica(String databaseId) {
        return new Replica(databaseId, environment, executor, this::publishPins, createStateLimit(databaseId));
    }

    public StateLimit createStateLimit(String databaseId) {
        return new ReplicaHeapLimit(databaseId, replicas.values(), account, () -> getPriority(databaseId));
    }

    /** An owner that has fenced the log limits its writers instead, and a dropped database needs its fence. */
    private Priority getPriority(String databaseId) {
        DatabaseRecord database = membership.getTopology().databases().get(databaseId);
        if (database == null) {
            return Priority.FOLLOWED;
        }
        Replica replica = replicas.get(databaseId);
        boolean isOwned = isOwned(databaseId);
        if (isOwned
                && replica != null
                && replica.getHead().epoch() >= database.lease().epoch()) {
            return Priority.UNLIMITED;
        }
        if (database.dropped() || isLastResort(database)) {
            return Priority.LAST_RESORT;
        }
        return isOwned || adoptedDatabaseIds.contains(databaseId) ? Priority.REQUIRED : Priority.FOLLOWED;
    }

    public MemoryAccount getMemoryAccount() {
        return account;
    }

    /** Charges the memory pool with the current states. It runs periodically, so that commits share no counter. */
    public void updateMemoryAccount() {
        account.setUsedBytes(replicas.values().stream()
                .mapToLong(replica -> replica.getFollower().getResidentBytes())
                .sum());
    }

    /** Refusing a database that no other node can own or flush would stop its writes on all nodes. */
    private boolean isLastResort(DatabaseRecord database) {
        return maintainedDatabaseIds.contains(database.id())
                || database.lease().equals(lastResortLeases.get(database.id()));
    }

    /** Runs {@code adoption} while the database has the heap limit of a takeover. */
    public void runAdoption(String databaseId, Runnable adoption) {
        adoptedDatabaseIds.add(databaseId);
        try {
            adoption.run();
        } finally {
            adoptedDatabaseIds.remove(databaseId);
        }
    }

    /** Records that the takeover for {@code lease} did not fit in the heap, so that this node only follows the database. */
    public void declineLease(String databaseId, Lease lease) {
        declinedLeases.put(databaseId, lease);
        replicas.computeIfPresent(
                databaseId, (_, replica) -> isUnused(replica, USE_RECORDING_INTERVAL) ? null : replica);
    }

    public boolean isDeclined(DatabaseRecord database) {
        return database.lease().equals(declinedLeases.get(database.id()));
    }

    /** Lets this node take over for the declined lease of {@code database}, as the last resort. */
    public void acceptDeclinedLease(DatabaseRecord database) {
        lastResortLeases.put(database.id(), database.lease());
        declinedLeases.remove(database.id(), database.lease());
    }

    /** Returns whether this node should own or flush {@code database}, but exceeds its heap limit with it. */
    public boolean lacksHeapFor(DatabaseRecord database) {
        return isDeclined(database)
                || (isLastResort(database)
                        && replicas.values().stream()
                                        .map(replica -> replica.getHead().state())
                                        .mapToLong(state -> state.getTailBytes() + state.getMetadataBytes())
                                        .sum()
                                > environment.options().maxResidentBytes());
    }

    public void setMaintainedDatabases(Set<String> databaseIds) {
        maintainedDatabaseIds = databaseIds;
    }

    /** Makes the current pins durable, or throws 57P03. */
    public void publishPins() {
        pinPublication.awaitRefresh(Duration.ZERO, PIN_TIMEOUT);
    }

    /** Publishes the pins again if this node has rejoined, since a process that had replaced it may have overwritten them. */
    public void republishPinsAfterRejoin() {
        if (publishedIncarnation != membership.getNode().incarnation()) {
            publishPins();
        }
    }

    /** Forgets idle replicas that this node does not own, and starts to publish the pins of the others. */
    public void refreshPins() {
        for (Map<String, Lease> leases : List.of(declinedLeases, lastResortLeases)) {
            leases.keySet()
                    .removeIf(
                            databaseId -> !membership.getTopology().databases().containsKey(databaseId));
        }
        Duration idleTimeout = replicas.values().stream()
                        .anyMatch(replica -> replica.getFollower().isOverLimit())
                ? IDLE_TIMEOUT_OVER_BUDGET
                : IDLE_TIMEOUT;
        for (String databaseId : replicas.keySet()) {
            replicas.computeIfPresent(databaseId, (_, replica) -> isUnused(replica, idleTimeout) ? null : replica);
        }
        evictOverBudget();
        pinPublication.requestRefresh(
                Comparators.min(PIN_AGE_PER_DATABASE.multipliedBy(replicas.size()), PIN_RENEWAL_INTERVAL));
    }

    public Map<String, Replica> getReplicas() {
        return replicas;
    }

    /** Evicts the least recently used replicas until the unflushed rows of those that other nodes own fit one tail limit. */
    private void evictOverBudget() {
        record Candidate(Replica replica, Duration idleDuration, long heapBytes) {}
        long budgetBytes = environment.options().maxTailBytes();
        List<Replica> followed = replicas.values().stream()
                .filter(replica -> replica.isLoaded()
                        && !isOwned(replica.getDatabaseId())
                        && !isOnlyStandby(replica.getDatabaseId()))
                .toList();
        // The decoded size costs nothing to compute, whereas the heap size needs a visit of each encoded batch.
        if (followed.stream()
                        .mapToLong(replica -> replica.getHead().state().getTailBytes())
                        .sum()
                <= budgetBytes) {
            return;
        }
        // One time for all candidates, or a delay between two of them would make the later one appear older.
        long nowNanos = environment.ticker().read();
        List<Candidate> candidates = followed.stream()
                .map(replica -> new Candidate(
                        replica,
                        replica.getIdleDuration(nowNanos),
                        replica.getHead().state().measureTailHeapBytes()))
                .sorted(Comparator.comparing(Candidate::idleDuration))
                .toList();
        long totalBytes = 0;
        for (Candidate candidate : candidates) {
            totalBytes += candidate.heapBytes();
            if (totalBytes > budgetBytes
                    && candidate.heapBytes() > 0
                    && !candidate.replica().isRelaying()) {
                replicas.computeIfPresent(
                        candidate.replica().getDatabaseId(),
                        (_, replica) -> isUnused(replica, IDLE_TIMEOUT_OVER_BUDGET) ? null : replica);
            }
        }
    }

    private boolean isOwned(String databaseId) {
        DatabaseRecord database = membership.getTopology().databases().get(databaseId);
        return database != null && database.lease().isHeldBy(membership.getNode()) && !isDeclined(database);
    }

    private boolean isUnused(Replica replica, Duration idleTimeout) {
        DatabaseRecord database = membership.getTopology().databases().get(replica.getDatabaseId());
        if (database == null || database.dropped()) {
            return replica.isIdle(Duration.ZERO);
        }
        // The partial state of a load that failed under the higher limit would keep all followed databases from
        // growing.
        boolean isOversized = replica.getFollower().isOverLimit()
                && replica.getHead().state().getResidentBytes()
                        > environment.options().maxResidentBytes();
        return !isOwned(replica.getDatabaseId())
                && replica.getStandbyRole() == StandbyRole.NONE
                && replica.isIdle(isOversized ? USE_RECORDING_INTERVAL : idleTimeout);
    }

    private void writePins() {
        Map<String, NodePins.DatabasePins> pins = new TreeMap<>();
        replicas.forEach((databaseId, replica) -> pins.put(databaseId, replica.getPins()));
        long nowNanos = environment.ticker().read();
        NodeRecord self = membership.getNode();
        if (!pins.equals(publishedPins)
                || publishedIncarnation != self.incarnation()
                || nowNanos - publishedAtNanos > PIN_RENEWAL_INTERVAL.toNanos()) {
            publishedPins = null;
            catalog.writePins(self.getNodeId(), new NodePins(++pinSequence, pins, self.incarnation()));
            publishedPins = pins;
            publishedAtNanos = nowNanos;
            publishedIncarnation = self.incarnation();
        }
    }
}
