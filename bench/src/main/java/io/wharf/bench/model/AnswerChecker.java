package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;

/** Checks that the answer of a dashboard query is exactly that of one recent snapshot. Thread-safe. */
public final class AnswerChecker {
    private record Attempt(Duration maxStaleness, SnapshotSearch.Mode mode) {}

    /** The searches in ascending order of cost. Most snapshots are recent, so that few commits are candidates. */
    private static final List<Attempt> ATTEMPTS = List.of(
            new Attempt(Duration.ofMillis(20), SnapshotSearch.Mode.QUICK),
            new Attempt(Duration.ofMillis(160), SnapshotSearch.Mode.QUICK),
            new Attempt(Duration.ofMillis(1000), SnapshotSearch.Mode.QUICK),
            new Attempt(Observation.PROMISED_STALENESS, SnapshotSearch.Mode.EXHAUSTIVE));

    private final TableModel model;

    public AnswerChecker(TableModel model) {
        this.model = model;
    }

    public Verdict checkAnswer(Shape shape, Selection selection, Answer answer, Observation observation) {
        return checkAnswer(shape, selection, answer, observation, false);
    }

    /** With {@code readsVersions}, a search among too many concurrent commits reads their order from the server. */
    public Verdict checkAnswer(
            Shape shape, Selection selection, Answer answer, Observation observation, boolean readsVersions) {
        String problem = shape.findStructuralProblem(answer);
        if (problem != null) {
            return Verdict.createWrong(problem);
        }
        return runAttempts(
                observation,
                (limited, mode) -> checkRows(
                        shape,
                        selection,
                        answer,
                        limited,
                        readsVersions && mode == SnapshotSearch.Mode.EXHAUSTIVE ? SnapshotSearch.Mode.EXACT : mode),
                verdict -> verdict);
    }

    /**
     * Finds the snapshot that has {@code fingerprint}. Unless {@code isExhaustive}, it tries only the likely ones.
     *
     * @param addContributions adds all commits to a search; those that the observation requires may be in one sum
     */
    public static SnapshotSearch.Result findSnapshot(
            long fingerprint,
            Observation observation,
            boolean isExhaustive,
            BiConsumer<SnapshotSearch, Observation> addContributions) {
        return runAttempts(
                observation,
                (limited, mode) -> {
                    SnapshotSearch search = new SnapshotSearch(limited, null);
                    addContributions.accept(search, limited);
                    return search.findSnapshot(fingerprint, isExhaustive ? mode : SnapshotSearch.Mode.QUICK);
                },
                SnapshotSearch.Result::verdict);
    }

    private static <T> T runAttempts(
            Observation observation,
            BiFunction<Observation, SnapshotSearch.Mode, T> runAttempt,
            Function<T, Verdict> getVerdict) {
        for (int index = 0; ; index++) {
            Attempt attempt = ATTEMPTS.get(index);
            long limit = Math.min(attempt.maxStaleness().toNanos(), observation.maxStalenessNanos());
            T result = runAttempt.apply(
                    new Observation(observation.sendTime(), observation.responseTime(), limit), attempt.mode());
            if (getVerdict.apply(result).problem() == null || index == ATTEMPTS.size() - 1) {
                return result;
            }
        }
    }

    /** The returned rows must be exact, and nothing that a limit cut off may sort before the last of them. */
    private Verdict checkRows(
            Shape shape, Selection selection, Answer answer, Observation observation, SnapshotSearch.Mode mode) {
        int sentEnd = model.findSentEnd(observation.responseTime());
        int finishedEnd = model.findFinishedEnd(observation.sendTime() - observation.maxStalenessNanos());
        if (answer.rows().size() < shape.limit()) {
            Contributions contributions = new Contributions(model, shape, finishedEnd, sentEnd);
            selection.visitRows(contributions);
            return contributions.findSnapshot(answer, observation, mode).verdict();
        }
        long[] returnedKeys =
                answer.rows().stream().mapToLong(shape::hashKeys).sorted().toArray();
        Predicate<Shipment> returned = row -> Arrays.binarySearch(returnedKeys, shape.hashKeys(row)) >= 0;
        long threshold = answer.rows().getLast()[shape.sortColumn()];
        if (shape.sums().isEmpty()) {
            Contributions contributions = new Contributions(model, shape, finishedEnd, sentEnd) {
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
            return contributions.findSnapshot(answer, observation, mode).verdict();
        }
        Contributions contributions = new Contributions(model, shape, finishedEnd, sentEnd) {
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
        SnapshotSearch.Result result = contributions.findSnapshot(answer, observation, mode);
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
