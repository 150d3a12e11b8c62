package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.TableSnapshot;
import io.wharf.table.checkpoint.Checkpoint;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random writes, DDL and maintenance on a table with partial rows, and compares it with a twin whose updates copy whole rows. */
@Tag("slow")
class PartialRowModelTest extends StoredIndexTestBase {
    private static final int COLUMN_COUNT = 44;

    /** Each type, with a value that depends on the integer {@code #}. */
    private static final List<Map.Entry<String, String>> TYPES = List.of(
            Map.entry("int", "nullif(# % 97, 3)"),
            Map.entry("text", "'é' || nullif(# % 1009, 7)"),
            Map.entry("numeric(9, 2)", "# % 9001 / 100.0"),
            Map.entry("float8", "(ARRAY['NaN', '-0', '1.5', NULL])[1 + # % 4]::float8"),
            Map.entry("timestamp", "timestamp '2027-01-01' + # * interval '1 s'"),
            Map.entry("uuid", "md5(#::text)::uuid"),
            Map.entry("numeric", "nullif(# % 11, 0) * 0.50"),
            Map.entry("int[]", "ARRAY[# % 5, NULL]"),
            Map.entry("jsonb", "('{\"k\": ' || # % 13 || '}')::jsonb"),
            Map.entry("interval", "# % 50 * interval '1 day'"),
            Map.entry("boolean", "# % 3 = 0"));

    private Random random = new Random(0);
    private final List<Integer> columnNumbers = new ArrayList<>();
    private int nextColumnNumber;
    private int nextId;

