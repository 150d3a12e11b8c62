package io.wharf.table.state;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.partial.PartialRowList;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Opens the logs and checkpoints of builds that divided the same rows into other segments. Row ids are the same in every
 * build, but the size at which a tail chunk is sealed is not. See journal/bugs/upgrades/replay-depends-on-size-estimate.md.
 */
public final class SegmentRealignment {
    /** The most consecutive ids without a live row that a chunk of {@link #copyLiveRows} spans. */
    private static final int MAX_ID_GAP = 64;

    private static final int MAX_COPIED_CHUNK_ROW_COUNT = 16_384;

    /** More segments are first checked on all cores. */
    private static final int MIN_PARALLEL_SEGMENT_COUNT = 32_768;

    private record LiveRow(long id, RowBatch batch, int rowIndex) {}

    private SegmentRealignment() {}

    /** Moves each row of the outputs of {@code rewrite} out of the segment in which it is live, whichever that is. */
    static TableState applyRewrite(TableStorage storage, TableState table, Rewrite rewrite) {
        SegmentTree tree = table.getTree();
        RangeSet<Long> flushedIds = TreeRangeSet.create();
        Set<String> inputKeys = new HashSet<>();
        for (Rewrite.Input input : rewrite.getInputsList()) {
            if (input.getObjectKey().isEmpty()) {
                flushedIds.add(Range.closedOpen(input.getFirstRowId(), input.getFirstRowId() + input.getRowCount()));
            } else {
                inputKeys.add(input.getObjectKey());
            }
        }
        for (Range<Long> range : flushedIds.asRanges()) {
            tree = splitChunk(table, splitChunk(table, tree, range.lowerEndpoint()), range.upperEndpoint());
        }
        List<TableSegment> outputs = new ArrayList<>();
        for (SegmentRecord output : rewrite.getOutputsList()) {
            RowIdSet rowIds = RowIdSet.decodeSet(output.getRowIds());
            List<TableSegment> sources = tree.listSegments(rowIds.getFirstId(), rowIds.getEndId());
            StoredFile file = new StoredFile(storage, output.getFile(), rowIds, table.getKeyColumns());
            outputs.add(new TableSegment(file, PagedMask.EMPTY)
                    .deleteIds(rowIds.subtract(SegmentDifferences.collectCommittedIds(sources))));
            sources.replaceAll(source -> source.deleteIds(rowIds));
            tree = tree.replaceSegments(sources);
        }
        List<TableSegment> segments = tree.listSegments();
        segments.removeIf(segment -> segment.getLiveRowCount() == 0
                && (segment.getRows() instanceof StoredFile file
                        ? inputKeys.contains(file.getObjectKey())
                        : flushedIds.contains(segment.getFirstRowId())));
        segments.addAll(outputs);
        segments.sort(Comparator.comparingLong(TableSegment::getFirstRowId));
        return table.withTree(SegmentTree.createTree(removeOverlaps(table, segments)));
    }

    /**
     * Returns segments with disjoint id ranges that have the live rows of {@code segments}, which are ordered by their first ids.
     * Overlapping segments with live rows are copied to tail chunks, which reads their files. The next flush stores the result.
     */
    public static List<TableSegment> removeOverlaps(TableState table, List<TableSegment> segments) {
        if (segments.size() >= MIN_PARALLEL_SEGMENT_COUNT
                && IntStream.range(1, segments.size())
                        .parallel()
                        .allMatch(index -> segments.get(index - 1).getEndRowId()
                                <= segments.get(index).getFirstRowId())) {
            return segments;
        }
        List<TableSegment> result = new ArrayList<>(segments.size());
        for (int startIndex = 0, endIndex = 0; startIndex < segments.size(); startIndex = endIndex) {
            long endRowId = 0;
            do {
                endRowId = Math.max(endRowId, segments.get(endIndex++).getEndRowId());
            } while (endIndex < segments.size() && segments.get(endIndex).getFirstRowId() < endRowId);
            List<TableSegment> group = segments.subList(startIndex, endIndex);
            if (group.size() > 1) {
                group = group.stream()
                        .filter(segment -> segment.getLiveRowCount() > 0)
                        .map(segment -> segment.getRows() instanceof MemoryChunk chunk
                                ? segment.withRows(chunk.sealChunk())
                                : segment)
                        .toList();
            }
            result.addAll(group.size() > 1 ? copyLiveRows(table, group) : group);
        }
        return result;
    }

