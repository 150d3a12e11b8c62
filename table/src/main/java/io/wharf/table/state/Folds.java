package io.wharf.table.state;

import io.wharf.table.TableStorage;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.deletes.StoredIds;
import io.wharf.table.deletes.StoredPositions;
import io.wharf.table.deletes.StoredSet;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.Fold;
import io.wharf.table.proto.StoredSetRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies the commits that move id sets and deleted positions to storage. */
public final class Folds {
    private Folds() {}

    public static Fold.Layer identifyLayer(MaskLayer layer) {
        return Fold.Layer.newBuilder()
                .setObjectKey(layer.positions().getObject().getKey())
                .setOffset(layer.positions().getOffset())
                .build();
    }

    /** Returns the sets that {@code fold} has uploaded. */
    public static Stream<StoredSetRecord> streamSets(Fold fold) {
        return fold.getFilesList().stream()
                .flatMap(file -> Stream.of(file.getRowIds(), file.getLayer()))
                .filter(StoredSetRecord::hasObject);
    }

    /** Returns empty if a rewrite or another fold has taken something that {@code fold} replaces. It reads no storage. */
    static Optional<TableState> applyFold(TableStorage storage, TableState table, Fold fold) {
        List<TableSegment> segments = new ArrayList<>();
        for (Fold.File file : fold.getFilesList()) {
            TableSegment segment = SegmentSetEncoding.findFile(table.getTree(), file.getFile());
            PagedMask mask = segment == null ? null : foldMask(storage, segment.getMask(), file, fold.getChangeCount());
            if (segment == null || mask == null) {
                return Optional.empty();
            }
            segment = segment.withMask(mask);
            segments.add(
                    file.hasRowIds()
                            ? segment.withStoredIds(new StoredIds(storage.getStoredSetCache(), file.getRowIds()))
                            : segment);
        }
        return Optional.of(table.withTree(table.getTree().replaceSegments(segments)));
    }

    private static @Nullable PagedMask foldMask(
            TableStorage storage, PagedMask mask, Fold.File file, long changeCount) {
        if (!file.hasLayer()) {
            return mask;
        }
        List<MaskLayer> layers = new ArrayList<>(mask.getLayers());
        layers.removeIf(layer -> file.getReplacedLayersList().contains(identifyLayer(layer)));
        layers.add(new MaskLayer(
                new StoredPositions(storage.getStoredSetCache(), file.getLayer()), SparseBitmap.EMPTY, changeCount));
        PagedMask folded = mask.withParts(
                mask.getRecent().subtract(SparseBitmap.createFromSet(RowIdSet.decodeSet(file.getRecentPositions()))),
                layers);
        // The count grows unless everything that the new layer has was removed.
        return folded.getDeletedCount() == mask.getDeletedCount() ? folded : null;
    }

    /** Loads the new sets of the files that this node reads, so that no query waits for them. */
    static void prefetchSets(TableStorage storage, TableState table, Fold fold) {
        List<StoredSet> sets = new ArrayList<>();
        for (Fold.File file : fold.getFilesList()) {
            if (SegmentSetEncoding.isFileCached(table.getTree(), file.getFile())) {
                if (file.hasLayer()) {
                    sets.add(new StoredPositions(storage.getStoredSetCache(), file.getLayer()));
                }
                if (file.hasRowIds()) {
                    sets.add(new StoredIds(storage.getStoredSetCache(), file.getRowIds()));
                }
            }
        }
        PageLoads loads = new PageLoads();
        long remainingBytes = storage.getStoredSetCache().getPrefetchLimitBytes();
        for (StoredSet set : sets.reversed()) {
            remainingBytes -= set.estimateDecodedBytes();
            if (remainingBytes >= 0) {
                set.requestAllPages(loads);
            }
        }
        loads.loadPages();
    }
}
