package io.wharf.executor.local.column;

import io.wharf.executor.vector.Vectors;
import io.wharf.table.encoding.CheckedBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/** Longs stored as fixed-width bit fields, relative to their minimum. */
final class PackedLongs {
    /** This many consecutive values fit in one verified copy. See {@link CheckedBuffer#prepareRange}. */
    private static final int GATHER_STEP_COUNT = 8192;

    /** A wider field could span more than the eight bytes that one load reads. */
    private static final int MAX_UNALIGNED_WIDTH = 56;

    /** The minimum, the bit width and the size. */
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    /** Fewer values are read one by one. */
    private static final int MIN_PREPARED_COUNT = 2;

    private static final int MIN_PREFETCHED_COUNT = 4;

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

    private final CheckedBuffer content;

    /** {@code buffer} has the content that {@link #packValues} returned. */
    PackedLongs(CheckedBuffer buffer) {
        this.content = buffer;
        this.minimum = buffer.getLong(0);
        this.bitWidth = buffer.getInt(Long.BYTES);
        this.size = buffer.getInt(Long.BYTES + Integer.BYTES);
        this.mask = -1L >>> (Long.SIZE - bitWidth);
        this.lowBits = bitWidth == Long.SIZE ? 1 : ((1L << (MAX_UNALIGNED_WIDTH / bitWidth * bitWidth)) - 1) / mask;
    }

    private PackedLongs(PackedLongs original, CheckedBuffer content) {
        this.content = content;
        this.minimum = original.minimum;
        this.bitWidth = original.bitWidth;
        this.size = original.size;
        this.mask = original.mask;
        this.lowBits = original.lowBits;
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
        return minimum + (readBits(content, bitOffset) & mask);
    }

    PackedLongs copyToHeap() {
        return new PackedLongs(this, content.copyToHeap());
    }

    /** Packs the value at each of {@code indexes}. */
    ByteBuffer packSelected(PackedLongs indexes) {
        PackedLongs source = copyToHeap();
        int[] blockIndexes = new int[BLOCK_SIZE];
        return packValues(indexes.size, minimum, minimum + mask, (start, length, block) -> {
            indexes.unpackInts(start, start + length, blockIndexes, 0);
            source.gatherLongs(blockIndexes, 0, length, 0, block);
        });
    }

    void prefetchLong(int index, Prefetcher prefetcher) {
        if (content.isMapped()) {
            prefetcher.addAddress(content, computeOffset(index));
        }
    }

    /** Returns these values for reads at only {@code indexes[start]} up to {@code indexes[end]}. */
    PackedLongs prepareIndexes(int[] indexes, int start, int end) {
        return content.isMapped() ? new PackedLongs(this, prepareContent(indexes, start, end)) : this;
    }

    /** Returns these values for {@code readCount} reads at only the indexes from {@code start} up to {@code end}. */
    PackedLongs prepareSlice(int start, int end, int readCount) {
        return content.isMapped() ? new PackedLongs(this, prepareRange(start, end - 1, readCount)) : this;
    }

    private CheckedBuffer prepareContent(int[] indexes, int start, int end) {
        if (!content.isMapped() || end - start < MIN_PREPARED_COUNT) {
            return content;
        }
        int first = indexes[start];
        int last = first;
        for (int entry = start; entry < end; entry++) {
            first = Math.min(first, indexes[entry]);
            last = Math.max(last, indexes[entry]);
        }
        CheckedBuffer prepared = prepareRange(first, last, end - start);
        if (prepared.isMapped() && end - start >= MIN_PREFETCHED_COUNT) {
            Prefetcher prefetcher = new Prefetcher();
            for (int entry = start; entry < end; entry++) {
                prefetchLong(indexes[entry], prefetcher);
            }
            prefetcher.loadAddresses();
        }
        return prepared;
    }

    /** Returns the content for {@code readCount} reads of the values from {@code first} to {@code last}. */
    private CheckedBuffer prepareRange(int first, int last, int readCount) {
        return content.isMapped() && readCount >= MIN_PREPARED_COUNT
                ? content.prepareRange(
                        computeOffset(first), computeOffset(last) - computeOffset(first) + Long.BYTES, readCount)
                : content;
    }

    private int computeOffset(int index) {
        return HEADER_BYTES + (int) (((long) index * bitWidth) >>> 3);
    }

    /** Stores the values from {@code start} up to {@code end} in {@code target}, from {@code targetIndex}. */
    void unpackInts(int start, int end, int[] target, int targetIndex) {
        CheckedBuffer source = prepareRange(start, end - 1, end - start);
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum;
        for (int index = start; index < end; index++) {
            target[targetIndex - start + index] = (int) (base + (readBits(source, index * width) & fieldMask));
        }
    }

    /** Returns the values at {@code indexes[start]} up to {@code indexes[end]}. */
    int[] gatherInts(int[] indexes, int start, int end) {
        CheckedBuffer source = prepareContent(indexes, start, end);
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum;
        int[] values = new int[end - start];
        for (int index = 0; index < values.length; index++) {
            values[index] = (int) (base + (readBits(source, indexes[start + index] * width) & fieldMask));
        }
        return values;
    }

    /** Stores in {@code target[i]} {@code addend} plus the value at {@code indexes[i]}, for {@code i} from {@code start} up to {@code end}. The loop is short, so its cache misses overlap. */
    void gatherLongs(int[] indexes, int start, int end, long addend, long[] target) {
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum + addend;
        for (int stepStart = start; stepStart < end; stepStart += GATHER_STEP_COUNT) {
            int stepEnd = Math.min(end, stepStart + GATHER_STEP_COUNT);
            CheckedBuffer source = prepareContent(indexes, stepStart, stepEnd);
            for (int index = stepStart; index < stepEnd; index++) {
                target[index] = base + (readBits(source, indexes[index] * width) & fieldMask);
            }
        }
    }

    /** Returns the 64 values from {@code start}, a multiple of 64, lowest bit first, if all are 0 or 1. */
    long getFlags(int start) {
        return readBits(content, start);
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
        CheckedBuffer source = prepareRange(start, end - 1, end - start);
        if (fieldsPerLoad == 1) {
            return matchWideFields(source, start, end, lowest, highest);
        }
        long flags = 0;
        for (int index = start; index < end; index += fieldsPerLoad) {
            long fields = readBits(source, (long) index * bitWidth);
            flags |= Long.compress(
                            compareFields(lowestFields, fields, highBits)
                                    & compareFields(fields, highestFields, highBits),
                            highBits)
                    << (index - start);
        }
        return flags;
    }

    private long matchWideFields(CheckedBuffer source, int start, int end, long lowest, long highest) {
        long width = bitWidth;
        long fieldMask = mask;
        long offset = Long.MIN_VALUE - lowest;
        long base = minimum + offset;
        long limit = highest + offset;
        long flags = 0;
        for (int index = end - 1; index >= start; index--) {
            flags = flags << 1 | Vectors.flagAtMost(base + (readBits(source, index * width) & fieldMask), limit);
        }
        return lowest <= highest ? flags : 0;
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
        CheckedBuffer source = prepareContent(indexes, start, end);
        long width = bitWidth;
        long fieldMask = mask;
        long base = minimum + offset;
        long flags = 0;
        for (int index = end - 1; index >= start; index--) {
            flags = flags << 1
                    | Vectors.flagAtMost(base + (readBits(source, indexes[index] * width) & fieldMask), limit);
        }
        return flags;
    }

    private static long readBits(CheckedBuffer source, long bitOffset) {
        return source.getLong(HEADER_BYTES + (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    int getInt(int index) {
        return (int) getLong(index);
    }
}
