package io.wharf.table.write;

import com.google.common.annotations.VisibleForTesting;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.memory.MemoryPool;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.deletes.MaskLayer;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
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

    /** Edits are compressed when they exceed this size, and uploaded if they still do. */
    private static final long MAX_HEAP_BYTES = MemoryPool.HEAP.getHeapBytes() / 64;

    private final TableState original;
    private final @Nullable UploadScope scope;
    private final long maxHeapBytes;

    /** {@link #original} with the compressed and uploaded edits. */
    private TableState table;

    /** The size of the editors other than that of {@link #lastEdit}. */
    private long editorBytes;

    private final Long2ObjectOpenHashMap<SegmentEdit> editsByFirstAddress = new Long2ObjectOpenHashMap<>(2);
    private @Nullable SegmentEdit lastEdit;

    /** Keeps all edits in the heap. */
    MaskEdits(TableState table) {
        this(table, null, Long.MAX_VALUE);
    }

    /** Uploads the deletes of committed files to {@code scope} when they get large, if the cluster's format allows it. */
    MaskEdits(TableState table, UploadScope scope) {
        this(table, MaskDeletes.isAllowed(scope.storage(), table) ? scope : null, MAX_HEAP_BYTES);
    }

    @VisibleForTesting
    MaskEdits(TableState table, @Nullable UploadScope scope, long maxHeapBytes) {
        this.original = table;
        this.table = table;
        this.scope = scope;
        this.maxHeapBytes = maxHeapBytes;
    }

    /** Returns false if the row was deleted already. */
    @CanIgnoreReturnValue
    boolean deleteRow(long address) {
        SegmentEdit edit = findEdit(address);
        return edit.editor.setPosition((int) (address - edit.firstAddress));
    }

    /** Deletes rows that were live before the edits, and returns false as soon as an edit has deleted one already. */
    boolean deleteRows(RowIdSet addresses) {
        for (int slot = 0; slot < addresses.getSlotCount(); slot++) {
            long firstAddress = addresses.getWordIndex(slot) * Long.SIZE;
            for (long bits = addresses.getWord(slot); bits != 0; bits &= bits - 1) {
                long address = firstAddress + Long.numberOfTrailingZeros(bits);
                SegmentEdit edit = findEdit(address);
                if (!edit.editor.setLivePosition((int) (address - edit.firstAddress))) {
                    return false;
                }
            }
        }
        return true;
    }

    /**
     * Like {@link #deleteRows}, for the uploaded positions of {@code layer}, which count from {@code firstAddress}. If those are the first
     * edit of a committed file, its mask takes the layer, which is then not read.
     */
    boolean deleteLayer(long firstAddress, MaskLayer layer) {
        TableSegment segment = table.getSegmentOfAddress(firstAddress);
        if (segment.getRows() instanceof StoredFile
                && firstAddress < RowIdSpace.STAGED.firstId
                && segment == original.getSegmentOfAddress(firstAddress)
                && !editsByFirstAddress.containsKey(firstAddress)) {
            table = table.withTree(table.getTree()
                    .putSegment(segment.withMask(segment.getMask().addLayers(List.of(layer)))));
            return true;
        }
        RowIdSet.Builder addresses = new RowIdSet.Builder();
        layer.visitWords((wordIndex, word) -> {
            for (long bits = word; bits != 0; bits &= bits - 1) {
                addresses.addId(firstAddress + (long) wordIndex * Long.SIZE + Long.numberOfTrailingZeros(bits));
            }
        });
        return deleteRows(addresses.build());
    }

    /** Deletes the positions of {@code segment} whose bits {@code words} has, and returns how many were live. */
    int deletePositions(Segment segment, long[] words) {
        int rowCount = 0;
        for (int index = 0; index < words.length; index++) {
            if (words[index] != 0) {
                rowCount += Long.bitCount(
                        findEdit(segment.data().getFirstRowId()).editor.setWordBits(index, words[index]));
            }
        }
        return rowCount;
    }

    /** Returns whether an edit has deleted the row, which was live before the edits. */
    boolean isDeleted(long address) {
        SegmentEdit edit = lastEdit;
        if (edit != null && (address < edit.firstAddress || address >= edit.endAddress)) {
            edit = editsByFirstAddress.get(table.getSegmentOfAddress(address).getFirstRowId());
        }
        return edit != null
                ? edit.editor.isMarked((int) (address - edit.firstAddress))
                : table != original && !table.isLive(address);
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
            editorBytes += edit == null ? 0 : edit.editor.getHeapBytes();
            if (editorBytes > maxHeapBytes) {
                releaseEditors();
            }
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
            editorBytes -= edit.editor.getHeapBytes();
            lastEdit = edit;
        }
        return edit;
    }

    private void releaseEditors() {
        table = buildTable();
        editsByFirstAddress.clear();
        lastEdit = null;
        editorBytes = 0;
        if (scope != null
                && table.getTree().getFoldableBytes() - original.getTree().getFoldableBytes() > maxHeapBytes) {
            table = LayerUploads.uploadStagedMasks(scope, LayerUploads.uploadLayers(scope, table, original));
        }
    }
}
