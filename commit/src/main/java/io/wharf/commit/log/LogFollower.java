package io.wharf.commit.log;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.commit.proto.RevokedUploads;
import io.wharf.common.WharfException;
import io.wharf.table.TableStorage;
import io.wharf.table.checkpoint.LoadBudget;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Holds the newest known head of one log, and advances it from storage or from entries that are known to be durable. */
public final class LogFollower {
    private static final int MAX_CONCURRENT_READS = 32;

    // A follower that is further behind the checkpoint than either limit loads it instead of replaying.
    private static final int MAX_REPLAYED_VERSIONS = 2000;
    private static final long MAX_REPLAYED_BYTES = 64 << 20;

    private static final Duration LOCAL_OWNER_TIMEOUT = Duration.ofMillis(500);
    private static final Duration LOCAL_PUT_TIMEOUT = Duration.ofMillis(100);
    private static final Duration REFUSAL_RETRY_INTERVAL = Duration.ofSeconds(2);

    /** An entry that adds less is checked against the limit only at its end. */
    private static final long MAX_UNCHECKED_BYTES = 16 << 20;

    private record Refusal(WharfException error, long atNanos, long maxBytes) {}

    private final ManifestLog log;
    private final StateLimit limit;
    private final TableStorage tableStorage;
    private final ReentrantLock applyLock = new ReentrantLock();
    private final ReentrantLock headLock = new ReentrantLock();
    private final Condition headAdvanced = headLock.newCondition();
    private final List<AtomicLong> loadSizes = new CopyOnWriteArrayList<>();
    private final AtomicLong lastLocalPutVersion = new AtomicLong();

    /** The heap of the unflushed rows that the last spill left. */
    private volatile long unspillableBytes;

    private volatile LogHead head;
    private volatile @Nullable Refusal refusal;
    private volatile long advancedAtNanos = System.nanoTime();
    private volatile long locallyOwnedEpoch;

    /** Guarded by headLock. */
    private boolean localOwnerBusy;

    public LogFollower(ManifestLog log, TableStorage tableStorage) {
        this(log, tableStorage, StateLimit.NONE);
    }

    /** A head that exceeds {@code limit} is not installed, and the call that read it throws 53000. */
    public LogFollower(ManifestLog log, TableStorage tableStorage, StateLimit limit) {
        this.limit = limit;
        this.log = log;
        this.tableStorage = tableStorage;
        this.head = new LogHead(
                DatabaseState.createEmpty(tableStorage, log.getDatabasePrefix()),
                0,
                0,
                RevokedUploads.getDefaultInstance(),
                0,
                0,
                List.of(),
                0);
    }

    public ManifestLog getLog() {
        return log;
    }

    public LogHead getHead() {
        return head;
    }

    /** Returns the heap of the head, and of the checkpoints that are being loaded. */
    public long getResidentBytes() {
        return head.state().getResidentBytes()
                + loadSizes.stream().mapToLong(AtomicLong::get).sum();
    }

    /** Moves the unflushed rows of {@code oldHead} to the local disk. The result replaces it if it is the current head. */
    public LogHead spillTails(LogHead oldHead) {
        LogHead spilled = oldHead.withState(spillState(oldHead.state()));
        headLock.lock();
        try {
            if (!head.isDropped() && head.getVersion() == spilled.getVersion()) {
                head = spilled;
            }
        } finally {
            headLock.unlock();
        }
        return spilled;
    }

    private DatabaseState spillState(DatabaseState state) {
        DatabaseState spilled = state.spillTails();
        unspillableBytes = spilled.getTailHeapBytes();
        return spilled;
    }

    /** A spill visits all tables, so it waits for new rows of a sixteenth of the limit. */
    private boolean isSpillDue(DatabaseState state) {
        return limit.spillsRows(state.getResidentBytes())
                && Math.abs(state.getTailHeapBytes() - unspillableBytes) > limit.getMaxBytes() / 16;
    }

    /** Declares that this node's owner installs the heads of {@code epoch}, so that no entry is applied twice. */
    public void setLocallyOwnedEpoch(long epoch) {
        locallyOwnedEpoch = epoch;
    }

    /** Returns whether this node's owner writes the epoch of the head. A successor may have fenced it since. */
    public boolean isLocallyOwned() {
        return locallyOwnedEpoch != 0 && head.epoch() == locallyOwnedEpoch;
    }

