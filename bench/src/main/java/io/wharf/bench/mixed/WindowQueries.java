package io.wharf.bench.mixed;

import static io.wharf.bench.model.Column.COUNT;
import static io.wharf.bench.model.Column.CREATED_AT;
import static io.wharf.bench.model.Column.WEIGHT;

import io.wharf.bench.mixed.DashboardQueries.Query;
import io.wharf.bench.mixed.DashboardQueries.Template;
import io.wharf.bench.model.Column;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.Windows;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.WallClock;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The dashboard queries of a realistic dataset that cover a period of wall-clock time. A query whose window depends on
 * {@code now()} returns it as its last column, so that the check knows the exact bound. Thread-safe.
 */
final class WindowQueries {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final long DAY_MICROS = 24 * 60 * MINUTE_MICROS;
    /** Customer and carrier windows stay within the 500 s of history that {@link TableModel} indexes. */
    private static final int INDEXED_MINUTES = 5;

    private static final Shape CUSTOMER_TOTALS = DashboardShapes.CUSTOMER_TOTALS.withSql("""
            SELECT count(*), sum(weight_grams), sum(charge), now() FROM shipments WHERE customer_id = ? AND {window}""");

    private static final Shape CUSTOMER_MINUTES = Shape.createAggregate(
            "customer_minutes",
            """
            SELECT date_trunc('minute', created_at), count(*), sum(weight_grams), now() FROM shipments
            WHERE customer_id = ? AND {window} GROUP BY 1""",
            List.of(row -> Math.floorDiv(CREATED_AT.getCode(row), MINUTE_MICROS) * MINUTE_MICROS),
            COUNT,
            WEIGHT);

    private static final Shape CUSTOMER_LATEST = DashboardShapes.CUSTOMER_LATEST.withSql("""
            SELECT shipment_id, created_at, tracking_code, status, now() FROM shipments
            WHERE customer_id = ? AND {window} ORDER BY created_at DESC LIMIT 20""");

    private static final Shape RECENT_STATUSES = DashboardShapes.RECENT_STATUSES.withSql("""
            SELECT status, service_level, count(*), sum(weight_grams), now() FROM shipments
            WHERE {window} GROUP BY status, service_level""");

    private static final Shape RECENT_REGIONS = DashboardShapes.RECENT_REGIONS.withSql("""
            SELECT l.region, count(*), sum(s.charge), now() FROM shipments s JOIN locations l ON l.location_id = s.destination_id
            WHERE {window} GROUP BY l.region""");

    private static final Shape RECENT_CHANNELS = Shape.createAggregate(
            "recent_channels", """
            SELECT attributes->>'channel', count(*), sum(declared_value), now() FROM shipments WHERE {window} GROUP BY 1""", List.of(row -> row.getChannel().hashCode()), COUNT, Column.DECLARED_VALUE);

    private static final Shape RECENT_TOP_CUSTOMERS = DashboardShapes.RECENT_TOP_CUSTOMERS.withSql("""
            SELECT c.name, count(*), sum(s.charge) AS revenue, now() FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
            WHERE {window} GROUP BY c.name ORDER BY revenue DESC LIMIT 10""");

    private static final Shape RECENT_HEAVIEST = DashboardShapes.RECENT_HEAVIEST.withSql("""
            SELECT shipment_id, weight_grams, status, now() FROM shipments WHERE {window} ORDER BY weight_grams DESC LIMIT 10""");

    private static final Shape CARRIER_SERVICES = DashboardShapes.CARRIER_SERVICES.withSql("""
            SELECT service_level, count(*), sum(charge), now() FROM shipments
            WHERE carrier_id = ? AND {window} GROUP BY service_level""");

    /** Draws a query of {@code shape}, whose window starts {@code lengthMicros} before {@code now()}. */
    @FunctionalInterface
    private interface QueryFactory {
        Query createQuery(Shape shape, long lengthMicros, SplittableRandom random);
    }

    private final TableModel model;
    private final Windows windows;

    WindowQueries(TableModel model, Windows windows) {
        this.model = model;
        this.windows = windows;
    }

