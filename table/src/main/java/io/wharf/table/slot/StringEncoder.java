package io.wharf.table.slot;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.encoding.ZstdFrames;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** Writes what {@link PackedStrings} reads, for the consecutive slots of one column. One thread uses it. */
final class StringEncoder {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** The combinations of flags, from the fastest to the slowest. */
    private static final int[] FORMATS = {
        0,
        PackedStrings.DICTIONARY_FLAG,
        PackedStrings.DICTIONARY_FLAG | PackedStrings.NUMBERS_FLAG,
        PackedStrings.COMPRESSED_FLAG,
        PackedStrings.DICTIONARY_FLAG | PackedStrings.COMPRESSED_FLAG,
        PackedStrings.DICTIONARY_FLAG | PackedStrings.NUMBERS_FLAG | PackedStrings.COMPRESSED_FLAG
    };

    /** All formats are tried on one of this many slots, and the smallest is used for the others. */
    private static final int TRIAL_INTERVAL = 128;

    /** A slower format is chosen only if it has at most this part of the size. */
    private static final double MAX_SIZE_RATIO = 0.9;

    private static final int MAX_NUMBER_COUNT = 16;
    private static final int MAX_DIGIT_COUNT = 18;

    private final IntegerEncoder integers;
    private final long[][] numbers = new long[MAX_NUMBER_COUNT][0];
    private int encodedSlotCount;
    private int format;
    private int numberCount;
    private byte[] templateBytes = {};
    private int[] templateOffsets = {};
    private byte[] entryBytes = {};
    private int[] entryOffsets = {};
    private int[] entriesByHash = {};
    private long[] scratch = {};

    StringEncoder(IntegerEncoder integers) {
        this.integers = integers;
    }

    /** Writes {@code count} strings. String {@code i} is {@code bytes[offsets[i]]} up to {@code bytes[offsets[i + 1]]}. */
    void writeStrings(byte[] bytes, int[] offsets, int count, ByteWriter output) {
        if (scratch.length < count) {
            scratch = new long[count];
            templateOffsets = new int[count + 1];
            entryOffsets = new int[count + 1];
            entriesByHash = new int[HashCommon.nextPowerOfTwo(2 * count)];
        }
        if (encodedSlotCount++ % TRIAL_INTERVAL == 0) {
            chooseFormat(bytes, offsets, count);
        }
        writeInFormat(format, bytes, offsets, count, output);
    }

    private void chooseFormat(byte[] bytes, int[] offsets, int count) {
        int leastBytes = Integer.MAX_VALUE;
        for (int candidate : FORMATS) {
            ByteWriter trial = new ByteWriter(offsets[count] - offsets[0]);
            writeInFormat(candidate, bytes, offsets, count, trial);
            if (trial.getSize() <= leastBytes * MAX_SIZE_RATIO) {
                leastBytes = trial.getSize();
                format = candidate;
            }
        }
    }

    private void writeInFormat(int flags, byte[] bytes, int[] offsets, int count, ByteWriter output) {
        if ((flags & PackedStrings.NUMBERS_FLAG) == 0 || !tryExtractNumbers(bytes, offsets, count)) {
            output.writeByte(flags & ~PackedStrings.NUMBERS_FLAG);
            writeTemplates(flags, bytes, offsets, count, output);
            return;
        }
        output.writeByte(flags);
        output.writeVarint(numberCount);
        for (int rank = 0; rank < numberCount; rank++) {
            integers.writeIntegers(numbers[rank], count, output);
        }
        writeTemplates(flags, templateBytes, templateOffsets, count, output);
    }

    /** Replaces each decimal number with a marker. Its leading zeros stay. Returns false if a string has too many numbers. */
    private boolean tryExtractNumbers(byte[] bytes, int[] offsets, int count) {
        templateBytes = ByteArrays.grow(templateBytes, offsets[count] - offsets[0], 0);
        byte[] templates = templateBytes;
        numberCount = 0;
        int length = 0;
        for (int index = 0; index < count; index++) {
            int rank = 0;
            for (int position = offsets[index], end = offsets[index + 1]; position < end; ) {
                byte next = bytes[position++];
                if (!isDigit(next) || (next == '0' && position < end && isDigit(bytes[position]))) {
                    templates[length++] = next;
                    continue;
                } else if (rank == MAX_NUMBER_COUNT) {
                    return false;
                }
                long number = (long) next - '0';
                for (int limit = Math.min(end, position + MAX_DIGIT_COUNT - 1);
                        position < limit && isDigit(bytes[position]);
                        position++) {
                    number = 10 * number + (bytes[position] - '0');
                }
                templates[length++] = PackedStrings.NUMBER_MARKER;
                if (rank == numberCount) {
                    addNumberColumn(count, number);
                }
                numbers[rank++][index] = number;
            }
            templateOffsets[index + 1] = length;
        }
        return true;
    }

    /** The strings that have fewer numbers get {@code firstNumber}, which does not widen the range. */
    private void addNumberColumn(int count, long firstNumber) {
        if (numbers[numberCount].length < count) {
            numbers[numberCount] = new long[count];
        }
        Arrays.fill(numbers[numberCount++], 0, count, firstNumber);
    }

    private static boolean isDigit(byte character) {
        return character >= '0' && character <= '9';
    }

    private void writeTemplates(int flags, byte[] bytes, int[] offsets, int count, ByteWriter output) {
        if ((flags & PackedStrings.DICTIONARY_FLAG) == 0) {
            writeEntries(flags, bytes, offsets, count, output);
            return;
        }
        entryBytes = ByteArrays.grow(entryBytes, offsets[count] - offsets[0], 0);
        Arrays.fill(entriesByHash, -1);
        int hashMask = entriesByHash.length - 1;
        int entryCount = 0;
        for (int index = 0; index < count; index++) {
            int start = offsets[index];
            int end = offsets[index + 1];
            if (index > 0 && Arrays.equals(bytes, start, end, bytes, offsets[index - 1], start)) {
                scratch[index] = scratch[index - 1];
                continue;
            }
            int bucket = (int) HASHER.hashBytesToLong(bytes, start, end - start) & hashMask;
            int entry = entriesByHash[bucket];
            while (entry >= 0
                    && !Arrays.equals(bytes, start, end, entryBytes, entryOffsets[entry], entryOffsets[entry + 1])) {
                bucket = (bucket + 1) & hashMask;
                entry = entriesByHash[bucket];
            }
            if (entry < 0) {
                entry = entryCount++;
                entriesByHash[bucket] = entry;
                System.arraycopy(bytes, start, entryBytes, entryOffsets[entry], end - start);
                entryOffsets[entryCount] = entryOffsets[entry] + end - start;
            }
            scratch[index] = entry;
        }
        output.writeVarint(entryCount);
        integers.writeIntegers(scratch, count, output);
        writeEntries(flags, entryBytes, entryOffsets, entryCount, output);
    }

    private void writeEntries(int flags, byte[] bytes, int[] offsets, int count, ByteWriter output) {
        for (int index = 0; index < count; index++) {
            scratch[index] = (long) offsets[index + 1] - offsets[0];
        }
        integers.writeIntegers(scratch, count, output);
        int byteCount = offsets[count] - offsets[0];
        if ((flags & PackedStrings.COMPRESSED_FLAG) == 0) {
            output.reserveBytes(byteCount).put(bytes, offsets[0], byteCount);
        } else {
            ZstdFrames.writeFrame(output, bytes, offsets[0], byteCount);
        }
    }
}
