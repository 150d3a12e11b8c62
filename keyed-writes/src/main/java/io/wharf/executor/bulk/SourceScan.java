package io.wharf.executor.bulk;

import com.google.common.collect.Iterators;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.DeletionMask;
import io.wharf.table.Segment;
import io.wharf.table.parquet.ParquetWriter;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tasks that decode and project all live rows of a table, a few pages each. */
final class SourceScan implements TaskStream.TaskSource {
    private static final int TASK_ROW_COUNT = 2 * ParquetWriter.PAGE_ROW_COUNT;

    private final List<Segment> segments;
    private final SegmentColumns columns;
    private final List<Symbol> symbols;
    private final Function<RowBatch, List<RowBatch>> projection;
    private int segmentIndex;
    private int position;

    SourceScan(
            List<Segment> segments,
            SegmentColumns columns,
            List<Symbol> symbols,
            Function<RowBatch, List<RowBatch>> projection) {
        this.segments = segments;
        this.columns = columns;
        this.symbols = symbols;
        this.projection = projection;
    }

    @Override
    public @Nullable Supplier<Iterator<List<RowBatch>>> createNextTask() {
        if (segmentIndex == segments.size()) {
            return null;
        }
        Segment segment = segments.get(segmentIndex);
        int start = position;
        int end = Math.min(
                segment.data().getRowCount(),
                start + Math.min(TASK_ROW_COUNT, columns.computeMaxRowCount(segment.data(), symbols)));
        position = end == segment.data().getRowCount() ? 0 : end;
        segmentIndex += position == 0 ? 1 : 0;
        return () -> Iterators.transform(
                columns.readSlices(segment.data(), symbols, listLivePositions(segment.deletions(), start, end)),
                slice -> projection.apply(slice.rows()));
    }

    private static int[] listLivePositions(DeletionMask deletions, int start, int end) {
        return deletions.getDeletedCount() == 0
                ? Indexes.createRange(start, end)
                : IntStream.range(start, end)
                        .filter(position -> !deletions.isDeleted(position))
                        .toArray();
    }
}
