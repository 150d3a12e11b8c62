package io.wharf.table.slot;

import com.google.common.io.CountingOutputStream;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.SlotArray;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Stores contents of different sizes in pages of one size. A content that does not fit continues in an overflow page. */
public final class SlotArrays {
    static final int FORMAT_VERSION = 1;

    private static final int FLAG_BYTES = 1;

    /** The offset and the length of the overflow page. */
    private static final int OVERFLOW_ADDRESS_BYTES = Long.BYTES + Integer.BYTES;

    /** The second read of an overflowing slot costs as much as this many times its size in padding. */
    private static final int OVERFLOW_COST_FACTOR = 8;

    private SlotArrays() {}

    /** Appends the slots of {@code groups} to the object that {@code output} has counted from its start. */
    public static SlotArray writeSlots(List<SlotContents> groups, CountingOutputStream output) throws IOException {
        int[] sizes = groups.stream().flatMapToInt(SlotContents::streamSizes).toArray();
        int capacity = chooseCapacity(sizes);
        SlotArray.Builder slots = SlotArray.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setOffset(output.getCount())
                .setSlotCount(sizes.length)
                .setSlotBytes(PageChecksums.CHECKSUM_BYTES + FLAG_BYTES + capacity)
                .setChecksumSeed(ThreadLocalRandom.current().nextInt());
        long slotsEnd = output.getCount() + (long) sizes.length * slots.getSlotBytes();
        List<ByteBuffer> remainders = new ArrayList<>();
        ByteBuffer page = ByteBuffer.allocate(slots.getSlotBytes()).order(ByteOrder.LITTLE_ENDIAN);
        for (SlotContents group : groups) {
            for (int index = 0; index < group.getSlotCount(); index++) {
                ByteBuffer content = group.getContent(index);
                boolean overflows = content.remaining() > capacity;
                page.clear().position(PageChecksums.CHECKSUM_BYTES).put((byte) (overflows ? 1 : 0));
                if (overflows) {
                    int headBytes = capacity - OVERFLOW_ADDRESS_BYTES;
                    remainders.add(content.slice(headBytes, content.remaining() - headBytes));
                    int overflowBytes =
                            PageChecksums.CHECKSUM_BYTES + remainders.getLast().remaining();
                    page.putLong(slotsEnd + slots.getOverflowBytes()).putInt(overflowBytes);
                    slots.setOverflowBytes(slots.getOverflowBytes() + overflowBytes);
                    content.limit(headBytes);
                }
                Arrays.fill(page.array(), page.put(content).position(), page.capacity(), (byte) 0);
                writePage(page, slots.getChecksumSeed(), output);
            }
        }
        for (ByteBuffer remainder : remainders) {
            writePage(
                    ByteBuffer.allocate(PageChecksums.CHECKSUM_BYTES + remainder.remaining())
                            .position(PageChecksums.CHECKSUM_BYTES)
                            .put(remainder),
                    slots.getChecksumSeed(),
                    output);
        }
        return slots.build();
    }

    private static void writePage(ByteBuffer page, int checksumSeed, CountingOutputStream output) throws IOException {
        PageChecksums.writeChecksum(page.clear(), checksumSeed, output.getCount());
        output.write(page.array(), page.arrayOffset(), page.capacity());
    }

    /** Returns the size of content that minimizes the padding and the cost of overflows. It sorts {@code sizes}. */
    private static int chooseCapacity(int[] sizes) {
        Arrays.sort(sizes);
        long overflowCost = (long) OVERFLOW_COST_FACTOR * sizes[sizes.length / 2];
        long leastCost = Long.MAX_VALUE;
        long largerBytes = 0;
        int capacity = 0;
        for (int index = sizes.length - 1; index >= sizes.length / 2; largerBytes += sizes[index--]) {
            long cost = (index + 1L) * sizes[index] + largerBytes + (sizes.length - 1 - index) * overflowCost;
            if (cost < leastCost) {
                leastCost = cost;
                capacity = sizes[index];
            }
        }
        return Math.max(capacity, OVERFLOW_ADDRESS_BYTES);
    }

    /** Returns the size of the slots and their overflow pages. */
    public static long getSizeBytes(SlotArray slots) {
        return (long) slots.getSlotCount() * slots.getSlotBytes() + slots.getOverflowBytes();
    }

    static PageAddress getAddress(ObjectReference object, SlotArray slots, int slotIndex) {
        return new PageAddress(
                object,
                slots.getChecksumSeed(),
                slots.getOffset() + (long) slotIndex * slots.getSlotBytes(),
                slots.getSlotBytes());
    }

    /** Returns the overflow page of the slot at {@code address}, if its {@code page} names one. */
    static @Nullable PageAddress findOverflow(PageAddress address, ByteBuffer page) {
        if (page.get(page.position()) == 0) {
            return null;
        }
        ByteBuffer header = page.slice().order(ByteOrder.LITTLE_ENDIAN).position(FLAG_BYTES);
        return new PageAddress(address.object(), address.checksumSeed(), header.getLong(), header.getInt());
    }

    /** Returns the content of a slot, possibly followed by padding. */
    static ByteBuffer assembleContent(ByteBuffer page, @Nullable ByteBuffer overflowPage) {
        int headerBytes = FLAG_BYTES + (overflowPage == null ? 0 : OVERFLOW_ADDRESS_BYTES);
        ByteBuffer head = page.slice(page.position() + headerBytes, page.remaining() - headerBytes);
        return overflowPage == null
                ? head
                : ByteBuffer.allocate(head.remaining() + overflowPage.remaining())
                        .put(head)
                        .put(overflowPage.duplicate())
                        .flip();
    }
}
