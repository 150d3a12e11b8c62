package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A statement that recurs, or is part of a pipeline, has the result of its first run alone. */
class RecurringStatementTest extends EngineTestBase {
    private static final List<List<String>> LITERALS_BY_COLUMN = List.of(
            List.of("'2026-03-01 14:30+02'", "::date", "::timestamp", "::timestamptz", "::timestamp(0)"),
            List.of("'0.123456789'", "::real", "::float8", "::numeric(3,2)", "::numeric"),
            List.of("'abcd'", "::varchar(2)", "::text", "::char(3)", "::name"));

    @Test
    void pipelinedInsertsKeepTheirOwnCasts() {
        local.execute("""
        CREATE TABLE pipelined (id int PRIMARY KEY, shipped_at timestamptz, ratio float8, code text);
        CREATE TABLE separate (LIKE pipelined INCLUDING ALL)""");
        Random random = new Random(Long.getLong("wharf.seed", 1));
        for (int round = 0; round < 12; round++) {
            String suffix = round % 2 == 0 ? "" : " ON CONFLICT (id) DO UPDATE SET ratio = excluded.ratio";
            List<String> statements = new ArrayList<>();
            for (int index = 0; index < 6; index++) {
                List<String> values = new ArrayList<>(List.of(Integer.toString(round * 10 + index)));
                for (List<String> parts : LITERALS_BY_COLUMN) {
                    values.add(parts.getFirst() + parts.get(random.nextInt(1, parts.size())));
                }
                String sql = "INSERT INTO %%s VALUES (%s)%s".formatted(String.join(", ", values), suffix);
                local.execute(sql.formatted("separate"));
                statements.add(sql.formatted("pipelined"));
            }
            assertThat(local.executeBatch(statements)).hasSize(statements.size());
        }
        assertThat(local.query("TABLE pipelined ORDER BY id")).isEqualTo(local.query("TABLE separate ORDER BY id"));
    }

    @Test
    void groupingKeyWithALiteralIsNullInSubtotals() {
        local.execute("CREATE TABLE labels AS SELECT 1 AS id, generate_series(0, 9) AS language, 'box' AS label");
        for (String grouping : List.of("ROLLUP (id, %s)", "id, CUBE (%s)", "GROUPING SETS ((id, %s), id)")) {
            for (int language = 0; language < 4; language++) {
                String label = "(SELECT label FROM labels l WHERE l.id = a.id AND language = %d)".formatted(language);
                assertThat(local.queryValue(
                                "SELECT count(label) FROM (SELECT id, %s AS label FROM accounts a GROUP BY %s) s"
                                        .formatted(label, grouping.formatted(label))))
                        .as(grouping)
                        .isEqualTo("1");
            }
        }
    }

    @Test
    void unknownLabelIsAnErrorWithoutAMatchingRow() {
        local.execute("""
        CREATE TYPE state AS ENUM ('open', 'closed'); CREATE DOMAIN known_state AS state;
        CREATE TABLE tickets (id int PRIMARY KEY, state state, known known_state, states state[]); INSERT INTO tickets VALUES (1, 'open')""");
        for (String form : List.of(
                "UPDATE tickets SET state = '%s' WHERE id = 2",
                "UPDATE tickets SET known = '%s' WHERE id = 2",
                "UPDATE tickets SET states = '{%s}' WHERE id = 2",
                "SELECT id FROM tickets WHERE id = 2 AND state = '%s'",
                "SELECT id FROM tickets WHERE id = 2 AND state < '%s'",
                "SELECT id FROM tickets WHERE id = 2 AND state IN ('open', '%s')",
                "DELETE FROM tickets WHERE id = 2 AND state = '%s'::state")) {
            for (String label : List.of("open", "closed")) {
                local.expectError(form.formatted(label + "x"), "22P02");
                local.execute(form.formatted(label));
            }
        }
    }
}
