package io.wharf.engine.lock;

import com.google.common.collect.Sets;
import io.wharf.catalog.Catalog;
import io.wharf.catalog.JsonObjects;
import io.wharf.catalog.NodeRecord;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LockRequest;
import io.wharf.engine.lock.LockTable.Entry;
import io.wharf.store.StoreUnavailableException;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * One node's access to the {@link LockTable} of a database. Each write is a compare-and-swap that replaces all entries of the node with
 * those in its memory, so the next write repairs one whose outcome is unknown. Thread-safe.
 */
final class DatabaseLocks {
    private static final int MAX_ENTRY_COUNT = 4096;
    /** All waiters of a node together read the table at most this often. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private record Observation(LockTable table, long timeNanos) {}

    private final Catalog catalog;
    private final CommitService commits;
    private final Database database;
    private final JsonObjects objects;
    private final String objectKey;
    private final Set<Entry> ownEntries = ConcurrentHashMap.newKeySet();

    /** The results of {@link Entry#abandonEntry} that are not stored yet. */
    private final Set<Entry> abandonedEntries = new HashSet<>();

    private final ReentrantLock updateLock = new ReentrantLock(true);
    private volatile Observation lastObservation = new Observation(LockTable.EMPTY, 0);
    private volatile boolean needsRepair;

    DatabaseLocks(Catalog catalog, CommitService commits, Database database) {
        this.database = database;
        this.catalog = catalog;
        this.commits = commits;
        this.objects = new JsonObjects(commits.getEnvironment().store());
        this.objectKey = new ManifestLog(commits.getEnvironment().store(), database.getId()).getLockTableKey();
    }

    /**
     * Grants {@code request} and returns true, unless another session blocks it. In that case, if {@code waits}, it records the wait or
     * throws 40P01. The caller ends such a wait with {@link #removeEntries}.
     */
    boolean tryAcquire(LockTable.Holder holder, LockRequest request, boolean waits) {
        Entry granted = new Entry(holder, request, true);
        Entry awaited = new Entry(holder, request, false);
        Observation observation = lastObservation;
        if (ownEntries.contains(awaited)
                && (updateLock.isLocked() || System.nanoTime() - observation.timeNanos < POLL_INTERVAL_NANOS)
                && !observation.table.listBlockers(awaited).isEmpty()) {
            return false;
        }
        updateLock.lock();
        try {
            Set<Entry> stored = updateTable(storedTable -> {
                LockTable table =
                        new LockTable(removeEvictedEntries(storedTable.entries(), request), storedTable.repairId());
                if (table.listBlockers(awaited).isEmpty()) {
                    return addEntry(Sets.difference(table.entries(), Set.of(awaited)), granted);
                } else if (waits && table.causesDeadlock(awaited)) {
                    throw new WharfException(SqlState.DEADLOCK_DETECTED, "deadlock detected");
                }
                return waits ? addEntry(table.entries(), awaited) : table.entries();
            });
            ownEntries.remove(awaited);
            ownEntries.addAll(Sets.intersection(Set.of(granted, awaited), stored));
            return stored.contains(granted);
        } finally {
            updateLock.unlock();
        }
    }

    private static Set<Entry> addEntry(Set<Entry> entries, Entry entry) {
        if (entries.size() >= MAX_ENTRY_COUNT && !entries.contains(entry)) {
            throw new WharfException(
                    SqlState.OUT_OF_MEMORY,
                    "a database can have at most %d granted or awaited locks".formatted(MAX_ENTRY_COUNT));
        }
        return Sets.union(entries, Set.of(entry));
    }

    /** It does not fail: while storage is unavailable, the entries stay until {@link #repairTable} succeeds. */
    void removeEntries(Set<Entry> entries) {
        if (ownEntries.removeAll(entries)) {
            writeOwnEntries();
        }
    }

    /** Like {@link #removeEntries}, for a holder whose commit may still apply. The next holder fences that commit. */
    void abandonEntries(Set<Entry> entries) {
        updateLock.lock();
        try {
            entries.stream()
                    .filter(entry -> entry.granted() && ownEntries.contains(entry))
                    .forEach(entry -> abandonedEntries.add(entry.abandonEntry()));
            removeEntries(entries);
        } finally {
            updateLock.unlock();
        }
    }

    void repairTable() {
        if (needsRepair) {
            writeOwnEntries();
        }
    }

    private void writeOwnEntries() {
        updateLock.lock();
        try {
            var _ = updateTable(LockTable::entries);
        } catch (WharfException | StoreUnavailableException _) {
            needsRepair = true;
        } finally {
            updateLock.unlock();
        }
    }

    /** Returns the entries of all sessions. */
    Set<Entry> readEntries() {
        return selectLiveEntries(objects.readValue(objectKey, LockTable.class)
                .orElse(LockTable.EMPTY)
                .entries());
    }

    /** The caller holds {@link #updateLock}. Returns the stored entries. */
    private Set<Entry> updateTable(Function<LockTable, Set<Entry>> update) {
        String repairId = needsRepair ? UUID.randomUUID().toString() : null;
        NodeRecord node = commits.getNode();
        try {
            LockTable updated = Cancellation.runUncancellably(() ->
                    objects.updateValue(objectKey, LockTable.class, LockTable.EMPTY, stored -> {
                        Set<Entry> entries = new HashSet<>(stored.entries());
                        entries.removeIf(entry -> entry.holder().isOnNode(node));
                        entries.addAll(ownEntries);
                        entries.addAll(abandonedEntries);
                        return new LockTable(
                                Set.copyOf(update.apply(new LockTable(entries, stored.repairId()))),
                                Objects.requireNonNullElse(repairId, stored.repairId()));
                    }));
            needsRepair = false;
            abandonedEntries.clear();
            lastObservation = new Observation(updated, System.nanoTime());
            return updated.entries();
        } catch (RuntimeException e) {
            needsRepair = true;
            throw e;
        }
    }

    /** The locks of a node that is down, and abandoned ones, stay granted until an owner has committed the {@link LockFence}. */
    private Set<Entry> removeEvictedEntries(Set<Entry> entries, LockRequest request) {
        Set<Entry> liveEntries = selectLiveEntries(entries);
        if (Sets.difference(entries, liveEntries).stream().anyMatch(Entry::granted)) {
            // An exported snapshot is no lock, so it neither waits for the fence nor needs its format.
            if (request.target() == LockRequest.Target.SNAPSHOT) {
                return entries;
            }
            try {
                LockFence.replaceToken(database);
            } catch (WharfException _) {
                return entries;
            }
        }
        return liveEntries;
    }

    /** The cached topology may lack a new node, so only one that is read after {@code entries} can show that a holder is down. */
    private Set<Entry> selectLiveEntries(Set<Entry> entries) {
        if (entries.stream().allMatch(entry -> entry.holder().isUp(commits.getTopology()))) {
            return entries;
        }
        Topology topology = catalog.refreshTopology(commits.getTopology());
        return entries.stream().filter(entry -> entry.holder().isUp(topology)).collect(Collectors.toSet());
    }
}
