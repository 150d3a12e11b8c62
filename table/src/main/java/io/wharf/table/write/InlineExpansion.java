package io.wharf.table.write;

import com.google.common.base.Strings;
import com.google.common.base.Utf8;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ValueSizes;
import io.wharf.table.RowIdSpace;
import io.wharf.table.partial.ColumnSet;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.partial.RowResolver;
import io.wharf.table.partial.RowSizes;
import io.wharf.table.partial.SliceSizer;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Bounds how much the inline rows of one transaction grow beyond the size by which {@link TableWriter} admitted them. The commit adds
 * missing and inherited values to some, and has each column that any partial row stores for all. Every node that applies it
 * then adds the values of the bases that it has in memory. One thread uses it, once.
 */
public final class InlineExpansion {
    private static final long MAX_ADDED_BYTES = 32 << 20;

    private long addedBytes;

    private InlineExpansion() {}

    /** Returns an equal workspace, in which files of complete rows replace the inline rows that would grow too much. */
    public static Workspace uploadLargeRows(Workspace workspace) {
        InlineExpansion expansion = new InlineExpansion();
        Workspace result = workspace;
        for (long tableId : workspace.listStagedTableIds()) {
            TableState view = (TableState) workspace.getSnapshot().getTable(tableId);
            TableSegment chunk = view.findLastChunk(RowIdSpace.STAGED);
            long previousBytes = expansion.addedBytes;
            if (chunk != null
                    && !expansion.tryAddChunk(
                            view,
                            chunk,
                            StagedTable.keepsDefinition(workspace.getBase().findTableState(tableId), view))) {
                expansion.addedBytes = previousBytes;
                try (TableWriter writer = result.openWriter(tableId, TableWriter.RepeatedKeyPolicy.UNIQUE_VIOLATION)) {
                    result = writer.finishWithUploadedChunk(chunk);
                }
            }
        }
        return result;
    }

    private boolean tryAddChunk(TableState view, TableSegment segment, boolean keepsDefinition) {
        MemoryChunk chunk = (MemoryChunk) segment.getRows();
        List<ColumnDefinition> columns = view.getDefinition().columns();
        PartialRowList rows = chunk.findPartialRows();
        if (rows == null) {
            long rowBytes = 0;
            for (ColumnDefinition column : columns) {
                rowBytes += chunk.storesColumn(column) ? 0 : measureMissingValue(column);
            }
            return tryAddBytes(rowBytes * segment.getLiveRowCount());
        }
        List<PartialRow> partialRows = new ArrayList<>();
        List<PartialRow> completedRows = new ArrayList<>();
        for (PartialRow row : rows.selectRows(segment.streamLivePositions(0, rows.size()))) {
            (keepsDefinition && row.replacedRowId() != PartialRow.NO_ROW_ID ? partialRows : completedRows).add(row);
        }
        return tryAddPartialRows(partialRows, columns)
                && SliceSizer.acceptsAllSlices(
                        completedRows.size(),
                        DataFileWriter.COMPLETED_BATCH_ROW_COUNT,
                        (start, end) -> RowResolver.readRows(completedRows.subList(start, end), columns),
                        batch -> tryAddBytes(batch.getSizeBytes()));
    }

    /** A row that is merged with a spilled base has copies of its values, so none is retained. */
    private boolean tryAddPartialRows(List<PartialRow> rows, List<ColumnDefinition> columns) {
        ColumnSet.Interner interner = new ColumnSet.Interner();
        BitSet storedIds = new BitSet();
        for (PartialRow row : rows) {
            PartialRow merged = row.skipMemoryBase(interner);
            merged.columns().unionInto(storedIds);
            long inheritedBytes =
                    merged.base() instanceof MemoryChunk base ? measureInheritedValues(merged, base, columns) : 0;
            if (!tryAddBytes(merged.estimateSizeBytes() - row.estimateSizeBytes() + inheritedBytes)) {
                return false;
            }
        }
        return tryAddBytes(PartialRowList.computeDenseBytes(rows.size(), storedIds));
    }

    private static long measureInheritedValues(PartialRow row, MemoryChunk base, List<ColumnDefinition> columns) {
        long sizeBytes = 0;
        for (ColumnDefinition column : columns) {
            if (!base.storesColumn(column)) {
                sizeBytes += measureMissingValue(column);
            } else if (RowSizes.hasVariableLength(column)) {
                sizeBytes += base.measureValue(column, row.basePosition());
            } else {
                sizeBytes += Long.BYTES;
            }
        }
        return sizeBytes;
    }

    private static long measureMissingValue(ColumnDefinition column) {
        return column.type().elementType() != null
                ? ValueSizes.estimateSizeBytes(column.parseMissingValue())
                : Long.BYTES + Utf8.encodedLength(Strings.nullToEmpty(column.missingValueText()));
    }

    private boolean tryAddBytes(long sizeBytes) {
        addedBytes += sizeBytes;
        return addedBytes <= MAX_ADDED_BYTES;
    }
}
