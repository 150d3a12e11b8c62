package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A subquery or volatile expression that a statement reads several times. */
@Tag("slow")
class SharedSubqueryTest extends EngineTestBase {
    private static final String LATEST_EVENT = "FROM events WHERE customer_id = customers.id ORDER BY day DESC LIMIT 1";

    /** Each customer has about 20 latest events, among which parallel runs of a subquery choose differently. */
    private void createTiedEvents() {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE events (id int, customer_id int, day int, status int, amount numeric);
                INSERT INTO events SELECT i, i % 10000, i % 7, i % 3, i FROM generate_series(1, 1500000) i;
                CREATE TABLE customers (id int PRIMARY KEY, event_id int, amount numeric);
                INSERT INTO customers SELECT generate_series(0, 9999)""");
    }

    @Test
    void readsOneRowOfTiedSubquery() {
        createTiedEvents();
        SoftAssertions softly = new SoftAssertions();
        local.execute("UPDATE customers SET (event_id, amount) = (SELECT id, amount " + LATEST_EVENT + ")");
        for (String impossibleCondition : List.of(
                "event_id IS NULL OR event_id <> amount",
                "CASE (SELECT status $) WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END IS NULL",
                "nullif((SELECT status $), 0) = 0",
                "(SELECT status $) BETWEEN 1 AND 0",
                "(SELECT status $) NOT IN (id * 0, 1, 2)",
                "(SELECT status::text $) LIKE ALL (ARRAY['0', '1'])",
                "(0, 1) = (SELECT status, status $)")) {
            softly.assertThat(local.queryValue(
                            "SELECT count(*) FROM customers WHERE " + impossibleCondition.replace("$", LATEST_EVENT)))
                    .as(impossibleCondition)
                    .isEqualTo("0");
        }
        softly.assertAll();
    }

    @Test
    void totalOfCorrelatedRollupReadsRowsOfItsGroups() {
        createTiedEvents();
        local.execute("DELETE FROM customers WHERE id >= 300");
        assertThat(local.queryValue("""
                SELECT count(*) FROM (SELECT DISTINCT id, total FROM customers,
                LATERAL (SELECT sum(e.id) AS total FROM (SELECT * %s) e GROUP BY ROLLUP (day)) r) d""".formatted(LATEST_EVENT))).isEqualTo("300");
    }

    @Test
    void evaluatesVolatileOperandOnce() {
        for (String setting : List.of("on", "off")) {
            local.execute("SET enable_local_executor = " + setting);
            for (String impossibleCondition :
                    List.of("random(0, 1)::text LIKE ALL (ARRAY['0', '1'])", "NOT (random(0, 1), 0) < (1, i)")) {
                assertThat(local.queryValue(
                                "SELECT count(*) FROM generate_series(1, 1000) i WHERE i > 0 AND CASE WHEN i > 0 THEN %s END"
                                        .formatted(impossibleCondition)))
                        .as(impossibleCondition)
                        .isEqualTo("0");
            }
        }
    }

    @Test
    void joinsCommonTableToItselfBelowLimit() {
        local.execute("""
                SET enable_local_executor = off;
                SET statement_timeout = '90s';
                CREATE TABLE shipments AS SELECT i AS id FROM generate_series(1, 1000000) i""");
        assertThat(local.queryValue("""
                WITH c AS (SELECT id FROM shipments)
                SELECT c.id - previous.id FROM c JOIN c previous ON previous.id = c.id - 1 LIMIT 1""")).isEqualTo("1");
    }
}
