package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Checks that the answer of a dashboard query is exactly that of one recent snapshot. Thread-safe. */
public final class AnswerChecker {
    /** Most snapshots are this recent, and a search among them has few candidate commits. */
    private static final Duration FIRST_STALENESS_LIMIT = Duration.ofMillis(20);

    private static final int STALENESS_LIMIT_FACTOR = 8;

    private final TableModel model;

    public AnswerChecker(TableModel model) {
        this.model = model;
    }

    public Verdict checkAnswer(Shape shape, Selection selection, Answer answer, Observation observation) {
        String problem = shape.findStructuralProblem(answer);
        if (problem != null) {
            return Verdict.createWrong(problem);
        }
        for (long limit = FIRST_STALENESS_LIMIT.toNanos();
                limit < observation.maxStalenessNanos();
                limit *= STALENESS_LIMIT_FACTOR) {
            Verdict verdict = checkRows(
                    shape,
                    selection,
                    answer,
                    new Observation(observation.sendTime(), observation.responseTime(), limit));
            if (verdict.problem() == null) {
                return verdict;
            }
        }
        return checkRows(shape, selection, answer, observation);
    }

    /** The returned rows must be exact, and nothing that a limit cut off may sort before the last of them. */
    private Verdict checkRows(Shape shape, Selection selection, Answer answer, Observation observation) {
        int finishedEnd = model.findFinishedEnd(observation.sendTime() - observation.maxStalenessNanos());
        if (answer.rows().size() < shape.limit()) {
            Contributions contributions = new Contributions(model, shape, finishedEnd);
            selection.visitRows(contributions);
            return contributions.findSnapshot(answer, observation).verdict();
        }
        long[] returnedKeys =
                answer.rows().stream().mapToLong(shape::hashKeys).sorted().toArray();
        Predicate<Shipment> returned = row -> Arrays.binarySearch(returnedKeys, shape.hashKeys(row)) >= 0;
        long threshold = answer.rows().getLast()[shape.sortColumn()];
        if (shape.sums().isEmpty()) {
            Contributions contributions = new Contributions(model, shape, finishedEnd) {
                @Override
                long computeFingerprint(Shipment row) {
                    long sortValue = shape.getSortValue(row);
                    return sortValue > threshold || (sortValue == threshold && returned.test(row))
                            ? super.computeFingerprint(row)
                            : 0;
                }

                @Override
                public boolean visitBlock(Block block) {
                    return block.maxSortValue < threshold;
                }
            };
            selection.visitRows(contributions);
            return contributions.findSnapshot(answer, observation).verdict();
        }
        Contributions contributions = new Contributions(model, shape, finishedEnd) {
            @Override
            long computeFingerprint(Shipment row) {
                return returned.test(row) ? super.computeFingerprint(row) : 0;
            }

            @Override
            public boolean visitBlock(Block block) {
                return !returned.test(getLastRow(block)) || super.visitBlock(block);
            }
        };
        Selection groups = selection.selectLeadingGroups(threshold);
        groups.visitRows(contributions);
        SnapshotSearch.Result result = contributions.findSnapshot(answer, observation);
        return result.verdict().problem() == null
                        && findMaxOmittedSum(shape, groups, returned, contributions, result.visible()) > threshold
                ? Verdict.createWrong("it omits a group that sorts before its last row")
                : result.verdict();
    }

    /** Sums only what is known to be visible. No commit lowers a sum that queries sort by, so the result is a lower bound. */
    private long findMaxOmittedSum(
            Shape shape,
            Selection groups,
            Predicate<Shipment> returned,
            Contributions contributions,
            Predicate<Commit> visible) {
        boolean merged = visible.test(model.getMergeCommit());
        Dataset.Stage stage = merged ? Dataset.Stage.AFTER_MERGE : Dataset.Stage.BEFORE_MERGE;
        Shipment row = new Shipment(model.getDataset());
        Map<Long, Long> totals = new HashMap<>();
        groups.visitRows(new Selection.Visitor() {
            @Override
            public void visitRow(int position) {
                if (row.moveToRow(position, stage)) {
                    addSum(row, shape.getSortValue(row));
                }
            }

            @Override
            public boolean visitBlock(Block block) {
                boolean atomic = contributions.isAtomic(block);
                if (atomic) {
                    addSum(getLastRow(block), merged ? block.mergedSortSum : block.sortSum);
                }
                return atomic;
            }

            private void addSum(Shipment member, long sum) {
                Commit commit = model.findBatchCommit(member.getPosition());
                if (!returned.test(member) && (commit == null || visible.test(commit))) {
                    totals.merge(shape.hashKeys(member), sum, Long::sum);
                }
            }
        });
        return totals.values().stream().mapToLong(Long::longValue).max().orElse(Long.MIN_VALUE);
    }

    private Shipment getLastRow(Block block) {
        Shipment row = new Shipment(model.getDataset());
        row.moveToRow(block.lastPosition, Dataset.Stage.LOADED);
        return row;
    }
}
