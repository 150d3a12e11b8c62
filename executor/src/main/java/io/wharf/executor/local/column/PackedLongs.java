package io.wharf.executor.local.column;

import com.google.common.base.Preconditions;
import io.wharf.executor.local.vector.Vectors;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.nio.MappedByteBuffer;
import org.jspecify.annotations.Nullable;

/** Longs stored as fixed-width bit fields, relative to their minimum. */
final class PackedLongs {
    /** A wider field could span more than the eight bytes that one load reads. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    /** The minimum, the bit width and the size. */
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    private static final long MAX_DENSE_STRIDE = 8;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** A multiple of 64, so that a packed block ends with a whole word. */
    private static final int BLOCK_SIZE = 512;

    @FunctionalInterface
    interface BlockSource {
        /** Stores the {@code length} values from index {@code start} in {@code block}. */
        void readBlock(int start, int length, long[] block);
    }

    private final long minimum;
    private final int bitWidth;
    private final int size;
    private final long mask;

    /** The lowest bit of each field that one load reads whole. */
    private final long lowBits;

    /** The content, unless it is {@code mapped}. Loads from these exact types are inlined, unlike those from a ByteBuffer. */
    private final byte[] array;

    private final @Nullable MappedByteBuffer mapped;

    /** {@code buffer} has the content that {@link #packValues} returned. */
    PackedLongs(ByteBuffer buffer) {
        buffer.order(ByteOrder.LITTLE_ENDIAN);
        Preconditions.checkArgument(
                buffer.isDirect() || buffer.arrayOffset() == 0, "buffer must start at index 0 of its array");
        this.mapped = buffer.isDirect() ? (MappedByteBuffer) buffer : null;
        this.array = buffer.isDirect() ? new byte[0] : buffer.array();
        this.minimum = buffer.getLong(0);
        this.bitWidth = buffer.getInt(Long.BYTES);
        this.size = buffer.getInt(Long.BYTES + Integer.BYTES);
        this.mask = -1L >>> (Long.SIZE - bitWidth);
        this.lowBits = bitWidth == Long.SIZE ? 1 : ((1L << (MAX_UNALIGNED_WIDTH / bitWidth * bitWidth)) - 1) / mask;
    }

    /** Packs the first {@code count} of {@code values}, which are from 0 to {@code maximum}. */
    static ByteBuffer packInts(int[] values, int count, int maximum) {
        return packValues(count, 0, maximum, (start, length, block) -> {
            for (int index = 0; index < length; index++) {
                block[index] = values[start + index];
            }
        });
    }

