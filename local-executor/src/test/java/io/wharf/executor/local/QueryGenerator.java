package io.wharf.executor.local;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates dashboard-like queries over the tables of {@link MutatingDatabase}. */
public final class QueryGenerator {
    /** {@code ordered} tells whether the query determines the order of its rows. */
    public record Query(String sql, List<Object> parameters, boolean ordered) {}

    private static final List<String> GROUP_KEYS = List.of(
            "f.status",
            "f.customer",
            "f.flag",
            "f.shipped",
            "f.quantity % 3",
            "(f.quantity - 50) / 7",
            "upper(f.status) || '!'",
            "f.created::timestamptz::date",
            "date_trunc('day', (f.created + interval '9 days')::timestamptz)",
            "date_bin('7 minutes', f.created, timestamp '2026-03-07 10:00:01')",
            "f.weight * f.quantity - 1",
            "date_trunc('hour', f.created)",
            "coalesce(f.status, 'none')",
            "f.price",
            "CASE WHEN f.quantity > 50 THEN 'large' WHEN f.flag THEN f.status END");
    private static final List<String> AGGREGATES = List.of(
            "count(*)",
            "count(f.status)",
            "sum(f.quantity)",
            "sum(f.price)",
            "sum(f.id)",
            "avg(f.price)",
            "avg(f.quantity)",
            "min(f.created)",
            "max(f.price)",
            "max(f.note)",
            "min(f.status)",
            "sum(f.weight)",
            "sum(f.price * f.quantity)",
            "sum(f.amount)",
            "count(*) FILTER (WHERE f.flag)",
            "bool_or(f.flag)",
            "sum(CASE WHEN f.status = 'open' THEN f.quantity ELSE 0 END)",
            "count(DISTINCT f.status)",
            "count(DISTINCT f.customer) FILTER (WHERE f.flag)",
            "sum(DISTINCT f.quantity)",
            "sum((f.price * 3 - f.quantity)::numeric(12, 1))",
            "max(f.price::integer + f.customer)");
    private static final List<String> SORT_KEYS = List.of(
            "f.created",
            "f.price",
            "f.quantity",
            "f.status",
            "f.weight",
            "f.shipped",
            "f.id",
            "f.note",
            "f.quantity + f.customer");
    private static final List<String> ORDERED_AGGREGATES = List.of(
            "percentile_cont(0.25) WITHIN GROUP (ORDER BY f.weight)",
            "percentile_cont(0.5) WITHIN GROUP (ORDER BY f.quantity DESC)",
            "percentile_disc(0.9) WITHIN GROUP (ORDER BY f.price DESC)",
            "mode() WITHIN GROUP (ORDER BY f.status)",
            "string_agg(DISTINCT f.status, ',' ORDER BY f.status)",
            "string_agg(f.status, '' ORDER BY f.id DESC) FILTER (WHERE f.quantity > 50)",
            "array_agg(f.price ORDER BY f.price DESC NULLS LAST)",
            "json_agg(f.status ORDER BY f.id)::text",
            "round(stddev(f.weight)::numeric, 6)",
            "var_pop(f.price)",
            "count(*)");
    private static final List<String> PEER_WINDOW_FUNCTIONS = List.of(
            "rank()", "dense_rank()", "count(*) FILTER (WHERE f.flag)", "sum(f.price)", "max(f.note)", "cume_dist()");
    private static final List<String> ROW_WINDOW_FUNCTIONS = List.of(
            "row_number()",
            "lag(f.price)",
            "lag(f.price, 2, 0.005)",
            "lead(f.status, 1, 'longer than the column')",
            "lead(f.quantity, f.quantity % 3, -1)",
            "first_value(f.note)",
            "last_value(f.status)",
            "avg(f.quantity)",
            "min(f.weight)",
            "count(f.flag)");
    private static final List<String> ROW_FRAMES = List.of(
            "",
            "ROWS 3 PRECEDING",
            "ROWS BETWEEN 2 FOLLOWING AND 4 FOLLOWING",
            "ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING");
    private static final List<String> TIME_BUCKETS = List.of(
            "f.created::date",
            "date_trunc('hour', f.created)",
            "date_trunc('day', f.created::timestamptz)",
            "(f.created AT TIME ZONE 'Asia/Tokyo')::date");
    private static final List<String> DIRECTIONS = List.of("", " DESC", " NULLS FIRST", " DESC NULLS LAST");
    private static final List<String> JOINS = List.of(
            " JOIN customers c ON c.id = f.customer",
            " JOIN customers c ON c.id = f.customer AND c.name = 'customer 3'",
            " JOIN customers c ON c.id = f.customer JOIN customers p ON p.id = c.tier AND p.id = 2 AND p.tier >= 0",
            " LEFT JOIN customers c ON c.id = f.customer AND c.tier > 1",
            " JOIN customers c ON c.tier = f.quantity AND c.id < 30",
            " JOIN (SELECT id, upper(name) AS name, 7 AS tier FROM customers) c ON c.id = f.customer",
            " LEFT JOIN (SELECT id, name, 7 AS tier FROM customers WHERE tier = 2) c ON c.id = f.customer AND f.quantity > 20");

