package io.wharf.table.partial;

import com.google.common.base.Suppliers;
import io.wharf.common.MemoryLimiter;
import io.wharf.common.memory.MemoryUse;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads partial segments in batches of bounded size. The base rows of each batch can be in all pages of the bases. So one pass reads
 * each column for many batches, and spills their values.
 */
public final class PartialRowStream implements RowStream {
    /** A batch of several rows has at most twice this size. */
    static final long MAX_BATCH_BYTES = 16 << 20;

    private static final MemoryLimiter PASS_MEMORY = new MemoryLimiter(MemoryUse.COLUMN_LOADS);
    private static final long MAX_PASS_BYTES = Math.min(512 << 20, MemoryUse.COLUMN_LOADS.getLimitBytes() / 2);

    // For each row, a pass holds the address of its base, and some copies of one value.
    private static final int PASS_BYTES_PER_ROW = 48;
    private static final int PASS_COPY_COUNT = 3;

    /** The assumed mean size of a variable-length value that is not recorded as large. */
    private static final int SMALL_VALUE_BYTES = 40;

    /** Consecutive rows. No batch has rows of two slices. */
    record Slice(SegmentData segment, int startPosition, int rowCount) {
        static Slice coverSegment(SegmentData segment) {
            return new Slice(segment, 0, segment.getRowCount());
        }

        int getEndPosition() {
            return startPosition + rowCount;
        }
    }

    /** A batch of the current pass. Its columns may be on disk. */
    private static final class PassBatch {
        final Slice slice;
        final int selectedRowCount;
        final IdentityHashMap<ColumnDefinition, Supplier<ColumnVector>> vectors = new IdentityHashMap<>();
        long sizeBytes;

        PassBatch(Slice slice, int selectedRowCount) {
            this.slice = slice;
            this.selectedRowCount = selectedRowCount;
        }

        int countFittingRows() {
            return Math.clamp(slice.rowCount * MAX_BATCH_BYTES / Math.max(1, sizeBytes), 1, Integer.MAX_VALUE);
        }
    }

    private record Pass(RowResolver resolver, List<PassBatch> batches) {}

    private final List<ColumnDefinition> columns;
    private final ArrayDeque<Slice> unreadSlices;
    private final Function<Slice, int[]> positionSelector;
    private final SliceSizer passSizer;
    private final ArrayDeque<PassBatch> passBatches = new ArrayDeque<>();
    private int batchRowCount;
    private @Nullable VectorSpill spill;

    public PartialRowStream(SegmentData segment, List<ColumnDefinition> columns) {
        this(List.of(Slice.coverSegment(segment)), columns);
    }

    PartialRowStream(List<Slice> slices, List<ColumnDefinition> columns) {
        this(slices, columns, slice -> Indexes.createRange(slice.startPosition, slice.getEndPosition()));
    }

    /** Estimates size only the first pass. Each later one follows the real sizes in its predecessor. */
    private PartialRowStream(
            List<Slice> slices, List<ColumnDefinition> columns, Function<Slice, int[]> positionSelector) {
        this.unreadSlices = new ArrayDeque<>(slices);
        this.columns = columns;
        this.positionSelector = positionSelector;
        LongSummaryStatistics valueBytes = slices.stream()
                .limit(1)
                .flatMapToLong(slice -> estimateValueBytes(slice.segment, columns))
                .summaryStatistics();
        batchRowCount = (int) Math.max(1, MAX_BATCH_BYTES / Math.max(1, valueBytes.getSum()));
        passSizer = new SliceSizer(countPassRows(Math.max(Long.BYTES, valueBytes.getMax())), countPassRows(Long.BYTES));
    }

    private static int countPassRows(long valueBytes) {
        return (int) Math.max(1, MAX_PASS_BYTES / (PASS_BYTES_PER_ROW + PASS_COPY_COUNT * valueBytes));
    }

    /** Reads the live rows of the partial {@code segments} of one table, which share the reads of their bases. */
    public static RowStream readLiveRows(List<TableSegment> segments, List<ColumnDefinition> columns) {
        IdentityHashMap<SegmentData, TableSegment> segmentsByData = new IdentityHashMap<>();
        segments.forEach(segment -> segmentsByData.put(segment.asSegment().data(), segment));
        return new PartialRowStream(
                segments.stream()
                        .map(segment -> Slice.coverSegment(segment.asSegment().data()))
                        .toList(),
                columns,
                slice -> Objects.requireNonNull(segmentsByData.get(slice.segment))
                        .streamLivePositions(slice.startPosition, slice.getEndPosition())
                        .toArray());
    }

