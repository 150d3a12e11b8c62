package io.wharf.table.write;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.table.RowIdSpace;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes to the deletion masks of one table, by row address. Not thread-safe. */
final class MaskEdits {
    private record SegmentEdit(TableSegment segment, long firstAddress, long endAddress, PagedMask.Editor editor) {}

    private final TableState table;
    private final Long2ObjectOpenHashMap<SegmentEdit> editsByFirstAddress = new Long2ObjectOpenHashMap<>(2);
    private @Nullable SegmentEdit lastEdit;

    MaskEdits(TableState table) {
        this.table = table;
    }

    /** Returns false if the row was deleted already. */
    @CanIgnoreReturnValue
    boolean deleteRow(long address) {
        SegmentEdit edit = findEdit(address);
        return edit.editor.setPosition((int) (address - edit.firstAddress));
    }

    /** Returns false as soon as one of the rows was deleted already. */
    boolean deleteRows(RowIdSet addresses) {
        for (int slot = 0; slot < addresses.getSlotCount(); slot++) {
            long firstAddress = addresses.getWordIndex(slot) * Long.SIZE;
            for (long bits = addresses.getWord(slot); bits != 0; bits &= bits - 1) {
                if (!deleteRow(firstAddress + Long.numberOfTrailingZeros(bits))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Returns whether an edit has deleted the row, which was live before the edits. */
    boolean isDeleted(long address) {
        SegmentEdit edit = lastEdit;
        if (edit != null && (address < edit.firstAddress || address >= edit.endAddress)) {
            edit = editsByFirstAddress.get(table.getSegmentOfAddress(address).getFirstRowId());
        }
        return edit != null && edit.editor.isMarked((int) (address - edit.firstAddress));
    }

    void restoreRow(long address) {
        SegmentEdit edit = findEdit(address);
        edit.editor.clearPosition((int) (address - edit.firstAddress));
    }

    /** Returns the edited table. No edit may follow. */
    TableState buildTable() {
        if (lastEdit == null) {
            return table;
        }
        List<TableSegment> edited = new ArrayList<>();
        for (SegmentEdit edit : editsByFirstAddress.values()) {
            edited.add(edit.segment.withMask(edit.editor.build()));
        }
        edited.sort(Comparator.comparingLong(TableSegment::getFirstRowId));
        return table.withTree(table.getTree().replaceSegments(edited));
    }

    /** Returns the ids of the committed rows that {@code masked} deletes and {@code unmasked}, with the same rows, has. */
    static RowIdSet findDeletedIds(TableState masked, TableState unmasked) {
        RowIdSet.Builder ids = new RowIdSet.Builder();
        for (TableSegment segment : masked.getTree().subtractTree(unmasked.getTree())) {
            if (segment.getFirstRowId() < RowIdSpace.STAGED.firstId) {
                segment.collectIdsDeletedSince(
                        unmasked.getSegmentOfAddress(segment.getFirstRowId()).getMask(), ids);
            }
        }
        return ids.build();
    }

    /** Returns the addresses of the rows that {@code masked} deletes and {@code unmasked}, with the same rows, has. */
    static RowIdSet findDeletedAddresses(TableState masked, TableState unmasked) {
        RowIdSet.Builder addresses = new RowIdSet.Builder();
        for (TableSegment segment : masked.getTree().subtractTree(unmasked.getTree())) {
            long firstAddress = segment.getFirstRowId();
            for (int position : segment.getMask()
                    .subtractMask(unmasked.getSegmentOfAddress(firstAddress).getMask())) {
                addresses.addId(firstAddress + position);
            }
        }
        return addresses.build();
    }

    private SegmentEdit findEdit(long address) {
        SegmentEdit edit = lastEdit;
        if (edit == null || address < edit.firstAddress || address >= edit.endAddress) {
            TableSegment segment = table.getSegmentOfAddress(address);
            long firstAddress = segment.getFirstRowId();
            edit = editsByFirstAddress.get(firstAddress);
            if (edit == null) {
                edit = new SegmentEdit(
                        segment,
                        firstAddress,
                        firstAddress + segment.getRowCount(),
                        segment.getMask().createEditor());
                editsByFirstAddress.put(firstAddress, edit);
            }
            lastEdit = edit;
        }
        return edit;
    }
}
