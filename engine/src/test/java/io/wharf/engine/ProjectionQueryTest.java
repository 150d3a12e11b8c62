package io.wharf.engine;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares each kind of query that projections serve with a scan, with random bounds, time zones and writes. */
@Tag("slow")
class ProjectionQueryTest extends ProjectionTestBase {
    /** The rows span 40 days from here, with a change of daylight saving time in each of {@link #ZONES} that has one. */
    private static final Instant START = Instant.parse("2024-03-01T00:00:00Z");

    private static final int SPAN_SECONDS = 40 * 86_400;
    private static final int ROUND_COUNT = Integer.getInteger("projection.rounds", 2);
    private static final List<String> ZONES = List.of(
            "UTC", "America/New_York", "Europe/Berlin", "Asia/Kathmandu", "Australia/Lord_Howe", "America/Havana");

    private static final List<String> BUCKETS = List.of(
            "date_trunc('hour', s.at)",
            "date_trunc('day', s.at)",
            "date_trunc('week', s.at)",
            "date_trunc('month', s.at)",
            "date_trunc('day', s.at, 'America/Sao_Paulo')",
            "s.at::date",
            "(s.at AT TIME ZONE 'America/Los_Angeles')::date",
            "date_trunc('day', s.at AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London')",
            "(s.at - interval '6 hours')::date",
            "date_bin('100 minutes', s.at, '2024-01-01 00:07:00.5+00')",
            "extract(hour FROM s.at)",
            "extract(isodow FROM s.at)",
            "date_part('week', s.at)",
            "to_char(s.at, 'YYYY-MM-DD')",
            "floor(extract(epoch FROM s.at) / 7200) * 7200",
            "extract(epoch FROM s.at)::bigint / 86400",
            "date_trunc('week', s.at + interval '1 day') - interval '1 day'",
            "date_trunc('hour', s.at - interval '1 month 3 days 90 minutes')",
            "s.at::time BETWEEN '01:30' AND '17:00'",
            "{time} - s.at < interval '1 month -29 days 1 hour'",
            "extract(epoch FROM {time}) <= extract(epoch FROM s.at)",
            "s.at > {time}");

    private static final List<String> MEASURES = List.of(
            "count(*), sum(s.charge), round(avg(s.weight), 2), max(s.weight)",
            "count(s.charge), avg(s.charge), min(s.charge), sum(s.weight), count(s.id)",
            "count(*) FILTER (WHERE s.status = 'late'), sum(CASE WHEN s.status IN ('new', 'late') THEN s.charge ELSE 0 END)",
            "avg(s.charge) FILTER (WHERE s.status <> 'new'), max(CASE s.status WHEN 'done' THEN s.weight END)",
            "sum(s.charge) FILTER (WHERE s.weight > 500), count(*) FILTER (WHERE s.weight > 500)",
            "sum(CASE WHEN s.weight > 500 THEN 1 ELSE 0 END), sum(coalesce(s.charge, 1.5)), sum(s.charge * 1.19)",
            "sum(CASE WHEN s.status = 'late' THEN -s.charge ELSE s.charge END), avg(s.weight::bigint * CASE s.status WHEN 'new' THEN -1 ELSE 1 END)",
            "count(*) FILTER (WHERE s.at >= {time}), sum(s.charge) FILTER (WHERE s.at <= {time})",
            "sum(s.score), avg(s.score) FILTER (WHERE s.status = 'new'), sum(coalesce(s.score, 2)), avg(s.weight::float8)",
            "count(DISTINCT s.status), min(s.status), bool_or(s.status = 'late'), sum(length(s.status)), sum(s.weight::bigint)");

