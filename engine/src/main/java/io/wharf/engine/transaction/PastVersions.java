package io.wharf.engine.transaction;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.table.state.DatabaseState;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/**
 * The past versions that one transaction has read. Their files stay pinned until it ends. Each state has its own copy of the
 * unflushed rows, so only the recently used states are kept. Thread-safe.
 */
final class PastVersions {

    private static final int MIN_KEPT_COUNT = 2;
    private static final int MAX_KEPT_COUNT = 32;

    private final SessionDatabase database;
    private final long maxKeptTailBytes;
    private final Map<Long, Runnable> pinReleases = new HashMap<>();

    /** The least recently used comes first. */
    private final SequencedMap<Long, DatabaseState> statesByVersion = new LinkedHashMap<>();

    PastVersions(SessionDatabase database, long maxKeptTailBytes) {
        this.maxKeptTailBytes = maxKeptTailBytes;
        this.database = database;
    }

    /** Returns the state at {@code version}, after rebuilding it if it is not kept. */
    synchronized DatabaseState pinVersion(long version) {
        DatabaseState state = statesByVersion.get(version);
        if (state == null) {
            try (PinnedSnapshot pin = Cancellation.callCancellably(
                    () -> database.getDatabase().getHistory().acquireSnapshot(version), PinnedSnapshot::close)) {
                state = pin.getState();
                pinReleases.computeIfAbsent(version, _ -> pin.detachPin());
            }
            database.getStreamSnapshots().add(state);
        }
        statesByVersion.putLast(version, state);
        return state;
    }

    /** Keeps the open {@code snapshot} as a past version. */
    synchronized DatabaseState keepSnapshot(PinnedSnapshot snapshot) {
        DatabaseState state = snapshot.getState();
        pinReleases.computeIfAbsent(state.getVersion(), _ -> snapshot.duplicatePin());
        if (statesByVersion.putIfAbsent(state.getVersion(), state) == null) {
            database.getStreamSnapshots().add(state);
        }
        return pinVersion(state.getVersion());
    }

    /** Call it while no statement reads a state. */
    synchronized void releaseExcessStates() {
        while (statesByVersion.size() > MAX_KEPT_COUNT
                || (statesByVersion.size() > MIN_KEPT_COUNT
                        && statesByVersion.values().stream()
                                        .mapToLong(DatabaseState::getTailBytes)
                                        .sum()
                                > maxKeptTailBytes)) {
            releaseOldestState();
        }
    }

    synchronized void releasePins() {
        while (!statesByVersion.isEmpty()) {
            releaseOldestState();
        }
        pinReleases.values().forEach(Runnable::run);
        pinReleases.clear();
    }

    private void releaseOldestState() {
        database.getStreamSnapshots()
                .remove(Objects.requireNonNull(statesByVersion.pollFirstEntry()).getValue());
    }
}
