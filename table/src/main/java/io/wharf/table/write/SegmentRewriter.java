package io.wharf.table.write;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.table.MemoryRows;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableStorage;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.partial.PartialRowStream;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.PositionedRewrites;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Flush and compaction: copies the live rows of consecutive segments, in order and with their ids, to new files. */
public final class SegmentRewriter {
    private SegmentRewriter() {}

    /** Returns the task that writes the files. It references neither {@code state} nor the unflushed rows that it does not read. */
    static Function<RewriteUploads, Rewrite> prepareRewrite(
            DatabaseState state, long tableId, List<Segment> segments, boolean keepsPartialRows) {
        UploadScope scope = state.getUploadScope();
        TableDefinition table = state.getTableState(tableId).getDefinition();
        List<TableSegment> inputs = resolveInputs(state.getTableState(tableId), segments);
        long changeCount = state.getTableState(tableId).getChangeCount();
        return uploads -> PositionedRewrites.addPositions(
                rewriteSegments(scope, table, inputs, keepsPartialRows, uploads), inputs, changeCount);
    }

    private static Rewrite rewriteSegments(
            UploadScope scope,
            TableDefinition table,
            List<TableSegment> inputs,
            boolean keepsPartialRows,
            RewriteUploads uploads) {
        Rewrite.Builder rewrite = Rewrite.newBuilder().setTableId(table.id());
        RowIdSet.Builder liveIdBuilder = new RowIdSet.Builder();
        // No later rewrite is likely to read the inputs, or the outputs that are nearly full.
        List<ObjectReference> finishedObjects = new ArrayList<>();
        TableStorage storage = scope.storage();
        try (DataFileWriter writer = new DataFileWriter(scope, table, uploads)) {
            for (TableSegment input : inputs) {
                rewrite.addInputs(describeInput(input));
                input.collectLiveIds(liveIdBuilder);
                if (input.getRows() instanceof StoredFile file) {
                    file.addObjects(finishedObjects);
                }
            }
            if (!keepsPartialRows
                    && inputs.stream()
                            .allMatch(input -> input.asSegment().data().isPartial())) {
                writer.appendStream(PartialRowStream.readLiveRows(inputs, table.columns()));
            } else {
                inputs.forEach(input -> writer.appendLiveRows(input, keepsPartialRows));
            }
            RowIdSet liveIds = liveIdBuilder.build();
            int writtenRowCount = 0;
            List<DataFileDescriptor> files = writer.finishFiles();
            for (DataFileDescriptor file : files) {
                boolean isFull = file.getFull() || rewrite.getOutputsCount() < files.size() - 1;
                rewrite.addOutputsBuilder()
                        .setFile(file.toBuilder().setFull(isFull))
                        .setRowIds(liveIds.sliceByRank(writtenRowCount, file.getRowCount())
                                .encodeSet());
                writtenRowCount += file.getRowCount();
                if (file.getRowCount() > storage.getOptions().fileRowCount() * 3 / 4) {
                    StoredFile.addObjects(file, finishedObjects);
                }
            }
            if (writtenRowCount != liveIds.size()) {
                throw new WharfException(
                        SqlState.DATA_CORRUPTED,
                        "rewrite of table %s read %d rows, but %d were expected"
                                .formatted(table.name(), writtenRowCount, liveIds.size()));
            }
        }
        finishedObjects.forEach(object -> storage.getBlockCache().evictObject(object.getKey()));
        return rewrite.build();
    }

    public static Rewrite.Input describeInput(TableSegment segment) {
        return Rewrite.Input.newBuilder()
                .setFirstRowId(segment.getFirstRowId())
                .setRowCount(segment.getRowCount())
                .setObjectKey(segment.getRows() instanceof StoredFile file ? file.getObjectKey() : "")
                .build();
    }

    private static List<TableSegment> resolveInputs(TableState table, List<Segment> segments) {
        long firstRowId = segments.getFirst().data().getFirstRowId();
        long endRowId = Math.min(segments.getLast().data().getFirstRowId() + 1, RowIdSpace.findSpace(firstRowId).endId);
        List<TableSegment> inputs = table.getTree().listSegments(firstRowId, endRowId);
        if (!inputs.stream().map(TableSegment::asSegment).toList().equals(segments)
                || segments.stream()
                        .anyMatch(segment -> segment.data() instanceof MemoryRows rows && !rows.isSealed())) {
            throw new IllegalArgumentException(
                    "segments must be sealed, consecutive in table %s, and in one row id space"
                            .formatted(table.getDefinition().name()));
        }
        return inputs;
    }
}
