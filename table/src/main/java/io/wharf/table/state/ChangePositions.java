package io.wharf.table.state;

import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.PositionEdit;
import io.wharf.table.proto.PositionRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/** The positions that the streams and other relations of one database hold in its tables. Immutable. See journal/streams.md. */
public final class ChangePositions {
    /** The change count of the position before the first row of a table. */
    public static final long EMPTY_TABLE_COUNT = -1;

    public static final String CONCURRENT_CONSUMER = "concurrent consumption of the same changes";

    static final ChangePositions NONE = new ChangePositions(HashTreePMap.empty());

    /** Identifies the position of the relation {@code holderId} in the table {@code tableId}. */
    public record Key(long holderId, long tableId) {
        public static Key fromEdit(PositionEdit edit) {
            return new Key(edit.getHolderId(), edit.getTableId());
        }

        public PositionEdit.Builder startEdit() {
            return PositionEdit.newBuilder().setHolderId(holderId).setTableId(tableId);
        }
    }

    private final PMap<Key, ChangePosition> positions;

    private ChangePositions(PMap<Key, ChangePosition> positions) {
        this.positions = positions;
    }

    public static ChangePositions decodeRecords(List<PositionRecord> records) {
        ChangePositions decoded = NONE;
        for (PositionRecord record : records) {
            decoded = decoded.withPosition(new Key(record.getHolderId(), record.getTableId()), record.getPosition());
        }
        return decoded;
    }

    public List<PositionRecord> encodeRecords() {
        return positions.entrySet().stream()
                .map(entry -> PositionRecord.newBuilder()
                        .setHolderId(entry.getKey().holderId)
                        .setTableId(entry.getKey().tableId)
                        .setPosition(entry.getValue())
                        .build())
                .toList();
    }

    public Map<Key, ChangePosition> asMap() {
        return positions;
    }

    public @Nullable ChangePosition findPosition(Key key) {
        return positions.get(key);
    }

    public ChangePositions withPosition(Key key, ChangePosition position) {
        return new ChangePositions(positions.plus(key, position));
    }

    /** Returns the distinct images. Each refers to further objects, which only a read of it shows. */
    public List<ObjectReference> listImages() {
        return positions.values().stream()
                .filter(ChangePosition::hasImage)
                .map(ChangePosition::getImage)
                .distinct()
                .toList();
    }

    /** Returns whether the changes since {@code position} need an earlier state of {@code table}, and that has not expired. */
    public static boolean needsEarlierRows(ChangePosition position, TableState table) {
        return !position.getIsStale()
                && position.getChangeCount() != EMPTY_TABLE_COUNT
                && position.getChangeCount() != table.getChangeCount();
    }

    /** Returns whether the position that {@code edit} replaces is still the current one. */
    public boolean hasExpectedPosition(PositionEdit edit) {
        ChangePosition current = positions.get(Key.fromEdit(edit));
        if (current == null || !edit.hasExpected()) {
            return current == null && !edit.hasExpected();
        }
        return edit.getIsMaintenance()
                ? current.equals(edit.getExpected())
                : current.getChangeCount() == edit.getExpected().getChangeCount()
                        && current.getRefresh().getRefreshCount()
                                == edit.getExpected().getRefresh().getRefreshCount();
    }

    /** Returns whether {@code edit} lacks an image although the log may be trimmed beyond its version. {@code table} precedes its commit. */
    public boolean lacksImage(PositionEdit edit, @Nullable TableState table) {
        ChangePosition replacement = edit.getReplacement();
        return !edit.getIsMaintenance()
                && !replacement.hasImage()
                && replacement.getChangeCount() != EMPTY_TABLE_COUNT
                && replacement.getChangeCount() < findMinChangeCount(edit, table);
    }

    /** The collector has kept the log for a later version only if it has seen an earlier position that needs the log too. */
    private long findMinChangeCount(PositionEdit edit, @Nullable TableState table) {
        ChangePosition current = positions.get(Key.fromEdit(edit));
        if (current != null
                && !current.getIsStale()
                && current.getChangeCount() != EMPTY_TABLE_COUNT
                && current.getVersion() <= edit.getReplacement().getVersion()) {
            return current.getMinChangeCount();
        }
        return table == null ? 0 : table.getChangeCount();
    }

    /** {@code altered} is {@code state} after the schema changes of the commit. */
    static ChangeCheck checkEdit(DatabaseState state, DatabaseState altered, PositionEdit edit) {
        if (altered.findTableState(edit.getTableId()) == null
                || altered.getCatalog().findRelation(edit.getHolderId()).isEmpty()) {
            return new ChangeCheck.Conflict(ChangeValidator.CONCURRENT_SCHEMA_CHANGE);
        }
        if (!state.getPositions().hasExpectedPosition(edit)) {
            return new ChangeCheck.Conflict(CONCURRENT_CONSUMER);
        }
        return state.getPositions().lacksImage(edit, state.findTableState(edit.getTableId()))
                ? new ChangeCheck.Revalidate()
                : new ChangeCheck.Valid();
    }

    /** {@code table} precedes the commit of the valid {@code edit}. */
    ChangePositions applyEdit(PositionEdit edit, @Nullable TableState table) {
        ChangePosition replacement = edit.getReplacement();
        return withPosition(
                Key.fromEdit(edit),
                edit.getIsMaintenance()
                        ? replacement
                        : replacement.toBuilder()
                                .setMinChangeCount(findMinChangeCount(edit, table))
                                .build());
    }

    /** Removes the positions that the relation {@code relationId} holds, and those in it. */
    ChangePositions removeRelation(long relationId) {
        return new ChangePositions(positions.minusAll(positions.keySet().stream()
                .filter(key -> key.holderId == relationId || key.tableId == relationId)
                .toList()));
    }
}