    private static LongStream estimateValueBytes(SegmentData segment, List<ColumnDefinition> columns) {
        return columns.stream()
                .mapToLong(column -> RowSizes.hasVariableLength(column)
                        ? Math.max(SMALL_VALUE_BYTES, segment.estimateLargeValueBytes(column))
                        : Long.BYTES);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (passBatches.isEmpty()) {
            close();
            if (unreadSlices.isEmpty()) {
                return null;
            }
            List<Slice> slices = takePassSlices();
            int rowCount = slices.stream().mapToInt(Slice::rowCount).sum();
            if (!PASS_MEMORY.runTask((long) PASS_BYTES_PER_ROW * rowCount, () -> tryReadPass(slices, rowCount))) {
                slices.reversed().forEach(unreadSlices::addFirst);
            }
        }
        PassBatch batch = passBatches.remove();
        return new RowBatch(
                columns.stream()
                        .map(column -> Objects.requireNonNull(batch.vectors.get(column))
                                .get())
                        .toList(),
                batch.selectedRowCount);
    }

    private List<Slice> takePassSlices() {
        List<Slice> slices = new ArrayList<>();
        for (int freeCount = passSizer.getRowCount(); freeCount > 0 && !unreadSlices.isEmpty(); ) {
            Slice slice = unreadSlices.remove();
            int rowCount = Math.min(slice.rowCount, Math.min(freeCount, batchRowCount));
            slices.add(new Slice(slice.segment, slice.startPosition, rowCount));
            if (rowCount < slice.rowCount) {
                unreadSlices.addFirst(
                        new Slice(slice.segment, slice.startPosition + rowCount, slice.rowCount - rowCount));
            }
            freeCount -= rowCount;
        }
        return slices;
    }

    /** Returns false if the rows are too large, after lowering the size of the next pass or of its batches. */
    private boolean tryReadPass(List<Slice> slices, int rowCount) {
        Pass pass = passSizer.tryStep(rowCount, () -> startPass(slices));
        if (pass == null) {
            return false;
        }
        TableStorage storage =
                slices.getFirst().segment instanceof StoredFile file ? file.getStorage() : pass.resolver.findStorage();
        long heapBytes = 0;
        // A pass that must be abandoned has then done the least work.
        for (ColumnDefinition column : columns.stream()
                .sorted(Comparator.comparing(candidate -> !RowSizes.hasVariableLength(candidate)))
                .toList()) {
            List<ColumnVector> vectors = passSizer.tryStep(rowCount, () -> readColumn(pass, column));
            if (vectors == null) {
                return false;
            }
            for (int index = 0; index < vectors.size(); index++) {
                PassBatch batch = pass.batches.get(index);
                ColumnVector vector = vectors.get(index);
                long sizeBytes = vector.getSizeBytes();
                batch.sizeBytes += sizeBytes;
                if (batch.sizeBytes > 2 * MAX_BATCH_BYTES && batch.slice.rowCount > 1) {
                    batchRowCount = batch.countFittingRows();
                    return false;
                }
                if (heapBytes + sizeBytes > MAX_BATCH_BYTES && storage != null && rowCount > 1) {
                    spill = Objects.requireNonNullElseGet(
                            spill, () -> new VectorSpill(storage.getOptions().directory()));
                    batch.vectors.put(column, spill.writeVector(vector));
                    continue;
                }
                heapBytes += sizeBytes;
                if (heapBytes > 2 * MAX_BATCH_BYTES && rowCount > 1) {
                    passSizer.abandonSlice(rowCount);
                    return false;
                }
                batch.vectors.put(column, Suppliers.ofInstance(vector));
            }
        }
        passSizer.finishSlice(rowCount);
        batchRowCount = pass.batches.stream()
                .mapToInt(PassBatch::countFittingRows)
                .min()
                .orElse(batchRowCount);
        passBatches.addAll(pass.batches);
        return true;
    }

    private Pass startPass(List<Slice> slices) {
        List<StoredValues> parts = new ArrayList<>();
        List<PassBatch> batches = new ArrayList<>();
        for (Slice slice : slices) {
            int[] positions = positionSelector.apply(slice);
            if (positions.length > 0) {
                parts.add(selectValues(slice, positions));
                batches.add(new PassBatch(slice, positions.length));
            }
        }
        return new Pass(new RowResolver(new ConcatenatedValues(parts), columns), batches);
    }

    private static List<ColumnVector> readColumn(Pass pass, ColumnDefinition column) {
        ColumnVector values = pass.resolver.readColumns(List.of(column)).getColumn(0);
        if (pass.batches.size() == 1) {
            return List.of(values);
        }
        List<ColumnVector> vectors = new ArrayList<>();
        int start = 0;
        for (PassBatch batch : pass.batches) {
            VectorBuilder builder = new VectorBuilder(column.type(), batch.selectedRowCount);
            builder.appendRange(values, start, batch.selectedRowCount);
            vectors.add(builder.build());
            start += batch.selectedRowCount;
        }
        return vectors;
    }

    private StoredValues selectValues(Slice slice, int[] positions) {
        return slice.segment instanceof MemoryChunk chunk
                ? Objects.requireNonNull(chunk.findPartialRows()).selectValues(positions)
                : new PartialFile((StoredFile) slice.segment).selectRows(columns, positions);
    }

    @Override
    public void close() {
        if (spill != null) {
            spill.close();
            spill = null;
        }
    }
}
