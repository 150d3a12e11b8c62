package io.wharf.table.state;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.ColumnLists;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.partial.PartialRow;
import io.wharf.table.partial.PartialRowEncoding;
import io.wharf.table.proto.SegmentRecord;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Encodes whole segments, for checkpoints and for other nodes. It reads no storage. */
public final class SegmentEncoding {
    private SegmentEncoding() {}

    /** Returns a record without the content of {@code segment}. */
    public static SegmentRecord.Builder encodeSets(TableSegment segment) {
        SegmentRecord.Builder stored = SegmentRecord.newBuilder();
        SegmentSetEncoding.encodeIds(segment.getRows().getRowIds(), stored);
        SegmentSetEncoding.encodeMask(segment.getMask(), stored);
        return stored;
    }

    public static SegmentRecord encodeSegment(TableDefinition table, TableSegment segment) {
        SegmentRecord.Builder stored = encodeSets(segment);
        switch (segment.getRows()) {
            case StoredFile file -> stored.setFile(file.getDescriptor());
            case MemoryChunk rows -> {
                Optional<List<PartialRow>> partialRows = rows.findRowsWithFileBases();
                if (partialRows.isPresent()) {
                    return stored.setPartialRows(PartialRowEncoding.encodeChunk(partialRows.get(), table))
                            .setSealed(rows.isSealed())
                            .build();
                }
                List<ColumnDefinition> columns =
                        rows.listCopiedColumns(table.columns(), ColumnLists.listKeyColumns(table));
                stored.setInlineRows(RowBatchEncoding.encodeRows(rows.decodeColumns(columns)))
                        .setSealed(rows.isSealed());
                Set<Integer> columnIds = Set.copyOf(ColumnLists.listColumnIds(columns));
                table.columns().stream()
                        .map(ColumnDefinition::id)
                        .filter(id -> !columnIds.contains(id))
                        .forEach(stored::addAbsentColumnIds);
            }
        }
        return stored.build();
    }

    public static TableSegment decodeSegment(TableStorage storage, TableState table, SegmentRecord stored) {
        return new TableSegment(
                decodeRows(storage, table, stored),
                SegmentSetEncoding.decodeMask(storage, stored, table.getChangeCount()));
    }

    private static SegmentRows decodeRows(TableStorage storage, TableState table, SegmentRecord stored) {
        RowIds rowIds = SegmentSetEncoding.decodeIds(storage, stored);
        if (stored.hasFile()) {
            return new StoredFile(storage, stored.getFile(), rowIds, table.getKeyColumns());
        }
        if (stored.hasPartialRows()) {
            MemoryChunk chunk = MemoryChunk.restorePartialChunk(
                    rowIds.getFirstId(),
                    table.getKeyColumns(),
                    PartialRowEncoding.decodeChunk(stored.getPartialRows(), table.getDefinition(), storage));
            return stored.getSealed() ? chunk.sealChunk() : chunk;
        }
        List<ColumnDefinition> columns = table.getDefinition().columns().stream()
                .filter(column -> !stored.getAbsentColumnIdsList().contains(column.id()))
                .toList();
        LazyRows rows = LazyRows.selectRows(
                RowBatchEncoding.splitColumns(stored.getInlineRows(), ColumnLists.listColumnTypes(columns)),
                0,
                RowBatchEncoding.readRowCount(stored.getInlineRows()));
        MemoryChunk chunk = MemoryChunk.createChunk(null, rowIds.getFirstId(), columns, table.getKeyColumns(), rows);
        return stored.getSealed() ? chunk.sealChunk() : chunk;
    }
}
