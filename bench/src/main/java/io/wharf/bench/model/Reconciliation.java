package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.WideColumns;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The final comparison of the whole shipments table with the model. */
public final class Reconciliation {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long DAY_MICROS = 24 * HOUR_MICROS;

    private Reconciliation() {}

    /**
     * Returns the query. Each sum is weighted by the key, so that values which moved between rows are noticed too. With uuid
     * keys, the digits of the tracking code give the weight.
     */
    static Shape createShape(Dataset dataset) {
        boolean uuidKeys = dataset.hasUuidKeys();
        String numberSql = uuidKeys ? "substr(tracking_code, 3)::bigint" : "shipment_id";
        Column number = uuidKeys ? Shipment::getTrackingNumber : Column.SHIPMENT_ID;
        Map<String, Column> terms = new LinkedHashMap<>();
        terms.put(numberSql + " % 1000003", row -> number.getCode(row) % 1_000_003);
        terms.put("customer_id", Column.CUSTOMER_ID);
        terms.put("carrier_id", Shipment::getCarrierId);
        terms.put("origin_id", Shipment::getOriginId);
        terms.put("destination_id", Shipment::getDestinationId);
        terms.put("weight_grams", Column.WEIGHT);
        terms.put("charge", Column.CHARGE);
        terms.put(
                "extract(hour FROM utc_time)::integer",
                row -> Math.floorMod(row.getCreatedMicros(), DAY_MICROS) / HOUR_MICROS);
        if (uuidKeys) {
            terms.put("ascii(shipment_id::text)", row -> row.getKey().toString().charAt(0));
        } else {
            terms.put("CASE WHEN tracking_code = " + Shipment.TRACKING_CODE_SQL + " THEN 1 ELSE 0 END", Column.COUNT);
        }
        if (dataset.isRealistic()) {
            terms.put("declared_value", Column.DECLARED_VALUE);
            terms.put("(attributes->>'dock')::integer", Shipment::getDock);
        }
        if (dataset.isWide()) {
            terms.put(WideColumns.CONSISTENCY_SQL, Column.COUNT);
            for (int index : new int[] {1, WideColumns.DETAIL_COUNT - 4}) {
                terms.put("coalesce(" + WideColumns.getDetailName(index) + ", 0)", row -> {
                    long code = WideColumns.getDetailCode(row, index);
                    return code == Dataset.NULL_CODE ? 0 : code;
                });
            }
        }
        String sql = """
                SELECT date_trunc('day', utc_time), status, service_level, count(*), %s
                FROM (SELECT *, %s %% 1009 + 1 AS w, %s AS utc_time FROM shipments) weighted GROUP BY 1, 2, 3""".formatted(
                terms.keySet().stream().map(term -> "sum(" + term + " * w)").collect(Collectors.joining(", ")),
                numberSql,
                dataset.isRealistic() ? "created_at AT TIME ZONE 'UTC'" : "created_at");
        Stream<Column> sums =
                terms.values().stream().map(term -> row -> term.getCode(row) * (number.getCode(row) % 1009 + 1));
        return Shape.createAggregate(
                        "reconciliation",
                        sql,
                        List.of(
                                row -> Math.floorDiv(row.getCreatedMicros(), DAY_MICROS) * DAY_MICROS,
                                Column.STATUS,
                                Column.SERVICE_LEVEL),
                        Stream.concat(Stream.of(Column.COUNT), terms.values().stream())
                                .toArray(Column[]::new))
                .withMultipliedSums(Stream.concat(Stream.of(Column.COUNT), sums).toList());
    }

    /** Requires that the table holds every acknowledged write exactly once, and nothing that was not sent. */
    public static Verdict reconcileTable(Connection connection, TableModel model) throws SQLException {
        long sendTime = Clock.getNanos();
        Shape shape = createShape(model.getDataset());
        Answer answer = Answer.runQuery(connection, shape.sql(), List.of());
        return new ScanChecker(model, shape).checkAnswer(answer, Observation.finishQuery(sendTime, Duration.ZERO));
    }

    /** Reconciles the table in a new session of a group that wrote nothing, and adds the result to the report. */
    public static void reportReconciliation(Run run, String database, TableModel model, @Nullable HotKeys hotKeys)
            throws SQLException {
        run.printProgress("Reconciling the table with the model");
        try (Client client = new Client(run.target(), Group.SCIENCE, database)) {
            Verdict verdict = client.sendRequest(connection -> reconcileTable(connection, model));
            if (hotKeys != null) {
                verdict = verdict.combineWith(reconcileScanCounts(client, hotKeys));
            }
            run.findings().reportAnswer("reconciliation", verdict.problem());
            run.report().addValue("reconciliation", verdict.problem() == null ? "exact" : "failed");
        }
    }

    private static Verdict reconcileScanCounts(Client client, HotKeys hotKeys) throws SQLException {
        long sendTime = Clock.getNanos();
        Answer answer = client.sendRequest(connection -> Answer.runQuery(
                connection, "SELECT shipment_id, scan_count FROM shipments WHERE scan_count <> 0", List.of()));
        return hotKeys.checkScanCounts(answer, Observation.finishQuery(sendTime, Duration.ZERO));
    }
}
