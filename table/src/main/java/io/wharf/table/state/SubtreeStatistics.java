package io.wharf.table.state;

import io.wharf.table.ColumnStatistics;
import io.wharf.table.Segment;
import io.wharf.table.StatisticsSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The index over file bounds: the union of the statistics of the files in one subtree of a {@link SegmentTree}. A column's
 * union is computed when a query first needs it. Versions share subtrees, so a commit invalidates only one path.
 */
final class SubtreeStatistics {
    /** A smaller subtree has no union, which would cost more memory than it saves time. */
    static final int MIN_FILE_COUNT = 16;
    /** The two halves of a larger subtree are computed in parallel. */
    private static final int MIN_PARALLEL_FILE_COUNT = 16_384;

    /** Replaced as a whole. An entry that a race loses is computed again. */
    private volatile Map<Integer, ColumnStatistics> unionsByColumnId = Map.of();

    /** Adds to {@code output} the segments under {@code node} that {@link TableSnapshot#selectSegments} returns. */
    static void selectSegments(
            SegmentTree.@Nullable Node node, Predicate<StatisticsSource> mayMatch, List<Segment> output) {
        if (node == null || (node.statistics != null && !mayMatch.test(columnId -> getUnion(node, columnId)))) {
            return;
        }
        selectSegments(node.left, mayMatch, output);
        if (node.segment.getLiveRowCount() > 0
                && (!(node.segment.getRows() instanceof StoredFile file) || mayMatch.test(file))) {
            output.add(node.segment.asSegment());
        }
        selectSegments(node.right, mayMatch, output);
    }

    private static ColumnStatistics getUnion(SegmentTree.Node node, int columnId) {
        SubtreeStatistics statistics = node.statistics;
        if (statistics == null) {
            return computeUnion(node, columnId);
        }
        ColumnStatistics union = statistics.unionsByColumnId.get(columnId);
        if (union == null) {
            union = computeUnion(node, columnId);
            Map<Integer, ColumnStatistics> unions = new HashMap<>(statistics.unionsByColumnId);
            unions.put(columnId, union);
            statistics.unionsByColumnId = Map.copyOf(unions);
        }
        return union;
    }

    private static ColumnStatistics computeUnion(SegmentTree.Node node, int columnId) {
        ColumnStatistics own = Objects.requireNonNullElse(
                node.segment.getRows() instanceof StoredFile file ? file.readStatistics(columnId) : null,
                ColumnStatistics.UNKNOWN);
        if (isLargeAndUnknown(node.left, columnId) && isLargeAndUnknown(node.right, columnId)) {
            return Stream.of(node.left, node.right)
                    .parallel()
                    .map(child -> getUnion(child, columnId))
                    .reduce(own, ColumnStatistics::union);
        }
        ColumnStatistics union = node.left == null ? own : own.union(getUnion(node.left, columnId));
        return node.right == null ? union : union.union(getUnion(node.right, columnId));
    }

    private static boolean isLargeAndUnknown(SegmentTree.@Nullable Node node, int columnId) {
        return node != null
                && node.size >= MIN_PARALLEL_FILE_COUNT
                && node.statistics != null
                && !node.statistics.unionsByColumnId.containsKey(columnId);
    }
}
