package io.wharf.table.projection.run;

import io.wharf.data.vector.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Cuts several runs at the same keys, into ranges with about equally many entries. Entries of one key stay together. */
final class KeySplitter {
    private static final int MIN_SAMPLES_PER_RANGE = 4;

    /** Row {@code row} of {@code rows} is a key. */
    private record Sample(RowBatch rows, int row) {}

    private final PageLoader loader;
    private final RunLayout layout;
    private final List<StoredRun> runs;

    KeySplitter(PageLoader loader, List<StoredRun> runs) {
        this.loader = loader;
        this.runs = runs;
        layout = loader.getLayout();
    }

    /** Returns, for each of the first ranges, how many entries of each run are in it or before it. There is at least one range. */
    List<long[]> findSplits(long rangeEntryCount, int maxRangeCount) {
        long[] entryCounts = runs.stream().mapToLong(StoredRun::getEntryCount).toArray();
        long totalCount = Arrays.stream(entryCounts).sum();
        long rangeCount = Math.max(1, (totalCount + rangeEntryCount / 2) / rangeEntryCount);
        // The last sample of a run before a split may be a stride away from it.
        int samplesPerRange = Math.max(MIN_SAMPLES_PER_RANGE, runs.size());
        long stride = Math.max(1, totalCount / rangeCount / samplesPerRange);
        List<Sample> samples = new ArrayList<>();
        for (StoredRun run : rangeCount == 1 ? List.<StoredRun>of() : runs) {
            long sampleCount = Math.min((run.getEntryCount() - 1) / stride, (long) samplesPerRange * maxRangeCount);
            for (long index = 1; index <= sampleCount; index++) {
                samples.add(sampleKey(run, index * stride, stride / 2));
            }
        }
        samples.sort((left, right) -> layout.compareKeys(left.rows, left.row, right.rows, right.row));
        List<long[]> splits = new ArrayList<>();
        for (int range = 1; range <= maxRangeCount; range++) {
            long sampleIndex = (long) range * samplesPerRange - 1;
            if (range == rangeCount || sampleIndex >= samples.size()) {
                splits.add(entryCounts);
                break;
            }
            Sample key = samples.get((int) sampleIndex);
            splits.add(
                    runs.stream().mapToLong(run -> countEntriesUpTo(run, key)).toArray());
        }
        return splits;
    }

    /** Returns the key of an entry that is at most {@code tolerance} entries before the one at {@code index}. */
    private Sample sampleKey(StoredRun run, long index, long tolerance) {
        long remainingCount = index;
        for (Part part : run.getParts()) {
            int entryCount = part.getEndOrdinal() - part.getFirstOrdinal();
            if (remainingCount < entryCount) {
                return sampleKey(part, part.getFirstOrdinal() + (int) remainingCount, tolerance);
            }
            remainingCount -= entryCount;
        }
        throw new IllegalArgumentException(
                "index %d exceeds the run's %d entries".formatted(index, run.getEntryCount()));
    }

    private Sample sampleKey(Part part, int ordinal, long tolerance) {
        Node.Reference reference = part.getRoot();
        while (!reference.isLeaf()) {
            Node node = loader.loadChild(part, reference).getNode(reference);
            int child = Entries.findFirst(0, node.getChildCount(), index -> node.ordinals[index + 1] > ordinal);
            if (ordinal - node.ordinals[child] <= tolerance) {
                return new Sample(node.keys, child);
            }
            reference = node.getChild(child);
        }
        return new Sample(loadLeafKeys(part, reference), ordinal - reference.firstOrdinal());
    }

    private long countEntriesUpTo(StoredRun run, Sample key) {
        long entryCount = 0;
        for (Part part : run.getParts()) {
            int boundCount = countKeysUpTo(part.getKeyBounds(layout), key);
            if (boundCount == 0) {
                break;
            }
            int endOrdinal = boundCount == 2 ? part.getEndOrdinal() : findOrdinalAfter(part, key);
            entryCount += Math.max(0, endOrdinal - part.getFirstOrdinal());
        }
        return entryCount;
    }

    /** The part's first key is not after {@code key}. */
    private int findOrdinalAfter(Part part, Sample key) {
        Node.Reference reference = part.getRoot();
        while (!reference.isLeaf()) {
            Node node = loader.loadChild(part, reference).getNode(reference);
            reference = node.getChild(Math.min(countKeysUpTo(node.keys, key), node.getChildCount()) - 1);
        }
        return reference.firstOrdinal() + countKeysUpTo(loadLeafKeys(part, reference), key);
    }

    private RowBatch loadLeafKeys(Part part, Node.Reference leaf) {
        return loader.loadChild(part, leaf).getLeaf().getLeadingColumns(layout.getPrefixCount() + 1);
    }

    private int countKeysUpTo(RowBatch keys, Sample key) {
        return Entries.findFirst(0, keys.rowCount(), row -> layout.compareKeys(keys, row, key.rows, key.row) > 0);
    }
}
