package io.wharf.table.partial;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.SegmentData;
import io.wharf.table.TableStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all rows of a partial segment in batches of bounded size. The base rows of each batch can be in all pages of the bases. So
 * one pass reads each column for many batches, and spills their values.
 */
final class PartialRowStream implements RowStream {
    private static final long MAX_BATCH_BYTES = 16 << 20;
    private static final long MAX_PASS_COLUMN_BYTES = 48 << 20;

    /** The assumed mean size of a variable-length value that is not recorded as large. */
    private static final int SMALL_VALUE_BYTES = 40;

    /** Selects the rows from position {@code start} up to {@code end}. */
    interface RangeSelector {
        StoredValues selectRange(int start, int end);
    }

    private final int rowCount;
    private final List<ColumnDefinition> columns;
    private final RangeSelector selector;
    private final @Nullable TableStorage storage;
    private final int batchRowCount;
    private final int passBatchCount;

    /** The entries of each batch that the current pass has not yet returned, one for each column. */
    private final ArrayDeque<List<VectorSpill.Entry>> spilledBatches = new ArrayDeque<>();

    private @Nullable VectorSpill spill;
    private int passEnd;

    /** {@code storage} is null if all bases are in memory. */
    PartialRowStream(
            SegmentData segment,
            List<ColumnDefinition> columns,
            RangeSelector selector,
            @Nullable TableStorage storage) {
        this.rowCount = segment.getRowCount();
        this.columns = columns;
        this.selector = selector;
        this.storage = storage;
        batchRowCount = computeBatchRowCount(segment, columns);
        long maxValueBytes = estimateValueBytes(segment, columns).max().orElse(1);
        passBatchCount = (int) Math.max(1, MAX_PASS_COLUMN_BYTES / (maxValueBytes * batchRowCount));
    }

    /** Returns the number of rows of each batch but the last. */
    static int computeBatchRowCount(SegmentData segment, List<ColumnDefinition> columns) {
        return (int) Math.max(
                1,
                MAX_BATCH_BYTES
                        / Math.max(1, estimateValueBytes(segment, columns).sum()));
    }

    private static LongStream estimateValueBytes(SegmentData segment, List<ColumnDefinition> columns) {
        return columns.stream().mapToLong(column -> switch (column.type().getVectorKind()) {
            case LONG, DOUBLE -> Long.BYTES;
            case BYTES, OBJECT -> Math.max(SMALL_VALUE_BYTES, segment.estimateLargeValueBytes(column));
        });
    }

    @Override
    public @Nullable RowBatch readBatch() {
        if (spilledBatches.isEmpty()) {
            close();
            int start = passEnd;
            if (start == rowCount) {
                return null;
            }
            passEnd = (int) Math.min(rowCount, start + (long) batchRowCount * (storage == null ? 1 : passBatchCount));
            RowResolver resolver = new RowResolver(selector.selectRange(start, passEnd), columns);
            if (storage == null || passEnd - start <= batchRowCount) {
                return resolver.readColumns(columns);
            }
            spill = new VectorSpill(storage.getOptions().directory());
            spillPass(resolver, passEnd - start, spill);
        }
        List<ColumnVector> vectors = spilledBatches.remove().stream()
                .map(Objects.requireNonNull(spill)::readVector)
                .toList();
        return new RowBatch(vectors, vectors.getFirst().size());
    }

    private void spillPass(RowResolver resolver, int passRowCount, VectorSpill target) {
        Stream.generate(ArrayList<VectorSpill.Entry>::new)
                .limit(Math.ceilDiv(passRowCount, batchRowCount))
                .forEach(spilledBatches::add);
        for (ColumnDefinition column : columns) {
            ColumnVector values = resolver.readColumns(List.of(column)).getColumn(0);
            int start = 0;
            for (List<VectorSpill.Entry> entries : spilledBatches) {
                int count = Math.min(batchRowCount, passRowCount - start);
                VectorBuilder slice = new VectorBuilder(column.type(), count);
                slice.appendRange(values, start, count);
                entries.add(target.writeVector(slice.build()));
                start += count;
            }
        }
    }

    @Override
    public void close() {
        if (spill != null) {
            spill.close();
            spill = null;
        }
    }
}
