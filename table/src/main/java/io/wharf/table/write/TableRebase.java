package io.wharf.table.write;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnLists;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries a transaction's view of a table over to a newer committed version. Only the segments that differ between the
 * two committed versions are visited, so the time does not depend on the size of the transaction.
 */
final class TableRebase {
    /** A layer with this many positions has so few pages that finding the needed ones costs more than loading all. */
    private static final int MAX_WHOLE_LAYER_SIZE = 2048;

    private final TableStorage storage;
    private final TableState older;
    private final TableState newer;
    private boolean hasMovedDeletes;

    TableRebase(TableStorage storage, TableState older, TableState newer) {
        this.storage = storage;
        this.older = older;
        this.newer = newer;
    }

    /** Returns {@code newer} with the changes that {@code view} has over {@code older}, or throws 40001. */
    TableState rebaseView(TableState view) {
        TableState rebased = rebaseRows(view);
        if (older.getChangeCount() != newer.getChangeCount()) {
            new UniqueChecks(storage, rebased).checkConcurrentRows(older.getCounters());
        }
        return rebased;
    }

    /** Like {@link #rebaseView}, without the checks of the unique indexes. */
    TableState rebaseRows(TableState view) {
        TableState rebased = mergeSegments(view);
        if (older.getChangeCount() == newer.getChangeCount()) {
            return rebased;
        }
        List<TableSegment> addedSegments = rebased.listSegmentsAddedSince(older.getCounters());
        ConstraintChecks.checkAddedConstraints(storage, older.getDefinition(), rebased, addedSegments);
        List<TableSegment> stagedSegments = rebased.listSegments(RowIdSpace.STAGED);
        if (rebased.hasPrimaryKey() && !stagedSegments.isEmpty()) {
            for (TableSegment segment : addedSegments) {
                checkKeys(rebased, segment, stagedSegments);
            }
        }
        return rebased;
    }

    /** Returns whether a rebased view has deleted rows that a flush or compaction has moved. */
    boolean hasMovedDeletes() {
        return hasMovedDeletes;
    }

