package io.wharf.table.state;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.SparseBitmap;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.proto.SegmentRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Rewrites whose inputs have stored sets. Their writer says which positions it has copied, and masks the rows that were deleted up to
 * some change count. Later deletes are among the recent positions, which the commit moves to the outputs by rank.
 */
public final class PositionedRewrites {
    private PositionedRewrites() {}

    /** Returns {@code rewrite} as it is valid for {@code inputs}, which a table had at {@code changeCount}. It reads their stored sets. */
    public static Rewrite addPositions(Rewrite rewrite, List<TableSegment> inputs, long changeCount) {
        if (inputs.stream().noneMatch(TableSegment::hasStoredSets)) {
            return rewrite;
        }
        List<RowIdSet> outputIds = rewrite.getOutputsList().stream()
                .map(output -> RowIdSet.decodeSet(output.getRowIds()))
                .toList();
        RowIdSet copiedIds = RowIdSet.unionAll(outputIds);
        Rewrite.Builder positioned = rewrite.toBuilder().clearPositions();
        positioned.getPositionsBuilder().setChangeCount(changeCount);
        for (TableSegment input : inputs) {
            positioned
                    .getPositionsBuilder()
                    .addCopiedPositions(
                            TableSegment.findPositions(input.getRows().getRowIds(), copiedIds)
                                    .toSet()
                                    .encodeSet());
        }
        RowIdSet deletedIds = copiedIds.subtract(SegmentDifferences.collectCommittedIds(inputs));
        for (int index = 0; index < outputIds.size(); index++) {
            positioned
                    .getOutputsBuilder(index)
                    .setDeletedPositions(TableSegment.findPositions(outputIds.get(index), deletedIds)
                            .toSet()
                            .encodeSet());
        }
        return positioned.build();
    }

    /** Like {@link #addPositions}, for a {@code table} that has the inputs. */
    public static Rewrite rebaseRewrite(TableState table, Rewrite rewrite) {
        return addPositions(rewrite, listInputs(table, rewrite), table.getChangeCount());
    }

    /** {@code table} has the inputs. */
    static boolean needsRebase(TableState table, Rewrite rewrite) {
        return listInputs(table, rewrite).stream()
                .anyMatch(input -> rewrite.hasPositions()
                        ? !input.getMask()
                                .hasOnlyLayersUpTo(rewrite.getPositions().getChangeCount())
                        : input.hasStoredSets());
    }

    static TableState applyRewrite(TableStorage storage, TableState table, Rewrite rewrite) {
        SegmentTree tree = table.getTree();
        List<TableSegment> inputs = listInputs(table, rewrite);
        RowIdSet.Builder deletedRanks = new RowIdSet.Builder();
        long firstRank = 0;
        long liveRowCount = 0;
        for (int index = 0; index < inputs.size(); index++) {
            TableSegment input = inputs.get(index);
            RowIdSet copied = RowIdSet.decodeSet(rewrite.getPositions().getCopiedPositions(index));
            collectRanks(
                    TableSegment.findPositions(
                            copied, input.getMask().getRecent().toSet()),
                    firstRank,
                    deletedRanks);
            firstRank += copied.size();
            liveRowCount += input.getLiveRowCount();
            tree = tree.removeSegment(input);
        }
        RowIdSet ranks = deletedRanks.build();
        firstRank = 0;
        for (SegmentRecord output : rewrite.getOutputsList()) {
            RowIdSet rowIds = RowIdSet.decodeSet(output.getRowIds());
            SparseBitmap deleted = SparseBitmap.createFromSet(RowIdSet.decodeSet(output.getDeletedPositions()))
                    .union(TableSegment.findPositions(RowIdSet.createRange(firstRank, rowIds.size()), ranks));
            TableSegment segment = new TableSegment(
                    new StoredFile(storage, output.getFile(), rowIds, table.getKeyColumns()),
                    PagedMask.EMPTY.withRecent(deleted));
            firstRank += rowIds.size();
            liveRowCount -= segment.getLiveRowCount();
            tree = tree.putSegment(segment);
        }
        if (liveRowCount != 0) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "a rewrite changes the number of rows of table %s by %d"
                            .formatted(table.getDefinition().name(), -liveRowCount));
        }
        return table.withTree(tree);
    }

    private static void collectRanks(SparseBitmap ranks, long firstRank, RowIdSet.Builder output) {
        ranks.visitWords((wordIndex, word) -> {
            for (long bits = word; bits != 0; bits &= bits - 1) {
                output.addId(firstRank + (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        });
    }

    private static List<TableSegment> listInputs(TableState table, Rewrite rewrite) {
        List<TableSegment> inputs = new ArrayList<>();
        for (Rewrite.Input input : rewrite.getInputsList()) {
            inputs.add(Objects.requireNonNull(table.getTree().findSegment(input.getFirstRowId())));
        }
        return inputs;
    }
}
