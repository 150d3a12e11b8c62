package io.wharf.commit.owner;

import io.wharf.commit.log.Checkpoints;
import io.wharf.commit.log.LogHead;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.log.StoredEntry;
import io.wharf.commit.node.CommitEnvironment;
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
    private static final int MAX_REPLAY_ENTRIES = 1000;
    private static final long MAX_REPLAY_BYTES = 32 << 20;

    private final ManifestLog log;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final AtomicBoolean writing = new AtomicBoolean();

    /** The counts start at the epoch's fence, so an inherited log gets a checkpoint even if nothing is committed. */
    private final AtomicLong entryCount = new AtomicLong(1);

    private final AtomicLong byteCount = new AtomicLong();
    private volatile long writtenAtNanos;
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
        long entries = entryCount.get();
        long bytes = byteCount.get();
        boolean intervalElapsed = environment.ticker().read() - writtenAtNanos
                >= environment.options().checkpointInterval().toNanos();
        boolean due = entries >= MAX_REPLAY_ENTRIES || bytes >= MAX_REPLAY_BYTES || (entries > 0 && intervalElapsed);
        if (due && writing.compareAndSet(false, true)) {
            executor.execute(() -> writeCheckpoint(headSupplier));
        }
    }

    private void writeCheckpoint(Supplier<LogHead> headSupplier) {
        long entries = entryCount.get();
        long bytes = byteCount.get();
        LogHead head = headSupplier.get();
        try {
            previous = Checkpoints.publishCheckpoint(log, head, previous).orElse(null);
            if (previous != null || log.readRoot().checkpointVersion() >= head.getVersion()) {
                entryCount.addAndGet(-entries);
                byteCount.addAndGet(-bytes);
            }
        } catch (RuntimeException e) {
            LOG.warn(
                    "cannot write the checkpoint of {} at version {}: {}",
                    log.getDatabasePrefix(),
                    head.getVersion(),
                    e.toString());
        } finally {
            writtenAtNanos = environment.ticker().read();
            writing.set(false);
        }
    }
}
