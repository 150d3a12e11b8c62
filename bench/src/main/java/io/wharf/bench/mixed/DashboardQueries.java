package io.wharf.bench.mixed;

import static io.wharf.bench.mixed.DashboardShapes.CARRIER_SERVICES;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_CARRIERS;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_HOURS;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_LATEST;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_STATUSES;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_TOP_CHARGES;
import static io.wharf.bench.mixed.DashboardShapes.CUSTOMER_TOTALS;
import static io.wharf.bench.mixed.DashboardShapes.NEW_SHIPMENT_ROUTE;
import static io.wharf.bench.mixed.DashboardShapes.RECENT_HEAVIEST;
import static io.wharf.bench.mixed.DashboardShapes.RECENT_REGIONS;
import static io.wharf.bench.mixed.DashboardShapes.RECENT_STATUSES;
import static io.wharf.bench.mixed.DashboardShapes.RECENT_TOP_CUSTOMERS;
import static io.wharf.bench.mixed.DashboardShapes.SHIPMENT;
import static io.wharf.bench.mixed.DashboardShapes.TRACKED_SHIPMENT;
import static io.wharf.bench.mixed.DashboardShapes.WATCH_LIST;

import io.wharf.bench.model.Counter;
import io.wharf.bench.model.HotKeys;
import io.wharf.bench.model.Selection;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.Windows;
import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import io.wharf.bench.shipments.Zipf;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Draws the shapes and parameters of dashboard queries. Times are positions on the baseline's data clock. Thread-safe. */
final class DashboardQueries {
    /**
     * @param selectRows maps the value of {@code now()} in microseconds to the selected rows; it is called after the response
     * @param returnsNow whether the answer's last column is {@code now()}
     * @param scanCount the model of the answer's last column, if that is a hot key's {@code scan_count}
     */
    record Query(
            List<Object> parameters,
            LongFunction<Selection> selectRows,
            boolean returnsNow,
            @Nullable Counter scanCount) {
        Query(List<Object> parameters, Selection selection, @Nullable Counter scanCount) {
            this(parameters, _ -> selection, false, scanCount);
        }
    }

    /** @param weight the relative frequency of this shape */
    record Template(Shape shape, int weight, Function<SplittableRandom, Query> createQuery) {}

    private static final int MINUTE = 60 * Dataset.ROWS_PER_SECOND;
    private static final int DAY = 24 * 60 * MINUTE;
    private static final int WATCH_LIST_SIZE = 10;

    private final TableModel model;
    private final Windows windows;
    private final HotKeys hotKeys;
    private final int firstPosition;
    private final Zipf rowAges;
    private final List<Template> templates;
    private final List<Template> weightedTemplates;

    /** Lookups and past windows reach {@code reachedRowCount} rows into the history. If {@code statementCount} is positive, that many generated statements replace the standard ones. */
    DashboardQueries(TableModel model, HotKeys hotKeys, int reachedRowCount, int statementCount) {
        this.firstPosition = Math.max(0, model.getDataset().getHistoryEnd() - reachedRowCount);
        this.rowAges = new Zipf(model.getDataset().getHistoryEnd() - firstPosition);
        this.model = model;
        this.windows = new Windows(model);
        this.hotKeys = hotKeys;
        List<Template> lookups = List.of(
                new Template(
                        model.getDataset().isRealistic() ? DashboardShapes.SHIPMENT_DETAILS : SHIPMENT,
                        12,
                        random -> lookUpRows(drawPosition(random))),
                new Template(TRACKED_SHIPMENT, 12, this::lookUpHotKey),
                new Template(NEW_SHIPMENT_ROUTE, 8, random -> lookUpRows(getNow() - 1 - random.nextInt(5 * MINUTE))),
                new Template(
                        WATCH_LIST,
                        4,
                        random -> lookUpRows(IntStream.generate(() -> drawPosition(random))
                                .limit(WATCH_LIST_SIZE)
                                .toArray())));
        List<Template> windowTemplates = model.getDataset().isRealistic()
                ? new WindowQueries(model, windows).listTemplates()
                : listBaselineWindows();
        List<Template> searches =
                model.getDataset().isWide() ? new HistorySearches(model, windows).listTemplates() : List.of();
        List<Template> wideLookups = model.getDataset().isWide()
                ? List.of(new Template(DashboardShapes.WIDE_SHIPMENT, 1, this::lookUpHotKey))
                : List.of();
        List<Template> standard = statementCount > 0
                ? new GeneratedStatements(model, windows, lookups.getFirst().createQuery())
                        .generateTemplates(statementCount)
                : Stream.concat(lookups.stream(), windowTemplates.stream()).toList();
        this.templates =
                Stream.of(standard, searches, wideLookups).flatMap(List::stream).toList();
        this.weightedTemplates = templates.stream()
                .flatMap(template -> Collections.nCopies(template.weight(), template).stream())
                .toList();
    }

