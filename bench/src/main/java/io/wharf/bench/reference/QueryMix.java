package io.wharf.bench.reference;

import static io.wharf.bench.reference.AggregateShape.createCalendar;
import static io.wharf.bench.reference.AggregateShape.createGroups;
import static io.wharf.bench.reference.AggregateShape.createTotals;
import static io.wharf.bench.reference.Attribute.CARRIER;
import static io.wharf.bench.reference.Attribute.CUSTOMER;
import static io.wharf.bench.reference.Attribute.DESTINATION;
import static io.wharf.bench.reference.Attribute.NONE;
import static io.wharf.bench.reference.Attribute.STATUS;
import static io.wharf.bench.reference.Measure.CHARGE;
import static io.wharf.bench.reference.Measure.COUNT;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.Zipf;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The shapes of the reference load's queries, their frequencies and their parameters. Thread-safe. */
final class QueryMix {
    /** Draws the parameters of one shape, for a query that is sent at {@code nowMicros}. */
    @FunctionalInterface
    interface QueryFactory {
        Query drawQuery(SplittableRandom random, long nowMicros);
    }

    record Template(String shapeName, QueryFactory factory) {}

    /** A window's bounds. If it slides, it ends with the newest row, and starts its length before {@code now()}. */
    private record Bounds(boolean slides, long lengthMicros, long pastEndMicros) {
        String getCondition() {
            return slides ? "created_at >= now() - ?::interval" : "created_at >= ? AND created_at < ?";
        }

        List<Object> listParameters(Attribute filter, int filterGroup) {
            List<Object> parameters = new ArrayList<>(filter == NONE ? List.of() : List.of(filterGroup));
            parameters.addAll(
                    slides
                            ? List.of(lengthMicros + " microseconds")
                            : List.of(Dataset.toTime(pastEndMicros - lengthMicros), Dataset.toTime(pastEndMicros)));
            return parameters;
        }

        Window createWindow(AggregateShape shape, int filterGroup, long nowMicros, long endMicros) {
            return shape.createWindow(
                    filterGroup,
                    (slides ? nowMicros : pastEndMicros) - lengthMicros,
                    slides ? endMicros : pastEndMicros,
                    toMicros(selectCalendarUnit()));
        }

        ChronoUnit selectCalendarUnit() {
            for (ChronoUnit unit : CALENDAR_UNITS) {
                if (lengthMicros <= MAX_BUCKET_COUNT * toMicros(unit)) {
                    return unit;
                }
            }
            return ChronoUnit.DAYS;
        }
    }

    static final String SCAN_PREFIX = "scan_";

    private static final List<ChronoUnit> CALENDAR_UNITS =
            List.of(ChronoUnit.MINUTES, ChronoUnit.HOURS, ChronoUnit.DAYS);
    private static final int MAX_BUCKET_COUNT = 90;
    private static final long MIN_WINDOW_MICROS = 2 * toMicros(ChronoUnit.MINUTES);
    private static final int LATEST_ROW_COUNT = 20;
    private static final int TOP_GROUP_COUNT = 10;
    private static final int WATCH_LIST_SIZE = 10;
    private static final Zipf CARRIER_DISTRIBUTION = new Zipf(Dimensions.CARRIER_COUNT);

    private static final String CARRIER_JOIN = " JOIN carriers k ON k.carrier_id = s.carrier_id";
    private static final String DESTINATION_JOIN = " JOIN locations l ON l.location_id = s.destination_id";
    private static final AggregateShape.Key STATUS_KEY = createKey("status", "", ShipmentRow.STATUSES::get);

    private static final List<RowShape.Column> LOOKUP_COLUMNS = List.of(
            RowShape.SHIPMENT_ID,
            RowShape.CUSTOMER_ID,
            RowShape.STATUS,
            RowShape.SERVICE_LEVEL,
            RowShape.TRACKING_CODE,
            RowShape.WEIGHT,
            RowShape.CHARGE,
            RowShape.SCAN_COUNT,
            RowShape.CREATED_AT);

