package io.wharf.table.partial;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.common.memory.MemoryPool;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ValueSizes;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.DataFile;
import io.wharf.table.SegmentData;
import io.wharf.table.partial.PartialRowStream.Slice;
import io.wharf.table.state.MemoryChunk;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/**
 * The real sizes of some columns of a partial segment, for readers that must choose their batches before they read. No descriptor has
 * them, so the variable-length columns are read once more. Immutable.
 */
public final class RowSizes {
    private record FileKey(String objectKey, List<ColumnDefinition> columns) {}

    private static final int ENTRY_BYTES = 512;
    private static final Cache<FileKey, RowSizes> FILE_SIZES = MemoryPool.HEAP.registerCache(
            MemoryUse.OBJECT_METADATA,
            Caffeine.newBuilder()
                    .maximumWeight(MemoryUse.OBJECT_METADATA.getLimitBytes() / 16)
                    .<FileKey, RowSizes>weigher((key, sizes) ->
                            ENTRY_BYTES + Integer.BYTES * (key.columns.size() + sizes.sliceRowCounts.length))
                    .build());

    private final int[] sliceRowCounts;
    private final int maxSubsetRowCount;

    /** Sorts {@code variableBytes}, which has the size of each row beyond {@code fixedBytes}. */
    private RowSizes(int[] variableBytes, long fixedBytes) {
        IntArrayList counts = new IntArrayList();
        for (int start = 0; start < variableBytes.length; start += counts.getInt(counts.size() - 1)) {
            counts.add(countFittingRows(variableBytes, start, 1, fixedBytes));
        }
        sliceRowCounts = counts.toIntArray();
        Arrays.sort(variableBytes);
        // Any subset may have the largest row, so that alone is no reason to read the others singly.
        maxSubsetRowCount = Math.max(1, countFittingRows(variableBytes, variableBytes.length - 2, -1, fixedBytes));
    }

    private static int countFittingRows(int[] variableBytes, int start, int step, long fixedBytes) {
        long sizeBytes = 0;
        int count = 0;
        for (int index = start; index >= 0 && index < variableBytes.length; index += step, count++) {
            sizeBytes += fixedBytes + variableBytes[index];
            if (count > 0 && sizeBytes > PartialRowStream.MAX_BATCH_BYTES) {
                return count;
            }
        }
        return step > 0 ? count : Integer.MAX_VALUE;
    }

    /** Returns a number of rows of the partial {@code segment} such that {@code columns} of any of them fit one batch, apart from the largest row. */
    public static int computeMaxRowCount(SegmentData segment, List<ColumnDefinition> columns) {
        return Objects.requireNonNull(measureSegments(List.of(segment), columns).get(segment)).maxSubsetRowCount;
    }

    /** The partial {@code segments} share the reads of their bases. */
    static IdentityHashMap<SegmentData, RowSizes> measureSegments(
            List<SegmentData> segments, List<ColumnDefinition> columns) {
        List<ColumnDefinition> variableColumns =
                columns.stream().filter(RowSizes::hasVariableLength).toList();
        long fixedBytes = (long) Long.BYTES * columns.size();
        IdentityHashMap<SegmentData, RowSizes> sizes = new IdentityHashMap<>();
        List<SegmentData> unknownSegments = new ArrayList<>();
        for (SegmentData segment : segments) {
            RowSizes known = segment instanceof DataFile file
                    ? FILE_SIZES.getIfPresent(new FileKey(file.getObjectKey(), columns))
                    : getRows(segment).findSizes(columns);
            if (known != null) {
                sizes.put(segment, known);
            } else if (variableColumns.isEmpty()) {
                recordSizes(segment, columns, new RowSizes(new int[segment.getRowCount()], fixedBytes), sizes);
            } else if (segment instanceof MemoryChunk chunk && getRows(chunk).tryResolveColumns(variableColumns)) {
                int[] rowBytes = new int[segment.getRowCount()];
                variableColumns.forEach(column -> addValueBytes(chunk.getColumn(column), rowBytes, 0));
                recordSizes(segment, columns, new RowSizes(rowBytes, fixedBytes), sizes);
            } else {
                unknownSegments.add(segment);
            }
        }
        try (RowStream rows = new PartialRowStream(
                unknownSegments.stream().map(Slice::coverSegment).toList(), variableColumns)) {
            for (SegmentData segment : unknownSegments) {
                int[] rowBytes = new int[segment.getRowCount()];
                for (int start = 0; start < rowBytes.length; ) {
                    RowBatch batch = Objects.requireNonNull(rows.readBatch());
                    for (ColumnVector values : batch.columns()) {
                        addValueBytes(values, rowBytes, start);
                    }
                    start += batch.rowCount();
                }
                recordSizes(segment, columns, new RowSizes(rowBytes, fixedBytes), sizes);
            }
        }
        return sizes;
    }

    private static void recordSizes(
            SegmentData segment,
            List<ColumnDefinition> columns,
            RowSizes measured,
            IdentityHashMap<SegmentData, RowSizes> sizes) {
        sizes.put(segment, measured);
        if (segment instanceof DataFile file) {
            FILE_SIZES.put(new FileKey(file.getObjectKey(), columns), measured);
        } else {
            getRows(segment).recordSizes(columns, measured);
        }
    }

    private static PartialRowList getRows(SegmentData chunk) {
        return Objects.requireNonNull(((MemoryChunk) chunk).findPartialRows());
    }

    public static boolean hasVariableLength(ColumnDefinition column) {
        VectorKind kind = column.type().getVectorKind();
        return kind == VectorKind.BYTES || kind == VectorKind.OBJECT;
    }

    /** Returns the size of one value of a variable-length column. */
    public static long measureValue(ColumnVector values, int index) {
        return values instanceof BytesVector strings
                ? strings.getLength(index)
                : ValueSizes.estimateSizeBytes(values.getValue(index));
    }

    private static void addValueBytes(ColumnVector values, int[] rowBytes, int start) {
        for (int index = 0; index < values.size(); index++) {
            rowBytes[start + index] =
                    Math.clamp(rowBytes[start + index] + measureValue(values, index), 0, Integer.MAX_VALUE);
        }
    }

    /** Returns consecutive slices of {@code segment}, each of which is one row or fits one batch. */
    List<Slice> listSlices(SegmentData segment) {
        List<Slice> slices = new ArrayList<>(sliceRowCounts.length);
        for (int rowCount : sliceRowCounts) {
            slices.add(
                    new Slice(segment, slices.isEmpty() ? 0 : slices.getLast().getEndPosition(), rowCount));
        }
        return slices;
    }
}
