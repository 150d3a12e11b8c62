package io.wharf.engine.views;

import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.RefreshRecord;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.PositionTarget;
import io.wharf.table.write.Workspace;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the record of a view's last refresh. It is part of the position that the view holds in itself, which retains no rows. So it
 * changes in the commit of the refresh, and not in the catalog.
 */
public final class RefreshRecords {
    private record RecordTarget(ChangePosition position) implements PositionTarget {
        @Override
        public ChangePosition encodePosition() {
            return position;
        }

        @Override
        public void uploadImage() {}
    }

    private RefreshRecords() {}

    public static ChangePositions.Key createKey(long viewId) {
        return new ChangePositions.Key(viewId, viewId);
    }

    /** Returns null if the view has had no refresh since the upgrade to cluster format 7. */
    public static @Nullable RefreshRecord findRecord(Workspace workspace, long viewId) {
        ChangePosition position = workspace.findPosition(createKey(viewId));
        return position == null ? null : position.getRefresh();
    }

    /** Returns the position with the view's record, which is empty if there is none. */
    public static ChangePosition getPosition(DatabaseState state, long viewId) {
        return Objects.requireNonNullElse(
                state.getPositions().findPosition(createKey(viewId)), ChangePosition.getDefaultInstance());
    }

    /** Returns whether the view may lack a change of a source, or of a table that it reads through scheduled views. */
    public static boolean hasChanges(DatabaseState state, long viewId) {
        RefreshRecord record = getPosition(state, viewId).getRefresh();
        return record.getRefreshCount() == 0
                || record.getHasUntracedInput()
                || differsInChangeCounts(state, record.getSourceChangeCountsMap())
                || differsInChangeCounts(state, record.getBaseChangeCountsMap());
    }

    static boolean differsInChangeCounts(DatabaseState state, Map<Long, Long> countsByTableId) {
        return countsByTableId.entrySet().stream()
                .anyMatch(entry -> state.findTableState(entry.getKey()) == null
                        || state.getTableState(entry.getKey()).getChangeCount() != entry.getValue());
    }

    /** {@code version} and {@code epochMicros} are those of the sources. The commit conflicts with any other refresh of the view. */
    static Workspace stageRefresh(
            Workspace workspace, long viewId, RefreshRecord.Builder record, long version, long epochMicros) {
        RefreshRecord previous = findRecord(workspace, viewId);
        return stagePosition(
                workspace,
                viewId,
                ChangePosition.newBuilder()
                        .setVersion(version)
                        .setEpochMicros(epochMicros)
                        .setRefresh(record.setRefreshCount(previous == null ? 1 : previous.getRefreshCount() + 1)));
    }

    /** Returns {@code workspace} with {@code error} as the outcome of the view's last scheduled refresh. */
    public static Workspace stageFailure(Workspace workspace, long viewId, String error, long epochMicros) {
        ChangePosition previous = workspace.findPosition(createKey(viewId));
        ChangePosition.Builder position = previous == null ? ChangePosition.newBuilder() : previous.toBuilder();
        RefreshRecord.Builder record = position.getRefreshBuilder();
        record.setError(error).setFailureCount(record.getFailureCount() + 1).setFailureMicros(epochMicros);
        return stagePosition(workspace, viewId, position);
    }

    private static Workspace stagePosition(Workspace workspace, long viewId, ChangePosition.Builder position) {
        return workspace.movePosition(
                createKey(viewId),
                new RecordTarget(position.setChangeCount(ChangePositions.EMPTY_TABLE_COUNT)
                        .build()));
    }
}
