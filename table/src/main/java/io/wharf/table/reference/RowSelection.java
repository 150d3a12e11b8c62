package io.wharf.table.reference;

import io.wharf.common.Cancellation;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.RowIdSpace;
import io.wharf.table.RowReader;
import io.wharf.table.Segment;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableDifference;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/** The live rows of {@code segments}, which belong to {@code table}, that {@code other} lacks. An uncommitted row that was only moved may be included. */
record RowSelection(TableState table, List<TableSegment> segments, TableState other) {
    private static final int MAX_BATCH_ROW_COUNT = 65_536;

    static RowSelection selectDifference(TableState table, TableState other) {
        return new RowSelection(table, table.getTree().subtractTree(other.getTree()), other);
    }

    static RowSelection selectSegments(TableState table, List<TableSegment> segments) {
        return new RowSelection(table, segments, table.withTree(SegmentTree.EMPTY));
    }

    /** The memory does not depend on the number of segments. */
    void forEachBatch(List<ColumnDefinition> columns, Consumer<RowBatch> consumer) {
        forEachPositionBatch(
                (segment, positions) -> consumer.accept(RowReader.readPositions(segment.data(), columns, positions)));
    }

    /** As {@link #forEachBatch}, for a {@code consumer} that reads the rows itself. */
    void forEachPositionBatch(BiConsumer<Segment, int[]> consumer) {
        for (TableSegment segment : segments) {
            if (segment.getLiveRowCount() == 0) {
                continue;
            }
            // A catch-up gives other ids to the rows of a staged file.
            List<TableSegment> counterparts = segment.getFirstRowId() >= RowIdSpace.STAGED.firstId
                    ? other.listSegments(RowIdSpace.STAGED).stream()
                            .filter(staged -> getObjectKey(staged).equals(getObjectKey(segment)))
                            .toList()
                    : other.getTree().listSegments(segment.getFirstRowId(), segment.getEndRowId());
            for (TableDifference.SegmentPositions rows : TableDifference.findDifference(
                            table.withTree(SegmentTree.createTree(List.of(segment))),
                            other.withTree(SegmentTree.createTree(counterparts)))
                    .removed()) {
                for (int start = 0; start < rows.positions().size(); start += MAX_BATCH_ROW_COUNT) {
                    Cancellation.checkWait();
                    int[] positions = rows.positions()
                            .subList(
                                    start,
                                    Math.min(
                                            start + MAX_BATCH_ROW_COUNT,
                                            rows.positions().size()))
                            .toIntArray();
                    consumer.accept(rows.segment(), positions);
                }
            }
        }
    }

    private static String getObjectKey(TableSegment segment) {
        return segment.getRows() instanceof StoredFile file ? file.getObjectKey() : "";
    }

    /** Returns the sum of {@code counter} over the batches. */
    long sumOverBatches(List<ColumnDefinition> columns, ToIntFunction<RowBatch> counter) {
        LongAdder sum = new LongAdder();
        forEachBatch(columns, batch -> sum.add(counter.applyAsInt(batch)));
        return sum.sum();
    }
}
