package io.wharf.table.key;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Finds two live rows with one key, of which at least one is in an unchecked source. The code space is cut into
 * partitions whose unchecked keys fit a hash table in the CPU cache. As indexes are sorted by code, a partition is one
 * sequential slice of each, so the time is linear in the number of keys however many files overlap.
 */
public final class DuplicateKeySearch {
    private static final int FENCES_PER_PARTITION = 128;

    /** A slice with this many times the partition's unchecked keys is probed instead of scanned. */
    private static final int PROBE_RATIO = 32;

    private static final int SCAN_BLOCK_SIZE = 2048;

    private static final long FILTER_MULTIPLIER = 0xD6E8FEB86659FD93L;

    /** The keys of one segment. */
    public record Source(KeyIndex index, IntPredicate isDeleted, long firstAddress) {}

    /** {@code address} is the row in an unchecked source. */
    public record Duplicate(long address, boolean bothUnchecked) {}

    /** Receives pairs of live rows with one key. */
    public interface Visitor {
        /** {@code address} is the first row with its key in the unchecked sources. Returns whether the search continues. */
        boolean visitDuplicate(long address, long otherAddress, boolean bothUnchecked);
    }

    private final List<Source> uncheckedSources;
    private final List<Source> checkedSources;

    /** The least code of each partition but the first. */
    private final long[] boundaries;

    /** The live keys of {@code checkedSources} are known to be distinct. */
    public DuplicateKeySearch(List<Source> uncheckedSources, List<Source> checkedSources) {
        this.uncheckedSources = uncheckedSources;
        this.checkedSources = checkedSources;
        long[] fences = uncheckedSources.stream()
                .flatMapToLong(source ->
                        IntStream.range(0, source.index.getFenceCount()).mapToLong(source.index::getFence))
                .sorted()
                .toArray();
        boundaries = new long[Math.max(0, fences.length - 1) / FENCES_PER_PARTITION];
        Arrays.setAll(boundaries, index -> fences[(index + 1) * FENCES_PER_PARTITION]);
    }

    public int getPartitionCount() {
        return boundaries.length + 1;
    }

    /** Returns a duplicate in one partition. Several threads may search different ones. */
    public Optional<Duplicate> searchPartition(int partition) {
        List<Duplicate> found = new ArrayList<>();
        visitPartition(partition, (address, otherAddress, bothUnchecked) -> {
            found.add(new Duplicate(bothUnchecked ? otherAddress : address, bothUnchecked));
            return false;
        });
        return found.stream().findFirst();
    }

    /** Reports the duplicates in one partition, and returns false if {@code visitor} ended the search. */
    @CanIgnoreReturnValue
    public boolean visitPartition(int partition, Visitor visitor) {
        int[] startEntries = new int[uncheckedSources.size()];
        int[] endEntries = new int[uncheckedSources.size()];
        int keyCount = 0;
        for (int sourceIndex = 0; sourceIndex < startEntries.length; sourceIndex++) {
            KeyIndex index = uncheckedSources.get(sourceIndex).index;
            startEntries[sourceIndex] = findPartitionStart(index, partition);
            endEntries[sourceIndex] = findPartitionStart(index, partition + 1);
            keyCount += endEntries[sourceIndex] - startEntries[sourceIndex];
        }
        PartitionTable table = new PartitionTable(keyCount, visitor);
        for (int sourceIndex = 0; sourceIndex < startEntries.length; sourceIndex++) {
            if (!table.insertSlice(sourceIndex, startEntries[sourceIndex], endEntries[sourceIndex])) {
                return false;
            }
        }
        for (Source source : checkedSources) {
            int startEntry = findPartitionStart(source.index, partition);
            int endEntry = findPartitionStart(source.index, partition + 1);
            if (!((endEntry - startEntry) / PROBE_RATIO > keyCount
                    ? table.probeSource(source)
                    : table.scanSlice(source, startEntry, endEntry))) {
                return false;
            }
        }
        return true;
    }

    private int findPartitionStart(KeyIndex index, int partition) {
        if (partition == 0) {
            return 0;
        }
        return partition == getPartitionCount() ? index.size() : index.findFirstEntry(boundaries[partition - 1]);
    }

    /** The live unchecked rows of one partition. Each method returns false if the visitor ended the search. */
    private final class PartitionTable {
        private final Visitor visitor;
        private final int[] slots;

        /** One bit for each code. It rejects most absent codes without a mispredicted branch. */
        private final long[] filter;

        private final long[] codes;
        private final int[] sourceIndexes;
        private final int[] positions;
        private int rowCount;

