package io.wharf.executor.local.scan;

import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The conditions on a table scan, sorted into those that zone maps and indexes can answer and the rest. */
record ScanFilter(
        List<RangeFinder.Source> ranges,
        List<IndexProbe.Source> probes,
        List<Expression> residualConditions,
        boolean hasEquality) {
    /** A set of ranges is a bit mask. */
    private static final int MAX_RANGE_COUNT = Integer.SIZE - 2;

    static ScanFilter analyzeConditions(Plan.TableScan scan, List<Expression> conditions) {
        RangeFinder rangeFinder = new RangeFinder(scan);
        List<RangeFinder.Source> ranges = new ArrayList<>();
        List<IndexProbe.Source> probes = new ArrayList<>();
        List<Expression> residualConditions = new ArrayList<>();
        boolean hasEquality = false;
        for (Expression condition : conditions) {
            RangeFinder.Source range = ranges.size() < MAX_RANGE_COUNT ? rangeFinder.findExactRange(condition) : null;
            if (range != null) {
                ranges.add(range);
                hasEquality |= ((Expression.Comparison) condition).operator() == ComparisonOperator.EQUAL;
                continue;
            }
            residualConditions.add(condition);
            IndexProbe.Source probe = new ProbeFinder(scan).findSource(condition);
            if (probe != null) {
                probes.add(probe);
            }
            if (probe != null && !ProbeFinder.hasInequality(condition)) {
                hasEquality = true;
            } else {
                rangeFinder.listImpliedRanges(condition).stream()
                        .limit(MAX_RANGE_COUNT - ranges.size())
                        .forEach(ranges::add);
            }
        }
        return new ScanFilter(ranges, probes, residualConditions, hasEquality);
    }

    ScanFilter addProbe(IndexProbe.Source probe) {
        return new ScanFilter(
                ranges, Stream.concat(probes.stream(), Stream.of(probe)).toList(), residualConditions, true);
    }

    /** Returns at most one range for each column. */
    List<ColumnRange> bindRanges(Execution execution) {
        List<ColumnRange> bound = new ArrayList<>(ranges.size());
        for (RangeFinder.Source source : ranges) {
            ColumnRange range = source.binder().apply(execution);
            if (range == null) {
                continue;
            }
            int index = 0;
            while (index < bound.size()
                    && bound.get(index).column().id() != range.column().id()) {
                index++;
            }
            if (index < bound.size()) {
                bound.set(index, bound.get(index).intersectRange(range));
            } else {
                bound.add(range);
            }
        }
        return bound;
    }

    /** Includes a probe for each of {@code boundRanges} that is a single value, and at most one range for each column. */
    List<IndexProbe> bindProbes(List<ColumnRange> boundRanges, @Nullable IndexProbe extraProbe, Execution execution) {
        List<IndexProbe> bound = new ArrayList<>(2);
        for (ColumnRange range : boundRanges) {
            if (range.isSingleValue()) {
                ColumnVector key = new LongVector(range.column().type(), 1, null, new long[] {range.minimum()});
                bound.add(new IndexProbe.Keys(new KeyFilter(List.of(range.column()), new RowBatch(List.of(key), 1))));
            }
        }
        for (IndexProbe.Source source : probes) {
            IndexProbe probe = source.bindProbe(execution);
            if (probe != null) {
                addBoundProbe(bound, probe);
            }
        }
        if (extraProbe != null) {
            addBoundProbe(bound, extraProbe);
        }
        return bound;
    }

    private static void addBoundProbe(List<IndexProbe> bound, IndexProbe probe) {
        for (int index = 0; index < bound.size(); index++) {
            if (probe instanceof IndexProbe.Range added
                    && bound.get(index) instanceof IndexProbe.Range known
                    && known.column().equals(added.column())) {
                bound.set(
                        index,
                        new IndexProbe.Range(
                                added.column(), added.range().intersectRange(known.range()), added.sample()));
                return;
            }
        }
        bound.add(probe);
    }
}
