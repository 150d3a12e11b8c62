package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lookups and point writes with a row or two in each of many files, of a table that exceeds the column cache. */
class ScatteredLookupTest extends EngineTestBase {
    private static final int ROW_COUNT = 450_000;

    private final Random random = new Random(1);

    /** It makes the files small, and distributes no write. */
    @Override
    TestWriteGroup getWriteGroup() {
        return new TestWriteGroup(Long.MAX_VALUE);
    }

    @Override
    boolean hasColumnCache() {
        return false;
    }

    @Test
    void equalsTheGeneralExecutor() {
        local.execute("CREATE TABLE t (id bigint PRIMARY KEY, n int, label text, amount numeric(12, 2))");
        local.execute(
                "INSERT INTO t SELECT 3 * g, nullif(g %% 7, 0), 'row ' || g, g / 4.0 FROM generate_series(0, %d) g"
                        .formatted(ROW_COUNT - 1));
        local.execute("DELETE FROM t WHERE id % 11 = 5");
        local.execute("ALTER TABLE t ADD COLUMN added int DEFAULT 9");
        TestSession general = openSession(0);
        general.execute("SET enable_local_executor = off");

        for (int round = 0; round < 6; round++) {
            String keys = drawKeys();
            for (String condition : List.of("", " AND n > 2", " AND label LIKE '%1%'")) {
                String query = "SELECT * FROM t WHERE id IN (" + keys + ")" + condition;
                assertThat(remote.query(query)).containsExactlyInAnyOrderElementsOf(general.query(query));
            }
            List<String> expected =
                    general.query("SELECT id, n, label || 'x', amount + 1, added FROM t WHERE id IN (%s) ORDER BY id"
                            .formatted(keys));
            String otherRows = "SELECT count(*), sum(amount) FROM t WHERE id NOT IN (%s)".formatted(keys);
            String expectedTotals = general.queryValue(otherRows);
            remote.execute("UPDATE t SET label = label || 'x', amount = amount + 1 WHERE id IN (%s)".formatted(keys));
            assertThat(general.query("SELECT * FROM t WHERE id IN (%s) ORDER BY id".formatted(keys)))
                    .isEqualTo(expected);
            assertThat(general.queryValue(otherRows)).isEqualTo(expectedTotals);
        }
        assertThat(countScatteredRows()).isPositive();
    }

    /** Returns scattered keys, absent and repeated ones, and many of one file. */
    private String drawKeys() {
        return IntStream.range(0, 150)
                .map(index -> index < 100 ? 3 * random.nextInt(ROW_COUNT) : random.nextInt(100))
                .mapToObj(String::valueOf)
                .collect(Collectors.joining(","));
    }

    private long countScatteredRows() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            long tableId = pin.getState().getCatalog().getRelations().stream()
                    .filter(relation -> relation.name().equals("t"))
                    .findFirst()
                    .orElseThrow()
                    .id();
            return cluster.getLocalExecutor(1)
                    .getColumnCache()
                    .getTable(tableId)
                    .getUsage()
                    .getScatteredRowCount();
        }
    }
}
