package io.wharf.bench.harness;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a query, in a canonical order, because the queries' ORDER BY clauses leave ties. */
public record QueryAnswer(List<List<Object>> rows) {
    private static final double RELATIVE_TOLERANCE = 1e-9;

    public static QueryAnswer runQuery(Connection connection, String sql) throws SQLException {
        List<List<Object>> rows = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet resultSet = statement.executeQuery(sql)) {
            int columnCount = resultSet.getMetaData().getColumnCount();
            while (resultSet.next()) {
                List<Object> row = new ArrayList<>();
                for (int column = 1; column <= columnCount; column++) {
                    row.add(
                            switch (resultSet.getObject(column)) {
                                case Double value -> value;
                                case Number value -> new BigDecimal(value.toString()).stripTrailingZeros();
                                case null, default -> String.valueOf(resultSet.getString(column));
                            });
                }
                rows.add(row);
            }
        }
        return new QueryAnswer(rows);
    }

    /** Returns the first difference from {@code expected}, or null. Only a floating-point expected value may differ at all. */
    public @Nullable String findDifference(QueryAnswer expected) {
        if (rows.size() != expected.rows.size()) {
            return "expected " + expected.rows.size() + " rows, but got " + rows.size();
        }
        List<List<Object>> actualRows = sortRows();
        List<List<Object>> expectedRows = expected.sortRows();
        for (int index = 0; index < actualRows.size(); index++) {
            List<Object> actualRow = actualRows.get(index);
            List<Object> expectedRow = expectedRows.get(index);
            if (actualRow.size() != expectedRow.size()
                    || !IntStream.range(0, actualRow.size())
                            .allMatch(column -> matchValues(actualRow.get(column), expectedRow.get(column)))) {
                return "expected " + expectedRow + ", but got " + actualRow;
            }
        }
        return null;
    }

    private List<List<Object>> sortRows() {
        return rows.stream()
                .map(row -> Map.entry(row.toString(), row))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    private static boolean matchValues(Object actual, Object expected) {
        if (expected instanceof Double approximation && actual instanceof Number number) {
            return Math.abs(number.doubleValue() - approximation) <= RELATIVE_TOLERANCE * Math.abs(approximation);
        }
        return actual.equals(expected);
    }
}