    @Override
    boolean hasColumnCache() {
        return true;
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.partial.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void answersLikeCompleteRows(long seed) {
        random = new Random(seed);
        createTables();
        List<String> versions = new ArrayList<>();
        Set<String> partialKinds = new HashSet<>();
        for (int round = 0; round < 40; round++) {
            versions.add(local.queryValue("SELECT current_version FROM wharf_history"));
            TestSession session = random.nextBoolean() ? local : remote;
            runTransaction(session);
            compareAnswers(session, chooseQuery());
            listPartialKinds().forEach(partialKinds::add);
            if (round % 4 == 0) {
                compareSpilledState();
            }
            changeStorage(versions);
            compareAnswers(random.nextBoolean() ? local : remote, chooseQuery());
            if (!versions.isEmpty()) {
                compareAnswers(remote, chooseQuery().replace("@", "@ FOR VERSION AS OF " + chooseElement(versions)));
            }
        }
        compareAnswers(remote, "SELECT * FROM @ ORDER BY id");
        assertThat(partialKinds).contains("PARTIAL chunk", "BULK file");
    }

    private void createTables() {
        nextId = 0;
        nextColumnNumber = COLUMN_COUNT;
        columnNumbers.clear();
        IntStream.range(0, COLUMN_COUNT).forEach(columnNumbers::add);
        executeOnBoth(
                local,
                "CREATE TABLE @ (id int PRIMARY KEY, code int NOT NULL, total int NOT NULL DEFAULT 0 CHECK (total >= 0), %s)"
                        .formatted(formatColumns(columnNumbers, number -> "c" + number + " " + getType(number))));
        executeOnBoth(local, formatInsert(3000));
    }

    private void runTransaction(TestSession session) {
        session.execute("BEGIN");
        for (int count = random.nextInt(4); count >= 0; count--) {
            executeOnBoth(session, chooseWrite());
        }
        if (random.nextInt(8) == 0) {
            executeOnBoth(session, "ALTER TABLE @ ALTER c0 TYPE bigint");
        }
        compareAnswers(session, chooseQuery());
        if (random.nextInt(4) == 0) {
            cluster.compactTables(databaseName);
        }
        session.execute(random.nextInt(10) == 0 ? "ROLLBACK" : "COMMIT");
    }

    private String chooseWrite() {
        List<Integer> numbers = random.ints(1 + random.nextInt(4), 0, columnNumbers.size())
                .distinct()
                .mapToObj(columnNumbers::get)
                .toList();
        String seed = "(n + " + random.nextInt(1000) + ")";
        String names = formatColumns(numbers, number -> "c" + number);
        // The small sources share keys, so that rows are updated repeatedly.
        String source = "SELECT n, -n AS code, %s FROM %s"
                .formatted(
                        formatColumns(numbers, number -> formatValue(number, seed) + " AS c" + number),
                        random.nextInt(4) == 0
                                ? "generate_series(%d, %d, %d) n"
                                        .formatted(random.nextInt(7), nextId + 9, 1 + random.nextInt(9))
                                : "unnest(ARRAY[%d, %s]) n"
                                        .formatted(
                                                nextId,
                                                random.ints(12, 0, 30)
                                                        .distinct()
                                                        .mapToObj(key -> Integer.toString(key * 97))
                                                        .collect(Collectors.joining(", "))));
        nextId += 10;
        String pattern = random.nextInt(3) == 0 ? "c%1$d = coalesce(s.c%1$d, t.c%1$d)" : "c%1$d = s.c%1$d";
        String assignments = formatColumns(numbers, number -> pattern.replace("%1$d", number.toString()))
                + (random.nextBoolean() ? ", total = t.total + 1" : "");
        String returning = random.nextInt(3) == 0
                ? " RETURNING t.id, t.c%d, t.c%d".formatted(chooseElement(columnNumbers), numbers.getFirst())
                : "";
        return switch (random.nextInt(9)) {
            case 0 -> formatInsert(1 + random.nextInt(150));
            case 1 -> "DELETE FROM @ WHERE id %% 53 = %d".formatted(random.nextInt(53));
            case 2 ->
                "UPDATE @ t SET total = total + 1 WHERE id %% %d = 0".formatted(random.nextBoolean() ? 97 : 5)
                        + returning;
            case 3, 4 -> "UPDATE @ t SET %s FROM (%s) s WHERE t.id = s.n".formatted(assignments, source) + returning;
            case 5, 6 ->
                "INSERT INTO @ AS t (id, code, %s) %s ON CONFLICT (id) DO UPDATE SET %s"
                                .formatted(names, source, assignments.replace("s.c", "excluded.c"))
                        + (random.nextBoolean() ? " WHERE t.total % 3 <> 1" : "")
                        + returning;
            default ->
                """
                    MERGE INTO @ t USING (%s) s ON t.id = s.n WHEN MATCHED AND s.n %% 41 = 40 THEN DELETE
                    WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT (id, code, %s) VALUES (s.n, s.code, %s)""".formatted(source, assignments, names, formatColumns(numbers, number -> "s.c" + number)) + returning;
        };
    }

    private String chooseQuery() {
        int number = chooseElement(columnNumbers);
        int key = 97 * random.nextInt(30);
        return switch (random.nextInt(7)) {
            case 0 -> "SELECT * FROM @ WHERE id IN (%d, %d, %d) ORDER BY id".formatted(key, key + 97, nextId - 10);
            case 1 -> "SELECT * FROM @ WHERE code = -" + key;
            case 2 ->
                "SELECT total, count(*), count(c%d), sum(c0), max(c1) FROM @ GROUP BY 1 ORDER BY 1".formatted(number);
            case 3 ->
                "SELECT id, c%d FROM @ WHERE c0 BETWEEN %d AND 40 ORDER BY c4 DESC, id LIMIT 20"
                        .formatted(number, random.nextInt(40));
            case 4 ->
                "SELECT id, c%d FROM @ WHERE c%d IS NULL OR total > 1 ORDER BY id"
                        .formatted(chooseElement(columnNumbers), number);
            case 5 ->
                "SELECT v.n, id, c%d FROM @ JOIN (VALUES (5), (9), (5)) v (n) ON c0 = v.n ORDER BY 1, 2"
                        .formatted(number);
            default -> "SELECT * FROM @ WHERE id % 97 < 2 ORDER BY id";
        };
    }

    /** {@code versions} are those with the current columns. */
    private void changeStorage(List<String> versions) {
        switch (random.nextInt(16)) {
            case 0, 1, 2, 3 -> cluster.compactTables(databaseName);
            case 4 -> executeOnBoth(local, "RESTORE TABLE @ TO VERSION AS OF " + chooseElement(versions));
            case 5 -> executeOnBoth(local, "VACUUM FULL @");
            case 6 -> {
                executeOnBoth(local, "CREATE TABLE @_copy CLONE @ FOR VERSION AS OF " + chooseElement(versions));
                executeOnBoth(local, chooseWrite().replace("@", "@_copy"));
                compareAnswers(remote, "SELECT * FROM @_copy WHERE id % 97 < 5 ORDER BY id");
                executeOnBoth(local, "DROP TABLE @_copy");
            }
            case 7 -> {
                int number = nextColumnNumber++;
                executeOnBoth(
                        local,
                        "ALTER TABLE @ ADD c%d %s DEFAULT (%s)"
                                .formatted(number, getType(number), formatValue(number, "1")));
                columnNumbers.add(number);
                versions.clear();
            }
            case 8 -> {
                executeOnBoth(
                        local,
                        "ALTER TABLE @ DROP c"
                                + columnNumbers.remove(/* index */ 5 + random.nextInt(columnNumbers.size() - 5)));
                versions.clear();
            }
            case 9 ->
                executeOnBoth(
                        local, "ALTER TABLE @ ALTER c2 TYPE numeric(%d, 2)".formatted(9 + 12 * random.nextInt(3)));
            case 10 ->
                executeOnBoth(
                        local,
                        random.nextBoolean()
                                ? "CREATE UNIQUE INDEX IF NOT EXISTS @_code ON @ (code)"
                                : "DROP INDEX IF EXISTS @_code");
            case 11 -> {
                executeOnBoth(local, "CREATE INDEX IF NOT EXISTS @_c0 ON @ (c0, c4)");
                advanceIndexes("partial", 3);
            }
            case 12 -> {
                for (String key : List.of("code", "id")) {
                    executeOnBoth(local, "ALTER TABLE @ DROP CONSTRAINT @_pkey");
                    executeOnBoth(local, "UPDATE @ SET total = 2 WHERE id = 97");
                    executeOnBoth(local, "ALTER TABLE @ ADD PRIMARY KEY (" + key + ")");
                    compareCheckpoint();
                    executeOnBoth(remote, "UPDATE @ SET total = total + 1 WHERE code IN (-97, -194)");
                }
            }
            default -> compareCheckpoint();
        }
    }

    /** The state of a checkpoint has the same rows, and needs the same objects. */
    private void compareCheckpoint() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            DatabaseState loaded = Checkpoint.readState(
                    state.getStorage(),
                    state.getUploadScope().databasePrefix(),
                    Checkpoint.write(state, null).getRoot());
            assertThat(Set.copyOf(loaded.listObjects())).isEqualTo(Set.copyOf(state.listObjects()));
            assertThat(readRows(getTable(loaded, "partial"))).isEqualTo(readRows(getTable(state, "complete")));
        }
    }

    /** A state whose unflushed rows are on the disk has the same rows, and so has its checkpoint. */
    private void compareSpilledState() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState spilled = pin.getState().spillTails(0);
            DatabaseState loaded = Checkpoint.readState(
                    spilled.getStorage(),
                    spilled.getUploadScope().databasePrefix(),
                    Checkpoint.write(spilled, null).getRoot());
            assertThat(spilled.measureTailHeapBytes()).isLessThan(10_000);
            assertThat(Set.copyOf(spilled.listObjects()))
                    .isEqualTo(Set.copyOf(pin.getState().listObjects()));
            assertThat(List.of(readRows(getTable(spilled, "partial")), readRows(getTable(loaded, "partial"))))
                    .containsOnly(readRows(getTable(pin.getState(), "complete")));
        }
    }

    private static Set<List<@Nullable Object>> readRows(TableState table) {
        Set<List<@Nullable Object>> rows = new HashSet<>();
        for (TableSegment segment : table.getTree().listSegments()) {
            RowBatch batch = segment.loadLiveRows(table.getDefinition().columns(), 0);
            IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).forEach(rows::add);
            assertThat(table.findKeys(batch.selectColumns(table.getDefinition().primaryKey())))
                    .doesNotContain(TableSnapshot.ABSENT);
        }
        return rows;
    }

    private List<String> listPartialKinds() {
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            assertThat(getTable(pin.getState(), "complete").hasPartialRows()).isFalse();
            return getTable(pin.getState(), "partial").getSegments().stream()
                    .filter(segment -> segment.data().isPartial())
                    .map(segment ->
                            RowIdSpace.findSpace(segment) + (segment.data() instanceof DataFile ? " file" : " chunk"))
                    .toList();
        }
    }

    private static TableState getTable(DatabaseState state, String name) {
        return state.getTableState(
                state.getCatalog().findRelation("public", name).orElseThrow().id());
    }

    /** {@code @} stands for the table. */
    private void executeOnBoth(TestSession session, String sql) {
        cluster.setMinInheritedColumnCount(Integer.MAX_VALUE);
        TestSession.Result expected = session.execute(sql.replace("@", "complete"));
        cluster.setMinInheritedColumnCount(1);
        TestSession.Result actual = session.execute(sql.replace("@", "partial"));
        assertThat(actual.tag()).as(sql).isEqualTo(expected.tag());
        assertThat(actual.rows().stream().sorted().toList())
                .as(sql)
                .isEqualTo(expected.rows().stream().sorted().toList());
    }

    private static void compareAnswers(TestSession session, String sql) {
        List<String> expected = session.query(sql.replace("@", "complete"));
        assertThat(session.query(sql.replace("@", "partial"))).as(sql).isEqualTo(expected);
        session.execute("SET enable_local_executor = off");
        assertThat(session.query(sql.replace("@", "partial"))).as(sql).isEqualTo(expected);
        session.execute("RESET enable_local_executor");
    }

    private String formatInsert(int rowCount) {
        nextId += rowCount;
        return "INSERT INTO @ SELECT n, -n, 0, %s FROM generate_series(%d, %d) n"
                .formatted(
                        formatColumns(columnNumbers, number -> formatValue(number, "(n + " + number + ")")),
                        nextId - rowCount,
                        nextId - 1);
    }

    private static String getType(int columnNumber) {
        return TYPES.get(columnNumber % TYPES.size()).getKey();
    }

    private static String formatValue(int columnNumber, String integerSql) {
        return "(%s)::%s"
                .formatted(
                        TYPES.get(columnNumber % TYPES.size()).getValue().replace("#", integerSql),
                        getType(columnNumber));
    }

    private static String formatColumns(List<Integer> numbers, Function<Integer, String> formatter) {
        return numbers.stream().map(formatter).collect(Collectors.joining(", "));
    }

    private <T> T chooseElement(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
