package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Reads and changes a table whose files store one numeric column with different Parquet decimal types. */
@Tag("slow")
class StoredTypesTest extends EngineTestBase {
    private static final int FILE_ROW_COUNT = 30_000;
    private static final List<String> VALUES =
            List.of("7", "-12.50", "0.125", "99999999999999999.5", "-0.3333333333333333333333333", "NULL");

    @Test
    void readsAndMergesFilesOfDifferentDecimalTypes() {
        local.execute(
                "CREATE TABLE t (id int PRIMARY KEY, plain numeric, wide numeric(20,2), plains numeric[], span interval)");
        List<String> sources = IntStream.range(0, VALUES.size())
                .mapToObj(index ->
                        "SELECT id, v AS plain, v::numeric(20,2) AS wide, ARRAY[v, NULL, 1.0] AS plains, id * interval '1 s' AS span FROM"
                                + " (SELECT id, CASE WHEN id %% 2 = 0 THEN %s::text::numeric ELSE 1 END AS v FROM generate_series(%d, %d) id) s"
                                        .formatted(
                                                "(" + VALUES.get(index) + ")",
                                                index * FILE_ROW_COUNT + 1,
                                                (index + 1) * FILE_ROW_COUNT))
                .toList();
        sources.forEach(source -> local.execute("INSERT INTO t " + source));
        String expectedRows = sources.stream().collect(Collectors.joining(" UNION ALL ", "(", ") t"));
        assertSameRows(expectedRows);

        String merge =
                "MERGE INTO t USING (SELECT id FROM t WHERE id % 3 = 0) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET plain = t.plain + 0";
        assertThat(local.query("EXPLAIN " + merge)).anyMatch(line -> line.contains("Key join on t"));
        local.execute(merge);
        assertSameRows(expectedRows);
    }

    private void assertSameRows(String expectedRows) {
        for (String setting : List.of("off", "on")) {
            local.execute("SET enable_local_executor = " + setting);
            for (String condition :
                    List.of("true", "plain < 0.13", "wide > 0.12", "id IN (6, 30006, 60006, 90006, 120006, 150006)")) {
                String sql = "SELECT plain::text, wide, plains::text, sum(span), max(plain) FROM %s WHERE " + condition
                        + " GROUP BY 1, 2, 3 ORDER BY 1";
                assertThat(local.query(sql.formatted("t")))
                        .as(condition)
                        .isNotEmpty()
                        .isEqualTo(local.query(sql.formatted(expectedRows)));
            }
        }
    }
}