    private static final List<RowShape.Column> LIST_COLUMNS =
            List.of(RowShape.SHIPMENT_ID, RowShape.CREATED_AT, RowShape.STATUS, RowShape.CHARGE);

    private static final RowShape ROUTE = new RowShape(
            "shipment_route",
            CARRIER_JOIN + DESTINATION_JOIN + " JOIN locations o ON o.location_id = s.origin_id",
            List.of(
                    RowShape.SHIPMENT_ID,
                    RowShape.STATUS,
                    RowShape.CARRIER_NAME,
                    RowShape.ORIGIN_CITY,
                    RowShape.DESTINATION_CITY));

    private static final List<AggregateShape> SCANS = List.of(
            createGroups(SCAN_PREFIX + "statuses", NONE, STATUS, STATUS_KEY, 0),
            createGroups(
                    SCAN_PREFIX + "segments",
                    NONE,
                    CUSTOMER,
                    createKey(
                            "c.segment", " JOIN customers c ON c.customer_id = s.customer_id", Dimensions::getSegment),
                    0));

    private final WriteLog log;
    private final History history;
    private final Zipf rowAges;

    /** Each template is in these lists as often as its weight says. */
    private final List<Template> dashboardTemplates = new ArrayList<>();

    private final List<Template> heavyTemplates = new ArrayList<>();

    QueryMix(WriteLog log, UpdateGenerator updates) {
        this.log = log;
        this.history = log.getHistory();
        this.rowAges = new Zipf(history.getRowCount());
        addTemplate(10, createLookup(new RowShape("shipment", "", LOOKUP_COLUMNS), 1, this::drawIndex));
        addTemplate(4, createLookup(new RowShape("hot_shipment", "", LOOKUP_COLUMNS), 1, updates::drawHotIndex));
        addTemplate(4, createLookup(ROUTE, 1, this::drawIndex));
        addTemplate(2, createLookup(new RowShape("watch_list", "", LIST_COLUMNS), WATCH_LIST_SIZE, this::drawIndex));
        addTemplate(10, createTrackingSearch(new RowShape("tracking_search", "", LOOKUP_COLUMNS)));
        addTemplate(10, createLatest(new RowShape("customer_latest", "", LIST_COLUMNS)));
        addAggregates("customer", CUSTOMER, 12, 8, 5, 6);
        addAggregates("carrier", CARRIER, 2, 2, 1, 2);
        addAggregates("company", NONE, 3, 4, 2, 3);
        AggregateShape.Key carrierName = createKey("k.name", CARRIER_JOIN, Dimensions::getCarrierName);
        AggregateShape.Key mode = createKey("k.mode", CARRIER_JOIN, Dimensions::getMode);
        AggregateShape.Key region = createKey("l.region", DESTINATION_JOIN, Dimensions::getRegion);
        AggregateShape.Key city = createKey("l.city", DESTINATION_JOIN, Dimensions::getCity);
        addTemplate(5, createAggregate(createGroups("customer_carriers", CUSTOMER, CARRIER, carrierName, 0)));
        addTemplate(2, createAggregate(createGroups("company_modes", NONE, CARRIER, mode, 0)));
        addTemplate(1, createAggregate(createGroups("company_regions", NONE, DESTINATION, region, 0)));
        addTemplate(2, createAggregate(createGroups("top_destinations", NONE, DESTINATION, city, TOP_GROUP_COUNT)));
        AggregateShape.Key customerId = new AggregateShape.Key("customer_id", "", id -> id);
        heavyTemplates.add(createAggregate(createGroups("top_customers", NONE, CUSTOMER, customerId, TOP_GROUP_COUNT)));
        for (AggregateShape shape : List.of(
                createTotals("customer_median", CUSTOMER, Attribute.WEIGHT, COUNT, CHARGE, Measure.MEDIAN_WEIGHT),
                createTotals("customer_distinct", CUSTOMER, DESTINATION, COUNT, CHARGE, Measure.DESTINATION_COUNT))) {
            heavyTemplates.addAll(Collections.nCopies(2, createAggregate(shape)));
        }
    }

