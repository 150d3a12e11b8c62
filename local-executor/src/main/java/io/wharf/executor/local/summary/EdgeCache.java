package io.wharf.executor.local.summary;

import com.google.common.collect.Iterables;
import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.List;

/** The {@link EdgeRows} of a {@link BucketList}. It reads ahead when a bound moves in small steps. */
final class EdgeCache {
    private static final int MAX_EDGE_COUNT = 6;
    private static final double TARGET_ROW_COUNT = 8192;
    private static final double TARGET_SIZE_BYTES = 256 << 10;

    /** A scan that finds few rows says little about the density further on. */
    private static final double MAX_GROWTH_FACTOR = 8;

    /** Reading ahead must serve at least this many steps. */
    private static final int MIN_STEP_COUNT = 3;

    /** The part of the lookahead that is also read behind a bound, for queries that arrive out of order. */
    private static final int LOOKBEHIND_DIVISOR = 8;

    private final List<EdgeRows> edges = new ArrayList<>();

    /** The length of a range with about the target number of rows, by the last scan. */
    private double lookahead;

    EdgeCache createCopy() {
        EdgeCache copy = new EdgeCache();
        copy.edges.addAll(edges);
        copy.lookahead = lookahead;
        return copy;
    }

    List<ValueRange> listRanges() {
        return edges.stream().map(EdgeRows::range).toList();
    }

    /** Returns the smallest range that holds {@code range} and all edges. */
    ValueRange extendRange(ValueRange range) {
        long start = range.start();
        long end = range.end();
        for (EdgeRows edge : edges) {
            start = Math.min(start, edge.range().start());
            end = Math.max(end, edge.range().end());
        }
        return new ValueRange(start, end);
    }

    long getSizeBytes() {
        long sizeBytes = 0;
        for (EdgeRows edge : edges) {
            sizeBytes += edge.sizeBytes();
        }
        return sizeBytes;
    }

    /** The arguments have retained the rows of {@link #listRanges}. */
    void applyChanges(List<BucketBuilder> added, List<BucketBuilder> removed) {
        if (!Iterables.all(Iterables.concat(added, removed), BucketBuilder::hasAllEdgeRows)) {
            edges.clear();
        }
        edges.replaceAll(edge -> edge.applyChanges(listBatches(added, edge), listBatches(removed, edge)));
        edges.removeIf(edge -> edge.sizeBytes() > EdgeRows.MAX_SIZE_BYTES);
    }

    private static List<EdgeRows.Batch> listBatches(List<BucketBuilder> builders, EdgeRows edge) {
        List<EdgeRows.Batch> batches = new ArrayList<>();
        builders.forEach(builder -> batches.addAll(builder.getEdgeRows(edge.range())));
        return batches;
    }

    /** Summarizes {@code range} from an edge, from a new one of at most {@code maxLookahead} values, or by a scan. */
    Bucket summarizeRange(ValueRange range, double maxLookahead, RowSummarizer rows) {
        for (EdgeRows edge : edges) {
            Bucket bucket = edge.range().containsRange(range) ? edge.summarizeRange(range, rows.getRequest()) : null;
            if (bucket != null && bucket.summary().isExact()) {
                return bucket;
            }
        }
        long length = (long) Math.min(lookahead, maxLookahead);
        boolean readsAhead =
                !rows.getRequest().shape().edgeSymbols().isEmpty() && length > MIN_STEP_COUNT * range.getLength();
        long previousRowCount = rows.getReadRowCount();
        EdgeRows edge = readsAhead
                ? rows.tryLoadEdge(new ValueRange(
                        LongMath.saturatedSubtract(range.start(), length / LOOKBEHIND_DIVISOR),
                        LongMath.saturatedAdd(range.end(), length)))
                : null;
        if (edge == null) {
            Bucket bucket = rows.summarizeRange(range);
            boolean isBounded = range.start() != Long.MIN_VALUE && range.end() != Long.MAX_VALUE;
            adjustLookahead(
                    isBounded ? range.getLength() : 0,
                    rows.getReadRowCount() - previousRowCount,
                    readsAhead ? EdgeRows.MAX_SIZE_BYTES : 0);
            return bucket;
        }
        adjustLookahead(edge.range().getLength(), rows.getReadRowCount() - previousRowCount, edge.sizeBytes());
        edges.removeIf(other ->
                other.range().overlapsValues(edge.range().start(), edge.range().end()));
        if (edges.size() == MAX_EDGE_COUNT) {
            edges.removeFirst();
        }
        edges.add(edge);
        return edge.summarizeRange(range, rows.getRequest());
    }

    private void adjustLookahead(double length, long rowCount, long sizeBytes) {
        lookahead = length
                * Math.min(MAX_GROWTH_FACTOR, Math.min(TARGET_ROW_COUNT / rowCount, TARGET_SIZE_BYTES / sizeBytes));
    }
}
