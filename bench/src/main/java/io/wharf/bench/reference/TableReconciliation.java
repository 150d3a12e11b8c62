package io.wharf.bench.reference;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.AnswerChecker;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.Verdict;
import io.wharf.bench.shipments.Hashing;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The final comparison of the whole table with the model. Each sum is weighted by the key, so that values which moved between rows are noticed. */
final class TableReconciliation {
    private record Term(String sql, ToLongFunction<ShipmentRow> getValue) {}

    private static final int WEIGHT_MODULUS = 1009;

    private static final List<Term> TERMS = List.of(
            new Term("1", _ -> 1),
            new Term("(shipment_id % 1000003)", row -> row.getShipmentId() % 1_000_003),
            new Term("customer_id", row -> row.getGroup(Attribute.CUSTOMER)),
            new Term("carrier_id", row -> row.getGroup(Attribute.CARRIER)),
            new Term("origin_id", ShipmentRow::getOriginId),
            new Term("destination_id", row -> row.getGroup(Attribute.DESTINATION)),
            new Term(
                    "ascii(status) * length(status)",
                    row -> (long) row.getStatusName().charAt(0)
                            * row.getStatusName().length()),
            new Term(
                    "ascii(substr(service_level, 2))",
                    row -> row.getServiceLevel().charAt(1)),
            new Term(
                    "ascii(substr(tracking_code, 9))",
                    row -> row.getTrackingCode().charAt(8)),
            new Term("weight_grams", ShipmentRow::getWeightGrams),
            new Term("charge", ShipmentRow::getChargeCents),
            new Term("scan_count", ShipmentRow::getScanCount),
            new Term(
                    "extract(minute FROM created_at AT TIME ZONE 'UTC')::integer",
                    row -> Math.floorMod(Math.floorDiv(row.getCreatedMicros(), 60_000_000), 60)));

    private static final long[] COEFFICIENTS = new long[TERMS.size()];

    static {
        Arrays.setAll(COEFFICIENTS, index -> Hashing.combineHash(0, index) | 1);
    }

    private TableReconciliation() {}

    /** Requires that the table holds every acknowledged write exactly once, and nothing that was not sent. */
    static Verdict reconcileTable(Client client, CommitIndex commits) throws SQLException {
        String sql = TERMS.stream()
                .map(term -> "sum((shipment_id % " + WEIGHT_MODULUS + " + 1) * " + term.sql() + ")")
                .collect(Collectors.joining(", ", "SELECT ", " FROM shipments"));
        long sendTime = Clock.getNanos();
        long[] sums = client.sendRequest(connection -> Answer.runQuery(connection, sql, List.of()))
                .rows()
                .getFirst();
        Observation observation = Observation.finishQuery(sendTime, Duration.ZERO);
        long fingerprint = 0;
        for (int index = 0; index < sums.length; index++) {
            fingerprint += COEFFICIENTS[index] * sums[index];
        }
        History history = commits.getHistory();
        long initialSum = sumRanges(history.getRowCount(), history::visitInitialRows);
        long mergeSum = sumRanges(history.getSize().mergeRowCount(), history::visitMergeChanges);
        long[] batchSums = commits.getBatches().parallelStream()
                .mapToLong(batch -> sumChanges(
                        sink -> batch.visitChanges(Long.MIN_VALUE, Long.MAX_VALUE, new ShipmentRow(history), sink)))
                .toArray();
        return AnswerChecker.findSnapshot(fingerprint, observation, true, (search, _) -> {
                    search.addPartialContribution(null, initialSum);
                    search.addPartialContribution(commits.getMergeCommit(), mergeSum);
                    for (int number = 0; number < batchSums.length; number++) {
                        search.addPartialContribution(
                                commits.getBatches().get(number).getCommit(), batchSums[number]);
                    }
                })
                .verdict();
    }

    @FunctionalInterface
    private interface RangeSource {
        void visitRange(long start, long end, ChangeSink sink);
    }

    private static long sumRanges(long count, RangeSource source) {
        List<Consumer<ChangeSink>> parts = new ArrayList<>();
        ResponseChecker.divideRange(count, (start, end) -> parts.add(sink -> source.visitRange(start, end, sink)));
        return parts.parallelStream().mapToLong(TableReconciliation::sumChanges).sum();
    }

    private static long sumChanges(Consumer<ChangeSink> source) {
        long[] sum = {0};
        source.accept((row, sign) -> {
            long rowSum = 0;
            for (int index = 0; index < COEFFICIENTS.length; index++) {
                rowSum += COEFFICIENTS[index] * TERMS.get(index).getValue().applyAsLong(row);
            }
            sum[0] += sign * rowSum * (row.getShipmentId() % WEIGHT_MODULUS + 1);
        });
        return sum[0];
    }
}