    /** Returns {@code tree} without a tail chunk that has both {@code rowId} and the id before it. */
    private static SegmentTree splitChunk(TableState table, SegmentTree tree, long rowId) {
        TableSegment segment = tree.findFloor(rowId - 1);
        if (segment == null || segment.getEndRowId() <= rowId || !(segment.getRows() instanceof MemoryChunk chunk)) {
            return tree;
        }
        RowIdSet deletedIds = chunk.getRowIds().subtract(SegmentDifferences.collectCommittedIds(List.of(segment)));
        int position = (int) (rowId - chunk.getFirstRowId());
        MemoryChunk prefix = copyRange(table, chunk, 0, position).sealChunk();
        MemoryChunk suffix = copyRange(table, chunk, position, chunk.getRowCount());
        return tree.removeSegment(segment)
                .putSegment(new TableSegment(prefix, PagedMask.EMPTY).deleteIds(deletedIds))
                .putSegment(new TableSegment(chunk.isSealed() ? suffix.sealChunk() : suffix, PagedMask.EMPTY)
                        .deleteIds(deletedIds));
    }

    private static MemoryChunk copyRange(TableState table, MemoryChunk chunk, int startPosition, int endPosition) {
        PartialRowList partialRows = chunk.findPartialRows();
        if (partialRows != null) {
            return MemoryChunk.restorePartialChunk(
                    chunk.getFirstRowId() + startPosition,
                    table.getKeyColumns(),
                    partialRows.subList(startPosition, endPosition));
        }
        List<ColumnDefinition> columns =
                chunk.listCopiedColumns(table.getDefinition().columns(), table.getKeyColumns());
        RowBatch rows = chunk.decodeColumns(columns)
                .gather(Indexes.createRange(startPosition, endPosition), endPosition - startPosition);
        return MemoryChunk.createChunk(
                null, chunk.getFirstRowId() + startPosition, columns, table.getKeyColumns(), LazyRows.wrapRows(rows));
    }

    private static List<TableSegment> copyLiveRows(TableState table, List<TableSegment> segments) {
        List<LiveRow> rows = new ArrayList<>();
        for (TableSegment segment : segments) {
            RowIdSet liveIds = SegmentDifferences.collectCommittedIds(List.of(segment));
            int rank = 0;
            for (RowBatch batch :
                    segment.readLiveRows(table.getDefinition().columns()).readAllBatches()) {
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    rows.add(new LiveRow(liveIds.getId(rank++), batch, rowIndex));
                }
            }
        }
        rows.sort(Comparator.comparingLong(LiveRow::id));
        List<TableSegment> chunks = new ArrayList<>();
        for (int startIndex = 0, index = 1; index <= rows.size(); index++) {
            if (index == rows.size()
                    || rows.get(index).id - rows.get(index - 1).id > MAX_ID_GAP
                    || rows.get(index).id - rows.get(startIndex).id >= MAX_COPIED_CHUNK_ROW_COUNT) {
                chunks.add(createSealedChunk(table, rows.subList(startIndex, index)));
                startIndex = index;
            }
        }
        return chunks;
    }

    /** A chunk has consecutive ids, so each id between {@code rows} gets a deleted row with the next row's key and NULLs. */
    private static TableSegment createSealedChunk(TableState table, List<LiveRow> rows) {
        List<ColumnDefinition> columns = table.getDefinition().columns();
        long firstId = rows.getFirst().id;
        int rowCount = (int) (rows.getLast().id - firstId + 1);
        List<ColumnVector> vectors = new ArrayList<>();
        for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
            boolean isKey = table.getDefinition().primaryKey().contains(columnIndex);
            VectorBuilder builder = new VectorBuilder(columns.get(columnIndex).type(), rowCount);
            for (LiveRow row : rows) {
                for (long id = firstId + builder.size(); id <= row.id; id++) {
                    if (isKey || id == row.id) {
                        builder.appendFrom(row.batch.getColumn(columnIndex), row.rowIndex);
                    } else {
                        builder.appendNull();
                    }
                }
            }
            vectors.add(builder.build());
        }
        RowIdSet.Builder liveIds = new RowIdSet.Builder();
        rows.forEach(row -> liveIds.addId(row.id));
        MemoryChunk chunk = MemoryChunk.createChunk(
                null, firstId, columns, table.getKeyColumns(), LazyRows.wrapRows(new RowBatch(vectors, rowCount)));
        return new TableSegment(chunk.sealChunk(), PagedMask.EMPTY)
                .deleteIds(chunk.getRowIds().subtract(liveIds.build()));
    }
}
