package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares materialized views of generated queries with those queries, through random writes and maintenance, and requires that their
 * refreshes are incremental. {@code -Dwharf.views.seeds=N} runs more seeds.
 */
@Tag("slow")
class ViewRefreshModelTest extends EngineTestBase {
    private static final int VIEW_COUNT = 9;
    private static final int ROUND_COUNT = 5;
    private static final List<String> TABLE_NAMES = List.of("keyed", "heap", "parts");

    /** Each maps inputs with the columns k, g, n, f and t to a result with the same. Sums of f are exact in any order. */
    private static final List<String> OPERATORS = List.of(
            "SELECT * FROM %1$s a WHERE k %% 3 <> 1 OR t IS NULL",
            "SELECT k + 1 AS k, g, n * 2 AS n, -f AS f, upper(t) AS t FROM %1$s a",
            "SELECT a.k, b.g, b.n, a.f, b.t FROM %1$s a JOIN %2$s b ON a.k = b.k",
            "SELECT c.k, a.g, b.n, a.f, c.t FROM %1$s a, %2$s b, keyed c WHERE a.k = c.id AND b.k = c.id AND a.g <= b.g",
            "SELECT a.k, b.g, b.n, a.f, b.t FROM %1$s a LEFT JOIN %2$s b ON a.k = b.k AND b.g <> 2",
            "SELECT b.k, a.g, b.n, a.f, b.t FROM %1$s a RIGHT JOIN %2$s b ON a.k = b.k AND a.g = b.g",
            "SELECT coalesce(a.k, b.k) AS k, a.g, b.n, a.f, b.t FROM %1$s a FULL JOIN %2$s b ON a.k = b.k",
            "SELECT * FROM %1$s a WHERE EXISTS (SELECT FROM %2$s b WHERE b.k = a.k AND b.g > 0)",
            "SELECT * FROM %1$s a WHERE NOT EXISTS (SELECT FROM %2$s b WHERE b.k = a.k) AND k IN (SELECT id FROM keyed)",
            "SELECT * FROM %1$s a WHERE k NOT IN (SELECT k FROM %2$s b WHERE k > 20)",
            "SELECT k, (SELECT count(*)::int FROM %2$s b WHERE b.k = a.k) AS g, n, f, t FROM %1$s a",
            "SELECT a.k, c.g, n, f, t FROM %1$s a, LATERAL (SELECT max(g) AS g FROM %2$s b WHERE b.k = a.k) c",
            "SELECT k, u AS g, n, f, t FROM %1$s a, unnest(ARRAY[g, 1]) u",
            "SELECT * FROM %1$s a UNION ALL SELECT * FROM %2$s b",
            "WITH w AS (SELECT * FROM %1$s a) SELECT x.k, y.g, x.n, y.f, x.t FROM w x JOIN w y ON x.k = y.k + 1",
            "SELECT k, g, 1.0 AS n, 0::float8 AS f, t FROM (SELECT k, g, t FROM %1$s a UNION SELECT k, g, t FROM %2$s b) u",
            "SELECT k, g, 1.0 AS n, 0::float8 AS f, '' AS t FROM (SELECT k, g FROM %1$s a EXCEPT ALL SELECT k, g FROM %2$s b) u",
            "SELECT k, 1 AS g, 1.0 AS n, 0::float8 AS f, '' AS t FROM (SELECT k FROM %1$s a INTERSECT SELECT k FROM %2$s b) u",
            "SELECT DISTINCT k, g, 2::numeric AS n, 1::float8 AS f, t FROM %1$s a",
            "SELECT k, count(n)::int AS g, sum(n) AS n, 1::float8 AS f, max(t) AS t FROM %1$s a GROUP BY k",
            "SELECT min(k) AS k, g, round(avg(n), 3) AS n, max(f + 0.5) AS f, t FROM %1$s a GROUP BY g, t HAVING count(*) > 1",
            "SELECT k, count(DISTINCT g)::int AS g, sum(n) AS n, sum(f + 0.5) AS f, string_agg(t, '' ORDER BY t) AS t FROM %1$s a GROUP BY k",
            "SELECT sum(k)::int AS k, count(*) FILTER (WHERE g = 1)::int AS g, sum(n) FILTER (WHERE g = 2) AS n, 2::float8 AS f, min(t) AS t FROM %1$s a",
            "SELECT grouping(g, t) AS k, g, sum(n::numeric(30, 3))::numeric AS n, count(*)::float8 AS f, t FROM %1$s a GROUP BY ROLLUP (g, t)");

    private static final List<String> OUTPUTS = List.of(
            "SELECT * FROM %s v",
            "SELECT g, n, f FROM %s v",
            "SELECT n, f FROM %s v",
            "SELECT k, to_json(t) AS j, ARRAY[n] AS a, g * interval '1 day' AS i FROM %s v ORDER BY k",
            "SELECT g, avg(n) AS n, avg(k) AS k, sum(k::bigint) AS s FROM %s v GROUP BY g");

