package io.wharf.executor.local.operator;

import io.wharf.common.AllocationBudget;
import io.wharf.data.SessionContext;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.vector.Buckets;
import io.wharf.executor.local.vector.GroupTable;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of an aggregate call that needs all of a group's values in order, such as {@code string_agg}. */
final class CollectedCall implements CallState {
    /** Computes the result from the values of each argument, of which there is at least one. */
    @FunctionalInterface
    interface Finisher {
        @Nullable
        Object computeResult(List<List<@Nullable Object>> arguments, SessionContext session);
    }

    /** Bounds the heap that one query holds. */
    private static final int MAX_ROW_COUNT = 250_000;

    /** A value in its batch, in two copies, and boxed. */
    private static final int BYTES_PER_VALUE = 64;

    private final boolean isUnlimited;
    private final Plan.AggregateCall call;
    private final Finisher finisher;
    private final List<Symbol> symbols;
    private final List<RowBatch> batches = new ArrayList<>();
    private final IntArrayList groupIds = new IntArrayList();

    CollectedCall(Plan.AggregateCall call, Finisher finisher, boolean isUnlimited) {
        this.isUnlimited = isUnlimited;
        this.call = call;
        this.finisher = finisher;
        this.symbols = Stream.concat(
                        call.arguments().stream(), call.orderBy().stream().map(SortKey::symbol))
                .distinct()
                .toList();
    }

    @Override
    public void addRows(int[] rowGroupIds, Rows rows) {
        groupIds.addElements(groupIds.size(), rowGroupIds);
        if (isUnlimited) {
            // Without a value count, the charge outlasts a streaming step.
            AllocationBudget.chargeBytes((long) BYTES_PER_VALUE * symbols.size() * rowGroupIds.length, 0);
        } else if (groupIds.size() > MAX_ROW_COUNT) {
            throw FallbackException.createCostLimit("an aggregate collects too many rows");
        }
        batches.add(rows.getColumns(symbols));
    }

    @Override
    public IntFunction<@Nullable Object> prepareResults(int groupCount, SessionContext session) {
        Rows rows = Rows.of(
                symbols, RowBatch.concatenate(symbols.stream().map(Symbol::type).toList(), batches));
        Buckets groups = new Buckets(groupIds.toIntArray(), groupCount);
        // PostgreSQL sorts the values of a DISTINCT call even without ORDER BY.
        RowOrder order = new RowOrder(
                rows,
                Stream.concat(
                                call.orderBy().stream(),
                                call.arguments().stream()
                                        .filter(_ -> call.distinct())
                                        .map(symbol -> new SortKey(symbol, false, false)))
                        .toList());
        return groupId -> {
            int[] indexes = Arrays.copyOfRange(groups.getIndexes(), groups.getStart(groupId), groups.getEnd(groupId));
            IntArrays.stableSort(indexes, order);
            RowBatch arguments = rows.getColumns(call.arguments()).gather(indexes, indexes.length);
            return indexes.length == 0
                    ? null
                    : finisher.computeResult(
                            boxColumns(call.distinct() ? removeDuplicates(arguments) : arguments), session);
        };
    }

    private static RowBatch removeDuplicates(RowBatch rows) {
        GroupTable distinctRows = new GroupTable(
                rows.columns().stream().map(ColumnVector::getType).toList());
        distinctRows.addGroups(rows);
        return distinctRows.getKeys();
    }

    private static List<List<@Nullable Object>> boxColumns(RowBatch rows) {
        return rows.columns().stream()
                .map(column -> IntStream.range(0, column.size())
                        .<@Nullable Object>mapToObj(column::getValue)
                        .toList())
                .toList();
    }
}