    /** Each has the rows {from}, which are those of a window, and of some customers or all. */
    private static final List<String> TOTALS_QUERIES = List.of(
            "SELECT {measures} FROM {from}",
            "SELECT s.status, {measures} FROM {from} GROUP BY 1",
            "SELECT {bucket}, {measures} FROM {from} AND isfinite(s.at::date) GROUP BY 1",
            "SELECT {bucket}, s.status, {measures} FROM {from} AND s.at > '2000-01-01' AND s.at < 'infinity' GROUP BY 1, 2",
            "SELECT s.at::date, count(*) FROM {from} GROUP BY 1",
            "SELECT {measures} FROM {from} AND s.carrier_id IN (1, 3) AND s.status IS DISTINCT FROM 'new'",
            "SELECT {measures} FROM {from} AND s.at::date = {time}::date",
            "SELECT k.mode, {measures} FROM carriers k JOIN {join} k.id = s.carrier_id WHERE {where} GROUP BY 1",
            "SELECT k.mode, sum(s.charge * k.rate), sum(k.rate) FROM shipments s LEFT JOIN carriers k ON k.id = s.carrier_id "
                    + "WHERE {where} GROUP BY 1",
            "SELECT count(*) FROM {from} AND EXISTS (SELECT FROM carriers k WHERE k.id = s.carrier_id AND k.mode = 'air')",
            "SELECT s.carrier_id, sum(s.charge) FROM {from} GROUP BY 1 HAVING count(*) > 2 ORDER BY 2 DESC, 1 LIMIT 3",
            "SELECT s.carrier_id, s.status, grouping(s.status), {measures} FROM {from} GROUP BY ROLLUP (1, 2)",
            "SELECT upper(s.city), count(*), sum(s.charge) FROM {from} GROUP BY 1",
            "SELECT k.id, {measures} FROM carriers k LEFT JOIN {join} k.id = s.carrier_id AND {where} GROUP BY 1",
            "SELECT k.mode, count(*) FILTER (WHERE s.status IS NULL), count(s.one), sum(coalesce(s.charge, k.rate)) FROM carriers k "
                    + "LEFT JOIN (SELECT *, 1 AS one FROM {from}) s ON k.id = s.carrier_id AND s.status <> k.mode GROUP BY 1",
            "SELECT v.label, {measures} FROM (VALUES ('new', 1), ('late', 1), ('late', 2)) v (name, label) "
                    + "JOIN {join} s.status = v.name WHERE {where} GROUP BY 1",
            "SELECT d, {measures} FROM {days} LEFT JOIN {join} date_trunc('day', s.at) = d AND {where} GROUP BY 1",
            "SELECT d, {measures} FROM {days} LEFT JOIN {join} s.at >= d AND s.at < d + interval '2 days' AND {where} GROUP BY 1",
            "SELECT percentile_disc(0.4) WITHIN GROUP (ORDER BY s.carrier_id DESC), {measures} FROM {from}",
            "WITH r AS (SELECT * FROM {from}) SELECT status, count(*), (SELECT sum(charge) FROM r WHERE status = 'new') FROM r GROUP BY 1",
            "SELECT DISTINCT s.status FROM {from}",
            "SELECT floor(s.charge / 2.5) * 2.5, count(DISTINCT s.id), count(DISTINCT s.id) FILTER (WHERE s.at > {time}) FROM {from} GROUP BY 1",
            "SELECT floor(s.score), count(*) FROM {from} GROUP BY 1",
            "SELECT s.status, approx_count_distinct(s.carrier_id) FROM {from} GROUP BY 1",
            "SELECT s.status, stddev(s.weight), var_pop(s.charge), variance(s.charge) FILTER (WHERE s.status = 'new') FROM {from} GROUP BY 1",
            "SELECT k.id FROM carriers k WHERE NOT EXISTS (SELECT FROM {from} AND s.carrier_id = k.id AND s.status <> k.mode)",
            "SELECT k.id FROM carriers k WHERE EXISTS (SELECT FROM {from} AND s.carrier_id = k.id AND s.status = 'late')",
            "SELECT k.id, (SELECT sum(s.charge) FROM {from} AND s.carrier_id = k.id) FROM carriers k");

    /** The same, for some customers. */
    private static final List<String> ENTRY_QUERIES = List.of(
            "SELECT percentile_disc(0.9) WITHIN GROUP (ORDER BY s.weight), count(DISTINCT s.weight) FROM {from}",
            "SELECT s.status, percentile_cont(ARRAY[0, 0.25, 1]) WITHIN GROUP (ORDER BY s.weight DESC), sum(s.score) "
                    + "FROM {from} GROUP BY 1",
            "SELECT {measures} FROM {from} AND s.weight % 3 = 1",
            "SELECT s.weight, {measures} FROM {from} GROUP BY 1",
            "SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY s.charge), min(s.weight) FROM {from} AND s.status <> 'new'",
            "SELECT s.id, s.at, s.charge FROM {from} AND s.weight > 300",
            "SELECT s.id, rank() OVER (ORDER BY s.weight) FROM {from}",
            "SELECT s.id, s.charge FROM {from} ORDER BY s.charge DESC, s.id LIMIT 7",
            "SELECT DISTINCT ON (s.status) s.status, s.id FROM {from} ORDER BY s.status, s.at DESC, s.id");

