package io.wharf.table.state;

import com.google.protobuf.ByteString;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredIds;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.encoding.RowIds;
import io.wharf.table.proto.FileExtent;
import io.wharf.table.proto.MaskLayerRecord;
import io.wharf.table.proto.SegmentRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the id set and the deletion mask of a segment, whether they are in the heap or in storage. It reads no storage. */
public final class SegmentSetEncoding {
    private SegmentSetEncoding() {}

    public static void encodeIds(RowIds ids, SegmentRecord.Builder record) {
        if (ids instanceof StoredIds stored) {
            record.clearRowIds().setStoredRowIds(stored.encodeRecord());
        } else {
            record.clearStoredRowIds().setRowIds(((RowIdSet) ids).encodeSet());
        }
    }

    public static boolean hasIds(SegmentRecord record) {
        return record.hasStoredRowIds() || !record.getRowIds().isEmpty();
    }

    public static RowIds decodeIds(TableStorage storage, SegmentRecord record) {
        return record.hasStoredRowIds()
                ? new StoredIds(storage.getStoredSetCache(), record.getStoredRowIds())
                : RowIdSet.decodeSet(record.getRowIds());
    }

    public static void encodeMask(PagedMask mask, SegmentRecord.Builder record) {
        record.setDeletedPositions(mask.getRecent().toSet().encodeSet());
        mask.getLayers().forEach(layer -> record.addMaskLayers(layer.encodeLayer()));
    }

    /** {@code changeCount} is that of the table which gets the segment. */
    public static PagedMask decodeMask(TableStorage storage, SegmentRecord record, long changeCount) {
        return PagedMask.createShared(
                SparseBitmap.createFromSet(RowIdSet.decodeSet(record.getDeletedPositions())),
                decodeLayers(storage, record.getMaskLayersList(), changeCount));
    }

    /** Returns the size of the mask that consists of the encoded set {@code positions} and {@code layers}. */
    public static int countPositions(ByteString positions, List<MaskLayerRecord> layers) {
        int count = RowIdSet.decodeSet(positions).size();
        for (MaskLayerRecord layer : layers) {
            count += layer.getPositions().getSize()
                    - RowIdSet.decodeSet(layer.getExcludedPositions()).size();
        }
        return count;
    }

    static List<MaskLayer> decodeLayers(TableStorage storage, List<MaskLayerRecord> records, long changeCount) {
        return records.isEmpty()
                ? List.of()
                : records.stream()
                        .map(layer -> MaskLayer.decodeLayer(storage.getStoredSetCache(), layer, changeCount))
                        .toList();
    }

    public static FileExtent encodeExtent(TableSegment file) {
        return FileExtent.newBuilder()
                .setFirstRowId(file.getFirstRowId())
                .setSpan(file.getEndRowId() - file.getFirstRowId())
                .setRowCount(file.getRowCount())
                .build();
    }

    static boolean isFileCached(SegmentTree tree, FileExtent extent) {
        TableSegment file = findFile(tree, extent);
        return file != null && ((StoredFile) file.getRows()).getKeyIndexes().isCached();
    }

    /** Returns the file of {@code tree} in which each position holds the same row as in the file with {@code extent}. */
    static @Nullable TableSegment findFile(SegmentTree tree, FileExtent extent) {
        TableSegment file = tree.findSegment(extent.getFirstRowId());
        return file != null
                        && file.getRows() instanceof StoredFile
                        && file.getEndRowId() - file.getFirstRowId() == extent.getSpan()
                        && file.getRowCount() == extent.getRowCount()
                ? file
                : null;
    }
}
