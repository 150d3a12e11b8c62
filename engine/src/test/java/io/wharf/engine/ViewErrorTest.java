package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The view {@code visible} computes a failing expression for a row that it then removes. */
@Tag("slow")
class ViewErrorTest extends EngineTestBase {
    private static final List<String> STATEMENTS = List.of(
            "SELECT * FROM visible",
            "EXPLAIN ANALYZE SELECT * FROM visible",
            "CREATE TEMP TABLE copied AS SELECT * FROM visible",
            "CREATE TEMP VIEW own AS SELECT * FROM visible; SELECT * FROM own",
            "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM visible",
            "UPDATE accounts SET balance = (SELECT count(value) FROM visible) WHERE id = 1",
            "SELECT NULL FROM generate_series(1, 300000) UNION ALL SELECT value::text FROM visible");

    @ParameterizedTest
    @ValueSource(strings = {"content::int", "content::jsonb", "current_setting(content)", "date_trunc(content, now())"})
    void errorShowsValueOnlyToReaderOfTable(String expression) {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE USER " + readerName);
        local.execute("""
                CREATE TABLE facts AS SELECT 1 AS id, 'secret' AS content;
                CREATE VIEW visible AS SELECT %s AS value FROM facts GROUP BY 1 HAVING min(id) > 1;
                GRANT ALL ON visible, accounts TO %s""".formatted(expression, readerName));
        TestSession reader = openSession(0, readerName);
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            for (String sql : STATEMENTS) {
                WharfException error = catchError(reader, sql);
                assertThat(error.getSqlState())
                        .as(sql)
                        .isEqualTo(catchError(local, STATEMENTS.getFirst()).getSqlState());
                assertThat(formatError(error)).as(sql).doesNotContain("secret");
            }
        }
        local.execute("GRANT SELECT ON facts TO " + readerName);
        assertThat(formatError(catchError(reader, STATEMENTS.getFirst()))).contains("secret");
    }

    /** Only the hidden row 1 fails each condition, or is the only one that reaches it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "content::int > 0",
                "10 / (id - 1) > 0",
                "(3 - id) * 2000000000 > 0",
                "EXISTS (SELECT FROM generate_series(1, 3) n WHERE n < content::int)",
                "id + id % 2 = current_setting('app.tenant')::int",
                "length(content) = nullif(current_setting('app.tenant'), '')::int",
                "content::jsonb IS NOT NULL",
                "content::json ->> 'a' IS NULL",
                "EXISTS (SELECT FROM jsonb_array_elements(CASE id WHEN 1 THEN jsonb '1' ELSE '[1]' END))",
                "substring(content, 1, length(content) % 6 - 1) <> ''",
                "'secrets' LIKE content || CASE id WHEN 1 THEN '\\' ELSE '' END OR id = 2",
                "content LIKE current_setting('app.pattern') OR id = 2",
                "'a' ~ CASE id WHEN 1 THEN '(' ELSE 'a' END",
                "make_date(2020, length(content) % 6, 1) > '2020-01-01'",
                "10.0 ^ CASE id WHEN 1 THEN 1e6 ELSE 1 END > 0",
                "now() AT TIME ZONE CASE id WHEN 1 THEN content ELSE 'UTC' END IS NOT NULL",
                "id % 9 = 2 OR pg_has_role(replace(current_setting('app.tenant'), '2', 'admin'), 'member')",
                "(SELECT a.id FROM accounts a WHERE a.id >= contracts.id) = 2",
                "id % 9 = (SELECT id FROM accounts WHERE id = 2 OR current_setting('app.tenant') = 'none')",
                "id IN (SELECT n::int FROM unnest(ARRAY[current_setting('app.tenant')]) n)",
                "id IN (SELECT n::int FROM jsonb_array_elements_text(('[' || current_setting('app.tenant') || ']')::jsonb) n)",
                "(SELECT sum(x) FROM (VALUES (1e308::float8, 1), (1e308, 2)) v (x, n) WHERE n >= contracts.id) > 0",
                "CASE WHEN current_setting('app.pattern') = '' THEN true ELSE id % 9 = current_setting('app.tenant')::int END",
                "current_setting('app.pattern') <> '' AND id % 9 = current_setting('app.tenant')::int"
            })
    void errorDoesNotDependOnTheReadersCondition(String condition) {
        TestSession reader = createContracts(condition);
        reader.execute("SET app.tenant = 'none'; SET app.pattern = 'sec\\'");
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            for (String template : List.of(
                    "SELECT id FROM priced WHERE id = %d",
                    "SELECT FROM (VALUES (%d)) probe (id) JOIN priced USING (id)",
                    "SELECT id FROM priced WHERE id >= %d ORDER BY id LIMIT 1",
                    "SELECT id FROM contracts WHERE id = %d",
                    "DELETE FROM contracts WHERE id = %d")) {
                assertThat(catchError(reader, template.formatted(3)))
                        .as("%s with enable_local_executor = %s", template, setting)
                        .hasFieldOrPropertyWithValue(
                                "sqlState",
                                catchError(reader, template.formatted(1)).getSqlState());
            }
        }
        local.execute("SET app.tenant = '2'; SET app.pattern = '%'");
        assertThat(local.query("SELECT id FROM priced WHERE id = 2")).containsExactly("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"jsonb_array_elements(items)", "generate_series(1, 2, id - 1)"})
    void errorOfATableFunctionDoesNotDependOnTheReadersCondition(String function) {
        TestSession reader = createContracts("true");
        local.execute("""
                CREATE TABLE lists (id int PRIMARY KEY, items jsonb); INSERT INTO lists VALUES (1, '1'), (2, '[1]');
                CREATE VIEW listed AS SELECT id FROM lists, %s; GRANT SELECT ON listed TO PUBLIC""".formatted(function));
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            reader.expectError("SELECT id FROM listed WHERE id = 1", "22023");
            reader.expectError("SELECT id FROM listed WHERE id = 3", "22023");
        }
    }

    /** Each definition of {@code value} is below the node limit of deferred columns, but exceeds it after inlining or constant folding. */
    private static Stream<String> listOversizedColumnQueries() {
        String cast = "(SELECT id, content::int AS value FROM contracts)";
        String mapping = "(SELECT id, CASE %s ELSE value END AS value FROM %%s nested)"
                .formatted("WHEN value = 100 THEN 0 ".repeat(25));
        String membership = "(SELECT id, CASE WHEN value = ANY (%s) THEN 0 ELSE value END AS value FROM %s nested)";
        String branch = "(SELECT id, CASE %s ELSE content::int END AS value FROM contracts)";
        return Stream.of(
                mapping.formatted(mapping.formatted(cast)),
                "(WITH converted AS %s %s)".formatted(mapping.formatted(cast), mapping.formatted("converted")),
                membership.formatted("'{" + "0,".repeat(2000) + "0}'", cast),
                membership.formatted("current_setting('app.codes')::int[]", cast),
                "(SELECT id, value + 1 AS value FROM (%s UNION ALL %s) branches)"
                        .formatted(
                                branch.formatted("WHEN id = 100 THEN 0 ".repeat(300)),
                                branch.formatted("WHEN id = 101 THEN 0 ".repeat(300))));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listOversizedColumnQueries")
    void errorOfAnOversizedColumnDoesNotDependOnTheReadersCondition(String query) {
        assertEqualLookupOutcomes(query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "generate_series(n, n) value",
                "LATERAL (SELECT CASE WHEN random() < 2 THEN n END AS value) item",
                "LATERAL (SELECT n AS value FROM contracts other WHERE other.id = converted.id ORDER BY 1 LIMIT 1) item"
            })
    void errorOfALateralOperandDoesNotDependOnTheReadersCondition(String item) {
        assertEqualLookupOutcomes(
                "(SELECT id, value FROM (SELECT id, content::int AS n FROM contracts) converted, %s)".formatted(item));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN current_setting('app.codes') = '' THEN id ELSE current_setting('app.codes')::int END",
                "(CASE WHEN current_setting('app.codes') = '' THEN content ELSE current_setting('app.codes') END)::int",
                "content::int = ANY (CASE WHEN current_setting('app.codes') = '' THEN ARRAY[id] ELSE current_setting('app.codes')::int[] END)"
            })
    void errorOfAFoldedCaseDoesNotDependOnTheReadersCondition(String column) {
        assertEqualLookupOutcomes("(SELECT id, %s AS value FROM contracts)".formatted(column));
    }

    /** Compares the lookups of the hidden key 1 and the missing key 3 in a view that filters {@code query}. */
    private void assertEqualLookupOutcomes(String query) {
        TestSession reader = createContracts("true");
        local.execute("""
                CREATE TABLE signed AS SELECT 'x' || n AS code FROM generate_series(2, 9) n;
                CREATE VIEW mapped WITH (security_barrier) AS
                    SELECT * FROM %s source WHERE 'x' || id IN (SELECT code FROM signed);
                GRANT SELECT ON mapped TO PUBLIC""".formatted(query));
        reader.execute("SET app.codes = '{" + "0,".repeat(2000) + "0}'");
        for (String setting : List.of("on", "off")) {
            reader.execute("SET enable_local_executor = " + setting);
            List<String> outcomes = new ArrayList<>();
            for (int id : List.of(1, 3)) {
                try {
                    outcomes.add(reader.query("SELECT value FROM mapped WHERE id = " + id)
                            .toString());
                } catch (WharfException error) {
                    outcomes.add(formatError(error));
                }
            }
            assertThat(outcomes.getFirst())
                    .as("enable_local_executor = %s", setting)
                    .isEqualTo(outcomes.getLast())
                    .doesNotContain("secret");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"id % 100000 IN (SELECT id FROM signed)", "id % 100000 = 2"})
    void buildsNoLargeValueFromHiddenRow(String condition) {
        local.execute("CREATE TABLE signed AS SELECT 2 AS id; GRANT SELECT ON signed TO PUBLIC");
        TestSession reader = createContracts(condition);
        local.execute("INSERT INTO contracts SELECT n, 'secret' FROM generate_series(-4000, 0) n");
        reader.execute("SET enable_local_executor = off; SET statement_timeout = '30s'");
        reader.execute("CREATE TEMP TABLE large_values AS SELECT repeat('x', 4 << 20) AS filler");
        for (String relation : List.of("priced", "contracts")) {
            assertThat(reader.query(
                            "SELECT id FROM %s, large_values WHERE CASE WHEN content = 'secret' THEN content%s END > 'a'"
                                    .formatted(relation, " || filler".repeat(3))))
                    .isEmpty();
            assertThat(reader.query("SELECT id FROM %s WHERE CASE WHEN content = 'secret' THEN content%s END > 'a'"
                            .formatted(relation, (" || '" + "x".repeat(1 << 20) + "'").repeat(12))))
                    .isEmpty();
        }
    }

    /** Returns a session whose user sees the rows of {@code contracts} that satisfy {@code condition}, through a policy and through the view {@code priced}. */
    private TestSession createContracts(String condition) {
        String readerName = "reader_of_" + databaseName;
        local.execute("CREATE USER " + readerName);
        local.execute("""
                CREATE TABLE contracts (id int PRIMARY KEY, content text); INSERT INTO contracts VALUES (1, 'secret'), (2, '20');
                CREATE VIEW priced AS SELECT * FROM contracts WHERE %1$s;
                ALTER TABLE contracts ENABLE ROW LEVEL SECURITY; CREATE POLICY is_priced ON contracts USING (%1$s);
                GRANT ALL ON priced, contracts, accounts TO %2$s""".formatted(condition, readerName));
        return openSession(0, readerName);
    }

    private static WharfException catchError(TestSession session, String sql) {
        return catchThrowableOfType(WharfException.class, () -> session.execute(sql));
    }

    private static String formatError(WharfException error) {
        return String.join("\n", error.getMessage(), error.getDetail(), error.getHint(), error.getContext());
    }
}
