package io.wharf.table.slot;

import io.wharf.table.encoding.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** The contents of consecutive slots, before their common size is chosen. */
public final class SlotContents {
    private final ByteWriter writer;
    private final IntArrayList offsets = IntArrayList.of(0);

    SlotContents(int expectedSizeBytes) {
        writer = new ByteWriter(expectedSizeBytes);
    }

    /** Returns the output for the content of the next slot. */
    ByteWriter getWriter() {
        return writer;
    }

    void endSlot() {
        offsets.add(writer.getSize());
    }

    int getSlotCount() {
        return offsets.size() - 1;
    }

    ByteBuffer getContent(int index) {
        return writer.getContent().slice(offsets.getInt(index), getSizeBytes(index));
    }

    IntStream streamSizes() {
        return IntStream.range(0, getSlotCount()).map(this::getSizeBytes);
    }

    private int getSizeBytes(int index) {
        return offsets.getInt(index + 1) - offsets.getInt(index);
    }
}
