package io.wharf.executor.local.operator;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.sql.plan.WindowCall;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Computes one window function over {@code rows}, which are sorted as {@code order} describes. */
record WindowEvaluation(WindowCall call, Rows rows, WindowOrder order, Execution execution) {
    static final Set<String> NAVIGATION_FUNCTIONS = Set.of(
            "row_number",
            "rank",
            "dense_rank",
            "percent_rank",
            "cume_dist",
            "ntile",
            "lag",
            "lead",
            "first_value",
            "last_value");

    ColumnVector computeValues() {
        int[] partitionStarts = order.getPartitions().starts();
        return switch (call.function().name()) {
            case "row_number" -> createNumbers(index -> index - partitionStarts[index] + 1);
            case "rank" -> createNumbers(index -> order.getPeers().starts()[index] - partitionStarts[index] + 1);
            case "dense_rank" -> computeDenseRanks();
            case "percent_rank" ->
                createFractions(index -> (order.getPeers().starts()[index] - partitionStarts[index])
                        / Math.max(1.0, getPartitionSize(index) - 1));
            case "cume_dist" ->
                createFractions(index ->
                        (order.getPeers().ends()[index] - partitionStarts[index]) / (double) getPartitionSize(index));
            case "ntile" -> createNumbers(this::computeTile);
            case "lag" -> shiftValues(-1);
            case "lead" -> shiftValues(1);
            case "first_value" -> selectFromFrames(false);
            case "last_value" -> selectFromFrames(true);
            default -> aggregateFrames();
        };
    }

    private ColumnVector createNumbers(IntUnaryOperator number) {
        long[] values = new long[rows.getRowCount()];
        Arrays.setAll(values, number::applyAsInt);
        return new LongVector(SqlType.BIGINT, values.length, null, values);
    }

    private ColumnVector createFractions(IntToDoubleFunction fraction) {
        return ColumnVector.of(
                SqlType.DOUBLE,
                IntStream.range(0, rows.getRowCount())
                        .mapToObj(fraction::applyAsDouble)
                        .toList());
    }

    private int getPartitionSize(int index) {
        return order.getPartitions().ends()[index] - order.getPartitions().starts()[index];
    }

    /** If the tiles cannot have equal sizes, the first ones have one more row. */
    private int computeTile(int index) {
        ColumnVector argument = rows.getColumn(call.arguments().getFirst());
        int partitionStart = order.getPartitions().starts()[index];
        if (!(argument.getValue(index) instanceof Long tileCount
                && tileCount > 0
                && tileCount.equals(argument.getValue(partitionStart)))) {
            throw new FallbackException("the argument of ntile is not one positive number");
        }
        long smallSize = getPartitionSize(index) / tileCount;
        long largeCount = getPartitionSize(index) % tileCount;
        int position = index - partitionStart;
        return 1
                + (int)
                        (position < largeCount * (smallSize + 1)
                                ? position / (smallSize + 1)
                                : (position - largeCount) / smallSize);
    }

    private ColumnVector computeDenseRanks() {
        int[] ranks = new int[rows.getRowCount()];
        for (int index = 0; index < ranks.length; index++) {
            int previousRank = order.getPartitions().starts()[index] == index ? 0 : ranks[index - 1];
            ranks[index] = previousRank + (order.getPeers().starts()[index] == index ? 1 : 0);
        }
        return createNumbers(index -> ranks[index]);
    }

    private ColumnVector shiftValues(int direction) {
        RowBatch arguments = rows.getColumns(call.arguments());
        int argumentCount = call.arguments().size();
        VectorBuilder builder = new VectorBuilder(call.symbol().type(), rows.getRowCount());
        for (int index = 0; index < rows.getRowCount(); index++) {
            Long offset = argumentCount > 1 ? (Long) arguments.getColumn(1).getValue(index) : Long.valueOf(1);
            if (offset == null) {
                builder.appendNull();
                continue;
            }
            long source = index + direction * offset;
            if (source >= order.getPartitions().starts()[index]
                    && source < order.getPartitions().ends()[index]) {
                builder.appendValue(arguments.getColumn(0).getValue((int) source));
            } else {
                builder.appendValue(argumentCount > 2 ? arguments.getColumn(2).getValue(index) : null);
            }
        }
        return builder.build();
    }

    private int[] findFrameBounds(boolean isEnd) {
        WindowCall.Frame frame = call.frame();
        WindowCall.Bound bound = isEnd ? frame.end() : frame.start();
        if (frame.unit() == WindowCall.FrameUnit.RANGE && bound.offset() != null) {
            return new RangeBounds(call.orderBy().getFirst(), rows, order, execution)
                    .findIndexes(bound.kind(), bound.offset(), isEnd);
        }
        int[] indexes = new int[rows.getRowCount()];
        Arrays.setAll(indexes, index -> isEnd ? order.findFrameEnd(frame, index) : order.findFrameStart(frame, index));
        return indexes;
    }

    private ColumnVector selectFromFrames(boolean selectsLast) {
        int[] starts = findFrameBounds(false);
        int[] ends = findFrameBounds(true);
        int[] sources = new int[rows.getRowCount()];
        Arrays.setAll(
                sources, index -> starts[index] < ends[index] ? (selectsLast ? ends[index] - 1 : starts[index]) : -1);
        return rows.getColumns(call.arguments()).getColumn(0).gather(sources, sources.length);
    }

    /** A frame with the same start as the previous one extends that one's state. */
    private ColumnVector aggregateFrames() {
        int[] starts = findFrameBounds(false);
        int[] ends = findFrameBounds(true);
        Supplier<Accumulator> factory = Objects.requireNonNull(Accumulator.findFactory(call.function()));
        ColumnVector values = selectAggregatedValues();
        VectorBuilder builder = new VectorBuilder(call.symbol().type(), rows.getRowCount());
        Accumulator state = null;
        int stateStart = 0;
        int stateEnd = 0;
        for (int index = 0; index < rows.getRowCount(); index++) {
            int start = starts[index];
            int end = Math.max(start, ends[index]);
            if (state == null || start != stateStart || end < stateEnd) {
                state = factory.get();
                state.reserveGroups(1);
                stateStart = start;
                stateEnd = start;
            }
            execution.chargeRows(end - stateEnd);
            state.addRange(values, stateEnd, end);
            stateEnd = end;
            builder.appendValue(state.getResult(0));
        }
        return builder.build();
    }

    /** Returns the argument, with NULL for the rows that FILTER excludes. */
    private ColumnVector selectAggregatedValues() {
        long[] flags = call.filter() == null ? null : ((LongVector) rows.getColumn(call.filter())).getValues();
        IntArrayList included = new IntArrayList(rows.getRowCount());
        int[] sources = new int[rows.getRowCount()];
        for (int index = 0; index < sources.length; index++) {
            sources[index] = flags == null || flags[index] != 0 ? included.size() : -1;
            if (sources[index] >= 0) {
                included.add(index);
            }
        }
        ColumnVector values = call.arguments().isEmpty()
                ? new LongVector(SqlType.BOOLEAN, included.size(), null, new long[included.size()])
                : rows.selectRows(included.elements(), included.size())
                        .getColumns(call.arguments())
                        .getColumn(0);
        return values.gather(sources, sources.length);
    }
}
