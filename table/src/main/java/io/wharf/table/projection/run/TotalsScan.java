package io.wharf.table.projection.run;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.AllocationBudget;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionSpan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Adds the signed entries of some key ranges of all runs to totals. In each node it takes the largest cells that lie within one time
 * range, and descends only to the entries that those do not cover. One thread uses it once.
 */
final class TotalsScan {
    private static final int MAX_ROUND_PAGE_COUNT = 1024;
    private static final int MAX_ROUND_BYTES = 4 << 20;

    /** A cell that lies mostly in a range is taken, and the rest of it is subtracted. For a smaller cell, that saves no page. */
    private static final int MIN_SUBTRACTION_ENTRY_COUNT = 1024;

    private static final double MAX_EXCESS_SHARE = 0.4;

    private sealed interface Visit {}

    /** {@code ordinals} are the starts and ends of the ascending ranges of entries that remain to be added. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ChildVisit(KeyRange range, Part part, Node.Reference reference, int[] ordinals, boolean isSubtracted)
            implements Visit {}

    private record CellVisit(Part part, Node node, int cell, int grouping, int tag, boolean isSubtracted)
            implements Visit {}

    /** {@code part} is the last of {@code span}. */
    private record SpanVisit(Part part, ProjectionSpan span, int grouping, int tag) implements Visit {}

    private record StartedVisit(Visit visit, PageLoader.Request request) {}

    private final PageLoader loader;
    private final RunLayout layout;
    private final Totals totals;

    /** For each stored grouping, or null if it cannot serve {@link #totals}. */
    private final Totals.@Nullable Mapping[] mappings;

    /** The excess of the cells that were taken although they extend beyond their range. */
    private @Nullable Totals excess;

    private final boolean maySubtract;
    private final long[] entryCounts;
    private final Deque<Visit> visits = new ArrayDeque<>();

    private TotalsScan(PageLoader loader, Totals totals, int tagLimit) {
        this.loader = loader;
        this.totals = totals;
        layout = loader.getLayout();
        entryCounts = new long[tagLimit];
        maySubtract = !totals.hasExtremes();
        mappings = new Totals.Mapping[layout.getGroupings().size()];
        for (int index = 0; index < mappings.length; index++) {
            List<Integer> grouping = layout.getGroupings().get(index);
            mappings[index] = servesTotals(layout, grouping, totals)
                    ? totals.createMapping(grouping, layout.getAggregates())
                    : null;
        }
    }

    /** Returns the number of entries, of either sign, for each tag of {@code times}. */
    @CanIgnoreReturnValue
    static long[] addRuns(
            PageLoader loader, List<? extends ProjectionRun> runs, RowBatch prefixes, TimeRanges times, Totals totals) {
        TotalsScan scan = new TotalsScan(loader, totals, times.getTagLimit());
        for (KeyRange range : KeyRange.listRanges(loader.getLayout(), prefixes, times)) {
            for (ProjectionRun run : runs) {
                scan.addParts(range.restrictTo(run), run);
            }
            if (scan.visits.size() >= MAX_ROUND_PAGE_COUNT) {
                scan.runVisits();
            }
        }
        scan.runVisits();
        if (scan.excess != null) {
            totals.subtractTotals(scan.excess);
        }
        return scan.entryCounts;
    }

    static boolean hasStoredTotals(RunLayout layout, Totals totals) {
        return layout.getGroupings().stream().anyMatch(grouping -> servesTotals(layout, grouping, totals));
    }

    private static boolean servesTotals(RunLayout layout, List<Integer> grouping, Totals totals) {
        for (int column : totals.getGroupColumns()) {
            if (column >= layout.getPrefixCount() && !grouping.contains(column)) {
                return false;
            }
        }
        return layout.getAggregates().containsAll(totals.getAggregates());
    }

    private Totals selectTotals(boolean isSubtracted) {
        if (!isSubtracted) {
            return totals;
        }
        if (excess == null) {
            excess = totals.createEmptyCopy();
        }
        return excess;
    }

    private void addParts(KeyRange range, ProjectionRun run) {
        List<Part> parts = range.selectParts(run);
        int index = parts.size() - 1;
        while (index >= 0) {
            Part part = parts.get(index);
            SpanVisit span = findSpan(range, parts, index);
            if (span != null) {
                visits.add(span);
            } else if (range.mayOverlapTimes(part)) {
                visits.add(new ChildVisit(
                        range, part, part.getRoot(), new int[] {part.getFirstOrdinal(), part.getEndOrdinal()}, false));
            }
            index -= span == null ? 1 : span.span.getPartCount();
        }
    }

