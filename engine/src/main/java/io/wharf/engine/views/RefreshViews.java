package io.wharf.engine.views;

import io.wharf.data.RefreshSchedule;
import io.wharf.data.Retentions;
import io.wharf.data.TableDefinition;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.proto.RefreshRecord;
import io.wharf.table.state.DatabaseState;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;

/** The rows of {@code wharf_materialized_views}. */
public final class RefreshViews {
    private RefreshViews() {}

    /** The message of an error can name values of the sources, so it needs {@code showsErrors}. */
    public static Map<String, Object> describeView(
            DatabaseState state, TableDefinition view, long nowMicros, boolean showsErrors) {
        Map<String, Object> row = new HashMap<>(Map.of("schema_name", view.schemaName(), "view_name", view.name()));
        RefreshSchedule schedule = view.findSchedule();
        if (schedule != null) {
            row.put("compute_group", schedule.groupName());
            if (!schedule.followsDownstream()) {
                row.put("target_lag", Retentions.convertToInterval(schedule.targetLag()));
            }
        }
        ChangePosition position = RefreshRecords.getPosition(state, view.id());
        RefreshRecord record = position.getRefresh();
        if (record.getRefreshCount() > 0) {
            boolean hasChanges = RefreshRecords.hasChanges(state, view.id());
            row.putAll(Map.of(
                    "refresh_mode", record.getIsIncremental() ? "incremental" : "full",
                    "refresh_count", record.getRefreshCount(),
                    "refresh_duration", convertMicros(record.getDurationMicros()),
                    "changed_rows", record.getChangedRowCount(),
                    "source_version", position.getVersion(),
                    "source_time", position.getEpochMicros(),
                    "has_changes", hasChanges,
                    "lag", convertMicros(hasChanges ? nowMicros - position.getEpochMicros() : 0)));
            if (!record.getIsIncremental()) {
                row.put("full_reason", record.getFullReason());
            }
        }
        row.put("failure_count", (long) record.getFailureCount());
        if (record.getFailureCount() > 0) {
            row.put("failure_time", record.getFailureMicros());
            row.put(
                    "last_error",
                    showsErrors ? record.getError() : record.getError().split(":", 2)[0]);
        }
        return row;
    }

    private static Object convertMicros(long micros) {
        return Retentions.convertToInterval(Duration.of(Math.max(0, micros), ChronoUnit.MICROS));
    }
}