    /** Packs the {@code count} values of {@code source}, which are from {@code minimum} to {@code maximum}. */
    static ByteBuffer packValues(int count, long minimum, long maximum, BlockSource source) {
        int requiredWidth = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) | 1);
        int width = requiredWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : requiredWidth;
        byte[] bytes = new byte[Math.toIntExact(HEADER_BYTES + (long) count * width / Byte.SIZE + Long.BYTES)];
        LONGS.set(bytes, 0, minimum);
        LONGS.set(bytes, Long.BYTES, (long) count << Integer.SIZE | width);
        long[] block = new long[Math.min(count, BLOCK_SIZE)];
        LongBuffer words = ByteBuffer.wrap(bytes)
                .position(HEADER_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer();
        for (int start = 0; start < count; start += BLOCK_SIZE) {
            int length = Math.min(BLOCK_SIZE, count - start);
            source.readBlock(start, length, block);
            words.put(block, 0, packBlock(block, length, minimum, width));
        }
        return ByteBuffer.wrap(bytes);
    }

    /** Packs the first {@code length} values of {@code block} in place, and returns the number of words. */
    private static int packBlock(long[] block, int length, long minimum, int width) {
        int wordCount = 0;
        int bitCount = 0;
        long word = 0;
        for (int index = 0; index < length; index++) {
            long field = block[index] - minimum;
            word |= field << bitCount;
            bitCount += width;
            if (bitCount >= Long.SIZE) {
                block[wordCount++] = word;
                bitCount -= Long.SIZE;
                // A shift by 64 bits needs two steps.
                word = field >>> 1 >>> (width - bitCount - 1);
            }
        }
        if (bitCount > 0) {
            block[wordCount++] = word;
        }
        return wordCount;
    }

    long getLong(int index) {
        long bitOffset = (long) index * bitWidth;
        return minimum + (readBits(array, mapped, bitOffset) & mask);
    }

    /** Packs the value at each of {@code indexes}. */
    ByteBuffer packSelected(PackedLongs indexes) {
        int[] blockIndexes = new int[BLOCK_SIZE];
        return packValues(indexes.size, minimum, minimum + mask, (start, length, block) -> {
            indexes.unpackInts(start, start + length, blockIndexes, 0);
            gatherLongs(blockIndexes, 0, length, 0, block);
        });
    }

    void prefetchLong(int index, Prefetcher prefetcher) {
        if (mapped != null) {
            prefetcher.addAddress(mapped, HEADER_BYTES + (int) (((long) index * bitWidth) >>> 3));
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
            target[targetIndex - start + index] =
                    (int) (base + (readBits(heapBytes, mappedBytes, index * width) & fieldMask));
        }
    }

    /** Returns the values at {@code indexes[start]} up to {@code indexes[end]}. */
    int[] gatherInts(int[] indexes, int start, int end) {
        byte[] heapBytes = array;
        MappedByteBuffer mappedBytes = mapped;
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum;
        int[] values = new int[end - start];
        for (int index = 0; index < values.length; index++) {
            values[index] =
                    (int) (base + (readBits(heapBytes, mappedBytes, indexes[start + index] * width) & fieldMask));
        }
        return values;
    }

    /** Stores in {@code target[i]} {@code addend} plus the value at {@code indexes[i]}, for {@code i} from {@code start} up to {@code end}. The loop is short, so its cache misses overlap. */
    void gatherLongs(int[] indexes, int start, int end, long addend, long[] target) {
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum + addend;
        MappedByteBuffer mappedBytes = mapped;
        if (mappedBytes == null) {
            gatherFields(array, HEADER_BYTES, indexes, start, end, base, target);
        } else if (isDense(indexes, start, end)) {
            // One copy costs less than the checks of each load from a mapping.
            int firstByte = (int) ((indexes[start] * width) >>> 3);
            byte[] bytes = new byte[(int) ((indexes[end - 1] * width) >>> 3) - firstByte + Long.BYTES];
            mappedBytes.get(HEADER_BYTES + firstByte, bytes);
            gatherFields(bytes, -firstByte, indexes, start, end, base, target);
        } else {
            for (int index = start; index < end; index++) {
                target[index] = base + (readBits(array, mappedBytes, indexes[index] * width) & fieldMask);
            }
        }
    }

    private void gatherFields(
            byte[] bytes, int firstFieldOffset, int[] indexes, int start, int end, long base, long[] target) {
        long width = bitWidth;
        long fieldMask = mask;
        for (int index = start; index < end; index++) {
            long bitOffset = indexes[index] * width;
            target[index] = base
                    + ((long) LONGS.get(bytes, firstFieldOffset + (int) (bitOffset >>> 3)) >>> (bitOffset & 7)
                            & fieldMask);
        }
    }

    /** Returns whether the indexes are many, and lie between their first and their last, which are close. */
    private static boolean isDense(int[] indexes, int start, int end) {
        if (end - start < Long.SIZE || indexes[end - 1] - indexes[start] > MAX_DENSE_STRIDE * (end - start)) {
            return false;
        }
        int first = indexes[start];
        int last = indexes[end - 1];
        int signBits = 0;
        for (int index = start; index < end; index++) {
            signBits |= (indexes[index] - first) | (last - indexes[index]);
        }
        return signBits >= 0;
    }

    /** Returns the 64 values from {@code start}, a multiple of 64, lowest bit first, if all are 0 or 1. */
    long getFlags(int start) {
        return readBits(array, mapped, start);
    }

    /**
     * Returns a flag, lowest bit first, for each of the at most 64 values from {@code start} up to {@code end}: whether it is
     * from {@code lowest} to {@code highest}. The other flags are arbitrary. All fields of one load are compared at once.
     */
    long matchRange(int start, int end, long lowest, long highest) {
        long lowestField = lowest <= minimum ? 0 : lowest - minimum;
        if (highest < minimum || Long.compareUnsigned(lowestField, mask) > 0) {
            return 0;
        }
        long lowestFields = lowestField * lowBits;
        long highestFields = (Long.compareUnsigned(highest - minimum, mask) > 0 ? mask : highest - minimum) * lowBits;
        long highBits = lowBits << (bitWidth - 1);
        int fieldsPerLoad = Long.bitCount(highBits);
        long flags = 0;
        for (int index = start; index < end; index += fieldsPerLoad) {
            long fields = readBits(array, mapped, (long) index * bitWidth);
            flags |= Long.compress(
                            compareFields(lowestFields, fields, highBits)
                                    & compareFields(fields, highestFields, highBits),
                            highBits)
                    << (index - start);
        }
        return flags;
    }

    /** Sets the high bit of each unsigned field in which {@code left} is at most {@code right}. The other bits are arbitrary. */
    private static long compareFields(long left, long right, long highBits) {
        return (((right | highBits) - (left & ~highBits)) & ~(left ^ right)) | (~left & right);
    }

    /** Like {@link #matchLongs} for the values that are 1, if all are 0 or 1. One load serves neighboring indexes. */
    long matchOnes(int[] indexes, int start, int end) {
        long flags = 0;
        for (int entry = start; entry < end; ) {
            int wordStart = indexes[entry] & -Long.SIZE;
            long word = getFlags(wordStart);
            for (; entry < end && (indexes[entry] & -Long.SIZE) == wordStart; entry++) {
                flags |= (word >>> indexes[entry] & 1) << (entry - start);
            }
        }
        return flags;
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
            flags = flags << 1
                    | Vectors.flagAtMost(
                            base + (readBits(heapBytes, mappedBytes, indexes[index] * width) & fieldMask), limit);
        }
        return flags;
    }

    private static long readBits(byte[] heapBytes, @Nullable MappedByteBuffer mappedBytes, long bitOffset) {
        int byteOffset = HEADER_BYTES + (int) (bitOffset >>> 3);
        return (mappedBytes == null ? (long) LONGS.get(heapBytes, byteOffset) : mappedBytes.getLong(byteOffset))
                >>> (bitOffset & 7);
    }

    int getInt(int index) {
        return (int) getLong(index);
    }
}
