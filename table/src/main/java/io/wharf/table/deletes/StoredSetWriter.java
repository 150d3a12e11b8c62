package io.wharf.table.deletes;

import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StoredSetRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** Packs sets into objects. Not thread-safe. */
public final class StoredSetWriter {
    /** A page ends with the block that brings it to this size, so it has at most about 10 KiB. */
    private static final int MIN_PAGE_BYTES = 2048;

    /** Bounds the decoded size of a page. */
    private static final int MAX_PAGE_SLOT_COUNT = 2 * SetPageEncoding.WORDS_PER_BLOCK;

    /** An object is garbage only when all of its sets are, so this bounds what one set can retain. */
    private static final int TARGET_OBJECT_BYTES = 4 << 20;

    private record PendingSet(StoredSetRecord.Builder record, Consumer<StoredSetRecord> receiver) {}

    private final Function<ByteBuffer, ObjectReference> uploader;
    private final int checksumSeed = ThreadLocalRandom.current().nextInt();
    private final List<PendingSet> pendingSets = new ArrayList<>();
    private ByteWriter content = new ByteWriter(MIN_PAGE_BYTES);

    /** {@code uploader} stores the remaining bytes of a buffer as a new object. */
    public StoredSetWriter(Function<ByteBuffer, ObjectReference> uploader) {
        this.uploader = uploader;
    }

    /** Adds the non-empty {@code values}. {@code receiver} gets their record after the upload, at the latest in {@link #uploadSets}. */
    public void addSet(RowIdSet values, Consumer<StoredSetRecord> receiver) {
        StoredSetRecord.Builder record = StoredSetRecord.newBuilder()
                .setChecksumSeed(checksumSeed)
                .setOffset(content.getSize())
                .setFirstValue(values.getFirstId())
                .setSpan(values.getEndId() - values.getFirstId())
                .setSize(values.size());
        PageDirectory.Writer directory = new PageDirectory.Writer();
        long previousValue = values.getFirstId();
        for (int startSlot = 0, endSlot; startSlot < values.getSlotCount(); startSlot = endSlot) {
            int offset = content.getSize();
            endSlot = writePage(values, startSlot);
            long firstValue = values.getId(values.getSlotRank(startSlot));
            int endRank = endSlot == values.getSlotCount() ? values.size() : values.getSlotRank(endSlot);
            directory.addPage(
                    firstValue - previousValue, endRank - values.getSlotRank(startSlot), content.getSize() - offset);
            previousValue = firstValue;
        }
        pendingSets.add(new PendingSet(record.setDirectory(directory.finishBytes()), receiver));
        if (content.getSize() >= TARGET_OBJECT_BYTES) {
            uploadSets();
        }
    }

    /** Uploads the sets whose receivers have no record yet. */
    public void uploadSets() {
        if (!pendingSets.isEmpty()) {
            ObjectReference object = uploader.apply(content.getContent());
            pendingSets.forEach(
                    set -> set.receiver.accept(set.record.setObject(object).build()));
            pendingSets.clear();
            content = new ByteWriter(MIN_PAGE_BYTES);
        }
    }

    /** Returns the slot after the page. */
    private int writePage(RowIdSet values, int startSlot) {
        int offset = content.getSize();
        content.reserveBytes(PageChecksums.CHECKSUM_BYTES).putInt(0);
        int slot = startSlot;
        while (slot < values.getSlotCount()
                && content.getSize() - offset < MIN_PAGE_BYTES
                && slot - startSlot < MAX_PAGE_SLOT_COUNT) {
            int endSlot = values.findSlot((values.getWordIndex(slot) | (SetPageEncoding.WORDS_PER_BLOCK - 1)) + 1);
            SetPageEncoding.writeBlock(values, slot, endSlot, values.getWordIndex(startSlot), content);
            slot = endSlot;
        }
        PageChecksums.writeChecksum(content.getContent().position(offset), checksumSeed, offset);
        return slot;
    }
}
