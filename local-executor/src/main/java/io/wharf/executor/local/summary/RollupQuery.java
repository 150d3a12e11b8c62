package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.operator.Step;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.local.vector.Encoding;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link RollupPlan}.
 *
 * @param inputKeys the key of each of the plan's inputs
 * @param keys the distinct keys of {@code tests} and {@code inputKeys}
 */
record RollupQuery(
        RollupPlan plan,
        List<KeyTest> tests,
        List<RollupKey> inputKeys,
        List<RollupMeasure> measures,
        List<RollupKey> keys) {
    /** Numbers the groups on their way through the deferred steps. No plan has a negative symbol id. */
    private static final Symbol ORDINAL = new Symbol(-1, SqlType.BIGINT);

    /** A condition on the {@linkplain #createValueSymbol value} of a key. It is evaluated on the key's dictionary. One thread uses it. */
    static final class KeyTest {
        private final RollupKey key;
        private final Expression condition;
        private IntArrayList codes = new IntArrayList();
        private int testedValueCount;

        KeyTest(RollupKey key, Expression condition) {
            this.key = key;
            this.condition = condition;
        }

        /** Returns the codes that pass, among those that the key has assigned so far. */
        IntArrayList findCodes(Execution execution) {
            RowBatch values = key.getValues();
            if (values.rowCount() > testedValueCount) {
                codes = Evaluator.findMatches(
                        condition,
                        Rows.of(List.of(createValueSymbol(key.getExpression().type())), values),
                        execution);
                testedValueCount = values.rowCount();
            }
            return codes;
        }
    }

    /** The result of a {@link KeyTest} on the key at {@code keyIndex} of a rollup: the codes that pass, and a flag of 1 for each of them. */
    @SuppressWarnings("ArrayRecordComponent") // Filters are never compared.
    private record CodeFilter(RollupKey key, int keyIndex, IntArrayList codes, byte[] flags) {}

    RollupQuery(RollupPlan plan, List<KeyTest> tests, List<RollupKey> inputKeys, List<RollupMeasure> measures) {
        this(plan, tests, inputKeys, measures, new ArrayList<>());
        for (RollupKey key : Iterables.concat(Lists.transform(tests, test -> test.key), inputKeys)) {
            if (!keys.contains(key)) {
                keys.add(key);
            }
        }
    }

    static Symbol createValueSymbol(SqlType type) {
        return new Symbol(0, type);
    }

    /** Returns whether {@code rollup} has the query's columns, and not many more groups than it needs. */
    boolean canUse(Rollup rollup) {
        return rollup.getKeys().containsAll(keys)
                && (rollup.getKeys().size() == keys.size()
                        || (RollupDesigner.servesSubsets(rollup)
                                && (!rollup.hasPartialKey() || Iterables.any(keys, RollupKey::isPartial))))
                && rollup.getMeasures().containsAll(measures)
                && !rollup.hasFailed();
    }

    Rows computeResult(RollupTotals.WindowRows rows, Execution execution) {
        Rollup rollup = rows.rollup();
        int maxRowCount = 0;
        for (EncodedRows.Slice slice : rows.slices()) {
            // This assigns the groups that are new.
            var _ = slice.rows().getGroupIds(rollup);
            maxRowCount = Math.max(maxRowCount, slice.end() - slice.start());
        }
        Rollup.Groups groups = rollup.getGroups();
        int[] keyIndexes = EncodedRows.findColumns(rollup.getKeys(), inputKeys);
        Encoding projection = groups.projectGroups(keyIndexes);
        List<CodeFilter> filters = evaluateTests(rollup, execution);
        GroupSums sums = new GroupSums(measures.size(), Math.max(1, projection.codeCount()));
        addTotal(rows, groups, filters, projection.codes(), sums);
        int[] sourceIds = new int[maxRowCount];
        int[] targetIds = new int[maxRowCount];
        for (EncodedRows.Slice slice : rows.slices()) {
            int count = selectRows(slice, filters, sourceIds);
            char[] groupIds = slice.rows().getGroupIds(rollup);
            int[] projectedIds = projection.codes();
            for (int index = 0; index < count; index++) {
                targetIds[index] = projectedIds[groupIds[sourceIds[index]]];
            }
            sums.addGroups(
                    slice.rows().getValues(),
                    slice.rows().findMeasures(measures),
                    sourceIds,
                    targetIds,
                    count,
                    slice.sign());
        }
        if (Iterables.any(keys, RollupColumn::hasFailed) || Iterables.any(measures, RollupColumn::hasFailed)) {
            throw new FallbackException("a column of a rollup has failed during the query");
        }
        return finishGroups(
                sums,
                (inputIndex, id) -> groups.getCode(projection.firstIndexes()[id], keyIndexes[inputIndex]),
                execution);
    }

    /** Returns the most selective filter first. */
    private List<CodeFilter> evaluateTests(Rollup rollup, Execution execution) {
        List<CodeFilter> filters = new ArrayList<>(tests.size());
        for (KeyTest test : tests) {
            IntArrayList codes = test.findCodes(execution);
            byte[] flags = new byte[test.key.getCodeCount()];

            codes.forEach((int code) -> flags[code] = 1);
            filters.add(new CodeFilter(test.key, rollup.getKeys().indexOf(test.key), codes, flags));
        }
        filters.sort(Comparator.comparingDouble(filter -> (double) filter.codes.size() / filter.flags.length));
        return filters;
    }

    private void addTotal(
            RollupTotals.WindowRows rows,
            Rollup.Groups groups,
            List<CodeFilter> filters,
            int[] projectedIds,
            GroupSums sums) {
        int groupCount = rows.sums().getGroupCount();
        int[] sourceMeasures = EncodedRows.findColumns(rows.rollup().getMeasures(), measures);
        if (filters.isEmpty()) {
            sums.addGroups(rows.sums(), sourceMeasures, Vectors.createIndexes(groupCount), projectedIds, groupCount, 1);
            return;
        }
        Buckets index = groups.indexGroups(filters.getFirst().keyIndex);
        IntArrayList candidates = new IntArrayList();
        filters.getFirst().codes.forEach((int code) -> {
            if (code + 1 < index.getOffsets().length) {
                candidates.addElements(
                        candidates.size(),
                        index.getIndexes(),
                        index.getStart(code),
                        index.getEnd(code) - index.getStart(code));
            }
        });
        int[] sourceIds = candidates.elements();
        int count = candidates.size();
        for (CodeFilter filter : filters) {
            int candidateCount = count;
            count = 0;
            for (int candidate = 0; candidate < candidateCount; candidate++) {
                int groupId = sourceIds[candidate];
                sourceIds[count] = groupId;
                count += groupId < groupCount ? filter.flags[groups.getCode(groupId, filter.keyIndex)] : 0;
            }
        }
        sums.addGroups(rows.sums(), sourceMeasures, sourceIds, gatherIds(projectedIds, sourceIds, count), count, 1);
    }

    /** Stores the indexes of the rows of {@code slice} that pass {@code filters} in {@code indexes}, and returns their number. */
    private static int selectRows(EncodedRows.Slice slice, List<CodeFilter> filters, int[] indexes) {
        int start = slice.start();
        int count = slice.end() - start;
        for (int index = 0; index < count; index++) {
            indexes[index] = start + index;
        }
        for (CodeFilter filter : filters) {
            char[] codes = slice.rows().getCodes(filter.key);
            byte[] flags = filter.flags;
            int candidateCount = count;
            count = 0;
            for (int candidate = 0; candidate < candidateCount; candidate++) {
                int index = indexes[candidate];
                indexes[count] = index;
                count += flags[codes[index]];
            }
        }
        return count;
    }

    private static int[] gatherIds(int[] ids, int[] indexes, int count) {
        int[] gathered = new int[count];
        for (int index = 0; index < count; index++) {
            gathered[index] = ids[indexes[index]];
        }
        return gathered;
    }

    /** Runs the deferred steps on {@code sums}, which are grouped by the inputs. {@code getCode} maps an input's index and a group to a code. */
    private Rows finishGroups(GroupSums sums, IntBinaryOperator getCode, Execution execution) {
        List<Symbol> groupingKeys = plan.layout().keys();
        boolean isFinal = plan.deferredSteps().isEmpty() && plan.inputSymbols().containsAll(groupingKeys);
        int[] liveIds = isFinal && groupingKeys.isEmpty() ? new int[1] : sums.listLiveGroups();
        Rows inputs = new InputRows(this, getCode, liveIds);
        if (isFinal) {
            return Rows.combineColumns(inputs, new ResultRows(this, sums, liveIds));
        }
        Rows joined = Step.applySteps(plan.deferredSteps(), inputs.addOrdinals(ORDINAL), execution);
        GroupTable table = new GroupTable(Lists.transform(groupingKeys, Symbol::type));
        int[] targetIds = table.addGroups(joined.encodeColumns(groupingKeys));
        long[] ordinals = ((LongVector) joined.getColumn(ORDINAL)).getValues();
        int[] sourceIds = new int[targetIds.length];
        for (int index = 0; index < sourceIds.length; index++) {
            sourceIds[index] = liveIds[(int) ordinals[index]];
        }
        GroupSums totals = new GroupSums(measures.size(), table.getGroupCount());
        totals.addGroups(sums, Vectors.createIndexes(measures.size()), sourceIds, targetIds, sourceIds.length, 1);
        return Rows.combineColumns(
                Rows.of(groupingKeys, table.getKeys()),
                new ResultRows(this, totals, Vectors.createIndexes(table.getGroupCount())));
    }

    /** The inputs of some groups, which are decoded on first use. */
    private static final class InputRows extends Rows {
        private final RollupQuery query;
        private final IntBinaryOperator getCode;
        private final int[] groupIds;

        InputRows(RollupQuery query, IntBinaryOperator getCode, int[] groupIds) {
            super(groupIds.length);
            this.query = query;
            this.getCode = getCode;
            this.groupIds = groupIds;
        }

        @Override
        public Rows selectRows(int[] indexes, int count) {
            return new InputRows(query, getCode, gatherIds(groupIds, indexes, count));
        }

        @Override
        public long @Nullable [] findValueIds(Symbol symbol) {
            int inputIndex = query.plan.inputSymbols().indexOf(symbol);
            return inputIndex < 0
                    ? null
                    : Arrays.stream(listCodes(inputIndex)).asLongStream().toArray();
        }

        @Override
        protected @Nullable ColumnVector computeColumn(Symbol symbol) {
            int inputIndex = query.plan.inputSymbols().indexOf(symbol);
            return inputIndex < 0
                    ? null
                    : query.inputKeys
                            .get(inputIndex)
                            .getValues()
                            .getColumn(0)
                            .gather(listCodes(inputIndex), groupIds.length);
        }

        private int[] listCodes(int inputIndex) {
            int[] codes = new int[groupIds.length];
            for (int index = 0; index < codes.length; index++) {
                codes[index] = getCode.applyAsInt(inputIndex, groupIds[index]);
            }
            return codes;
        }
    }

    /** Computes a result only for the groups and calls that are read. */
    private static final class ResultRows extends Rows {
        private final RollupQuery query;
        private final GroupSums sums;
        private final int[] groupIds;

        ResultRows(RollupQuery query, GroupSums sums, int[] groupIds) {
            super(groupIds.length);
            this.query = query;
            this.sums = sums;
            this.groupIds = groupIds;
        }

        @Override
        public Rows selectRows(int[] indexes, int count) {
            return new ResultRows(query, sums, gatherIds(groupIds, indexes, count));
        }

        @Override
        protected @Nullable ColumnVector computeColumn(Symbol symbol) {
            List<Plan.AggregateCall> calls = query.plan.layout().calls();
            int callIndex = Iterables.indexOf(calls, call -> call.symbol().id() == symbol.id());
            if (callIndex < 0) {
                return null;
            }
            int measureIndex = query.plan.measureIndexes().get(callIndex);
            VectorBuilder builder = new VectorBuilder(symbol.type(), groupIds.length);
            for (int groupId : groupIds) {
                long rowCount = sums.getRowCount(groupId);
                if (measureIndex < 0) {
                    builder.appendLong(rowCount);
                } else {
                    builder.appendValue(query.measures
                            .get(measureIndex)
                            .computeResult(
                                    calls.get(callIndex).function(), sums.getLanes(measureIndex), groupId, rowCount));
                }
            }
            return builder.build();
        }
    }
}
