package io.wharf.table.write;

import io.wharf.common.FormatFeature;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.WrittenPart;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;

/** Carries the deletes of one part of a distributed write to its coordinator. The part uploads those of densely changed files itself. */
final class PartDeletes {
    /** A part uploads a layer for a file in which it deletes at least this part of a full file's rows. */
    private static final int MIN_LAYER_DIVISOR = 256;

    private static final int MIN_LAYER_ROW_COUNT = 4;

    private PartDeletes() {}

    /** Adds the rows that {@code masked} deletes to {@code part}. {@code original} has the same segments without masks. */
    static void encodeDeletes(UploadScope scope, TableState masked, TableState original, WrittenPart.Builder part) {
        int minRowCount = scope.storage().getClusterFormat().allowsFeature(FormatFeature.PART_LAYERS)
                ? Math.max(MIN_LAYER_ROW_COUNT, scope.storage().getOptions().fileRowCount() / MIN_LAYER_DIVISOR)
                : Integer.MAX_VALUE;
        List<TableSegment> dense = new ArrayList<>();
        MaskDeletes.visitChangedSegments(masked.getTree(), original.getTree(), (segment, _) -> {
            if (segment.getMask().getDeletedCount() >= minRowCount) {
                dense.add(segment);
            }
        });
        TableState denseOnly = original.withTree(original.getTree().replaceSegments(dense));
        part.setDeletedAddresses(
                MaskEdits.findDeletedAddresses(masked, denseOnly).encodeSet());
        MaskDeletes.visitChangedSegments(
                LayerUploads.uploadLayers(scope, denseOnly, original).getTree(),
                original.getTree(),
                (segment, _) -> segment.getMask()
                        .getLayers()
                        .forEach(layer -> part.addLayersBuilder()
                                .setFirstAddress(segment.getFirstRowId())
                                .setLayer(layer.encodeLayer())));
    }

    /** Applies the deletes of {@code part} to {@code edits}. Returns false if those have one of the rows already. */
    static boolean applyDeletes(TableStorage storage, WrittenPart part, MaskEdits edits) {
        return part.getLayersList().stream()
                        .allMatch(layer -> edits.deleteLayer(
                                layer.getFirstAddress(),
                                MaskLayer.decodeLayer(
                                        storage.getStoredSetCache(), layer.getLayer(), MaskLayer.UNCOMMITTED)))
                && edits.deleteRows(RowIdSet.decodeSet(part.getDeletedAddresses()));
    }
}
