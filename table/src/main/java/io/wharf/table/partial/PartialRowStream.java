package io.wharf.table.partial;

import com.google.common.base.Functions;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads partial segments in batches of bounded size. The base rows of each batch can be in all pages of the bases. So one pass reads
 * each column for many batches, and spills their values.
 */
public final class PartialRowStream implements RowStream {
    private static final long MAX_BATCH_BYTES = 16 << 20;
    private static final MemoryLimiter PASS_MEMORY = new MemoryLimiter(MemoryUse.COLUMN_LOADS);
    private static final long MAX_PASS_BYTES = Math.min(512 << 20, MemoryUse.COLUMN_LOADS.getLimitBytes() / 2);

    // For each row, a pass holds the address of its base, and some copies of one value.
    private static final int PASS_BYTES_PER_ROW = 48;
    private static final int PASS_COPY_COUNT = 3;

    /** The assumed mean size of a variable-length value that is not recorded as large. */
    private static final int SMALL_VALUE_BYTES = 40;

    /** The rows of one batch. */
    record Slice(SegmentData segment, int startPosition, int rowCount) {
        int getEndPosition() {
            return startPosition + rowCount;
        }
    }

    private final List<ColumnDefinition> columns;
    private final ArrayDeque<Slice> unreadSlices;
    private final Function<Slice, int[]> positionSelector;

    /** The columns of each batch that the current pass has not yet returned. */
    private final ArrayDeque<List<Supplier<ColumnVector>>> passBatches = new ArrayDeque<>();

    private @Nullable VectorSpill spill;

    public PartialRowStream(SegmentData segment, List<ColumnDefinition> columns) {
        this(listSlices(segment, columns), columns);
    }

    PartialRowStream(List<Slice> slices, List<ColumnDefinition> columns) {
        this(slices, columns, slice -> Indexes.createRange(slice.startPosition, slice.getEndPosition()));
    }

    private PartialRowStream(
            List<Slice> slices, List<ColumnDefinition> columns, Function<Slice, int[]> positionSelector) {
        this.unreadSlices = new ArrayDeque<>(slices);
        this.columns = columns;
        this.positionSelector = positionSelector;
    }

    /** Reads the live rows of the partial {@code segments} of one table, which share the reads of their bases. */
    public static RowStream readLiveRows(List<TableSegment> segments, List<ColumnDefinition> columns) {
        Map<Slice, int[]> positionsBySlice = new LinkedHashMap<>();
        for (TableSegment segment : segments) {
            for (Slice slice : listSlices(segment.asSegment().data(), columns)) {
                positionsBySlice.put(
                        slice,
                        segment.streamLivePositions(slice.startPosition, slice.getEndPosition())
                                .toArray());
            }
        }
        positionsBySlice.values().removeIf(positions -> positions.length == 0);
        return new PartialRowStream(
                List.copyOf(positionsBySlice.keySet()), columns, Functions.forMap(positionsBySlice));
    }

    static List<Slice> listSlices(SegmentData segment, List<ColumnDefinition> columns) {
        int maxRowCount = (int) Math.max(
                1, MAX_BATCH_BYTES / estimateValueBytes(segment, columns).sum());
        return IntStream.iterate(0, start -> start < segment.getRowCount(), start -> start + maxRowCount)
                .mapToObj(start -> new Slice(segment, start, Math.min(maxRowCount, segment.getRowCount() - start)))
                .toList();
    }

    private static LongStream estimateValueBytes(SegmentData segment, List<ColumnDefinition> columns) {
        return columns.stream().mapToLong(column -> switch (column.type().getVectorKind()) {
            case LONG, DOUBLE -> Long.BYTES;
            case BYTES, OBJECT -> Math.max(SMALL_VALUE_BYTES, segment.estimateLargeValueBytes(column));
        });
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (passBatches.isEmpty()) {
            close();
            if (unreadSlices.isEmpty()) {
                return null;
            }
            List<Slice> slices = new ArrayList<>();
            long passBytes = 0;
            while (!unreadSlices.isEmpty() && passBytes < MAX_PASS_BYTES) {
                Slice slice = unreadSlices.remove();
                slices.add(slice);
                passBytes += slice.rowCount
                        * (PASS_BYTES_PER_ROW
                                + PASS_COPY_COUNT
                                        * estimateValueBytes(slice.segment, columns)
                                                .max()
                                                .orElseThrow());
            }
            passBatches.addAll(PASS_MEMORY.runTask(passBytes, () -> readPass(slices)));
        }
        List<ColumnVector> vectors =
                passBatches.remove().stream().map(Supplier::get).toList();
        return new RowBatch(vectors, vectors.getFirst().size());
    }

    private List<List<Supplier<ColumnVector>>> readPass(List<Slice> slices) {
        List<StoredValues> parts = slices.stream().map(this::selectValues).toList();
        RowResolver resolver = new RowResolver(new ConcatenatedValues(parts), columns);
        long sizeBytes = slices.stream()
                .mapToLong(slice -> slice.rowCount
                        * estimateValueBytes(slice.segment, columns).sum())
                .sum();
        TableStorage storage = resolver.findStorage();
        spill = sizeBytes > MAX_BATCH_BYTES && storage != null
                ? new VectorSpill(storage.getOptions().directory())
                : null;
        List<List<Supplier<ColumnVector>>> batches = new ArrayList<>();
        slices.forEach(_ -> batches.add(new ArrayList<>()));
        for (ColumnDefinition column : columns) {
            ColumnVector values = resolver.readColumns(List.of(column)).getColumn(0);
            for (int index = 0, start = 0; index < slices.size(); index++) {
                int rowCount = parts.get(index).getRowCount();
                VectorBuilder builder = new VectorBuilder(column.type(), rowCount);
                builder.appendRange(values, start, rowCount);
                batches.get(index)
                        .add(
                                spill == null
                                        ? Suppliers.ofInstance(builder.build())
                                        : spill.writeVector(builder.build()));
                start += rowCount;
            }
        }
        return batches;
    }

    private StoredValues selectValues(Slice slice) {
        int[] positions = positionSelector.apply(slice);
        return slice.segment instanceof MemoryChunk chunk
                ? new StoredValues.InMemory(
                        Objects.requireNonNull(chunk.findPartialRows()).selectRows(IntStream.of(positions)))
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
