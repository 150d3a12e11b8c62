package io.wharf.table.write;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.table.ColumnRange;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the rows of a table that are in one range of a column. It reads that column, on all cores, only in the files whose statistics
 * do not decide, and it handles 64 rows at a time.
 */
public final class RangeDeletes {
    /** The masks of this many files for each thread are in memory at once. */
    private static final int FILES_PER_THREAD = 8;

    /** A query, which can use indexes and cached columns, is faster for less than this fraction of a file. */
    private static final int MIN_FILE_DIVISOR = 8;

    private static final Duration MAX_TIME_SPAN = Duration.ofDays(50 * 365);

    public record Result(Workspace workspace, long rowCount) {}

    private final Workspace workspace;
    private final TableState table;
    private final ColumnRange range;
    private final TableStorage storage;
    private final List<Segment> segments;

    public RangeDeletes(Workspace workspace, long tableId, ColumnRange range) {
        this.workspace = workspace;
        this.range = range;
        table = (TableState) workspace.getSnapshot().getTable(tableId);
        storage = workspace.getBase().getStorage();
        segments = table.selectSegments(range::mayContainRows);
    }

    /** Returns whether the statistics suggest that the range has many rows, or that a query would read as much as {@link #deleteRows}. */
    public boolean isFasterThanQuery() {
        int minRowCount = storage.getOptions().fileRowCount() / MIN_FILE_DIVISOR;
        // A few far outliers make the estimate of the oldest rows too low.
        boolean needsScan = range.minimum() == Long.MIN_VALUE
                && table.getDefinition().indexes().stream()
                        .noneMatch(index -> index.projection() == null
                                && index.keys().getFirst().columnId()
                                        == range.column().id())
                && table.getKeyColumns().stream().limit(1).noneMatch(range.column()::equals);
        double rowCount = 0;
        for (Segment segment : segments) {
            if (segment.data() instanceof DataFile file) {
                rowCount += (needsScan ? 1 : estimateShare(file))
                        * (file.getRowCount() - segment.deletions().getDeletedCount());
            }
        }
        return rowCount >= minRowCount;
    }

    /** Assumes that the values are uniform between their bounds, unless those of a time are a placeholder such as infinity. */
    private double estimateShare(DataFile file) {
        ColumnStatistics statistics = file.findStatistics(range.column().id());
        if (statistics == null
                || !(statistics.lowerBound() instanceof Long lower)
                || !(statistics.upperBound() instanceof Long upper)) {
            return 0;
        }
        double width = (double) upper - (double) lower + 1;
        double maxWidth = switch (range.column().type().kind()) {
            case DATE -> MAX_TIME_SPAN.toDays();
            case TIMESTAMP, TIMESTAMPTZ -> TimeUnit.MICROSECONDS.convert(MAX_TIME_SPAN);
            default -> Double.POSITIVE_INFINITY;
        };
        return width > maxWidth
                ? 1
                : Math.max(0, (double) Math.min(upper, range.maximum()) - (double) Math.max(lower, range.minimum()) + 1)
                        / width;
    }

    public Result deleteRows() {
        long tableId = table.getDefinition().id();
        long rowCount = 0;
        try (TableWriter writer = workspace.openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
            for (List<Segment> window : Lists.partition(
                    segments, FILES_PER_THREAD * storage.getOptions().workerThreadCount())) {
                Cancellation.checkWait();
                List<long[]> marks = storage.getProjectionWorkers().mapCancellably(window, this::markLiveRows);
                for (int index = 0; index < window.size(); index++) {
                    rowCount += writer.deletePositions(window.get(index), marks.get(index));
                }
            }
            Workspace deleted = writer.finish();
            if (rowCount == 0) {
                return new Result(deleted, 0);
            }
            TableState view = (TableState) deleted.getSnapshot().getTable(tableId);
            return new Result(
                    deleted.withWrite(view.withProjections(view.getProjections().withDeletedRange(range))), rowCount);
        }
    }

    /** This also loads the pages of a stored mask, so that the writer's thread does not wait for them. */
    private long[] markLiveRows(Segment selected) {
        TableSegment segment = table.getSegmentOfAddress(selected.data().getFirstRowId());
        return segment.getMask().clearDeletedRows(range.markRows(segment));
    }
}
