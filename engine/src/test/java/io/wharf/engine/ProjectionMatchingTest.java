package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which projection a query takes, and the cases in which none may answer. */
@Tag("slow")
class ProjectionMatchingTest extends ProjectionTestBase {
    @BeforeEach
    void createTable() {
        local.execute("""
                CREATE TABLE events (id bigint PRIMARY KEY, tenant text, kind int, at timestamp NOT NULL, day date, tick bigint,
                    amount numeric, pieces int, doc jsonb, code text);
                INSERT INTO events SELECT n, 't' || n % 5, n % 7, timestamp '2024-03-09' + n * interval '97 seconds',
                    date '2024-01-01' + n % 100, n * 37 - 5000, round(n / 7.0, n % 3), n % 4, jsonb_build_object('zone', 'z' || n % 3), 'c' || n
                FROM generate_series(1, 3000) n""");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (tenant, kind, at) | SELECT count(*) FROM events WHERE tenant IN ('t1', 't2') AND kind IN (1, 2, 9) | totals
            (tenant, kind, at) | SELECT kind, count(*) FROM events WHERE tenant = 't1' GROUP BY 1 | totals
            (tenant, kind, at) | SELECT count(*) FROM events WHERE kind = 2 AND tenant LIKE '%1' | totals
            (tenant, kind, at) | SELECT at FROM events WHERE tenant = 't1' ORDER BY at DESC LIMIT 3 | entries
            (kind, at) | SELECT count(*) FROM events WHERE kind = 2.5 | totals
            (kind, at) | SELECT count(*) FROM events WHERE kind = 5000000000 | totals
            (kind, at) | SELECT count(*) FROM events WHERE kind IN (SELECT id FROM accounts) | totals
            (kind, at) | SELECT count(*) FROM events WHERE kind = 1 AND at > NULL::timestamp + interval '1 day' | totals
            (kind, at) | SELECT a.id, e.at FROM accounts a, LATERAL (SELECT at FROM events WHERE kind = a.id ORDER BY at DESC LIMIT 2) e ORDER BY 1, 2 LIMIT 9 | ordered entries
            (kind, at) | SELECT a.id, e.at FROM accounts a LEFT JOIN events e ON e.kind = a.id | entries
            (kind, at) | SELECT kind, max(at) FROM events WHERE kind < 3 AND kind > 0 GROUP BY 1 | totals
            (at) | SELECT count(*) FROM events WHERE at >= timestamptz '2024-03-10 07:10+00' | totals
            (at) | SELECT date_trunc('hour', at AT TIME ZONE 'UTC'), count(*) FROM events GROUP BY 1 | totals
            (at) | SELECT date_trunc('hour', at::timestamptz), count(*) FROM events GROUP BY 1 | totals
            (at) | SELECT date_trunc('minute', at), count(*) FROM events GROUP BY 1 | totals
            (at) | SELECT date_trunc('milliseconds', at), count(*) FROM events WHERE at > '2024-03-11' GROUP BY 1 | entries
            (at) INCLUDE (amount) | SELECT sum(amount), avg(amount) FROM events WHERE at < '2024-03-09 00:03' | totals
            (day) INCLUDE (amount) | SELECT date_trunc('month', day), day - date '2024-01-01' > 40, sum(amount) FROM events GROUP BY 1, 2 | totals
            (day) | SELECT count(*) FROM events WHERE day >= timestamptz '2024-02-01 03:00+00' | totals
            (tick) | SELECT count(*) FROM events WHERE tick <@ int8range(-4963, 180, '(]') | totals
                    (day) | SELECT count(*) FROM events WHERE daterange(NULL, '2024-02-01', '[]') @> day | totals
                    (day) | SELECT count(*) FROM events WHERE day <@ 'empty'::daterange | totals
                    (tick) | SELECT tick / 1000, count(*) FROM events WHERE tick <> 32 GROUP BY 1 | totals
            ((doc ->> 'zone'), at) INCLUDE (id) | SELECT count(*) FROM events WHERE doc ->> 'zone' = 'z1' | totals
            ((doc ->> 'zone'), at) INCLUDE (id) | SELECT id FROM events WHERE doc ->> 'zone' = 'z1' ORDER BY at LIMIT 2 | ordered entries.*
            (at) WITH (groups = 'doc ->> ''zone''') | SELECT doc ->> 'zone', count(*) FROM events GROUP BY 1 | totals
            (at) WITH (measures = 'sum(amount * pieces)') | SELECT avg(amount * pieces) FROM events | totals
            (at) WITH (groups = 'kind', measures = 'avg(at - day), max(at - day)') | SELECT avg(at - day), sum(CASE WHEN kind = 1 THEN at - day END), max(at - day) FROM events | totals
            (at) WITH (measures = 'sum(age(at, day)) FILTER (WHERE kind = 1)') | SELECT avg(age(at, day)) FILTER (WHERE kind = 1) FROM events | totals
            (at) WITH (measures = 'avg(at - day)') | SELECT avg(at - day) FROM events WHERE at < '2000-01-01' | totals
            (at) WITH (measures = 'sum(100 / pieces) FILTER (WHERE pieces > 0)') | SELECT avg(100 / pieces) FILTER (WHERE pieces > 0) FROM events | totals
            (at) WITH (groups = 'pieces') | SELECT sum(100 / pieces) FILTER (WHERE pieces > 0) FROM events | totals
            (at) WITH (measures = 'sum(id)') | SELECT avg(id::numeric - 0.5), sum(id::numeric + id) FROM events | totals
            (kind, at) INCLUDE (id) | WITH r AS (SELECT id, kind, id + 1 AS next FROM events WHERE kind < 3 AND kind >= 0) SELECT a.kind, count(*), max(b.id) FROM r a JOIN r b ON a.next = b.id GROUP BY 1 | entries
            (kind, at) | WITH r AS (SELECT * FROM events WHERE kind IN (1, 2)) SELECT a.kind, count(b.kind), sum(b.kind) FROM (SELECT DISTINCT kind FROM r) a LEFT JOIN r b ON b.kind = a.kind + 1 GROUP BY 1 | totals
            (kind, at) | SELECT n FROM unnest(string_to_array(repeat('9,1,', 150), ',', '')::int[]) n WHERE NOT EXISTS (SELECT FROM events WHERE kind = n) | totals
                    (kind, at) INCLUDE (id) | SELECT n FROM unnest(string_to_array(repeat('9,1,', 150), ',', '')::int[]) n WHERE NOT EXISTS (SELECT FROM events WHERE kind = n AND id > 5) | entries
            (at) WITH (groups = 'tenant, kind') | SELECT kind, count(*) FROM events WHERE tenant IN ('t1', 'none', NULL) AND kind IN (2.0, 2.5, 3) GROUP BY 1 | totals
                    (at) WITH (groups = 'tick') | SELECT count(*) FROM events WHERE tick = 32 OR tick IS NULL | totals
                    (at) WITH (groups = 'tenant, day') | SELECT count(*) FROM events WHERE upper(tenant) = 'T1' AND day = timestamp '2024-01-02' | totals
                    (at) WHERE pieces > 1 | SELECT count(*) FROM events WHERE pieces > 1 | totals
            (at) WHERE pieces > 1 | SELECT count(*) FROM events WHERE pieces = 3 | entries
            """)
    void servesAQuery(String clauses, String sql, String expectedSource) {
        local.execute("CREATE INDEX p ON events USING projection " + clauses);
        remote.execute("SET TimeZone = 'America/New_York'");
        assertAnswer(remote, sql, "p: " + expectedSource);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            (at) | SELECT sum(amount) FROM events | it lacks column amount
            (at) | SELECT code FROM events ORDER BY at LIMIT 1 | it lacks column code
            (at) WHERE pieces > 1 | SELECT count(*) FROM events WHERE pieces > 0 | the conditions do not imply its predicate
            (kind, at) | SELECT count(DISTINCT at) FROM events | no condition restricts its first key
            (at) INCLUDE (id) | SELECT at FROM events WHERE id = 5 AND at > '2024-01-01' | another index has a more selective key
            """)
    void explainsWhyItDoesNotServeAQuery(String clauses, String sql, String expectedReason) {
        local.execute("CREATE INDEX p ON events USING projection " + clauses);
        assertAnswer(local, sql, "");
        assertThat(listProjectionNotes(local, sql)).containsExactly("p is not used: " + expectedReason);
    }

