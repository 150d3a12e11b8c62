package io.wharf.table.slot;

import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageBatch;
import io.wharf.table.page.PageReader;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SlotArray;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** A {@link PageBatch} of slots. Their overflow pages take one more round trip for all of them. Thread-safe. */
public final class SlotBatch {
    private final PageBatch batch;

    public SlotBatch(PageReader pages) {
        batch = new PageBatch(addresses -> {
            Supplier<List<ByteBuffer>> read = pages.startReads(addresses);
            return () -> assembleContents(pages, addresses, read.get());
        });
    }

    /** Returns the wait for the content of one slot, which may end with padding. It can be called once. */
    public Supplier<ByteBuffer> addSlot(ObjectReference object, SlotArray slots, int slotIndex) {
        FormatVersions.checkVersion("slot array", slots.getFormatVersion(), SlotArrays.FORMAT_VERSION);
        return batch.addPage(SlotArrays.getAddress(object, slots, Objects.checkIndex(slotIndex, slots.getSlotCount())));
    }

    /** See {@link PageBatch#startReads}. */
    public void startReads() {
        batch.startReads();
    }

    private static List<ByteBuffer> assembleContents(
            PageReader pages, List<PageAddress> addresses, List<ByteBuffer> slotPages) {
        List<PageAddress> overflows = new ArrayList<>();
        IntArrayList overflowingIndexes = new IntArrayList();
        List<ByteBuffer> contents = new ArrayList<>(slotPages);
        for (int index = 0; index < addresses.size(); index++) {
            PageAddress overflow = SlotArrays.findOverflow(addresses.get(index), slotPages.get(index));
            if (overflow == null) {
                contents.set(index, SlotArrays.assembleContent(slotPages.get(index), null));
            } else {
                overflows.add(overflow);
                overflowingIndexes.add(index);
            }
        }
        List<ByteBuffer> overflowPages = overflows.isEmpty() ? List.of() : pages.readPages(overflows);
        for (int rank = 0; rank < overflows.size(); rank++) {
            int index = overflowingIndexes.getInt(rank);
            contents.set(index, SlotArrays.assembleContent(slotPages.get(index), overflowPages.get(rank)));
        }
        return contents;
    }
}
