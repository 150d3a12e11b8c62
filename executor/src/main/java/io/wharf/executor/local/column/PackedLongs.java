package io.wharf.executor.local.column;

import io.wharf.executor.local.vector.Vectors;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;
import java.nio.MappedByteBuffer;
import com.google.common.base.Preconditions;
import io.wharf.data.vector.LongVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Longs stored as fixed-width bit fields, relative to their minimum. */
final class PackedLongs {
    /** A wider field could span more than the eight bytes that one load reads. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    /** The minimum and the bit width. */
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Packs {@code count} values from {@code minimum} to {@code maximum}, in order. */
    static final class Writer {
        private final long minimum;
        private final int bitWidth;
        private final ByteBuffer buffer;
        private long bitOffset = HEADER_BYTES * Byte.SIZE;
        private long pendingBits;

        Writer(int count, long minimum, long maximum) {
            int requiredWidth = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) | 1);
            this.minimum = minimum;
            this.bitWidth = requiredWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : requiredWidth;
            this.buffer = ByteBuffer.allocate(
                            Math.toIntExact(HEADER_BYTES + (long) count * bitWidth / Byte.SIZE + Long.BYTES))
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .putLong(0, minimum)
                    .putLong(Long.BYTES, bitWidth);
        }

        void appendLong(long value) {
            int shift = (int) bitOffset & 7;
            pendingBits |= (value - minimum) << shift;
            buffer.putLong((int) (bitOffset >>> 3), pendingBits);
            pendingBits = bitWidth == Long.SIZE ? 0 : pendingBits >>> ((shift + bitWidth) & ~7);
            bitOffset += bitWidth;
        }

        ByteBuffer getBuffer() {
            return buffer;
        }
    }

    private final long minimum;
    private final int bitWidth;
    private final long mask;

/** The content, unless it is {@code mapped}. Loads from these exact types are inlined, unlike those from a ByteBuffer. */
private final byte[] array;

private final @Nullable MappedByteBuffer mapped;

    /** {@code buffer} has the content of a {@link Writer}'s. */
    PackedLongs(ByteBuffer buffer) {
        buffer.order(ByteOrder.LITTLE_ENDIAN);
Preconditions.checkArgument(buffer.isDirect() || buffer.arrayOffset() == 0, "buffer must start at index 0 of its array");
this.mapped = buffer.isDirect() ? (MappedByteBuffer) buffer : null;
this.array = buffer.isDirect() ? new byte[0] : buffer.array();
        this.minimum = buffer.getLong(0);
        this.bitWidth = (int) buffer.getLong(Long.BYTES);
        this.mask = -1L >>> (Long.SIZE - bitWidth);
    }

    /** Packs the first {@code count} of {@code values}, which are from 0 to {@code maximum}. */
    static ByteBuffer packInts(int[] values, int count, int maximum) {
        Writer writer = new Writer(count, 0, maximum);
        for (int index = 0; index < count; index++) {
            writer.appendLong(values[index]);
        }
        return writer.getBuffer();
    }

    /** Packs the values of {@code vector}. The slot of a NULL reads as the minimum. */
    static ByteBuffer packVector(LongVector vector) {
        Bounds bounds = Bounds.computeBounds(vector, 0, vector.size());
        Writer writer = new Writer(vector.size(), bounds.minimum(), bounds.maximum());
        for (int index = 0; index < vector.size(); index++) {
            writer.appendLong(vector.isNull(index) ? bounds.minimum() : vector.getLong(index));
        }
        return writer.getBuffer();
    }

    long getLong(int index) {
        long bitOffset = (long) index * bitWidth;
        return minimum + (readBits(array, mapped, bitOffset) & mask);
    }

    /** Stores in {@code target[i]} {@code addend} plus the value at {@code indexes[i]}, for {@code i} from {@code start} up to {@code end}. The loop is short, so its cache misses overlap. */
    void gatherLongs(int[] indexes, int start, int end, long addend, long[] target) {
 byte[] heapBytes = array;
 MappedByteBuffer mappedBytes = mapped;
 long width = bitWidth;
 long fieldMask = mask;
 long base = minimum + addend;
 for (int index = start; index < end; index++) {
  target[index] = base + (readBits(heapBytes, mappedBytes, indexes[index] * width) & fieldMask);
 }
}

/** Stores the values from {@code start} up to {@code end} in {@code target}, from {@code targetIndex}. */
void unpackInts(int start, int end, int[] target, int targetIndex) {
 byte[] heapBytes = array;
 MappedByteBuffer mappedBytes = mapped;
 long width = bitWidth;
 long fieldMask = mask;
 long base = minimum;
 for (int index = start; index < end; index++) {
  target[targetIndex - start + index] = (int) (base + (readBits(heapBytes, mappedBytes, index * width) & fieldMask));
 }
}

/** See {@link StoredColumn#matchSlots}. */
long matchLongs(int[] indexes, int start, int end, long offset, long limit) {
 byte[] heapBytes = array;
 MappedByteBuffer mappedBytes = mapped;
 long width = bitWidth;
 long fieldMask = mask;
 long base = minimum + offset;
 long flags = 0;
 for (int index = end - 1; index >= start; index--) {
  flags = flags << 1 | Vectors.flagAtMost(base + (readBits(heapBytes, mappedBytes, indexes[index] * width) & fieldMask), limit);
 }
 return flags;
}

/** Like {@link #matchLongs} for the values that are 1, if all are 0 or 1. One load serves neighboring indexes. */
long matchOnes(int[] indexes, int start, int end) {
 long flags = 0;
 int wordStart = -1;
 long word = 0;
 for (int entry = end - 1; entry >= start; entry--) {
  int index = indexes[entry];
  if ((index & -Long.SIZE) != wordStart) {
   wordStart = index & -Long.SIZE;
   word = readBits(array, mapped, wordStart);
  }
  flags = flags << 1 | (word >>> index & 1);
 }
 return flags;
}

private static long readBits(byte[] heapBytes, @Nullable MappedByteBuffer mappedBytes, long bitOffset) {
 int byteOffset = HEADER_BYTES + (int) (bitOffset >>> 3);
 return (mappedBytes == null ? (long) LONGS.get(heapBytes, byteOffset) : mappedBytes.getLong(byteOffset)) >>> (bitOffset & 7);
}

    int getInt(int index) {
        return (int) getLong(index);
    }
}
