package io.wharf.executor.local.cache;

import io.wharf.data.vector.LongVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Longs stored as fixed-width bit fields, relative to their minimum. */
final class PackedLongs {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    /** A wider field could span more than the eight bytes that one load reads. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    private final long minimum;
    private final int bitWidth;
    private final long mask;
    private final byte[] bytes;

    /** Packs the values of {@code vector}. The slot of a NULL reads as the minimum. */
    PackedLongs(LongVector vector) {
        long lowest = Long.MAX_VALUE;
        long highest = Long.MIN_VALUE;
        for (int index = 0; index < vector.size(); index++) {
            if (!vector.isNull(index)) {
                lowest = Math.min(lowest, vector.getLong(index));
                highest = Math.max(highest, vector.getLong(index));
            }
        }
        int requiredWidth = Long.SIZE - Long.numberOfLeadingZeros((highest - lowest) | 1);
        minimum = lowest;
        bitWidth = requiredWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : requiredWidth;
        mask = -1L >>> (Long.SIZE - bitWidth);
        bytes = new byte[Math.toIntExact((long) vector.size() * bitWidth / Byte.SIZE + Long.BYTES)];
        long pendingBits = 0;
        for (int index = 0; index < vector.size(); index++) {
            long bitOffset = (long) index * bitWidth;
            int shift = (int) bitOffset & 7;
            pendingBits |= (vector.isNull(index) ? 0 : vector.getLong(index) - minimum) << shift;
            WORDS.set(bytes, (int) (bitOffset >>> 3), pendingBits);
            pendingBits = bitWidth == Long.SIZE ? 0 : pendingBits >>> ((shift + bitWidth) & ~7);
        }
    }

    long getLong(int index) {
        long bitOffset = (long) index * bitWidth;
        return minimum + (((long) WORDS.get(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7)) & mask);
    }

    long getSizeBytes() {
        return bytes.length;
    }
}
