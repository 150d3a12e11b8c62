package io.wharf.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.commit.log.HistoryReader;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.replica.Replica;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the state of a table at a position: in this node's cache, in the log, or in the position's image. Thread-safe.
 * See journal/streams.md.
 */
public final class PositionStates {
    /** A consumer's last state shares nearly all of its structure with the head, so a difference visits only what has changed. */
    private static final int MAX_CACHED_STATE_COUNT = 1000;

    private static final Duration CACHE_EXPIRY = Duration.ofHours(1);

    /** A state that has the table. Its files stay readable until {@code release} runs. */
    public record PinnedTable(DatabaseState state, Runnable release) {}

    private record TableKey(long tableId, long version) {}

    private final Database database;
    private final ManifestLog log;
    private final HistoryReader reader;
    private final Cache<TableKey, DatabaseState> states = Caffeine.newBuilder()
            .maximumSize(MAX_CACHED_STATE_COUNT)
            .expireAfterAccess(CACHE_EXPIRY)
            .softValues()
            .executor(Runnable::run)
            .build();

    PositionStates(Database database, ManifestLog log, HistoryReader reader) {
        this.database = database;
        this.log = log;
        this.reader = reader;
    }

    /** Notes that a commit has moved a position in {@code tableId} from {@code previous} to {@code state}, which has only that table. */
    public void recordMove(long tableId, @Nullable ChangePosition previous, DatabaseState state) {
        if (previous != null) {
            states.invalidate(new TableKey(tableId, previous.getVersion()));
        }
        states.put(new TableKey(tableId, state.getVersion()), state);
    }

    /**
     * Returns the table at the position {@code key} of {@code snapshot}, which is pinned until the result is released, and for which
     * {@link ChangePositions#needsEarlierRows} holds. Returns empty if the position has moved or expired since, and its rows are gone.
     */
    public Optional<PinnedTable> acquireTable(DatabaseState snapshot, ChangePositions.Key key) {
        ChangePosition position = Objects.requireNonNull(snapshot.getPositions().findPosition(key));
        if (position.hasImage()) {
            return Optional.of(new PinnedTable(loadImage(snapshot, key.tableId(), position), () -> {}));
        }
        return tryAcquireFromLog(key.tableId(), position).or(() -> {
            try (PinnedSnapshot head = database.acquireSnapshot(0, true)) {
                return Optional.ofNullable(head.getState().getPositions().findPosition(key))
                        .filter(current -> current.hasImage() && current.getChangeCount() == position.getChangeCount())
                        .map(current ->
                                new PinnedTable(loadImage(head.getState(), key.tableId(), current), head.detachPin()));
            }
        });
    }

    private DatabaseState loadImage(DatabaseState snapshot, long tableId, ChangePosition position) {
        return loadState(
                tableId,
                position.getVersion(),
                () -> HistoryReader.readImage(snapshot.getUploadScope(), position.getImage()));
    }

    /** The floor passes a position without an image only while its table is unchanged, so the floor's version then serves instead. */
    private Optional<PinnedTable> tryAcquireFromLog(long tableId, ChangePosition position) {
        while (true) {
            long version = Math.max(position.getVersion(), log.readRoot().floorVersion());
            Replica replica = database.openReplica();
            Runnable release = replica.pinPastVersion(version);
            PinnedTable result = null;
            try {
                // A collector raises the floor before it reads the pins, so it finds this pin or this check finds its
                // floor.
                replica.publishPins();
                reader.checkAboveFloor(version);
                DatabaseState state = loadState(
                        tableId, version, () -> reader.readVersion(version).state());
                TableState table = state.findTableState(tableId);
                result = table != null && table.getChangeCount() == position.getChangeCount()
                        ? new PinnedTable(state, release)
                        : null;
                return Optional.ofNullable(result);
            } catch (WharfException exception) {
                if (exception.getSqlState() != SqlState.SNAPSHOT_TOO_OLD
                        || log.readRoot().floorVersion() <= version) {
                    throw exception;
                }
            } finally {
                if (result == null) {
                    release.run();
                }
            }
        }
    }

    private DatabaseState loadState(long tableId, long version, Supplier<DatabaseState> loader) {
        TableKey key = new TableKey(tableId, version);
        DatabaseState state = states.getIfPresent(key);
        if (state == null) {
            state = loader.get();
            if (state.findTableState(tableId) != null) {
                state = state.selectTable(tableId);
                states.put(key, state);
            }
        }
        return state;
    }
}
