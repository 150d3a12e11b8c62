package io.wharf.executor.local.projection;

import com.google.common.math.LongMath;
import io.wharf.common.WharfException;
import io.wharf.data.DateTimes;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Evaluator;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.local.runtime.Rows;
import io.wharf.executor.local.scan.ProjectionSelection;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionShape;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the totals of one execution by intervals in which no {@link TimeStep} changes. A window may be open or mostly empty, so each read
 * divides only its first part, and has one more interval for the remainder. If that has rows, the next read starts at the first of them.
 */
final class TimeIntervals {
    /** About 3,000 years. Beyond it, each timestamp is an interval of its own. */
    private static final long MAX_ORDINARY_MICROS = 100_000_000_000_000_000L;

    private static final int MAX_INTERVAL_COUNT = 4096;

    /** The first read divides at most this many intervals after the current time. */
    private static final int FUTURE_INTERVAL_COUNT = 2;

    private final List<LongUnaryOperator> distances = new ArrayList<>();
    private final Collection<TimeStep> steps;
    private final SqlType timeType;
    private final Execution execution;

    private TimeIntervals(Collection<TimeStep> steps, SqlType timeType, Execution execution) {
        this.steps = steps;
        this.timeType = timeType;
        this.execution = execution;
    }

    /** Returns null if one of {@code steps} has no intervals in {@code execution}. */
    static @Nullable TimeIntervals bindSteps(
            Collection<TimeStep> steps, SqlType timeType, Rows leftRows, Execution execution) {
        TimeIntervals intervals = new TimeIntervals(steps, timeType, execution);
        try {
            for (TimeStep step : steps) {
                LongUnaryOperator stepDistances = step.bindDistances(leftRows, execution);
                if (stepDistances == null) {
                    return null;
                }
                intervals.distances.add(stepDistances);
            }
        } catch (WharfException failure) {
            // No row may need the argument that fails.
            execution.getContext().cancellation().throwIfCancelled();
            if (!failure.getSqlState().isDataException()) {
                throw failure;
            }
            return null;
        }
        return intervals;
    }

    static boolean isOrdinary(long micros) {
        return micros > -MAX_ORDINARY_MICROS && micros < MAX_ORDINARY_MICROS;
    }

    /**
     * Returns the results of {@link ProjectionReader#readTotals}. If there are steps, the first column has a time of the interval in place
     * of its index. Returns null if a {@linkplain TimeStep#isRounded rounded} step changes within an interval.
     */
    @Nullable
    List<RowBatch> readTotals(
            ProjectionSelection selection, List<Integer> groupColumnIndexes, List<ProjectionShape.Measure> measures) {
        if (selection.isEmpty()) {
            return List.of();
        } else if (steps.isEmpty()) {
            return List.of(selection.readTotals(
                    new long[] {selection.minimumTime()}, groupColumnIndexes, measures, execution));
        }
        List<RowBatch> batches = new ArrayList<>(1);
        ProjectionSelection remainder = isOrdinaryTime(selection.minimumTime()) ? selection : skipToFirstRow(selection);
        for (long currentTime = getCurrentTime(); ; currentTime = Long.MAX_VALUE) {
            LongArrayList starts = new LongArrayList();
            boolean hasRemainder = divideTimes(remainder, currentTime, starts);
            long[] times = starts.toLongArray();
            if (!holdsAtEnds(times, hasRemainder, remainder.maximumTime())) {
                return null;
            }
            RowBatch totals = remainder.readTotals(times, groupColumnIndexes, measures, execution);
            batches.add(replaceIndexes(totals, times, hasRemainder ? times.length - 1 : -1));
            if (batches.getLast().rowCount() == totals.rowCount()) {
                return batches;
            }
            remainder = skipToFirstRow(remainder.restrictTimes(times[times.length - 1], false));
        }
    }

    /** Returns whether the steps' functions are defined for {@code time}. */
    private boolean isOrdinaryTime(long time) {
        return switch (timeType.kind()) {
            case DATE -> Math.abs((double) time) < (double) MAX_ORDINARY_MICROS / DateTimes.MICROS_PER_DAY;
            case TIMESTAMP, TIMESTAMPTZ -> isOrdinary(time);
            case SMALLINT -> time == (short) time;
            case INTEGER -> time == (int) time;
            default -> time != Long.MIN_VALUE;
        };
    }

    private long getCurrentTime() {
        long micros = System.currentTimeMillis() * 1000;
        return Vectors.isInteger(timeType)
                ? Long.MAX_VALUE
                : timeType.kind() == TypeKind.DATE ? micros / DateTimes.MICROS_PER_DAY : micros;
    }