    @Test
    void takesTheProjectionThatReadsLeast() {
        local.execute("""
                CREATE INDEX by_time ON events USING projection (at) INCLUDE (pieces, kind, id) WITH (groups = 'tenant');
                CREATE INDEX by_tenant ON events USING projection (tenant, at) INCLUDE (pieces, kind, id);
                CREATE INDEX by_kind ON events USING projection (kind, at) INCLUDE (pieces, tenant, id);
                CREATE INDEX empty ON events USING projection (tenant, at) INCLUDE (kind, id) WHERE pieces = 0""");
        Map.of(
                        "SELECT count(*) FROM events", "by_time: totals",
                        "SELECT tenant, count(*) FROM events GROUP BY 1", "by_time: totals",
                        "SELECT count(*) FROM events WHERE tenant = 't1'", "by_tenant: totals",
                        "SELECT kind, count(*) FROM events GROUP BY 1", "by_kind: totals",
                        "SELECT id FROM events WHERE tenant = 't1' AND kind = 1", "by_kind: entries",
                        "SELECT id FROM events WHERE tenant = 't1' AND kind IN (1, 2)", "by_tenant: entries",
                        "SELECT id FROM events WHERE tenant = 't1' AND pieces = 0", "empty: entries")
                .forEach((sql, expectedSource) -> assertAnswer(local, sql, expectedSource));
    }

