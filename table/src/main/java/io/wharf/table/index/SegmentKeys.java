package io.wharf.table.index;

import io.wharf.table.run.EntryBuffer;
import io.wharf.table.state.TableSegment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/** A hash table of one unique index's keys in a segment that has no runs. It follows a buffer that grows. Thread-safe. */
final class SegmentKeys {
    private final IndexLayout layout;

    /** The id of an entry is its row's position. */
    private final EntryBuffer entries = new EntryBuffer();

    private final Long2IntOpenHashMap lastEntryIndexesByHash = new Long2IntOpenHashMap();

    /** For each entry, the previous one with its hash, or -1. */
    private final IntArrayList previousEntryIndexes = new IntArrayList();

    private int rowCount;
    private volatile long heapBytes;

    SegmentKeys(IndexLayout layout) {
        this.layout = layout;
        lastEntryIndexesByHash.defaultReturnValue(-1);
    }

    long estimateHeapBytes() {
        return heapBytes;
    }

    /** {@code segment} is any version of the rows that this instance belongs to. */
    synchronized void findRows(TableSegment segment, KeyProbes probes, KeyProbes.MatchConsumer consumer) {
        if (rowCount < segment.getRowCount()) {
            UniqueSearch.visitProbes(
                    layout, segment, rowCount, _ -> true, added -> addKeys(added, segment.getFirstRowId()));
            rowCount = segment.getRowCount();
        }
        for (int probeIndex = 0; probeIndex < probes.size(); probeIndex++) {
            for (int index = lastEntryIndexesByHash.get(probes.getHash(probeIndex));
                    index >= 0;
                    index = previousEntryIndexes.getInt(index)) {
                int position = (int) entries.getRowId(index);
                if (position < segment.getRowCount()
                        && !segment.getMask().isDeleted(position)
                        && entries.hasKey(index, probes.getKey(probeIndex))) {
                    consumer.acceptMatch(probeIndex, segment.getFirstRowId() + position);
                }
            }
        }
    }

    private void addKeys(KeyProbes added, long firstAddress) {
        for (int index = 0; index < added.size(); index++) {
            previousEntryIndexes.add(lastEntryIndexesByHash.put(added.getHash(index), entries.size()));
            entries.addEntry(added.getKey(index), added.getKey(index).length, added.getNumber(index) - firstAddress);
        }
        heapBytes = entries.estimateHeapBytes();
    }
}
