package io.wharf.table.write;

import io.wharf.common.FormatFeature;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Deletes that are only in the masks of the view: its uncommitted layers, and the recent positions that the committed table lacks.
 *
 * @param lastEdit a token that differs after each statement's change
 * @param inlineSlotCount about the number of words that those positions take in files. The size of the tail bounds the others
 */
record MaskDeletes(Object lastEdit, boolean hasUploads, int inlineSlotCount, long countInlineRows)
        implements StagedDeletes {
    /** Stored sets also prove the format to a node that has not yet learned of the upgrade. */
    static boolean isAllowed(TableStorage storage, TableState table) {
        return storage.getClusterFormat().allowsFeature(FormatFeature.DELETE_RUNS)
                || table.getTree().hasStoredSets();
    }

    /** Counts the rows that {@code masked} deletes and {@code unmasked}, with the same rows, has. */
    static MaskDeletes countDeletes(TableState masked, TableState unmasked) {
        boolean[] hasLayers = {false};
        long[] slotCount = {0};
        long[] rowCount = {0};
        visitChangedSegments(masked.getTree(), unmasked.getTree(), (segment, earlier) -> {
            int slotWeight = segment.getRows() instanceof StoredFile ? 1 : 0;
            hasLayers[0] |= !segment.getMask().hasSameLayers(earlier);
            segment.getMask().getRecent().visitDifference(earlier.getRecent(), (_, word) -> {
                slotCount[0] += slotWeight;
                rowCount[0] += Long.bitCount(word);
            });
        });
        return new MaskDeletes(
                new Object(), hasLayers[0], (int) Math.min(slotCount[0], Integer.MAX_VALUE / 2), rowCount[0]);
    }

    /** Passes each committed segment that differs in {@code view} to {@code visitor}, in order and with its mask in {@code earlier}. */
    static void visitChangedSegments(
            SegmentTree view, SegmentTree earlier, BiConsumer<TableSegment, PagedMask> visitor) {
        for (TableSegment segment : view.subtractTree(earlier)) {
            if (segment.getFirstRowId() < RowIdSpace.STAGED.firstId) {
                visitor.accept(
                        segment,
                        Objects.requireNonNull(earlier.findSegment(segment.getFirstRowId()))
                                .getMask());
            }
        }
    }

    MaskDeletes addDeletes(MaskDeletes added) {
        return new MaskDeletes(
                added.lastEdit,
                hasUploads || added.hasUploads,
                inlineSlotCount + added.inlineSlotCount,
                countInlineRows + added.countInlineRows);
    }

    /** Returns these deletes after {@link LayerUploads#uploadLayers}. */
    MaskDeletes markUploaded() {
        return new MaskDeletes(lastEdit, true, 0, 0);
    }

    @Override
    public boolean isEmpty() {
        return !hasUploads && countInlineRows == 0;
    }

    @Override
    public StagedDeletes restoreRows(TableState masked, TableState restored) {
        MaskDeletes removed = countDeletes(masked, restored);
        return removed.isEmpty()
                ? this
                : new MaskDeletes(
                        removed.lastEdit,
                        hasUploads,
                        Math.max(0, inlineSlotCount - removed.inlineSlotCount),
                        Math.max(0, countInlineRows - removed.countInlineRows));
    }

    @Override
    public void encodeInto(TableState view, TableState committed, EncodedSegments segments, TableWrite.Builder write) {
        segments.encodeDeletes(view.getTree(), committed.getTree(), write);
    }
}
