package io.wharf.bench.mixed;

import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Run;
import io.wharf.bench.mixed.DashboardQueries.Query;
import io.wharf.bench.mixed.DashboardQueries.Template;
import io.wharf.bench.model.Selection;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.Windows;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.ShipmentTables;
import io.wharf.bench.shipments.Zipf;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;

/** The dashboard queries that search the whole history by a secondary index. Thread-safe. */
final class HistorySearches {
    private static final List<String> INDEXES = List.of(
            "CREATE INDEX IF NOT EXISTS by_tracking_code ON shipments (tracking_code)", ShipmentTables.CUSTOMER_INDEX);

    private static final Shape TRACKING_CODE = DashboardShapes.SHIPMENT
            .withName("tracking_code")
            .withSql(DashboardShapes.SHIPMENT.sql().replace("WHERE shipment_id", "WHERE tracking_code"));

    private static final Shape CUSTOMER_HISTORY =
            DashboardShapes.CUSTOMER_LATEST.withName("customer_history").withSql("""
            SELECT shipment_id, created_at, tracking_code, status FROM shipments
            WHERE customer_id = ? ORDER BY created_at DESC LIMIT 20""");

    /** The rarest of these customers has about 80 of the rows that {@link TableModel} indexes, so its last 20 are among them. */
    private static final Zipf SEARCHED_CUSTOMERS = new Zipf(Dimensions.CUSTOMER_COUNT / 2);

    private final TableModel model;
    private final Windows windows;
    private final Zipf rowAges;

    HistorySearches(TableModel model, Windows windows) {
        this.model = model;
        this.windows = windows;
        this.rowAges = new Zipf(model.getDataset().getHistoryEnd());
    }

    static void createIndexes(Run run, String database) throws SQLException {
        run.printProgress("Building the indexes of the searches");
        long startTime = Clock.getNanos();
        try (Client client = new Client(run.target(), Group.ETL, database)) {
            client.executeStatements(INDEXES.toArray(String[]::new));
        }
        run.report().addValue("index_seconds", Clock.getSecondsSince(startTime));
    }

    List<Template> listTemplates() {
        return List.of(
                new Template(TRACKING_CODE, 15, this::searchTrackingCode),
                new Template(CUSTOMER_HISTORY, 10, this::searchCustomer));
    }

    private Query searchTrackingCode(SplittableRandom random) {
        int position = model.getAcknowledgedEnd() - 1 - rowAges.getRank(random.nextLong());
        Shipment row = new Shipment(model.getDataset());
        row.moveToRow(position, Dataset.Stage.LOADED);
        return new Query(List.of(row.getTrackingCode()), Selection.selectPositions(position), null);
    }

    private Query searchCustomer(SplittableRandom random) {
        int customerId = 1 + SEARCHED_CUSTOMERS.getRank(random.nextLong());
        return new Query(List.of(customerId), _ -> selectCustomerRows(customerId), false, null);
    }

    private Selection selectCustomerRows(int customerId) {
        return model.getDataset().isRealistic()
                ? windows.selectCustomerRows(CUSTOMER_HISTORY, customerId, -Windows.NO_END, Windows.NO_END)
                : windows.selectCustomerPositionRange(CUSTOMER_HISTORY, customerId, 0, Integer.MAX_VALUE);
    }
}
