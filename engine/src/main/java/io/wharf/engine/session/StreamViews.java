package io.wharf.engine.session;

import io.wharf.data.RelationDefinition;
import io.wharf.data.Retentions;
import io.wharf.data.StreamOptions;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.proto.ChangePosition;
import io.wharf.table.state.ChangePositions;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** The rows of {@code wharf_streams}. */
final class StreamViews {
    private StreamViews() {}

    static List<Map<String, Object>> listStreams(
            SessionState session, DatabaseSnapshot snapshot, Predicate<RelationDefinition> isVisible) {
        long nowMicros = session.database.getDatabase().getHistory().readClockMicros();
        return snapshot.getCatalog().getRelations().stream()
                .filter(RelationDefinition::isStream)
                .filter(isVisible)
                .map(stream -> describeStream((DatabaseState) snapshot, (ViewDefinition) stream, nowMicros))
                .toList();
    }

    private static Map<String, Object> describeStream(DatabaseState state, ViewDefinition stream, long nowMicros) {
        StreamOptions options = Objects.requireNonNull(stream.stream());
        TableDefinition table =
                state.getTable(stream.dependencyIds().getFirst()).getDefinition();
        TableState storage =
                state.getTableState(state.getCatalog().getStorageTable(table).id());
        ChangePosition position = state.getPositions()
                .findPosition(new ChangePositions.Key(
                        stream.id(), storage.getDefinition().id()));
        Map<String, Object> row = new HashMap<>(Map.of(
                "schema_name", stream.schemaName(),
                "stream_name", stream.name(),
                "table_schema", table.schemaName(),
                "table_name", table.name(),
                "append_only", options.isAppendOnly(),
                "retention", Retentions.convertToInterval(options.retention()),
                "stale", position == null || position.getIsStale()));
        if (position != null) {
            boolean hasChanges = position.getChangeCount() != storage.getChangeCount();
            long lagMicros = hasChanges ? Math.max(0, nowMicros - position.getEpochMicros()) : 0;
            row.putAll(Map.of(
                    "position_version", position.getVersion(),
                    "position_time", position.getEpochMicros(),
                    "has_changes", hasChanges,
                    "lag", Retentions.convertToInterval(Duration.of(lagMicros, ChronoUnit.MICROS))));
            if (position.getExpiryMicros() != 0) {
                row.put("stale_after", position.getExpiryMicros());
            }
        }
        return row;
    }
}
