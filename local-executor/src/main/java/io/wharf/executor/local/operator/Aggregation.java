package io.wharf.executor.local.operator;

import io.wharf.common.AllocationBudget;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The groups and accumulators of one GROUP BY over some rows. */
public final class Aggregation {
    /** Beyond this, DuckDB's parallel and spilling aggregation is the better choice. */
    private static final int MAX_GROUP_COUNT = 250_000;

    /** For one key or accumulator of one group, in arrays that double. */
    private static final int BYTES_PER_VALUE = 48;

    private final Plan.Aggregate plan;
    private final GroupTable groups;
    private final boolean isUnlimited;
    private long chargedGroupCount;
    private final Accumulator[] accumulators;
    /** By the index of a DISTINCT call. */
    private final Map<Integer, DistinctValues> distinctValues = new HashMap<>(0);

    /** By the index of a call that collects its values; its accumulator is unused. */
    private final Map<Integer, CallState> collectedCalls = new HashMap<>(0);

    Aggregation(
            Plan.Aggregate plan,
            List<SqlType> keyTypes,
            List<Supplier<Accumulator>> factories,
            Map<Integer, CallState.Factory> stateFactories,
            boolean isUnlimited) {
        stateFactories.forEach((callIndex, factory) -> collectedCalls.put(callIndex, factory.createState(isUnlimited)));
        this.isUnlimited = isUnlimited;
        this.plan = plan;
        this.groups = new GroupTable(keyTypes);
        this.accumulators = new Accumulator[factories.size()];
        for (int index = 0; index < accumulators.length; index++) {
            accumulators[index] = factories.get(index).get();
        }
        reserveGroups();
    }

    private int getGroupCount() {
        return groups.getGroupCount();
    }

    public void addRows(Rows rows) {
        if (rows.getRowCount() == 0) {
            return;
        }
        int[] groupIds = groups.addGroups(rows.encodeColumns(plan.keys()));
        reserveGroups();

        for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
            Plan.AggregateCall call = plan.calls().get(callIndex);
            addToCall(callIndex, call, rows, groupIds);
        }
    }

    private void addToCall(int callIndex, Plan.AggregateCall call, Rows allRows, int[] allGroupIds) {
        Rows rows = allRows;
        int[] groupIds = allGroupIds;
        if (call.filter() != null) {
            long[] flags = ((LongVector) rows.getColumn(call.filter())).getValues();
            int[] indexes = new int[allGroupIds.length];
            int count = 0;
            for (int index = 0; index < indexes.length; index++) {
                indexes[count] = index;
                count += (int) flags[index];
            }
            rows = rows.selectRows(indexes, count);
            groupIds = new int[count];
            for (int index = 0; index < count; index++) {
                groupIds[index] = allGroupIds[indexes[index]];
            }
        }
        CallState collected = collectedCalls.get(callIndex);
        if (collected != null) {
            collected.addRows(groupIds, rows);
            return;
        }
        ColumnVector values = call.arguments().isEmpty()
                ? new LongVector(SqlType.BOOLEAN, groupIds.length, null, new long[0])
                : rows.getColumn(call.arguments().getFirst());
        if (call.distinct()) {
            DistinctValues distinct = getDistinctValues(callIndex);
            int knownCount = distinct.getPairCount();
            distinct.addNewValues(groupIds, values, accumulators[callIndex]);
            admitGroups(distinct.getPairCount(), distinct.getPairCount() - knownCount, 2);
        } else {
            accumulators[callIndex].addValues(groupIds, values);
        }
    }

    private DistinctValues getDistinctValues(int callIndex) {
        return distinctValues.computeIfAbsent(
                callIndex,
                _ -> new DistinctValues(
                        plan.calls().get(callIndex).arguments().getFirst().type()));
    }

    /** Returns a row for each group; without keys, always one. */
    public Rows buildRows(SessionContext session) {
        return new GroupRows(Vectors.createIndexes(getGroupCount()), getGroupCount(), session);
    }

    private void reserveGroups() {
        admitGroups(
                getGroupCount(),
                getGroupCount() - chargedGroupCount,
                plan.keys().size() + accumulators.length);
        chargedGroupCount = getGroupCount();
        for (Accumulator accumulator : accumulators) {
            accumulator.reserveGroups(getGroupCount());
        }
    }

    /** Accounts for a table of {@code groupCount} groups of {@code columnCount} values, of which {@code addedCount} are new. */
    private void admitGroups(int groupCount, long addedCount, int columnCount) {
        if (isUnlimited) {
            // Without a value count, the charge outlasts a streaming step.
            AllocationBudget.chargeBytes(addedCount * BYTES_PER_VALUE * (columnCount + 1), 0);
        } else if (groupCount > MAX_GROUP_COUNT) {
            throw FallbackException.createCostLimit("the query has too many groups");
        }
    }

    /** Computes a result only for the groups and calls that are read. */
    private final class GroupRows extends Rows {
        private final int[] groupIds;

        private final SessionContext session;

        GroupRows(int[] groupIds, int count, SessionContext session) {
            super(count);
            this.session = session;
            this.groupIds = groupIds;
        }

        @Override
        public Rows selectRows(int[] indexes, int count) {
            int[] selected = new int[count];
            Arrays.setAll(selected, index -> groupIds[indexes[index]]);
            return new GroupRows(selected, count, session);
        }

        @Override
        protected @Nullable ColumnVector computeColumn(Symbol symbol) {
            for (int callIndex = 0; callIndex < accumulators.length; callIndex++) {
                if (plan.calls().get(callIndex).symbol().id() == symbol.id()) {
                    CallState collected = collectedCalls.get(callIndex);
                    IntFunction<@Nullable Object> results = collected == null
                            ? accumulators[callIndex]::getResult
                            : collected.prepareResults(getGroupCount(), session);
                    VectorBuilder builder = new VectorBuilder(symbol.type(), getRowCount());
                    for (int index = 0; index < getRowCount(); index++) {
                        builder.appendValue(results.apply(groupIds[index]));
                    }
                    return builder.build();
                }
            }
            int keyIndex = plan.keys().indexOf(symbol);
            return keyIndex < 0 ? null : groups.getKeys().getColumn(keyIndex).gather(groupIds, getRowCount());
        }
    }
}
