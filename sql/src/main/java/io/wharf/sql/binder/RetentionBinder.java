package io.wharf.sql.binder;

import static io.wharf.data.RowRetention.COLUMN_PARAMETER;
import static io.wharf.data.RowRetention.ENABLED_PARAMETER;
import static io.wharf.data.RowRetention.PERIOD_PARAMETER;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Interval;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.Retentions;
import io.wharf.data.RowRetention;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.system.SystemCatalog;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Binds the storage parameters that declare a {@link RowRetention}. */
final class RetentionBinder {
    private static final Duration MIN_PERIOD = Duration.ofHours(1);
    private static final Duration MAX_PERIOD = Duration.ofDays(365_250);

    /** PostgreSQL reads a number without a unit as seconds, and "m" as minutes, where a user may mean days or months. */
    private static final Pattern AMBIGUOUS_PERIOD = Pattern.compile("(?i)[\\s\\d.]+|(?!\\s*P).*\\d\\s*m\\b.*");

    private RetentionBinder() {}

    /** Returns {@code table} with the parameters of {@code change}. The RESET of the column or the period removes the declaration. */
    static TableDefinition applyParameters(TableDefinition table, SchemaSyntax.StorageParameters change) {
        if (Stream.concat(change.values().keySet().stream(), change.resetNames().stream())
                .anyMatch(RefreshSchedule.PARAMETERS::contains)) {
            return MaterializedViews.applyParameters(table, change);
        }
        Map<String, String> values = change.values();
        RowRetention previous = table.retention();
        if (change.resetNames().contains(COLUMN_PARAMETER)
                || change.resetNames().contains(PERIOD_PARAMETER)) {
            return table.withRetention(null);
        } else if (values.isEmpty() && (previous == null || change.resetNames().isEmpty())) {
            return table;
        } else if (table.isPartition()
                || table.isMaterializedView()
                || SystemCatalog.isTemporarySchema(table.schemaName())) {
            throw WharfException.createUnsupported(
                    "a retention period of a partition, materialized view or temporary table");
        }
        String columnName = values.get(COLUMN_PARAMETER);
        String periodText = values.get(PERIOD_PARAMETER);
        String enabledText = values.get(ENABLED_PARAMETER);
        if (previous == null) {
            if (columnName == null || periodText == null) {
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "table \"%s\" needs both %s and %s"
                                .formatted(table.name(), COLUMN_PARAMETER, PERIOD_PARAMETER));
            }
            previous = new RowRetention(0, parsePeriod(periodText), true, 0);
        }
        TableDefinition altered = table.withRetention(new RowRetention(
                columnName == null
                        ? previous.columnId()
                        : findColumn(table, columnName).id(),
                periodText == null ? previous.period() : parsePeriod(periodText),
                enabledText == null
                        ? previous.isEnabled() || change.resetNames().contains(ENABLED_PARAMETER)
                        : (Boolean) TextFormat.parseValue(enabledText, SqlType.BOOLEAN, ZoneOffset.UTC),
                previous.revision() + 1));
        checkColumn(altered);
        return altered;
    }

    /** Throws 42804 if the retention of {@code table} has a column that is no time. */
    static void checkColumn(TableDefinition table) {
        ColumnDefinition column = table.retention() == null
                ? null
                : table.getColumnById(table.retention().columnId());
        if (column != null && !RowRetention.COLUMN_KINDS.contains(column.type().kind())) {
            throw new WharfException(
                            SqlState.DATATYPE_MISMATCH,
                            "%s \"%s\" must be a timestamp or date, but has type %s"
                                    .formatted(COLUMN_PARAMETER, column.name(), column.type()))
                    .withHint("A generated column can convert another type.");
        }
    }

    /** Returns what a user should know of a statement that changes the retention of {@code before} to that of {@code after}. */
    static List<String> describeChange(TableDefinition before, TableDefinition after) {
        RowRetention retention = after.retention();
        if (retention == null) {
            return before.retention() == null
                    ? List.of()
                    : List.of("table \"%s\" no longer has a retention period".formatted(after.name()));
        } else if (retention.equals(before.retention())) {
            return List.of();
        }
        return List.of(
                retention.isEnabled()
                        ? "in a minute, maintenance starts to delete the rows of table \"%s\" whose \"%s\" is more than %s ago"
                                .formatted(
                                        after.name(),
                                        after.getColumnById(retention.columnId())
                                                .name(),
                                        retention.formatPeriod())
                        : "table \"%s\" keeps its expired rows until ALTER TABLE ... SET (%s = true)"
                                .formatted(after.name(), ENABLED_PARAMETER));
    }

    private static ColumnDefinition findColumn(TableDefinition table, String name) {
        return table.columns().stream()
                .filter(column -> column.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new WharfException(
                        SqlState.UNDEFINED_COLUMN,
                        "%s \"%s\" of table \"%s\" does not exist".formatted(COLUMN_PARAMETER, name, table.name())));
    }

    private static Interval parsePeriod(String text) {
        Interval period = (Interval) TextFormat.parseValue(text, SqlType.INTERVAL, ZoneOffset.UTC);
        if (AMBIGUOUS_PERIOD.matcher(text).matches()
                || Math.min(Math.min(period.months(), period.days()), period.microseconds()) < 0
                || Retentions.parseRetention(PERIOD_PARAMETER, text, MAX_PERIOD).compareTo(MIN_PERIOD) < 0) {
            throw new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE,
                            "%s must be at least 1 hour and have an unambiguous unit, but is \"%s\""
                                    .formatted(PERIOD_PARAMETER, text))
                    .withHint("Write it like '90 days' or '6 months'.");
        }
        return period;
    }
}
