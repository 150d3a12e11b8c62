package io.wharf.table.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Chooses the runs of an index to merge next. See journal/stored-indexes.md and journal/parallel-maintenance.md. */
final class MergePolicy {
    static final int MAX_INPUT_COUNT = 512;

    /** A merge of this many runs waits for no further ones. */
    private static final int URGENT_INPUT_COUNT = 128;

    /** A merge must at least triple its largest input, which bounds how often an entry is rewritten. */
    private static final int MIN_GROWTH_FACTOR = 3;

    /** With this many entries for each row of the table, all runs are merged to drop those of deleted rows. */
    private static final double MAX_ENTRIES_PER_ROW = 1.5;

    private MergePolicy() {}

    /**
     * Returns the merges that are due or unfinished, and that share no run with each other or with {@code runningMerges}. The
     * smallest is first, so that a large one does not let small runs accumulate.
     *
     * @param staleRunIds the runs with so many entries of deleted rows that each is worth a rewrite
     * @param expectsRuns whether a build is adding runs, for which a merge of few runs waits
     */
    static List<RunMerge> chooseMerges(
            StoredIndex index,
            long tableRowCount,
            List<IndexMerges.Merge> runningMerges,
            Set<Long> staleRunIds,
            boolean expectsRuns) {
        Set<Long> busyRunIds = new HashSet<>();
        List<Long> pendingSizes = new ArrayList<>();
        for (IndexMerges.Merge running : runningMerges) {
            busyRunIds.addAll(running.runIds());
            pendingSizes.add(running.entryCount());
        }
        List<RunMerge> merges = new ArrayList<>();
        for (RunMerge unfinished : listUnfinishedMerges(index)) {
            if (Collections.disjoint(busyRunIds, unfinished.listRunIds())) {
                merges.add(unfinished);
                pendingSizes.add(unfinished.countAllEntries());
            }
            busyRunIds.addAll(unfinished.listRunIds());
        }
        List<IndexRun> freeRuns = index.runs().stream()
                .filter(run -> !busyRunIds.contains(run.getId()))
                .sorted(Comparator.comparingLong(IndexRun::getEntryCount))
                .toList();
        boolean purges = pendingSizes.isEmpty() && index.countEntries() > MAX_ENTRIES_PER_ROW * tableRowCount;
        while (!freeRuns.isEmpty()) {
            List<IndexRun> candidates = freeRuns.subList(0, Math.min(freeRuns.size(), MAX_INPUT_COUNT));
            RunMerge merge = new RunMerge(
                    candidates.subList(0, purges ? candidates.size() : countMergeableRuns(candidates)), null);
            boolean isUrgent = merge.inputs().size() >= URGENT_INPUT_COUNT;
            if (merge.inputs().isEmpty() || (!isUrgent && (expectsRuns || awaitsLargeInput(merge, pendingSizes)))) {
                break;
            }
            merges.add(merge);
            pendingSizes.add(merge.countEntries());
            freeRuns = freeRuns.subList(merge.inputs().size(), freeRuns.size());
        }
        for (IndexRun run : freeRuns) {
            if (staleRunIds.contains(run.getId())) {
                merges.add(new RunMerge(List.of(run), null));
            }
        }
        merges.sort(Comparator.comparingLong(RunMerge::countEntries));
        return merges;
    }

    static List<RunMerge> listUnfinishedMerges(StoredIndex index) {
        Map<Long, IndexRun> runsById = index.mapRunsById();
        return index.runs().stream()
                .filter(run -> !run.getInputRunIds().isEmpty())
                .map(output -> new RunMerge(
                        output.getInputRunIds().stream()
                                .map(runsById::get)
                                .filter(Objects::nonNull)
                                .toList(),
                        output))
                .toList();
    }

    /** Returns whether a pending merge will yield a run that should join {@code merge}. Without the wait, each three of many equal outputs would be merged again. */
    private static boolean awaitsLargeInput(RunMerge merge, List<Long> pendingSizes) {
        long largestSize = merge.inputs().getLast().getEntryCount();
        return pendingSizes.stream()
                .anyMatch(size -> size * MIN_GROWTH_FACTOR >= largestSize && size <= merge.countEntries());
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