    private static long toMicros(ChronoUnit unit) {
        return unit.getDuration().toNanos() / 1000;
    }

    private static AggregateShape.Key createKey(String sql, String join, IntFunction<String> getText) {
        return new AggregateShape.Key(sql, join, group -> getText.apply(group).hashCode());
    }

    private void addTemplate(int weight, Template template) {
        dashboardTemplates.addAll(Collections.nCopies(weight, template));
    }

    private void addAggregates(
            String prefix,
            Attribute filter,
            int totalsWeight,
            int statusWeight,
            int conditionWeight,
            int calendarWeight) {
        addTemplate(
                totalsWeight,
                createAggregate(createTotals(
                        prefix + "_totals",
                        filter,
                        NONE,
                        COUNT,
                        CHARGE,
                        Measure.WEIGHT,
                        Measure.AVERAGE_WEIGHT,
                        Measure.MAX_WEIGHT)));
        addTemplate(statusWeight, createAggregate(createGroups(prefix + "_statuses", filter, STATUS, STATUS_KEY, 0)));
        addTemplate(
                conditionWeight,
                createAggregate(createTotals(
                        prefix + "_conditional",
                        filter,
                        STATUS,
                        COUNT,
                        CHARGE,
                        Measure.EXCEPTION_COUNT,
                        Measure.DELIVERED_CHARGE)));
        addTemplate(calendarWeight, createAggregate(createCalendar(prefix + "_calendar", filter)));
    }

    /** Returns the shapes that the latency target covers, each as often as its weight says. */
    List<Template> getDashboardTemplates() {
        return dashboardTemplates;
    }

    /** Returns the shapes whose cost grows with all customers, or with the rows of one. */
    List<Template> getHeavyTemplates() {
        return heavyTemplates;
    }

    /** Returns scans of the whole table. A condition that all rows meet has a new constant each time, and a column that no index has. */
    List<Template> getScanTemplates() {
        return SCANS.stream()
                .map(shape -> new Template(
                        shape.name(),
                        (random, _) -> new Query(
                                shape.name(),
                                shape.formatSql("origin_id + " + random.nextInt(1_000_000) + " > 0", "", false),
                                List.of(),
                                false,
                                (answer, _, endMicros) -> new AggregateClaim(
                                        shape, shape.createWindow(0, Long.MIN_VALUE, endMicros, 0), answer))))
                .toList();
    }

    private long drawIndex(SplittableRandom random) {
        return log.getAcknowledgedEnd() - 1 - rowAges.getLongRank(random.nextLong());
    }

    private static int drawFilterGroup(Attribute filter, SplittableRandom random) {
        return switch (filter) {
            case CUSTOMER -> 1 + Shipment.CUSTOMER_DISTRIBUTION.getRank(random.nextLong());
            case CARRIER -> 1 + CARRIER_DISTRIBUTION.getRank(random.nextLong());
            default -> 0;
        };
    }

    /** The logarithm of the length is uniform, from two minutes to nearly the whole history. */
    private Bounds drawBounds(SplittableRandom random, long nowMicros) {
        long maxLength = history.getSize().period().getMaxWindowMicros(history.getSpanMicros());
        long minLength = Math.min(MIN_WINDOW_MICROS, maxLength / 10);
        long length = (long) (minLength * Math.pow((double) maxLength / minLength, random.nextDouble()));
        long minEnd = history.getStartMicros() + length;
        return new Bounds(random.nextBoolean(), length, random.nextLong(minEnd, Math.max(minEnd, nowMicros) + 1));
    }

