package io.wharf.table.write;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The uncommitted rows that one statement inserted. It refers to their segments, but to no committed state. */
public final class InsertedRows {
    private record Range(TableSegment segment, int startPosition, int endPosition) {}

    private final List<ColumnDefinition> columns;
    private final List<Range> ranges = new ArrayList<>(1);

    /** One {@link TableWriter} has turned {@code before} into {@code after}, by appending {@code rowCount} rows and deleting none. */
    public InsertedRows(Workspace before, Workspace after, long tableId, long rowCount) {
        SegmentTree oldTree = ((TableState) before.getSnapshot().getTable(tableId)).getTree();
        TableState table = (TableState) after.getSnapshot().getTable(tableId);
        columns = table.getDefinition().columns();
        // The writer puts the earlier statements' rows that it moves after its own.
        long remainingCount = rowCount;
        for (TableSegment segment : table.getTree().subtractTree(oldTree)) {
            TableSegment extended = oldTree.findSegment(segment.getFirstRowId());
            int startPosition = extended == null ? 0 : extended.getRowCount();
            int count = (int) Math.min(remainingCount, segment.getRowCount() - startPosition);
            if (count > 0) {
                ranges.add(new Range(segment, startPosition, startPosition + count));
                remainingCount -= count;
            }
        }
        if (remainingCount != 0) {
            throw new IllegalArgumentException(
                    "rowCount %d exceeds the appended rows by %d".formatted(rowCount, remainingCount));
        }
    }

    /** Passes the rows to {@code consumer} in order. */
    public void forEachBatch(Consumer<RowBatch> consumer) {
        for (Range range : ranges) {
            try (RowStream rows =
                    range.segment.readRows(columns, range.startPosition, position -> position < range.endPosition)) {
                for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                    consumer.accept(batch);
                }
            }
        }
    }
}
