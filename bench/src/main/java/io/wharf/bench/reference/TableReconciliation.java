package io.wharf.bench.reference;

import com.google.common.collect.Maps;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.model.Answer;
import io.wharf.bench.model.AnswerChecker;
import io.wharf.bench.model.Observation;
import io.wharf.bench.model.Verdict;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The final comparison of the whole table with the model. Each sum is weighted by the key, so that values which moved between rows are noticed. */
final class TableReconciliation {
    /** The server's sums, and when they were read. */
    record TableSums(long fingerprint, Observation observation) {}

    private static final long CHARGE_COEFFICIENT = 0x9E3779B97F4A7C15L;

    /** The counterpart of {@link #computeFingerprint}. It requires a session in UTC. */
    private static final String SQL = """
            SELECT sum((shipment_id % 1009 + 1) * (1 + shipment_id % 1000003 + 3::bigint * customer_id + 5003 * carrier_id
                + 701 * origin_id + 907 * destination_id + 11 * ascii(status) * length(status) + 13001 * length(service_level)
                + 17011 * ascii(substr(tracking_code, 15)) + 19::bigint * weight_grams + 23003::bigint * scan_count
                + 29009 * date_part('minute', created_at)::integer)), sum((shipment_id % 1009 + 1) * charge)
            FROM shipments""";

    private TableReconciliation() {}

    private static long computeFingerprint(ShipmentRow row) {
        long shipmentId = row.getShipmentId();
        long sum = 1
                + shipmentId % 1_000_003
                + 3L * row.getGroup(Attribute.CUSTOMER)
                + 5003L * row.getGroup(Attribute.CARRIER)
                + 701L * row.getOriginId()
                + 907L * row.getGroup(Attribute.DESTINATION)
                + 11L * row.getStatusName().charAt(0) * row.getStatusName().length()
                + 13_001L * row.getServiceLevel().length()
                + 17_011 * ('0' + row.getTrackingNumber() % 10)
                + 19L * row.getWeightGrams()
                + 23_003L * row.getScanCount()
                + 29_009L * Math.floorMod(Math.floorDiv(row.getCreatedMicros(), 60_000_000), 60);
        return (shipmentId % 1009 + 1) * (sum + CHARGE_COEFFICIENT * row.getChargeCents());
    }

    static TableSums readSums(Client client) throws SQLException {
        long sendTime = Clock.getNanos();
        long[] sums = client.sendRequest(connection -> Answer.runQuery(connection, SQL, List.of()))
                .rows()
                .getFirst();
        return new TableSums(sums[0] + CHARGE_COEFFICIENT * sums[1], Observation.finishQuery(sendTime, Duration.ZERO));
    }

    /** Requires that the table holds every acknowledged write exactly once, and nothing that was not sent. */
    static Verdict reconcileTable(TableSums sums, CommitIndex commits) {
        History history = commits.getHistory();
        Map<BulkRows, Long> bulkSums = Maps.toMap(
                BulkRows.listBulkRows(commits),
                rows -> rows.ranges().parallelStream()
                        .mapToLong(range -> sumChanges(range.source()))
                        .sum());
        long[] batchSums = commits.getBatches().parallelStream()
                .mapToLong(batch -> sumChanges(
                        sink -> batch.visitChanges(Long.MIN_VALUE, Long.MAX_VALUE, new ShipmentRow(history), sink)))
                .toArray();
        return AnswerChecker.findSnapshot(sums.fingerprint, sums.observation, true, (search, _) -> {
                    bulkSums.forEach((rows, sum) -> rows.addContribution(search, sum));
                    for (int number = 0; number < batchSums.length; number++) {
                        search.addPartialContribution(
                                commits.getBatches().get(number).getCommit(), batchSums[number]);
                    }
                })
                .verdict();
    }

    private static long sumChanges(Consumer<ChangeSink> source) {
        long[] sum = {0};
        source.accept((row, sign) -> sum[0] += sign * computeFingerprint(row));
        return sum[0];
    }
}
