package io.wharf.table.encoding;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import org.jspecify.annotations.Nullable;

/** The strings of a row batch: lengths and bytes, either of all values or of the entries of a dictionary. */
final class StringEncoding {
    private static final int FIRST_COMPRESSED_VERSION = 2;
    private static final int FIRST_DICTIONARY_VERSION = 3;
    private static final int MIN_COMPRESSED_BYTES = 1024;

    /** What precedes the bytes. Without a dictionary, {@code entryNumbers} is null and each value is an entry. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Header(long @Nullable [] entryNumbers, int[] entryOffsets) {
        int getByteCount() {
            return entryOffsets[entryOffsets.length - 1];
        }
    }

    private StringEncoding() {}

    static void writeStrings(ByteWriter writer, BytesVector strings, int version) {
        BytesVector entries = strings;
        if (version >= FIRST_DICTIONARY_VERSION) {
            // A NULL counts as the empty string in its slot.
            Dictionary dictionary = Dictionary.buildDictionary(strings);
            writer.writeVarint(dictionary == null ? 0 : dictionary.getEntryCount());
            if (dictionary != null) {
                IntegerEncoding.writeLongs(
                        writer, dictionary.getEntryNumbers(0, strings.size()), strings.size(), version);
                entries = (BytesVector) dictionary.gatherEntries(strings);
            }
        }
        long[] lengths = new long[entries.size()];
        for (int index = 0; index < lengths.length; index++) {
            lengths[index] = entries.getLength(index);
        }
        IntegerEncoding.writeLongs(writer, lengths, lengths.length, version);
        int offset = entries.getOffsets()[0];
        int byteCount = entries.getOffsets()[entries.size()] - offset;
        if (isCompressed(byteCount, version)) {
            ZstdFrames.writeFrame(writer, entries.getBytes(), offset, byteCount);
        } else {
            writer.reserveBytes(byteCount).put(entries.getBytes(), offset, byteCount);
        }
    }

    static BytesVector readStrings(ByteReader reader, SqlType type, int size, boolean @Nullable [] nulls, int version) {
        Header header = readHeader(reader, size, version);
        int byteCount = header.getByteCount();
        byte[] entryBytes = isCompressed(byteCount, version)
                ? ZstdFrames.readFrame(reader, byteCount)
                : reader.readBytes(byteCount);
        long[] entryNumbers = header.entryNumbers;
        int[] offsets = computeOffsets(header);
        if (entryNumbers == null) {
            return new BytesVector(type, size, nulls, offsets, entryBytes);
        }
        byte[] bytes = new byte[offsets[size]];
        for (int index = 0; index < size; index++) {
            System.arraycopy(
                    entryBytes,
                    header.entryOffsets[(int) entryNumbers[index]],
                    bytes,
                    offsets[index],
                    offsets[index + 1] - offsets[index]);
        }
        return new BytesVector(type, size, nulls, offsets, bytes);
    }

    /** Skips the strings without decompressing them, and returns the offsets that their vector would have. */
    static int[] skipStrings(ByteReader reader, int size, int version) {
        Header header = readHeader(reader, size, version);
        int byteCount = header.getByteCount();
        reader.skipBytes(isCompressed(byteCount, version) ? reader.getBuffer().getInt() : byteCount);
        return computeOffsets(header);
    }

    private static Header readHeader(ByteReader reader, int size, int version) {
        int dictionarySize = version >= FIRST_DICTIONARY_VERSION ? reader.readCount() : 0;
        long[] entryNumbers = dictionarySize == 0 ? null : IntegerEncoding.readLongs(reader, size, version);
        long[] lengths = IntegerEncoding.readLongs(reader, dictionarySize == 0 ? size : dictionarySize, version);
        int[] entryOffsets = new int[lengths.length + 1];
        for (int index = 0; index < lengths.length; index++) {
            entryOffsets[index + 1] = entryOffsets[index] + (int) lengths[index];
        }
        return new Header(entryNumbers, entryOffsets);
    }

    private static int[] computeOffsets(Header header) {
        long[] entryNumbers = header.entryNumbers;
        int[] entryOffsets = header.entryOffsets;
        if (entryNumbers == null) {
            return entryOffsets;
        }
        int[] offsets = new int[entryNumbers.length + 1];
        for (int index = 0; index < entryNumbers.length; index++) {
            int entry = (int) entryNumbers[index];
            offsets[index + 1] = offsets[index] + entryOffsets[entry + 1] - entryOffsets[entry];
        }
        return offsets;
    }

    private static boolean isCompressed(int byteCount, int version) {
        return version >= FIRST_COMPRESSED_VERSION && byteCount >= MIN_COMPRESSED_BYTES;
    }
}