    private static final List<String> ORDERED_QUERIES = List.of(
            "SELECT s.at FROM {from} ORDER BY s.at DESC LIMIT 20",
            "SELECT s.id, s.at, s.status FROM {from} ORDER BY s.at DESC, s.id LIMIT 20",
            "SELECT s.id, s.at FROM {from} AND s.status = 'late' ORDER BY s.at, s.id DESC LIMIT 5 OFFSET 2",
            "SELECT s.id, k.mode FROM carriers k JOIN {join} k.id = s.carrier_id WHERE {where} ORDER BY s.at DESC, s.id, 2 LIMIT 9",
            "SELECT s.id, s.note FROM {from} ORDER BY s.at DESC, s.id DESC LIMIT 10",
            "SELECT min(s.at), max(s.at) FROM {from} AND s.weight > 100");

    private Random random = new Random(0);
    private int nextId;

    /** The joined tables need it. */
    @Override
    boolean hasColumnCache() {
        return true;
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void answersAsAScanDoes(long seed) {
        random = new Random(seed + Long.getLong("projection.seed", 0));
        nextId = 0;
        createTables();
        for (int round = 0; round < ROUND_COUNT; round++) {
            TestSession session = random.nextBoolean() ? local : remote;
            session.execute("SET TimeZone = '" + choose(ZONES) + "'");
            writeRows(local, 2000);
            if (random.nextBoolean()) {
                cluster.compactTables(databaseName);
            }
            boolean hasOwnWrites = round % 3 == 1;
            if (hasOwnWrites) {
                session.execute("BEGIN");
                writeRows(session, 30);
            }
            compareQueries(session);
            if (hasOwnWrites) {
                session.execute(random.nextBoolean() ? "COMMIT" : "ROLLBACK");
            }
        }
    }

    private void createTables() {
        local.execute("""
                CREATE TABLE carriers (id int PRIMARY KEY, mode text, rate numeric(4, 3));
                INSERT INTO carriers VALUES (0, 'air', 1.5), (1, 'road', 0.125), (2, 'air', NULL), (3, NULL, 2), (9, 'sea', 1);
                CREATE TABLE customers AS SELECT n AS id, n % 4 AS segment FROM generate_series(0, 30) n;
                CREATE TABLE shipments (id bigint PRIMARY KEY, customer_id int, at timestamptz, carrier_id int, status text,
                    city text, charge numeric(12, 2), weight int, score float8, note text)""");
        insertRows(local, 3000);
        String options = """
                INCLUDE (id, score) WITH (groups = 'status; carrier_id, status; upper(city); floor(charge / 2.5)::bigint; floor(score)::int', measures = 'sum(charge), min(charge),
                    avg(weight), max(weight), sum(score), sum(weight * weight), sum(charge::numeric * charge),
 sum(charge) FILTER (WHERE weight > 500), count(*) FILTER (WHERE weight > 500)')""";
        local.execute("CREATE INDEX by_customer ON shipments USING projection (customer_id, at) " + options);
        local.execute("CREATE INDEX by_time ON shipments USING projection (at) " + options);
    }

    /** A few times are NULL or infinite, and a quarter are on the hour, which makes ties and hits the bounds of buckets. */
    private void insertRows(TestSession session, int rowCount) {
        session.execute(
                """
                INSERT INTO shipments SELECT n, nullif(20 / (1 + h %% 20), 10),
                    CASE WHEN h %% 97 = 0 THEN NULL WHEN h %% 197 = 0 THEN 'infinity' WHEN h %% 199 = 0 THEN '-infinity'
                        WHEN h %% 211 = 0 THEN '1987-06-05' WHEN h %% 223 = 0 THEN '2300-01-01'
                        ELSE timestamptz '%s' + interval '1 microsecond' * CASE WHEN h / 7 %% 4 = 0
                            THEN h %% 960 * 3600000000 - h / 11 %% 2 ELSE h * 1000003 %% %d000000 END END,
                    nullif(h / 3 %% 6, 5), (ARRAY['new', 'late', 'done'])[1 + h / 5 %% 4], (ARRAY['Oslo', 'oslo', 'Rome'])[1 + h / 13 %% 4],
                    nullif(h / 17 %% 9, 0) * (h %% 1000 - 100) / 100.0, CASE WHEN h %% 11 > 0 THEN h / 19 %% 1000 END, h %% 64 / 8.0, 'note ' || n
                FROM generate_series(%d::bigint, %d) n, LATERAL (SELECT (n * n * 7919 + n * %d) %% 1000000007 AS h) hashed""".formatted(START, SPAN_SECONDS, nextId, nextId + rowCount - 1, random.nextInt(1_000_000_000)));
        nextId += rowCount;
    }

    private void writeRows(TestSession session, int maxRowCount) {
        insertRows(session, 1 + random.nextInt(maxRowCount));
        for (String write : List.of(
                "UPDATE shipments SET status = 'done', charge = charge + 1, weight = weight / 2",
                "UPDATE shipments SET customer_id = 2, at = at - interval '1 day'",
                "DELETE FROM shipments")) {
            int firstId = random.nextInt(nextId);
            session.execute(
                    write + " WHERE id BETWEEN " + firstId + " AND " + (firstId + random.nextInt(maxRowCount / 2)));
        }
    }

    private void compareQueries(TestSession session) {
        for (String query : TOTALS_QUERIES) {
            assertAnswer(session, fillTemplate(query, "true", createWindow()), "by_time: totals");
            assertAnswer(session, fillTemplate(query, chooseCustomers(), createWindow()), "by_customer: totals");
        }
        for (String bucket : BUCKETS) {
            String query = "SELECT " + bucket
                    + ", count(*) FROM {from} AND s.at BETWEEN '1980-01-01' AND '2400-01-01' GROUP BY 1";
            assertAnswer(session, fillTemplate(query, "true", "true"), "by_time: totals");
        }
        // In the year 2300, a float does not distinguish the last microsecond of an hour from the next hour.
        String floatQuery =
                "SELECT floor(date_part('epoch', at) / 3600), count(*) FROM shipments WHERE at BETWEEN '1980-01-01' AND '%s' GROUP BY 1";
        assertAnswer(session, floatQuery.formatted("2030-01-01"), "by_time: totals");
        assertAnswer(session, floatQuery.formatted("2400-01-01"), "by_time: entries");
        for (String query : ENTRY_QUERIES) {
            assertAnswer(session, fillTemplate(query, chooseCustomers(), createWindow()), "by_customer: entries");
        }
        assertAnswer(
                session, fillTemplate(choose(ENTRY_QUERIES), "s.at >= {time}", createWindow()), "by_time: entries");
        for (String query : List.of(
                "SELECT DISTINCT ON (s.customer_id) s.customer_id, s.id FROM {from} AND s.weight > 800 ORDER BY 1, s.at DESC, s.id",
                "SELECT id FROM (SELECT s.id, rank() OVER (PARTITION BY s.customer_id ORDER BY s.at) AS n FROM {from}) ranked WHERE n = 1",
                "SELECT id, n FROM (SELECT s.id, row_number() OVER (PARTITION BY s.customer_id ORDER BY s.at DESC, s.id) AS n "
                        + "FROM {from} AND s.weight > 400) ranked WHERE n <= " + (2 + random.nextInt(90)))) {
            assertAnswer(
                    session, fillTemplate(query, chooseCustomers(), createWindow()), "by_customer: ordered entries");
            assertAnswer(
                    session,
                    fillTemplate(query, "true", createWindow()),
                    "by_customer: ordered entries|by_time: entries");
            assertAnswer(session, fillTemplate(query, "true", "true"), "by_customer: ordered entries");
        }
        for (String order : List.of(
                "s.weight DESC NULLS LAST, s.id",
                "s.charge, s.id",
                "s.weight DESC, s.id",
                "s.charge NULLS FIRST, s.id")) {
            String query = "SELECT s.id, s.note FROM {from} AND s.at >= '-infinity' AND "
                    + choose(List.of("true", "s.status = 'late'")) + " ORDER BY " + order + " LIMIT "
                    + (1 + random.nextInt(30));
            // Most ranges have a NULL, so a search that starts with those reads all.
            String source = order.contains("LAST") || order.equals("s.charge, s.id")
                    ? "entries near the extremes.*"
                    : "entries.*";
            assertAnswer(session, fillTemplate(query, "true", createWindow()), "by_time: " + source);
            assertAnswer(session, fillTemplate(query, chooseCustomers(), createWindow()), "by_customer: " + source);
        }
        for (String query : ORDERED_QUERIES) {
            assertAnswer(session, fillTemplate(query, "true", createWindow()), "by_time: ordered entries.*");
            assertAnswer(
                    session, fillTemplate(query, chooseCustomers(), createWindow()), "by_customer: ordered entries.*");
        }
        assertAnswer(
                session,
                fillTemplate("SELECT s.customer_id, {measures} FROM {from} GROUP BY 1", "true", createWindow()),
                "by_customer: totals|by_time: entries");
        assertAnswer(
                session,
                fillTemplate(
                        "SELECT {measures} FROM customers c JOIN {join} c.id = s.customer_id WHERE {where}",
                        "c.segment = 1",
                        createWindow()),
                "by_customer: totals");
        assertAnswer(
                session,
                fillTemplate(
                        "SELECT s.id FROM {from} ORDER BY s.at DESC NULLS LAST, s.id LIMIT 150",
                        "s.customer_id = 20",
                        "true"),
                "by_customer: ordered entries");
    }

    private String chooseCustomers() {
        return choose(List.of(
                "s.customer_id = 1",
                "s.customer_id = " + random.nextInt(8),
                "s.customer_id = 2::bigint",
                "s.customer_id IN (2, 20, 2, NULL, 77)",
                "s.customer_id = ANY ('{1,3}'::int[])",
                "s.customer_id BETWEEN 3 AND 6",
                "s.customer_id IS NULL"));
    }

    private String createWindow() {
        return switch (random.nextInt(14)) {
            case 0 -> "true";
            case 1 -> "s.at >= now() - (now() - {time})";
            case 2 -> "s.at <= {time}";
            case 3 ->
                choose(List.of("s.at < 'infinity'", "s.at >= 'infinity'", "s.at > '-infinity'", "s.at IS NOT NULL"));
            case 4 -> "s.at >= {time}::date AND s.at < {time}::timestamp + interval '20 days'";
            case 5 -> "({time} IS NULL OR s.at >= {time})";
            case 6 -> "s.at > {time} AND s.at <= {time}";
            case 7, 8 ->
                choose(List.of("s.at <@ tstzrange(%s, %s, '%s')", "tstzrange(%s, %s, '%s') @> s.at"))
                        .formatted(
                                choose(List.of(
                                        "NULL",
                                        "'-infinity'",
                                        "timestamptz '2024-03-05 07:00+00'",
                                        "'2024-03-20 12:00+00'")),
                                choose(List.of("NULL", "'infinity'", "'2024-03-20 12:00+00'", "'2024-04-02 01:00+00'")),
                                choose(List.of("[]", "[)", "(]", "()")));
            default -> {
                int firstSecond = random.nextInt(SPAN_SECONDS / 2);
                yield "s.at >= %s AND s.at < %s"
                        .formatted(formatTime(firstSecond), formatTime(firstSecond + random.nextInt(SPAN_SECONDS)));
            }
        };
    }

    private String formatTime(int second) {
        Instant time = random.nextInt(3) == 0
                ? START.plusSeconds(second - second % 3600)
                : START.plusSeconds(second).plusNanos(1000L * random.nextInt(1_000_000));
        return "timestamptz '" + time + "'";
    }

    private String fillTemplate(String template, String keyCondition, String window) {
        String sql = template.replace("{from}", "shipments s WHERE {where}")
                .replace("{days}", "generate_series(timestamptz '2024-03-08', '2024-04-12', interval '1 day') d")
                .replace("{join}", "shipments s ON")
                .replace("{where}", keyCondition + " AND " + window)
                .replace("{measures}", choose(MEASURES))
                .replace("{bucket}", choose(BUCKETS));
        while (sql.contains("{time}")) {
            sql = sql.replaceFirst("\\{time}", "(" + formatTime(random.nextInt(SPAN_SECONDS)) + ")");
        }
        return sql;
    }

    private String choose(List<String> options) {
        return options.get(random.nextInt(options.size()));
    }
}
