package io.wharf.bench.mixed;

import static io.wharf.bench.model.Column.CARRIER_NAME;
import static io.wharf.bench.model.Column.CHARGE;
import static io.wharf.bench.model.Column.COUNT;
import static io.wharf.bench.model.Column.CREATED_AT;
import static io.wharf.bench.model.Column.CREATED_HOUR;
import static io.wharf.bench.model.Column.CUSTOMER_ID;
import static io.wharf.bench.model.Column.CUSTOMER_NAME;
import static io.wharf.bench.model.Column.SERVICE_LEVEL;
import static io.wharf.bench.model.Column.SHIPMENT_ID;
import static io.wharf.bench.model.Column.STATUS;
import static io.wharf.bench.model.Column.TRACKING_CODE;
import static io.wharf.bench.model.Column.WEIGHT;

import io.wharf.bench.model.Column;
import io.wharf.bench.model.Shape;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.WideColumns;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The queries that dashboards send. */
final class DashboardShapes {
    static final Shape SHIPMENT = Shape.createRows(
            "shipment",
            """
            SELECT shipment_id, customer_id, status, service_level, tracking_code, weight_grams, charge, created_at
            FROM shipments WHERE shipment_id = ?""",
            SHIPMENT_ID,
            CUSTOMER_ID,
            STATUS,
            SERVICE_LEVEL,
            TRACKING_CODE,
            WEIGHT,
            CHARGE,
            CREATED_AT);

    /** The same lookup with the columns that only a realistic dataset has. */
    static final Shape SHIPMENT_DETAILS = Shape.createRows(
            SHIPMENT.name(),
            SHIPMENT.sql().replace("created_at", "created_at, declared_value, attributes"),
            Stream.concat(
                            SHIPMENT.keys().stream(),
                            Stream.of(
                                    Column.DECLARED_VALUE,
                                    row -> row.getAttributes().hashCode()))
                    .toArray(Column[]::new));

    /** The last column is checked against the key's {@link Counter}. */
    static final Shape TRACKED_SHIPMENT = Shape.createRows(
            "tracked_shipment",
            "SELECT shipment_id, status, charge, scan_count FROM shipments WHERE shipment_id = ?",
            SHIPMENT_ID,
            STATUS,
            CHARGE);

    /** Reads the wide profile's details and events. The last column is checked as in {@link #TRACKED_SHIPMENT}. */
    static final Shape WIDE_SHIPMENT = Shape.createRows(
            "wide_shipment",
            "SELECT shipment_id, %s, %s, scan_count FROM shipments WHERE shipment_id = ?"
                    .formatted(
                            WideColumns.CONSISTENCY_SQL,
                            IntStream.range(0, WideColumns.DETAIL_COUNT)
                                    .mapToObj(WideColumns::getDetailName)
                                    .collect(Collectors.joining(", "))),
            Stream.concat(
                            Stream.of(SHIPMENT_ID, COUNT),
                            IntStream.range(0, WideColumns.DETAIL_COUNT)
                                    .<Column>mapToObj(index -> row -> WideColumns.getDetailCode(row, index)))
                    .toArray(Column[]::new));

    static final Shape NEW_SHIPMENT_ROUTE = Shape.createRows(
            "new_shipment_route",
            """
            SELECT s.tracking_code, s.status, c.name, o.city, d.city
            FROM shipments s JOIN carriers c ON c.carrier_id = s.carrier_id
              JOIN locations o ON o.location_id = s.origin_id JOIN locations d ON d.location_id = s.destination_id
            WHERE s.shipment_id = ?""",
            TRACKING_CODE,
            STATUS,
            CARRIER_NAME,
            row -> Dimensions.getCity(row.getOriginId()).hashCode(),
            row -> Dimensions.getCity(row.getDestinationId()).hashCode());

    static final Shape WATCH_LIST = Shape.createRows("watch_list", """
            SELECT shipment_id, status, charge, created_at FROM shipments
            WHERE shipment_id IN (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)""", SHIPMENT_ID, STATUS, CHARGE, CREATED_AT);

