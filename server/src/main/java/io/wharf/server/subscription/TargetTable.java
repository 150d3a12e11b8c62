package io.wharf.server.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that change one subscribed table. A row has the texts of the published columns. */
final class TargetTable {
    /** Values of these types are compared as text, because they have no equality, or equal ones can differ. */
    private static final Set<TypeKind> INEXACT_KINDS =
            Set.of(TypeKind.JSON, TypeKind.JSONB, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE, TypeKind.INTERVAL);

    private final LocalSession session;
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

        String matchKeys(List<Integer> keyIndexes, List<List<@Nullable String>> rows) {
            return keyIndexes.stream()
                    .map(index -> formatColumn(index) + " = " + addColumn(index, rows))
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

    TargetTable(LocalSession session, ChangeDecoder.Relation relation) {
        this.session = session;
        this.name = relation.name();
        this.columnNames = relation.columnNames();
        session.assumeOwner(name);
        this.types = session.describeColumns(name, columnNames);
    }

    void insertRows(List<List<@Nullable String>> rows) {
        if (rows.isEmpty()) {
            return;
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int index = 0; index < types.size(); index++) {
            VectorBuilder column = new VectorBuilder(types.get(index), rows.size());
            for (List<@Nullable String> row : rows) {
                if (ChangeDecoder.UNCHANGED.equals(row.get(index))) {
                    throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "the publisher sent a row of %s that enters its row filter without the large value of column \"%s\"; use REPLICA IDENTITY FULL"
                                    .formatted(name.formatSql(), columnNames.get(index)));
                }
                column.appendValue(parseValue(row, index));
            }
            columns.add(column.build());
        }
        session.copyRows(name, columnNames, _ -> RowStream.of(List.of(new RowBatch(columns, rows.size()))));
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
        List<String> identityNames = session.listColumnNames(name, "attidentity = 'a'");
        List<String> identityTests = new ArrayList<>();
        for (int index : IntStream.range(0, types.size())
                .filter(index -> oldRows != null || !keyIndexes.contains(index))
                .toArray()) {
            List<Boolean> unchangedFlags = newRows.stream()
                    .map(row -> ChangeDecoder.UNCHANGED.equals(row.get(index)))
                    .toList();
            if (identityNames.contains(columnNames.get(index)) && !keyIndexes.contains(index)) {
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
                    "the publisher has changed a GENERATED ALWAYS column of " + name.formatSql());
        }
        if (!assignments.isEmpty()) {
            session.executeSql(
                    "UPDATE %s t SET %s FROM %s WHERE %s"
                            .formatted(name.formatSql(), String.join(", ", assignments), source.formatSql(), condition),
                    source.arrays.toArray());
        }
    }

    /** Deletes the given number of copies of each row. Equal rows have no address, so it deletes all copies and inserts the surplus again. */
    void deleteCopies(Map<List<@Nullable String>, Integer> publishedCounts) {
        if (publishedCounts.isEmpty()) {
            return;
        }
        Map<List<@Nullable String>, Integer> counts = new LinkedHashMap<>();
        publishedCounts.forEach((row, count) -> counts.merge(
                IntStream.range(0, types.size())
                        .<@Nullable String>mapToObj(index -> normalizeValue(row, index))
                        .toList(),
                count,
                Integer::sum));
        List<List<@Nullable String>> rows = List.copyOf(counts.keySet());
        Source source = new Source();
        String rowIndex = source.addArray(
                SqlType.BIGINT, LongStream.range(0, rows.size()).boxed().toList());
        String condition = IntStream.range(0, types.size())
                .mapToObj(index -> "%1$s%3$s IS NOT DISTINCT FROM %2$s%3$s"
                        .formatted(
                                formatColumn(index),
                                source.addColumn(index, rows),
                                INEXACT_KINDS.contains(types.get(index).kind())
                                                || types.get(index).elementType() != null
                                        ? "::text"
                                        : ""))
                .collect(Collectors.joining(" AND "));
        List<String> writableNames = session.listColumnNames(name, "attgenerated = ''");
        List<List<@Nullable Object>> surplusRows = new ArrayList<>();
        for (List<@Nullable Object> deleted : session.executeSql(
                "DELETE FROM %s t USING %s WHERE %s RETURNING %s, %s"
                        .formatted(
                                name.formatSql(),
                                source.formatSql(),
                                condition,
                                rowIndex,
                                writableNames.stream()
                                        .map(column -> "t." + TableName.quoteName(column))
                                        .collect(Collectors.joining(", "))),
                source.arrays.toArray())) {
            if (counts.merge(rows.get(((Long) Objects.requireNonNull(deleted.getFirst())).intValue()), -1, Integer::sum)
                    < 0) {
                surplusRows.add(deleted.subList(1, deleted.size()));
            }
        }
        if (!surplusRows.isEmpty()) {
            session.copyRows(
                    name,
                    writableNames,
                    columns -> RowStream.of(List.of(
                            RowBatch.of(columns.stream().map(ResultColumn::type).toList(), surplusRows))));
        }
    }

    private String formatColumn(int index) {
        return "t." + TableName.quoteName(columnNames.get(index));
    }

    private @Nullable Object parseValue(List<@Nullable String> row, int index) {
        String text = row.get(index);
        try {
            return text == null || text.equals(ChangeDecoder.UNCHANGED)
                    ? null
                    : TextFormat.parseValue(text, types.get(index), ZoneOffset.UTC);
        } catch (WharfException error) {
            throw error.withContext("table %s, column %s".formatted(name.formatSql(), columnNames.get(index)));
        }
    }

    private @Nullable String normalizeValue(List<@Nullable String> row, int index) {
        Object value = parseValue(row, index);
        return value == null ? null : TextFormat.formatValue(value, types.get(index), ZoneOffset.UTC);
    }
}
