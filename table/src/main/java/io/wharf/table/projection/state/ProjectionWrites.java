package io.wharf.table.projection.state;

import static io.wharf.table.projection.state.PendingList.countRows;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.ColumnLists;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.projection.ProjectionLayout;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.PendingRows;
import io.wharf.table.proto.ProjectionDelta;
import io.wharf.table.proto.ProjectionRunRecord;
import io.wharf.table.proto.ProjectionRuns;
import io.wharf.table.proto.SegmentRecord;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.proto.TimeFloor;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Checks and applies the {@link ProjectionDelta} of a write. It reads no storage, and decodes no values. */
public final class ProjectionWrites {
    private ProjectionWrites() {}

    /** Throws XX000 unless the delta of {@code write} accounts for its new rows and for {@code deletedRowCount} rows, in each projection. */
    public static void checkDelta(TableStorage storage, TableState table, TableWrite write, long deletedRowCount) {
        ProjectionDelta delta = write.getProjectionDelta();
        if (delta.getDiscardsContent()) {
            return;
        }
        List<ProjectionLayout> layouts = table.getProjections().listLayouts();
        long insertedRowCount = countRows(write.getPartialRows().getRows());
        for (SegmentRecord file : write.getFilesList()) {
            insertedRowCount += file.getFile().getRowCount()
                    - SegmentSetEncoding.decodeMask(storage, file, 0).getDeletedCount();
        }
        long addedRowCount = delta.getUploadedAddedRowCount() + countRows(delta.getAddedRows());
        long removedRowCount = delta.getUploadedRemovedRowCount() + countRows(delta.getRemovedRows());
        boolean hasUploads = delta.getUploadedAddedRowCount() + delta.getUploadedRemovedRowCount() > 0;
        // A correction removes a row that the delta has added, or adds one that it has removed.
        long correctionCount = addedRowCount - insertedRowCount;
        if (correctionCount < 0
                || correctionCount != removedRowCount - deletedRowCount
                || !delta.getColumnIdsList()
                        .equals(ColumnLists.listColumnIds(listInputColumns(table.getDefinition(), layouts)))
                || (hasUploads
                        && !delta.getUploadsList().stream()
                                .map(ProjectionRuns::getLayoutId)
                                .toList()
                                .equals(layouts.stream()
                                        .map(ProjectionLayout::getId)
                                        .toList()))) {
            throw new WharfException(
                    SqlState.INTERNAL_ERROR,
                    "the projection delta of table %s adds %d and removes %d rows of columns %s, but its write inserts %d and deletes %d rows of %d projections"
                            .formatted(
                                    table.getDefinition().name(),
                                    addedRowCount,
                                    removedRowCount,
                                    delta.getColumnIdsList(),
                                    insertedRowCount,
                                    deletedRowCount,
                                    layouts.size()));
        }
    }

