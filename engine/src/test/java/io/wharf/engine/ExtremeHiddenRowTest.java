package io.wharf.engine;

import io.wharf.common.WharfException;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The rows 2 to 4 are hidden, and have the extreme values of each type. A lookup of one must end like that of a key that no row has. */
@Tag("slow")
class ExtremeHiddenRowTest extends EngineTestBase {
    private TestSession reader;

    @BeforeEach
    void createSamples() {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE USER " + readerName);
        local.execute("""
                CREATE TABLE samples (id int PRIMARY KEY, tenant int, code text, due date, valid_to date, created timestamp, sent timestamptz,
                    whole numeric(38, 0), fraction numeric(38, 20), price numeric(24, 2), amount numeric, ratio float8, span interval, total bigint);
                INSERT INTO samples VALUES
                    (1, 1, '1', '2020-01-01', '2020-01-01', '2020-01-01', '2020-01-01', 1, 1, 1, 1, 1, '1 day', 1),
                    (2, 2, 'x', 'infinity', 'infinity', 'infinity', 'infinity', repeat('9', 38)::numeric, 999999999999999999.9,
                        repeat('9', 22)::numeric, 1e900, 1e308, '178000000 years 2147483647 days', 9223372036854775807),
                    (3, 2, 'x', '5874897-12-31', '-infinity', '294246-12-31', '294246-12-31', -9e37, 1e-20, 0, 1e-900, 5e-324,
                        '-178000000 years', -9223372036854775808),
                    (4, 2, 'x', '4713-01-01 BC', NULL, '4713-01-01 BC', '4713-01-01 BC', 0, 0, 0, 0, 'NaN', '0', 0);
                CREATE TABLE tenants AS SELECT 1 AS tenant FROM generate_series(1, 2);
                CREATE VIEW doubled AS SELECT * FROM samples UNION ALL SELECT * FROM samples;
                CREATE VIEW sums AS SELECT id, sum(whole) AS value FROM doubled GROUP BY id;
                CREATE VIEW years AS SELECT id, tenant, extract(year FROM valid_to) AS value FROM samples WHERE tenant > 0;
                CREATE VIEW codes AS SELECT id, tenant, max(code::int) AS value FROM samples GROUP BY id, tenant""");
        reader = openSession(0, readerName);
    }

    @Test
    void conditionsIdentifyNoRow() {
        assertSameOutcomes(Stream.of(
                        "due > now()",
                        "due > created",
                        "coalesce(due, current_date) + interval '1 day' > now()",
                        "greatest(due, valid_to) > created",
                        "created + interval '100 years' > now()",
                        "sent - interval '100 years' < now()",
                        "date_trunc('millennium', created) < now()",
                        "extract(year FROM valid_to) = 2020",
                        "date_part('epoch', valid_to + interval '1 day') > 0",
                        "date_trunc('bogus', valid_to) < now()",
                        "valid_to::timestamp AT TIME ZONE 'bogus' < now()",
                        "EXISTS (SELECT FROM tenants WHERE tenants.tenant = samples.tenant LIMIT -1)",
                        "whole > 1.5 OR whole = fraction OR whole = amount OR whole = ratio OR total = fraction",
                        "whole IN (SELECT fraction FROM samples)",
                        "whole / 2 > 0 AND fraction / 3 > 0 AND amount / 7 > 0 AND whole % 7 = 0",
                        "span > '1 day' AND sent::text > span::text")
                .map("SELECT id FROM samples WHERE CASE WHEN %s THEN tenant = 1 ELSE tenant = 1 END"::formatted));
    }

    @Test
    void aggregatesIdentifyNoRow() {
        assertSameOutcomes(Stream.of(
                        "sum(whole)",
                        "avg(whole)",
                        "sum(fraction)",
                        "coalesce(sum(price), avg(price), sum(total), avg(total), max(amount))",
                        "extract(year FROM max(valid_to))",
                        "array_agg(span)")
                .map("SELECT id FROM doubled GROUP BY id HAVING %s IS NULL OR min(tenant) = 1"::formatted));
    }

    @Test
    void windowsIdentifyNoRow() {
        assertSameOutcomes(Stream.of(
                        "sum(whole) OVER (PARTITION BY id)",
                        "count(*) OVER (PARTITION BY id ORDER BY created RANGE BETWEEN CURRENT ROW AND '100 years' FOLLOWING)",
                        "count(*) OVER (PARTITION BY id ORDER BY total RANGE 1 PRECEDING)",
                        "count(*) OVER (PARTITION BY id ORDER BY total ROWS BETWEEN CURRENT ROW AND 9223372036854775807 FOLLOWING)")
                .map(
                        "SELECT id FROM (SELECT id, tenant, %s AS value FROM doubled) framed WHERE value IS NULL OR tenant = 1"
                                ::formatted));
    }