    @Test
    void leavesASelectiveSearchToAnotherIndex() {
        local.execute("""
                CREATE INDEX p ON events USING projection (tenant, at) INCLUDE (code, pieces);
                CREATE INDEX by_code ON events (code);
                CREATE INDEX by_pieces ON events (pieces)""");
        cluster.compactTables(databaseName);
        advanceIndexes("events", 100);
        assertAnswer(local, "SELECT at FROM events WHERE tenant = 't1' AND code = 'c11'", "");
        assertAnswer(local, "SELECT at FROM events WHERE tenant = 't1' AND pieces IN (1, 2)", "p: entries");
    }

    @Test
    void servesPartitionsEnumsGeneratedColumnsAndPastVersions() {
        local.execute("""
                CREATE TYPE stage AS ENUM ('open', 'done', 'billed');
                CREATE TABLE parts (owner uuid, code char(3), day date, stage stage, size int, stored int GENERATED ALWAYS AS (size * 2) STORED,
                    virtual int GENERATED ALWAYS AS (size % 3) VIRTUAL) PARTITION BY RANGE (day);
                CREATE TABLE early PARTITION OF parts FOR VALUES FROM ('2024-01-01') TO ('2024-02-01');
                CREATE TABLE late PARTITION OF parts DEFAULT;
                CREATE INDEX p ON parts USING projection (owner, code, day) WITH (groups = 'stage; virtual', measures = 'sum(stored)');
                INSERT INTO parts SELECT md5(tenant)::uuid, kind, day, (enum_range(NULL::stage))[1 + pieces], id FROM events""");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("DELETE FROM parts WHERE size % 4 = 0");
        String condition = " WHERE owner = md5('t1')::uuid AND code = '3 '";
        for (String table : List.of("parts", "early", "parts FOR VERSION AS OF " + version)) {
            assertAnswer(
                    local,
                    "SELECT stage, sum(stored) FROM " + table + condition + " GROUP BY 1 ORDER BY 1 LIMIT 9",
                    "p: totals");
            assertAnswer(
                    local,
                    "SELECT max(stage), count(*) FROM " + table + condition + " AND stage > 'open'",
                    "p: totals");
            assertAnswer(local, "SELECT virtual, count(*) FROM " + table + condition + " GROUP BY 1", "p: totals");
        }
    }

    @Test
    void sumsBeyondThePrecisionOfTheResultType() {
        local.execute("""
                CREATE TABLE wide AS SELECT id AS tick, 99999999999999999999.5::numeric(38, 18) AS x FROM events;
                CREATE INDEX p ON wide USING projection (tick) INCLUDE (x)""");
        // The general executor refuses such a sum.
        assertThat(local.query("SELECT sum(x) FROM wide"))
                .containsExactly("299999999999999999998500.000000000000000000");
        assertThat(listProjectionNotes(local, "SELECT sum(x) FROM wide")).containsExactly("p: totals");
    }

