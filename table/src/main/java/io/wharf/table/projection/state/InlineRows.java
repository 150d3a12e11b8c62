package io.wharf.table.projection.state;

import com.google.common.collect.ImmutableList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.RowReader;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.ProjectionDelta;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Added and removed rows in memory. All batches have the same columns. */
record InlineRows(List<RowBatch> added, List<RowBatch> removed) {
    static final InlineRows EMPTY = new InlineRows(List.of(), List.of());

    /** Reads {@code columns} of {@code changes}, from the column cache where that has them, and several files in parallel. */
    static InlineRows readRows(TableStorage storage, List<ColumnDefinition> columns, List<ChangedRows> changes) {
        List<ChangedRows> fileChanges = new ArrayList<>();
        InlineRows rows = new InlineRows(new ArrayList<>(), new ArrayList<>());
        for (ChangedRows change : changes) {
            if (change.segment().getRows() instanceof DataFile) {
                fileChanges.add(change);
            } else {
                rows.getBatches(change)
                        .add(RowReader.readPositions(
                                change.segment().asSegment().data(),
                                columns,
                                change.positions().get()));
            }
        }
        List<RowBatch> batches = storage.getIndexReaders()
                .mapInParallel(
                        fileChanges,
                        change -> storage.getBaseRowReader()
                                .readRows(
                                        (DataFile) change.segment().getRows(),
                                        columns,
                                        change.positions().get()));
        for (int index = 0; index < batches.size(); index++) {
            rows.getBatches(fileChanges.get(index)).add(batches.get(index));
        }
        return rows;
    }

    InlineRows addRows(InlineRows other) {
        return new InlineRows(concatenateLists(added, other.added), concatenateLists(removed, other.removed));
    }

    long countRows() {
        return streamBatches().mapToLong(RowBatch::rowCount).sum();
    }

    long computeSizeBytes() {
        return streamBatches().mapToLong(RowBatch::getSizeBytes).sum();
    }

    void encodeInto(List<ColumnDefinition> columns, ProjectionDelta.Builder delta) {
        if (!added.isEmpty()) {
            delta.setAddedRows(
                    RowBatchEncoding.encodeRows(RowBatch.concatenate(ColumnLists.listColumnTypes(columns), added)));
        }
        if (!removed.isEmpty()) {
            delta.setRemovedRows(
                    RowBatchEncoding.encodeRows(RowBatch.concatenate(ColumnLists.listColumnTypes(columns), removed)));
        }
    }

    private List<RowBatch> getBatches(ChangedRows change) {
        return change.isAdded() ? added : removed;
    }

    private Stream<RowBatch> streamBatches() {
        return Stream.concat(added.stream(), removed.stream());
    }

    private static List<RowBatch> concatenateLists(List<RowBatch> first, List<RowBatch> second) {
        return ImmutableList.<RowBatch>builder().addAll(first).addAll(second).build();
    }
}
