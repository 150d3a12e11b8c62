package io.wharf.table.write;

import io.wharf.table.RowIdSpace;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Moves a transaction's deletes from the heap to uncommitted mask layers. */
final class LayerUploads {
    /** A new layer absorbs earlier ones of up to this multiple of its size, so a file's layers grow with the logarithm of its uploads. */
    private static final int MERGE_FACTOR = 2;

    private LayerUploads() {}

    /** Returns {@code view} with the recent positions of its committed files that {@code earlier}, with the same rows, lacks in new layers. */
    static TableState uploadLayers(UploadScope scope, TableState view, TableState earlier) {
        return uploadLayers(
                scope, view, visitor -> MaskDeletes.visitChangedSegments(view.getTree(), earlier.getTree(), visitor));
    }

    /** Returns {@code view} with the recent positions of its uncommitted files in new layers, if they exceed what a commit may have inline. */
    static TableState uploadStagedMasks(UploadScope scope, TableState view) {
        List<TableSegment> segments = view.listSegments(RowIdSpace.STAGED);
        long wordCount = segments.stream()
                .filter(segment -> segment.getRows() instanceof StoredFile)
                .mapToLong(file ->
                        Math.min(file.getMask().getRecent().size(), Math.ceilDiv(file.getRowCount(), Long.SIZE)))
                .sum();
        return wordCount <= scope.getInlineDeleteSlotLimit()
                ? view
                : uploadLayers(
                        scope, view, visitor -> segments.forEach(segment -> visitor.accept(segment, PagedMask.EMPTY)));
    }

    /** {@code source} passes segments of {@code view} to its argument, in order and with the masks whose recent positions stay in the heap. */
    private static TableState uploadLayers(
            UploadScope scope, TableState view, Consumer<BiConsumer<TableSegment, PagedMask>> source) {
        StoredSetWriter writer = scope.openSetWriter();
        List<TableSegment> files = new ArrayList<>();
        source.accept((segment, earlierMask) -> {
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