    /** Returns the longest span that ends with the part at {@code index}, lies within one time range, and has totals that serve. */
    private @Nullable SpanVisit findSpan(KeyRange range, List<Part> parts, int index) {
        Part last = parts.get(index);
        for (ProjectionSpan span : last.getDescriptor().getSpansList().reversed()) {
            if (span.getPartCount() <= index + 1) {
                ProjectionPart first =
                        parts.get(index + 1 - span.getPartCount()).getDescriptor();
                int tag = range.times()
                        .findContainingTag(
                                first.getMinTime(), last.getDescriptor().getMaxTime());
                int grouping = chooseGrouping(span::getPageLengths);
                if (tag != TimeRanges.NO_TAG && grouping >= 0 && SpanWriter.startsSpan(first, span)) {
                    return new SpanVisit(last, span, grouping, tag);
                }
            }
        }
        return null;
    }

    private void runVisits() {
        try (Reservation memory = Reservation.openForQuery()) {
            while (!visits.isEmpty()) {
                List<StartedVisit> round = new ArrayList<>();
                long roundBytes = 0;
                // The newest visits come first, which bounds the number of waiting ones.
                while (!visits.isEmpty()
                        && loader.getRequestCount() < MAX_ROUND_PAGE_COUNT
                        && roundBytes < MAX_ROUND_BYTES) {
                    Visit visit = visits.removeLast();
                    int oldRequestCount = loader.getRequestCount();
                    PageLoader.Request request = requestPage(visit);
                    roundBytes += (long) (loader.getRequestCount() - oldRequestCount) * request.getLength();
                    if (visit instanceof ChildVisit child && !child.reference.isLeaf() && request.isLoaded()) {
                        visitNode(child, request.getNode(child.reference));
                    } else {
                        round.add(new StartedVisit(visit, request));
                    }
                }
                memory.resizeTo(
                        roundBytes + 2 * (totals.getSizeBytes() + (excess == null ? 0 : excess.getSizeBytes())));
                loader.loadPages();
                while (!round.isEmpty()) {
                    AllocationBudget.runStreamingStep(() -> finishVisit(round.removeLast()));
                }
            }
        }
    }

    private PageLoader.Request requestPage(Visit visit) {
        return switch (visit) {
            case ChildVisit child -> loader.requestChild(child.part, child.reference);
            case SpanVisit span -> loader.requestSpan(span.span, span.grouping);
            case CellVisit cell -> loader.requestPage(cell.part, cell.node.getTotalsPage(cell.cell, cell.grouping));
        };
    }

    private void finishVisit(StartedVisit started) {
        switch (started.visit) {
            case ChildVisit child when child.reference.isLeaf() -> addLeaf(child, started.request.getLeaf());
            case ChildVisit child -> visitNode(child, started.request.getNode(child.reference));
            case SpanVisit(Part part, ProjectionSpan span, int grouping, int tag) -> {
                Totals.Mapping mapping = Objects.requireNonNull(mappings[grouping]);
                ColumnPage page = started.request.getColumns(mapping.types());
                totals.addTotals(page, mapping, 0, page.getRowCount(), tag, part.getKeyBounds(layout), 0);
                entryCounts[tag] += span.getEntryCount();
            }
            case CellVisit(Part _, Node node, int cell, int grouping, int tag, boolean isSubtracted) -> {
                Totals.Mapping mapping = Objects.requireNonNull(mappings[grouping]);
                int start = node.getFirstTotalsRow(cell, grouping);
                selectTotals(isSubtracted)
                        .addTotals(
                                started.request.getColumns(mapping.types()),
                                mapping,
                                start,
                                start + node.getTotalsRowCount(cell, grouping),
                                tag,
                                node.cellKeys,
                                cell);
                entryCounts[tag] +=
                        (isSubtracted ? -1L : 1L) * (node.cellEndOrdinals[cell] - node.cellFirstOrdinals[cell]);
            }
        }
    }

    private void visitNode(ChildVisit visit, Node node) {
        KeyRange range = visit.range;
        int firstChild = range.findStart(node.keys, 1) - 1;
        int endChild = Math.min(range.findEnd(node.keys, firstChild), node.getChildCount());
        if (firstChild >= endChild) {
            return;
        }
        OrdinalSet remaining = new OrdinalSet(visit.ordinals);
        remaining.removeRange(0, node.ordinals[firstChild]);
        remaining.removeRange(node.ordinals[endChild], Integer.MAX_VALUE);
        for (int cell = 0; cell < node.cellFirstOrdinals.length && !remaining.isEmpty(); cell++) {
            if (node.cellFirstOrdinals[cell] >= node.ordinals[endChild]) {
                break;
            }
            if (node.cellEndOrdinals[cell] > node.ordinals[firstChild]
                    && remaining.overlapsRange(node.cellFirstOrdinals[cell], node.cellEndOrdinals[cell])) {
                visitCell(visit, node, cell, remaining);
            }
        }
        for (int child = firstChild; child < endChild; child++) {
            if (remaining.overlapsRange(node.ordinals[child], node.ordinals[child + 1])
                    && range.mayOverlapKeys(node.keys, child)) {
                int[] ordinals = remaining.copyRange(node.ordinals[child], node.ordinals[child + 1]);
                visits.add(new ChildVisit(range, visit.part, node.getChild(child), ordinals, visit.isSubtracted));
            }
        }
    }