    private TableState mergeSegments(TableState view) {
        SegmentTree tree = view.getTree();
        RowIdSet.Builder movedDeletes = new RowIdSet.Builder();
        for (TableSegment previous : older.getTree().subtractTree(newer.getTree())) {
            TableSegment own = Objects.requireNonNull(tree.findSegment(previous.getFirstRowId()));
            if (!hasSamePositions(previous, newer.getTree().findSegment(previous.getFirstRowId()))) {
                own.collectIdsDeletedSince(previous.getMask(), movedDeletes);
                tree = tree.removeSegment(own);
            }
        }
        boolean hasOtherKey = !ColumnLists.haveSameKeyEncoding(view.getKeyColumns(), newer.getKeyColumns());
        List<TableSegment> changedSegments = newer.getTree().subtractTree(older.getTree());
        prefetchMasks(tree, changedSegments);
        List<TableSegment> replacements = new ArrayList<>();
        for (TableSegment committed : changedSegments) {
            TableSegment own = tree.findSegment(committed.getFirstRowId());
            TableSegment indexed = hasOtherKey
                    ? committed.withRows(committed.getRows().withKeyColumns(view.getKeyColumns()))
                    : committed;
            if (own == null) {
                tree = tree.putSegment(indexed);
            } else {
                replacements.add(indexed.withMask(mergeMasks(own, committed)));
            }
        }
        tree = tree.replaceSegments(replacements);

        TableState merged = view.withTree(tree)
                .withIndexes(view.getIndexes().rebaseOnto(newer.getIndexes()))
                .withProjections(view.getProjections().rebaseOnto(newer))
                .withCounters(
                        newer.getCounters()
                                .withNextId(
                                        RowIdSpace.STAGED, view.getCounters().nextStagedId()),
                        view.getChangeCount());
        RowIdSet movedIds = movedDeletes.build();
        hasMovedDeletes |= !movedIds.isEmpty();
        return merged.deleteIds(movedIds)
                .orElseThrow(() -> TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_UPDATE));
    }

    private static boolean hasSamePositions(TableSegment previous, @Nullable TableSegment current) {
        return current != null && current.getRows().hasSamePositions(previous.getRows());
    }

    /** Loads the pages that {@link #mergeMasks} needs in one round trip. */
    private void prefetchMasks(SegmentTree view, List<TableSegment> changedSegments) {
        if (!view.hasStoredSets() && !newer.getTree().hasStoredSets()) {
            return;
        }
        PageLoads loads = new PageLoads();
        for (TableSegment committed : changedSegments) {
            TableSegment own = view.findSegment(committed.getFirstRowId());
            if (own == null) {
                continue;
            }
            PagedMask ownMask = own.getMask();
            PagedMask previousMask =
                    older.getSegmentOfAddress(committed.getFirstRowId()).getMask();
            PagedMask committedMask = committed.getMask();
            if (committedMask.getDeletedCount() == previousMask.getDeletedCount()) {
                continue;
            }
            if (committedMask.hasSameLayers(previousMask)) {
                for (MaskLayer layer : ownMask.listUncommittedLayers()) {
                    if (layer.positions().size() <= MAX_WHOLE_LAYER_SIZE) {
                        layer.positions().requestAllPages(loads);
                        continue;
                    }
                    committedMask
                            .getRecent()
                            .visitDifference(
                                    previousMask.getRecent(), (wordIndex, _) -> layer.requestWord(wordIndex, loads));
                }
            } else {
                if (!ownMask.listUncommittedLayers().isEmpty()) {
                    committedMask.requestDifference(previousMask, loads);
                    previousMask.requestDifference(committedMask, loads);
                    ownMask.requestDifference(previousMask, loads);
                }
                ownMask.getRecent()
                        .visitDifference(
                                previousMask.getRecent(),
                                (wordIndex, _) -> committedMask.requestWord(wordIndex, loads));
            }
        }
        loads.loadPages();
    }

    /** Returns the mask of {@code committed} with the transaction's deletes in {@code own}, or throws 40001 if both have deleted one row. */
    private PagedMask mergeMasks(TableSegment own, TableSegment committed) {
        PagedMask previousMask =
                older.getSegmentOfAddress(committed.getFirstRowId()).getMask();
        PagedMask ownMask = own.getMask();
        PagedMask committedMask = committed.getMask();
        if (ownMask == previousMask) {
            return committedMask;
        }
        List<MaskLayer> ownLayers = ownMask.listUncommittedLayers();
        boolean hasNewDeletes = committedMask.getDeletedCount() != previousMask.getDeletedCount();
        if (hasNewDeletes && !ownLayers.isEmpty()) {
            committedMask.visitDifference(
                    previousMask,
                    (wordIndex, word) -> ownLayers.forEach(layer -> checkDisjoint(word, layer.getWord(wordIndex))));
        }
        if (committedMask.hasSameLayers(previousMask)) {
            if (ownMask.getRecent().size() == previousMask.getRecent().size()) {
                return ownMask.withRecent(committedMask.getRecent());
            }
            SparseBitmap.Editor recent = ownMask.getRecent().createEditor();
            committedMask.getRecent().visitDifference(previousMask.getRecent(), (wordIndex, word) -> {
                checkDisjoint(word, recent.getWord(wordIndex));
                recent.setWordBits(wordIndex, word);
            });
            return ownMask.withRecent(recent.build());
        }
        SparseBitmap ownRecent = ownMask.getRecent().subtract(previousMask.getRecent());
        if (hasNewDeletes) {
            ownRecent.visitWords((wordIndex, word) -> checkDisjoint(word, committedMask.getWord(wordIndex)));
        }
        return committedMask
                .withRecent(committedMask.getRecent().union(ownRecent))
                .addLayers(ownLayers);
    }

    private static void checkDisjoint(long word, long otherWord) {
        if ((word & otherWord) != 0) {
            throw TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_UPDATE);
        }
    }

    /** Throws if a row that others added to {@code segment} has the key of a staged row. */
    private void checkKeys(TableState rebased, TableSegment segment, List<TableSegment> stagedSegments) {
        TableSegment stagedChunk = rebased.findLastChunk(RowIdSpace.STAGED);
        if (segment.getRows() instanceof MemoryChunk) {
            RowBatch keys = segment.loadLiveRows(
                    rebased.getKeyColumns(), segment.findFirstPositionAddedSince(older.getCounters()));
            probeKeys(rebased, keys, RowIdSpace.STAGED.firstId, RowIdSpace.STAGED.endId);
        } else if (stagedChunk != null && stagedSegments.size() == 1) {
            probeKeys(
                    rebased,
                    stagedChunk.loadLiveRows(rebased.getKeyColumns(), 0),
                    segment.getFirstRowId(),
                    segment.getEndRowId());
        } else {
            ConstraintChecks.findDuplicateKey(storage, List.of(segment), stagedSegments)
                    .ifPresent(duplicate -> {
                        throw createKeyConflict(TableErrors.createUniqueViolation(rebased, duplicate.address()));
                    });
        }
    }

    private static void probeKeys(TableState table, RowBatch keys, long fromRowId, long toRowId) {
        KeyLookup lookup = new KeyLookup(KeyBatch.encodeKeys(keys));
        table.getTree().findKeys(lookup, fromRowId, toRowId);
        int keyIndex = lookup.findFirstFoundKey();
        if (keyIndex >= 0) {
            throw createKeyConflict(TableErrors.createUniqueViolation(table, keys, keyIndex));
        }
    }

    private static WharfException createKeyConflict(WharfException uniqueViolation) {
        return TableErrors.createSerializationFailure(ChangeValidator.CONCURRENT_INSERT, uniqueViolation);
    }
}
