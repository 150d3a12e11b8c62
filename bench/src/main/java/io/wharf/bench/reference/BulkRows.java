package io.wharf.bench.reference;

import io.wharf.bench.model.Commit;
import io.wharf.bench.model.SnapshotSearch;
import io.wharf.bench.shipments.Dataset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes that every snapshot has all of or none of: the initial rows or those of the MERGE, either expired or not.
 *
 * @param firstCommit the commit that adds them, or null if the load has
 * @param lastCommit the commit that removes them, if there is one
 */
record BulkRows(@Nullable Commit firstCommit, @Nullable Commit lastCommit, List<Range> ranges) {
    /** The changes that one thread generates, in ascending order of time. */
    record Range(long startMicros, long endMicros, Consumer<ChangeSink> source) {}

    @FunctionalInterface
    private interface RangeSource {
        void visitRange(long start, long end, ChangeSink sink);
    }

    private static final long MIN_RANGE_ROW_COUNT = 1_000_000;

    static List<BulkRows> listBulkRows(CommitIndex commits) {
        History history = commits.getHistory();
        long expiredEnd = history.getExpiredRowEnd();
        long expiredSourceEnd = history.countSourceRowsBefore(expiredEnd);
        LongUnaryOperator toIndex = LongUnaryOperator.identity();
        LongUnaryOperator toSourceIndex = number -> history.getSourceIndex(Dataset.Merge.MAIN, number);
        return List.of(
                new BulkRows(
                        null,
                        commits.getDeleteCommit(),
                        divideRange(history, 0, expiredEnd, toIndex, history::visitInitialRows)),
                new BulkRows(
                        null,
                        null,
                        divideRange(history, expiredEnd, history.getRowCount(), toIndex, history::visitInitialRows)),
                new BulkRows(
                        commits.getMergeCommit(),
                        commits.getDeleteCommit(),
                        divideRange(history, 0, expiredSourceEnd, toSourceIndex, history::visitMergeChanges)),
                new BulkRows(
                        commits.getMergeCommit(),
                        null,
                        divideRange(
                                history,
                                expiredSourceEnd,
                                history.getSize().mergeRowCount(),
                                toSourceIndex,
                                history::visitMergeChanges)));
    }

    /** Returns up to one range for each core, which together cover the numbers from {@code start} to before {@code end}. */
    private static List<Range> divideRange(
            History history, long start, long end, LongUnaryOperator toIndex, RangeSource source) {
        long count = end - start;
        long rangeCount = Math.min(
                Math.ceilDiv(count, MIN_RANGE_ROW_COUNT), Runtime.getRuntime().availableProcessors());
        List<Range> ranges = new ArrayList<>();
        for (long number = 0; number < rangeCount; number++) {
            long rangeStart = start + count * number / rangeCount;
            long rangeEnd = start + count * (number + 1) / rangeCount;
            ranges.add(new Range(
                    history.getMinCreatedMicros(toIndex.applyAsLong(rangeStart)),
                    history.getMinCreatedMicros(toIndex.applyAsLong(rangeEnd - 1) + 1),
                    sink -> source.visitRange(rangeStart, rangeEnd, sink)));
        }
        return ranges;
    }

    /** Returns whether the changes are in effect if {@code hasStarted} accepts their first commit, and {@code hasEnded} rejects their last. */
    boolean isVisible(Predicate<Commit> hasStarted, Predicate<Commit> hasEnded) {
        return !ranges.isEmpty()
                && (firstCommit == null || hasStarted.test(firstCommit))
                && (lastCommit == null || !hasEnded.test(lastCommit));
    }

    void addContribution(SnapshotSearch search, long fingerprint) {
        search.addPartialContribution(firstCommit, fingerprint);
        if (lastCommit != null) {
            search.addPartialContribution(lastCommit, -fingerprint);
        }
    }
}