    private final Random random;
    private final List<Object> parameters = new ArrayList<>();

    public QueryGenerator(long seed) {
        random = new Random(seed);
    }

    public Query generateQuery() {
        parameters.clear();
        boolean joined = random.nextInt(3) == 0;
        String source = " FROM facts f" + (joined ? choose(JOINS) : "") + generateFilter();
        String dimension = joined ? ", c.name, c.tier" : "";
        return switch (random.nextInt(14)) {
            case 0, 1, 2 ->
                createQuery(
                        "SELECT " + choose(GROUP_KEYS) + ", " + choose(AGGREGATES) + ", " + choose(AGGREGATES)
                                + dimension + source + " GROUP BY 1" + dimension
                                + (random.nextInt(4) == 0 ? " HAVING count(*) > 3" : ""),
                        false);
            case 3, 4 -> createQuery("SELECT " + choose(AGGREGATES) + ", " + choose(AGGREGATES) + source, false);
            case 5, 6, 7 ->
                createQuery(
                        "SELECT f.*" + dimension + source + " ORDER BY " + choose(SORT_KEYS) + choose(DIRECTIONS)
                                + ", f.id" + dimension + " LIMIT " + choose(List.of(1, 10, 200)) + " OFFSET "
                                + choose(List.of(0, 0, 3)),
                        true);
            case 8 -> createQuery("SELECT f.id, f.note, f.price" + dimension + source + " AND f.quantity < 5", false);
            case 9 -> createQuery(generateSubqueryForm(), false);
            case 10, 11 -> createQuery(generateWindowForm(), false);
            default -> createQuery(generateReportForm(), false);
        };
    }

    private Query createQuery(String sql, boolean ordered) {
        return new Query(sql, List.copyOf(parameters), ordered);
    }

    private String generateSubqueryForm() {
        String filter = generateFilter();
        return switch (random.nextInt(6)) {
            case 0 ->
                "SELECT c.id, (SELECT " + choose(AGGREGATES) + " FROM facts f" + filter
                        + " AND f.customer = c.id) FROM customers c WHERE c.id < 6";
            case 1 ->
                "SELECT c.id FROM customers c WHERE c.id < 40 AND NOT EXISTS (SELECT 1 FROM facts f" + filter
                        + " AND f.customer = c.id)";
            case 2 ->
                "SELECT c.id, count(f.id) FROM customers c LEFT JOIN (SELECT * FROM facts f" + filter
                        + ") f ON f.customer = c.id WHERE c.tier = 1 GROUP BY c.id";
            case 3 ->
                "WITH totals AS (SELECT f.status, count(*) AS total FROM facts f" + filter
                        + " GROUP BY 1) SELECT * FROM totals WHERE status <> 'lost' UNION ALL SELECT 'all', max(total) FROM totals";
            case 4 ->
                "SELECT count(*), sum(f.price) FROM customers c, facts f" + filter
                        + " AND c.id = f.customer AND c.id = " + generateValue(3);
            default ->
                "SELECT v.key, f.price FROM (VALUES (1), (NULL), (" + generateValue(30_000)
                        + "), (1), (-5)) v(key) LEFT JOIN facts f ON f.id = v.key";
        };
    }

    private String generateWindowForm() {
        String partition = choose(List.of("", "PARTITION BY f.status", "PARTITION BY f.flag, f.shipped"));
        String order = partition + " ORDER BY " + choose(SORT_KEYS) + choose(DIRECTIONS);
        String byPeers = choose(PEER_WINDOW_FUNCTIONS) + " OVER ("
                + choose(List.of(partition, order, order + " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING")) + ")";
        String byRows = choose(ROW_WINDOW_FUNCTIONS) + " OVER (" + order + ", f.id " + choose(ROW_FRAMES) + ")";
        return "SELECT * FROM (SELECT f.id, f.status, " + byPeers + " a, " + byRows + " b FROM facts f"
                + generateSelectiveFilter() + ") w"
                + choose(List.of("", " WHERE status = 'open'", " WHERE id % 2 = 0"));
    }

