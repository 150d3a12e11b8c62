package io.wharf.table.projection.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import io.wharf.table.write.UploadScope;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the rows that one statement's writer holds anyway, while the statement runs. The delta is still derived from the segments: these
 * rows only replace the reads of those segments whose changed rows they match in number. One thread uses it.
 */
public final class DeltaCollector implements AutoCloseable {
    /** Rows of this size start the sort, however few they are. */
    private static final long MAX_UNSTARTED_BYTES = 64 << 20;

    private static final long TASK_BYTES = 4 << 20;

    private final UploadScope scope;
    private final TableState table;
    private final Long2LongMap removedCountsByFirstRowId = new Long2LongOpenHashMap(0);

    /** With all columns of the table. */
    private final List<RowBatch> addedRows = new ArrayList<>(0);

    private final List<RowBatch> removedRows = new ArrayList<>(0);
    private @Nullable RunUploader uploader;
    private @Nullable DeltaWriter writer;
    private long addedRowCount;
    private long bufferedRowCount;
    private long bufferedBytes;

    /** {@code table} has projections, and is the one on which the statement starts. */
    public DeltaCollector(UploadScope scope, TableState table) {
        this.scope = scope;
        this.table = table;
    }

    /** Adds {@code rows}, which have all columns, and will be in the statement's complete files unless it writes none. */
    public void addNewRows(RowBatch rows, long sizeBytes) {
        addedRows.add(rows);
        addedRowCount += rows.rowCount();
        countRows(rows.rowCount(), sizeBytes);
    }

    /** Adds {@code rows}, which have {@code columns} of the rows that the statement has just deleted at the ascending {@code addresses}. */
    public void addDeletedRows(long[] addresses, List<ColumnDefinition> columns, RowBatch rows) {
        List<Integer> indexes = findColumnIndexes(columns);
        if (indexes.contains(-1)) {
            return;
        }
        // The delta omits the uncommitted rows, whose addresses are the highest.
        int rowCount = 0;
        while (rowCount < addresses.length && addresses[rowCount] < RowIdSpace.STAGED.firstId) {
            TableSegment segment = table.getSegmentOfAddress(addresses[rowCount]);
            long endAddress = segment.getFirstRowId() + segment.getRowCount();
            int start = rowCount;
            while (rowCount < addresses.length && addresses[rowCount] < endAddress) {
                rowCount++;
            }
            removedCountsByFirstRowId.mergeLong(segment.getFirstRowId(), rowCount - start, Long::sum);
        }
        RowBatch selected = rows.selectColumns(indexes);
        removedRows.add(
                rowCount == rows.rowCount()
                        ? selected
                        : selected.gather(IntStream.range(0, rowCount).toArray(), rowCount));
        countRows(rowCount, selected.getSizeBytes());
    }

    /** Returns the delta of one part of a distributed write, as spills. {@code staged} has its deletes and its files. */
    public ProjectionDelta finishPart(TableState staged) {
        List<ChangedRows> changes = listChanges(staged);
        return tryFinishDelta(changes, DeltaWriter::finishSpills).orElseGet(() -> {
            try (DeltaWriter reader = new DeltaWriter(getUploader())) {
                reader.submitChanges(changes);
                return reader.finishSpills();
            }
        });
    }

    /** Returns the delta of a whole statement, or empty if the commit should derive it, as for few rows. */
    public Optional<ProjectionDelta> finishStatement(TableState staged) {
        return writer == null ? Optional.empty() : tryFinishDelta(listChanges(staged), DeltaWriter::finishRuns);
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }

    /** Returns the rows of the statement's files, and the committed rows that it has deleted. */
    private List<ChangedRows> listChanges(TableState staged) {
        SegmentTree view = staged.getTree();
        for (TableSegment segment : staged.listSegments(RowIdSpace.STAGED)) {
            if (segment.getFirstRowId() < table.getCounters().nextStagedId()
                    || !(segment.getRows() instanceof DataFile)) {
                view = view.removeSegment(segment);
            }
        }
        return TreeDifferences.listStagedRows(table.getTree(), view);
    }

    /** Returns empty unless the collected rows are exactly those of some of {@code changes}. */
    private Optional<ProjectionDelta> tryFinishDelta(
            List<ChangedRows> changes, Function<DeltaWriter, ProjectionDelta> finisher) {
        List<ChangedRows> unread = new ArrayList<>();
        long fileRowCount = 0;
        int matchedCount = 0;
        for (ChangedRows change : changes) {
            if (change.isAdded() && !change.segment().asSegment().data().isPartial()) {
                fileRowCount += change.rowCount();
            } else if (!change.isAdded()
                    && removedCountsByFirstRowId.get(change.segment().getFirstRowId()) == change.rowCount()) {
                matchedCount++;
            } else {
                unread.add(change);
            }
        }
        if (fileRowCount != addedRowCount || matchedCount != removedCountsByFirstRowId.size()) {
            close();
            return Optional.empty();
        }
        DeltaWriter started = submitRows();
        started.submitChanges(unread);
        return Optional.of(finisher.apply(started));
    }

    private void countRows(int rowCount, long sizeBytes) {
        bufferedRowCount += rowCount;
        bufferedBytes += sizeBytes;
        if (writer == null
                ? bufferedRowCount > ProjectionDeltas.getMaxInlineRowCount(scope.storage())
                        || bufferedBytes >= MAX_UNSTARTED_BYTES
                : bufferedBytes >= TASK_BYTES) {
            var _ = submitRows();
        }
    }

    private DeltaWriter submitRows() {
        if (writer == null) {
            writer = new DeltaWriter(getUploader());
        }
        List<Integer> indexes = findColumnIndexes(table.getDefinition().columns());
        writer.submitRows(new InlineRows(
                addedRows.stream().map(rows -> rows.selectColumns(indexes)).toList(), List.copyOf(removedRows)));
        addedRows.clear();
        removedRows.clear();
        bufferedBytes = 0;
        return writer;
    }

    /** Returns the index in {@code columns} of each column of the delta, or -1. */
    private List<Integer> findColumnIndexes(List<ColumnDefinition> columns) {
        return getUploader().columns().stream()
                .map(column -> IntStream.range(0, columns.size())
                        .filter(index -> columns.get(index).hasSameValues(column))
                        .findFirst()
                        .orElse(-1))
                .toList();
    }

    private RunUploader getUploader() {
        if (uploader == null) {
            uploader = DerivedDelta.createEmpty(table).createUploader(scope);
        }
        return uploader;
    }
}