    private Template createLookup(RowShape shape, int keyCount, ToLongFunction<SplittableRandom> drawIndex) {
        String sql = shape.formatSql(
                keyCount == 1
                        ? "shipment_id = ?"
                        : "shipment_id IN (" + String.join(", ", Collections.nCopies(keyCount, "?")) + ")",
                false);
        return new Template(
                shape.name(),
                (random, _) -> createLookupQuery(
                        shape,
                        sql,
                        LongStream.generate(() -> drawIndex.applyAsLong(random))
                                .limit(keyCount)
                                .boxed()
                                .toList(),
                        history::getShipmentId));
    }

    private Template createTrackingSearch(RowShape shape) {
        String sql = shape.formatSql("tracking_code = ?", false);
        return new Template(
                shape.name(),
                (random, _) -> createLookupQuery(shape, sql, List.of(drawIndex(random)), history::getTrackingCode));
    }

    private static Query createLookupQuery(
            RowShape shape, String sql, List<Long> indexes, Function<Long, Object> getParameter) {
        return new Query(
                shape.name(),
                sql,
                indexes.stream().map(getParameter).toList(),
                false,
                (answer, _, _) -> RowClaim.createLookup(shape, indexes, answer));
    }

    /** Returns the bounds of each distinct statement of a shape, in the order of {@link #getVariant}. */
    private static List<Bounds> listVariants() {
        List<Bounds> variants = new ArrayList<>();
        for (ChronoUnit unit : CALENDAR_UNITS) {
            variants.add(new Bounds(false, MAX_BUCKET_COUNT * toMicros(unit), 0));
            variants.add(new Bounds(true, MAX_BUCKET_COUNT * toMicros(unit), 0));
        }
        return variants;
    }

    private static int getVariant(Bounds bounds) {
        return 2 * CALENDAR_UNITS.indexOf(bounds.selectCalendarUnit()) + (bounds.slides() ? 1 : 0);
    }

    private Template createLatest(RowShape shape) {
        AggregateShape rowCount = createTotals(shape.name(), CUSTOMER, NONE, COUNT);
        List<String> statements = listVariants().stream()
                .map(bounds -> shape.formatSql(
                        "customer_id = ? AND %s ORDER BY created_at DESC LIMIT %d"
                                .formatted(bounds.getCondition(), LATEST_ROW_COUNT),
                        bounds.slides()))
                .toList();
        return new Template(shape.name(), (random, sendMicros) -> {
            Bounds bounds = drawBounds(random, sendMicros);
            int customerId = drawFilterGroup(CUSTOMER, random);
            return new Query(
                    shape.name(),
                    statements.get(getVariant(bounds)),
                    bounds.listParameters(CUSTOMER, customerId),
                    bounds.slides(),
                    (answer, nowMicros, endMicros) -> RowClaim.createLatest(
                            shape,
                            history,
                            bounds.createWindow(rowCount, customerId, nowMicros, endMicros),
                            LATEST_ROW_COUNT,
                            answer));
        });
    }

    private Template createAggregate(AggregateShape shape) {
        List<String> statements = listVariants().stream()
                .map(bounds -> shape.formatSql(
                        bounds.getCondition(),
                        bounds.selectCalendarUnit()
                                .name()
                                .toLowerCase(Locale.ROOT)
                                .replaceFirst("s$", ""),
                        bounds.slides()))
                .toList();
        return new Template(shape.name(), (random, sendMicros) -> {
            Bounds bounds = drawBounds(random, sendMicros);
            int filterGroup = drawFilterGroup(shape.filter(), random);
            return new Query(
                    shape.name(),
                    statements.get(getVariant(bounds)),
                    bounds.listParameters(shape.filter(), filterGroup),
                    bounds.slides(),
                    (answer, nowMicros, endMicros) -> new AggregateClaim(
                            shape, bounds.createWindow(shape, filterGroup, nowMicros, endMicros), answer));
        });
    }
}
