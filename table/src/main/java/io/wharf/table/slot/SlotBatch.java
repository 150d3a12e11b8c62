package io.wharf.table.slot;

import io.wharf.table.encoding.FormatVersions;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageReader;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SlotArray;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the slots that one statement needs of any number of files, and reads them together once the first is needed. The reads of a
 * large batch are divided into windows, each of which is released as it is consumed. Thread-safe.
 */
public final class SlotBatch {
    /** Two windows are in memory at a time if the slots are consumed in order. */
    public static final int MAX_WINDOW_BYTES = 2 << 20;

    private final PageReader pages;
    private final ReentrantLock lock = new ReentrantLock();
    private Window lastWindow = new Window();

    public SlotBatch(PageReader pages) {
        this.pages = pages;
    }

    /** Returns the wait for the content of one slot, which may end with padding. It can be called once. */
    public Supplier<ByteBuffer> addSlot(ObjectReference object, SlotArray slots, int slotIndex) {
        FormatVersions.checkVersion("slot array", slots.getFormatVersion(), SlotArrays.FORMAT_VERSION);
        PageAddress address = SlotArrays.getAddress(object, slots, Objects.checkIndex(slotIndex, slots.getSlotCount()));
        lock.lock();
        try {
            if (lastWindow.read != null || lastWindow.sizeBytes >= MAX_WINDOW_BYTES) {
                Window next = new Window();
                lastWindow.next = next;
                lastWindow = next;
            }
            Window window = lastWindow;
            int index = window.addresses.size();
            window.addresses.add(address);
            window.sizeBytes += address.length();
            return () -> takeContent(window, index);
        } finally {
            lock.unlock();
        }
    }

    private ByteBuffer takeContent(Window window, int index) {
        lock.lock();
        try {
            if (window.contents == null) {
                Supplier<List<ByteBuffer>> read = startRead(window);
                if (window.next != null) {
                    var _ = startRead(window.next);
                }
                window.contents = readOverflows(window.addresses, read.get());
                window.read = List::of;
            }
            return Objects.requireNonNull(window.contents.set(index, null));
        } finally {
            lock.unlock();
        }
    }

    private Supplier<List<ByteBuffer>> startRead(Window window) {
        if (window.read == null) {
            window.read = pages.startReads(window.addresses);
        }
        return window.read;
    }

    private List<@Nullable ByteBuffer> readOverflows(List<PageAddress> addresses, List<ByteBuffer> slotPages) {
        List<PageAddress> overflows = new ArrayList<>();
        List<Integer> overflowingIndexes = new ArrayList<>();
        List<@Nullable ByteBuffer> contents = new ArrayList<>(addresses.size());
        for (int index = 0; index < addresses.size(); index++) {
            PageAddress overflow = SlotArrays.findOverflow(addresses.get(index), slotPages.get(index));
            contents.add(overflow == null ? SlotArrays.assembleContent(slotPages.get(index), null) : null);
            if (overflow != null) {
                overflows.add(overflow);
                overflowingIndexes.add(index);
            }
        }
        List<ByteBuffer> overflowPages = overflows.isEmpty() ? List.of() : pages.readPages(overflows);
        for (int rank = 0; rank < overflows.size(); rank++) {
            int index = overflowingIndexes.get(rank);
            contents.set(index, SlotArrays.assembleContent(slotPages.get(index), overflowPages.get(rank)));
        }
        return contents;
    }

    /** Guarded by the lock of its batch. */
    private static final class Window {
        final List<PageAddress> addresses = new ArrayList<>();
        long sizeBytes;

        @Nullable
        Window next;

        @Nullable
        Supplier<List<ByteBuffer>> read;

        @Nullable
        List<@Nullable ByteBuffer> contents;
    }
}