    private final TestWriteGroup group = new TestWriteGroup(500);
    private Random random;
    private int nextId;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("wharf.views.first_seed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("wharf.views.seeds", 3));
    }

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsItsQuery(long seed) {
        random = new Random(seed * 7919);
        nextId = 0;
        String columns = "k int, g int, n numeric, f float8, t text";
        local.execute(
                "CREATE TABLE keyed (id int PRIMARY KEY, %s); CREATE TABLE heap (id int, %1$s)".formatted(columns));
        local.execute("CREATE TABLE parts (id int, %s) PARTITION BY RANGE (id)".formatted(columns));
        local.execute("CREATE TABLE low_parts PARTITION OF parts FOR VALUES FROM (0) TO (300)");
        local.execute("CREATE TABLE high_parts PARTITION OF parts DEFAULT");
        TABLE_NAMES.forEach(name -> insertRows(name, 80));
        List<String> queries = new ArrayList<>();
        for (int index = 0; index < VIEW_COUNT; index++) {
            int operatorIndex = (int) ((seed * VIEW_COUNT + index) % OPERATORS.size());
            queries.add(pickElement(OUTPUTS).formatted(applyOperator(OPERATORS.get(operatorIndex), random.nextInt(2))));
            local.execute("CREATE MATERIALIZED VIEW view_%d AS %s".formatted(index, queries.getLast()));
        }
        SoftAssertions softly = new SoftAssertions();
        for (int round = 0; round < ROUND_COUNT && softly.wasSuccess(); round++) {
            cluster.setMinInheritedColumnCount(random.nextBoolean() ? 32 : 1);
            IntStream.rangeClosed(0, random.nextInt(5)).forEach(_ -> changeTable(pickElement(TABLE_NAMES)));
            for (int index = 0; index < VIEW_COUNT; index++) {
                TestSession session = random.nextBoolean() ? local : remote;
                session.execute("SET enable_local_executor = " + (random.nextInt(4) > 0 ? "on" : "off"));
                session.execute("REFRESH MATERIALIZED VIEW view_" + index);
                softly.assertThat(session.query(
                                "SELECT refresh_mode, full_reason FROM wharf_materialized_views WHERE view_name = 'view_%d'"
                                        .formatted(index)))
                        .as(queries.get(index))
                        .containsExactly("incremental|null");
                softly.assertThat(readSortedRows(session, "TABLE view_" + index))
                        .as(queries.get(index))
                        .isEqualTo(readSortedRows(session, queries.get(index)));
            }
        }
        softly.assertAll();
        assertThat(local.query("SELECT DISTINCT has_changes FROM wharf_materialized_views"))
                .containsExactly("false");
    }

    private static List<String> readSortedRows(TestSession session, String query) {
        return session.query(query).stream().sorted().toList();
    }

    private <T> T pickElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String applyOperator(String operator, int inputDepth) {
        return "(%s)"
                .formatted(
                        operator.formatted(generateInput(inputDepth), generateInput(random.nextInt(inputDepth + 1))));
    }

    private String generateInput(int depth) {
        return depth > 0
                ? applyOperator(pickElement(OPERATORS), depth - 1)
                : "(SELECT k, g, n, f, t FROM %s)"
                        .formatted(pickElement(List.of("keyed", "heap", "parts", "low_parts")));
    }

    private List<String> generateValues() {
        return List.of(
                        Integer.toString(random.nextInt(90)),
                        Integer.toString(random.nextInt(4)),
                        pickElement(List.of("1", "1.0", "1.00", "2.5", "-2.5", "0.125", "7")),
                        pickElement(List.of("0", "'-0'", "1.5", "-2.25", "'NaN'")),
                        pickElement(List.of("'a'", "'b'", "'B'", "''")))
                .stream()
                .map(value -> random.nextInt(9) == 0 ? "NULL" : value)
                .toList();
    }

    private void insertRows(String tableName, int rowCount) {
        local.execute(IntStream.range(0, rowCount)
                .mapToObj(_ -> "(%d, %s)".formatted(nextId++, String.join(", ", generateValues())))
                .collect(Collectors.joining(", ", "INSERT INTO " + tableName + " VALUES ", "")));
    }

    private void changeTable(String tableName) {
        String condition = pickElement(List.of(
                "id %% 7 = %d".formatted(random.nextInt(7)),
                "g = " + random.nextInt(4),
                "k IS NULL",
                "n = 0.125",
                "k > 80"));
        switch (random.nextInt(12)) {
            case 0, 1 -> insertRows(tableName, 1 + random.nextInt(40));
            case 2, 3 -> local.execute("DELETE FROM %s WHERE %s".formatted(tableName, condition));
            case 4, 5 -> cluster.compactTables(databaseName);
            case 6 -> {
                local.execute("TRUNCATE " + tableName);
                if (random.nextBoolean()) {
                    insertRows(tableName, 60);
                }
            }
            case 7 ->
                local.execute("ALTER TABLE %s ADD added_%d int DEFAULT 3; ALTER TABLE %1$s DROP added_%2$d"
                        .formatted(tableName, nextId++));
            case 8 -> local.execute("INSERT INTO heap SELECT * FROM %s WHERE %s".formatted(tableName, condition));
            default -> {
                int columnIndex = random.nextInt(5);
                local.execute("UPDATE %s SET %s = %s WHERE %s"
                        .formatted(
                                tableName,
                                "kgnft".charAt(columnIndex),
                                generateValues().get(columnIndex),
                                condition));
            }
        }
    }
}
