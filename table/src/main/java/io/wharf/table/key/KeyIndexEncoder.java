package io.wharf.table.key;

import io.wharf.data.vector.BytesVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Builds the bytes of a {@link KeyIndex}. */
public final class KeyIndexEncoder {
    private KeyIndexEncoder() {}

    /** Returns the index that maps each of {@code keys}, of which there is at least one, to its index in the batch. */
    public static byte[] encodeIndex(KeyBatch keys) {
        int keyCount = keys.size();
        long[] codes = Arrays.copyOf(keys.getCodes(), keyCount);
        int[] positions = new int[keyCount];
        Arrays.setAll(positions, position -> position);
        RadixSort.sortPairs(codes, positions, keyCount);
        BytesVector strings = keys.getStrings();
        KeyIndexLayout layout = new KeyIndexLayout(
                keyCount,
                codes[0],
                (codes[keyCount - 1] - codes[0]) >>> Integer.SIZE == 0,
                !Arrays.equals(codes, 0, keyCount, keys.getCodes(), 0, keyCount),
                strings != null);
        int stringByteCount = strings == null ? 0 : strings.getOffsets()[keyCount] - strings.getOffsets()[0];
        ByteBuffer buffer = ByteBuffer.allocate(Math.addExact(layout.getStringsOffset(), stringByteCount))
                .order(ByteOrder.LITTLE_ENDIAN);
        layout.writeHeader(buffer);
        int blockCount = BloomFilter.computeBlockCount(keyCount);
        for (long code : codes) {
            BloomFilter.addCode(buffer, KeyIndexLayout.HEADER_BYTES, blockCount, code);
        }
        buffer.position(layout.getFencesOffset());
        for (int entry = 0; entry < keyCount; entry += KeyIndexLayout.FENCE_INTERVAL) {
            buffer.putLong(codes[entry]);
        }
        if (layout.narrowCodes()) {
            for (long code : codes) {
                buffer.putInt((int) (code - codes[0]));
            }
        } else {
            buffer.asLongBuffer().put(codes);
        }
        if (layout.hasPositions()) {
            buffer.position(layout.getPositionsOffset()).asIntBuffer().put(positions);
        }
        if (strings != null) {
            int[] offsets = strings.getOffsets();
            buffer.position(layout.getStringOffsetsOffset());
            for (int position = 0; position <= keyCount; position++) {
                buffer.putInt(offsets[position] - offsets[0]);
            }
            buffer.put(strings.getBytes(), offsets[0], stringByteCount);
        }
        return buffer.array();
    }
}
