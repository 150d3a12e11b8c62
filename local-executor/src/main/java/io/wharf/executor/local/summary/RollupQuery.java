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
import io.wharf.executor.local.summary.GroupAccumulator.CodeFilter;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link RollupPlan}.
 *
 * @param inputKeys the key of each of the plan's inputs
 * @param keys the distinct keys of {@code tests} and {@code inputKeys}
 * @param signature the {@link RollupColumn#computeSignature signature} of {@code keys} and {@code measures}
 */
record RollupQuery(
        RollupPlan plan,
        List<KeyTest> tests,
        List<RollupKey> inputKeys,
        List<RollupMeasure> measures,
        List<RollupKey> keys,
        long signature) {
    /** Numbers the groups on their way through the deferred steps. No plan has a negative symbol id. */
    private static final Symbol ORDINAL = new Symbol(-1, SqlType.BIGINT);

    /** Allows for the values that appear after a rollup was built. */
    private static final int MAX_RESULT_GROUP_COUNT = 4 * Rollup.MAX_GROUP_COUNT;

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

    static RollupQuery createQuery(
            RollupPlan plan, List<KeyTest> tests, List<RollupKey> inputKeys, List<RollupMeasure> measures) {
        List<RollupKey> keys = new ArrayList<>();
        for (RollupKey key : Iterables.concat(Lists.transform(tests, test -> test.key), inputKeys)) {
            if (!keys.contains(key)) {
                keys.add(key);
            }
        }
        return new RollupQuery(plan, tests, inputKeys, measures, keys, RollupColumn.computeSignature(keys, measures));
    }

    static Symbol createValueSymbol(SqlType type) {
        return new Symbol(0, type);
    }

    /** Returns whether {@code rollup} has the query's columns, and not many more groups than it needs. */
    boolean canUse(Rollup rollup) {
        return rollup.mayContainColumns(signature)
                && rollup.getKeys().containsAll(keys)
                && (rollup.getKeys().size() == keys.size()
                        || (RollupDesigner.servesSubsets(rollup) && keys.containsAll(rollup.getRequiredKeys())))
                && rollup.getMeasures().containsAll(measures)
                && !rollup.hasFailed();
    }

    Rows computeResult(RollupTotals.WindowRows rows, Execution execution) {
        // All rows were encoded before these counts are read. A result group's id has a digit for each input.
        int[] codeCounts = new int[inputKeys.size()];
        int[] strides = new int[codeCounts.length];
        long groupCount = 1;
        for (int index = 0; index < codeCounts.length; index++) {
            int firstIndex = inputKeys.indexOf(inputKeys.get(index));
            codeCounts[index] = firstIndex < index
                    ? codeCounts[firstIndex]
                    : Math.max(1, inputKeys.get(index).getCodeCount());
            strides[index] = firstIndex < index ? strides[firstIndex] : (int) groupCount;
            groupCount *= firstIndex < index ? 1 : codeCounts[index];
            if (groupCount > MAX_RESULT_GROUP_COUNT) {
                throw FallbackException.createCostLimit(
                        "the keys of a query have more than " + MAX_RESULT_GROUP_COUNT + " combinations");
            }
        }
        List<CodeFilter> filters = evaluateTests(execution);
        GroupAccumulator accumulator =
                new GroupAccumulator(filters, inputKeys, strides, new GroupSums(measures.size(), (int) groupCount));
        accumulator.addTotal(rows.rollup(), rows.sums(), measures);
        for (EncodedRows.Slice slice : rows.slices()) {
            accumulator.addSlice(slice, measures);
        }
        if (Iterables.any(keys, RollupColumn::hasFailed) || Iterables.any(measures, RollupColumn::hasFailed)) {
            throw new FallbackException("a column of a rollup has failed during the query");
        }
        return finishGroups(
                accumulator.getSums(),
                (inputIndex, id) -> id / strides[inputIndex] % codeCounts[inputIndex],
                execution);
    }

    /** Returns the most selective filter first. */
    private List<CodeFilter> evaluateTests(Execution execution) {
        List<CodeFilter> filters = new ArrayList<>(tests.size());
        for (KeyTest test : tests) {
            IntArrayList codes = test.findCodes(execution);
            byte[] flags = new byte[test.key.getCodeCount()];

            codes.forEach((int code) -> flags[code] = 1);
            filters.add(new CodeFilter(test.key, codes, flags));
        }
        filters.sort(
                Comparator.comparingDouble(filter -> (double) filter.codes().size() / filter.flags().length));
        return filters;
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
        boolean isFinal = plan.deferredSteps().isEmpty()
                && plan.inputSymbols().containsAll(groupingKeys)
                && groupingKeys.containsAll(plan.inputSymbols());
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
        Rows result = Rows.combineColumns(
                Rows.of(groupingKeys, table.getKeys()), regroupSums(sums, sourceIds, targetIds, table.getGroupCount()));
        for (int index = 0; index < plan.layout().calls().size(); index++) {
            Plan.AggregateCall call = plan.layout().calls().get(index);
            Expression filter = plan.callFilters().get(index);
            ColumnVector column = null;
            if (filter != null) {
                IntArrayList matches = Evaluator.findMatches(filter, joined, execution);
                column = regroupSums(
                                sums,
                                gatherIds(sourceIds, matches.elements(), matches.size()),
                                gatherIds(targetIds, matches.elements(), matches.size()),
                                table.getGroupCount())
                        .getColumn(call.symbol());
            } else if (!RollupMeasure.supportsCall(call)) {
                column = aggregateValues(
                        index,
                        joined.getColumn(RollupPlan.createArgumentSymbol(call)),
                        targetIds,
                        table.getGroupCount());
            }
            if (column != null) {
                result = Rows.combineColumns(
                        Rows.of(List.of(call.symbol()), new RowBatch(List.of(column), column.size())), result);
            }
        }
        return result;
    }

    private Rows regroupSums(GroupSums sums, int[] sourceIds, int[] targetIds, int groupCount) {
        GroupSums totals = new GroupSums(measures.size(), groupCount);
        totals.addGroups(sums, Vectors.createIndexes(measures.size()), sourceIds, targetIds, sourceIds.length, 1);
        return new ResultRows(this, totals, Vectors.createIndexes(groupCount));
    }

    /** Computes the call at {@code callIndex} from the {@code values} that occur in each group. */
    private ColumnVector aggregateValues(int callIndex, ColumnVector values, int[] groupIds, int groupCount) {
        int[] indexes = IntStream.range(0, values.size())
                .filter(index -> !values.isNull(index))
                .toArray();
        Measure measure = plan.layout().factories().get(callIndex).get();
        measure.reserveGroups(groupCount);
        measure.addValues(gatherIds(groupIds, indexes, indexes.length), values.gather(indexes, indexes.length));
        VectorBuilder builder =
                new VectorBuilder(plan.layout().calls().get(callIndex).symbol().type(), groupCount);
        for (int groupId = 0; groupId < groupCount; groupId++) {
            builder.appendValue(measure.getResult(groupId));
        }
        return builder.build();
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
            if (callIndex < 0 || !RollupMeasure.supportsCall(calls.get(callIndex))) {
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
