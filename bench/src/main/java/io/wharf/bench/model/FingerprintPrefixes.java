package io.wharf.bench.model;

import com.google.common.base.Preconditions;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The cumulative fingerprints of one {@link RowSequence} for many shapes. One pass over the rows computes them for all
 * shapes, where a {@link BlockTree} would need one for each. Thread-safe.
 */
final class FingerprintPrefixes {
    private static final int MAX_CACHED_PAGE_COUNT = 400;

    /** A prefix is stored at the start of each stride. */
    private static final int PAGES_PER_STRIDE = 8;

    private final TableModel model;
    private final Dataset dataset;
    private final RowSequence sequence;
    private final List<WindowAggregates.FilteredShape> shapes;
    private final int pageSize;
    private final int strideSize;
    private final int firstStride;
    private final LoadingCache<Integer, RowPage> pages;

    /** For each stride from {@link #firstStride}, the fingerprint and the difference of the MERGE of each shape, over the rows before it. */
    private final List<long[]> prefixes = new ArrayList<>();

    /** Covers the rows from {@code startPosition}, and computes the prefixes of the existing ones at once. */
    FingerprintPrefixes(
            TableModel model, RowSequence sequence, List<WindowAggregates.FilteredShape> shapes, int startPosition) {
        this.model = model;
        this.dataset = model.getDataset();
        this.sequence = sequence;
        this.shapes = shapes;
        this.pageSize = sequence.getLeafSize();
        this.strideSize = PAGES_PER_STRIDE * pageSize;
        this.firstStride = sequence.findIndex(startPosition) / strideSize;
        this.pages =
                CacheBuilder.newBuilder().maximumSize(MAX_CACHED_PAGE_COUNT).build(CacheLoader.from(this::createPage));
        prefixes.add(new long[2 * shapes.size()]);
        IntStream.range(firstStride, sequence.findIndex(model.getReservedEnd()) / strideSize)
                .parallel()
                .mapToObj(stride -> sumStride(stride, this::createPage))
                .toList()
                .forEach(this::appendStride);
    }

    private RowPage createPage(int pageIndex) {
        return new RowPage(dataset, sequence, pageIndex * pageSize, (pageIndex + 1) * pageSize);
    }

    private long[] sumStride(int stride, IntFunction<RowPage> getPage) {
        long[] sums = new long[2 * shapes.size()];
        for (int offset = 0; offset < PAGES_PER_STRIDE; offset++) {
            RowPage page = getPage.apply(stride * PAGES_PER_STRIDE + offset);
            for (int shapeIndex = 0; shapeIndex < shapes.size(); shapeIndex++) {
                Block block = new Block();
                page.addRows(shapes.get(shapeIndex), 0, pageSize, block);
                sums[2 * shapeIndex] += block.fingerprint;
                sums[2 * shapeIndex + 1] += block.mergeDifference;
            }
        }
        return sums;
    }

    private void appendStride(long[] sums) {
        long[] previous = prefixes.getLast();
        Arrays.setAll(sums, index -> previous[index] + sums[index]);
        prefixes.add(sums);
    }

    private synchronized long[] getPrefix(int stride) {
        while (firstStride + prefixes.size() <= stride) {
            appendStride(sumStride(firstStride + prefixes.size() - 1, pages::getUnchecked));
        }
        return prefixes.get(stride - firstStride);
    }

    /** Visits the rows of a shape from {@code startPosition} up to {@code endPosition}, in blocks that a snapshot holds whole or not at all. */
    void visitRows(int shapeIndex, int startPosition, int endPosition, Contributions visitor) {
        int start = startPosition;
        while (start < endPosition) {
            int end = Math.min(endPosition, visitor.findAtomicEnd(start));
            if (end == start) {
                return;
            }
            int startIndex = sequence.findIndex(start);
            int endIndex = sequence.findIndex(end);
            if (startIndex < endIndex) {
                Block block = sumRange(shapeIndex, startIndex, endIndex);
                block.firstPosition = start;
                block.lastPosition = end - 1;
                Preconditions.checkState(
                        visitor.visitBlock(block), "the positions from %s up to %s are not atomic", start, end);
            }
            start = end;
        }
    }

    private Block sumRange(int shapeIndex, int startIndex, int endIndex) {
        Block block = new Block();
        int startStride = Math.ceilDiv(startIndex, strideSize);
        int endStride = endIndex / strideSize;
        if (startStride >= endStride) {
            addPages(shapeIndex, startIndex, endIndex, block);
            return block;
        }
        long[] startPrefix = getPrefix(startStride);
        long[] endPrefix = getPrefix(endStride);
        block.fingerprint = endPrefix[2 * shapeIndex] - startPrefix[2 * shapeIndex];
        block.mergeDifference = endPrefix[2 * shapeIndex + 1] - startPrefix[2 * shapeIndex + 1];
        addPages(shapeIndex, startIndex, startStride * strideSize, block);
        addPages(shapeIndex, endStride * strideSize, endIndex, block);
        return block;
    }

    private void addPages(int shapeIndex, int startIndex, int endIndex, Block block) {
        for (int pageStart = startIndex / pageSize * pageSize;
                startIndex < endIndex && pageStart < endIndex;
                pageStart += pageSize) {
            // A row has no time until its batch is reserved, so the last page of a sparse sequence is not cached.
            int start = Math.max(startIndex, pageStart);
            int end = Math.min(endIndex, pageStart + pageSize);
            if (sequence.getPosition(pageStart + pageSize - 1) < model.getReservedEnd()) {
                pages.getUnchecked(pageStart / pageSize)
                        .addRows(shapes.get(shapeIndex), start - pageStart, end - pageStart, block);
            } else {
                Shape shape = shapes.get(shapeIndex).multiplySums();
                Shipment row = new Shipment(dataset);
                sequence.visitRows(start, end, position -> block.addRow(dataset, shape, row, position));
            }
        }
    }
}
