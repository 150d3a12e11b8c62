package io.wharf.engine.transaction;

import com.google.common.base.Suppliers;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.PositionStates;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.checkpoint.TablePosition;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.ChangedRowSelector;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.PositionTarget;
import io.wharf.table.write.TableErrors;
import io.wharf.table.write.UploadScope;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The changes that one transaction reads. It sees the same changes of a position in all of its statements. Thread-safe. */
public final class ChangeRanges {
    /** The share of the heap for the copied rows and the masks of one transaction. */
    private static final int HEAP_DIVISOR = 16;

    /** The versions of a table from a position to the snapshot at which the transaction first read it. */
    public final class Range {
        private final ChangePositions.Key key;
        private final String holderName;
        private final ChangePosition position;

        /** The transaction's own move that has set {@link #position}, if any. */
        private final @Nullable PositionTarget startTarget;

        private final TablePosition endTarget;
        private final DatabaseState end;
        private final Supplier<Optional<DatabaseState>> start = Suppliers.memoize(this::loadStart);

        private Range(RelationDefinition holder, ChangePositions.Key key, Workspace workspace) {
            this.key = key;
            this.holderName = "%s \"%s\"".formatted(holder.isStream() ? "stream" : "relation", holder.name());
            ChangePosition found = workspace.findPosition(key);
            if (found == null || found.getIsStale()) {
                throw createPositionError(holderName, found);
            }
            this.position = found;
            this.startTarget = workspace.findPositionTarget(key);
            this.end = workspace.getBase();
            this.endTarget = new TablePosition(end.getUploadScope(), end, key.tableId(), readClockMicros());
        }

        /** Returns the committed state at the end. It lacks the table if the transaction has created that. */
        public DatabaseState getEnd() {
            return end;
        }

        /** Returns a state with the table at the position, or empty if that stands for the empty table. */
        public Optional<DatabaseState> findStart() {
            return start.get();
        }

        private Optional<DatabaseState> loadStart() {
            if (startTarget instanceof TablePosition own) {
                return Optional.ofNullable(own.findState());
            }
            return loadPosition(end, key, this::createConflict);
        }

        private boolean isCurrent(Workspace workspace) {
            PositionTarget target = workspace.findPositionTarget(key);
            return Objects.equals(target, startTarget) || endTarget.equals(target);
        }

        /** Returns {@code workspace} with the position at the end. Throws 40001 if another transaction has moved it. */
        public Workspace consumeChanges(Workspace workspace) {
            if (endTarget.equals(workspace.findPositionTarget(key))) {
                return workspace;
            }
            ChangePosition current = workspace.findPosition(key);
            if (current == null || current.getChangeCount() != position.getChangeCount()) {
                throw createConflict();
            }
            return stageMove(workspace, key, endTarget);
        }

        private WharfException createConflict() {
            return TableErrors.createSerializationFailure(ChangePositions.CONCURRENT_CONSUMER)
                    .withDetail("Another transaction has moved the position of %s.".formatted(holderName));
        }
    }

    /** {@code previous} is null unless the move leaves its state without a holder. */
    private record Move(@Nullable ChangePosition previous, TablePosition target) {}

    private final SessionDatabase database;
    private final Map<ChangePositions.Key, Range> rangesByKey = new HashMap<>();
    private final Map<ChangePositions.Key, Move> movesByKey = new HashMap<>();
    private final Map<TableDefinition, TableState> rowsByDefinition = new HashMap<>();
    private final List<Runnable> releases = new ArrayList<>();
    private final MemoryAccount account =
            MemoryPool.HEAP.openAccount(MemoryUse.OPEN_SNAPSHOTS, MemoryPool.HEAP.getHeapBytes() / HEAP_DIVISOR);

    ChangeRanges(SessionDatabase database) {
        this.database = database;
    }

    /** {@code workspace} is based on {@code snapshot}. */
    synchronized Range openRange(
            RelationDefinition holder, long tableId, Workspace workspace, PinnedSnapshot snapshot) {
        ChangePositions.Key key = new ChangePositions.Key(holder.id(), tableId);
        Range range = rangesByKey.get(key);
        if (range == null || !range.isCurrent(workspace)) {
            range = new Range(holder, key, workspace);
            retainState(snapshot.getState(), snapshot.duplicatePin());
            rangesByKey.put(key, range);
        }
        return range;
    }

