package io.wharf.bench.model;

import com.google.common.primitives.ImmutableIntArray;
import io.wharf.bench.harness.Client;
import io.wharf.bench.shipments.Dataset;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.Oid;
import org.postgresql.jdbc.PgResultSet;

/**
 * The rows of a response, with each value coded as a long: text as its hash code, a timestamp as microseconds since
 * {@link Dataset#TIME_ORIGIN}, a uuid as its low bits, a number as its digits without the decimal point, and NULL as
 * {@link Dataset#NULL_CODE}.
 *
 * @param scales for each column, the number of digits after the decimal point in its values other than NULL, or
 *     {@link #NO_SCALE} if it has none, or {@link #MIXED_SCALES} if they differ. A value that is no number has the scale 0
 */
public record Answer(List<long[]> rows, ImmutableIntArray scales) {
    private static final int NO_SCALE = Integer.MIN_VALUE;
    private static final int MIXED_SCALES = Integer.MAX_VALUE;

    public static Answer runQuery(Connection connection, String sql, List<?> parameters) throws SQLException {
        try (PreparedStatement statement = Client.prepareStatement(connection, sql, parameters);
                ResultSet resultSet = statement.executeQuery()) {
            int[] types = new int[resultSet.getMetaData().getColumnCount()];
            for (int index = 0; index < types.length; index++) {
                // pgjdbc reports timestamptz as Types.TIMESTAMP, and getColumnTypeName queries the server's catalog.
                types[index] = resultSet instanceof PgResultSet rows && rows.getColumnOID(index + 1) == Oid.TIMESTAMPTZ
                        ? Types.TIMESTAMP_WITH_TIMEZONE
                        : resultSet.getMetaData().getColumnType(index + 1);
            }
            List<long[]> rows = new ArrayList<>();
            int[] scales = new int[types.length];
            Arrays.fill(scales, NO_SCALE);
            while (resultSet.next()) {
                long[] row = new long[types.length];
                for (int index = 0; index < row.length; index++) {
                    Object value = switch (types[index]) {
                        case Types.TIMESTAMP -> resultSet.getObject(index + 1, LocalDateTime.class);
                        case Types.TIMESTAMP_WITH_TIMEZONE -> resultSet.getObject(index + 1, OffsetDateTime.class);
                        default -> resultSet.getObject(index + 1);
                    };
                    row[index] = encodeValue(value);
                    if (value != null) {
                        int scale = value instanceof BigDecimal decimal ? decimal.scale() : 0;
                        scales[index] = scales[index] == NO_SCALE || scales[index] == scale ? scale : MIXED_SCALES;
                    }
                }
                rows.add(row);
            }
            return new Answer(rows, ImmutableIntArray.copyOf(scales));
        }
    }

    /** Returns whether each value of the column is NULL or has {@code expectedScale} digits after the decimal point. */
    boolean hasScale(int columnIndex, int expectedScale) {
        return scales.get(columnIndex) == expectedScale || scales.get(columnIndex) == NO_SCALE;
    }

    /** Returns how the columns differ from {@code expectedScales} in their number or their scales, or null. */
    public @Nullable String findScaleProblem(int[] expectedScales) {
        if (scales.length() != expectedScales.length) {
            return "it has " + scales.length() + " columns instead of " + expectedScales.length;
        }
        for (int index = 0; index < expectedScales.length; index++) {
            if (!hasScale(index, expectedScales[index])) {
                return "column " + (index + 1) + " does not have the scale " + expectedScales[index];
            }
        }
        return null;
    }

    public Answer removeLastColumn() {
        return new Answer(
                rows.stream().map(row -> Arrays.copyOf(row, row.length - 1)).toList(),
                scales.subArray(0, scales.length() - 1));
    }

    private static long encodeValue(@Nullable Object value) {
        return switch (value) {
            case null -> Dataset.NULL_CODE;
            case BigDecimal decimal -> decimal.unscaledValue().longValue();
            // No query returns floating-point numbers, and longValue() would drop a fraction.
            case Double _, Float _ -> value.toString().hashCode();
            case Number number -> number.longValue();
            case LocalDateTime time -> Dataset.toMicros(time);
            case OffsetDateTime time ->
                Dataset.toMicros(time.withOffsetSameInstant(ZoneOffset.UTC).toLocalDateTime());
            case UUID key -> Dataset.toShipmentId(key);
            default -> value.toString().hashCode();
        };
    }

    @Override
    public String toString() {
        return rows.size() + " coded rows "
                + rows.stream().map(Arrays::toString).toList() + " with scales " + scales;
    }
}
