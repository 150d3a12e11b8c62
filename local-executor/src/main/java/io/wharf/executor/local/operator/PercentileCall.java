package io.wharf.executor.local.operator;

import io.wharf.common.AllocationBudget;
import io.wharf.data.SessionContext;
import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.DoubleVector;
import io.wharf.data.vector.LongVector;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The state of a percentile of numbers or times. It counts each distinct value, so its memory does not grow with the rows. */
public final class PercentileCall implements CallState {
    private static final int BYTES_PER_GROUP = 256;

    /** A slot and a count in a table that is at least three eighths full and doubles, and their sorted copy. */
    private static final int BYTES_PER_VALUE = 80;

    /** The keys of {@code counts} have the order of the values, in the direction of the call. */
    private record Group(@Nullable Object fractions, Long2LongOpenHashMap counts) {}

    private final Plan.AggregateCall call;
    private final SqlType valueType;
    private final long flippedBits;
    private final List<@Nullable Group> groups = new ArrayList<>();

    PercentileCall(Plan.AggregateCall call) {
        this.call = call;
        this.valueType = call.arguments().get(1).type();
        this.flippedBits =
                !call.orderBy().isEmpty() && call.orderBy().getFirst().descending() ? -1 : 0;
    }

    /** Returns {@code call} for rows that each stand for {@code weight} rows, or for one if that is NULL. */
    public static Plan.AggregateCall addWeight(Plan.AggregateCall call, Symbol weight) {
        return new Plan.AggregateCall(
                call.symbol(),
                call.function(),
                List.of(call.arguments().getFirst(), call.arguments().get(1), weight),
                false,
                call.filter(),
                call.orderBy());
    }

    public static boolean isSupported(Plan.AggregateCall call) {
        String name = call.function().name();
        if (!name.equals("percentile_cont") && !name.equals("percentile_disc")) {
            return false;
        }
        VectorKind kind = call.arguments().get(1).type().getVectorKind();
        return kind == VectorKind.DOUBLE || (kind == VectorKind.LONG && name.equals("percentile_disc"));
    }

    @Override
    public void addRows(int[] groupIds, Rows rows) {
        ColumnVector values = rows.getColumns(List.of(call.arguments().get(1))).getColumn(0);
        LongVector weights = call.arguments().size() > 2
                ? (LongVector) rows.getColumn(call.arguments().getLast())
                : null;
        long addedValueCount = 0;
        for (int index = 0; index < groupIds.length; index++) {
            Group group = groupIds[index] < groups.size() ? groups.get(groupIds[index]) : null;
            if (group == null) {
                group = addGroup(groupIds[index], rows.selectRows(new int[] {index}, 1));
            }
            if (!values.isNull(index)) {
                long key = values instanceof LongVector longs
                        ? longs.getLong(index)
                        : flipNegative(Double.doubleToLongBits(((DoubleVector) values).getDouble(index)));
                long weight = weights == null || weights.isNull(index) ? 1 : weights.getLong(index);
                addedValueCount += group.counts.addTo(key ^ flippedBits, weight) == 0 ? 1 : 0;
            }
        }
        // The charge covers the next doubling. Without a value count, it outlasts a streaming step.
        AllocationBudget.chargeBytes(BYTES_PER_VALUE * addedValueCount, 0);
    }

    private Group addGroup(int groupId, Rows firstRow) {
        AllocationBudget.chargeBytes(BYTES_PER_GROUP, 0);
        while (groups.size() <= groupId) {
            groups.add(null);
        }
        Group group =
                new Group(firstRow.getColumn(call.arguments().getFirst()).getValue(0), new Long2LongOpenHashMap(4));
        groups.set(groupId, group);
        return group;
    }

    /** Maps the bits of a double to a long with the same order, and back. */
    private static long flipNegative(long bits) {
        return bits ^ (bits >> 63 & Long.MAX_VALUE);
    }

    @Override
    public IntFunction<@Nullable Object> prepareResults(int groupCount, SessionContext session) {
        return groupId -> {
            Group group = groupId < groups.size() ? groups.get(groupId) : null;
            return group == null ? null : computeResult(group);
        };
    }

    private @Nullable Object computeResult(Group group) {
        if (group.counts.isEmpty()) {
            return Finishers.checkFractions(group.fractions);
        }
        long[] keys = group.counts.keySet().toLongArray();
        Arrays.sort(keys);
        long[] endRanks = new long[keys.length];
        for (int index = 0; index < keys.length; index++) {
            endRanks[index] = (index == 0 ? 0 : endRanks[index - 1]) + group.counts.get(keys[index]);
        }
        long rowCount = endRanks[keys.length - 1];
        return Finishers.mapFractions(group.fractions, fraction -> {
            if (call.function().name().equals("percentile_disc")) {
                return findValue(Math.max(0, (long) Math.ceil(fraction * rowCount) - 1), keys, endRanks);
            }
            double position = fraction * (rowCount - 1);
            long lowerRank = (long) position;
            double lower = (Double) findValue(lowerRank, keys, endRanks);
            return position == lowerRank
                    ? lower
                    : lower + (position - lowerRank) * ((Double) findValue(lowerRank + 1, keys, endRanks) - lower);
        });
    }

    /** {@code rank} counts from 0. */
    private Object findValue(long rank, long[] keys, long[] endRanks) {
        int index = Arrays.binarySearch(endRanks, rank + 1);
        long key = keys[index < 0 ? -index - 1 : index] ^ flippedBits;
        return valueType.getVectorKind() == VectorKind.LONG
                ? LongVector.boxValue(valueType, key)
                : (Object) Double.longBitsToDouble(flipNegative(key));
    }
}