    /** Returns whether a time floor of {@code write} would also drop rows that were committed after its validation. */
    public static boolean needsRevalidation(TableState table, TableWrite write) {
        for (TimeFloor floor : write.getProjectionDelta().getFloorsList()) {
            for (Map.Entry<Long, Long> end : floor.getPendingEndNumbersMap().entrySet()) {
                StoredProjection projection = table.getProjections().findProjection(end.getKey());
                if (projection != null
                        && !projection.separatesLaterWrites(write.getValidated().getChangeCount(), end.getValue())) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns the projections of {@code table}, which has the change count of {@code write}, with the delta of that write added. */
    public static TableProjections applyDelta(TableState table, TableWrite write) {
        return table.getProjections().mapProjections(projection -> applyDelta(projection, table, write));
    }

    private static StoredProjection applyDelta(StoredProjection projection, TableState table, TableWrite write) {
        ProjectionDelta delta = write.getProjectionDelta();
        ProjectionLayout layout = projection.layout();
        if (delta.getDiscardsContent()) {
            return StoredProjection.createEmpty(layout, false);
        }
        PendingRows.Builder rows = PendingRows.newBuilder();
        if (!write.getInlineRows().isEmpty()) {
            rows.addAddedRows(
                    selectInput(write.getInlineRows(), table.getDefinition().columns(), layout));
        }
        for (TimeFloor floor : delta.getFloorsList()) {
            if (floor.containsPendingEndNumbers(layout.getId())) {
                StoredProjection raised = addContent(projection, table, delta, rows.setTimeFloor(floor.getTime()))
                        .raiseTimeFloor(
                                floor.getTime(),
                                floor.getPendingEndNumbersOrThrow(layout.getId()),
                                table.getChangeCount());
                return addContent(raised, table, floor.getSurvivors(), PendingRows.newBuilder());
            }
        }
        return addContent(projection, table, delta, rows);
    }

    /** Adds the runs of {@code delta}, and one pending item with {@code rows} and its other rows. */
    private static StoredProjection addContent(
            StoredProjection projection, TableState table, ProjectionDelta delta, PendingRows.Builder rows) {
        ProjectionLayout layout = projection.layout();
        List<ColumnDefinition> deltaColumns = delta.getColumnIdsList().stream()
                .map(table.getDefinition()::getColumnById)
                .toList();
        if (!delta.getAddedRows().isEmpty()) {
            rows.addAddedRows(selectInput(delta.getAddedRows(), deltaColumns, layout));
        }
        if (!delta.getRemovedRows().isEmpty()) {
            rows.setRemovedRows(selectInput(delta.getRemovedRows(), deltaColumns, layout));
        }
        List<ProjectionRunRecord> uploads = findRuns(delta.getUploadsList(), layout);
        StoredProjection result = projection.withContent(
                projection
                        .runs()
                        .addRuns(findRuns(delta.getSharedList(), layout))
                        .addRuns(uploads),
                rows.getAddedRowsCount() == 0 && rows.getRemovedRows().isEmpty()
                        ? projection.pending()
                        : projection.pending().appendDelta(rows.build()));
        return uploads.isEmpty() ? result : result.recordUpload(table.getChangeCount());
    }

    /** Returns the objects that the writer of {@code delta} has uploaded. */
    public static List<ObjectReference> listUploads(ProjectionDelta delta) {
        List<ObjectReference> objects = new ArrayList<>(listObjects(delta.getUploadsList()));
        delta.getFloorsList().forEach(floor -> objects.addAll(listUploads(floor.getSurvivors())));
        return objects;
    }

    /** Returns the objects of {@code runs}. */
    public static List<ObjectReference> listObjects(List<ProjectionRuns> runs) {
        return runs.stream()
                .flatMap(layoutRuns -> StoredRuns.listObjects(layoutRuns.getRunsList()).stream())
                .toList();
    }

    /** Returns the columns of {@code table} that any of {@code layouts} reads. */
    public static List<ColumnDefinition> listInputColumns(TableDefinition table, List<ProjectionLayout> layouts) {
        BitSet columnIds = new BitSet();
        layouts.forEach(layout -> layout.getInputColumns().forEach(column -> columnIds.set(column.id())));
        return table.columns().stream()
                .filter(column -> columnIds.get(column.id()))
                .toList();
    }

    /** Returns the index in {@code columns} of each input column of {@code layout}. */
    static List<Integer> findInputIndexes(ProjectionLayout layout, List<ColumnDefinition> columns) {
        List<Integer> columnIds = ColumnLists.listColumnIds(columns);
        return layout.getInputColumns().stream()
                .map(column -> columnIds.indexOf(column.id()))
                .toList();
    }

    static List<ProjectionRunRecord> findRuns(List<ProjectionRuns> runs, ProjectionLayout layout) {
        for (ProjectionRuns layoutRuns : runs) {
            if (layoutRuns.getLayoutId() == layout.getId()) {
                return layoutRuns.getRunsList();
            }
        }
        return List.of();
    }

    private static ByteString selectInput(ByteString rows, List<ColumnDefinition> columns, ProjectionLayout layout) {
        return RowBatchEncoding.copyColumns(
                rows, ColumnLists.listColumnTypes(columns), findInputIndexes(layout, columns));
    }
}