    /** Takes the cell's totals if they serve, and removes the entries that they cover or that the cell shows to be outside the range. */
    private void visitCell(ChildVisit visit, Node node, int cell, OrdinalSet remaining) {
        int start = node.cellFirstOrdinals[cell];
        int end = node.cellEndOrdinals[cell];
        KeyRange range = visit.range;
        TimeRanges times = range.times();
        int order = range.comparePrefix(node.cellKeys, cell);
        if (order != 0) {
            remaining.removeRange(order < 0 ? 0 : start, order < 0 ? end : Integer.MAX_VALUE);
            return;
        }
        int tag = times.nullTag();
        boolean overlaps = times.includesNull();
        TimeRanges excessTimes = null;
        LongVector firstTimes = layout.getTimes(node.cellKeys);
        if (!firstTimes.isNull(cell)) {
            ProjectionPart part = visit.part.getDescriptor();
            long firstTime = Math.max(firstTimes.getLong(cell), part.getMinTime());
            long lastTime = Math.min(node.cellLastTimes[cell], part.getMaxTime());
            tag = times.findContainingTag(firstTime, lastTime);
            overlaps = times.overlapsTimes(firstTime, lastTime);
            if (maySubtract && tag == TimeRanges.NO_TAG && end - start >= MIN_SUBTRACTION_ENTRY_COUNT) {
                excessTimes = times.findExcess(firstTime, lastTime, MAX_EXCESS_SHARE);
            }
            if (range.isSortedByTime() && (node.startsSeries(cell) || firstTime <= times.getFirstTime())) {
                remaining.removeRange(0, start);
            }
            if (range.isSortedByTime()
                    && (node.endsSeries(cell) || lastTime >= times.getLastTime())
                    && !(times.includesNull() && part.getHasNullTimes())) {
                remaining.removeRange(end, Integer.MAX_VALUE);
            }
        }
        boolean isUsable = (tag != TimeRanges.NO_TAG || excessTimes != null) && remaining.containsRange(start, end);
        int grouping = isUsable ? chooseGrouping(index -> node.getTotalsRowCount(cell, index)) : -1;
        if (grouping >= 0 && excessTimes != null) {
            tag = excessTimes.ranges().getFirst().tag();
            KeyRange excessRange = new KeyRange(layout, range.prefixes(), range.row(), excessTimes);
            visitNode(
                    new ChildVisit(
                            excessRange, visit.part, visit.reference, new int[] {start, end}, !visit.isSubtracted),
                    node);
        }
        if (grouping >= 0) {
            visits.add(new CellVisit(visit.part, node, cell, grouping, tag, visit.isSubtracted));
        }
        if (grouping >= 0 || !overlaps) {
            remaining.removeRange(start, end);
        }
    }

    /** Returns the smallest grouping of those that serve, or -1. A grouping without totals has the size 0. */
    private int chooseGrouping(IntUnaryOperator sizes) {
        int bestGrouping = -1;
        int bestSize = Integer.MAX_VALUE;
        for (int grouping = 0; grouping < mappings.length; grouping++) {
            int size = sizes.applyAsInt(grouping);
            if (mappings[grouping] != null && size > 0 && size < bestSize) {
                bestGrouping = grouping;
                bestSize = size;
            }
        }
        return bestGrouping;
    }

    private void addLeaf(ChildVisit visit, ColumnPage leaf) {
        RowBatch keys = leaf.getLeadingColumns(layout.getPrefixCount() + 1);
        int start = visit.range.findStart(keys, 0);
        int end = visit.range.findEnd(keys, start);
        int[] rows = new int[end - start];
        int[] tags = new int[end - start];
        int rowCount = 0;
        int baseOrdinal = visit.reference.firstOrdinal();
        for (int index = 0; index < visit.ordinals.length; index += 2) {
            rowCount = visit.range
                    .times()
                    .selectRows(
                            layout.getTimes(keys),
                            Math.max(start, visit.ordinals[index] - baseOrdinal),
                            Math.min(end, visit.ordinals[index + 1] - baseOrdinal),
                            rows,
                            tags,
                            rowCount);
        }
        for (int index = 0; index < rowCount; index++) {
            entryCounts[tags[index]] += visit.isSubtracted ? -1 : 1;
        }
        if (rowCount > 0) {
            int firstRow = rows[0];
            ColumnPage selected = leaf.sliceRows(firstRow, rows[rowCount - 1] + 1);
            for (int index = 0; index < rowCount; index++) {
                rows[index] -= firstRow;
            }
            selectTotals(visit.isSubtracted)
                    .addEntries(selected, selected.getLongs(layout.getTypes().size()), rows, tags, rowCount);
        }
    }
}
