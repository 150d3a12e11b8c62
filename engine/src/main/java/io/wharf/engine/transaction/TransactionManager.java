package io.wharf.engine.transaction;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.api.SqlSession.TransactionStatus;
import io.wharf.engine.settings.SessionSettings;
import io.wharf.sql.command.Command;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's transaction states for one session: implicit transactions, blocks, failed blocks and savepoints. */
public final class TransactionManager {
    private static final long BYTES_PER_SAVEPOINT = 128;
    private static final long BYTES_PER_WORKSPACE = 1024;

    // Other sessions cannot make a transaction's first few savepoints fail.
    private static final int GUARANTEED_SAVEPOINT_COUNT = 8;
    private static final long GUARANTEED_SAVEPOINT_BYTES = 8 << 10;

    private record Savepoint(
            String name,
            boolean readOnly,
            SessionSettings.State settings,
            List<Runnable> rollbackActions,
            long sizeBytes) {}

    /** Learns how each transaction ends. */
    public interface Listener {
        /** Runs while the snapshot is still pinned. An exception rolls the transaction back. */
        void prepareCommit();

        /** Commits the changes of {@code transaction}, and those to the shared catalog. */
        void commitChanges(Transaction transaction);

        void finishTransaction(boolean committed);

        /** Runs when a block without savepoints fails, and so can only be rolled back. */
        void abortBlock();

        /** Runs once a committed transaction has released its snapshot. It throws no {@link WharfException}. */
        void completeCommit();

        /** Returns the action to run on each rollback to the savepoint that is being created. */
        Runnable createRollbackAction();
    }

    private final SessionDatabase database;
    private final SessionSettings settings;
    private final SessionMemory memory;
    private final Listener listener;
    private final List<Savepoint> savepoints = new ArrayList<>();
    private SessionSettings.State committedSettings;
    private @Nullable Transaction transaction;

    /** The savepoint whose refusal has failed the block. A rollback to an earlier one of that name would undo more than the client intends. */
    private @Nullable String refusedSavepointName;

    private volatile TransactionStatus status = TransactionStatus.IDLE;

    public TransactionManager(
            SessionDatabase database, SessionSettings settings, SessionMemory memory, Listener listener) {
        this.memory = memory;
        this.database = database;
        this.settings = settings;
        this.listener = listener;
        this.committedSettings = settings.getState();
    }

    public static long readClockMicros() {
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + TimeUnit.NANOSECONDS.toMicros(now.getNano());
    }

    /** Returns IDLE also during an implicit transaction. Any thread may call it. */
    public TransactionStatus getStatus() {
        return status;
    }

    public boolean isInBlock() {
        return status != TransactionStatus.IDLE;
    }

    public boolean isInImplicitTransaction() {
        return transaction != null && !isInBlock();
    }

    /** Returns the current transaction, after starting an implicit one if there is none. Error 25P02 if it failed. */
    public Transaction getTransaction() {
        if (status == TransactionStatus.FAILED) {
            throw new WharfException(
                    SqlState.IN_FAILED_SQL_TRANSACTION,
                    "current transaction is aborted, commands ignored until end of transaction block");
        }
        if (transaction == null) {
            transaction = new Transaction(database, settings, memory, readClockMicros());
        }
        return transaction;
    }

    /** Turns the implicit transaction into a block. */
    public void beginBlock(Command.TransactionMode mode) {
        Transaction current = getTransaction();
        current.changeMode(mode);
        current.enterBlock();
        status = TransactionStatus.IN_TRANSACTION;
    }

    /** Commits the transaction, which has not failed. It ends even if the commit throws. */
    public void commitTransaction() {
        if (transaction == null) {
            return;
        }
        boolean committed = false;
        try {
            listener.prepareCommit();
            listener.commitChanges(transaction);
            committed = true;
        } finally {
            finishTransaction(committed);
        }
        listener.completeCommit();
    }

    /** Fails a COMMIT after a refused savepoint. A driver that saves each statement would take the usual silent rollback for success. */
    public void checkRefusedSavepoint() {
        String name = refusedSavepointName;
        if (name != null) {
            rollbackTransaction();
            throw createSavepointError(name);
        }
    }

    private static WharfException createSavepointError(String name) {
        return new WharfException(
                        SqlState.INVALID_SAVEPOINT_SPECIFICATION,
                        "savepoint \"%s\" was not created, because the node's savepoints exceed their heap limit"
                                .formatted(name))
                .withHint(
                        "Repeat the transaction, and release savepoints that are no longer needed. In pgjdbc, set cleanupSavepoints=true.");
    }