    @Test
    void columnsBelowARemovalIdentifyNoRow() {
        String joined =
                "SELECT id, value FROM (SELECT id, tenant, %s AS value FROM samples) computed JOIN tenants USING (tenant)";
        assertSameOutcomes(Stream.of(
                joined.formatted("code::int"),
                joined.formatted("extract(year FROM valid_to)"),
                joined.formatted("code::int + random()"),
                joined.formatted("(SELECT code::int FROM tenants LIMIT 1)"),
                """
                SELECT id, value FROM (SELECT *, row_number() OVER (PARTITION BY id) AS position
                    FROM (SELECT id, tenant, code::int AS value FROM samples) computed) numbered WHERE position = 2 OR tenant = 1""",
                "WITH totals AS MATERIALIZED (SELECT id, sum(whole) AS value FROM doubled GROUP BY id) SELECT id FROM totals WHERE value = 2",
                """
                WITH computed AS MATERIALIZED (SELECT id, tenant, code::int AS value FROM samples)
                SELECT id, value FROM (SELECT id, tenant, max(value) AS value FROM computed GROUP BY 1, 2) maxima JOIN tenants USING (tenant)""",
                joined.formatted("(SELECT count(*) + total FROM tenants) + total"),
                joined.formatted("(SELECT sum(samples.total * tenant * 2) FROM tenants)"),
                joined.formatted("EXISTS (SELECT FROM tenants WHERE tenant = total + 1)"),
                joined.formatted("greatest(due, valid_to)::timestamp"),
                "SELECT id, value FROM (SELECT id, tenant, extract(year FROM due) AS value FROM doubled) computed WHERE tenant = 1",
                "SELECT id FROM sums WHERE value = 2",
                "SELECT id, value FROM years JOIN tenants USING (tenant)",
                "SELECT id, value FROM codes JOIN tenants USING (tenant)"));
    }

    /** The inner view of the last three hides rows itself, so the condition of the outer one must not pass its fence. */
    @Test
    void movedFiltersAndSubqueriesIdentifyNoRow() {
        local.execute("""
                CREATE VIEW positive_codes AS SELECT id, tenant, max(code::int) AS value FROM samples WHERE code::int > 0 GROUP BY id, tenant;
                CREATE VIEW subquery_codes AS SELECT id, tenant, (SELECT code::int FROM tenants GROUP BY tenant) AS value FROM samples
                    UNION ALL SELECT id, tenant, tenant FROM samples""");
        assertSameOutcomes(Stream.of(
                "SELECT id, value FROM codes WHERE tenant = 1",
                "SELECT id, value FROM codes WHERE tenant + 0 = 1",
                "SELECT id, value FROM codes WHERE tenant = 1 OR value = 7",
                "SELECT id, value FROM sums WHERE id < 2",
                "SELECT id, value FROM subquery_codes WHERE tenant = 1",
                "SELECT id, value FROM subquery_codes JOIN tenants USING (tenant)",
                "SELECT id, value FROM positive_codes WHERE tenant = 1",
                "SELECT id, value FROM positive_codes WHERE id = 2",
                "SELECT id, value FROM positive_codes WHERE id < 5"));
    }

    private void assertSameOutcomes(Stream<String> viewQueries) {
        SoftAssertions softly = new SoftAssertions();
        viewQueries.forEach(query -> {
            local.execute("DROP VIEW IF EXISTS visible; CREATE VIEW visible AS %s; GRANT SELECT ON visible TO PUBLIC"
                    .formatted(query));
            for (String setting : List.of("on", "off")) {
                reader.execute("SET enable_local_executor = " + setting);
                softly.assertThat(Stream.of(2, 3, 4).map(this::describeLookup))
                        .as("%s with enable_local_executor = %s", query, setting)
                        .containsOnly(describeLookup(99));
            }
        });
        softly.assertAll();
    }

    /** Which of several failing rows reports its error is not defined. */
    private String describeLookup(int id) {
        try {
            return reader.query("SELECT * FROM visible WHERE id = " + id).toString();
        } catch (WharfException _) {
            return "error";
        }
    }
}