    /** If no row has a time, the result keeps one interval, which is empty. */
    private ProjectionSelection skipToFirstRow(ProjectionSelection selection) {
        long[] firstTime = {selection.maximumTime() == Long.MAX_VALUE - 1 ? Long.MAX_VALUE - 2 : selection.maximumTime()
        };
        selection
                .restrictTimes(selection.minimumTime(), false)
                .readRows(
                        List.of(selection.scan().getShape().getTimeColumnIndex()),
                        ProjectionReader.TimeOrder.ASCENDING,
                        1,
                        execution,
                        batch -> {
                            firstTime[0] = ((LongVector) batch.getColumn(0)).getLong(0);
                            return false;
                        });
        return selection.restrictTimes(firstTime[0], selection.includesNullTimes());
    }

    /** Adds the first time of each interval to {@code starts}, and returns whether the last one is an undivided remainder. */
    private boolean divideTimes(ProjectionSelection selection, long currentTime, LongArrayList starts) {
        int futureCount = 0;
        for (long time = selection.minimumTime(); ; ) {
            starts.add(time);
            futureCount += time > currentTime ? 1 : 0;
            boolean isOrdinary = isOrdinaryTime(time);
            if (starts.size() > 1
                    && (!isOrdinary || starts.size() > MAX_INTERVAL_COUNT || futureCount > FUTURE_INTERVAL_COUNT)) {
                return true;
            }
            long distance = isOrdinary ? Long.MAX_VALUE : 1;
            for (int index = 0; isOrdinary && index < distances.size(); index++) {
                distance = Math.min(distance, distances.get(index).applyAsLong(time));
            }
            long nextTime = LongMath.saturatedAdd(time, distance);
            if (isOrdinary && !Vectors.isInteger(timeType)) {
                // An infinite time may have another result than all finite ones.
                nextTime = Math.min(
                        nextTime, timeType.kind() == TypeKind.DATE ? DateTimes.INFINITE_DATE : MAX_ORDINARY_MICROS);
            }
            if (nextTime > selection.maximumTime() || nextTime == time) {
                return false;
            }
            time = nextTime;
        }
    }

    private boolean holdsAtEnds(long[] starts, boolean hasRemainder, long maximumTime) {
        int count = !isOrdinaryTime(starts[0]) ? 0 : hasRemainder ? starts.length - 1 : starts.length;
        for (TimeStep step : steps) {
            if (step.isRounded() && count > 0) {
                long[] ends = new long[count];
                Arrays.setAll(ends, index -> index + 1 < starts.length ? starts[index + 1] - 1 : maximumTime);
                RowBatch first = evaluateStep(step, starts, count);
                RowBatch last = evaluateStep(step, ends, count);
                if (!IntStream.range(0, count)
                        .allMatch(
                                index -> Vectors.areNotDistinct(first.getColumn(0), index, last.getColumn(0), index))) {
                    return false;
                }
            }
        }
        return true;
    }

    private RowBatch evaluateStep(TimeStep step, long[] times, int count) {
        EntryPipeline pipeline = step.pipeline();
        Symbol time = pipeline.getScan()
                .getSymbols()
                .get(pipeline.getScan().getShape().getTimeColumnIndex());
        Rows rows = Rows.of(List.of(time), new RowBatch(List.of(new LongVector(timeType, count, null, times)), count));
        return Evaluator.evaluateVectors(List.of(step.inlineColumns()), rows, execution);
    }

    /** Also removes the rows of the interval {@code remainderIndex}. */
    private RowBatch replaceIndexes(RowBatch totals, long[] starts, int remainderIndex) {
        long[] intervalIndexes = ((LongVector) totals.getColumn(0)).getValues();
        long[] times = new long[totals.rowCount()];
        boolean[] nulls = null;
        IntArrayList rowIndexes = new IntArrayList(times.length);
        for (int row = 0; row < times.length; row++) {
            int intervalIndex = (int) intervalIndexes[row];
            if (intervalIndex == starts.length) {
                nulls = nulls == null ? new boolean[times.length] : nulls;
                nulls[row] = true;
            } else {
                times[row] = starts[intervalIndex];
            }
            if (intervalIndex != remainderIndex) {
                rowIndexes.add(row);
            }
        }
        List<ColumnVector> columns = new ArrayList<>(totals.columns());
        columns.set(0, new LongVector(timeType, times.length, nulls, times));
        RowBatch result = new RowBatch(columns, times.length);
        return rowIndexes.size() == times.length ? result : result.gather(rowIndexes.elements(), rowIndexes.size());
    }
}
