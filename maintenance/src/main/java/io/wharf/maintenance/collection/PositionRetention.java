package io.wharf.maintenance.collection;

import com.google.common.collect.Comparators;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.PositionStates;
import io.wharf.commit.node.ClusterClock;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.StreamOptions;
import io.wharf.data.ViewDefinition;
import io.wharf.table.checkpoint.TableImages;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import io.wharf.table.write.Changes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the positions of one database readable when its log is trimmed, and ends their retention. Before the floor passes a position
 * whose table has changed, that gets an image, and its successors need one too unless their tables are as new as the head's.
 */
final class PositionRetention {
    private static final Logger LOG = LoggerFactory.getLogger(PositionRetention.class);

    /** The wall clock also counts downtime, so consumers get this long after the start of a collector. */
    private static final Duration MAX_GRACE_PERIOD = Duration.ofHours(1);

    /** The longest retention of a position that precedes a VACUUM FULL of its table, and so may keep erased values. */
    private static final Duration MAX_ERASURE_DELAY = Duration.ofHours(24);

    private final Database database;
    private final ClusterClock clock;

    PositionRetention(Database database, ClusterClock clock) {
        this.database = database;
        this.clock = clock;
    }

    /** Returns whether the floor may rise to {@code floorVersion}. {@code headVersion} was confirmed after that version existed. */
    boolean tryPrepareFloor(long floorVersion, long headVersion) {
        try (PinnedSnapshot head = database.acquireSnapshot(headVersion, false)) {
            boolean isPrepared = true;
            for (ChangePositions.Key key :
                    head.getState().getPositions().asMap().keySet()) {
                isPrepared &= tryPreparePosition(head.getState(), key, floorVersion);
            }
            return isPrepared;
        }
    }

    private boolean tryPreparePosition(DatabaseState head, ChangePositions.Key key, long floorVersion) {
        ChangePosition position = Objects.requireNonNull(head.getPositions().findPosition(key));
        TableState table = head.getTableState(key.tableId());
        if (position.getVersion() >= floorVersion || !ChangePositions.needsEarlierRows(position, table)) {
            return true;
        }
        ChangePosition.Builder replacement = position.toBuilder().setMinChangeCount(table.getChangeCount());
        Duration retention = getRetention(head.getCatalog(), key);
        try {
            if (isExpired(position, retention)) {
                commitEdit(
                        key, position, replacement.clearImage().setIsStale(true).build());
                return true;
            }
            if (position.hasImage()) {
                commitEdit(key, position, limitExpiry(replacement, retention, table));
                return true;
            }
            Optional<PositionStates.PinnedTable> earlier =
                    database.getPositionStates().acquireTable(head, key);
            earlier.ifPresent(pinned -> {
                try {
                    ObjectReference image = TableImages.writeImage(
                            pinned.state(),
                            head.getUploadScope(),
                            head.getStorage().getTransfers()::uploadBytes);
                    replacement.setVersion(pinned.state().getVersion()).setImage(image);
                    commitEdit(key, position, limitExpiry(replacement, retention, table));
                } finally {
                    pinned.release().run();
                }
            });
            return earlier.isPresent();
        } catch (WharfException exception) {
            if (exception.getSqlState() != SqlState.SERIALIZATION_FAILURE) {
                LOG.warn(
                        "cannot retain the position of relation {} in table {} of database {}: {}",
                        key.holderId(),
                        key.tableId(),
                        database.getName(),
                        exception.toString());
            }
            return false;
        }
    }

    private static Duration getRetention(SchemaCatalog catalog, ChangePositions.Key key) {
        return catalog.findRelation(key.holderId()).orElse(null) instanceof ViewDefinition view && view.stream() != null
                ? view.stream().retention()
                : StreamOptions.DEFAULT_RETENTION;
    }

    private ChangePosition limitExpiry(ChangePosition.Builder position, Duration retention, TableState table) {
        boolean precedesErasure = table.getCounters().fencesAnyVersion(List.of(position.getVersion()));
        long expiryMicros = clock.readMicros()
                + TimeUnit.MICROSECONDS.convert(
                        precedesErasure ? Comparators.min(retention, MAX_ERASURE_DELAY) : retention);
        return position.setExpiryMicros(
                        position.getExpiryMicros() == 0
                                ? expiryMicros
                                : Math.min(position.getExpiryMicros(), expiryMicros))
                .build();
    }

    private boolean isExpired(ChangePosition position, Duration retention) {
        return position.getExpiryMicros() != 0
                && clock.readMicros() >= position.getExpiryMicros()
                && clock.getUptime().compareTo(Comparators.min(retention, MAX_GRACE_PERIOD)) >= 0;
    }

    private void commitEdit(ChangePositions.Key key, ChangePosition expected, ChangePosition replacement) {
        if (!replacement.equals(expected)) {
            database.commitMaintenance(Changes.finishCommit(Changes.createBuilder()
                    .addPositionEdits(key.startEdit()
                            .setExpected(expected)
                            .setReplacement(replacement)
                            .setIsMaintenance(true))));
        }
    }
}
