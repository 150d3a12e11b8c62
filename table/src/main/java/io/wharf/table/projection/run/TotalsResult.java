package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionShape.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Converts exact totals to the rows of {@link ProjectionReader#readTotals}. */
final class TotalsResult {
    private TotalsResult() {}

    static RowBatch buildRows(RunLayout layout, Totals exactTotals, List<Measure> measures) {
        boolean hasEqualGroups = layout.selectTypes(exactTotals.getGroupColumns()).stream()
                .anyMatch(ValueOrder::hasEqualRepresentations);
        Totals totals = hasEqualGroups ? mergeEqualGroups(exactTotals) : exactTotals;
        int[] groups = listNonEmptyGroups(totals);
        int[] tags = totals.listTags();
        List<ColumnVector> columns = new ArrayList<>();
        long[] selectedTags = new long[groups.length];
        Arrays.setAll(selectedTags, index -> tags[groups[index]]);
        columns.add(new LongVector(SqlType.INTEGER, groups.length, null, selectedTags));
        columns.addAll(totals.buildGroups().gather(groups, groups.length).columns());
        long[] rowCounts = new long[groups.length];
        Arrays.setAll(rowCounts, index -> totals.getRowCount(groups[index]));
        columns.add(Entries.createVector(rowCounts, groups.length));
        for (Measure measure : measures) {
            SqlType columnType = layout.getTypes().get(measure.columnIndex());
            VectorBuilder values = new VectorBuilder(measure.kind().getResultType(columnType), groups.length);
            IntFunction<@Nullable Object> function = createFunction(totals, measure, columnType);
            for (int group : groups) {
                values.appendValue(function.apply(group));
            }
            columns.add(values.build());
        }
        return new RowBatch(columns, groups.length);
    }

    private static IntFunction<@Nullable Object> createFunction(Totals totals, Measure measure, SqlType columnType) {
        int column = measure.columnIndex();
        Accumulator.NullCount nulls = (Accumulator.NullCount) totals.getAccumulator(Aggregate.Kind.NULL_COUNT, column);
        return switch (measure.kind()) {
            case COUNT -> group -> totals.getRowCount(group) - nulls.getNullCount(group);
            case MIN -> ((Extreme) totals.getAccumulator(Aggregate.Kind.MIN, column))::getValue;
            case MAX -> ((Extreme) totals.getAccumulator(Aggregate.Kind.MAX, column))::getValue;
            case SUM -> {
                if (totals.getAccumulator(Aggregate.Kind.SUM, column) instanceof FloatSum floats) {
                    yield group -> totals.getRowCount(group) == nulls.getNullCount(group) ? null : floats.getSum(group);
                }
                Accumulator.Sum sums = (Accumulator.Sum) totals.getAccumulator(Aggregate.Kind.SUM, column);
                Extreme scales = columnType.getVectorKind() == VectorKind.LONG
                        ? null
                        : (Extreme) totals.getAccumulator(Aggregate.Kind.MAX_SCALE, column);
                yield group -> {
                    if (totals.getRowCount(group) == nulls.getNullCount(group)) {
                        return null;
                    }
                    return scales != null && scales.getValue(group) instanceof Long scale
                            ? sums.getSum(group).setScale(scale.intValue())
                            : sums.getSum(group);
                };
            }
        };
    }

    private static int[] listNonEmptyGroups(Totals totals) {
        int[] groups = new int[totals.getGroupCount()];
        int groupCount = 0;
        for (int group = 0; group < groups.length; group++) {
            if (totals.getRowCount(group) < 0) {
                throw Entries.createNegativeCountError(totals.getRowCount(group));
            } else if (totals.getRowCount(group) > 0) {
                groups[groupCount++] = group;
            }
        }
        return Arrays.copyOf(groups, groupCount);
    }

    /** Merges the groups that are equal in SQL. Each takes the representation of one that has rows. */
    private static Totals mergeEqualGroups(Totals totals) {
        int[] groups = listNonEmptyGroups(totals);
        int[] tags = totals.listTags();
        RowBatch values = totals.buildGroups();
        Map<Object, Integer> firstGroups = new HashMap<>();
        int[] representatives = new int[groups.length];
        int[] numbers = new int[groups.length];
        for (int index = 0; index < groups.length; index++) {
            int group = groups[index];
            representatives[index] = firstGroups.computeIfAbsent(
                    List.of(tags[group], Values.normalizeValue(values.getRow(group))), _ -> group);
            numbers[index] = tags[group];
        }
        Totals merged = totals.createEmptyCopy();
        merged.findGroups(values::getColumn, _ -> representatives, numbers, groups.length);
        merged.addStates(
                totals.buildBatch()::getColumn,
                merged.createMapping(totals.getGroupColumns(), totals.getAggregates()),
                groups,
                numbers);
        return merged;
    }
}
