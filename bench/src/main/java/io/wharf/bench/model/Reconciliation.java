package io.wharf.bench.model;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.shipments.Shipment;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final comparison of the whole shipments table with the model. */
public final class Reconciliation {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long DAY_MICROS = 24 * HOUR_MICROS;

    /** Each sum is weighted by the key, so that values which moved between rows are noticed too. */
    public static final Shape SHAPE = Shape.createAggregate(
            "reconciliation",
            """
            SELECT date_trunc('day', created_at), status, service_level, count(*), sum(shipment_id %% 1000003),
              sum(customer_id * w), sum(carrier_id * w), sum(origin_id * w), sum(destination_id * w),
              sum(weight_grams * w), sum(charge * w), sum(extract(hour FROM created_at)::integer * w),
              sum(CASE WHEN tracking_code = %s THEN 1 ELSE 0 END)
            FROM (SELECT *, shipment_id %% 1009 + 1 AS w FROM shipments) weighted GROUP BY 1, 2, 3""".formatted(Shipment.TRACKING_CODE_SQL),
            List.of(
                    row -> Column.CREATED_AT.getCode(row) / DAY_MICROS * DAY_MICROS,
                    Column.STATUS,
                    Column.SERVICE_LEVEL),
            Column.COUNT,
            row -> row.getShipmentId() % 1_000_003,
            weighByKey(Column.CUSTOMER_ID),
            weighByKey(Shipment::getCarrierId),
            weighByKey(Shipment::getOriginId),
            weighByKey(Shipment::getDestinationId),
            weighByKey(Column.WEIGHT),
            weighByKey(Column.CHARGE),
            weighByKey(row -> Column.CREATED_AT.getCode(row) % DAY_MICROS / HOUR_MICROS),
            Column.COUNT);

    private Reconciliation() {}

    /** Requires that the table holds every acknowledged write exactly once, and nothing that was not sent. */
    public static Verdict reconcileTable(Connection connection, TableModel model) throws SQLException {
        long sendTime = Clock.getNanos();
        Answer answer = Answer.runQuery(connection, SHAPE.sql(), List.of());
        return new ScanChecker(model, SHAPE).checkAnswer(answer, Observation.finishQuery(sendTime, Duration.ZERO));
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

    private static Column weighByKey(Column column) {
        return row -> column.getCode(row) * (row.getShipmentId() % 1009 + 1);
    }
}
