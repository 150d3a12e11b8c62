package io.wharf.table.write;

import com.google.common.collect.Lists;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.Folds;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentSetEncoding;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Writes the id sets and recent positions of files to storage, and leaves each mask with at most two layers. */
public final class FoldWriter {
    /** The masks of this many files are read in one round trip. */
    private static final int FILES_PER_READ = 32;

    private FoldWriter() {}

    /**
     * Uploads the sets of {@code files}, which are files of the table in {@code state} and in order, and returns the commit. It conflicts
     * only with DDL on the table, and with a rewrite or another fold of one of the files.
     */
    public static TransactionChanges writeFold(DatabaseState state, long tableId, List<TableSegment> files) {
        TransactionChanges.Builder changes = Changes.startMaintenance(state, tableId);
        Fold.Builder fold = changes.addFoldsBuilder()
                .setTableId(tableId)
                .setChangeCount(state.getTableState(tableId).getChangeCount());
        // Id sets and large layers stay for long, and must not retain the space of the small layers that the next fold
        // replaces.
        StoredSetWriter idWriter = state.getUploadScope().openSetWriter();
        StoredSetWriter layerWriter = state.getUploadScope().openSetWriter();
        for (List<TableSegment> batch : Lists.partition(files, FILES_PER_READ)) {
            PageLoads loads = new PageLoads();
            batch.forEach(file -> chooseReplacedLayers(file.getMask())
                    .forEach(layer -> layer.positions().requestAllPages(loads)));
            loads.loadPages();
            for (TableSegment file : batch) {
                Fold.File.Builder record = fold.addFilesBuilder().setFile(SegmentSetEncoding.encodeExtent(file));
                if (file.getRows().getRowIds() instanceof RowIdSet ids && ids.getHeapBytes() > 0) {
                    idWriter.addSet(ids, record::setRowIds);
                }
                PagedMask mask = file.getMask();
                List<MaskLayer> replaced = chooseReplacedLayers(mask);
                SparseBitmap.Editor positions = mask.getRecent().createEditor();
                for (MaskLayer layer : replaced) {
                    layer.visitWords(positions::setWordBits);
                    record.addReplacedLayers(Folds.identifyLayer(layer));
                }
                if (positions.size() > 0) {
                    record.setRecentPositions(mask.getRecent().toSet().encodeSet());
                    (replaced.size() == mask.getLayerCount() ? idWriter : layerWriter)
                            .addSet(positions.build().toSet(), record::setLayer);
                }
            }
        }
        idWriter.uploadSets();
        layerWriter.uploadSets();
        return Changes.finishCommit(changes);
    }

    /**
     * Each fold of n positions rewrites the second layer, and some also the largest. The bytes for each position are least if
     * that happens when the second has the geometric mean of n and the largest.
     */
    private static List<MaskLayer> chooseReplacedLayers(PagedMask mask) {
        if (mask.getLayerCount() == 0
                || (mask.getLayerCount() <= 2 && mask.getRecent().isEmpty())) {
            return List.of();
        }
        List<MaskLayer> layers = new ArrayList<>(mask.getLayers());
        layers.sort(Comparator.comparingInt(MaskLayer::size));
        long largestCount = layers.getLast().size();
        long otherCount = mask.getDeletedCount() - largestCount;
        long addedCount = Math.max(
                mask.getRecent().size(), layers.size() > 2 ? layers.getFirst().size() : 0);
        return otherCount * otherCount >= largestCount * addedCount ? layers : layers.subList(0, layers.size() - 1);
    }
}