    @Test
    void sumsFloatsExactlyOrReadsTheirEntries() {
        local.execute("""
            CREATE TABLE floats (tick int, wide float8, narrow real);
            INSERT INTO floats SELECT id, CASE id WHEN 1 THEN 1e18 WHEN 2 THEN -0.1 ELSE 0.25 END, id % 8 FROM events;
            INSERT INTO floats VALUES (-1, 'NaN'), (-2, 'infinity'), (-3, 1e300), (-4, 1e-300), (-5, NULL);
            CREATE INDEX p ON floats USING projection (tick) INCLUDE (wide, narrow);
            DELETE FROM floats WHERE tick = 1""");
        assertThat(local.query("SELECT sum(wide) FROM floats WHERE tick BETWEEN 1 AND 2"))
                .containsExactly("-0.1");
        for (String call : List.of("sum(wide)", "avg(wide)", "sum(narrow)", "avg(narrow)")) {
            assertAnswer(local, "SELECT " + call + " FROM floats WHERE tick > 2", "p: totals");
        }
        assertAnswer(local, "SELECT sum(wide) FROM floats WHERE tick = -5", "p: totals");
        // The general executor computes a sum that is not finite.
        for (int tick = -4; tick < 0; tick++) {
            assertAnswer(local, "SELECT sum(wide) FROM floats WHERE tick = " + tick, "p: entries|");
        }
        local.execute("DELETE FROM floats WHERE tick <= 2");
        assertAnswer(local, "SELECT sum(wide) FROM floats", "p: totals");
    }

    @Test
    void matchesParametersWithTheConstantsOfAProjection() {
        local.execute("CREATE INDEX p ON events USING projection (at) "
                + "WITH (measures = 'count(*) FILTER (WHERE kind < 3)') WHERE pieces > 0");
        String sql = "SELECT count(*) FILTER (WHERE kind < $1) FROM events WHERE pieces > $2";
        Map.of(List.of(3L, 0L), "totals", List.of(4L, 0L), "entries", List.of(3L, 2L), "entries")
                .forEach((values, expectedSource) -> {
                    assertThat(local.execute(local.prepare(sql), values.toArray())
                                    .rows())
                            .isEqualTo(local.query("SELECT count(code) FROM events WHERE kind < %d AND pieces > %d"
                                    .formatted(values.getFirst(), values.getLast())));
                    assertThat(local.execute(local.prepare("EXPLAIN " + sql), values.toArray())
                                    .rows())
                            .contains("Projection p: " + expectedSource);
                });
    }

    @Test
    void failsOnlyForTheRowsThatAQuerySelects() {
        local.execute("CREATE INDEX p ON events USING projection (kind, at) WITH (measures = 'sum(100 / pieces)')");
        String sql = "SELECT sum(100 / pieces) FROM events WHERE kind = 1";
        local.expectError(sql, "22012");
        assertAnswer(local, sql + " AND pieces > 0", "p: entries");
        assertAnswer(local, sql + " AND at < '2024-03-09 00:05'", "p: totals");
        local.execute("DELETE FROM events WHERE kind = 1 AND pieces = 0");
        assertAnswer(local, sql, "p: totals");
    }

    @Test
    void reportsTheIntegerOverflowsOfAScan() {
        local.execute("""
                CREATE TABLE limits (kind int, tick int, small smallint NOT NULL, medium int NOT NULL, large bigint NOT NULL);
                INSERT INTO limits VALUES (1, 1, -32768, -2147483648, -9223372036854775808), (1, 2, 5, 5, 5), (2, 3, 7, 7, 7);
                CREATE INDEX p ON limits USING projection (kind, tick) INCLUDE (small, medium, large)""");
        String template = "SELECT %s FROM limits WHERE kind = %d";
        for (String call : List.of(
                "sum(-small)",
                "sum(-medium)",
                "avg(-large)",
                "count(-medium)",
                "sum(medium * -1)",
                "sum(-1 * large)",
                "sum((-medium)::numeric)",
                "sum(CASE WHEN kind = 1 THEN -medium ELSE medium END)",
                "sum(medium * CASE kind WHEN 1 THEN -1 ELSE 1 END)",
                "sum(medium + -1)",
                "sum(medium - 1)",
                "sum(2 * medium)",
                "sum(medium::smallint)",
                "sum(large::int)",
                "sum(medium::numeric(5))")) {
            local.expectError(template.formatted(call, 1), "22003");
            assertAnswer(local, template.formatted(call, 2), "p: entries");
        }
        for (String call : List.of(
                "sum(-medium::bigint)",
                "sum(-large::numeric)",
                "sum(small * -1)",
                "sum(medium::bigint * CASE kind WHEN 1 THEN -1 ELSE 1 END)",
                "sum(large * CASE kind WHEN 1 THEN 1 ELSE 0 END)")) {
            assertAnswer(local, template.formatted(call, 1), "p: totals");
        }
        local.execute(
                "DROP INDEX p; CREATE INDEX p ON limits USING projection (kind, tick) WITH (measures = 'sum(-medium)')");
        local.expectError(template.formatted("sum(-medium)", 1), "22003");
        assertAnswer(local, template.formatted("sum(-medium)", 2), "p: totals");
    }