    private List<Template> listBaselineWindows() {
        return List.of(
                new Template(
                        CUSTOMER_TOTALS, 10, random -> selectCustomerWindow(CUSTOMER_TOTALS, random, getNow(), DAY)),
                new Template(CUSTOMER_STATUSES, 8, random -> selectCustomerPastDay(CUSTOMER_STATUSES, random)),
                new Template(
                        CUSTOMER_HOURS, 6, random -> selectCustomerWindow(CUSTOMER_HOURS, random, getNow(), DAY / 4)),
                new Template(CUSTOMER_CARRIERS, 5, random -> selectCustomerPastDay(CUSTOMER_CARRIERS, random)),
                new Template(
                        CUSTOMER_LATEST, 10, random -> selectCustomerWindow(CUSTOMER_LATEST, random, getNow(), DAY)),
                new Template(CUSTOMER_TOP_CHARGES, 5, random -> selectCustomerPastDay(CUSTOMER_TOP_CHARGES, random)),
                new Template(
                        RECENT_STATUSES,
                        6,
                        random -> selectWindow(RECENT_STATUSES, getNow() - random.nextInt(MINUTE), 5 * MINUTE)),
                new Template(
                        RECENT_REGIONS,
                        4,
                        _ -> selectWindow(RECENT_REGIONS, getNow() / (5 * MINUTE) * (5 * MINUTE), 5 * MINUTE)),
                new Template(RECENT_TOP_CUSTOMERS, 3, _ -> selectWindow(RECENT_TOP_CUSTOMERS, getNow(), MINUTE)),
                new Template(RECENT_HEAVIEST, 3, _ -> selectWindow(RECENT_HEAVIEST, getNow(), 5 * MINUTE)),
                new Template(CARRIER_SERVICES, 4, this::selectCarrierWindow));
    }

    List<Template> getTemplates() {
        return templates;
    }

    Template drawTemplate(SplittableRandom random) {
        return weightedTemplates.get(random.nextInt(weightedTemplates.size()));
    }

    static int drawCustomer(SplittableRandom random) {
        return 1 + Shipment.CUSTOMER_DISTRIBUTION.getRank(random.nextLong());
    }

    private int getNow() {
        return model.getAcknowledgedEnd();
    }

    private int drawPosition(SplittableRandom random) {
        return model.getDataset().hasLongHistory()
                ? getNow() - 1 - rowAges.getRank(random.nextLong())
                : random.nextInt(firstPosition, getNow());
    }

    private Query lookUpRows(int... positions) {
        List<Object> keys =
                Arrays.stream(positions).mapToObj(model.getDataset()::getKey).toList();
        return new Query(keys, Selection.selectPositions(positions), null);
    }

    private Query lookUpHotKey(SplittableRandom random) {
        HotKeys.HotKey key = hotKeys.drawKey(random);
        return new Query(
                List.of(model.getDataset().getKey(key.position())),
                Selection.selectPositions(key.position()),
                key.scanCount());
    }

    /** Selects a calendar day, so that busy customers repeat their parameters. */
    private Query selectCustomerPastDay(Shape shape, SplittableRandom random) {
        int firstDay = Math.ceilDiv(model.getIndexedStart(), DAY);
        int dayEnd = (firstDay + random.nextInt(Math.max(1, getNow() / DAY - firstDay)) + 1) * DAY;
        return selectCustomerWindow(shape, random, Math.min(dayEnd, getNow()), DAY);
    }

    private Query selectCustomerWindow(Shape shape, SplittableRandom random, int end, int length) {
        int customerId = drawCustomer(random);
        return new Query(
                List.of(customerId, Dataset.getTime(end - length), Dataset.getTime(end)),
                _ -> windows.selectCustomerPositionRange(shape, customerId, end - length, end),
                false,
                null);
    }

    private Query selectWindow(Shape shape, int end, int length) {
        return new Query(
                List.of(Dataset.getTime(end - length), Dataset.getTime(end)),
                _ -> windows.selectPositionRange(shape, end - length, end),
                false,
                null);
    }

    private Query selectCarrierWindow(SplittableRandom random) {
        int carrierId = 1 + random.nextInt(Dimensions.CARRIER_COUNT);
        int end = random.nextInt(firstPosition, getNow());
        int start = end - 10 * MINUTE;
        Selection selection =
                Selection.filterRange(model.getDataset(), start, end, row -> row.getCarrierId() == carrierId);
        return new Query(List.of(carrierId, Dataset.getTime(start), Dataset.getTime(end)), selection, null);
    }
}
