package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Checks that the answer of a selective query is exactly that of one recent snapshot. Thread-safe. */
public final class AnswerChecker {
    private final TableModel model;

    public AnswerChecker(TableModel model) {
        this.model = model;
    }

    public Verdict checkAnswer(Shape shape, Selection selection, Answer answer, Observation observation) {
        String problem = shape.findStructuralProblem(answer);
        if (problem != null) {
            return Verdict.createWrong(problem);
        }
        if (answer.rows().size() < shape.limit()) {
            return findSnapshot(
                            shape, selection, row -> shape.hashKeys(row) * shape.weighSums(row), answer, observation)
                    .verdict();
        }
        return checkTruncatedAnswer(shape, selection, answer, observation);
    }

    /** The returned rows must be exact, and nothing that the limit cut off may sort before the last of them. */
    private Verdict checkTruncatedAnswer(Shape shape, Selection selection, Answer answer, Observation observation) {
        long[] returnedKeys =
                answer.rows().stream().mapToLong(shape::hashKeys).sorted().toArray();
        long threshold = answer.rows().getLast()[shape.sortColumn()];
        boolean grouped = !shape.sums().isEmpty();
        SnapshotSearch.Result result = findSnapshot(
                shape,
                selection,
                row -> {
                    long sortValue = shape.getSortValue(row);
                    if (!grouped && sortValue < threshold) {
                        return 0;
                    }
                    long keyHash = shape.hashKeys(row);
                    boolean expected =
                            (!grouped && sortValue > threshold) || Arrays.binarySearch(returnedKeys, keyHash) >= 0;
                    return expected ? keyHash * shape.weighSums(row) : 0;
                },
                answer,
                observation);
        if (grouped
                && result.verdict().problem() == null
                && hasGreaterGroup(shape, selection, returnedKeys, threshold, result.visible())) {
            return Verdict.createWrong("it omits a group that sorts before its last row");
        }
        return result.verdict();
    }

    private SnapshotSearch.Result findSnapshot(
            Shape shape,
            Selection selection,
            ToLongFunction<Shipment> rowFingerprint,
            Answer answer,
            Observation observation) {
        SnapshotSearch search = new SnapshotSearch(observation);
        model.computeContributions(selection, rowFingerprint)
                .forEach(contribution -> search.addContribution(contribution.commit, contribution.sum));
        return search.findSnapshot(shape.computeFingerprint(answer));
    }

    /** Sums only what is known to be visible. No commit lowers a sum that queries sort by, so these are lower bounds. */
    private boolean hasGreaterGroup(
            Shape shape, Selection selection, long[] returnedKeys, long threshold, Predicate<Commit> visible) {
        Dataset.Stage stage =
                visible.test(model.getMergeCommit()) ? Dataset.Stage.AFTER_MERGE : Dataset.Stage.BEFORE_MERGE;
        Shipment row = new Shipment(model.getDataset());
        Map<Long, Long> totals = new HashMap<>();
        selection.forEachPosition(position -> {
            Commit commit = model.findBatchCommit(position);
            if ((commit == null || visible.test(commit)) && row.moveToRow(position, stage)) {
                totals.merge(shape.hashKeys(row), shape.getSortValue(row), Long::sum);
            }
        });
        return totals.entrySet().stream()
                .anyMatch(
                        total -> total.getValue() > threshold && Arrays.binarySearch(returnedKeys, total.getKey()) < 0);
    }
}
