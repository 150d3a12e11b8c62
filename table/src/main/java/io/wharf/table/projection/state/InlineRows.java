package io.wharf.table.projection.state;

import com.google.common.collect.ImmutableList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFile;
import io.wharf.table.RowReader;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.projection.SignedRows;
import io.wharf.table.projection.run.MemoryRun;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Added and removed rows in memory. All batches have the same columns. */
record InlineRows(List<RowBatch> added, List<RowBatch> removed) {
    static final InlineRows EMPTY = new InlineRows(List.of(), List.of());

    /** Reads {@code columns} of {@code changes}, which are rows of versions of {@code table}, like a lookup. */
    static InlineRows readRows(
            TableStorage storage, TableState table, List<ColumnDefinition> columns, List<ChangedRows> changes) {
        record Source(SegmentTree tree, boolean isAdded) {}
        Map<Source, LongArrayList> addressesBySource = new LinkedHashMap<>();
        for (ChangedRows change : changes) {
            LongArrayList addresses = addressesBySource.computeIfAbsent(
                    new Source(change.tree(), change.isAdded()), _ -> new LongArrayList());
            for (int position : change.positions().get()) {
                addresses.add(change.segment().getFirstRowId() + position);
            }
        }
        InlineRows rows = new InlineRows(new ArrayList<>(), new ArrayList<>());
        addressesBySource.forEach((source, addresses) -> {
            addresses.sort(null);
            (source.isAdded ? rows.added : rows.removed)
                    .add(readAddresses(storage, table.withTree(source.tree), columns, addresses.toLongArray()));
        });
        return rows;
    }

    /** Reads from the column cache where that has the columns. */
    static RowBatch readAddresses(
            TableStorage storage, TableState table, List<ColumnDefinition> columns, long[] addresses) {
        return RowReader.readAddresses(
                table,
                columns,
                addresses,
                (segment, readColumns, positions) -> segment instanceof DataFile file
                        ? storage.getBaseRowReader().readRows(file, readColumns, positions)
                        : RowReader.readPositions(segment, readColumns, positions));
    }

    /** Returns the entries of {@code rows}, which has {@code columns}. */
    static SignedRows computeEntries(
            ProjectionLayout layout, List<ColumnDefinition> columns, RowBatch rows, boolean isAdded) {
        RowBatch entries =
                layout.computeEntries(rows.selectColumns(ProjectionWrites.findInputIndexes(layout, columns)));
        long[] counts = new long[entries.rowCount()];
        Arrays.fill(counts, isAdded ? 1 : -1);
        return new SignedRows(entries, counts);
    }

    /** Returns the entries of these rows, which have the input columns of {@code layout}. */
    SignedRows computeEntries(ProjectionLayout layout) {
        List<SqlType> types = ColumnLists.listColumnTypes(layout.getInputColumns());
        RowBatch addedEntries = layout.computeEntries(RowBatch.concatenate(types, added));
        RowBatch entries = removed.isEmpty()
                ? addedEntries
                : RowBatch.concatenate(
                        layout.getShape().columnTypes(),
                        List.of(addedEntries, layout.computeEntries(RowBatch.concatenate(types, removed))));
        long[] counts = new long[entries.rowCount()];
        Arrays.fill(counts, 0, addedEntries.rowCount(), 1);
        Arrays.fill(counts, addedEntries.rowCount(), counts.length, -1);
        return new SignedRows(entries, counts);
    }

    /** Returns the run of {@link #computeEntries(ProjectionLayout)}. */
    MemoryRun createRun(ProjectionLayout layout) {
        return MemoryRun.create(layout.getShape(), computeEntries(layout));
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

    private Stream<RowBatch> streamBatches() {
        return Stream.concat(added.stream(), removed.stream());
    }

    private static List<RowBatch> concatenateLists(List<RowBatch> first, List<RowBatch> second) {
        return ImmutableList.<RowBatch>builder().addAll(first).addAll(second).build();
    }
}
