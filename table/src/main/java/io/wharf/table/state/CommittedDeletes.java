package io.wharf.table.state;

import io.wharf.table.TableStorage;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredPositions;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.FileDeletes;
import io.wharf.table.proto.FileExtent;
import io.wharf.table.proto.MaskLayerRecord;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TableWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Checks and applies the deletes of one write, and reads no stored set. The writer has compared them with the whole masks at its
 * validated counters. So if no layer is newer than those, only the recent positions remain to be compared.
 */
final class CommittedDeletes {
    /** More ids are dense, and quicker to apply by whole words. */
    private static final int MAX_PROBED_ID_COUNT = 20_000;

    private final TableStorage storage;
    private final TableWrite write;

    CommittedDeletes(TableStorage storage, TableWrite write) {
        this.storage = storage;
        this.write = write;
    }

    /** Returns whether {@code table} cannot locate a row of the write without a read, or has deletes in storage that the writer has not seen. */
    boolean needsRevalidation(TableState table) {
        if (write.getFileDeletesCount() == 0 && !table.getTree().hasStoredSets()) {
            return false;
        }
        if (write.getDeleteFilesCount() > 0) {
            return true;
        }
        for (TableSegment segment : table.listSegmentsWithIds(RowIdSet.decodeSet(write.getDeletedRowIds()))) {
            if (segment.hasStoredIds() || hasUnseenLayer(segment)) {
                return true;
            }
        }
        return !write.getFileDeletesList().stream().allMatch(deletes -> isDecided(table, deletes));
    }

    private boolean isDecided(TableState table, FileDeletes deletes) {
        TableSegment file = SegmentSetEncoding.findFile(table.getTree(), deletes.getFile());
        // The base of a partial row is an address in a file with stored ids, and otherwise an id.
        if (file == null || (write.hasPartialRows() && file.hasStoredIds() != deletes.getHasStoredIds())) {
            return false;
        }
        // The deleted rows of a file only grow, so equal counts mean equal rows.
        if (file.getMask().getDeletedCount() == deletes.getDeletedCount()) {
            return true;
        }
        return !hasUnseenLayer(file)
                && decodeLayers(deletes, 0).stream().allMatch(layer -> isKnownDisjoint(layer, file));
    }

    private boolean hasUnseenLayer(TableSegment segment) {
        return !segment.getMask().hasOnlyLayersUpTo(write.getValidated().getChangeCount());
    }

    /** It decides only with the pages that {@link #prefetchLayers} has loaded. */
    private static boolean isKnownDisjoint(MaskLayer layer, TableSegment file) {
        SparseBitmap common = layer.tryIntersect(file.getMask().getRecent());
        return common != null && common.isEmpty();
    }

    /** Returns {@code table}, which needs no revalidation, without the deleted rows; or empty if one of them is not live. */
    Optional<TableState> applyDeletes(TableState table) {
        Optional<TableState> result = Optional.of(table);
        RowIdSet restoredIds = RowIdSet.decodeSet(write.getRestoredRowIds());
        for (ObjectReference file : write.getDeleteFilesList()) {
            result = result.flatMap(state -> state.deleteIds(storage.loadDeleteFile(file), restoredIds));
        }
        if (!write.getDeletedRowIds().isEmpty()) {
            result = result.flatMap(state -> state.deleteValidatedIds(RowIdSet.decodeSet(write.getDeletedRowIds())));
        }
        return write.getFileDeletesCount() == 0 ? result : result.flatMap(this::applyFileDeletes);
    }

    /** Returns whether {@link #applyDeletes} succeeds. For the deletes of a small write, it builds no mask. */
    boolean areRowsLive(TableState table) {
        RowIdSet ids = RowIdSet.decodeSet(write.getDeletedRowIds());
        if (write.getDeleteFilesCount() > 0 || ids.size() > MAX_PROBED_ID_COUNT) {
            return applyDeletes(table).isPresent();
        }
        for (int slot = 0; slot < ids.getSlotCount(); slot++) {
            for (long bits = ids.getWord(slot); bits != 0; bits &= bits - 1) {
                long rowId = ids.getWordIndex(slot) * Long.SIZE + Long.numberOfTrailingZeros(bits);
                TableSegment segment = table.getTree().findFloor(rowId);
                int position =
                        segment == null ? -1 : segment.getRows().getRowIds().findRank(rowId);
                if (segment == null
                        || position < 0
                        || segment.getMask().getRecent().contains(position)) {
                    return false;
                }
            }
        }
        return write.getFileDeletesList().stream().allMatch(deletes -> {
            TableSegment file = SegmentSetEncoding.findFile(table.getTree(), deletes.getFile());
            return file != null
                    && areDisjoint(
                            RowIdSet.decodeSet(deletes.getPositions()),
                            file.getMask().getRecent());
        });
    }

