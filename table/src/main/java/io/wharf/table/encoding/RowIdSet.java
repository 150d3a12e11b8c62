package io.wharf.table.encoding;

import com.google.protobuf.ByteString;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Arrays;
import java.util.List;

/**
 * An immutable set of non-negative 64-bit ids, as a sorted list of slots. A slot is a non-zero 64-bit word, whose bit
 * {@code b} stands for id {@code wordIndex * 64 + b}. A contiguous range needs no arrays. The rank of an id is the number
 * of smaller ids in the set.
 */
public final class RowIdSet implements RowIds {
    private static final long[] NO_LONGS = {};
    private static final int[] NO_RANKS = {};
    public static final RowIdSet EMPTY = createRange(0, 0);

    /** The encoded form of a set with this many slots still fits an array. */
    private static final int MAX_SLOT_COUNT = 1 << 26;

    private final long firstId;
    private final long endId;
    private final int size;
    private final long[] wordIndexes;
    private final long[] words;
    private final int[] ranks;

    private RowIdSet(long firstId, long endId, int size, long[] wordIndexes, long[] words, int[] ranks) {
        this.firstId = firstId;
        this.endId = endId;
        this.size = size;
        this.wordIndexes = wordIndexes;
        this.words = words;
        this.ranks = ranks;
    }

    public static RowIdSet createRange(long firstId, int size) {
        return new RowIdSet(firstId, firstId + size, size, NO_LONGS, NO_LONGS, NO_RANKS);
    }

