package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.shipments.Dataset;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a response, with each value coded as a long: text as its hash code, a timestamp as microseconds on the
 * data's clock, a number as its digits without the decimal point, and NULL as zero.
 */
public record Answer(List<long[]> rows) {
    private static final LocalDateTime TIME_ORIGIN = Dataset.getTime(0);

    public static Answer runQuery(Connection connection, String sql, List<?> parameters) throws SQLException {
        try (PreparedStatement statement = Client.prepareStatement(connection, sql, parameters);
                ResultSet resultSet = statement.executeQuery()) {
            int[] types = new int[resultSet.getMetaData().getColumnCount()];
            for (int index = 0; index < types.length; index++) {
                types[index] = resultSet.getMetaData().getColumnType(index + 1);
            }
            List<long[]> rows = new ArrayList<>();
            while (resultSet.next()) {
                long[] row = new long[types.length];
                for (int index = 0; index < row.length; index++) {
                    row[index] = encodeValue(
                            types[index] == Types.TIMESTAMP
                                    ? resultSet.getObject(index + 1, LocalDateTime.class)
                                    : resultSet.getObject(index + 1));
                }
                rows.add(row);
            }
            return new Answer(rows);
        }
    }

    private static long encodeValue(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case BigDecimal decimal -> decimal.unscaledValue().longValue();
            case Number number -> number.longValue();
            case LocalDateTime time -> ChronoUnit.MICROS.between(TIME_ORIGIN, time);
            default -> value.hashCode();
        };
    }

    @Override
    public String toString() {
        return rows.size() + " coded rows "
                + rows.stream().limit(5).map(Arrays::toString).toList();
    }
}
