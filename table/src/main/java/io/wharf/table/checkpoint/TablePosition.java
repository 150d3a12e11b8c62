package io.wharf.table.checkpoint;

import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.PositionTarget;
import io.wharf.table.write.UploadScope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A committed state of one table, to which a transaction moves a position. Thread-safe. */
public final class TablePosition implements PositionTarget {
    private final UploadScope scope;
    private final @Nullable DatabaseState state;
    private final long tableId;
    private final long epochMicros;
    private @Nullable ObjectReference image;

    /**
     * The versions of {@code scope} and {@code state} stay pinned until the commit.
     *
     * @param state null for the empty table, which is also the target if it lacks the table
     * @param epochMicros the time at which {@code state} was read
     */
    public TablePosition(UploadScope scope, @Nullable DatabaseState state, long tableId, long epochMicros) {
        this.scope = scope;
        this.state = state == null || state.findTableState(tableId) == null ? null : state.selectTable(tableId);
        this.tableId = tableId;
        this.epochMicros = epochMicros;
    }

    /** Returns a state that has only the table, or null for the empty table. */
    public @Nullable DatabaseState findState() {
        return state;
    }

    @Override
    public synchronized ChangePosition encodePosition() {
        ChangePosition.Builder position = ChangePosition.newBuilder()
                .setVersion(state == null ? scope.version() : state.getVersion())
                .setChangeCount(
                        state == null
                                ? ChangePositions.EMPTY_TABLE_COUNT
                                : state.getTableState(tableId).getChangeCount())
                .setEpochMicros(epochMicros);
        return (image == null ? position : position.setImage(image)).build();
    }

    @Override
    public synchronized void uploadImage() {
        if (image == null) {
            image = TableImages.writeImage(
                    Objects.requireNonNull(state), scope, scope.storage().getTransfers()::uploadBytes);
        }
    }
}
