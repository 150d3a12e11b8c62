package io.wharf.bench.mixed;

import static io.wharf.bench.mixed.StatementTerms.drawTerms;
import static io.wharf.bench.mixed.StatementTerms.listColumns;

import com.google.common.base.Suppliers;
import io.wharf.bench.mixed.DashboardQueries.Query;
import io.wharf.bench.mixed.DashboardQueries.Template;
import io.wharf.bench.mixed.StatementTerms.Term;
import io.wharf.bench.model.Column;
import io.wharf.bench.model.Shape;
import io.wharf.bench.model.TableModel;
import io.wharf.bench.model.WindowAggregates;
import io.wharf.bench.model.Windows;
import io.wharf.bench.shipments.WallClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates thousands of distinct dashboard statements for a realistic dataset, from random projections, filters, groupings, joins and windows. */
final class GeneratedStatements {
    static final int MAX_STATEMENT_COUNT = 10_000;

    /** In the name of a shape, this precedes the part that only distinguishes fingerprints, and that reports omit. */
    static final char VARIANT_SEPARATOR = '#';

    private static final List<Integer> WINDOW_MINUTES = List.of(1, 2, 5, 10, 15);
    private static final int MAX_CUSTOMER_MINUTES = 5;

    private final TableModel model;
    private final Windows windows;
    private final Function<SplittableRandom, Query> createLookup;
    private final SplittableRandom random;
    private final List<WindowAggregates.FilteredShape> aggregateShapes = new ArrayList<>();
    private final Supplier<WindowAggregates> aggregates = Suppliers.memoize(this::createAggregates);

    /** {@code createLookup} draws the key of a statement that reads one shipment. */
    GeneratedStatements(TableModel model, Windows windows, Function<SplittableRandom, Query> createLookup) {
        this.model = model;
        this.windows = windows;
        this.createLookup = createLookup;
        this.random = new SplittableRandom(model.getDataset().getSeed());
    }

    /** Returns {@code count} templates with distinct texts and equal weights. It is called once. */
    List<Template> generateTemplates(int count) {
        Map<String, Template> templatesBySql = new LinkedHashMap<>();
        Iterator<Template> windowAggregates = Stream.generate(this::generateWindowAggregates)
                .flatMap(List::stream)
                .iterator();
        while (templatesBySql.size() < count) {
            // A multiplier without a common divisor with 100 visits each percentile once.
            int percentile = templatesBySql.size() * 37 % 100;
            Template template;
            if (percentile < 40) {
                template = windowAggregates.next();
            } else if (percentile < 70) {
                template = generateLookup();
            } else if (percentile < 85) {
                template = generateCustomerAggregate();
            } else {
                template = generateTopRows(percentile < 97);
            }
            templatesBySql.putIfAbsent(template.shape().sql(), template);
        }
        var _ = aggregates.get();
        return List.copyOf(templatesBySql.values());
    }

    private WindowAggregates createAggregates() {
        return new WindowAggregates(
                model,
                windows,
                aggregateShapes,
                getWindowStart(WallClock.getCurrentMicros(), WINDOW_MINUTES.getLast() + 1));
    }

    /** The bound is exclusive, so the window starts one microsecond after it. */
    private static long getWindowStart(long nowMicros, int minutes) {
        return nowMicros - minutes * StatementTerms.MINUTE_MICROS + 1;
    }

    private Template generateLookup() {
        List<Term> outputs = drawTerms(StatementTerms.ALL_COLUMNS, random.nextInt(2, 8), random);
        String sql = "SELECT " + joinSql(outputs) + formatSource(outputs) + " WHERE s.shipment_id = ?";
        return new Template(
                Shape.createRows("lookup", sql, listColumns(outputs).toArray(Column[]::new)), 1, createLookup);
    }

    /** Returns one aggregate over two of the windows. */
    private List<Template> generateWindowAggregates() {
        List<Term> keys = drawTerms(StatementTerms.KEYS, Math.min(2, random.nextInt(1, 7) / 2), random);
        List<Term> filters = drawTerms(StatementTerms.FILTERS, random.nextInt(keys.size() == 2 ? 2 : 3), random);
        List<Term> sums = drawTerms(StatementTerms.SUMS, random.nextInt(1, 4), random);
        Shape shape = createAggregate("", keys, sums);
        int shapeIndex = aggregateShapes.size();
        aggregateShapes.add(new WindowAggregates.FilteredShape(shape, listColumns(filters)));
        String name = Stream.concat(keys.stream(), filters.stream())
                        .allMatch(term -> term.join().isEmpty())
                ? "window_aggregate"
                : "window_join";
        return random.ints(0, WINDOW_MINUTES.size())
                .distinct()
                .limit(2)
                .map(WINDOW_MINUTES::get)
                .mapToObj(minutes -> new Template(
                        shape.withName(name + VARIANT_SEPARATOR + minutes)
                                .withSql(formatAggregate(keys, sums, filters, formatWindow(false, minutes))),
                        1,
                        _ -> new Query(
                                List.of(),
                                now -> aggregates.get().selectRows(shapeIndex, getWindowStart(now, minutes)),
                                true,
                                null)))
                .toList();
    }

