package io.wharf.engine.transaction;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.command.Command.IsolationLevel;
import io.wharf.table.state.DatabaseState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The snapshots that one transaction has taken of other databases than its own. One thread uses it at a time. */
public final class OtherSnapshots {
    /** Each snapshot that a catch-up may need keeps its unflushed rows on the heap. */
    private static final int MAX_OLDER_COUNT = 64;

    /** One statement's use of a snapshot. It references the state only until the transaction releases the pin. */
    public static final class Use implements SnapshotHolder {
        private final Pin pin;
        private final boolean isReused;

        private Use(Pin pin, boolean isReused) {
            this.pin = pin;
            this.isReused = isReused;
        }

        public DatabaseState getState() {
            return pin.getState();
        }

        public SchemaCatalog getCatalog() {
            return pin.catalog;
        }

        @Override
        public boolean reusesSnapshot() {
            return isReused;
        }

        @Override
        public Optional<SchemaCatalog> findBaseCatalog() {
            return Optional.of(pin.catalog);
        }
    }

    private static final class Pin {
        private final SessionDatabase database;
        private final SchemaCatalog catalog;
        private @Nullable PinnedSnapshot snapshot;

        Pin(SessionDatabase database, PinnedSnapshot snapshot) {
            this.database = database;
            this.snapshot = snapshot;
            this.catalog = snapshot.getState().getCatalog();
            database.getStreamSnapshots().add(snapshot.getState());
        }

        DatabaseState getState() {
            return Objects.requireNonNull(snapshot, "the snapshot of another database has been released")
                    .getState();
        }

        void releaseSnapshot() {
            database.getStreamSnapshots().remove(getState());
            Objects.requireNonNull(snapshot).close();
            snapshot = null;
        }
    }

    private final Map<String, Pin> pinsByName = new HashMap<>(0);
    private final List<Pin> olderPins = new ArrayList<>(0);

    /** Throws 0A000 under SERIALIZABLE if {@code mixesDatabases}, because no owner could validate the reads of another database. */
    static void checkIsolationLevel(IsolationLevel level, boolean mixesDatabases) {
        if (mixesDatabases && level == IsolationLevel.SERIALIZABLE) {
            throw WharfException.createUnsupported(
                            "a SERIALIZABLE transaction that both writes and reads another database")
                    .withHint("Use REPEATABLE READ.");
        }
    }

    boolean hasSnapshots() {
        return !pinsByName.isEmpty();
    }

    boolean exceedsHeapLimit() {
        return olderPins.size() >= MAX_OLDER_COUNT;
    }

    /** Returns the catalog that all later statements at {@code level} have for {@code database}, if that is already fixed. */
    public Optional<SchemaCatalog> findFixedCatalog(SessionDatabase database, IsolationLevel level) {
        return Optional.ofNullable(findFixedPin(database, level)).map(pin -> pin.catalog);
    }

    private @Nullable Pin findFixedPin(SessionDatabase database, IsolationLevel level) {
        Pin pin = isFixed(level) ? pinsByName.get(database.getName()) : null;
        if (pin != null && !pin.database.equals(database)) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access because database \"%s\" was dropped and created again"
                            .formatted(database.getName()));
        }
        return pin;
    }

    private static boolean isFixed(IsolationLevel level) {
        return level.compareTo(IsolationLevel.READ_COMMITTED) > 0;
    }

    /** With {@code keepsOlder}, an open cursor or a catch-up may still read the snapshots of earlier statements. */
    Use pinSnapshot(SessionDatabase database, IsolationLevel level, boolean confirmHead, boolean keepsOlder) {
        Pin fixed = findFixedPin(database, level);
        if (fixed != null) {
            return new Use(fixed, true);
        }
        if (!keepsOlder) {
            releaseOlderPins();
        }
        PinnedSnapshot snapshot = database.acquireSnapshot(confirmHead);
        Pin previous = pinsByName.get(database.getName());
        if (previous != null && previous.getState().equals(snapshot.getState())) {
            snapshot.close();
            return new Use(previous, false);
        }
        Pin pin = new Pin(database, snapshot);
        pinsByName.put(database.getName(), pin);
        if (previous != null && keepsOlder) {
            olderPins.add(previous);
        } else if (previous != null) {
            previous.releaseSnapshot();
        }
        return new Use(pin, false);
    }

    void releasePins() {
        if (hasSnapshots()) {
            releaseOlderPins();
            pinsByName.values().forEach(Pin::releaseSnapshot);
            pinsByName.clear();
        }
    }

    private void releaseOlderPins() {
        olderPins.forEach(Pin::releaseSnapshot);
        olderPins.clear();
    }
}
