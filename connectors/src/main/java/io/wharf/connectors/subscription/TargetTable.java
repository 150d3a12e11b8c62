package io.wharf.connectors.subscription;

import com.google.common.base.CharMatcher;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change one subscribed table, in a session that has assumed its owner. A row has the texts of the published columns. */
final class TargetTable {
    /** Values of these types are compared as text, because they have no equality, or equal ones can differ. */
    private static final Set<TypeKind> INEXACT_KINDS =
            Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE, TypeKind.INTERVAL);

    private static final long INSERT_BATCH_BYTES = 1 << 20;

    /** {@code count} equal rows of the table that match the row {@code rowIndex} of a request. {@code wholeRow} has all columns that are not generated. */
    record Copies(int rowIndex, long count, List<@Nullable String> wholeRow) {}

    private final LocalSession session;
    private final TableDefinition table;
    private final List<Integer> identityIndexes;
    private final TableName name;
    private final List<String> columnNames;
    private final List<SqlType> types;

    /** The arrays that a statement reads as the relation {@code s}. */
    private final class Source {
        private final List<Object> arrays = new ArrayList<>();
        private final List<String> parameters = new ArrayList<>();

        /** Returns the expression for the elements of {@code values}. */
        String addArray(SqlType type, List<?> values) {
            arrays.add(values);
            parameters.add("$%d::%s[]".formatted(arrays.size(), session.formatType(type)));
            return "s.c" + arrays.size();
        }

        String addColumn(int index, List<List<@Nullable String>> rows) {
            SqlType type = types.get(index);
            List<@Nullable Object> values = new ArrayList<>(rows.size());
            rows.forEach(row ->
                    values.add(type.elementType() == null ? parseValue(row, index) : normalizeValue(row, index)));
            return type.elementType() == null
                    ? addArray(type, values)
                    : addArray(SqlType.TEXT, values) + "::" + session.formatType(type);
        }

        String addRowIndexes(int rowCount) {
            return addArray(
                    SqlType.BIGINT, LongStream.range(0, rowCount).boxed().toList());
        }

        /** Without {@code keyIndexes}, all columns are compared. */
        String matchKeys(List<Integer> keyIndexes, List<List<@Nullable String>> rows) {
            return (keyIndexes.isEmpty()
                            ? IntStream.range(0, types.size())
                                    .mapToObj(index -> "%1$s%3$s %4$s %2$s%3$s"
                                            .formatted(
                                                    formatColumn(index),
                                                    addColumn(index, rows),
                                                    INEXACT_KINDS.contains(types.get(index)
                                                                            .kind())
                                                                    || types.get(index)
                                                                                    .elementType()
                                                                            != null
                                                            ? "::text"
                                                            : "",
                                                    rows.stream().allMatch(row -> row.get(index) != null)
                                                            ? "="
                                                            : "IS NOT DISTINCT FROM"))
                            : keyIndexes.stream().map(index -> formatColumn(index) + " = " + addColumn(index, rows)))
                    .collect(Collectors.joining(" AND "));
        }

        String formatSql() {
            return "unnest(%s) s (%s)"
                    .formatted(
                            String.join(", ", parameters),
                            IntStream.rangeClosed(1, arrays.size())
                                    .mapToObj(number -> "c" + number)
                                    .collect(Collectors.joining(", ")));
        }
    }

    TargetTable(LocalSession session, TableDefinition table, List<String> columnNames) {
        this.session = session;
        this.table = table;
        this.name = TableName.of(table);
        this.columnNames = columnNames;
        this.types = session.describeColumns(name, columnNames);
        TableDefinition storage = session.peekCatalog().getStorageTable(table);
        this.identityIndexes = storage.identities().stream()
                .filter(identity -> identity.kind() == Identity.Kind.ALWAYS)
                .map(identity -> columnNames.indexOf(
                        storage.getColumnById(identity.columnId()).name()))
                .filter(index -> index >= 0)
                .toList();
    }

    boolean hasLocalColumns() {
        return !columnNames.containsAll(listWritableNames());
    }

    /** Returns this table for rows that have all columns that are not generated. */
    TargetTable withAllColumns() {
        return new TargetTable(session, table, listWritableNames());
    }

    /** Returns {@code wholeRow} with the published values of {@code row}. */
    List<@Nullable String> mergeRow(List<@Nullable String> wholeRow, List<@Nullable String> row) {
        List<String> writableNames = listWritableNames();
        List<@Nullable String> merged = new ArrayList<>(wholeRow);
        for (int index = 0; index < merged.size(); index++) {
            int publishedIndex = columnNames.indexOf(writableNames.get(index));
            if (publishedIndex >= 0 && !ChangeDecoder.UNCHANGED.equals(row.get(publishedIndex))) {
                merged.set(index, row.get(publishedIndex));
            }
        }
        return merged;
    }

    /** Returns whether the rows differ in a GENERATED ALWAYS identity column, which no UPDATE can assign. */
    boolean changesIdentity(List<@Nullable String> oldRow, List<@Nullable String> newRow) {
        return identityIndexes.stream().anyMatch(index -> !Objects.equals(oldRow.get(index), newRow.get(index)));
    }

    List<@Nullable String> normalizeRow(List<@Nullable String> row) {
        return IntStream.range(0, types.size())
                .<@Nullable String>mapToObj(index -> normalizeValue(row, index))
                .toList();
    }

    void insertRows(Iterator<List<@Nullable String>> rows) {
        if (rows.hasNext()) {
            session.copyRows(name, columnNames, _ -> new RowStream() {
                @Override
                public @Nullable RowBatch readBatch() {
                    return rows.hasNext() ? parseBatch(rows) : null;
                }

                @Override
                public void close() {}
            });
        }
    }

    private RowBatch parseBatch(Iterator<List<@Nullable String>> source) {
        List<List<@Nullable String>> rows = new ArrayList<>();
        for (long sizeBytes = 0; sizeBytes < INSERT_BATCH_BYTES && source.hasNext(); ) {
            rows.add(source.next());
            for (String text : rows.getLast()) {
                sizeBytes += Long.BYTES + (text == null ? 0 : text.length());
            }
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            VectorBuilder column = new VectorBuilder(types.get(index), rows.size());
            for (List<@Nullable String> row : rows) {
                if (ChangeDecoder.UNCHANGED.equals(row.get(index))) {
                    throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the publisher has not sent the value of column \"%s\" of a row of %s"
                                    .formatted(columnNames.get(index), name.formatSql()));
                }
                column.appendValue(parseValue(row, index));
            }
            columns.add(column.build());
        }
        return new RowBatch(columns, rows.size());
    }

    /** Returns how many rows of the table match each of {@code rows}. */
    long[] countRows(List<Integer> keyIndexes, List<List<@Nullable String>> rows) {
        return countMatches("SELECT %s, count(*) FROM %s t, %s WHERE %s GROUP BY 1", keyIndexes, rows);
    }

    /** Deletes all copies of each of {@code rows}, and returns their numbers. */
    long[] deleteCopies(List<List<@Nullable String>> rows) {
        return countMatches(
                "WITH deleted (row_index) AS (DELETE FROM %2$s t USING %3$s WHERE %4$s RETURNING %1$s) SELECT row_index, count(*) FROM deleted GROUP BY 1",
                List.of(), rows);
    }

    /** The arguments of {@code template} are the index of a row, the table, the source and the condition. */
    private long[] countMatches(String template, List<Integer> keyIndexes, List<List<@Nullable String>> rows) {
        long[] counts = new long[rows.size()];
        if (!rows.isEmpty()) {
            Source source = new Source();
            String rowIndex = source.addRowIndexes(rows.size());
            String condition = source.matchKeys(keyIndexes, rows);
            session.executeSql(
                            template.formatted(rowIndex, name.formatSql(), source.formatSql(), condition),
                            source.arrays.toArray())
                    .forEach(
                            row -> counts[(int) SubscriptionStore.getLong(row, 0)] = SubscriptionStore.getLong(row, 1));
        }
        return counts;
    }

    /** Returns the rows of the table that equal each of {@code rows} in the published columns, as up to {@code maxCounts} groups of equal ones. */
    List<Copies> listCopies(List<List<@Nullable String>> rows, List<Long> maxCounts) {
        Source source = new Source();
        String rowIndex = source.addRowIndexes(rows.size());
        String maxCount = source.addArray(SqlType.BIGINT, maxCounts);
        String condition = source.matchKeys(List.of(), rows);
        List<String> writableNames = listWritableNames();
        String values = writableNames.stream()
                .map(column -> "t." + TableName.quoteName(column) + "::text")
                .collect(Collectors.joining(", "));
        return session
                .executeSql(
                        """
                        SELECT * FROM (SELECT %1$s, count(*), row_number() OVER (PARTITION BY %1$s) <= %2$s, %3$s
                            FROM %4$s t, %5$s WHERE %6$s GROUP BY %1$s, %2$s, %3$s) copies (row_index, copy_count, is_needed, %7$s)
                        WHERE is_needed""".formatted(
                                        rowIndex,
                                        maxCount,
                                        values,
                                        name.formatSql(),
                                        source.formatSql(),
                                        condition,
                                        IntStream.range(0, writableNames.size())
                                                .mapToObj(index -> "v" + index)
                                                .collect(Collectors.joining(", "))),
                        source.arrays.toArray())
                .stream()
                .map(row -> new Copies(
                        (int) SubscriptionStore.getLong(row, 0),
                        SubscriptionStore.getLong(row, 1),
                        row.stream()
                                .skip(3)
                                .<@Nullable String>map(value -> (String) value)
                                .toList()))
                .toList();
    }

    void deleteRows(List<Integer> keyIndexes, List<List<@Nullable String>> rows) {
        if (!rows.isEmpty()) {
            Source source = new Source();
            String condition = source.matchKeys(keyIndexes, rows);
            session.executeSql(
                    "DELETE FROM %s t USING %s WHERE %s".formatted(name.formatSql(), source.formatSql(), condition),
                    source.arrays.toArray());
        }
    }

    /** Replaces the rows with the keys of {@code oldRows} by {@code newRows}. Without {@code oldRows}, the keys do not change. */
    void updateRows(
            List<Integer> keyIndexes,
            @Nullable List<List<@Nullable String>> oldRows,
            List<List<@Nullable String>> newRows) {
        if (newRows.isEmpty()) {
            return;
        }
        Source source = new Source();
        String condition = source.matchKeys(keyIndexes, Objects.requireNonNullElse(oldRows, newRows));
        List<String> assignments = new ArrayList<>();
        List<String> identityTests = new ArrayList<>();
        for (int index : IntStream.range(0, types.size())
                .filter(index -> oldRows != null || !keyIndexes.contains(index))
                .toArray()) {
            List<Boolean> unchangedFlags = newRows.stream()
                    .map(row -> ChangeDecoder.UNCHANGED.equals(row.get(index)))
                    .toList();
            if (identityIndexes.contains(index)) {
                identityTests.add(formatColumn(index) + " = " + source.addColumn(index, newRows));
            } else if (unchangedFlags.contains(false)) {
                String value = source.addColumn(index, newRows);
                assignments.add(TableName.quoteName(columnNames.get(index)) + " = "
                        + (unchangedFlags.contains(true)
                                ? "CASE WHEN %s THEN %s ELSE %s END"
                                        .formatted(
                                                source.addArray(SqlType.BOOLEAN, unchangedFlags),
                                                formatColumn(index),
                                                value)
                                : value));
            }
        }
        if (!identityTests.isEmpty()
                && !session.executeSql(
                                "SELECT 1 FROM %s t, %s WHERE %s AND NOT (%s)"
                                        .formatted(
                                                name.formatSql(),
                                                source.formatSql(),
                                                condition,
                                                String.join(" AND ", identityTests)),
                                source.arrays.toArray())
                        .isEmpty()) {
            throw new WharfException(
                            SqlState.GENERATED_ALWAYS,
                            "the publisher has changed a GENERATED ALWAYS column of " + name.formatSql())
                    .withHint("Make it GENERATED BY DEFAULT in Wharf.");
        }
        if (!assignments.isEmpty()) {
            session.executeSql(
                    "UPDATE %s t SET %s FROM %s WHERE %s"
                            .formatted(name.formatSql(), String.join(", ", assignments), source.formatSql(), condition),
                    source.arrays.toArray());
        }
    }

    private List<String> listWritableNames() {
        return table.columns().stream()
                .filter(column -> column.generation() == null)
                .map(ColumnDefinition::name)
                .toList();
    }

    private String formatColumn(int index) {
        return "t." + TableName.quoteName(columnNames.get(index));
    }

    private @Nullable Object parseValue(List<@Nullable String> row, int index) {
        String text = row.get(index);
        if (text != null && types.get(index).elementType() != null) {
            checkElementCount(row);
        }
        try {
            return text == null || text.equals(ChangeDecoder.UNCHANGED)
                    ? null
                    : TextFormat.parseValue(text, types.get(index), ZoneOffset.UTC);
        } catch (WharfException error) {
            throw error.withContext("table %s, column %s".formatted(name.formatSql(), columnNames.get(index)));
        }
    }

    private void checkElementCount(List<@Nullable String> row) {
        long commaCount = 0;
        for (int index = 0; index < types.size(); index++) {
            String text = row.get(index);
            commaCount += text == null || types.get(index).elementType() == null
                    ? 0
                    : CharMatcher.is(',').countIn(text);
        }
        MessageInput.checkElementCount(name, commaCount);
    }

    private @Nullable String normalizeValue(List<@Nullable String> row, int index) {
        Object value = parseValue(row, index);
        return value == null ? null : TextFormat.formatValue(value, types.get(index), ZoneOffset.UTC);
    }
}
