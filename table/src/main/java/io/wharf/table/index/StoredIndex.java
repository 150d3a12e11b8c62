package io.wharf.table.index;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.table.key.KeyRange;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One index of a table at one version. Each live row whose id is in {@code coveredIds} has its entry in one of {@code runs}. A row
 * version never changes, so a repeated entry is harmless, and the deletion masks decide which entries count.
 *
 * @param evaluatorVersion the lowest {@link IndexLayout#getEvaluatorVersion} among the releases that computed the content
 */
public record StoredIndex(
        IndexLayout layout, List<IndexRun> runs, ImmutableRangeSet<Long> coveredIds, int evaluatorVersion) {
    static StoredIndex createEmpty(IndexLayout layout) {
        return new StoredIndex(layout, List.of(), ImmutableRangeSet.of(), 0);
    }

    public boolean isEmpty() {
        return coveredIds.isEmpty();
    }

    /** Returns whether some of the content is from a release in which the index's expressions had other results. */
    boolean isOutdated() {
        return !isEmpty() && evaluatorVersion < layout.getEvaluatorVersion();
    }

    /** Returns what a search may use: this index, or an empty one if it {@link #isOutdated}. */
    StoredIndex hideOutdatedContent() {
        return isOutdated() ? createEmpty(layout) : this;
    }

    /** Returns this index with the runs and covered ids of {@code content}, after adding {@code rowIdOffset} to their ids. */
    StoredIndex addContent(IndexRecord content, long rowIdOffset) {
        int addedVersion = content.getCoveredIdBoundsCount() == 0 ? evaluatorVersion : content.getEvaluatorVersion();
        return new StoredIndex(
                layout,
                Stream.concat(
                                runs.stream(),
                                content.getRunsList().stream().map(run -> IndexRun.decodeRun(run, rowIdOffset)))
                        .toList(),
                coveredIds.union(decodeCoveredIds(content, rowIdOffset)),
                isEmpty() ? addedVersion : Math.min(evaluatorVersion, addedVersion));
    }

    static RangeSet<Long> decodeCoveredIds(IndexRecord content, long rowIdOffset) {
        RangeSet<Long> ids = TreeRangeSet.create();
        for (List<Long> bounds : Lists.partition(content.getCoveredIdBoundsList(), 2)) {
            ids.add(Range.closedOpen(bounds.getFirst() + rowIdOffset, bounds.getLast() + rowIdOffset));
        }
        return ids;
    }

    public IndexRecord encodeIndex() {
        return encodeIndex(run -> run.encodeRun(0));
    }

    IndexRecord encodeIndex(Function<IndexRun, IndexRunRecord.Builder> encodeRun) {
        IndexRecord.Builder stored =
                IndexRecord.newBuilder().setLayoutId(layout.getId()).setEvaluatorVersion(evaluatorVersion);
        runs.forEach(run -> stored.addRuns(encodeRun.apply(run)));
        coveredIds
                .asRanges()
                .forEach(range ->
                        stored.addCoveredIdBounds(range.lowerEndpoint()).addCoveredIdBounds(range.upperEndpoint()));
        return stored.build();
    }

    @Nullable
    IndexRun findRun(long runId) {
        return runs.stream().filter(run -> run.getId() == runId).findFirst().orElse(null);
    }

    /** Returns a new map, in the order of the runs. */
    Map<Long, IndexRun> mapRunsById() {
        Map<Long, IndexRun> runsById = new LinkedHashMap<>();
        runs.forEach(run -> runsById.put(run.getId(), run));
        return runsById;
    }

    public long countEntries() {
        return runs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }

    public boolean coversSegment(TableSegment segment) {
        return coveredIds.encloses(Range.closedOpen(segment.getFirstRowId(), segment.getEndRowId()));
    }

    /** Returns, in order, the segments with live rows that the runs do not answer for, in time that depends on their number. */
    public List<TableSegment> listUncoveredSegments(SegmentTree tree) {
        return listUncoveredSegments(tree, 0, Long.MAX_VALUE);
    }

    /** The same for the segments from {@code fromRowId} to before {@code toRowId}, which are bounds of spaces. */
    List<TableSegment> listUncoveredSegments(SegmentTree tree, long fromRowId, long toRowId) {
        return collectSegments(
                tree,
                ids -> ids.upperEndpoint() <= fromRowId || ids.lowerEndpoint() >= toRowId
                        ? List.of()
                        : tree.listSegments(
                                Math.max(fromRowId, ids.lowerEndpoint()), Math.min(toRowId, ids.upperEndpoint())));
    }

    /** The same for the segments whose keys overlap {@code range}. */
    public List<TableSegment> listUncoveredSegments(SegmentTree tree, KeyRange range) {
        return collectSegments(tree, ids -> tree.listSegments(ids.lowerEndpoint(), ids.upperEndpoint(), range));
    }

    private List<TableSegment> collectSegments(SegmentTree tree, Function<Range<Long>, List<TableSegment>> select) {
        List<TableSegment> segments = new ArrayList<>();
        for (Range<Long> ids : listUncoveredIds(tree)) {
            select.apply(ids).stream()
                    .filter(segment -> segment.getLiveRowCount() > 0)
                    .forEach(segments::add);
        }
        return segments;
    }

    /** Returns ascending ranges that have the whole of each segment with an uncovered id, and no id of another segment. */
    List<Range<Long>> listUncoveredIds(SegmentTree tree) {
        List<Range<Long>> ranges = new ArrayList<>();
        long startId = 0;
        for (Range<Long> covered : coveredIds.asRanges()) {
            addRange(tree, startId, covered.lowerEndpoint(), ranges);
            startId = covered.upperEndpoint();
        }
        addRange(tree, startId, Long.MAX_VALUE, ranges);
        return ranges;
    }

    List<TableSegment> listUncoveredFiles(SegmentTree tree) {
        return listUncoveredSegments(tree).stream()
                .filter(segment -> segment.getRows() instanceof StoredFile)
                .toList();
    }

    private static void addRange(SegmentTree tree, long startId, long endId, List<Range<Long>> output) {
        TableSegment first = startId < endId ? tree.findFirstEndingAfter(startId) : null;
        if (first == null || first.getFirstRowId() >= endId) {
            return;
        }
        boolean continuesLast = !output.isEmpty() && output.getLast().upperEndpoint() > first.getFirstRowId();
        output.add(Range.closedOpen(
                continuesLast ? output.removeLast().lowerEndpoint() : first.getFirstRowId(),
                Objects.requireNonNull(tree.findFloor(endId - 1)).getEndRowId()));
    }
}