    public void rollbackTransaction() {
        finishTransaction(false);
    }

    /** Rolls back an implicit transaction, or marks a block as failed. */
    public void failTransaction() {
        if (!isInBlock()) {
            rollbackTransaction();
            return;
        }
        status = TransactionStatus.FAILED;
        if (savepoints.isEmpty()) {
            Objects.requireNonNull(transaction).releaseResources();
            listener.abortBlock();
        }
    }

    public void createSavepoint(String name) {
        requireBlock("SAVEPOINT");
        Transaction current = getTransaction();
        long sizeBytes = BYTES_PER_SAVEPOINT + name.length() + (current.hasUnsavedChanges() ? BYTES_PER_WORKSPACE : 0);
        if (!savepoints.isEmpty() && !savepoints.getLast().settings().equals(settings.getState())) {
            sizeBytes += settings.getValues().getSizeBytes();
        }
        if (savepoints.size() < GUARANTEED_SAVEPOINT_COUNT && sizeBytes < GUARANTEED_SAVEPOINT_BYTES) {
            memory.getStateAccount().addBytes(sizeBytes);
        } else {
            refusedSavepointName = name;
            memory.getStateAccount().acquireBytes(sizeBytes);
            refusedSavepointName = null;
        }
        current.saveChanges();
        savepoints.add(new Savepoint(
                name,
                current.isReadOnly(),
                settings.getState(),
                List.of(listener.createRollbackAction(), current.saveConstraintModes()),
                sizeBytes));
    }

    public void releaseSavepoint(String name) {
        requireBlock("RELEASE SAVEPOINT");
        int index = findSavepointIndex(name);
        getTransaction().releaseSavepoints(index, savepoints.get(index).readOnly());
        removeSavepoints(index);
    }

    public void rollbackToSavepoint(String name) {
        requireBlock("ROLLBACK TO SAVEPOINT");
        if (name.equals(refusedSavepointName)) {
            throw createSavepointError(name);
        }
        removeSavepoints(findSavepointIndex(name) + 1);
        refusedSavepointName = null;
        Savepoint savepoint = savepoints.getLast();
        savepoint.rollbackActions().forEach(Runnable::run);
        status = TransactionStatus.IN_TRANSACTION;
        getTransaction().restoreChanges(savepoints.size() - 1, savepoint.readOnly());
        settings.restoreState(savepoint.settings());
    }

    /** Throws 25P01 outside a transaction block. */
    public void requireBlock(String commandName) {
        if (!isInBlock()) {
            throw new WharfException(
                    SqlState.NO_ACTIVE_SQL_TRANSACTION, commandName + " can only be used in transaction blocks");
        }
    }

    /** Throws 25001 if a rollback could follow {@code commandName}, whose effect it would not undo. */
    public void rejectBlock(String commandName) {
        if (isInBlock() || getTransaction().hasChanges()) {
            throw new WharfException(
                    SqlState.ACTIVE_SQL_TRANSACTION, commandName + " cannot run inside a transaction block");
        }
    }

    /** Throws 25006 in a read-only transaction. */
    public void requireWritable(String commandName) {
        if (getTransaction().isReadOnly()) {
            throw new WharfException(
                    SqlState.READ_ONLY_SQL_TRANSACTION,
                    "cannot execute %s in a read-only transaction".formatted(commandName));
        }
    }

    private void removeSavepoints(int firstIndex) {
        while (savepoints.size() > firstIndex) {
            memory.getStateAccount().addBytes(-savepoints.removeLast().sizeBytes());
        }
    }

    private int findSavepointIndex(String name) {
        for (int index = savepoints.size() - 1; index >= 0; index--) {
            if (savepoints.get(index).name().equals(name)) {
                return index;
            }
        }
        throw new WharfException(
                SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"%s\" does not exist".formatted(name));
    }

    private void finishTransaction(boolean committed) {
        if (transaction == null) {
            return;
        }
        try {
            listener.finishTransaction(committed);
        } finally {
            transaction.releaseResources();
            transaction = null;
            status = TransactionStatus.IDLE;
            removeSavepoints(0);
            refusedSavepointName = null;
            if (committed) {
                settings.commitChanges();
                committedSettings = settings.getState();
            } else {
                settings.restoreState(committedSettings);
            }
        }
    }
}
