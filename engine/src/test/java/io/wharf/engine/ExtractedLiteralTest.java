package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.statement.StatementHandle;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A statement that shares the plan of its form must behave as with its own plan, which a declared parameter selects. */
class ExtractedLiteralTest extends EngineTestBase {
    private static final Map<String, List<String>> LITERALS_BY_COLUMNS = new TreeMap<>(Map.of(
            "id small amount ratio added",
            List.of(
                    "1",
                    "7",
                    "40",
                    "70000",
                    "3000000000",
                    "2.5",
                    "7.00",
                    "1e1",
                    "0.1",
                    "'3'",
                    "'x'",
                    "'2'::int8",
                    "-2",
                    "NULL"),
            "name code padded attributes->>'k'",
            List.of("'n1'", "'n2  '", "'n33333'", "''", "'n1'::bpchar", "'n3'::varchar", "'n2'::text", "1"),
            "day created",
            List.of(
                    "'2024-01-03'",
                    "'2024-01-05 10:00'",
                    "'2024-01-04 00:00+09'::timestamptz",
                    "'2024-01-09'::date",
                    "'2024-13-01'")));
    private static final List<String> CONDITIONS = List.of(
            "@ = ?",
            "@<?",
            "@ <> ?",
            "@ >= ? AND id < 30",
            "@ BETWEEN ? AND ?",
            "@ IN (?, ?, ?)",
            "NOT (@ = ? OR @ > ?)",
            "@ + ? > @",
            "id IN (SELECT id FROM t WHERE @ <= ? ORDER BY 1 LIMIT 3)");
    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM t WHERE %s ORDER BY 1",
            "SELECT small, count(*), sum(amount) FROM t WHERE %s GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FILTER (WHERE %s) FROM t",
            "DELETE FROM t WHERE %s",
            "UPDATE t SET @ = ? WHERE id = 7 AND %s RETURNING *");

    private int sharedPlanCount;

    @Test
    void sharedPlanEqualsOwnPlan() {
        local.execute(
                "CREATE TABLE t (id int PRIMARY KEY, small int2, amount numeric(5,2), ratio real, name text, code varchar(3), padded char(4), attributes jsonb, day date, created timestamptz)");
        for (int firstId = 0; firstId < 60; firstId += 20) {
            cluster.compactTables(databaseName);
            local.execute("""
                    INSERT INTO t SELECT g, nullif(g %% 9, 8), g / 2.0, g / 10.0, n, n, n, jsonb_build_object('k', n), d, d
                    FROM generate_series(%d, %<d + 19) g, LATERAL (SELECT 'n' || g %% 4 AS n, date '2024-01-01' + g %% 10 AS d) s""".formatted(firstId));
        }
        local.execute(
                "DELETE FROM t WHERE id % 11 = 0; ALTER TABLE t ADD added numeric DEFAULT 2.5; SET TimeZone = 'Asia/Tokyo'");
        Random random = new Random(Long.getLong("wharf.seed", 1));
        for (int formIndex = 0; formIndex < 450; formIndex++) {
            String columns = draw(random, List.copyOf(LITERALS_BY_COLUMNS.keySet()));
            String form = draw(random, STATEMENTS)
                    .formatted(draw(random, CONDITIONS))
                    .replace("@", draw(random, Splitter.on(' ').splitToList(columns)));
            for (int iteration = 0; iteration < 5; iteration++) {
                String sql = Pattern.compile("\\?")
                        .matcher(form)
                        .replaceAll(_ -> draw(random, LITERALS_BY_COLUMNS.get(columns)));
                assertThat(runStatement(sql, List.of()))
                        .as(sql)
                        .isEqualTo(runStatement(sql + " ", List.of(SqlType.TEXT)));
            }
        }
        assertThat(sharedPlanCount).isGreaterThan(400);
    }

    @Test
    void parsesLiteralAgainAfterColumnTypeChanges() {
        PreparedStatement statement = local.prepare("SELECT id FROM accounts WHERE balance = '1'");
        PreparedStatement shared = local.prepare("SELECT id FROM accounts WHERE balance = '0200'");
        assertThat(List.of(hasSharedPlan(statement), hasSharedPlan(shared))).containsExactly(false, true);
        assertThat(local.execute(shared).rows()).containsExactly("2");
        local.execute("ALTER TABLE accounts ALTER balance TYPE text");
        assertThat(local.execute(shared).rows()).isEmpty();
    }

    @Test
    void queryWithSharedPlanCatchesUpAfterUnrelatedDdl() {
        local.execute("CREATE TABLE rates (id int PRIMARY KEY); INSERT INTO rates VALUES (1), (2)");
        local.execute("SELECT id FROM rates WHERE id = 1");
        local.execute("BEGIN");
        assertThat(local.query("SELECT id FROM rates WHERE id = 2")).containsExactly("2");
        local.execute("UPDATE accounts SET balance = balance * 2");
        remote.execute("UPDATE accounts SET balance = 101 WHERE id = 1");
        remote.execute("CREATE TABLE unrelated (id int)");
        local.execute("COMMIT");
        assertThat(local.query("SELECT balance FROM accounts ORDER BY id")).containsExactly("202", "400");
    }

    @Test
    void recurringTextKeepsItsConstantsUntilOtherLiteralsOccur() {
        assertThat(List.of(1, 1, 1, 2, 2, 1))
                .map(id -> hasSharedPlan(local.prepare("SELECT balance FROM accounts WHERE id = " + id)))
                .containsExactly(false, false, false, true, true, true);
    }

    private static boolean hasSharedPlan(PreparedStatement statement) {
        return ((StatementHandle) statement)
                        .getLastPlan()
                        .getBoundStatement()
                        .parameterTypes()
                        .size()
                > statement.getParameterTypes().size();
    }

    private static String draw(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String runStatement(String sql, List<SqlType> declaredTypes) {
        local.execute("BEGIN");
        try {
            PreparedStatement statement = local.session.prepareStatement(
                    local.session.parseStatements(sql).getFirst(), declaredTypes);
            sharedPlanCount += hasSharedPlan(statement) ? 1 : 0;
            return statement.getResultColumns() + " " + local.execute(statement, new Object[declaredTypes.size()]);
        } catch (WharfException e) {
            return e.getSqlState().getCode() + " at " + e.getPosition();
        } finally {
            local.execute("ROLLBACK");
        }
    }
}