    /** The model keeps blocks for each customer and each variant of the fingerprint, so most of the variety is in the order and the window. */
    private Template generateCustomerAggregate() {
        List<Term> keys = drawTerms(StatementTerms.CUSTOMER_KEYS, Math.min(1, random.nextInt(7)), random);
        List<Term> filters = drawTerms(StatementTerms.CUSTOMER_FILTERS, random.nextInt(3), random);
        List<Term> sums = StatementTerms.SUMS.subList(0, random.nextInt(2, 4));
        String name = "customer_aggregate" + VARIANT_SEPARATOR + formatAggregate(keys, sums, filters, "");
        int minutes = random.nextInt(1, MAX_CUSTOMER_MINUTES + 1);
        Shape shape = new WindowAggregates.FilteredShape(createAggregate(name, keys, sums), listColumns(filters))
                .multiplySums();
        String order = "";
        if (!keys.isEmpty()) {
            int sortPosition = random.nextInt(1, sums.size() + 2);
            boolean descending = random.nextBoolean();
            order = " ORDER BY " + sortPosition + (descending ? " DESC" : "");
            Comparator<long[]> rowOrder = StatementTerms.createRowOrder(concatenateTerms(keys, sums), sortPosition - 1);
            shape = shape.withRowOrder(descending ? rowOrder.reversed() : rowOrder);
        }
        return createCustomerTemplate(
                shape.withSql(formatAggregate(keys, sums, filters, formatWindow(true, minutes)) + order), minutes);
    }

    /** A check reads only the sort values of a block, so the projections share one name. */
    private Template generateTopRows(boolean hasCustomer) {
        Term sortKey = random.nextBoolean()
                ? StatementTerms.CHARGE
                : hasCustomer ? StatementTerms.CREATED_AT : StatementTerms.WEIGHT;
        List<Term> outputs = concatenateTerms(
                List.of(StatementTerms.SHIPMENT_ID, sortKey),
                drawTerms(StatementTerms.OWN_COLUMNS, random.nextInt(1, 4), random));
        int minutes = random.nextInt(1, MAX_CUSTOMER_MINUTES + 1);
        int limit = random.nextBoolean() ? 10 : 20;
        String sql = "SELECT %s, now()%s WHERE %s ORDER BY %s DESC LIMIT %d"
                .formatted(
                        joinSql(outputs),
                        formatSource(outputs),
                        formatWindow(hasCustomer, minutes),
                        sortKey.sql(),
                        limit);
        String name = (hasCustomer ? "customer_top_rows" : "window_top_rows") + VARIANT_SEPARATOR + sortKey.sql();
        Shape shape = Shape.createRows(name, sql, listColumns(outputs).toArray(Column[]::new))
                .withTopRows(1, limit);
        return hasCustomer
                ? createCustomerTemplate(shape, minutes)
                : new Template(
                        shape,
                        1,
                        _ -> new Query(
                                List.of(),
                                now -> windows.selectAllRows(shape, getWindowStart(now, minutes)),
                                true,
                                null));
    }

    private Template createCustomerTemplate(Shape shape, int minutes) {
        return new Template(shape, 1, parameters -> {
            int customerId = DashboardQueries.drawCustomer(parameters);
            return new Query(
                    List.of(customerId),
                    now -> windows.selectCustomerRows(shape, customerId, getWindowStart(now, minutes), Windows.NO_END),
                    true,
                    null);
        });
    }

    private static Shape createAggregate(String name, List<Term> keys, List<Term> sums) {
        return Shape.createAggregate(
                name, "", listColumns(keys), listColumns(sums).toArray(Column[]::new));
    }

    private static String formatAggregate(List<Term> keys, List<Term> sums, List<Term> filters, String window) {
        return "SELECT " + joinSql(concatenateTerms(keys, sums)) + ", now()"
                + formatSource(concatenateTerms(keys, filters))
                + " WHERE " + window
                + filters.stream().map(filter -> " AND " + filter.sql()).collect(Collectors.joining())
                + (keys.isEmpty() ? "" : " GROUP BY " + joinSql(keys));
    }

    private static String formatWindow(boolean hasCustomer, int minutes) {
        return (hasCustomer ? "s.customer_id = ? AND " : "") + "s.created_at > now() - interval '" + minutes
                + " minutes'";
    }

    private static String formatSource(List<Term> terms) {
        return " FROM shipments s" + terms.stream().map(Term::join).distinct().collect(Collectors.joining());
    }

    private static String joinSql(List<Term> terms) {
        return terms.stream().map(Term::sql).collect(Collectors.joining(", "));
    }

    private static List<Term> concatenateTerms(List<Term> first, List<Term> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
