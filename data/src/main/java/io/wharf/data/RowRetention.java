package io.wharf.data;

import io.wharf.data.format.TextFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Declares that the rows of a table are deleted once the time in one column is older than a period.
 *
 * @param revision rises with each statement that sets a parameter, also to its present value
 */
public record RowRetention(int columnId, Interval period, boolean isEnabled, int revision) {
    public static final String COLUMN_PARAMETER = "retention_column";
    public static final String PERIOD_PARAMETER = "retention_period";
    public static final String ENABLED_PARAMETER = "retention_enabled";
    public static final Set<String> PARAMETERS = Set.of(COLUMN_PARAMETER, PERIOD_PARAMETER, ENABLED_PARAMETER);
    public static final Set<TypeKind> COLUMN_KINDS = Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE);

    /** No local time is further behind UTC. */
    private static final Duration MAX_ZONE_LAG = Duration.ofHours(12);

    public RowRetention disableDeletes() {
        return new RowRetention(columnId, period, false, revision + 1);
    }

    public String formatPeriod() {
        return TextFormat.formatValue(period, SqlType.INTERVAL, ZoneOffset.UTC);
    }

    /** Returns the parameters of {@code table}, which has this retention, as in {@code pg_class.reloptions}. */
    public List<String> formatParameters(TableDefinition table) {
        List<String> parameters = List.of(
                COLUMN_PARAMETER + "=" + table.getColumnById(columnId).name(),
                PERIOD_PARAMETER + "=" + formatPeriod(),
                ENABLED_PARAMETER + "=false");
        return isEnabled ? parameters.subList(0, 2) : parameters;
    }

    /**
     * Returns the lowest value of a column of {@code kind} that is kept at {@code nowMicros}. A date or timestamp has no zone, so it
     * expires only when it has done so in every zone.
     */
    public long computeCutoff(TypeKind kind, long nowMicros) {
        OffsetDateTime cutoff = Instant.EPOCH
                .plus(nowMicros, ChronoUnit.MICROS)
                .atOffset(ZoneOffset.UTC)
                .minus(kind == TypeKind.TIMESTAMPTZ ? Duration.ZERO : MAX_ZONE_LAG)
                .minusMonths(period.months())
                .minusDays(period.days())
                .minus(period.microseconds(), ChronoUnit.MICROS);
        return kind == TypeKind.DATE
                ? cutoff.toLocalDate().toEpochDay()
                : TimeUnit.SECONDS.toMicros(cutoff.toEpochSecond());
    }
}
