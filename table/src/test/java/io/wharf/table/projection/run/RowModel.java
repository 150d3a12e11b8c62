package io.wharf.table.projection.run;

import io.wharf.data.Values;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.projection.ProjectionReader.Selection;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows of a projection as a list, and the answers of a scan of them. */
final class RowModel {
    private final ProjectionShape shape;
    final List<List<@Nullable Object>> rows = new ArrayList<>();

    RowModel(ProjectionShape shape) {
        this.shape = shape;
    }

    /** Returns a text that differs for different representations. */
    static String formatRow(List<@Nullable Object> row) {
        return Arrays.deepToString(row.toArray());
    }

    /** Returns a key that is equal for rows that are equal in SQL. */
    static Object normalizeRow(List<@Nullable Object> row) {
        return Values.normalizeValue(row);
    }

    static List<@Nullable Object> selectValues(List<@Nullable Object> row, List<Integer> columnIndexes) {
        List<@Nullable Object> values = new ArrayList<>();
        columnIndexes.forEach(index -> values.add(row.get(index)));
        return values;
    }

    @Nullable
    Long getTime(List<@Nullable Object> row) {
        return (Long) row.get(shape.getTimeColumnIndex());
    }

    List<List<@Nullable Object>> selectRows(Selection selection) {
        RowBatch prefixes = selection.prefixes();
        Set<Object> keys = IntStream.range(0, prefixes.rowCount())
                .mapToObj(row -> normalizeRow(prefixes.getRow(row)))
                .collect(Collectors.toSet());
        return rows.stream()
                .filter(row -> findInterval(selection, row) >= 0
                        && keys.contains(
                                normalizeRow(row.subList(0, prefixes.columns().size()))))
                .toList();
    }

    /** Returns the rows of each interval and group, by the normalized interval index and group values. */
    Map<Object, List<List<@Nullable Object>>> groupRows(Selection selection, List<Integer> groupColumns) {
        return selectRows(selection).stream().collect(Collectors.groupingBy(row -> {
            List<@Nullable Object> key = selectValues(row, groupColumns);
            key.addFirst((long) findInterval(selection, row));
            return normalizeRow(key);
        }));
    }

    static @Nullable Object computeMeasure(List<List<@Nullable Object>> groupRows, Measure measure) {
        List<Object> values = groupRows.stream()
                .map(row -> row.get(measure.columnIndex()))
                .filter(Objects::nonNull)
                .toList();
        return switch (measure.kind()) {
            case COUNT -> (long) values.size();
            case MIN -> values.stream().min(ValueOrder::compareExactly).orElse(null);
            case MAX -> values.stream().max(ValueOrder::compareExactly).orElse(null);
            case SUM ->
                values.stream()
                        .map(value -> value instanceof Long number ? BigDecimal.valueOf(number) : (BigDecimal) value)
                        .reduce(BigDecimal::add)
                        .orElse(null);
        };
    }

    private int findInterval(Selection selection, List<@Nullable Object> row) {
        long[] bounds = selection.timeBounds();
        Long time = getTime(row);
        if (time == null) {
            return selection.includesNullTimes() ? bounds.length - 1 : -1;
        }
        for (int index = 0; index + 1 < bounds.length; index++) {
            boolean includesEnd = index + 2 == bounds.length && bounds[index + 1] == Long.MAX_VALUE;
            if (time >= bounds[index] && (time < bounds[index + 1] || includesEnd)) {
                return index;
            }
        }
        return -1;
    }
}