    /**
     * Returns a state with the table at the position {@code key} of {@code base}, which is not stale. Empty stands for the empty table.
     * Throws {@code conflict} if the position has moved since, and its rows are gone.
     */
    public Optional<DatabaseState> loadPosition(
            DatabaseState base, ChangePositions.Key key, Supplier<WharfException> conflict) {
        ChangePosition position = Objects.requireNonNull(base.getPositions().findPosition(key));
        if (!ChangePositions.needsEarlierRows(position, base.getTableState(key.tableId()))) {
            return position.getChangeCount() == ChangePositions.EMPTY_TABLE_COUNT
                    ? Optional.empty()
                    : Optional.of(base);
        }
        PositionStates.PinnedTable table = Cancellation.callCancellably(
                        () -> database.getDatabase().getPositionStates().acquireTable(base, key),
                        result -> result.ifPresent(pinned -> pinned.release().run()))
                .orElseThrow(conflict);
        retainState(table.state(), table.release());
        return Optional.of(table.state());
    }

    private static WharfException createPositionError(String holderName, @Nullable ChangePosition position) {
        return (position == null
                        ? new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                holderName
                                        + " has no position, because it was restored from a dump or its table has become a partition")
                        : new WharfException(
                                SqlState.SNAPSHOT_TOO_OLD,
                                "%s is stale: its changes since version %d were not consumed within its retention"
                                        .formatted(holderName, position.getVersion())))
                .withHint("Use CREATE OR REPLACE STREAM, with SHOW_INITIAL_ROWS to process all rows again.");
    }

    /** Runs {@code release}, which unpins {@code state}, at the end of the transaction. */
    public synchronized void retainState(DatabaseState state, Runnable release) {
        database.getStreamSnapshots().add(state);
        releases.add(release);
        releases.add(() -> database.getStreamSnapshots().remove(state));
    }

    /** Returns {@code workspace} with the position {@code key} at {@code state}, which stays pinned until the commit. Null stands for the empty table. */
    public Workspace setPosition(Workspace workspace, ChangePositions.Key key, @Nullable DatabaseState state) {
        return stageMove(
                workspace,
                key,
                new TablePosition(workspace.getBase().getUploadScope(), state, key.tableId(), readClockMicros()));
    }

    private synchronized Workspace stageMove(Workspace workspace, ChangePositions.Key key, TablePosition target) {
        ChangePositions positions = workspace.getBase().getPositions();
        ChangePosition previous = positions.findPosition(key);
        boolean isShared = previous != null
                && positions.asMap().entrySet().stream()
                        .anyMatch(entry -> !entry.getKey().equals(key)
                                && entry.getKey().tableId() == key.tableId()
                                && entry.getValue().getVersion() == previous.getVersion());
        movesByKey.put(key, new Move(isShared ? null : previous, target));
        return workspace.movePosition(key, target);
    }

    public long readClockMicros() {
        return database.getDatabase().getHistory().readClockMicros();
    }

    /** Returns the rows of the table {@code tableId} that {@code state} has and {@code other} lacks. See {@link ChangedRowSelector#selectRows}. */
    public synchronized TableState selectRows(
            long tableId,
            @Nullable DatabaseState state,
            @Nullable DatabaseState other,
            TableDefinition definition,
            UploadScope scope) {
        return rowsByDefinition.computeIfAbsent(
                definition,
                _ -> ChangedRowSelector.selectRows(
                        state == null ? null : state.findTableState(tableId),
                        other == null ? null : other.findTableState(tableId),
                        definition,
                        scope,
                        account));
    }

    /** Lets the next consumer on this node start from the states of the committed moves. */
    synchronized void recordCommit() {
        movesByKey.forEach((key, move) -> Optional.ofNullable(move.target.findState())
                .ifPresent(state ->
                        database.getDatabase().getPositionStates().recordMove(key.tableId(), move.previous, state)));
    }

    synchronized void releaseResources() {
        releases.forEach(Runnable::run);
        releases.clear();
        rangesByKey.clear();
        movesByKey.clear();
        rowsByDefinition.clear();
        account.setUsedBytes(0);
    }
}
