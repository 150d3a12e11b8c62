package io.wharf.connectors.load;

import io.wharf.connectors.TextVectors;
import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.duckdb.DuckDbTypes;
import java.time.LocalDate;
import java.util.List;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The Parquet columns whose values reach a table's column unchanged, and so need not pass through text. */
final class ExactCasts {
    private static final List<String> INTEGER_TYPES = List.of("TINYINT", "SMALLINT", "INTEGER", "BIGINT");
    private static final Pattern DECIMAL_TYPE = Pattern.compile("DECIMAL\\((\\d+),(\\d+)\\)");
    private static final long MIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long MAX_DAY = LocalDate.of(10_000, 1, 1).toEpochDay();

    private ExactCasts() {}

    /** Returns the DuckDB expression that converts {@code sql} of {@code sourceType} to {@code target}, or null if that needs text. */
    static @Nullable String findCastSql(String sql, String sourceType, SqlType target) {
        if (target.equals(SqlType.TIMESTAMPTZ) && sourceType.equals("TIMESTAMP WITH TIME ZONE")) {
            // The cast alone would use the slow ICU calendar for each value.
            return "CASE WHEN isfinite(%1$s) THEN make_timestamp(epoch_us(%1$s)) ELSE %1$s::TIMESTAMP END"
                    .formatted(sql);
        }
        String targetType = DuckDbTypes.formatType(target);
        boolean isExact = switch (target.kind()) {
            case SMALLINT, INTEGER, BIGINT ->
                INTEGER_TYPES.subList(0, INTEGER_TYPES.indexOf(targetType) + 1).contains(sourceType);
            case BOOLEAN, REAL, DOUBLE, DATE, TIMESTAMP, UUID, BYTEA ->
                target.equals(SqlType.of(target.kind())) && sourceType.equals(targetType);
            case NUMERIC -> {
                Matcher decimal = DECIMAL_TYPE.matcher(sourceType);
                yield decimal.matches()
                        && Integer.parseInt(decimal.group(1)) <= target.precision()
                        && Integer.parseInt(decimal.group(2)) == target.scale();
            }
            default -> false;
        };
        return isExact ? sql + "::" + targetType : null;
    }

    /** Returns {@code vector} as text if it has a year outside 1 to 9999, so that the parser checks its range, which is narrower than DuckDB's. */
    static ColumnVector convertDistantDates(ColumnVector vector) {
        SqlType type = vector.getType();
        if (TypeFamily.classifyKind(type.kind()) != TypeFamily.DATE_TIME) {
            return vector;
        }
        long unitsPerDay = type.kind() == TypeKind.DATE ? 1 : DateTimes.MICROS_PER_DAY;
        long[] values = ((LongVector) vector).getValues();
        boolean isInRange = true;
        for (int index = 0; index < vector.size(); index++) {
            isInRange &= values[index] >= MIN_DAY * unitsPerDay && values[index] <= MAX_DAY * unitsPerDay;
        }
        return isInRange ? vector : TextVectors.formatVector(vector);
    }
}
