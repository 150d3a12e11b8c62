package io.wharf.executor.local.summary;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.EncodedBatch;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups and measures of a GROUP BY. */
final class AggregateSummary implements Summary {
    /** The id of each group in {@link #listGroups}. No plan has a negative symbol id. */
    private static final Symbol GROUP_ID = new Symbol(-1, SqlType.BIGINT);

    /** {@code factories} has an entry for each of {@code calls}. More than {@code maxGroupCount} groups are a cost limit. */
    record Layout(
            List<Symbol> keys, List<Plan.AggregateCall> calls, List<Supplier<Measure>> factories, int maxGroupCount)
            implements SummaryLayout {
        @Override
        public Object getDefinition() {
            return List.of(keys, calls);
        }

        @Override
        public List<Symbol> listInputs() {
            return Stream.concat(keys.stream(), listCallInputs().stream()).toList();
        }

        List<Symbol> listCallInputs() {
            return calls.stream()
                    .flatMap(call -> Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter())))
                    .toList();
        }

        /** A FILTER may guard an argument that fails for other rows. */
        @Override
        public boolean canEvaluateInputs(List<Step> steps) {
            return calls.stream()
                            .allMatch(call ->
                                    call.filter() == null || call.arguments().isEmpty())
                    || steps.stream()
                            .noneMatch(step -> step instanceof Step.Project project
                                    && project.assignments().stream()
                                            .map(Plan.Assignment::expression)
                                            .anyMatch(Fallibility::canFail));
        }

        @Override
        public boolean canBeInexact() {
            return factories.stream().anyMatch(factory -> factory.get() instanceof ExtremumMeasure);
        }
    }

    /** The non-NULL values that pass the FILTER of a call, and the group of each. */
    @SuppressWarnings("ArrayRecordComponent") // Arguments are never compared.
    private record Arguments(int[] groupIds, ColumnVector values) {}

    private final Layout layout;
    private final KeyDictionary groups;
    private final Measure[] measures;
    private long[] rowCounts = LongArrays.EMPTY_ARRAY;
    private int liveGroupCount;

    AggregateSummary(Layout layout) {
        this.layout = layout;
        this.groups = new KeyDictionary(layout.keys().stream().map(Symbol::type).toList());
        this.measures = new Measure[layout.calls().size()];
        Arrays.setAll(measures, index -> layout.factories().get(index).get());
        for (Measure measure : measures) {
            measure.shareCounts(rowCounts);
        }
        reserveGroups();
    }

    private AggregateSummary(AggregateSummary original) {
        this.layout = original.layout;
        this.groups = original.groups;
        this.measures = new Measure[original.measures.length];
        this.rowCounts = original.rowCounts.clone();
        Arrays.setAll(measures, index -> original.measures[index].createCopy(rowCounts));
        this.liveGroupCount = original.liveGroupCount;
    }

    static int[] listPositiveIndexes(long[] counts) {
        int[] indexes = new int[counts.length];
        int indexCount = 0;
        for (int index = 0; index < counts.length; index++) {
            indexes[indexCount] = index;
            indexCount += counts[index] > 0 ? 1 : 0;
        }
        return Arrays.copyOf(indexes, indexCount);
    }

    @Override
    public void addRows(Rows rows) {
        EncodedBatch rowKeys = rows.encodeColumns(layout.keys());
        int[] groupIds = rowKeys.expandValues(addGroups(rowKeys.entries()));
        Arguments[] arguments = new Arguments[measures.length];
        for (int index = 0; index < measures.length; index++) {
            arguments[index] = selectArguments(layout.calls().get(index), rows, groupIds);
            if (arguments[index].groupIds.length < groupIds.length) {
                measures[index].separateCounts();
            }
        }
        for (int groupId : groupIds) {
            rowCounts[groupId]++;
        }
        setLiveGroupCount(groups.getKeys().rowCount());
        for (int index = 0; index < measures.length; index++) {
            measures[index].addValues(arguments[index].groupIds, arguments[index].values);
        }
    }

    private static Arguments selectArguments(Plan.AggregateCall call, Rows allRows, int[] allGroupIds) {
        Rows rows = allRows;
        int[] groupIds = allGroupIds;
        if (call.filter() != null) {
            LongVector flags = (LongVector) rows.getColumn(call.filter());
            int[] indexes = selectIndexes(groupIds.length, index -> !flags.isNull(index) && flags.getLong(index) != 0);
            rows = rows.selectRows(indexes, indexes.length);
            groupIds = gatherIds(groupIds, indexes);
        }
        if (call.arguments().isEmpty()) {
            return new Arguments(groupIds, new LongVector(SqlType.BOOLEAN, 0, null, LongArrays.EMPTY_ARRAY));
        }
        ColumnVector values = rows.getColumns(call.arguments()).getColumn(0);
        if (values.getNulls() == null) {
            return new Arguments(groupIds, values);
        }
        int[] indexes = selectIndexes(groupIds.length, index -> !values.isNull(index));
        return new Arguments(gatherIds(groupIds, indexes), values.gather(indexes, indexes.length));
    }

    private static int[] selectIndexes(int count, IntPredicate isSelected) {
        int[] indexes = new int[count];
        int selectedCount = 0;
        for (int index = 0; index < count; index++) {
            indexes[selectedCount] = index;
            selectedCount += isSelected.test(index) ? 1 : 0;
        }
        return Arrays.copyOf(indexes, selectedCount);
    }

    private static int[] gatherIds(int[] groupIds, int[] indexes) {
        int[] gathered = new int[indexes.length];
        for (int index = 0; index < indexes.length; index++) {
            gathered[index] = groupIds[indexes[index]];
        }
        return gathered;
    }

    @Override
    public Summary createCopy() {
        if (!groups.needsCompaction(liveGroupCount)) {
            return new AggregateSummary(this);
        }
        AggregateSummary compacted = new AggregateSummary(layout);
        compacted.addSummary(this);
        return compacted;
    }

    @Override
    public void addSummary(Summary other) {
        mergeSummary((AggregateSummary) other, 1);
    }

    @Override
    public void subtractSummary(Summary other) {
        mergeSummary((AggregateSummary) other, -1);
    }

    private void mergeSummary(AggregateSummary source, int sign) {
        int[] sourceIds = listPositiveIndexes(source.rowCounts);
        mergeGroups(source.groups.getKeys().gather(sourceIds, sourceIds.length), source, sourceIds, sign);
    }

    /** Adds a group of {@code source} for each of {@code rows}, which derive from its {@link #listGroups} and have this summary's keys. */
    void addGroupRows(AggregateSummary source, Rows rows) {
        LongVector ids = (LongVector) rows.getColumn(GROUP_ID);
        int[] sourceIds = new int[rows.getRowCount()];
        Arrays.setAll(sourceIds, index -> (int) ids.getLong(index));
        mergeGroups(rows.getColumns(layout.keys()), source, sourceIds, 1);
    }

    private void mergeGroups(RowBatch keys, AggregateSummary source, int[] sourceIds, int sign) {
        int[] targetIds = addGroups(keys);
        for (int index = 0; index < measures.length; index++) {
            if (!source.measures[index].hasSharedCounts()) {
                measures[index].separateCounts();
            }
        }
        int groupCount = liveGroupCount;
        for (int index = 0; index < targetIds.length; index++) {
            groupCount -= Long.signum(rowCounts[targetIds[index]]);
            rowCounts[targetIds[index]] += sign * source.rowCounts[sourceIds[index]];
            groupCount += Long.signum(rowCounts[targetIds[index]]);
        }
        setLiveGroupCount(groupCount);
        for (int index = 0; index < measures.length; index++) {
            measures[index].mergeGroups(targetIds, source.measures[index], sourceIds, sign);
        }
    }

    private void setLiveGroupCount(int groupCount) {
        if (groupCount > layout.maxGroupCount()) {
            throw FallbackException.createCostLimit("a summary has more than " + layout.maxGroupCount() + " groups");
        }
        liveGroupCount = groupCount;
    }

    private int[] addGroups(RowBatch keys) {
        int[] groupIds = groups.addKeys(keys);
        for (int keyIndex = 0; keyIndex < layout.keys().size(); keyIndex++) {
            if (!Vectors.hasExactEquality(layout.keys().get(keyIndex).type())) {
                requireSameRepresentation(
                        keys.getColumn(keyIndex), groups.getKeys().getColumn(keyIndex), groupIds);
            }
        }
        reserveGroups();
        return groupIds;
    }

    /** With the keys 1.0 and 1.00 in one group, the stored key could outlive the rows that have it. */
    private static void requireSameRepresentation(ColumnVector keys, ColumnVector storedKeys, int[] groupIds) {
        for (int index = 0; index < groupIds.length; index++) {
            if (!Objects.equals(keys.getValue(index), storedKeys.getValue(groupIds[index]))) {
                throw FallbackException.createCostLimit("equal grouping keys have different representations");
            }
        }
    }

    private void reserveGroups() {
        int groupCount = groups.getKeys().rowCount();
        if (groupCount <= rowCounts.length) {
            return;
        }
        // Every version copies the spare entries too.
        rowCounts = Arrays.copyOf(rowCounts, Math.max(groupCount, rowCounts.length + rowCounts.length / 8));
        for (Measure measure : measures) {
            if (measure.hasSharedCounts()) {
                measure.shareCounts(rowCounts);
            } else {
                measure.reserveGroups(rowCounts.length);
            }
        }
    }

    /** Returns a row with the keys and results of each group that has rows. */
    Rows listGroups() {
        return new GroupRows(listPositiveIndexes(rowCounts));
    }

    /** Like {@link #listGroups}, but without keys there is always one row. */
    @Override
    public Rows buildResult() {
        return layout.keys().isEmpty() ? new GroupRows(new int[1]) : listGroups();
    }

    @Override
    public boolean isExact() {
        for (Measure measure : measures) {
            if (!measure.isExact()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public int getEntryCount() {
        int entryCount = liveGroupCount;
        for (Measure measure : measures) {
            entryCount += measure.getEntryCount();
        }
        return entryCount;
    }

    @Override
    public long getSizeBytes() {
        long sizeBytes = groups.getSizeBytes() + (long) Long.BYTES * rowCounts.length;
        for (Measure measure : measures) {
            sizeBytes += measure.getSizeBytes();
        }
        return sizeBytes;
    }

    /** Computes a result only for the groups and calls that are read. */
    private final class GroupRows extends Rows {
        private final int[] groupIds;

        GroupRows(int[] groupIds) {
            super(groupIds.length);
            this.groupIds = groupIds;
        }

        @Override
        public Rows selectRows(int[] indexes, int count) {
            return new GroupRows(gatherIds(groupIds, Arrays.copyOf(indexes, count)));
        }

        @Override
        public @Nullable ColumnVector findSortValues(Symbol symbol) {
            Measure measure = findMeasure(symbol);
            ColumnVector values = measure == null ? null : measure.findSortValues(groupIds);
            return values == null ? findColumn(symbol) : values;
        }

        private @Nullable Measure findMeasure(Symbol symbol) {
            for (int index = 0; index < measures.length; index++) {
                if (layout.calls().get(index).symbol().id() == symbol.id()) {
                    return measures[index];
                }
            }
            return null;
        }

        @Override
        protected @Nullable ColumnVector computeColumn(Symbol symbol) {
            int keyIndex = layout.keys().indexOf(symbol);
            if (keyIndex >= 0) {
                return groups.getKeys().getColumn(keyIndex).gather(groupIds, groupIds.length);
            }
            if (symbol.equals(GROUP_ID)) {
                return new LongVector(
                        SqlType.BIGINT,
                        groupIds.length,
                        null,
                        Arrays.stream(groupIds).asLongStream().toArray());
            }
            Measure measure = findMeasure(symbol);
            if (measure == null) {
                return null;
            }
            VectorBuilder builder = new VectorBuilder(symbol.type(), groupIds.length);
            for (int groupId : groupIds) {
                builder.appendValue(measure.getResult(groupId));
            }
            return builder.build();
        }
    }
}
