package io.wharf.cluster.differential;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.postgresql.PGConnection;

/** The ways to send a statement through pgjdbc. Each returns the outcome as lines of text. */
final class Probes {
    private Probes() {}

    static List<String> runStatement(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return readResults(statement, statement.execute(sql), sql);
        }
    }

    /**
     * Binds each value by its spelling: {@code 1} as integer, {@code 1L} as bigint, {@code 1.5} as numeric, {@code 1.5D}
     * as double precision, {@code 'a'} as varchar, and {@code NULL} and any other text without a type.
     */
    static List<String> runWithParameters(Connection connection, String sql, List<String> values) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            for (int index = 0; index < values.size(); index++) {
                bindParameter(statement, index + 1, values.get(index));
            }
            return readResults(statement, statement.execute(), sql);
        }
    }

    private static void bindParameter(PreparedStatement statement, int number, String value) throws SQLException {
        if (value.matches("-?\\d+")) {
            statement.setInt(number, Integer.parseInt(value));
        } else if (value.matches("-?\\d+L")) {
            statement.setLong(number, Long.parseLong(value.replace("L", "")));
        } else if (value.matches("-?\\d+\\.\\d+")) {
            statement.setBigDecimal(number, new BigDecimal(value));
        } else if (value.matches("-?\\d+\\.\\d+D")) {
            statement.setDouble(number, Double.parseDouble(value));
        } else if (value.matches("'.*'")) {
            statement.setString(number, value.substring(1, value.length() - 1));
        } else {
            statement.setObject(number, value.equals("NULL") ? null : value, Types.OTHER);
        }
    }

    static List<String> describeStatement(Connection connection, String sql) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            ParameterMetaData parameters = statement.getParameterMetaData();
            List<String> typeNames = new ArrayList<>();
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
                typeNames.add(parameters.getParameterTypeName(number));
            }
            return typeNames;
        }
    }

    static List<String> copyIn(Connection connection, String sql, String data) throws SQLException, IOException {
        return List.of(connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(data))
                + " rows copied");
    }

    static List<String> copyOut(Connection connection, String sql) throws SQLException, IOException {
        StringWriter output = new StringWriter();
        long rowCount = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
        Stream<String> lines = output.toString().lines();
        return Stream.concat(sql.contains("ORDER BY") ? lines : lines.sorted(), Stream.of(rowCount + " rows copied"))
                .toList();
    }

    private static List<String> readResults(Statement statement, boolean startsWithRows, String sql)
            throws SQLException {
        List<String> lines = new ArrayList<>();
        for (boolean hasRows = startsWithRows;
                hasRows || statement.getUpdateCount() >= 0;
                hasRows = statement.getMoreResults()) {
            lines.addAll(
                    hasRows
                            ? readRows(statement.getResultSet(), new QueryText(sql).isOrdered())
                            : List.of(statement.getUpdateCount() + " rows changed"));
        }
        return lines;
    }

    /** Returns a line with the names and types of the columns, then one for each row. */
    static List<String> readRows(ResultSet rows, boolean isOrdered) throws SQLException {
        ResultSetMetaData columns = rows.getMetaData();
        StringJoiner header = new StringJoiner(" | ");
        for (int number = 1; number <= columns.getColumnCount(); number++) {
            // The driver renames the type of a table's column that has a sequence.
            header.add(columns.getColumnLabel(number) + " "
                    + columns.getColumnTypeName(number)
                            .replace("bigserial", "int8")
                            .replace("smallserial", "int2")
                            .replace("serial", "int4"));
        }
        List<String> lines = new ArrayList<>(List.of(header.toString()));
        while (rows.next()) {
            StringJoiner row = new StringJoiner(" | ");
            for (int number = 1; number <= columns.getColumnCount(); number++) {
                // In the binary format, the driver has no text form of bytea.
                String value = columns.getColumnType(number) == Types.BINARY && rows.getBytes(number) != null
                        ? HexFormat.of().formatHex(rows.getBytes(number))
                        : rows.getString(number);
                row.add(value == null ? "NULL" : "'" + value + "'");
            }
            lines.add(row.toString());
        }
        if (!isOrdered) {
            lines.subList(1, lines.size()).sort(null);
        }
        return lines;
    }
}