    /** The local owner calls this before it puts the entry of {@code version}. */
    public void recordLocalPut(long version) {
        lastLocalPutVersion.accumulateAndGet(version, Math::max);
    }

    /** Declares whether the local owner has requests, and so is likely to put another entry. It affects only speed. */
    public void setLocalOwnerBusy(boolean busy) {
        headLock.lock();
        try {
            localOwnerBusy = busy;
            headAdvanced.signalAll();
        } finally {
            headLock.unlock();
        }
    }

    /** Installs a durable head unless the current one is as new. */
    public void installHead(LogHead newHead) {
        headLock.lock();
        try {
            if (!head.isDropped() && (newHead.getVersion() > head.getVersion() || newHead.isDropped())) {
                head = newHead;
                refusal = null;
                advancedAtNanos = System.nanoTime();
                headAdvanced.signalAll();
            }
        } finally {
            headLock.unlock();
        }
    }

    /** Returns whether the limit keeps the head from advancing. */
    public boolean isOverLimit() {
        Refusal last = refusal;
        return last != null && limit.getMaxBytes() <= last.maxBytes;
    }

    public boolean hasAdvancedWithin(Duration duration) {
        return System.nanoTime() - advancedAtNanos < duration.toNanos();
    }

    /** Returns whether the head reached {@code version} within {@code timeout}. It does not read storage. */
    public boolean awaitVersion(long version, Duration timeout) {
        headLock.lock();
        try {
            long remainingNanos = timeout.toNanos();
            while (head.getVersion() < version && remainingNanos > 0) {
                remainingNanos = headAdvanced.awaitNanos(remainingNanos);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            headLock.unlock();
        }
        return head.getVersion() >= version;
    }

    /** Applies a durable entry, after reading any missing predecessors from storage. An old entry is ignored. */
    public void applyEntry(StoredEntry entry) {
        readUpTo(entry.getVersion() - 1);
        applyLock.lock();
        try {
            LogHead current = head;
            if (current.isDropped() || entry.getVersion() <= current.getVersion()) {
                return;
            }
            LogHead next = current.applyEntry(entry, log, state -> limitIntermediateState(current.state(), state));
            if (isSpillDue(next.state())) {
                next = spillTails(next);
            }
            checkGrowth(current.state().getResidentBytes(), next.state().getResidentBytes());
            installHead(next);
        } finally {
            applyLock.unlock();
        }
    }

    /**
     * The commits of a small entry can add more rows than the heap holds, because updates copy their unflushed previous versions.
     * {@code state} is {@code entryStart} with the first commits of an entry.
     */
    private DatabaseState limitIntermediateState(DatabaseState entryStart, DatabaseState state) {
        if (state.getTailBytes() - entryStart.getTailBytes() <= MAX_UNCHECKED_BYTES) {
            return state;
        }
        DatabaseState limited = isSpillDue(state) ? spillState(state) : state;
        checkGrowth(entryStart.getResidentBytes(), limited.getResidentBytes());
        return limited;
    }

    /** Reads storage until the head includes every version that was durable before this call. */
    public void readToEnd() {
        readUpTo(Long.MAX_VALUE);
    }

    /**
     * Returns whether the head includes an entry that the local owner began to put after this call. Its slot was empty until then,
     * and so were all later ones, which confirms the head like {@link #readToEnd}. It waits only while the owner is busy.
     */
    public boolean awaitNextLocalPut() {
        headLock.lock();
        try {
            long epoch = head.epoch();
            long lastStartedVersion = Math.max(head.getVersion(), lastLocalPutVersion.get());
            long remainingNanos = epoch == locallyOwnedEpoch ? LOCAL_PUT_TIMEOUT.toNanos() : 0;
            while (localOwnerBusy && head.getVersion() <= lastStartedVersion && remainingNanos > 0) {
                remainingNanos = headAdvanced.awaitNanos(remainingNanos);
            }
            return head.getVersion() > lastStartedVersion && head.epoch() == epoch;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return false;
        } finally {
            headLock.unlock();
        }
    }

    /**
     * Ends all earlier epochs by writing a fence into the next free slot. Returns a head in {@code epoch}, or in a later
     * epoch if another fence came first. The fence counts only once it has been read back above the floor, because a
     * paused caller may have filled a trimmed slot.
     */
    @CanIgnoreReturnValue
    public LogHead appendFence(long epoch) {
        while (true) {
            readToEnd();
            LogHead current = head;
            if (current.epoch() >= epoch) {
                return current;
            }
            log.appendEntry(StoredEntry.encodeEntry(current.startEntry(epoch).build()));
        }
    }

    private void checkGrowth(long oldBytes, long newBytes) {
        long maxBytes = limit.getMaxBytes();
        try {
            limit.checkGrowth(oldBytes, newBytes);
        } catch (WharfException e) {
            refusal = new Refusal(e, System.nanoTime(), maxBytes);
            throw e;
        }
    }

    /** Spares storage the downloads of a state that has just exceeded the limit. */
    private void repeatRecentRefusal() {
        Refusal last = refusal;
        if (last != null
                && System.nanoTime() - last.atNanos < REFUSAL_RETRY_INTERVAL.toNanos()
                && limit.getMaxBytes() <= last.maxBytes) {
            throw last.error;
        }
    }

    /** The old state stays in the heap meanwhile. It counts only up to three times the new one's size, so that a small state can replace any. */
    private LogHead loadCheckpoint(LogRoot root) {
        long oldBytes = head.state().getResidentBytes();
        AtomicLong loadedBytes = new AtomicLong();
        loadSizes.add(loadedBytes);
        LongUnaryOperator addOldBytes = sizeBytes -> sizeBytes + Math.min(3 * sizeBytes, oldBytes);
        try {
            return Checkpoints.readCheckpoint(log, root, tableStorage, new LoadBudget() {
                @Override
                public void addBytes(long sizeBytes) {
                    repeatRecentRefusal();
                    long newBytes = loadedBytes.addAndGet(sizeBytes);
                    checkGrowth(addOldBytes.applyAsLong(newBytes - sizeBytes), addOldBytes.applyAsLong(newBytes));
                }

                @Override
                public boolean spillsRows(long sizeBytes) {
                    return limit.spillsRows(oldBytes + loadedBytes.get() + sizeBytes);
                }
            });
        } finally {
            loadSizes.remove(loadedBytes);
        }
    }

    private void readUpTo(long targetVersion) {
        repeatRecentRefusal();
        int count = 1;
        for (LogHead current = head; current.getVersion() < targetVersion && !current.isDropped(); current = head) {
            count = (int) Math.min(count, targetVersion - current.getVersion());
            List<StoredEntry> entries = log.readEntries(current.getVersion() + 1, count);
            if (entries.isEmpty() && admitsOnlyFence(current)) {
                return;
            }
            LogRoot root = log.readRoot();
            try {
                if (root.dropped()) {
                    installHead(new LogHead(
                            current.state(), LogHead.DROPPED_EPOCH, 0, current.revokedUploads(), 0, 0, List.of(), 0));
                } else if (needsCheckpoint(current.getVersion(), root, entries)) {
                    installHead(loadCheckpoint(root));
                } else {
                    entries.forEach(this::applyStoredEntry);
                    if (entries.size() < count) {
                        refusal = null;
                        return;
                    }
                    count = Math.min(2 * count, MAX_CONCURRENT_READS);
                }
            } catch (WharfException e) {
                // If the root has moved, the collector may have deleted a chunk or a delete file that was being read.
                LogRoot newRoot = log.readRoot();
                if (newRoot.floorVersion() == root.floorVersion() && newRoot.dropped() == root.dropped()) {
                    throw e;
                }
            }
        }
    }

    /** Returns whether only a fence can follow {@code current} so far. Fences are never trimmed, so the root need not be read. */
    private boolean admitsOnlyFence(LogHead current) {
        return current.epoch() > 0
                && current.epoch() == locallyOwnedEpoch
                && lastLocalPutVersion.get() <= current.getVersion();
    }

    /** The size of the log up to the checkpoint is estimated from {@code nextEntries}. */
    private boolean needsCheckpoint(long version, LogRoot root, List<StoredEntry> nextEntries) {
        long versionCount = root.checkpointVersion() - version;
        double meanEntryBytes = nextEntries.stream()
                .mapToInt(entry -> entry.content().size())
                .average()
                .orElse(0);
        return root.floorVersion() > version
                || versionCount > (version == 0 || refusal != null ? 0 : MAX_REPLAYED_VERSIONS)
                || versionCount * (long) meanEntryBytes > MAX_REPLAYED_BYTES;
    }

    private void applyStoredEntry(StoredEntry entry) {
        if (entry.getEpoch() != locallyOwnedEpoch || !awaitVersion(entry.getVersion(), LOCAL_OWNER_TIMEOUT)) {
            applyEntry(entry);
        }
    }
}