    public static RowIdSet unionAll(List<RowIdSet> sets) {
        if (sets.size() <= 1) {
            return sets.isEmpty() ? EMPTY : sets.getFirst();
        }
        int middle = sets.size() / 2;
        return unionAll(sets.subList(0, middle)).union(unionAll(sets.subList(middle, sets.size())));
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public long getHeapBytes() {
        return (long) words.length * (2 * Long.BYTES + Integer.BYTES);
    }

    public boolean isEmpty() {
        return size == 0;
    }

    @Override
    public long getFirstId() {
        return firstId;
    }

    @Override
    public long getEndId() {
        return endId;
    }

    public int getSlotCount() {
        if (!isRange() || isEmpty()) {
            return words.length;
        }
        return (int) (((endId - 1) >>> 6) - (firstId >>> 6)) + 1;
    }

    public long getWordIndex(int slot) {
        return isRange() ? (firstId >>> 6) + slot : wordIndexes[slot];
    }

    public long getWord(int slot) {
        if (!isRange()) {
            return words[slot];
        }
        long word = slot == 0 ? -1L << firstId : -1L;
        return getWordIndex(slot) == endId >>> 6 ? word & ((1L << endId) - 1) : word;
    }

    /** Returns the rank of the first id in {@code slot}. */
    public int getSlotRank(int slot) {
        if (!isRange()) {
            return ranks[slot];
        }
        return slot == 0 ? 0 : (int) ((getWordIndex(slot) << 6) - firstId);
    }

    /** Returns the first slot whose word index is at least {@code wordIndex}, or the slot count if there is none. */
    public int findSlot(long wordIndex) {
        int denseSlot = Math.clamp(wordIndex - (firstId >>> 6), 0, getSlotCount());
        if (isRange() || (denseSlot < words.length && wordIndexes[denseSlot] == wordIndex)) {
            return denseSlot;
        }
        int slot = Arrays.binarySearch(wordIndexes, 0, denseSlot, wordIndex);
        return slot >= 0 ? slot : -slot - 1;
    }

    /** Does {@link #findSlot} quickly if the result follows {@code slot}, whose word index is below {@code wordIndex}. */
    public int advanceSlot(int slot, long wordIndex) {
        return slot + 1 < words.length && wordIndexes[slot + 1] >= wordIndex ? slot + 1 : findSlot(wordIndex);
    }

    @Override
    public int getRank(long id) {
        int slot = findSlot(id >>> 6);
        if (slot == getSlotCount()) {
            return size;
        }
        long lowerBits = getWordIndex(slot) == id >>> 6 ? getWord(slot) & ((1L << id) - 1) : 0;
        return getSlotRank(slot) + Long.bitCount(lowerBits);
    }

    @Override
    public int findRank(long id) {
        if (id < firstId || id >= endId) {
            return -1;
        }
        int slot = findSlot(id >>> 6);
        long word = getWordIndex(slot) == id >>> 6 ? getWord(slot) : 0;
        return (word >>> id & 1) == 0 ? -1 : getSlotRank(slot) + Long.bitCount(word & ((1L << id) - 1));
    }

    @Override
    public long getId(int rank) {
        return isRange() ? firstId + rank : selectInSlot(findSlotOfRank(rank), rank);
    }

    @Override
    public void selectIds(int[] selectedRanks, Builder output) {
        int slot = 0;
        for (int rank : selectedRanks) {
            if (isRange()) {
                output.addId(firstId + rank);
                continue;
            }
            if (slot + 1 < ranks.length && rank >= ranks[slot + 1]) {
                slot = slot + 2 < ranks.length && rank < ranks[slot + 2] ? slot + 1 : findSlotOfRank(rank);
            }
            output.addId(selectInSlot(slot, rank));
        }
    }

    /** Returns the {@code count} ids from {@code startRank}; {@code count} is positive. */
    public RowIdSet sliceByRank(int startRank, int count) {
        long lowestId = getId(startRank);
        long highestId = getId(startRank + count - 1);
        int firstSlot = findSlot(lowestId >>> 6);
        int lastSlot = findSlot(highestId >>> 6);
        Builder builder = new Builder();
        for (int slot = firstSlot; slot <= lastSlot; slot++) {
            long lowerMask = slot == firstSlot ? -1L << lowestId : -1L;
            long upperMask = slot == lastSlot ? -1L >>> (63 - (highestId & 63)) : -1L;
            builder.addWord(getWordIndex(slot), getWord(slot) & lowerMask & upperMask);
        }
        return builder.build();
    }

    @Override
    public RowIdSet shiftByWords(long wordCount) {
        long offset = wordCount * Long.SIZE;
        return new RowIdSet(
                firstId + offset,
                endId + offset,
                size,
                Arrays.stream(wordIndexes)
                        .map(wordIndex -> wordIndex + wordCount)
                        .toArray(),
                words,
                ranks);
    }

    @Override
    public void visitParts(RangeFilter filter, PartVisitor visitor) {
        visitor.visitPart(this, 0);
    }

    /** Returns whether an id is in {@code [fromId, toId)}. */
    public boolean intersectsRange(long fromId, long toId) {
        return getRank(fromId) < getRank(toId);
    }

    public RowIdSet union(RowIdSet other) {
        if (isEmpty() || other.isEmpty()) {
            return isEmpty() ? other : this;
        }
        Builder builder = new Builder();
        int slotCount = getSlotCount();
        int otherSlotCount = other.getSlotCount();
        int otherSlot = 0;
        for (int slot = 0; slot <= slotCount; slot++) {
            long wordIndex = slot < slotCount ? getWordIndex(slot) : Long.MAX_VALUE;
            for (; otherSlot < otherSlotCount && other.getWordIndex(otherSlot) <= wordIndex; otherSlot++) {
                builder.addWord(other.getWordIndex(otherSlot), other.getWord(otherSlot));
            }
            if (slot < slotCount) {
                builder.addWord(wordIndex, getWord(slot));
            }
        }
        return builder.build();
    }

    public RowIdSet subtract(RowIdSet other) {
        if (isEmpty() || other.isEmpty()) {
            return this;
        }
        Builder builder = new Builder();
        int otherSlotCount = other.getSlotCount();
        int otherSlot = other.findSlot(firstId >>> 6);
        for (int slot = 0; slot < getSlotCount(); slot++) {
            long wordIndex = getWordIndex(slot);
            if (otherSlot < otherSlotCount && other.getWordIndex(otherSlot) < wordIndex) {
                otherSlot = other.advanceSlot(otherSlot, wordIndex);
            }
            boolean shared = otherSlot < otherSlotCount && other.getWordIndex(otherSlot) == wordIndex;
            builder.addWord(wordIndex, shared ? getWord(slot) & ~other.getWord(otherSlot) : getWord(slot));
        }
        return builder.build();
    }

    /** Returns the stored form, which is empty for the empty set. */
    public ByteString encodeSet() {
        if (isEmpty()) {
            return ByteString.EMPTY;
        }
        ByteWriter writer = new ByteWriter(32 + words.length * (Long.BYTES + 1));
        writer.writeByte(FormatVersions.ROW_ID_SET);
        writer.writeVarint(words.length);
        if (isRange()) {
            writer.writeVarint(firstId);
            writer.writeVarint(size);
        }
        for (int slot = 0; slot < words.length; slot++) {
            long gap = wordIndexes[slot] - (slot == 0 ? 0 : wordIndexes[slot - 1]);
            boolean singleBit = Long.bitCount(words[slot]) == 1;
            writer.writeVarint(gap << 1 | (singleBit ? 1 : 0));
            if (singleBit) {
                writer.writeByte(Long.numberOfTrailingZeros(words[slot]));
            } else {
                writer.reserveBytes(Long.BYTES).putLong(words[slot]);
            }
        }
        return writer.finishBytes();
    }

    /** Returns the {@link #getSlotCount} of the encoded set {@code bytes}, without decoding it. */
    public static int readSlotCount(ByteString bytes) {
        int slotCount =
                bytes.isEmpty() ? 0 : new ByteReader(bytes, "row id set", FormatVersions.ROW_ID_SET).readCount();
        return slotCount == 0 ? decodeSet(bytes).getSlotCount() : slotCount;
    }

    public static RowIdSet decodeSet(ByteString bytes) {
        if (bytes.isEmpty()) {
            return EMPTY;
        }
        ByteReader reader = new ByteReader(bytes, "row id set", FormatVersions.ROW_ID_SET);
        int slotCount = reader.readCount();
        if (slotCount == 0) {
            return createRange(reader.readVarint(), reader.readCount());
        }
        long[] wordIndexes = new long[slotCount];
        long[] words = new long[slotCount];
        long wordIndex = 0;
        for (int slot = 0; slot < slotCount; slot++) {
            long header = reader.readVarint();
            wordIndex += header >>> 1;
            wordIndexes[slot] = wordIndex;
            words[slot] = (header & 1) != 0
                    ? 1L << reader.readByte()
                    : reader.getBuffer().getLong();
        }
        return createFromSlots(wordIndexes, words);
    }

    private static RowIdSet createFromSlots(long[] wordIndexes, long[] words) {
        int[] ranks = new int[words.length];
        int size = 0;
        for (int slot = 0; slot < words.length; slot++) {
            ranks[slot] = size;
            size = Math.addExact(size, Long.bitCount(words[slot]));
        }
        int lastSlot = words.length - 1;
        long firstId = (wordIndexes[0] << 6) + Long.numberOfTrailingZeros(words[0]);
        long endId = (wordIndexes[lastSlot] << 6) + Long.SIZE - Long.numberOfLeadingZeros(words[lastSlot]);
        return endId - firstId == size
                ? createRange(firstId, size)
                : new RowIdSet(firstId, endId, size, wordIndexes, words, ranks);
    }

    private static WharfException createSizeError() {
        return new WharfException(
                        SqlState.INSUFFICIENT_RESOURCES,
                        "a set of row ids exceeds the limit of %d ids in %d words of 64 ids"
                                .formatted(Integer.MAX_VALUE, MAX_SLOT_COUNT))
                .withHint("Divide the statement into several transactions.");
    }

    private boolean isRange() {
        return words.length == 0;
    }

    private int findSlotOfRank(int rank) {
        int slot = Arrays.binarySearch(ranks, rank);
        return slot >= 0 ? slot : -slot - 2;
    }

    private long selectInSlot(int slot, int rank) {
        long bit = Long.expand(1L << (rank - ranks[slot]), words[slot]);
        return (wordIndexes[slot] << 6) + Long.numberOfTrailingZeros(bit);
    }

    /** Collects ids. Word indexes must not decrease from one call to the next. */
    public static final class Builder {
        private long[] wordIndexes = NO_LONGS;
        private long[] words = NO_LONGS;
        private int slotCount;
        private long idCount;

        public void addId(long id) {
            addWord(id >>> 6, 1L << id);
        }

        public void addWord(long wordIndex, long word) {
            if (slotCount > 0 && wordIndexes[slotCount - 1] == wordIndex) {
                idCount += Long.bitCount(word & ~words[slotCount - 1]);
                words[slotCount - 1] |= word;
            } else if (word != 0) {
                if (slotCount == words.length) {
                    if (slotCount == MAX_SLOT_COUNT) {
                        throw createSizeError();
                    }
                    wordIndexes = Arrays.copyOf(wordIndexes, Math.max(4, slotCount * 2));
                    words = Arrays.copyOf(words, wordIndexes.length);
                }
                wordIndexes[slotCount] = wordIndex;
                words[slotCount++] = word;
                idCount += Long.bitCount(word);
            }
        }

        public RowIdSet build() {
            if (idCount > Integer.MAX_VALUE) {
                throw createSizeError();
            }
            return slotCount == 0
                    ? EMPTY
                    : createFromSlots(Arrays.copyOf(wordIndexes, slotCount), Arrays.copyOf(words, slotCount));
        }
    }
}
