package io.wharf.table.key;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.encoding.FormatVersions;
import java.nio.ByteBuffer;

/**
 * The header of a key index, and the offsets of the sections that follow it.
 *
 * @param narrowCodes whether codes are stored as unsigned 32-bit distances from {@code minimumCode}
 * @param hasPositions false if each entry's position equals its index
 * @param hasStrings whether the codes are hashes, and the keys' bytes are stored too
 */
record KeyIndexLayout(int keyCount, long minimumCode, boolean narrowCodes, boolean hasPositions, boolean hasStrings) {
    static final int HEADER_BYTES = 32;

    /** The number of entries for each fence, which is a copy of the first one's code. */
    static final int FENCE_INTERVAL = 128;

    private static final int MAGIC = 0x58494B57;
    private static final int NARROW_CODES_FLAG = 1;
    private static final int POSITIONS_FLAG = 2;
    private static final int STRINGS_FLAG = 4;

    static KeyIndexLayout readHeader(ByteBuffer buffer) {
        if (buffer.getInt(0) != MAGIC) {
            throw new WharfException(SqlState.DATA_CORRUPTED, "key index has an invalid magic number");
        }
        FormatVersions.checkVersion("key index", buffer.getInt(4), FormatVersions.KEY_INDEX);
        int flags = buffer.getInt(12);
        return new KeyIndexLayout(
                buffer.getInt(8),
                buffer.getLong(16),
                (flags & NARROW_CODES_FLAG) != 0,
                (flags & POSITIONS_FLAG) != 0,
                (flags & STRINGS_FLAG) != 0);
    }

    void writeHeader(ByteBuffer buffer) {
        int flags = (narrowCodes ? NARROW_CODES_FLAG : 0)
                | (hasPositions ? POSITIONS_FLAG : 0)
                | (hasStrings ? STRINGS_FLAG : 0);
        buffer.putInt(0, MAGIC)
                .putInt(4, FormatVersions.KEY_INDEX)
                .putInt(8, keyCount)
                .putInt(12, flags)
                .putLong(16, minimumCode);
    }

    int getFenceCount() {
        return Math.ceilDiv(keyCount, FENCE_INTERVAL);
    }

    int getFencesOffset() {
        return computeFencesOffset(keyCount);
    }

    /** Returns code {@code index} of those that start at {@code offset} of {@code buffer}. */
    long readCode(ByteBuffer buffer, int offset, int index) {
        return narrowCodes
                ? minimumCode + Integer.toUnsignedLong(buffer.getInt(offset + index * Integer.BYTES))
                : buffer.getLong(offset + index * Long.BYTES);
    }

    static int computeFencesOffset(int keyCount) {
        return HEADER_BYTES + BloomFilter.computeBlockCount(keyCount) * BloomFilter.BLOCK_BYTES;
    }

    int getCodesOffset() {
        return getFencesOffset() + getFenceCount() * Long.BYTES;
    }

    int getPositionsOffset() {
        return getCodesOffset() + keyCount * (narrowCodes ? Integer.BYTES : Long.BYTES);
    }

    int getStringOffsetsOffset() {
        return getPositionsOffset() + (hasPositions ? keyCount * Integer.BYTES : 0);
    }

    int getStringsOffset() {
        return getStringOffsetsOffset() + (hasStrings ? (keyCount + 1) * Integer.BYTES : 0);
    }
}
