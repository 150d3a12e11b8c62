package io.wharf.engine.transaction;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.Rebaser;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.engine.admission.CommitAdmission;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.lock.LockFence;
import io.wharf.engine.lock.SessionLocks;
import io.wharf.engine.write.PointTransaction;
import io.wharf.engine.write.WriteCombiners;
import io.wharf.store.StoreUnavailableException;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One session's access to its database. Its snapshots never go backwards, and they include its own commits. */
public final class SessionDatabase {
    /** The errors that can arise after a commit was sent. */
    private static final Set<SqlState> UNDECIDED_STATES = Set.of(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            SqlState.INTERNAL_ERROR,
            SqlState.OUT_OF_MEMORY,
            SqlState.DATA_CORRUPTED);

    private final Database database;
    private final String name;
    private final WriteCombiners combiners;
    private final CommitAdmission admission;
    private @Nullable SessionLocks locks;
    private long minVersion;
    private final Queue<DatabaseState> streamSnapshots = new ConcurrentLinkedQueue<>();
    private boolean commitSent;
    private boolean needsHeadConfirmation;
    private volatile @Nullable DatabaseState openSnapshot;

    public SessionDatabase(WriteAdmission writeAdmission, Database database, String name, WriteCombiners combiners) {
        this.name = name;
        this.database = database;
        this.combiners = combiners;
        this.admission = writeAdmission.getCommitAdmission(database.getId());
    }

    /** Returns the access through which this session reads {@code other}. Its first snapshot includes every earlier commit. */
    public SessionDatabase openOtherDatabase(WriteAdmission writeAdmission, Database other) {
        SessionDatabase reader = new SessionDatabase(writeAdmission, other, other.getName(), combiners);
        reader.requireHeadConfirmation();
        return reader;
    }

    /** Makes each later snapshot include the commits that any session has made through this node so far. */
    public void observeNodeCommits() {
        observeVersion(database.getLastClientVersion());
    }

    /** Returns the name to which the client connected. In an administrative session, it is not that of {@link #getDatabase}. */
    public String getName() {
        return name;
    }

    public Database getDatabase() {
        return database;
    }

    /** With {@code confirmHead}, the snapshot includes every commit that was acknowledged before the call. */
    public PinnedSnapshot acquireSnapshot(boolean confirmHead) {
        PinnedSnapshot pin = database.acquireSnapshot(minVersion, confirmHead || needsHeadConfirmation);
        needsHeadConfirmation = false;
        observeVersion(pin.getState().getVersion());
        return pin;
    }

    /** Like {@link #confirmHead}. Meanwhile, {@code task} runs on this node's unconfirmed head. */
    void confirmHeadDuring(Consumer<DatabaseState> task) {
        CompletableFuture<?> confirmation = CompletableFuture.runAsync(
                () -> database.acquireSnapshot(0, true).close(), Thread::startVirtualThread);
        try (PinnedSnapshot pin = database.acquireSnapshot(minVersion, false)) {
            task.accept(pin.getState());
        }
        var _ = Cancellation.awaitCancellably(confirmation);
        needsHeadConfirmation = false;
    }

    /** Makes each later snapshot of the session include every commit that was acknowledged before the call. */
    void confirmHead() {
        acquireSnapshot(true).close();
    }

    /** Like {@link #confirmHead}, but it defers the request to the next snapshot, and so cannot fail. */
    public void requireHeadConfirmation() {
        needsHeadConfirmation = true;
    }

    /** Returns the snapshots of the current transaction, its open cursors and its past versions. Any thread may call this. */
    public List<DatabaseState> listOpenSnapshots() {
        return Stream.concat(Stream.ofNullable(openSnapshot), streamSnapshots.stream())
                .distinct()
                .toList();
    }

    Queue<DatabaseState> getStreamSnapshots() {
        return streamSnapshots;
    }

    void setOpenSnapshot(@Nullable DatabaseState state) {
        openSnapshot = state;
    }

    public SchemaCatalog getCatalog(boolean confirmHead) {
        try (PinnedSnapshot pin = acquireSnapshot(confirmHead)) {
            return pin.getState().getCatalog();
        }
    }

    /** Makes each commit fail if the session has lost one of {@code sessionLocks}. */
    public void setLocks(SessionLocks sessionLocks) {
        locks = sessionLocks;
    }

    /** See {@link CommitAdmission#admitWrite}. */
    public void admitWrite() {
        admission.admitWrite();
    }

    boolean hasLocks() {
        return locks != null && locks.hasLocks();
    }

    public void commitWorkspace(Workspace workspace, Rebaser rebaser) {
        if (locks != null && locks.hasLocks()) {
            LockFence fence = new LockFence(workspace, rebaser, locks::confirmLocks);
            Workspace fenced = fence.addCondition();
            runCommit(() -> observeVersion(database.commitTransaction(fenced, fence)));
        } else {
            runCommit(() -> observeVersion(database.commitTransaction(workspace, rebaser)));
        }
    }

    /** Runs {@code commit}, which has applied nothing if it throws a refusal. After any other failure, {@link #mayHaveCommitted} holds. */
    public void runCommit(Runnable commit) {
        var _ = tryCommit(() -> {
            commit.run();
            return true;
        });
    }

    /** The flag is set in advance, because the handling of an Error may fail too. */
    private boolean tryCommit(BooleanSupplier commit) {
        boolean wasSent = commitSent;
        commitSent = true;
        boolean isDecided = false;
        admission.startCommit();
        try {
            boolean applied = commit.getAsBoolean();
            isDecided = true;
            commitSent = wasSent || applied;
            return applied;
        } catch (WharfException e) {
            isDecided = !UNDECIDED_STATES.contains(e.getSqlState());
            commitSent = wasSent || !isDecided;
            throw e;
        } catch (StoreUnavailableException e) {
            isDecided = true;
            commitSent = wasSent;
            throw e;
        } finally {
            admission.finishCommit();
            if (!isDecided && locks != null) {
                locks.recordUndecidedCommit();
            }
        }
    }

    /** Returns whether a commit was sent, and not refused, since {@link #acknowledgeCommit}. */
    public boolean mayHaveCommitted() {
        return commitSent;
    }

    public void acknowledgeCommit() {
        commitSent = false;
    }

    /** Waits until this node has applied the session's commits, unless it cannot follow the log. */
    void awaitOwnCommits() {
        try {
            Cancellation.runUncancellably(() -> acquireSnapshot(false)).close();
        } catch (WharfException | StoreUnavailableException _) {
            // The commits are durable, so the client must not get an error.
        }
    }

    /** Returns false if {@link WriteCombiners} did not apply {@code transaction}. */
    boolean commitCombined(PointTransaction transaction) {
        return tryCommit(() -> {
            long version = combiners.commitStatements(database, transaction, minVersion);
            observeVersion(version);
            return version != WriteCombiners.NOT_COMBINED;
        });
    }

    private void observeVersion(long version) {
        minVersion = Math.max(minVersion, version);
    }
}
