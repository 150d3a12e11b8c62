package io.wharf.table.key;

import io.wharf.data.vector.BytesVector;
import io.wharf.table.encoding.CheckedBuffer;
import it.unimi.dsi.fastutil.longs.LongIntBiConsumer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys of one file: entries sorted by code, each with the position of its row. Equal codes are adjacent, and
 * a match is confirmed by comparing the keys' bytes. Immutable and thread-safe.
 */
public final class KeyIndex {
    private final CheckedBuffer buffer;
    private final KeyIndexLayout layout;
    private final int bloomBlockCount;
    private final int fencesOffset;
    private final int codesOffset;
    private final int positionsOffset;

    /** For an index of some rows of a file: the ascending positions in the file of the content's rows. */
    private final int @Nullable [] filePositions;

    /** Null until {@link #hasDenseCodes} has computed it. Racing threads store the same value. */
    private @Nullable Boolean denseCodes;

    /**
     * Reads {@code content}, typically a memory-mapped file, in place. If it ends with the Bloom filter, the index serves
     * only as the argument of {@link ProbeKeys#visitCodes}.
     */
    public KeyIndex(CheckedBuffer content) {
        this(content, null);
    }

    /** Reads {@code content}, which is in the heap. */
    public KeyIndex(ByteBuffer content) {
        this(CheckedBuffer.wrapBuffer(content));
    }

