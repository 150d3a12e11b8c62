package io.wharf.table.slot;

import io.wharf.table.encoding.ByteReader;
import io.wharf.table.proto.KeySlotsOrBuilder;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.function.IntConsumer;

/** One slot of a file's key index: ascending codes, and the position of the row of each. */
public final class KeySlotDecoder {
    /** A slot has only these lowest bits of a code that is a hash, since the key of a matching row must be compared anyway. */
    static final int FINGERPRINT_BITS = 24;

    private final boolean isHashed;
    private final int keyCount;
    private final PackedIntegers codes;
    private final PackedIntegers positions;

    /** {@code isHashed} tells whether the codes are hashes of the keys. */
    public KeySlotDecoder(ByteBuffer content, boolean isHashed) {
        this.isHashed = isHashed;
        ByteReader reader = new ByteReader(content.slice());
        keyCount = (int) reader.readVarint();
        codes = new PackedIntegers(reader, keyCount);
        positions = new PackedIntegers(reader, keyCount);
    }

    /** Returns the index of the only one of the {@code slotCount} slots that can have {@code code}. */
    public static int computeSlotIndex(KeySlotsOrBuilder keys, int slotCount, long code) {
        long slotIndex = keys.getCodesPerSlot() == 0
                ? -1
                : Long.divideUnsigned(code - keys.getFirstCode(), keys.getCodesPerSlot());
        return (int)
                (slotIndex >= 0 && slotIndex < slotCount
                        ? slotIndex
                        : ((HashCommon.murmurHash3(code) >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    static long getStoredCode(long code, boolean isHashed) {
        return isHashed ? code & ~(-1L << FINGERPRINT_BITS) : code;
    }

    /** Passes the position of each row that has {@code code}, live or not. If codes are hashes, rarely that of another row too. */
    public void findPositions(long code, IntConsumer consumer) {
        long storedCode = getStoredCode(code, isHashed);
        for (int entry = codes.findFirstIndex(storedCode);
                entry < keyCount && codes.getValue(entry) == storedCode;
                entry++) {
            consumer.accept((int) positions.getValue(entry));
        }
    }
}
