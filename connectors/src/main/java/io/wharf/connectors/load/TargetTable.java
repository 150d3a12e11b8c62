package io.wharf.connectors.load;

import com.google.common.base.CharMatcher;
import io.wharf.common.UsageException;
import io.wharf.connectors.ResultSets;
import io.wharf.sql.command.ResultColumn;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * The table that files are loaded into.
 *
 * @param name SQL text: one or two identifiers, optionally quoted
 * @param columns of their types, only numeric has its modifiers
 * @param requiredColumnNames the columns that are NOT NULL
 * @param skippedFieldNames the columns of files that are not loaded
 */
record TargetTable(
        String name, List<ResultColumn> columns, Set<String> requiredColumnNames, List<String> skippedFieldNames) {
    private static final int MAX_BATCH_VALUE_COUNT = 1 << 18;
    private static final Pattern QUALIFIED_NAME =
            Pattern.compile("#(\\.#)?".replace("#", "([\\p{L}_][\\p{L}\\d_$]*|(\"[^\"]+\")+)"));

    static TargetTable readTable(Connection connection, String name, List<String> skippedFieldNames)
            throws SQLException {
        if (!QUALIFIED_NAME.matcher(name).matches()) {
            throw new UsageException("--table must be a name such as shipments or sales.\"Orders\", but was " + name);
        }
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery("SELECT * FROM " + name + " LIMIT 0")) {
            List<ResultColumn> columns = ResultSets.readColumns(rows);
            Set<String> requiredColumnNames = new HashSet<>();
            for (int index = 0; index < columns.size(); index++) {
                if (rows.getMetaData().isNullable(index + 1) == ResultSetMetaData.columnNoNulls) {
                    requiredColumnNames.add(columns.get(index).name());
                }
            }
            return new TargetTable(name, columns, requiredColumnNames, skippedFieldNames);
        }
    }

    /** Returns the columns that may have a default: their own, that of an identity, that of a domain, or that of a partition's table. */
    Set<String> readDefaultColumnNames(Connection connection) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(
                "SELECT attname FROM pg_attribute WHERE (attrelid = ?::text::regclass OR attrelid IN"
                        + " (SELECT inhparent FROM pg_inherits WHERE inhrelid = ?::text::regclass)) AND (atthasdef OR attidentity <> ''"
                        + " OR atttypid IN (SELECT oid FROM pg_type WHERE typtype = 'd'))")) {
            statement.setString(1, name);
            statement.setString(2, name);
            ResultSet rows = statement.executeQuery();
            Set<String> names = new HashSet<>();
            while (rows.next()) {
                names.add(rows.getString(1));
            }
            return names;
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
            if (!isSkipped(fieldName)) {
                columnsByIndex.put(index, getColumn(fieldName));
            }
        }
        if (columnsByIndex.isEmpty()) {
            throw new UsageException("--skip-column excludes all of the file's columns " + fieldNames);
        }
        return columnsByIndex;
    }

    ResultColumn getColumn(String fieldName) {
        return findColumn(fieldName)
                .orElseThrow(() -> new UsageException(
                        "the file has a column \"%1$s\", but %2$s; to ignore it, add --skip-column \"%1$s\""
                                .formatted(fieldName, describeColumns())));
    }

    /** A file can omit most columns, so its bytes do not bound the size of a batch. */
    int limitBatchRowCount(int rowCount) {
        return Math.clamp(MAX_BATCH_VALUE_COUNT / Math.max(1, columns.size()), 1, rowCount);
    }

    boolean isSkipped(String fieldName) {
        return skippedFieldNames.stream().map(TargetTable::normalizeName).anyMatch(normalizeName(fieldName)::equals);
    }

    String describeColumns() {
        return "table " + name + " has the columns "
                + columns.stream().map(ResultColumn::name).toList();
    }

    private static String normalizeName(String text) {
        return CharMatcher.whitespace().replaceFrom(text.strip().toLowerCase(Locale.ROOT), '_');
    }
}
