package io.wharf.table.slot;

import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ZstdFrames;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A short sequence of byte strings. Unless their bytes are compressed, any of them is decoded without the others. */
final class PackedStrings {
    /** Each distinct string is stored once. */
    static final int DICTIONARY_FLAG = 1;

    /** The stored strings are templates, whose decimal numbers are stored as integers. */
    static final int NUMBERS_FLAG = 2;

    static final int COMPRESSED_FLAG = 4;

    /** Needs no escape, since the only other digits of a template are leading zeros. */
    static final byte NUMBER_MARKER = '1';

    private static final int MAX_NUMBER_BYTES = 18;

    /** For each n, the nth number of each string. */
    private final PackedIntegers[] numbers;

    private final @Nullable PackedIntegers entryIndexes;
    private final PackedIntegers entryEnds;
    private final ByteBuffer entryBytes;
    private final int entryBytesOffset;

    /** {@code count} is positive. */
    PackedStrings(ByteReader reader, int count) {
        int flags = reader.getBuffer().get();
        numbers = new PackedIntegers[(flags & NUMBERS_FLAG) == 0 ? 0 : (int) reader.readVarint()];
        for (int rank = 0; rank < numbers.length; rank++) {
            numbers[rank] = new PackedIntegers(reader, count);
        }
        int entryCount = (flags & DICTIONARY_FLAG) == 0 ? count : (int) reader.readVarint();
        entryIndexes = (flags & DICTIONARY_FLAG) == 0 ? null : new PackedIntegers(reader, count);
        entryEnds = new PackedIntegers(reader, entryCount);
        boolean isCompressed = (flags & COMPRESSED_FLAG) != 0;
        entryBytesOffset = isCompressed ? 0 : reader.getBuffer().position();
        entryBytes = isCompressed
                ? ByteBuffer.wrap(ZstdFrames.readFrame(reader, (int) entryEnds.getValue(entryCount - 1)))
                : reader.getBuffer();
    }

    void appendString(int index, VectorBuilder output) {
        int entry = entryIndexes == null ? index : (int) entryIndexes.getValue(index);
        int start = entryBytesOffset + (entry == 0 ? 0 : (int) entryEnds.getValue(entry - 1));
        int end = entryBytesOffset + (int) entryEnds.getValue(entry);
        if (numbers.length == 0) {
            output.appendBytes(entryBytes, start, end - start);
            return;
        }
        byte[] string = new byte[end - start + numbers.length * MAX_NUMBER_BYTES];
        int length = 0;
        for (int position = start, rank = 0; position < end; position++) {
            byte next = entryBytes.get(position);
            if (next == NUMBER_MARKER) {
                length = writeNumber(numbers[rank++].getValue(index), string, length);
            } else {
                string[length++] = next;
            }
        }
        output.appendBytes(string, 0, length);
    }

    /** Returns the offset after the digits. */
    private static int writeNumber(long number, byte[] output, int offset) {
        int endOffset = offset + 1;
        for (long quotient = number / 10; quotient > 0; quotient /= 10) {
            endOffset++;
        }
        long remainder = number;
        for (int position = endOffset - 1; position >= offset; position--, remainder /= 10) {
            output[position] = (byte) ('0' + remainder % 10);
        }
        return endOffset;
    }
}