    static final Shape CUSTOMER_TOTALS =
            Shape.createAggregate("customer_totals", """
            SELECT count(*), sum(weight_grams), sum(charge) FROM shipments
            WHERE customer_id = ? AND created_at >= ? AND created_at < ?""", List.of(), COUNT, WEIGHT, CHARGE);

    static final Shape CUSTOMER_STATUSES =
            Shape.createAggregate("customer_statuses", """
            SELECT status, count(*), sum(charge) FROM shipments
            WHERE customer_id = ? AND created_at >= ? AND created_at < ? GROUP BY status""", List.of(STATUS), COUNT, CHARGE);

    static final Shape CUSTOMER_HOURS =
            Shape.createAggregate("customer_hours", """
            SELECT date_trunc('hour', created_at), count(*), sum(weight_grams) FROM shipments
            WHERE customer_id = ? AND created_at >= ? AND created_at < ? GROUP BY 1""", List.of(CREATED_HOUR), COUNT, WEIGHT);

    static final Shape CUSTOMER_CARRIERS =
            Shape.createAggregate("customer_carriers", """
            SELECT c.name, count(*), sum(s.charge) FROM shipments s JOIN carriers c ON c.carrier_id = s.carrier_id
            WHERE s.customer_id = ? AND s.created_at >= ? AND s.created_at < ? GROUP BY c.name""", List.of(CARRIER_NAME), COUNT, CHARGE);

    static final Shape CUSTOMER_LATEST = Shape.createRows(
                    "customer_latest", """
            SELECT shipment_id, created_at, tracking_code, status FROM shipments
            WHERE customer_id = ? AND created_at >= ? AND created_at < ? ORDER BY created_at DESC LIMIT 20""", SHIPMENT_ID, CREATED_AT, TRACKING_CODE, STATUS)
            .withTopRows(1, 20);

    static final Shape CUSTOMER_TOP_CHARGES = Shape.createRows(
                    "customer_top_charges", """
            SELECT shipment_id, charge, service_level FROM shipments
            WHERE customer_id = ? AND created_at >= ? AND created_at < ? ORDER BY charge DESC LIMIT 10""", SHIPMENT_ID, CHARGE, SERVICE_LEVEL)
            .withTopRows(1, 10);

    static final Shape RECENT_STATUSES =
            Shape.createAggregate("recent_statuses", """
            SELECT status, service_level, count(*), sum(weight_grams) FROM shipments
            WHERE created_at >= ? AND created_at < ? GROUP BY status, service_level""", List.of(STATUS, SERVICE_LEVEL), COUNT, WEIGHT);

    static final Shape RECENT_REGIONS = Shape.createAggregate(
            "recent_regions",
            """
            SELECT l.region, count(*), sum(s.charge) FROM shipments s JOIN locations l ON l.location_id = s.destination_id
            WHERE s.created_at >= ? AND s.created_at < ? GROUP BY l.region""",
            List.of(row -> Dimensions.getRegion(row.getDestinationId()).hashCode()),
            COUNT,
            CHARGE);

    static final Shape RECENT_TOP_CUSTOMERS = Shape.createAggregate(
                    "recent_top_customers", """
            SELECT c.name, count(*), sum(s.charge) AS revenue FROM shipments s JOIN customers c ON c.customer_id = s.customer_id
            WHERE s.created_at >= ? AND s.created_at < ? GROUP BY c.name ORDER BY revenue DESC LIMIT 10""", List.of(CUSTOMER_NAME), COUNT, CHARGE)
            .withTopRows(2, 10);

    static final Shape RECENT_HEAVIEST = Shape.createRows("recent_heaviest", """
            SELECT shipment_id, weight_grams, status FROM shipments
            WHERE created_at >= ? AND created_at < ? ORDER BY weight_grams DESC LIMIT 10""", SHIPMENT_ID, WEIGHT, STATUS)
            .withTopRows(1, 10);

    static final Shape CARRIER_SERVICES =
            Shape.createAggregate("carrier_services", """
            SELECT service_level, count(*), sum(charge) FROM shipments
            WHERE carrier_id = ? AND created_at >= ? AND created_at < ? GROUP BY service_level""", List.of(SERVICE_LEVEL), COUNT, CHARGE);

    private DashboardShapes() {}
}
