package io.wharf.commit.owner;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.commit.proto.OwnerResponse.Status;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes an owned database's checkpoints off the commit path, often enough that a takeover replays little. */
final class CheckpointScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointScheduler.class);
    private static final int MIN_REPLAY_ENTRIES = 100;
    private static final int MAX_REPLAY_ENTRIES = 1000;
    private static final long MAX_REPLAY_BYTES = 32 << 20;

    /** The groups that wrote most of the log since the last checkpoint are refused once it is this many times as long as it should get. */
    private static final int OVERDUE_FACTOR = 20;

    /** The same for all groups. */
    private static final int MAX_OVERDUE_FACTOR = 25;

    // A checkpoint that is due waits, within these bounds, until the tail that it rewrites is a small share of the log.
    private static final int LOG_BYTES_PER_TAIL_BYTE = 2;
    private static final int MAX_DEFERRAL_FACTOR = 8;
    private static final int MAX_DEFERRED_ENTRIES = 2 * MAX_REPLAY_ENTRIES;

    /** A checkpoint writes the tail again. It is worth that early if it saves one log read for each this many bytes. */
    private static final long TAIL_BYTES_PER_ENTRY = 8 << 10;

    private static final Duration MIN_EARLY_INTERVAL = Duration.ofSeconds(1);

    /** Early checkpoints take at most a twentieth of the time, however much metadata the database has. */
    private static final int EARLY_COOLDOWN_FACTOR = 20;

    private final ManifestLog log;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final AtomicBoolean writing = new AtomicBoolean();

    /** The counts start at the epoch's fence, so an inherited log gets a checkpoint even if nothing is committed. */
    private final AtomicLong entryCount = new AtomicLong(1);

    private final AtomicLong byteCount = new AtomicLong();
    private final GroupShares commitShares = new GroupShares();
    private final GroupShares byteShares = new GroupShares();
    private volatile long writtenAtNanos;
    private volatile long writeDurationNanos;
    private Checkpoints.@Nullable Published previous;

    CheckpointScheduler(ManifestLog log, CommitEnvironment environment, Executor executor) {
        this.log = log;
        this.environment = environment;
        this.executor = executor;
        this.writtenAtNanos = environment.ticker().read();
    }

    /** Records an entry that {@code headSupplier} of {@link #startIfDue} already includes. */
    void recordEntry(StoredEntry entry) {
        byteCount.addAndGet(entry.content().size());
        entryCount.incrementAndGet();
    }

    /** Starts a checkpoint in the background if one is due and none is being written. */
    void startIfDue(Supplier<LogHead> headSupplier) {
        if (isDue(headSupplier.get().state().getTailBytes()) && writing.compareAndSet(false, true)) {
            executor.execute(() -> writeCheckpoint(headSupplier));
        }
    }

    /** Returns false if checkpoints have failed or lagged for so long that the group of {@code write} must not extend the log. */
    boolean tryAdmitWrite(PendingRequest write) {
        String groupName = write.request().getGroupName();
        if (isOverdue(groupName, commitShares, entryCount.get(), MAX_REPLAY_ENTRIES)
                || isOverdue(groupName, byteShares, byteCount.get(), MAX_REPLAY_BYTES)) {
            return false;
        }
        var _ = write.response().thenAccept(response -> {
            if (response.getStatus() == Status.OK) {
                commitShares.addShare(groupName, 1);
                byteShares.addShare(groupName, write.getSizeBytes());
            }
        });
        return true;
    }

    private static boolean isOverdue(String groupName, GroupShares shares, long size, long dueSize) {
        return size >= MAX_OVERDUE_FACTOR * dueSize
                || (size >= OVERDUE_FACTOR * dueSize && shares.isMajorCause(groupName, OVERDUE_FACTOR * dueSize));
    }

    private boolean isDue(long tailBytes) {
        long entries = entryCount.get();
        long elapsedNanos = environment.ticker().read() - writtenAtNanos;
        boolean worthWritingEarly = entries >= MIN_REPLAY_ENTRIES
                && tailBytes <= entries * TAIL_BYTES_PER_ENTRY
                && elapsedNanos >= Math.max(MIN_EARLY_INTERVAL.toNanos(), EARLY_COOLDOWN_FACTOR * writeDurationNanos);
        boolean isAmortized =
                byteCount.get() >= Math.min(LOG_BYTES_PER_TAIL_BYTE * tailBytes, MAX_DEFERRAL_FACTOR * MAX_REPLAY_BYTES)
                        || entries >= MAX_DEFERRED_ENTRIES;
        return worthWritingEarly
                || ((entries >= MAX_REPLAY_ENTRIES || byteCount.get() >= MAX_REPLAY_BYTES) && isAmortized)
                || (entries > 0
                        && elapsedNanos
                                >= environment.options().checkpointInterval().toNanos());
    }

    private void writeCheckpoint(Supplier<LogHead> headSupplier) {
        long startNanos = environment.ticker().read();
        long entries = entryCount.get();
        long bytes = byteCount.get();
        long commitCount = commitShares.getTotalSize();
        long commitBytes = byteShares.getTotalSize();
        LogHead head = headSupplier.get();
        try {
            if (previous == null) {
                previous = Checkpoints.findPublished(log).orElse(null);
            }
            previous = Checkpoints.publishCheckpoint(log, head, previous).orElse(null);
            if (previous != null || log.readRoot().checkpointVersion() >= head.getVersion()) {
                entryCount.addAndGet(-entries);
                byteCount.addAndGet(-bytes);
                commitShares.setTotalSize(commitShares.getTotalSize() - commitCount);
                byteShares.setTotalSize(byteShares.getTotalSize() - commitBytes);
            }
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot write the checkpoint of {} at version {}: {}",
                    log.getDatabasePrefix(),
                    head.getVersion(),
                    e.toString());
            // A failed checkpoint stays due, and each attempt encodes and uploads the tail.
            Uninterruptibles.sleepUninterruptibly(
                    environment.options().heartbeatInterval().multipliedBy(10));
        } finally {
            writtenAtNanos = environment.ticker().read();
            writeDurationNanos = writtenAtNanos - startNanos;
            writing.set(false);
        }
    }
}
