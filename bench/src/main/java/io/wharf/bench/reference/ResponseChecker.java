package io.wharf.bench.reference;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.wharf.bench.model.AnswerChecker;
import io.wharf.bench.model.Commit;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.SnapshotSearch;
import io.wharf.bench.model.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the responses of a finished run. {@link WindowSweep}s give each window the totals of the history, of the MERGE and of a
 * prefix of the ingest commits. A search among the commits around that prefix's end then finds the answer's snapshot.
 */
final class ResponseChecker {
    /** The state of one response's check. */
    private static final class Check {
        final Response response;
        final Claim claim;

        /** The window's totals after the first {@link #batchCount} batches, with the bulk rows that the snapshot must have. */
        @Nullable
        Totals totals;

        /** Those of the bulk rows that the snapshot may have or lack. */
        Map<BulkRows, Totals> undecidedTotals = Map.of();

        int batchCount;

        Check(Response response, Claim claim) {
            this.response = response;
            this.claim = claim;
        }
    }

    /** A prefix is a multiple of this many batches. It is the union of a logarithmic number of ranges, which responses share. */
    private static final int BATCHES_PER_UNIT = 8;

    /** Most snapshots are this recent. */
    private static final Duration USUAL_STALENESS = Duration.ofMillis(20);

    /** The search for the snapshot of a wrong answer is slow. After this many of one shape, it is no longer exhaustive. */
    private static final int MAX_EXHAUSTIVE_FAILURE_COUNT = 200;

    private final CommitIndex commits;
    private final History history;
    private final List<BulkRows> bulkRows;
    private final long maxCellCount;
    private final BiConsumer<Response, Verdict> reporter;
    private final Map<String, AtomicInteger> failureCounts = new ConcurrentHashMap<>();

    /** Responses are checked in rounds whose totals take about {@code memoryBytes}. Several threads call {@code reporter}. */
    ResponseChecker(CommitIndex commits, long memoryBytes, BiConsumer<Response, Verdict> reporter) {
        this.commits = commits;
        this.history = commits.getHistory();
        this.bulkRows = BulkRows.listBulkRows(commits);
        this.maxCellCount = memoryBytes / (Totals.MEASURE_COUNT * Long.BYTES);
        this.reporter = reporter;
    }

    void checkResponses(List<Response> responses) {
        List<Check> round = new ArrayList<>();
        long cellCount = 0;
        for (Response response : responses.stream()
                .sorted(Comparator.comparingLong(
                        response -> response.observation().responseTime()))
                .toList()) {
            String problem = response.findClockProblem();
            Claim claim = problem == null ? response.createClaim(history) : null;
            problem = claim == null ? problem : claim.findFormProblem();
            if (claim == null || problem != null) {
                reporter.accept(response, new Verdict(problem, 0));
                continue;
            }
            round.add(new Check(response, claim));
            Window window = claim.getWindow();
            // The objects of a check take as much as about 20 cells.
            cellCount += 20
                    + (window == null ? 0L : window.getCellCount())
                            * (1
                                    + bulkRows.stream()
                                            .filter(rows -> isUndecided(rows, response))
                                            .count());
            if (cellCount >= maxCellCount) {
                checkRound(round);
                round.clear();
                cellCount = 0;
            }
        }
        checkRound(round);
    }

    private static long getCertainTime(Observation observation) {
        return observation.sendTime() - observation.maxStalenessNanos();
    }

    private static boolean isCertain(Commit commit, Response response) {
        return commit.getAcknowledgementTime() < getCertainTime(response.observation());
    }

    private static boolean isPossible(Commit commit, Response response) {
        return commit.getSendTime() <= response.observation().responseTime();
    }

    private static boolean isCertain(BulkRows rows, Response response) {
        return rows.isVisible(commit -> isCertain(commit, response), commit -> isPossible(commit, response));
    }

    private static boolean isUndecided(BulkRows rows, Response response) {
        return !isCertain(rows, response)
                && rows.isVisible(commit -> isPossible(commit, response), commit -> isCertain(commit, response));
    }