    /** Returns the index of some rows of a file, which have {@code keys} and the ascending {@code filePositions}. */
    public static KeyIndex createSubset(KeyBatch keys, int[] filePositions) {
        return new KeyIndex(
                CheckedBuffer.wrapBuffer(ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(keys))), filePositions);
    }

    private KeyIndex(CheckedBuffer content, int @Nullable [] filePositions) {
        this.filePositions = filePositions;
        buffer = content;
        layout = KeyIndexLayout.readHeader(buffer.readRange(0, KeyIndexLayout.HEADER_BYTES));
        bloomBlockCount = BloomFilter.computeBlockCount(layout.keyCount());
        fencesOffset = layout.getFencesOffset();
        codesOffset = layout.getCodesOffset();
        positionsOffset = layout.getPositionsOffset();
    }

    public CheckedBuffer getContent() {
        return buffer;
    }

    /** Gives each pending key in {@code [fromRank, toRank)} that has a live row the address of that row. */
    public void findKeys(KeyLookup lookup, int fromRank, int toRank, IntPredicate isDeleted, long firstAddress) {
        visitCandidates(lookup, fromRank, toRank, rank -> {
            int position = findPosition(lookup.getKeys(), lookup.getKeyIndex(rank), isDeleted);
            if (position >= 0) {
                lookup.setAddress(rank, firstAddress + position);
            }
        });
    }

    /** Returns those keys of this index that may be in {@code range}. */
    public ProbeKeys selectKeys(KeyRange range) {
        int startEntry = layout.hasStrings() ? 0 : findFirstEntry(range.lowerHigh());
        int endEntry = layout.hasStrings() || range.upperHigh() == Long.MAX_VALUE
                ? size()
                : findFirstEntry(range.upperHigh() + 1);
        return new ProbeKeys() {
            @Override
            public long countKeys() {
                return (long) endEntry - startEntry;
            }

            @Override
            public void visitCodes(@Nullable KeyIndex filter, LongConsumer consumer) {
                for (int entry = startEntry; entry < endEntry; entry++) {
                    long code = getCode(entry);
                    if (filter == null || filter.mightContain(code)) {
                        consumer.accept(code);
                    }
                }
            }
        };
    }

    /** Passes the code and the position of each key in {@code range} to {@code consumer}. The codes are not hashes. */
    public void visitEntries(KeyRange range, LongIntBiConsumer consumer) {
        for (int entry = findFirstEntry(range.lowerHigh()); entry < size(); entry++) {
            long code = getCode(entry);
            if (code > range.upperHigh()) {
                return;
            }
            consumer.accept(code, getPosition(entry));
        }
    }

    /** Passes to {@code consumer} each pending rank in {@code [fromRank, toRank)} that the Bloom filter does not exclude. */
    void visitCandidates(KeyLookup lookup, int fromRank, int toRank, IntConsumer consumer) {
        for (int wordIndex = fromRank / Long.SIZE; wordIndex * Long.SIZE < toRank; wordIndex++) {
            long pendingBits = lookup.getPendingBits(wordIndex, fromRank, toRank);
            long candidates = Boolean.TRUE.equals(denseCodes)
                    ? pendingBits
                    : lookup.probeFilter(
                            buffer::getLong, KeyIndexLayout.HEADER_BYTES, bloomBlockCount, wordIndex, pendingBits);
            for (; candidates != 0; candidates &= candidates - 1) {
                consumer.accept(wordIndex * Long.SIZE + Long.numberOfTrailingZeros(candidates));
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

    void copyCodes(int startEntry, int count, long[] codes) {
        int width = layout.narrowCodes() ? Integer.BYTES : Long.BYTES;
        ByteBuffer storedCodes = buffer.readRange(codesOffset + startEntry * width, count * width);
        if (layout.narrowCodes()) {
            int[] distances = new int[count];
            storedCodes.asIntBuffer().get(distances);
            widenCodes(distances, layout.minimumCode(), codes);
        } else {
            storedCodes.asLongBuffer().get(codes, 0, count);
        }
    }

    private static void widenCodes(int[] distances, long minimumCode, long[] codes) {
        for (int index = 0; index < distances.length; index++) {
            codes[index] = minimumCode + (distances[index] & 0xFFFF_FFFFL);
        }
    }

    int getPosition(int entry) {
        int position = layout.hasPositions() ? buffer.getInt(positionsOffset + entry * Integer.BYTES) : entry;
        return filePositions == null ? position : filePositions[position];
    }

    boolean mightContain(long code) {
        long hash = BloomFilter.computeHash(code);
        return BloomFilter.findMissingBits(
                        buffer::getLong,
                        KeyIndexLayout.HEADER_BYTES,
                        bloomBlockCount,
                        hash,
                        BloomFilter.computeFirstMask(hash),
                        BloomFilter.computeSecondMask(hash))
                == 0;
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

    private int findPosition(KeyBatch keys, int keyIndex, IntPredicate isDeleted) {
        long code = keys.getCodes()[keyIndex];
        BytesVector strings = keys.getStrings();
        for (int entry = hasDenseCodes() ? findFirstDenseEntry(code) : findFirstEntry(code);
                entry < size() && getCode(entry) == code;
                entry++) {
            int position = getPosition(entry);
            if (!isDeleted.test(position) && (strings == null || hasString(position, strings, keyIndex))) {
                return position;
            }
        }
        return -1;
    }

    /** Returns whether there are as many entries as codes in their range, so that the Bloom filter would exclude few. */
    private boolean hasDenseCodes() {
        Boolean dense = denseCodes;
        if (dense == null) {
            dense = size() > 0 && getCode(size() - 1) - layout.minimumCode() == size() - 1;
            denseCodes = dense;
        }
        return dense;
    }

    /** Like {@link #findFirstEntry}, without a search unless a code repeats. */
    private int findFirstDenseEntry(long code) {
        long entry = code - layout.minimumCode();
        return entry > 0 && entry < size() && getCode((int) entry) == code && getCode((int) entry - 1) < code
                ? (int) entry
                : findFirstEntry(code);
    }

    private boolean hasString(int position, BytesVector strings, int index) {
        return sliceString(position)
                .equals(ByteBuffer.wrap(strings.getBytes(), strings.getOffsets()[index], strings.getLength(index)));
    }

    private ByteBuffer sliceString(int position) {
        int stringIndex = filePositions == null ? position : Arrays.binarySearch(filePositions, position);
        int entryOffset = layout.getStringOffsetsOffset() + stringIndex * Integer.BYTES;
        int start = buffer.getInt(entryOffset);
        return buffer.readRange(layout.getStringsOffset() + start, buffer.getInt(entryOffset + Integer.BYTES) - start);
    }
}
