package io.wharf.table.write;

import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredPositions;
import io.wharf.table.deletes.StoredSetWriter;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;

/** Moves a transaction's deletes from the heap to uncommitted mask layers. */
final class LayerUploads {
    /** A new layer absorbs earlier ones of up to this multiple of its size, so a file's layers grow with the logarithm of its uploads. */
    private static final int MERGE_FACTOR = 2;

    private LayerUploads() {}

    /** Returns {@code view} with the recent positions of its committed files that {@code earlier}, with the same rows, lacks in new layers. */
    static TableState uploadLayers(UploadScope scope, TableState view, TableState earlier) {
        StoredSetWriter writer = scope.openSetWriter();
        List<TableSegment> files = new ArrayList<>();
        MaskDeletes.visitChangedSegments(view.getTree(), earlier.getTree(), (segment, earlierMask) -> {
            PagedMask mask = segment.getMask();
            SparseBitmap added = segment.getRows() instanceof StoredFile
                    ? mask.getRecent().subtract(earlierMask.getRecent())
                    : SparseBitmap.EMPTY;
            if (added.isEmpty()) {
                return;
            }
            // The earlier pages keep their identity, by which later differences skip them.
            SparseBitmap kept = mask.getRecent().size() - added.size()
                            == earlierMask.getRecent().size()
                    ? earlierMask.getRecent()
                    : mask.getRecent().subtract(added);
            SparseBitmap.Editor positions = added.createEditor();
            List<MaskLayer> layers = new ArrayList<>(mask.getLayers());
            while (!layers.isEmpty()
                    && layers.getLast().isUncommitted()
                    && layers.getLast().size() <= MERGE_FACTOR * positions.size()) {
                layers.removeLast().visitWords(positions::setWordBits);
            }
            writer.addSet(positions.build().toSet(), record -> {
                layers.add(new MaskLayer(
                        new StoredPositions(scope.storage().getStoredSetCache(), record),
                        SparseBitmap.EMPTY,
                        MaskLayer.UNCOMMITTED));
                files.add(segment.withMask(mask.withParts(kept, layers)));
            });
        });
        writer.uploadSets();
        return view.withTree(view.getTree().replaceSegments(files));
    }
}