    /** A check that fails runs again after the others, whose snapshots reveal more of the order of commits. */
    private void checkRound(List<Check> checks) {
        computeTotals(checks);
        Queue<Check> failedChecks = new ConcurrentLinkedQueue<>();
        runInOrder(checks.size(), index -> {
            Check check = checks.get(index);
            SnapshotSearch.Result result = findSnapshot(check, false);
            if (result.verdict().problem() == null) {
                reportResult(check, result);
            } else {
                failedChecks.add(check);
            }
        });
        List<Check> retries = List.copyOf(failedChecks);
        runInOrder(retries.size(), index -> {
            Check check = retries.get(index);
            AtomicInteger failureCount =
                    failureCounts.computeIfAbsent(check.response.query().shapeName(), _ -> new AtomicInteger());
            SnapshotSearch.Result result = findSnapshot(check, failureCount.get() < MAX_EXHAUSTIVE_FAILURE_COUNT);
            failureCount.addAndGet(result.verdict().problem() == null ? 0 : 1);
            reportResult(check, result);
        });
    }

    /** Runs {@code task} for the numbers below {@code count} on all cores, and starts them in ascending order. */
    private static void runInOrder(int count, IntConsumer task) {
        AtomicInteger nextNumber = new AtomicInteger();
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
                .parallel()
                .forEach(_ -> {
                    for (int number = nextNumber.getAndIncrement();
                            number < count;
                            number = nextNumber.getAndIncrement()) {
                        task.accept(number);
                    }
                });
    }

    private void computeTotals(List<Check> checks) {
        ListMultimap<BulkRows, Totals> bulkTargets = ArrayListMultimap.create();
        // A range is named by its end in units, and its length is the lowest bit of that, as in a Fenwick tree.
        Map<Integer, List<Totals>> rangeTargets =
                new TreeMap<>(Comparator.comparingInt((Integer end) -> -Integer.lowestOneBit(end))
                        .thenComparingInt(end -> end));
        for (Check check : checks) {
            Window window = check.claim.getWindow();
            if (window == null) {
                continue;
            }
            Totals totals = new Totals(window);
            check.totals = totals;
            check.undecidedTotals = new HashMap<>(0);
            for (BulkRows rows : bulkRows) {
                if (isCertain(rows, check.response)) {
                    bulkTargets.put(rows, totals);
                } else if (isUndecided(rows, check.response)) {
                    bulkTargets.put(rows, check.undecidedTotals.computeIfAbsent(rows, _ -> new Totals(window)));
                }
            }
            // A batch can be subtracted from sums, but not from a maximum.
            Observation observation = check.response.observation();
            int unitCount = commits.countAcknowledged(
                            window.needsMaxWeight()
                                    ? getCertainTime(observation)
                                    : observation.sendTime() - USUAL_STALENESS.toNanos())
                    / BATCHES_PER_UNIT;
            check.batchCount = unitCount * BATCHES_PER_UNIT;
            for (int end = unitCount; end > 0; end &= end - 1) {
                rangeTargets.computeIfAbsent(end, _ -> new ArrayList<>()).add(totals);
            }
        }
        List<Runnable> sweeps = new ArrayList<>();
        Multimaps.asMap(bulkTargets)
                .forEach((rows, targets) -> rows.ranges()
                        .forEach(range -> sweeps.add(() -> WindowSweep.sweepRows(
                                targets, range.startMicros(), range.endMicros(), range.source()))));
        rangeTargets.forEach((end, targets) -> sweeps.add(() -> WindowSweep.sweepRows(
                targets,
                Long.MIN_VALUE,
                Long.MAX_VALUE,
                sink -> commits.visitChangesByTime((end & end - 1) * BATCHES_PER_UNIT, end * BATCHES_PER_UNIT, sink))));
        runInOrder(sweeps.size(), index -> sweeps.get(index).run());
    }

