package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.MemoryRows;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates of a wide table with the default settings. */
@Tag("slow")
class PartialUpdateTest extends EngineTestBase {
    private static final int COLUMN_COUNT = 100;

    /** A scan of all columns of this many partial rows needs several batches. */
    private static final int ROW_COUNT = 30_000;

    @BeforeEach
    void createParcels() {
        local.execute("CREATE TABLE parcels (id bigint PRIMARY KEY, label text NOT NULL, %s, CHECK (c1 > c0))"
                .formatted(formatColumns("c# bigint NOT NULL DEFAULT #", ", ")));
        local.execute("INSERT INTO parcels SELECT n, 'a', %s FROM generate_series(1, %d) n"
                .formatted(formatColumns("n + #", ", "), ROW_COUNT));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE parcels SET c7 = -1 WHERE id = 5",
                "UPDATE parcels SET c7 = coalesce(-1, c7), c8 = coalesce(nullif(id, 5), c8) WHERE id = 5",
                "INSERT INTO parcels (id, label, c7) VALUES (5, 'b', -1), (0, 'b', 1) ON CONFLICT (id) DO UPDATE SET c7 = excluded.c7",
                "MERGE INTO parcels USING (VALUES (5, -1)) s (key, value) ON id = key WHEN MATCHED THEN UPDATE SET c7 = value"
            })
    void storesOnlyTheAssignedColumns(String sql) {
        remote.execute(sql);
        assertThat(listStoredColumnNames()).contains("id", "c7").isSubsetOf("id", "label", "c7");
        assertThat(local.query("SELECT label, c7, c8, c99 FROM parcels WHERE id = 5"))
                .containsExactly("a|-1|13|104");
    }

    @Test
    void anUpdateOfANarrowTableNeitherFetchesNorCopiesLargeValues() {
        local.execute("CREATE TABLE documents (id bigint PRIMARY KEY, revision int, body text)");
        String update = "UPDATE documents SET revision = revision + 1 WHERE id IN (5, 700)";
        // The plan of these runs must not be reused once the table has large values.
        for (int run = 0; run < 3; run++) {
            remote.execute(update);
        }
        String body = "(SELECT string_agg(md5((n * 1000 + k)::text), '' ORDER BY k) FROM generate_series(1, 120) k)";
        local.execute("INSERT INTO documents SELECT n, 0, %s FROM generate_series(1, 1000) n".formatted(body));
        assertThat(remote.query("SELECT count(*) FROM documents")).containsExactly("1000");
        long fetchedBytes = cluster.countFetchedBytes();

        remote.execute(update);

        // The small columns may load in the background. The two pages of the large one have over 100 KB.
        assertThat(cluster.countFetchedBytes() - fetchedBytes).isLessThan(60_000L);
        assertThat(listStoredColumnNames()).containsExactly("id", "revision");
        assertThat(local.query("SELECT revision, body = %s FROM documents d(n) WHERE n = 700".formatted(body)))
                .containsExactly("1|true");
    }

    @Test
    void copiesTheRowsOfANarrowTableOrOfAChangedKey() {
        cluster.compactTables(databaseName);
        local.execute("UPDATE accounts SET balance = 0");
        local.execute("UPDATE parcels SET id = 0 WHERE id = 5");
        assertThat(listStoredColumnNames()).isEmpty();
    }

    @Test
    void rerunsABulkUpdateThatSpansVacuum() {
        Set<String> erasedKeys = listDataFileKeys();
        remote.execute("BEGIN");
        remote.execute("UPDATE parcels SET c7 = c7 + 1 WHERE id > 1");
        remote.execute("UPDATE parcels SET c8 = c7 WHERE id > 2");
        local.execute("DELETE FROM parcels WHERE id = 1");
        local.execute("VACUUM FULL parcels");
        remote.execute("COMMIT");

        assertThat(listDataFileKeys()).doesNotContainAnyElementsOf(erasedKeys);
        assertThat(remote.query("SELECT c7, c8, c99 FROM parcels WHERE id <= 3 ORDER BY id"))
                .containsExactly("10|10|101", "11|11|102");
    }

    /** Otherwise repeated updates pass the old bases on faster than VACUUM FULL rewrites them. */
    @Test
    void completesTheRowsOfAPartialFileBeforeTheFence() {
        remote.execute("UPDATE parcels SET c7 = 0");
        long tableId;
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            tableId = state.getCatalog()
                    .findRelation("public", "parcels")
                    .orElseThrow()
                    .id();
            cluster.openDatabase(databaseName).commitRewrite(Changes.createBaseFence(tableId, state.getVersion()));
        }
        remote.execute("SET read_consistency = strong");
        remote.execute("UPDATE parcels SET c8 = c7 - 1");

        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(pin.getState().getTable(tableId).getSegments())
                    .filteredOn(segment -> segment.deletions().getDeletedCount()
                            < segment.data().getRowCount())
                    .isNotEmpty()
                    .noneMatch(segment -> segment.data().isPartial());
        }
        assertThat(remote.query("SELECT c7, c8, c99 FROM parcels WHERE id = 2")).containsExactly("0|-1|101");
    }

    private Set<String> listDataFileKeys() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState().listObjects().stream()
                    .map(object -> object.getKey())
                    .filter(key -> key.endsWith(".parquet"))
                    .collect(Collectors.toSet());
        }
    }

    /** The commit of a block runs its upserts again, on the target rows that they read before the other changes. */
    @Test
    void refreshesTheTargetsOfUpsertsAfterUpdatesAndCompactions() {
        Random random = new Random(1);
        Map<Integer, long[]> expectedRows = new TreeMap<>();
        for (int round = 0; round < 60; round++) {
            int firstKey = 1 + 2 * round;
            List<Runnable> modelUpdates = new ArrayList<>();
            local.execute("BEGIN");
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                modelUpdates.add(runRandomUpsert(local, random, firstKey, expectedRows));
            }
            for (int count = random.nextInt(4); count > 0; count--) {
                if (random.nextInt(12) == 0) {
                    cluster.compactTables(databaseName);
                } else {
                    runRandomUpsert(remote, random, firstKey, expectedRows).run();
                }
            }
            local.execute("COMMIT");
            modelUpdates.forEach(Runnable::run);
        }

        assertThat(local.query("SELECT id, c2, c3, c4, c5 FROM parcels WHERE id < 200"))
                .containsAll(expectedRows.entrySet().stream()
                        .map(row -> row.getKey() + "|" + Longs.join("|", row.getValue()))
                        .toList());
    }

    /** Returns the same change of {@code expectedRows}, which has the columns c2 to c5. */
    private static Runnable runRandomUpsert(
            TestSession session, Random random, int firstKey, Map<Integer, long[]> expectedRows) {
        List<Integer> keys =
                random.ints(firstKey, firstKey + 8).distinct().limit(4).boxed().toList();
        int targetIndex = random.nextInt(4);
        int sourceIndex = random.nextInt(4);
        session.execute(
                "INSERT INTO parcels (id, label) VALUES %s ON CONFLICT (id) DO UPDATE SET c%2$d = parcels.c%2$d + parcels.c%3$d"
                        .formatted(
                                keys.stream().map("(%d, 'b')"::formatted).collect(Collectors.joining(", ")),
                                2 + targetIndex,
                                2 + sourceIndex));
        return () -> keys.forEach(key -> {
            long[] row = expectedRows.computeIfAbsent(
                    key, _ -> LongStream.range(key + 2L, key + 6L).toArray());
            row[targetIndex] += row[sourceIndex];
        });
    }

    /** The second update of the block replaces its chunk, which would exceed the inline row limit with its deleted rows. */
    @Test
    void commitsRepeatedUpdatesOfWidePartialRowsInline() {
        for (String digit : List.of("1", "2", "3", "4")) {
            local.execute("UPDATE parcels SET %s WHERE id <= 5000"
                    .formatted(IntStream.range(0, 10)
                            .mapToObj(index -> "c" + digit + index + " = 0")
                            .collect(Collectors.joining(", "))));
        }
        Set<String> fileKeys = listDataFileKeys();

        local.execute("BEGIN");
        local.execute("UPDATE parcels SET c7 = 1 WHERE id <= 5000");
        local.execute("UPDATE parcels SET c8 = 2 WHERE id <= 5000");
        local.execute("COMMIT");

        assertThat(listDataFileKeys()).isEqualTo(fileKeys).hasSize(1);
        assertThat(remote.query("SELECT c7, c8, c9, c49 FROM parcels WHERE id = 5"))
                .containsExactly("1|2|14|0");
    }

    @Test
    void rejectsAnUpsertThatProposesNullForARequiredGeneratedColumn() {
        for (String columns : List.of("c7 int", formatColumns("c# int", ", "))) {
            local.execute("DROP TABLE parcels");
            local.execute(
                    "CREATE TABLE parcels (id int PRIMARY KEY, a int, g int NOT NULL GENERATED ALWAYS AS (a + 1) STORED, %s)"
                            .formatted(columns));
            local.execute("INSERT INTO parcels (id, a) VALUES (1, 1)");
            String upsert = "INSERT INTO parcels (id, a) VALUES (1, %s) ON CONFLICT (id) DO UPDATE SET c7 = 1";

            for (String suffix : List.of("", " WHERE false", " RETURNING g")) {
                assertThat(local.expectError(upsert.formatted("NULL") + suffix, "23502"))
                        .hasMessageContaining("\"g\"");
            }
            local.execute(upsert.formatted("5"));
            assertThat(local.query("SELECT a, g, c7 FROM parcels")).containsExactly("1|2|1");
        }
    }

    @Test
    void inheritsTheRequiredColumnsOfAnUpsertAndChecksTheirProposedValues() {
        local.execute("DROP TABLE parcels");
        local.execute(
                "CREATE TABLE parcels (id bigint PRIMARY KEY, kind int NOT NULL DEFAULT 1, label text NOT NULL, %s)"
                        .formatted(formatColumns("c# int", ", ")));
        local.execute("INSERT INTO parcels (id, label) SELECT n, 'a' FROM generate_series(1, 12000) n");
        String upsert = "INSERT INTO parcels (id, label) %s ON CONFLICT (id) DO UPDATE SET c7 = 1";

        for (String source : List.of(
                "VALUES (4, 'b'), (5, NULL)", "SELECT n, nullif(n, 9)::text FROM generate_series(1, 11000) n")) {
            for (String suffix : List.of("", " WHERE parcels.id = 4", " RETURNING kind")) {
                assertThat(local.expectError(upsert.formatted(source) + suffix, "23502"))
                        .hasMessageContaining("\"label\"");
            }
        }
        local.execute(upsert.formatted("VALUES (5, 'b'), (0, 'b')"));

        assertThat(listStoredColumnNames()).containsOnly("id", "c7");
        assertThat(remote.query("SELECT id, kind, label, coalesce(c7, 0) FROM parcels WHERE id IN (0, 5) ORDER BY id"))
                .containsExactly("0|1|b|0", "5|1|a|1");
    }

    @Test
    void checksConstraintsWithTheInheritedValues() {
        local.execute("UPDATE parcels SET c0 = 2 WHERE id = 5");
        local.expectError("UPDATE parcels SET c1 = 2 WHERE id = 5", "23514");
        local.expectError("UPDATE parcels SET c0 = 6 WHERE id = 5", "23514");
        assertThat(local.expectError("UPDATE parcels SET c0 = 6, c2 = NULL WHERE id = 5", "23502")
                        .getDetail())
                .contains("(5, a, 6, 6, null, 8,");
        local.expectError("INSERT INTO parcels (id, c7) VALUES (5, 1) ON CONFLICT (id) DO UPDATE SET c7 = 1", "23502");
        local.expectError(
                "INSERT INTO parcels (id, label, c9) VALUES (5, 'b', NULL) ON CONFLICT (id) DO UPDATE SET c7 = 1",
                "23502");
        assertThat(local.query("UPDATE parcels SET c1 = 3 WHERE id = 5 RETURNING c0, c1, old.c1, c99"))
                .containsExactly("2|3|6|104");
    }

    /** Nodes seal a chunk by its size, whether they replayed its commits or loaded a checkpoint. */
    @Test
    void passesNoValueOfADroppedColumnToTheNextVersion() {
        local.execute("UPDATE parcels SET c7 = 0 WHERE id = 5");
        local.execute("ALTER TABLE parcels DROP c7");
        local.execute("UPDATE parcels SET c8 = 0 WHERE id = 5");
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            DatabaseState loaded = Checkpoint.readState(
                    state.getStorage(),
                    state.getUploadScope().databasePrefix(),
                    Checkpoint.write(state, null).getRoot());
            long tableId = state.getCatalog()
                    .findRelation("public", "parcels")
                    .orElseThrow()
                    .id();
            assertThat(Stream.of(state, loaded)
                            .map(each -> ((MemoryRows) each.getTable(tableId)
                                            .getTail()
                                            .getLast()
                                            .data())
                                    .getSizeBytes())
                            .distinct())
                    .hasSize(1);
        }
    }

    @Test
    void losesNoConcurrentUpdateOfAnyColumn() throws Exception {
        int roundCount = 40;
        runConcurrently(6, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            if (threadIndex == 4) {
                session.execute(
                        "MERGE INTO parcels USING generate_series(1, %d) n ON id = n WHEN MATCHED THEN UPDATE SET c20 = -n"
                                .formatted(ROW_COUNT));
                return;
            }
            for (int round = 1; round <= roundCount; round++) {
                if (threadIndex < 4) {
                    session.execute("UPDATE parcels SET c%d = %d, c9 = c9 + 1 WHERE id IN (1, 2)"
                            .formatted(10 + threadIndex, round));
                } else if (round % 20 == 0) {
                    session.execute("VACUUM FULL parcels");
                }
            }
        });
        assertThat(remote.query("SELECT c9, c10, c11, c12, c13, c20, c21 FROM parcels WHERE id <= 3 ORDER BY id"))
                .containsExactly("170|40|40|40|40|-1|22", "171|40|40|40|40|-2|23", "12|13|14|15|16|-3|24");
    }

    @Test
    void scansAndMaterializesAPartialFileOfSeveralBatches() {
        local.execute("UPDATE parcels SET c50 = c50 + 1");
        local.execute("DELETE FROM parcels WHERE id % 1000 = 7");
        assertThat(listStoredColumnNames()).containsExactly("id", "c50");
        String sql = "SELECT count(*) FROM parcels WHERE %s = %d * id + %d"
                .formatted(formatColumns("c#", " + "), COLUMN_COUNT, COLUMN_COUNT * (COLUMN_COUNT - 1) / 2 + 1);
        String expected = Integer.toString(ROW_COUNT - ROW_COUNT / 1000);
        remote.execute("SET enable_local_executor = off");
        assertThat(remote.queryValue(sql)).isEqualTo(expected);
        local.execute("VACUUM FULL parcels");
        assertThat(listStoredColumnNames()).isEmpty();
        assertThat(remote.queryValue(sql)).isEqualTo(expected);
    }

    /** Returns the columns that some partial segment of the database stores for all its rows. */
    private List<String> listStoredColumnNames() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            return pin.getState().getCatalog().getRelations().stream()
                    .map(relation -> pin.getState().getTable(relation.id()))
                    .flatMap(table -> table.getDefinition().columns().stream()
                            .filter(column -> table.getSegments().stream()
                                    .anyMatch(segment -> segment.data().isPartial()
                                            && !segment.data().inheritsColumn(column))))
                    .map(ColumnDefinition::name)
                    .toList();
        }
    }

    private static String formatColumns(String pattern, String separator) {
        return IntStream.range(0, COLUMN_COUNT)
                .mapToObj(number -> pattern.replace("#", Integer.toString(number)))
                .collect(Collectors.joining(separator));
    }
}
