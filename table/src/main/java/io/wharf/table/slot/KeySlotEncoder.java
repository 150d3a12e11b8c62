package io.wharf.table.slot;

import io.wharf.table.encoding.BitPacking;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyRange;
import io.wharf.table.key.RadixSort;
import io.wharf.table.proto.KeySlots;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Encodes the primary keys of one file as the slots that {@link KeySlotDecoder} reads. See journal/cold-key-lookups.md. */
public final class KeySlotEncoder {
    private static final int TARGET_SLOT_BITS = 8 << 10;
    private static final int MIN_SLOT_KEY_COUNT = 64;
    private static final int MAX_SLOT_KEY_COUNT = 1024;

    /** A sorted code differs from its interpolation by about this many bits more than from its predecessor. */
    private static final int DEVIATION_BITS = 5;

    /** Slots are selected by a range of codes only if none gets more than this many times the mean. */
    private static final int MAX_SKEW = 3;

    /** The range is also estimated without this part of the keys at each end, since a few late keys can be far from the others. */
    private static final int TRIMMED_DIVISOR = 16;

    private static final int MAX_SAMPLE_COUNT = 4096;

    private final long[] codes;
    private final int keyCount;
    private final boolean isHashed;
    private final KeySlots.Builder descriptor;

    /** {@code keys} has at least one key, and no NULL. */
    public KeySlotEncoder(KeyBatch keys, List<Integer> columnIds) {
        codes = keys.getCodes();
        keyCount = keys.size();
        isHashed = keys.hasHashedCodes();
        KeyRange range = keys.computeRange();
        descriptor = KeySlots.newBuilder()
                .addAllColumnIds(columnIds)
                .setLowerHigh(range.lowerHigh())
                .setLowerLow(range.lowerLow())
                .setUpperHigh(range.upperHigh())
                .setUpperLow(range.upperLow());
    }

    /** Returns the descriptor, which lacks the result of {@link SlotArrays#writeSlots}. It is valid after {@link #encodeSlots}. */
    public KeySlots.Builder getDescriptor() {
        return descriptor;
    }

    /** Returns the contents of the slots, or none if each key is the least one plus its position. */
    public List<SlotContents> encodeSlots() {
        if (!isHashed
                && codes[0] == descriptor.getLowerHigh()
                && IntStream.range(1, keyCount).allMatch(position -> codes[position] - codes[0] == position)) {
            return List.of();
        }
        int[] slotIndexes = new int[keyCount];
        int[] slotEnds = chooseSlots(slotIndexes);
        long[] storedCodes = new long[keyCount];
        int[] positions = new int[keyCount];
        for (int position = 0; position < keyCount; position++) {
            int entry = slotEnds[slotIndexes[position]]++;
            storedCodes[entry] = KeySlotDecoder.getStoredCode(codes[position], isHashed);
            positions[entry] = position;
        }
        SlotContents contents = new SlotContents(slotEnds.length * TARGET_SLOT_BITS / Byte.SIZE);
        IntegerEncoder integers = new IntegerEncoder();
        for (int slotIndex = 0, start = 0; slotIndex < slotEnds.length; start = slotEnds[slotIndex++]) {
            int end = slotEnds[slotIndex];
            RadixSort.sortPairs(storedCodes, positions, start, end);
            contents.getWriter().writeVarint((long) end - start);
            integers.writeIntegers(Arrays.copyOfRange(storedCodes, start, end), end - start, contents.getWriter());
            integers.writeIntegers(
                    Arrays.stream(positions, start, end).asLongStream().toArray(), end - start, contents.getWriter());
            contents.endSlot();
        }
        return List.of(contents);
    }

    /** Sets the slot of each position in {@code slotIndexes}, and returns the number of keys before each slot. */
    private int[] chooseSlots(int[] slotIndexes) {
        int positionBits = BitPacking.computeWidth(keyCount);
        int[] counts = null;
        if (!isHashed) {
            int sampleCount = Math.min(keyCount, MAX_SAMPLE_COUNT);
            long[] sample = IntStream.range(0, sampleCount)
                    .mapToLong(index -> codes[(int) ((long) index * keyCount / sampleCount)])
                    .toArray();
            long ascendingCount = IntStream.range(1, sampleCount)
                    .filter(index -> sample[index - 1] < sample[index])
                    .count();
            int rangePositionBits = ascendingCount > sampleCount * 3L / 4 ? DEVIATION_BITS : positionBits;
            Arrays.sort(sample);
            long low = sample[sampleCount / TRIMMED_DIVISOR];
            long high = sample[sampleCount - 1 - sampleCount / TRIMMED_DIVISOR];
            long margin = Long.divideUnsigned(high - low, TRIMMED_DIVISOR * 3 / 4);
            counts = assignByRange(
                    Long.compareUnsigned(low - descriptor.getLowerHigh(), margin) > 0
                            ? low - margin
                            : descriptor.getLowerHigh(),
                    Long.compareUnsigned(descriptor.getUpperHigh() - high, margin) > 0
                            ? high + margin
                            : descriptor.getUpperHigh(),
                    rangePositionBits,
                    slotIndexes);
        }
        if (counts == null
                || Arrays.stream(counts).max().orElseThrow() > MAX_SKEW * Math.ceilDiv(keyCount, counts.length)) {
            int codeBits = isHashed
                    ? KeySlotDecoder.FINGERPRINT_BITS
                    : BitPacking.computeWidth(descriptor.getUpperHigh() - descriptor.getLowerHigh());
            descriptor.clearFirstCode().clearCodesPerSlot();
            counts = assignSlots(countSlots(codeBits + positionBits), slotIndexes);
        }
        for (int slotIndex = 0, start = 0; slotIndex < counts.length; slotIndex++) {
            int count = counts[slotIndex];
            counts[slotIndex] = start;
            start += count;
        }
        return counts;
    }

    private int[] assignByRange(long firstCode, long lastCode, int positionBits, int[] slotIndexes) {
        int codeBits = BitPacking.computeWidth(Long.divideUnsigned(lastCode - firstCode, keyCount)) + DEVIATION_BITS;
        int slotCount = countSlots(codeBits + positionBits);
        // This wraps to 0 for one slot that spans all codes, which a hash then selects.
        descriptor.setFirstCode(firstCode).setCodesPerSlot(Long.divideUnsigned(lastCode - firstCode, slotCount) + 1);
        return assignSlots(slotCount, slotIndexes);
    }

    private int countSlots(int entryBits) {
        return Math.ceilDiv(keyCount, Math.clamp(TARGET_SLOT_BITS / entryBits, MIN_SLOT_KEY_COUNT, MAX_SLOT_KEY_COUNT));
    }

    /** Returns the number of keys in each slot. */
    private int[] assignSlots(int slotCount, int[] slotIndexes) {
        int[] counts = new int[slotCount];
        for (int position = 0; position < keyCount; position++) {
            slotIndexes[position] = KeySlotDecoder.computeSlotIndex(descriptor, slotCount, codes[position]);
            counts[slotIndexes[position]]++;
        }
        return counts;
    }
}