        PartitionTable(int capacity, Visitor visitor) {
            this.visitor = visitor;
            slots = new int[HashCommon.nextPowerOfTwo(Math.max(4, 3 * capacity))];
            filter = new long[slots.length / 4];
            codes = new long[capacity];
            sourceIndexes = new int[capacity];
            positions = new int[capacity];
        }

        boolean insertSlice(int sourceIndex, int startEntry, int endEntry) {
            Source source = uncheckedSources.get(sourceIndex);
            for (int entry = startEntry; entry < endEntry; entry++) {
                int position = source.index.getPosition(entry);
                if (source.isDeleted.test(position)) {
                    continue;
                }
                long code = source.index.getCode(entry);
                int slot = findSlot(code, source, position);
                if (slots[slot] != 0) {
                    if (!visitor.visitDuplicate(getAddress(slots[slot] - 1), source.firstAddress + position, true)) {
                        return false;
                    }
                    continue;
                }
                int bit = computeFilterBit(code);
                filter[bit >>> 6] |= 1L << bit;
                codes[rowCount] = code;
                sourceIndexes[rowCount] = sourceIndex;
                positions[rowCount] = position;
                slots[slot] = ++rowCount;
            }
            return true;
        }

        boolean scanSlice(Source source, int startEntry, int endEntry) {
            long[] blockCodes = new long[Math.clamp((long) endEntry - startEntry, 0, SCAN_BLOCK_SIZE)];
            int[] candidates = new int[blockCodes.length];
            for (int blockStart = startEntry; blockStart < endEntry; blockStart += SCAN_BLOCK_SIZE) {
                int entryCount = Math.min(SCAN_BLOCK_SIZE, endEntry - blockStart);
                source.index.copyCodes(blockStart, entryCount, blockCodes);
                int candidateCount = selectCandidates(blockCodes, entryCount, candidates);
                for (int index = 0; index < candidateCount; index++) {
                    if (!visitEntry(source, blockStart + candidates[index], blockCodes[candidates[index]])) {
                        return false;
                    }
                }
            }
            return true;
        }

        /** A short loop without calls is optimized within milliseconds of its first use. See journal/physical-planner.md. */
        private int selectCandidates(long[] blockCodes, int entryCount, int[] candidates) {
            int bitMask = filter.length * Long.SIZE - 1;
            int candidateCount = 0;
            for (int index = 0; index < entryCount; index++) {
                int bit = (int) ((blockCodes[index] * FILTER_MULTIPLIER) >>> Integer.SIZE) & bitMask;
                candidates[candidateCount] = index;
                candidateCount += (int) (filter[bit >>> 6] >>> bit) & 1;
            }
            return candidateCount;
        }

        private boolean visitEntry(Source source, int entry, long code) {
            int position = source.index.getPosition(entry);
            int row = slots[findSlot(code, source, position)] - 1;
            return row < 0
                    || source.isDeleted.test(position)
                    || visitor.visitDuplicate(getAddress(row), source.firstAddress + position, false);
        }

        /** Ascending probes of narrow codes stay in adjacent cache lines, whereas each test of the filter is a cache miss. */
        boolean probeSource(Source source) {
            KeyIndex index = source.index;
            long firstCode = index.getCode(0);
            long lastCode = index.getCode(index.size() - 1);
            for (int row = 0; row < rowCount; row++) {
                long code = codes[row];
                int entry =
                        code >= firstCode && code <= lastCode && (index.hasNarrowCodes() || index.mightContain(code))
                                ? index.findFirstEntry(code)
                                : index.size();
                for (; entry < index.size() && index.getCode(entry) == code; entry++) {
                    int position = index.getPosition(entry);
                    if (!source.isDeleted.test(position)
                            && hasSameKey(row, source, position)
                            && !visitor.visitDuplicate(getAddress(row), source.firstAddress + position, false)) {
                        return false;
                    }
                }
            }
            return true;
        }

        private int computeFilterBit(long code) {
            return (int) ((code * FILTER_MULTIPLIER) >>> Integer.SIZE) & (filter.length * Long.SIZE - 1);
        }

        /** Returns the slot of the row with the key at {@code position} of {@code source}, or the empty slot for it. */
        private int findSlot(long code, Source source, int position) {
            int slot = (int) HashCommon.mix(code) & (slots.length - 1);
            while (slots[slot] != 0
                    && !(codes[slots[slot] - 1] == code && hasSameKey(slots[slot] - 1, source, position))) {
                slot = (slot + 1) & (slots.length - 1);
            }
            return slot;
        }

        private boolean hasSameKey(int row, Source source, int position) {
            return source.index.hasSameKey(position, uncheckedSources.get(sourceIndexes[row]).index, positions[row]);
        }

        private long getAddress(int row) {
            return uncheckedSources.get(sourceIndexes[row]).firstAddress + positions[row];
        }
    }
}