    @Test
    void keepsTheRowsThatAPolicyOrAViewHides() {
        local.execute("CREATE ROLE projection_reader LOGIN");
        local.execute("""
                CREATE INDEX p ON events USING projection (tenant, at) WITH (groups = 'kind', measures = 'sum(amount)');
                UPDATE events SET kind = 1 WHERE tenant = 't1' AND kind = 0;
                CREATE VIEW visible AS SELECT at, kind, amount FROM events WHERE tenant = 't2' AND kind > 0;
                GRANT SELECT ON visible TO projection_reader""");
        TestSession reader = openSession(0, "projection_reader");
        reader.execute("SET read_consistency = strong");
        reader.expectError("SELECT count(*) FROM events", "42501");
        String viewSql = "SELECT at::date, sum(amount) FROM visible WHERE 6 / kind > 1 GROUP BY 1 ORDER BY 1";
        assertAnswer(local, viewSql, "p: totals");
        assertSameAsScan(reader, viewSql);

        local.execute("""
                GRANT SELECT (tenant, kind, at) ON events TO projection_reader;
                ALTER TABLE events ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own ON events USING (tenant = current_setting('app.tenant'))""");
        reader.execute("SET app.tenant = 't1'");
        reader.expectError("SELECT sum(amount) FROM events", "42501");
        assertSameAsScan(reader, "SELECT tenant, count(*) FROM events WHERE 6 / kind > 0 GROUP BY 1");
        assertThat(reader.query("SELECT count(*) FROM events")).containsExactly("600");
        assertThat(reader.query("SELECT count(*) FROM events WHERE tenant = 't2'"))
                .containsExactly("0");
        assertSameAsScan(reader, "SELECT at FROM events WHERE 6 / kind > 0 ORDER BY at DESC LIMIT 3");
        // EXPLAIN hides the plan from this role, so only the first reads of the other node show that the projection
        // answers.
        TestSession remoteReader = openSession(1, "projection_reader");
        remoteReader.execute("SET read_consistency = strong; SET app.tenant = 't1'");
        Set<String> readKeys = ConcurrentHashMap.newKeySet();
        cluster.beforeRead = readKeys::add;
        assertSameAsScan(
                remoteReader, "SELECT at::date, count(*) FROM events WHERE 6 / kind > 0 GROUP BY 1 ORDER BY 1");
        cluster.beforeRead = _ -> {};
        assertThat(readKeys).anyMatch(key -> key.endsWith(".projection"));
    }

    @Test
    void advisesAProjectionThatThenServesLargeQueriesWithoutARowLimit() {
        local.execute("""
                CREATE TABLE large AS SELECT CASE n % 2 WHEN 1 THEN 1 ELSE n % 5000 END AS tenant, n % 3 AS kind, n % 1000 AS weight, n AS serial,
                    timestamp '2024-01-01' + n * interval '1 second' AS at
                FROM generate_series(1, 1000000) n""");
        String rows = " FROM large WHERE tenant = 1 AND at >= '2024-01-02'";
        String totalsSql = "SELECT kind, avg(weight)" + rows + " GROUP BY 1";
        String entriesSql = "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY weight), count(DISTINCT serial)" + rows;
        cluster.getEngine(0)
                .supplySystemTable(
                        "wharf_index_advice", cluster.getLocalExecutor(0).getColumnCache()::listUnindexedScans);
        List.of(totalsSql, entriesSql).forEach(local::query);
        String definition =
                local.queryValue("SELECT definition FROM wharf_index_advice WHERE definition LIKE '%projection%'");
        assertThat(definition)
                .isEqualTo("CREATE INDEX ON public.large USING projection (tenant, at) INCLUDE (weight, serial) "
                        + "WITH (groups='kind', measures='count(*), sum(weight)')");
        local.execute(definition);
        assertAnswer(local, totalsSql, ".*: totals");
        assertAnswer(local, entriesSql, ".*: entries");
        assertThat(local.query("SELECT built_fraction, unindexed_files, size_bytes > 0 FROM wharf_index_storage"))
                .containsExactly("1.0|0|true");
    }
}
