package io.wharf.bench.model;

import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Findings;
import io.wharf.bench.harness.Request;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Checks an aggregate over the whole table. Each row's contribution is computed once for all the checks. Thread-safe. */
public final class ScanChecker {
    private static final int PARALLEL_RANGE_ROWS = 1 << 20;
    private static final int FACTOR_SCALE = 5;

    private final TableModel model;
    private final Shape shape;
    private final Contributions contributions;
    private final AtomicLong lastFactor = new AtomicLong(100_000);
    private int coveredEnd;

    /** Computes the contribution of the history, on all cores. */
    public ScanChecker(TableModel model, Shape shape) {
        this.model = model;
        this.shape = shape;
        this.contributions = computeRange(0, 0);
        coverRows(model.getDataset().getHistoryEnd());
    }

    public Shape getShape() {
        return shape;
    }

    /**
     * Runs the query, and returns the check that reports its verdict to {@code findings}. The shape's SQL has an extra last
     * column: its last sum with each term multiplied by {@code {factor}}. The factor is new each time, so that no cache
     * can replace the scan.
     */
    public Request.Check runQuery(Connection connection, Findings findings) throws SQLException {
        long factor = lastFactor.incrementAndGet();
        long sendTime = Clock.getNanos();
        Answer answer = Answer.runQuery(
                connection,
                shape.sql()
                        .replace(
                                "{factor}",
                                BigDecimal.valueOf(factor, FACTOR_SCALE).toPlainString()),
                List.of());
        Observation observation = Observation.finishQuery(sendTime, Observation.PROMISED_STALENESS);
        return () -> {
            CheckQueue.waitUntilCheckable(model, observation.responseTime());
            boolean scaled = answer.hasScale(shape.kinds().size(), shape.kinds().getLast().scale + FACTOR_SCALE)
                    && answer.rows().stream().allMatch(row -> row[row.length - 1] == factor * row[row.length - 2]);
            findings.reportAnswer(
                    shape.name(), scaled ? checkAnswer(answer, observation).problem() : "a scaled sum is wrong");
        };
    }

    synchronized Verdict checkAnswer(Answer answer, Observation observation) {
        String problem = shape.findStructuralProblem(answer);
        if (problem != null) {
            return Verdict.createWrong(problem);
        }
        coverRows(model.getReservedEnd());
        return contributions
                .findSnapshot(answer, observation, SnapshotSearch.Mode.EXACT)
                .verdict();
    }

    private void coverRows(int end) {
        IntStream.range(0, Math.ceilDiv(end - coveredEnd, PARALLEL_RANGE_ROWS))
                .parallel()
                .map(index -> coveredEnd + index * PARALLEL_RANGE_ROWS)
                .mapToObj(start -> computeRange(start, start + Math.min(end - start, PARALLEL_RANGE_ROWS)))
                .toList()
                .forEach(contributions::addContributions);
        coveredEnd = end;
    }

    private Contributions computeRange(int start, int end) {
        Contributions range = new Contributions(model, shape, model.getDataset().getHistoryEnd(), end);
        Selection.selectRange(start, end).visitRows(range);
        return range;
    }
}