    private String generateReportForm() {
        String source = " FROM facts f" + generateSelectiveFilter();
        return switch (random.nextInt(12)) {
            case 0 ->
                "SELECT * FROM (SELECT DISTINCT ON (f.status) f.status, f.id, f.price" + source + " ORDER BY f.status, "
                        + choose(SORT_KEYS) + choose(DIRECTIONS) + ", f.id) d WHERE "
                        + choose(List.of("status <> 'lost'", "price > 20"));
            case 1 ->
                "SELECT c.id, l.* FROM customers c " + choose(List.of("LEFT", ""))
                        + " JOIN LATERAL (SELECT f.id, f.note FROM facts f" + generateFilter()
                        + " AND f.customer = c.id ORDER BY f.created DESC, f.id LIMIT 2) l ON l.id % 3 > 0 WHERE c.id BETWEEN 20 AND 28";
            case 2 ->
                "SELECT d, n, t.total FROM generate_series(timestamp '2026-03-07', '2026-03-08', '3 hours') WITH ORDINALITY s(d, n) "
                        + choose(List.of("LEFT", "FULL"))
                        + " JOIN (SELECT date_trunc('hour', f.created) AS bucket, count(*) AS total" + source
                        + " GROUP BY 1) t ON t.bucket = d";
            case 3 ->
                "SELECT * FROM (SELECT f.status, f.quantity" + source
                        + choose(List.of(" UNION", " UNION ALL", " EXCEPT", " INTERSECT"))
                        + " SELECT f.status, f.quantity FROM facts f" + generateSelectiveFilter()
                        + ") u WHERE quantity > 30";
            case 4 ->
                "SELECT f.status, f.flag, " + choose(AGGREGATES) + source + " GROUP BY "
                        + choose(List.of("ROLLUP (1, 2)", "1, CUBE (2)")) + " HAVING f.status IS DISTINCT FROM 'open'";
            case 6 ->
                "SELECT f.id" + source + " AND " + choose(List.of("", "NOT "))
                        + "EXISTS (SELECT * FROM facts g WHERE g.id = f.id + f.quantity AND g.flag AND g.price > f.price)";
            case 7 ->
                "WITH selected AS (SELECT *" + source
                        + ") SELECT status, count(*), (SELECT max(price) FROM selected) FROM selected GROUP BY 1";
            case 8 ->
                "SELECT f.id, c.name FROM facts f LEFT JOIN customers c ON c.id = f.quantity"
                        + generateSelectiveFilter() + " AND c.tier "
                        + choose(List.of("= 1", "IN (1, 2)", "IS NULL", "IS DISTINCT FROM 1"));
            case 9 ->
                "SELECT f.id, c.name, l.total FROM facts f LEFT JOIN customers c ON c.id = f.quantity LEFT JOIN LATERAL (SELECT count(*) AS total FROM customers WHERE id = c.tier) l ON true"
                        + generateSelectiveFilter() + " ORDER BY " + choose(List.of("f.price", "c.name"))
                        + ", f.id LIMIT 7 OFFSET 2";
            case 5 ->
                "SELECT k, f.note FROM " + choose(List.of("unnest(ARRAY[5, NULL, 70])", "generate_series(3, 9)"))
                        + " k LEFT JOIN facts f ON f.id = k";
            default ->
                "SELECT f.flag, " + choose(ORDERED_AGGREGATES) + ", " + choose(ORDERED_AGGREGATES) + source
                        + " GROUP BY 1";
        };
    }

    private String generateSelectiveFilter() {
        return generateFilter() + " AND f.customer = 20 + " + generateValue(20);
    }

    private String generateFilter() {
        StringBuilder filter = new StringBuilder(" WHERE true");
        for (int count = random.nextInt(4); count > 0; count--) {
            filter.append(" AND ").append(generateCondition());
        }
        return filter.toString();
    }

