package io.wharf.table.projection.run;

import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the extremes of the groups whose most extreme entry is cancelled by one in another run. It splits their time ranges into
 * buckets, and reads the totals of those. Only a bucket whose own extreme is cancelled, and exceeds the best one so far, is split again.
 * Small buckets are merged entry by entry. One thread uses it once.
 */
final class ExtremeSearch {
    private static final int SPLIT_COUNT = 32;

    /** A range with no more entries is merged, which reads about as much as another split. */
    private static final long MAX_MERGED_ENTRY_COUNT = 2048;

    /** If a scan would have more ranges, so many extremes are cancelled that splits do not pay. */
    private static final int MAX_RANGE_COUNT = 16_384;

    private final RunSelection selection;
    private final Totals totals;
    private final List<Aggregate> extremes;

    /** For each of {@link #extremes}, the groups of {@link #totals} that hold the best value so far instead of a bound. */
    private final List<BitSet> searchedGroups = new ArrayList<>();

    private final List<TimeRanges.Range> mergedRanges = new ArrayList<>();

    private ExtremeSearch(RunSelection selection, Totals totals) {
        this.selection = selection;
        this.totals = totals;
        extremes = totals.getAggregates().stream().filter(Aggregate::isExtreme).toList();
    }

    /** {@code totals} and {@code entryCounts} are the results of {@link RunSelection#addSignedEntries} for {@code times}. */
    static void resolveExtremes(RunSelection selection, TimeRanges times, Totals totals, long[] entryCounts) {
        new ExtremeSearch(selection, totals).searchRanges(times, entryCounts);
    }

    private void searchRanges(TimeRanges times, long[] entryCounts) {
        BitSet searchedTags = findCancelledExtremes();
        if (searchedTags.isEmpty()) {
            return;
        }
        List<TimeRanges.Range> ranges = new ArrayList<>();
        for (TimeRanges.Range range : selection.clipToEntries(times).ranges()) {
            if (searchedTags.get(range.tag())) {
                addRange(range, entryCounts[range.tag()], ranges);
            }
        }
        while (!ranges.isEmpty()) {
            ranges = splitRanges(ranges);
        }
        mergedRanges.sort(Comparator.comparingLong(TimeRanges.Range::first));
        int nullTag = times.includesNull() && searchedTags.get(times.nullTag()) ? times.nullTag() : TimeRanges.NO_TAG;
        Totals netTotals = totals.createEmptyCopy();
        selection.addNetEntries(new TimeRanges(mergedRanges, nullTag), netTotals);
        var _ = offerTotals(netTotals, netTotals.listTags());
    }

    /** Clears the extremes that are only bounds, and returns the tags of those groups that have a value. */
    private BitSet findCancelledExtremes() {
        BitSet tags = new BitSet();
        int[] groupTags = totals.listTags();
        for (Aggregate aggregate : extremes) {
            Extreme extreme = getExtreme(totals, aggregate);
            BitSet groups = new BitSet();
            for (int group = 0; group < groupTags.length; group++) {
                if (extreme.getNetCount(group) <= 0) {
                    extreme.setResult(group, null);
                    if (totals.countValues(group, aggregate.columnIndex()) > 0) {
                        groups.set(group);
                        tags.set(groupTags[group]);
                    }
                }
            }
            searchedGroups.add(groups);
        }
        return tags;
    }

    private void addRange(TimeRanges.Range range, long entryCount, List<TimeRanges.Range> splitRanges) {
        boolean isSplit = entryCount > MAX_MERGED_ENTRY_COUNT
                && range.first() < range.last()
                && splitRanges.size() < MAX_RANGE_COUNT / SPLIT_COUNT;
        (isSplit ? splitRanges : mergedRanges).add(range);
    }

    /** Returns the buckets of {@code ranges} that must be split again. */
    private List<TimeRanges.Range> splitRanges(List<TimeRanges.Range> ranges) {
        TimeBuckets timeBuckets = TimeBuckets.getBuckets(selection.getLayout());
        List<TimeRanges.Range> buckets = ranges.stream()
                .flatMap(range -> range.splitRange(timeBuckets, SPLIT_COUNT).stream())
                .toList();
        Totals bucketTotals = totals.createEmptyCopy();
        long[] entryCounts = selection.addSignedEntries(TimeRanges.numberRanges(buckets), bucketTotals);
        int[] bucketIndexes = bucketTotals.listTags();
        int[] tags = new int[bucketIndexes.length];
        Arrays.setAll(tags, group -> buckets.get(bucketIndexes[group]).tag());
        BitSet openBuckets = new BitSet();
        offerTotals(bucketTotals, tags).stream().forEach(group -> openBuckets.set(bucketIndexes[group]));
        List<TimeRanges.Range> nextRanges = new ArrayList<>();
        openBuckets.stream().forEach(index -> addRange(buckets.get(index), entryCounts[index], nextRanges));
        return nextRanges;
    }

    /** Takes the exact extremes of {@code source}, and returns its groups that may hide a better one. It overwrites {@code tags}. */
    private BitSet offerTotals(Totals source, int[] tags) {
        RowBatch sourceGroups = source.buildGroups();
        int[] rows = Indexes.createRange(0, tags.length);
        totals.findGroups(sourceGroups::getColumn, _ -> rows, tags, tags.length);
        BitSet openGroups = new BitSet();
        for (int index = 0; index < extremes.size(); index++) {
            Aggregate aggregate = extremes.get(index);
            Extreme best = getExtreme(totals, aggregate);
            Extreme offered = getExtreme(source, aggregate);
            BitSet groups = searchedGroups.get(index);
            for (int row : rows) {
                if (groups.get(tags[row])
                        && offered.getNetCount(row) > 0
                        && best.exceedsValue(offered.getValue(row), best.getValue(tags[row]))) {
                    best.setResult(tags[row], offered.getValue(row));
                }
            }
            for (int row : rows) {
                if (groups.get(tags[row])
                        && source.countValues(row, aggregate.columnIndex()) > 0
                        && best.exceedsValue(offered.getValue(row), best.getValue(tags[row]))) {
                    openGroups.set(row);
                }
            }
        }
        return openGroups;
    }

    private static Extreme getExtreme(Totals totals, Aggregate aggregate) {
        return (Extreme) totals.getAccumulator(aggregate.kind(), aggregate.columnIndex());
    }
}