    private SnapshotSearch.Result findSnapshot(Check check, boolean isExhaustive) {
        return AnswerChecker.findSnapshot(
                check.claim.computeAnswerFingerprint(),
                check.response.observation(),
                isExhaustive,
                (search, observation) -> {
                    addRowContributions(check.claim, search);
                    if (check.totals != null) {
                        addWindowContributions(check, check.totals, search, observation);
                    }
                });
    }

    private void addRowContributions(Claim claim, SnapshotSearch search) {
        for (long index : claim.listRowIndexes()) {
            long[] previous = {0};
            commits.visitVersions(index, (commit, row) -> {
                long fingerprint = claim.computeRowFingerprint(row);
                search.addPartialContribution(commit, fingerprint - previous[0]);
                previous[0] = fingerprint;
            });
            if (index < history.getExpiredRowEnd()) {
                search.addPartialContribution(commits.getDeleteCommit(), -previous[0]);
            }
        }
    }

    private void addWindowContributions(Check check, Totals totals, SnapshotSearch search, Observation observation) {
        Claim claim = check.claim;
        Window window = totals.getWindow();
        search.addPartialContribution(null, computeFingerprint(claim, totals));
        check.undecidedTotals.forEach(
                (rows, bulkTotals) -> rows.addContribution(search, computeFingerprint(claim, bulkTotals)));
        ShipmentRow cursor = new ShipmentRow(history);
        long[] sum = {0};
        ChangeSink addToSum = (row, sign) -> sum[0] += sign
                * claim.computeCellFingerprint(
                        window.getBucket(row.getCreatedMicros()),
                        row.getGroup(window.grouping()),
                        1,
                        row.getChargeCents(),
                        row.getWeightGrams());
        int start = Math.min(check.batchCount, commits.countAcknowledged(getCertainTime(observation)));
        int number = start;
        // The batches of the prefix were sent before the response, so the list starts with all of them.
        for (WriteBatch batch : commits.listSentBatches(start, observation.responseTime())) {
            sum[0] = 0;
            window.visitChanges(batch, cursor, addToSum);
            search.addPartialContribution(batch.getCommit(), sum[0]);
            if (number++ < check.batchCount) {
                search.addPartialContribution(null, -sum[0]);
            }
        }
    }

    private static long computeFingerprint(Claim claim, Totals totals) {
        long[] sum = {0};
        totals.visitCells((bucket, group, count, charge, weight) ->
                sum[0] += claim.computeCellFingerprint(bucket, group, count, charge, weight));
        return sum[0];
    }

    private void reportResult(Check check, SnapshotSearch.Result result) {
        Verdict verdict = result.verdict();
        Totals totals = check.totals;
        if (totals != null) {
            long sendTime = check.response.observation().sendTime();
            boolean isFound = verdict.problem() == null;
            moveToSnapshot(
                    check, totals, isFound ? result.visible() : commit -> commit.getAcknowledgementTime() < sendTime);
            if (!isFound || !check.claim.matchesTotals(totals)) {
                verdict = Verdict.createWrong((isFound
                                ? "the snapshot with its sums has "
                                : verdict.problem() + "; the acknowledged commits give ")
                        + check.claim.describeTotals(totals));
            }
        }
        check.totals = null;
        check.undecidedTotals = Map.of();
        reporter.accept(check.response, verdict);
    }

    private void moveToSnapshot(Check check, Totals totals, Predicate<Commit> isVisible) {
        check.undecidedTotals.forEach((rows, bulkTotals) -> {
            if (rows.isVisible(isVisible, isVisible)) {
                totals.addTotals(bulkTotals);
            }
        });
        Observation observation = check.response.observation();
        ShipmentRow cursor = new ShipmentRow(history);
        int start = Math.min(check.batchCount, commits.countAcknowledged(getCertainTime(observation)));
        int number = start;
        for (WriteBatch batch : commits.listSentBatches(start, observation.responseTime())) {
            boolean isInPrefix = number++ < check.batchCount;
            if (isInPrefix != isVisible.test(batch.getCommit())) {
                totals.getWindow()
                        .visitChanges(batch, cursor, (row, sign) -> totals.addRow(row, isInPrefix ? -sign : sign));
            }
        }
    }
}