    private String generateCondition() {
        String operator = choose(List.of(" < ", " <= ", " > ", " >= ", " = ", " <> "));
        return switch (random.nextInt(30)) {
            case 0, 1, 2 -> "f.customer = " + generateValue(4);
            case 3, 4 -> "f.created" + operator + generateTimestamp();
            case 5 -> "f.created BETWEEN " + generateTimestamp() + " AND " + generateTimestamp();
            case 6 -> "f.id" + operator + generateValue(100_000);
            case 7 -> "f.id IN (" + generateValue(50_000) + ", " + generateValue(100) + ", NULL, 7, 7)";
            case 8 -> "f.status = " + choose(List.of("'open'", "'lost'", "'absent'"));
            case 9 -> "f.price" + operator + choose(List.of("12.505", "50", "99.9", "-1"));
            case 10 -> "f.shipped" + operator + generateTimestamp() + choose(List.of("", "::timestamptz", "::date"));
            case 11 ->
                "f.quantity "
                        + choose(List.of(
                                "IN (1, 2, 3.5)",
                                "NOT IN (1, 2)",
                                "NOT IN (1, NULL)",
                                "= ANY (ARRAY[4, 5])",
                                "IS NULL",
                                "IS DISTINCT FROM 3"));
            case 12 -> "(" + generateCondition() + " OR NOT (" + generateCondition() + "))";
            case 13 ->
                "f.customer " + choose(List.of("IN", "NOT IN")) + " (SELECT id FROM customers WHERE tier = "
                        + generateValue(4) + ")";
            case 14 ->
                "f.note " + choose(List.of("= 'note 77'", "IN ('note 1', 'note 9000')", "LIKE '%99'", "> 'note 8'"));
            case 15 -> "f.weight" + operator + "12.25";
            case 17 -> "(f.customer = " + generateValue(40) + " OR f.note = 'note 5' OR f.id IN (1, 60000))";
            case 18 -> "(" + generateValue(2) + " = 0 OR " + generateCondition() + ")";
            case 19 -> "(f.created, f.id)" + operator + "(" + generateTimestamp() + ", 40000)";
            case 20 ->
                choose(TIME_BUCKETS) + operator + "date_trunc('" + choose(List.of("hour", "day")) + "', "
                        + generateTimestamp() + ")";
            case 21 ->
                choose(List.of(
                        "f.note LIKE 'note 77%'",
                        "f.note LIKE 'note\\ 9_1'", "f.status LIKE 'lo%'", "f.note ^@ 'note 123'"));
            case 22 -> "(f.quantity < " + generateValue(5) + " OR f.quantity BETWEEN 7 AND 9 AND f.flag)";
            case 24, 25 -> generateTupleList();
            case 26 ->
                choose(List.of(
                        "upper(f.note) = 'NOTE 77'",
                        "upper(f.status) IN ('LOST', NULL)",
                        "substr(f.note, 6)::int / 100 = 7",
                        "coalesce(f.status, 'none') = 'none'",
                        "f.quantity <> 0 AND 100 / f.quantity = 50"));
            case 27 -> "f.note" + operator + "'note ' || " + generateValue(1000);
            case 28 -> "(f.note, f.id)" + operator + "('note " + random.nextInt(1000) + "', 40000)";
            case 29 ->
                choose(List.of(
                        "f.note BETWEEN 'note 31' AND 'note 32'",
                        "f.note BETWEEN 'note 5' AND 'note 4'",
                        "f.status < 'closed'"));
            case 16 -> "f.quantity % 7 = " + generateValue(7);
            default -> "f.created > (SELECT max(created) FROM facts) - interval '20 minutes'";
        };
    }

    private String generateTupleList() {
        String tuples = Stream.generate(() -> "(%d, %d)".formatted(random.nextInt(30), random.nextInt(100)))
                .limit(choose(List.of(2, 40)))
                .collect(Collectors.joining(", "));
        return "(f.customer, f.quantity) " + choose(List.of("IN", "IN", "NOT IN")) + " (" + tuples
                + choose(List.of("", ", (3, NULL)", ", (2, 5000000000)", ", (1, 2.5)")) + ")";
    }

    private String generateTimestamp() {
        return "(timestamp '2026-03-07' + " + generateValue(2000) + " * interval '1 minute')";
    }

    /** Returns a literal or a parameter. */
    private String generateValue(int bound) {
        long value = random.nextInt(bound);
        if (random.nextBoolean()) {
            return Long.toString(value);
        }
        parameters.add(value);
        return "$" + parameters.size();
    }

    private <T> T choose(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
