package io.wharf.table.key;

import io.wharf.data.vector.BytesVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.IntPredicate;

/**
 * The primary keys of one file: entries sorted by code, each with the position of its row. Equal codes are adjacent, and
 * a match is confirmed by comparing the keys' bytes. Immutable and thread-safe.
 */
public final class KeyIndex {
    private final ByteBuffer buffer;
    private final KeyIndexLayout layout;
    private final int bloomBlockCount;
    private final int fencesOffset;
    private final int codesOffset;
    private final int positionsOffset;

    /** Reads {@code content}, typically a memory-mapped file, in place. */
    public KeyIndex(ByteBuffer content) {
        buffer = content.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        layout = KeyIndexLayout.readHeader(buffer);
        bloomBlockCount = BloomFilter.computeBlockCount(layout.keyCount());
        fencesOffset = layout.getFencesOffset();
        codesOffset = layout.getCodesOffset();
        positionsOffset = layout.getPositionsOffset();
    }

    /** Gives each pending key in {@code [fromRank, toRank)} that has a live row the address of that row. */
    public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted, long firstAddress) {
        long[] probes = lookup.getBloomProbes();
        // The filter is probed for 64 keys without a branch, so that the cache misses overlap.
        for (int groupRank = fromRank; groupRank < toRank; groupRank += Long.SIZE) {
            long candidates = 0;
            for (int rank = groupRank; rank < Math.min(toRank, groupRank + Long.SIZE); rank++) {
                long missingBits = findMissingBits(probes[3 * rank], probes[3 * rank + 1], probes[3 * rank + 2]);
                candidates |= ((missingBits - 1) & ~missingBits) >>> 63 << (rank - groupRank);
            }
            for (; candidates != 0; candidates &= candidates - 1) {
                int rank = groupRank + Long.numberOfTrailingZeros(candidates);
                int position = lookup.isPending(rank)
                        ? findPosition(lookup.getKeys(), lookup.getKeyIndex(rank), isDeleted)
                        : -1;
                if (position >= 0) {
                    lookup.setAddress(rank, firstAddress + position);
                }
            }
        }
    }

    int size() {
        return layout.keyCount();
    }

    boolean hasNarrowCodes() {
        return layout.narrowCodes();
    }

    int getFenceCount() {
        return layout.getFenceCount();
    }

    long getFence(int fenceIndex) {
        return buffer.getLong(fencesOffset + fenceIndex * Long.BYTES);
    }

    long getCode(int entry) {
        return layout.narrowCodes()
                ? layout.minimumCode() + Integer.toUnsignedLong(buffer.getInt(codesOffset + entry * Integer.BYTES))
                : buffer.getLong(codesOffset + entry * Long.BYTES);
    }

    int getPosition(int entry) {
        return layout.hasPositions() ? buffer.getInt(positionsOffset + entry * Integer.BYTES) : entry;
    }

    boolean mightContain(long code) {
        long hash = BloomFilter.computeHash(code);
        return findMissingBits(hash, BloomFilter.computeFirstMask(hash), BloomFilter.computeSecondMask(hash)) == 0;
    }

    /** Returns the first entry whose code is at least {@code code}, or the size. */
    int findFirstEntry(long code) {
        if (code <= layout.minimumCode()) {
            return 0;
        }
        int lastFence = getFenceCount() - 1;
        long lastFenceCode = getFence(lastFence);
        if (code > lastFenceCode) {
            return searchCodes(
                    false, lastFence * KeyIndexLayout.FENCE_INTERVAL, size(), lastFenceCode, getCode(size() - 1), code);
        }
        int fence = searchCodes(true, 0, lastFence, layout.minimumCode(), lastFenceCode, code);
        int endEntry = fence * KeyIndexLayout.FENCE_INTERVAL;
        return searchCodes(
                false, endEntry - KeyIndexLayout.FENCE_INTERVAL, endEntry, getFence(fence - 1), getFence(fence), code);
    }

    /**
     * Returns the first fence or entry in {@code (belowIndex, endIndex]} whose code is at least {@code code}, counting
     * {@code endIndex} as such. The search starts at an interpolated index and doubles its steps, so evenly spread codes
     * cost one or two cache lines, and any others a logarithmic number.
     */
    private int searchCodes(boolean inFences, int belowIndex, int endIndex, long belowCode, long endCode, long code) {
        int low = belowIndex;
        int high = endIndex;
        double fraction = ((double) code - (double) belowCode) / ((double) endCode - (double) belowCode);
        long probe = Math.max(low + 1, Math.min(high - 1, low + (long) (Math.min(fraction, 1) * (high - low))));
        for (long step = 1; high - low > 1; step *= 2) {
            int index = probe > low && probe < high ? (int) probe : (low + high) >>> 1;
            if ((inFences ? getFence(index) : getCode(index)) < code) {
                low = index;
                probe = index + step;
            } else {
                high = index;
                probe = index - step;
            }
        }
        return high;
    }

    /** Returns whether two rows whose codes are equal have the same key. */
    boolean hasSameKey(int position, KeyIndex other, int otherPosition) {
        return !layout.hasStrings() || sliceString(position).equals(other.sliceString(otherPosition));
    }

    private long findMissingBits(long hash, long firstMask, long secondMask) {
        int offset = KeyIndexLayout.HEADER_BYTES
                + BloomFilter.computeBlockIndex(hash, bloomBlockCount) * BloomFilter.BLOCK_BYTES;
        return (firstMask & ~buffer.getLong(offset)) | (secondMask & ~buffer.getLong(offset + Long.BYTES));
    }

    private int findPosition(KeyBatch keys, int keyIndex, IntPredicate isDeleted) {
        long code = keys.getCodes()[keyIndex];
        BytesVector strings = keys.getStrings();
        for (int entry = findFirstEntry(code); entry < size() && getCode(entry) == code; entry++) {
            int position = getPosition(entry);
            if (!isDeleted.test(position) && (strings == null || hasString(position, strings, keyIndex))) {
                return position;
            }
        }
        return -1;
    }

    private boolean hasString(int position, BytesVector strings, int index) {
        return sliceString(position)
                .equals(ByteBuffer.wrap(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index)));
    }

    private ByteBuffer sliceString(int position) {
        int entryOffset = layout.getStringOffsetsOffset() + position * Integer.BYTES;
        int start = buffer.getInt(entryOffset);
        return buffer.slice(layout.getStringsOffset() + start, buffer.getInt(entryOffset + Integer.BYTES) - start);
    }
}