    private static boolean areDisjoint(RowIdSet positions, SparseBitmap recent) {
        return IntStream.range(0, positions.getSlotCount())
                .allMatch(slot -> (positions.getWord(slot) & recent.getWord((int) positions.getWordIndex(slot))) == 0);
    }

    private Optional<TableState> applyFileDeletes(TableState table) {
        List<TableSegment> files = new ArrayList<>();
        for (FileDeletes deletes : write.getFileDeletesList()) {
            TableSegment file = SegmentSetEncoding.findFile(table.getTree(), deletes.getFile());
            if (file == null) {
                return Optional.empty();
            }
            SparseBitmap positions = decodePositions(deletes);
            SparseBitmap recent = file.getMask().getRecent().union(positions);
            if (recent.size() != file.getMask().getRecent().size() + positions.size()) {
                return Optional.empty();
            }
            files.add(file.withMask(
                    file.getMask().withRecent(recent).addLayers(decodeLayers(deletes, table.getChangeCount()))));
        }
        return Optional.of(table.withTree(table.getTree().replaceSegments(files)));
    }

    /** Returns {@code table} without those of the deleted rows that are live, except for layers that would need a read to tell. */
    TableState previewDeletes(TableState table) {
        SegmentTree tree = table.getTree();
        List<TableSegment> files = new ArrayList<>();
        for (FileDeletes deletes : write.getFileDeletesList()) {
            TableSegment file = SegmentSetEncoding.findFile(tree, deletes.getFile());
            if (file != null && !hasUnseenLayer(file)) {
                PagedMask mask = file.getMask();
                for (MaskLayer layer : decodeLayers(deletes, MaskLayer.UNCOMMITTED)) {
                    SparseBitmap common = layer.tryIntersect(file.getMask().getRecent());
                    mask = common == null ? mask : mask.addLayers(List.of(layer.excludePositions(common)));
                }
                files.add(file.withMask(mask.withRecent(mask.getRecent().union(decodePositions(deletes)))));
            }
        }
        TableState preview = table.withTree(tree.replaceSegments(files));
        List<RowIdSet> idSets = new ArrayList<>(List.of(RowIdSet.decodeSet(write.getDeletedRowIds())));
        write.getDeleteFilesList()
                .forEach(file -> idSets.add(storage.loadDeleteFile(file).getIds()));
        for (RowIdSet ids : idSets) {
            List<TableSegment> segments = preview.listSegmentsWithIds(ids);
            segments.replaceAll(segment -> segment.deleteIds(ids));
            preview = preview.withTree(preview.getTree().replaceSegments(segments));
        }
        return preview;
    }

    /** Loads the layers of the files that {@code isNeeded} accepts, if they are small. The write then stays valid beside concurrent deletes of other rows in the same files. */
    void prefetchLayers(Predicate<FileExtent> isNeeded) {
        List<StoredPositions> sets = new ArrayList<>();
        long remainingBytes = storage.getStoredSetCache().getPrefetchLimitBytes();
        for (FileDeletes deletes : write.getFileDeletesList()) {
            if (deletes.getLayersCount() > 0 && isNeeded.test(deletes.getFile())) {
                for (MaskLayerRecord layer : deletes.getLayersList()) {
                    sets.add(new StoredPositions(storage.getStoredSetCache(), layer.getPositions()));
                    remainingBytes -= sets.getLast().estimateDecodedBytes();
                }
            }
            if (remainingBytes < 0) {
                return;
            }
        }
        PageLoads loads = new PageLoads();
        sets.forEach(set -> set.requestAllPages(loads));
        loads.loadPages();
    }

    /** Returns the number of rows that {@link #applyDeletes} deletes. */
    long countRows() {
        long rowCount = RowIdSet.decodeSet(write.getDeletedRowIds()).size();
        RowIdSet restoredIds = RowIdSet.decodeSet(write.getRestoredRowIds());
        for (ObjectReference file : write.getDeleteFilesList()) {
            RowIdSet ids = storage.loadDeleteFile(file).getIds();
            rowCount +=
                    ids.size() - restoredIds.size() + restoredIds.subtract(ids).size();
        }
        for (FileDeletes deletes : write.getFileDeletesList()) {
            rowCount += SegmentSetEncoding.countPositions(deletes.getPositions(), deletes.getLayersList());
        }

        return rowCount;
    }

    private List<MaskLayer> decodeLayers(FileDeletes deletes, long changeCount) {
        return SegmentSetEncoding.decodeLayers(storage, deletes.getLayersList(), changeCount);
    }

    private static SparseBitmap decodePositions(FileDeletes deletes) {
        return SparseBitmap.createFromSet(RowIdSet.decodeSet(deletes.getPositions()));
    }
}
