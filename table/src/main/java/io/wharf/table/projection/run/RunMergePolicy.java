package io.wharf.table.projection.run;

import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionRunRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** Chooses which runs of one projection to merge. A query reads every run, so the policy is leveled. */
public final class RunMergePolicy {
    /** A run is merged with all smaller ones once it is at most this many times as large as they are together. */
    private static final int SIZE_RATIO = 2;

    /** Smaller runs count as this large, because a run costs a query more than their merge costs. */
    private static final long MIN_ENTRY_COUNT = 1024;

    private static final int MAX_INPUT_COUNT = RunMerger.MAX_FAN_IN;

    /**
     * Beside other merges, a new one may have this fraction of their entries. So the runs of a bulk load wait, and are then merged in one
     * pass, while those of steady ingest are still merged during a long merge.
     */
    private static final int CONCURRENT_MERGE_DIVISOR = 64;

    /** A merge of up to this many entries takes about a second, and never waits for others. */
    private static final long MAX_QUICK_ENTRY_COUNT = 4_000_000;

    /** A run is rewritten once about this share of its entries is below its time floor. */
    private static final double MAX_EXPIRED_SHARE = 0.3;

    /** Moves all entries of the runs {@code inputIds} to the run {@code outputId}, which exists after the first step. */
    public record Merge(List<Long> inputIds, long outputId) {
        /** Returns a merge into a new run. */
        public static Merge create(List<Long> inputIds) {
            return new Merge(inputIds, createRunId());
        }

        public Set<Long> getRunIds() {
            Set<Long> ids = new HashSet<>(inputIds);
            ids.add(outputId);
            return ids;
        }

        /** Returns the number of entries that the inputs and the output have among {@code runs}. */
        public long countEntries(List<ProjectionRunRecord> runs) {
            Set<Long> ids = getRunIds();
            return runs.stream()
                    .filter(run -> ids.contains(run.getId()))
                    .mapToLong(RunRecords::countEntries)
                    .sum();
        }
    }

    private RunMergePolicy() {}

    /**
     * Returns a merge that is due: a new one, or else an unfinished one. Merges of different runs may proceed at the same time.
     *
     * @param busyRunIds the {@link Merge#getRunIds runs} of the merges that have a step in progress
     */
    public static Optional<Merge> chooseMerge(List<ProjectionRunRecord> runs, Set<Long> busyRunIds) {
        Set<Long> excludedIds = new HashSet<>(busyRunIds);
        List<Merge> unfinishedMerges = new ArrayList<>();
        for (Merge merge : listUnfinishedMerges(runs)) {
            if (merge.getRunIds().stream().noneMatch(excludedIds::contains)) {
                unfinishedMerges.add(merge);
            }
            excludedIds.addAll(merge.getRunIds());
        }
        List<ProjectionRunRecord> idleRuns = sortBySize(
                runs.stream().filter(run -> !excludedIds.contains(run.getId())).toList());
        long activeEntryCount = runs.stream()
                .filter(run -> excludedIds.contains(run.getId()))
                .mapToLong(RunRecords::countEntries)
                .sum();
        int inputCount = countInputs(
                idleRuns,
                activeEntryCount <= MAX_QUICK_ENTRY_COUNT
                        ? Long.MAX_VALUE
                        : Math.max(MAX_QUICK_ENTRY_COUNT, activeEntryCount / CONCURRENT_MERGE_DIVISOR));
        if (inputCount > 1) {
            return Optional.of(Merge.create(idleRuns.subList(0, inputCount).stream()
                    .map(ProjectionRunRecord::getId)
                    .toList()));
        }
        return unfinishedMerges.stream()
                .findFirst()
                .or(() -> idleRuns.stream()
                        .filter(run -> run.hasTimeFloor() && estimateExpiredShare(run) > MAX_EXPIRED_SHARE)
                        .findFirst()
                        .map(run -> Merge.create(List.of(run.getId()))));
    }

    /** Returns the merges that have an output and an input among {@code runs}, the one with the smallest output first. */
    public static List<Merge> listUnfinishedMerges(List<ProjectionRunRecord> runs) {
        Set<Long> existingIds = new HashSet<>();
        runs.forEach(run -> existingIds.add(run.getId()));
        return sortBySize(
                        runs.stream().filter(run -> run.getInputIdsCount() > 0).toList())
                .stream()
                .map(run -> new Merge(
                        run.getInputIdsList().stream()
                                .filter(existingIds::contains)
                                .toList(),
                        run.getId()))
                .filter(merge -> !merge.inputIds.isEmpty())
                .toList();
    }

    /** Returns how many of the first {@code ascendingRuns} to merge. */
    private static int countInputs(List<ProjectionRunRecord> ascendingRuns, long maxEntryCount) {
        int inputCount = 0;
        long smallerSize = 0;
        for (int index = 0; index < Math.min(ascendingRuns.size(), MAX_INPUT_COUNT); index++) {
            long size = Math.max(MIN_ENTRY_COUNT, RunRecords.countEntries(ascendingRuns.get(index)));
            if (size <= smallerSize * SIZE_RATIO && smallerSize + size <= maxEntryCount) {
                inputCount = index + 1;
            }
            smallerSize += size;
        }
        return inputCount;
    }

    static long createRunId() {
        return UUID.randomUUID().getLeastSignificantBits();
    }

    private static List<ProjectionRunRecord> sortBySize(List<ProjectionRunRecord> runs) {
        return runs.stream()
                .sorted(Comparator.comparingLong(RunRecords::countEntries))
                .toList();
    }

    /** Assumes that the times of each part are uniform. */
    private static double estimateExpiredShare(ProjectionRunRecord run) {
        long floor = RunRecords.getTimeFloor(run);
        double expiredCount = 0;
        for (ProjectionPart part : run.getPartsList()) {
            if (part.getMinTime() < floor) {
                double share = ((double) floor - (double) part.getMinTime())
                        / ((double) part.getMaxTime() - (double) part.getMinTime() + 1);
                expiredCount += Math.min(1, share) * RunRecords.countEntries(part);
            }
        }
        return expiredCount / (double) RunRecords.countEntries(run);
    }
}
