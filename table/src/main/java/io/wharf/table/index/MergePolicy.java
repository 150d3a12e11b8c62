package io.wharf.table.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the runs of an index to merge next. See journal/stored-indexes.md. */
final class MergePolicy {
    static final int MAX_INPUT_COUNT = 64;

    /** A merge must at least triple its largest input, which bounds how often an entry is rewritten. */
    private static final int MIN_GROWTH_FACTOR = 3;

    /** With this many entries for each row of the table, all runs are merged to drop those of deleted rows. */
    private static final double MAX_ENTRIES_PER_ROW = 1.5;

    private MergePolicy() {}

    /** Returns the smallest merge that is due or unfinished, so that a large one does not let small runs accumulate. */
    static Optional<RunMerge> chooseMerge(StoredIndex index, long tableRowCount) {
        List<RunMerge> merges = new ArrayList<>();
        List<IndexRun> freeRuns = new ArrayList<>(index.runs());
        for (IndexRun run : index.runs()) {
            if (!run.getInputRunIds().isEmpty()) {
                merges.add(new RunMerge(
                        index.runs().stream()
                                .filter(input -> run.getInputRunIds().contains(input.getId()))
                                .toList(),
                        run));
                freeRuns.remove(run);
                freeRuns.removeAll(merges.getLast().inputs());
            }
        }
        freeRuns.sort(Comparator.comparingLong(IndexRun::getEntryCount));
        List<IndexRun> candidates = freeRuns.subList(0, Math.min(freeRuns.size(), MAX_INPUT_COUNT));
        boolean purges = merges.isEmpty() && index.countEntries() > MAX_ENTRIES_PER_ROW * tableRowCount;
        int inputCount = purges ? candidates.size() : countMergeableRuns(candidates);
        if (inputCount > 0) {
            merges.add(new RunMerge(candidates.subList(0, inputCount), null));
        }
        return merges.stream().min(Comparator.comparingLong(RunMerge::countEntries));
    }

    private static int countMergeableRuns(List<IndexRun> ascendingRuns) {
        int runCount = 0;
        long entryCount = 0;
        for (int index = 0; index < ascendingRuns.size(); index++) {
            entryCount += ascendingRuns.get(index).getEntryCount();
            if (entryCount >= MIN_GROWTH_FACTOR * ascendingRuns.get(index).getEntryCount()) {
                runCount = index + 1;
            }
        }
        return runCount;
    }
}
