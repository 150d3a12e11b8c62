package io.wharf.bench.mixed;

import io.wharf.bench.model.Column;
import io.wharf.bench.shipments.Dimensions;
import io.wharf.bench.shipments.Shipment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts from which {@link GeneratedStatements} are assembled. */
final class StatementTerms {
    /** An SQL expression over {@code shipments s}, the join that it needs, and its value in the model. A condition has the value 1 or 0. */
    record Term(String sql, String join, Column column) {
        Term(String sql, Column column) {
            this(sql, "", column);
        }

        /** Returns the condition whose SQL is this term's and {@code suffix}. */
        Term createCondition(String suffix, LongPredicate accepts) {
            return new Term(sql + " " + suffix, join, row -> accepts.test(column.getCode(row)) ? 1 : 0);
        }

        Term createEquality(String value) {
            return createCondition("= '" + value + "'", code -> code == value.hashCode());
        }
    }

    static final long MINUTE_MICROS = 60_000_000;

    private static final String CARRIERS = " JOIN carriers c ON c.carrier_id = s.carrier_id";
    private static final String ORIGINS = " JOIN locations o ON o.location_id = s.origin_id";
    private static final String DESTINATIONS = " LEFT JOIN locations d ON d.location_id = s.destination_id";
    private static final String CUSTOMERS = " JOIN customers u ON u.customer_id = s.customer_id";

    static final Term SHIPMENT_ID = new Term("s.shipment_id", Column.SHIPMENT_ID);
    static final Term CREATED_AT = new Term("s.created_at", Column.CREATED_AT);
    static final Term CHARGE = new Term("s.charge", Column.CHARGE);
    static final Term WEIGHT = new Term("s.weight_grams", Column.WEIGHT);

    private static final Term STATUS = new Term("s.status", Column.STATUS);
    private static final Term SERVICE_LEVEL = new Term("s.service_level", Column.SERVICE_LEVEL);
    private static final Term CHANNEL =
            new Term("s.attributes->>'channel'", row -> row.getChannel().hashCode());
    private static final Term CARRIER_ID = new Term("s.carrier_id", Shipment::getCarrierId);
    private static final Term CARRIER = new Term("c.name", CARRIERS, Column.CARRIER_NAME);
    private static final Term MODE = new Term(
            "c.mode", CARRIERS, row -> Dimensions.getMode(row.getCarrierId()).hashCode());
    private static final Term ORIGIN_REGION = new Term(
            "o.region", ORIGINS, row -> Dimensions.getRegion(row.getOriginId()).hashCode());
    private static final Term DESTINATION_REGION = new Term(
            "d.region",
            DESTINATIONS,
            row -> Dimensions.getRegion(row.getDestinationId()).hashCode());
    private static final Term SEGMENT = new Term(
            "u.segment",
            CUSTOMERS,
            row -> Dimensions.getSegment(row.getCustomerId()).hashCode());
    private static final Term MINUTE = new Term(
            "date_trunc('minute', s.created_at)",
            row -> Math.floorDiv(row.getCreatedMicros(), MINUTE_MICROS) * MINUTE_MICROS);

    /** The columns of {@code shipments}, apart from its key and those by which statements sort. */
    static final List<Term> OWN_COLUMNS = List.of(
            STATUS,
            SERVICE_LEVEL,
            CHANNEL,
            CARRIER_ID,
            new Term("s.customer_id", Column.CUSTOMER_ID),
            new Term("s.origin_id", Shipment::getOriginId),
            new Term("s.destination_id", Shipment::getDestinationId),
            new Term("s.tracking_code", Column.TRACKING_CODE),
            new Term("s.declared_value", Column.DECLARED_VALUE));

    static final List<Term> ALL_COLUMNS = Stream.concat(
                    OWN_COLUMNS.stream(),
                    Stream.of(CREATED_AT, CHARGE, WEIGHT, CARRIER, ORIGIN_REGION, DESTINATION_REGION, SEGMENT))
            .toList();

    static final List<Term> CUSTOMER_KEYS = List.of(STATUS, SERVICE_LEVEL, CHANNEL, CARRIER, MODE, MINUTE);

    /** The values of those {@link #CUSTOMER_KEYS} that are text, by their codes. */
    private static final Map<Long, String> KEY_TEXTS = Stream.concat(
                    Shipment.streamCategories(),
                    IntStream.rangeClosed(1, Dimensions.CARRIER_COUNT)
                            .boxed()
                            .flatMap(id -> Stream.of(Dimensions.getCarrierName(id), Dimensions.getMode(id))))
            .distinct()
            .collect(Collectors.toMap(text -> (long) text.hashCode(), text -> text));

    static final List<Term> KEYS = Stream.concat(
                    CUSTOMER_KEYS.stream(), Stream.of(ORIGIN_REGION, DESTINATION_REGION, SEGMENT))
            .toList();

    /** Each is positive for every row. */
    static final List<Term> SUMS = List.of(
            new Term("count(*)", Column.COUNT),
            new Term("sum(s.charge)", Column.CHARGE),
            new Term("sum(s.weight_grams)", Column.WEIGHT),
            new Term("sum(s.declared_value)", Column.DECLARED_VALUE));

    static final List<Term> CUSTOMER_FILTERS = List.of(
            STATUS.createCondition("<> 'delivered'", code -> code != "delivered".hashCode()),
            SERVICE_LEVEL.createEquality("express"));

    static final List<Term> FILTERS = Stream.concat(
                    CUSTOMER_FILTERS.stream(),
                    Stream.of(
                            STATUS.createEquality("in_transit"),
                            STATUS.createCondition(
                                    "IN ('customs', 'exception')",
                                    code -> code == "customs".hashCode() || code == "exception".hashCode()),
                            SERVICE_LEVEL.createEquality("economy"),
                            CHANNEL.createEquality("edi"),
                            CARRIER_ID.createCondition("= 7", id -> id == 7),
                            CARRIER_ID.createCondition("IN (1, 2, 3)", id -> id <= 3),
                            MODE.createEquality("air"),
                            ORIGIN_REGION.createEquality("Europe"),
                            DESTINATION_REGION.createEquality("East Asia"),
                            SEGMENT.createEquality("retail"),
                            WEIGHT.createCondition("> 2000", grams -> grams > 2000),
                            CHARGE.createCondition("< 100", cents -> cents < 10_000)))
            .toList();

    private StatementTerms() {}

    /** Returns {@code count} of {@code terms}, in their order. */
    static List<Term> drawTerms(List<Term> terms, int count, SplittableRandom random) {
        return random.ints(0, terms.size())
                .distinct()
                .limit(count)
                .sorted()
                .mapToObj(terms::get)
                .toList();
    }

    /** Returns the ascending order of coded rows by {@code outputs.get(index)}, a sum or one of {@link #CUSTOMER_KEYS}. */
    static Comparator<long[]> createRowOrder(List<Term> outputs, int index) {
        Term term = outputs.get(index);
        return SUMS.contains(term) || term.equals(MINUTE)
                ? Comparator.comparingLong(row -> row[index])
                : Comparator.comparing(row -> KEY_TEXTS.getOrDefault(row[index], ""));
    }

    static List<Column> listColumns(List<Term> terms) {
        return terms.stream().map(Term::column).toList();
    }
}
