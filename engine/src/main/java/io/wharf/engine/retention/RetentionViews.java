package io.wharf.engine.retention;

import io.wharf.commit.log.RetentionRegistry;
import io.wharf.commit.log.RetentionRegistry.Progress;
import io.wharf.data.Retentions;
import io.wharf.data.RowRetention;
import io.wharf.data.TableDefinition;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The rows of {@code wharf_retention}. */
public final class RetentionViews {
    private RetentionViews() {}

    /** Returns a row for each of {@code tables} that declares a retention. An error can name values, so it needs {@code showsErrors}. */
    public static List<Map<String, Object>> listRows(
            List<TableDefinition> tables, RetentionRegistry registry, boolean showsErrors) {
        RetentionRegistry.Content content = registry.readContent();
        return tables.stream()
                .filter(table -> table.retention() != null)
                .map(table -> describeTable(table, content, showsErrors))
                .toList();
    }

    /** Returns a text that differs after each change of the table's retention. */
    static String describeDeclaration(TableDefinition table) {
        RowRetention retention = Objects.requireNonNull(table.retention());
        return "%d %d %d %d %d"
                .formatted(
                        retention.revision(),
                        retention.columnId(),
                        retention.period().months(),
                        retention.period().days(),
                        retention.period().microseconds());
    }

    private static Map<String, Object> describeTable(
            TableDefinition table, RetentionRegistry.Content content, boolean showsErrors) {
        RowRetention retention = Objects.requireNonNull(table.retention());
        Map<String, Object> row = new HashMap<>();
        row.put("schema_name", table.schemaName());
        row.put("table_name", table.name());
        row.put("column_name", table.getColumnById(retention.columnId()).name());
        row.put("period", retention.period());
        Progress progress = content.progressByTableId().get(table.id());
        if (!retention.isEnabled() || content.isRestored()) {
            row.put("state", "disabled");
        } else if (progress == null
                || progress.stepMicros() == 0
                || !progress.declaration().equals(describeDeclaration(table))) {
            row.put("state", "waiting");
        } else {
            row.put("state", progress.error().isEmpty() ? "active" : "failing");
            row.put("last_step_at", progress.stepMicros());
            row.put("deleted_rows", progress.deletedRowCount());
            row.put(
                    "clock_lag",
                    Retentions.convertToInterval(Duration.of(progress.clockLagMicros(), ChronoUnit.MICROS)));
            if (!progress.cutoff().isEmpty()) {
                row.put("deleted_before", progress.cutoff());
            }
            if (!progress.error().isEmpty()) {
                row.put(
                        "last_error",
                        showsErrors ? progress.error() : progress.error().split(":", 2)[0]);
            }
        }
        return row;
    }
}