    List<Template> listTemplates() {
        return List.of(
                createSlidingWindow(CUSTOMER_TOTALS, 10, INDEXED_MINUTES, this::selectCustomer),
                createPastPeriod(DashboardShapes.CUSTOMER_STATUSES, 8),
                createSlidingWindow(CUSTOMER_MINUTES, 6, INDEXED_MINUTES, this::selectCustomer),
                createPastPeriod(DashboardShapes.CUSTOMER_CARRIERS, 5),
                createSlidingWindow(CUSTOMER_LATEST, 10, INDEXED_MINUTES, this::selectCustomer),
                createPastPeriod(DashboardShapes.CUSTOMER_TOP_CHARGES, 5),
                createSlidingWindow(RECENT_STATUSES, 6, 15, this::selectAllRows),
                createSlidingWindow(RECENT_REGIONS, 4, 15, this::selectAllRows),
                createSlidingWindow(RECENT_CHANNELS, 2, 5, this::selectAllRows),
                createSlidingWindow(
                        RECENT_TOP_CUSTOMERS,
                        1,
                        1,
                        (shape, length, _) ->
                                new Query(List.of(), now -> windows.selectRevenues(shape, now - length), true, null)),
                createSlidingWindow(RECENT_HEAVIEST, 3, 5, this::selectAllRows),
                createSlidingWindow(CARRIER_SERVICES, 4, INDEXED_MINUTES, this::selectCarrier));
    }

    private static Template createSlidingWindow(Shape pattern, int weight, int minutes, QueryFactory factory) {
        Shape shape = pattern.withSql(
                pattern.sql().replace("{window}", "created_at > now() - interval '" + minutes + " minutes'"));
        // The bound is exclusive, so the window starts one microsecond after it.
        return new Template(shape, weight, random -> factory.createQuery(shape, minutes * MINUTE_MICROS - 1, random));
    }

    /** Selects a calendar minute, or a day of a long history, so that busy customers repeat their parameters. */
    private Template createPastPeriod(Shape shape, int weight) {
        return new Template(shape, weight, random -> {
            int customerId = DashboardQueries.drawCustomer(random);
            long periodMicros = model.getDataset().hasLongHistory() ? DAY_MICROS : MINUTE_MICROS;
            long end = (model.getDataset().hasLongHistory()
                            ? drawDay(random) + 1
                            : Math.floorDiv(WallClock.getCurrentMicros(), MINUTE_MICROS)
                                    - random.nextInt(INDEXED_MINUTES))
                    * periodMicros;
            long start = end - periodMicros;
            return new Query(
                    List.of(customerId, Dataset.toTime(start), Dataset.toTime(end)),
                    _ -> windows.selectCustomerRows(shape, customerId, start, end),
                    false,
                    null);
        });
    }

    /** Returns the number of a day that {@link TableModel} indexes whole. It is before today if there is such a day. */
    private long drawDay(SplittableRandom random) {
        long firstDay =
                Math.ceilDiv(model.getDataset().getWallClock().getArrivalMicros(model.getIndexedStart()), DAY_MICROS);
        return firstDay
                + random.nextLong(Math.max(1, Math.floorDiv(WallClock.getCurrentMicros(), DAY_MICROS) - firstDay));
    }

    private Query selectAllRows(Shape shape, long lengthMicros, SplittableRandom unusedRandom) {
        return new Query(List.of(), now -> windows.selectAllRows(shape, now - lengthMicros), true, null);
    }

    private Query selectCustomer(Shape shape, long lengthMicros, SplittableRandom random) {
        int customerId = DashboardQueries.drawCustomer(random);
        return new Query(
                List.of(customerId),
                now -> windows.selectCustomerRows(shape, customerId, now - lengthMicros, Windows.NO_END),
                true,
                null);
    }

    private Query selectCarrier(Shape shape, long lengthMicros, SplittableRandom random) {
        int carrierId = 1 + random.nextInt(Dimensions.CARRIER_COUNT);
        return new Query(
                List.of(carrierId), now -> windows.selectCarrierRows(shape, carrierId, now - lengthMicros), true, null);
    }
}
