package io.wharf.table.write;

import io.wharf.table.RowIdSpace;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.FileDeletes;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The encoded deletes and files of the last write to one table. Its next write differs in few segments. One thread uses it. */
final class EncodedSegments {
    private record Trees(SegmentTree view, SegmentTree committed) {}

    private record MaskedSegment(TableSegment segment, PagedMask committedMask) {}

    // Both by first row id.
    private final NavigableMap<Long, FileDeletes> deletesByPosition = new TreeMap<>();
    private final NavigableMap<Long, MaskedSegment> deletesById = new TreeMap<>();

    private final IdentityHashMap<StoredFile, DataFileDescriptor> descriptors = new IdentityHashMap<>(0);
    private @Nullable Trees last;

    DataFileDescriptor getDescriptor(StoredFile file) {
        return descriptors.computeIfAbsent(file, StoredFile::getDescriptor);
    }

    /** Rows travel by id where every node has the ids in its heap, because those survive a concurrent flush or compaction. */
    void encodeDeletes(SegmentTree view, SegmentTree committed, TableWrite.Builder write) {
        List<TableSegment> changed;
        if (last == null) {
            changed = view.subtractTree(committed);
        } else {
            changed = view.listDifferences(last.view);
            changed.addAll(committed.listDifferences(last.committed));
        }
        changed.stream()
                .mapToLong(TableSegment::getFirstRowId)
                .filter(firstRowId -> firstRowId < RowIdSpace.STAGED.firstId)
                .sorted()
                .distinct()
                .forEach(firstRowId -> updateSegment(firstRowId, view, committed));
        last = new Trees(view, committed);
        RowIdSet.Builder ids = new RowIdSet.Builder();
        deletesById.values().forEach(masked -> masked.segment.collectIdsDeletedSince(masked.committedMask, ids));
        write.addAllFileDeletes(deletesByPosition.values())
                .setDeletedRowIds(ids.build().encodeSet());
    }

    private void updateSegment(long firstRowId, SegmentTree view, SegmentTree committed) {
        deletesByPosition.remove(firstRowId);
        deletesById.remove(firstRowId);
        TableSegment segment = view.findSegment(firstRowId);
        TableSegment original = committed.findSegment(firstRowId);
        if (segment == null || segment == original) {
            return;
        }
        PagedMask mask = segment.getMask();
        PagedMask earlier = Objects.requireNonNull(original).getMask();
        SparseBitmap positions = SparseBitmap.EMPTY;
        if (segment.hasStoredIds()) {
            positions = mask.getRecent().subtract(earlier.getRecent());
        } else if (mask.getRecent().size() != earlier.getRecent().size()) {
            deletesById.put(
                    firstRowId, new MaskedSegment(segment.withMask(earlier.withRecent(mask.getRecent())), earlier));
        }
        List<MaskLayer> layers = mask.listUncommittedLayers();
        if (!positions.isEmpty() || !layers.isEmpty()) {
            FileDeletes.Builder deletes = FileDeletes.newBuilder()
                    .setFile(SegmentSetEncoding.encodeExtent(segment))
                    .setHasStoredIds(segment.hasStoredIds())
                    .setDeletedCount(earlier.getDeletedCount())
                    .setPositions(positions.toSet().encodeSet());
            layers.forEach(layer -> deletes.addLayers(layer.encodeLayer()));
            deletesByPosition.put(firstRowId, deletes.build());
        }
    }
}
