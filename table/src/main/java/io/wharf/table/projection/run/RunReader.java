package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.TableStorage;
import io.wharf.table.page.PageReader;
import io.wharf.table.projection.ProjectionReader;
import io.wharf.table.projection.ProjectionReader.GroupValues;
import io.wharf.table.projection.ProjectionReader.Selection;
import io.wharf.table.projection.ProjectionReader.TimeOrder;
import io.wharf.table.projection.ProjectionShape;
import io.wharf.table.projection.ProjectionShape.Measure;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the sum of stored and in-memory runs. Creating it reads nothing. A negative net count is error XX001, and an overload 53000. Thread-safe. */
public final class RunReader implements ProjectionReader {
    private static final int SPLIT_COUNT = 64;

    private final PageReader pages;
    private final NodeCache nodes;
    private final SlidingTotals windows;
    private final RunLayout layout;
    private final List<? extends ProjectionRun> runs;

    public RunReader(TableStorage storage, ProjectionShape shape, List<? extends ProjectionRun> runs) {
        this(
                addresses -> () -> storage.getLookupAdmission()
                        .callRead(() -> storage.getPageReader().readPages(addresses)),
                NodeCache.SHARED,
                shape,
                runs);
    }

    RunReader(PageReader pages, NodeCache nodes, ProjectionShape shape, List<? extends ProjectionRun> runs) {
        this(pages, nodes, SlidingTotals.SHARED, shape, runs);
    }

    RunReader(
            PageReader pages,
            NodeCache nodes,
            SlidingTotals windows,
            ProjectionShape shape,
            List<? extends ProjectionRun> runs) {
        this.windows = windows;
        this.pages = pages;
        this.nodes = nodes;
        this.runs = runs;
        layout = new RunLayout(shape);
    }

    @Override
    public ProjectionShape getShape() {
        return layout.getShape();
    }

    @Override
    public RowBatch readTotals(
            Selection selection,
            List<Integer> groupColumnIndexes,
            List<Measure> measures,
            List<GroupValues> groupValues) {
        RunSelection entries = selectEntries(selection);
        TimeRanges times = TimeRanges.create(selection);
        Totals totals = new Totals(
                layout,
                groupColumnIndexes,
                Aggregate.listAggregates(measures, layout.getTypes()),
                groupValues.stream().map(GroupFilter::new).toList());
        if (!totals.hasExtremes()) {
            windows.addSignedEntries(entries, times, totals);
        } else if (TotalsScan.hasStoredTotals(layout, totals)) {
            ExtremeSearch.resolveExtremes(entries, times, totals, entries.addSignedEntries(times, totals));
        } else {
            entries.addNetEntries(times, totals);
        }
        return TotalsResult.buildRows(layout, totals, measures);
    }

    @Override
    public long[] splitTimes(long first, long last) {
        TimeRanges.Range whole = new TimeRanges.Range(first, last, 0);
        List<TimeRanges.Range> occupied = new RunSelection(
                        new PageLoader(layout, pages, nodes), runs, new RowBatch(List.of(), 1))
                .clipToEntries(new TimeRanges(List.of(whole), TimeRanges.NO_TAG))
                .ranges();
        // The first and the last interval may be empty, so that each other one is shorter than the whole.
        return Stream.concat(
                        Stream.of(first),
                        occupied.stream()
                                .flatMap(
                                        range -> range.splitRange(TimeBuckets.getBuckets(layout), SPLIT_COUNT).stream())
                                .flatMap(part -> part.last() < last
                                        ? Stream.of(part.first(), part.last() + 1)
                                        : Stream.of(part.first())))
                .mapToLong(Long::longValue)
                .distinct()
                .toArray();
    }

    @Override
    public RowStream readRows(
            Selection selection, List<Integer> columnIndexes, TimeOrder order, @Nullable Integer expectedRowCount) {
        return new EntryRows(SelectedEntries.openEntries(
                selectEntries(selection),
                TimeRanges.create(selection),
                columnIndexes,
                order,
                Objects.requireNonNullElse(expectedRowCount, Integer.MAX_VALUE)));
    }

    /** Returns all net entries in key order, also those with a negative count. */
    public EntrySource readEntries() {
        return EntryMerge.mergeAll(new PageLoader(layout, pages, nodes), runs);
    }

    private RunSelection selectEntries(Selection selection) {
        return new RunSelection(new PageLoader(layout, pages, nodes), runs, selection.prefixes());
    }
}
