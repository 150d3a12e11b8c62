package io.wharf.executor.distributed;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.Values;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** One input of a join, with the expression over its outputs that the join equates with one of the other input. */
record JoinInput(Plan plan, Expression key) {
    /** An input is clustered if no key range reads more than this multiple of its share. Sorting costs about as much. */
    private static final int MAX_READ_AMPLIFICATION = 4;

    /** With fewer ranges, an input of which each range reads everything would pass as clustered. */
    private static final int MIN_TESTED_RANGE_COUNT = 2 * MAX_READ_AMPLIFICATION;

    /** The least key of a file, and the file's row count. */
    private record FileStart(Expression.Constant key, int rowCount) {
        Object getValue() {
            return Objects.requireNonNull(key.value());
        }
    }

    /** Returns at most {@code rangeCount - 1} ascending keys that divide the files of {@code inputs} evenly. */
    static List<Expression.Constant> chooseBoundaries(List<JoinInput> inputs, int rangeCount, PartPlanner planner) {
        List<FileStart> starts = inputs.stream()
                .flatMap(input -> input.listFileStarts(planner).stream())
                .sorted(Comparator.comparing(FileStart::getValue, Values::compareValues))
                .toList();
        long rangeRowCount =
                Math.ceilDiv(starts.stream().mapToLong(FileStart::rowCount).sum(), rangeCount);
        List<Expression.Constant> boundaries = new ArrayList<>();
        long rowCount = 0;
        for (int index = 1; index < starts.size(); index++) {
            rowCount += starts.get(index - 1).rowCount;
            if (rowCount >= rangeRowCount * (boundaries.size() + 1)
                    && Values.compareValues(
                                    starts.get(index - 1).getValue(),
                                    starts.get(index).getValue())
                            < 0) {
                boundaries.add(starts.get(index).key);
            }
        }
        return boundaries;
    }

    /** Returns the rows whose key is in the range with {@code rangeIndex}. The first range also has the NULL keys. */
    Plan selectRange(List<Expression.Constant> boundaries, int rangeIndex) {
        List<Expression> conjuncts = new ArrayList<>();
        if (rangeIndex > 0) {
            conjuncts.add(new Expression.Comparison(
                    ComparisonOperator.GREATER_OR_EQUAL, key, boundaries.get(rangeIndex - 1)));
        }
        if (rangeIndex < boundaries.size()) {
            Expression isBelow = new Expression.Comparison(ComparisonOperator.LESS, key, boundaries.get(rangeIndex));
            conjuncts.add(rangeIndex > 0 ? isBelow : new Expression.Or(List.of(isBelow, new Expression.IsNull(key))));
        }
        return conjuncts.isEmpty() ? plan : new Plan.Filter(plan, Expressions.combineConjuncts(conjuncts));
    }

    /**
     * Returns whether pruning keeps each of about {@code rangeCount} key ranges near its share of the rows, or below its share of the
     * {@code otherRowCount} rows of the other input. So a few files that span all keys do not make a smaller input unclustered.
     */
    boolean isClustered(int rangeCount, long otherRowCount, PartPlanner planner) {
        int fileCount = listFileStarts(planner).size();
        if (fileCount == 0) {
            return false;
        }
        int testedCount = Math.min(fileCount, Math.max(rangeCount, MIN_TESTED_RANGE_COUNT));
        List<Expression.Constant> boundaries = chooseBoundaries(List.of(this), testedCount, planner);
        long rowCount = planner.countRows(plan);
        long maxRowCount = Math.max(
                MAX_READ_AMPLIFICATION * rowCount / testedCount,
                Math.min(rowCount / MIN_TESTED_RANGE_COUNT, otherRowCount / rangeCount));
        return IntStream.rangeClosed(0, boundaries.size())
                .allMatch(index -> planner.countRows(selectRange(boundaries, index)) <= maxRowCount);
    }

    /** Returns the number of files that can start a range. */
    int countFiles(PartPlanner planner) {
        return listFileStarts(planner).size();
    }

    /** Returns an empty list unless the key is a column of a table. */
    private List<FileStart> listFileStarts(PartPlanner planner) {
        Expression origin = key;
        for (Plan node : PlanFragments.listNodes(plan)) {
            if (!(origin instanceof Expression.Column(Symbol symbol))) {
                break;
            }
            if (node instanceof Plan.Project project) {
                origin = project.assignments().stream()
                        .filter(assignment -> assignment.symbol().equals(symbol))
                        .map(Plan.Assignment::expression)
                        .findFirst()
                        .orElse(origin);
            } else if (node instanceof Plan.TableScan scan && scan.columns().contains(symbol)) {
                return listFileStarts(
                        Objects.requireNonNull(planner.createPart(plan).tables().get(scan.table())),
                        scan.table().columns().get(scan.columns().indexOf(symbol)));
            }
        }
        return List.of();
    }

    private static List<FileStart> listFileStarts(List<Segment> segments, ColumnDefinition column) {
        List<FileStart> starts = new ArrayList<>();
        for (Segment segment : segments) {
            ColumnStatistics statistics =
                    segment.data() instanceof DataFile file ? file.findStatistics(column.id()) : null;
            if (statistics != null && statistics.lowerBound() != null) {
                starts.add(new FileStart(
                        new Expression.Constant(column.type(), statistics.lowerBound()),
                        segment.data().getRowCount()));
            }
        }
        return starts;
    }
}
