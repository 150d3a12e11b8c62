package io.wharf.server.load;

import io.wharf.data.SqlType;
import io.wharf.server.UsageException;
import io.wharf.sql.command.ResultColumn;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The table that files are loaded into.
 *
 * @param name SQL text: one or two identifiers, optionally quoted
 * @param columns each with the type that stands for its family: timestamp, bigint, numeric, bytea, text[], or text for all others
 * @param skippedFieldNames the columns of files that are not loaded
 */
record TargetTable(String name, List<ResultColumn> columns, List<String> skippedFieldNames) {
    static final SqlType ARRAY_TYPE = SqlType.createArray(SqlType.TEXT);

    private static final Pattern QUALIFIED_NAME =
            Pattern.compile("#(\\.#)?".replace("#", "([\\p{L}_][\\p{L}\\d_$]*|(\"[^\"]+\")+)"));

    static TargetTable readTable(Connection connection, String name, List<String> skippedFieldNames)
            throws SQLException {
        if (!QUALIFIED_NAME.matcher(name).matches()) {
            throw new UsageException("--table must be a name such as shipments or sales.\"Orders\", but was " + name);
        }
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT * FROM " + name + " LIMIT 0")) {
            ResultSetMetaData metadata = rows.getMetaData();
            List<ResultColumn> columns = new ArrayList<>();
            for (int number = 1; number <= metadata.getColumnCount(); number++) {
                SqlType type = switch (metadata.getColumnType(number)) {
                    case Types.DATE, Types.TIMESTAMP -> SqlType.TIMESTAMP;
                    case Types.SMALLINT, Types.INTEGER, Types.BIGINT -> SqlType.BIGINT;
                    case Types.NUMERIC, Types.REAL, Types.DOUBLE -> SqlType.NUMERIC;
                    case Types.BINARY -> SqlType.BYTEA;
                    case Types.ARRAY -> ARRAY_TYPE;
                    default -> SqlType.TEXT;
                };
                columns.add(new ResultColumn(metadata.getColumnName(number), type));
            }
            return new TargetTable(name, columns, skippedFieldNames);
        }
    }

    /** Prefers an exact match, and otherwise ignores letter case and the difference between spaces and underscores. */
    Optional<ResultColumn> findColumn(String fieldName) {
        return columns.stream()
                .filter(column -> column.name().equals(fieldName))
                .findFirst()
                .or(() -> columns.stream()
                        .filter(column -> normalizeName(column.name()).equals(normalizeName(fieldName)))
                        .findFirst());
    }

    /** Returns the table's column for each index of {@code fieldNames} that is not skipped, in the order of the file. */
    Map<Integer, ResultColumn> matchColumns(List<String> fieldNames) {
        Map<Integer, ResultColumn> columnsByIndex = new TreeMap<>();
        for (int index = 0; index < fieldNames.size(); index++) {
            String fieldName = fieldNames.get(index);
            if (skippedFieldNames.stream()
                    .map(TargetTable::normalizeName)
                    .noneMatch(normalizeName(fieldName)::equals)) {
                columnsByIndex.put(
                        index,
                        findColumn(fieldName)
                                .orElseThrow(() -> new UsageException(
                                        "the file has a column \"%1$s\", but %2$s; to ignore it, add --skip-column \"%1$s\""
                                                .formatted(fieldName, describeColumns()))));
            }
        }
        if (columnsByIndex.isEmpty()) {
            throw new UsageException("--skip-column excludes all of the file's columns " + fieldNames);
        }
        return columnsByIndex;
    }

    String describeColumns() {
        return "table " + name + " has the columns "
                + columns.stream().map(ResultColumn::name).toList();
    }

    private static String normalizeName(String text) {
        return text.strip().toLowerCase(Locale.ROOT).replace(' ', '_');
    }
}
