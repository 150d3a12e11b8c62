package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares changes with the difference of two full scans, through random writes, DDL and maintenance, and feeds a mirror from a stream.
 * {@code -Dwharf.changes.seeds=N} runs more seeds.
 */
@Tag("slow")
class ChangeModelTest extends EngineTestBase {
    private static final int ROUND_COUNT = 14;
    private static final String COLUMNS = "id, stamp, amount, note";

    /** {@code replacementCount} counts the statements so far that write rows again without changing them. */
    private record Snapshot(String version, Multiset<String> rows, int replacementCount) {}

    private final TestWriteGroup group = new TestWriteGroup(2000);
    private Random random;
    private boolean hasKey;
    private int nextId;
    private int nextStamp;
    private int replacementCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("wharf.changes.seeds", 3));
    }

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void equalsTheDifferenceOfScans(long seed) {
        random = new Random(seed);
        String key =
                List.of(", PRIMARY KEY (id)", "", ", PRIMARY KEY (note, id)").get((int) (seed % 3));
        hasKey = !key.isEmpty();
        nextId = 0;
        local.execute("CREATE TABLE parcels (id bigint, stamp int, amount numeric, note text%s)".formatted(key));
        local.execute("CREATE TABLE mirror (id bigint PRIMARY KEY, stamp int, amount numeric, note text)");
        insertRows(5000);
        local.execute("CREATE STREAM s ON TABLE parcels SHOW_INITIAL_ROWS = TRUE");
        List<Snapshot> snapshots = new ArrayList<>(List.of(takeSnapshot()));
        Snapshot position = new Snapshot("0", HashMultiset.create(), replacementCount);
        for (int round = 0; round < ROUND_COUNT; round++) {
            cluster.setMinInheritedColumnCount(random.nextBoolean() ? 32 : 1);
            for (int step = random.nextInt(4); step >= 0; step--) {
                changeTable(snapshots);
            }
            Snapshot current = takeSnapshot();
            snapshots.add(current);
            TestSession session = random.nextBoolean() ? local : remote;
            session.execute("SET enable_local_executor = " + (random.nextInt(3) > 0 ? "on" : "off"));
            int endIndex = random.nextInt(snapshots.size());
            Snapshot start = snapshots.get(random.nextInt(endIndex + 1));
            assertChanges(
                    session,
                    "parcels CHANGES AT (VERSION => %s) END (VERSION => %s)"
                            .formatted(start.version, snapshots.get(endIndex).version),
                    start,
                    snapshots.get(endIndex));
            assertChanges(session, "parcels CHANGES AT (VERSION => %s)".formatted(start.version), start, current);
            assertChanges(session, "s", position, current);
            if (random.nextInt(3) > 0) {
                updateMirror(session);
                assertThat(readRows("mirror").equals(current.rows))
                        .as("the mirror equals its source in round %d", round)
                        .isTrue();
                position = current;
            }
        }
    }

    private Multiset<String> readRows(String tableName) {
        return HashMultiset.create(local.query("SELECT " + COLUMNS + " FROM " + tableName));
    }

    private Snapshot takeSnapshot() {
        return new Snapshot(
                local.queryValue("SELECT current_version FROM wharf_history"), readRows("parcels"), replacementCount);
    }

    private void insertRows(int rowCount) {
        local.execute(
                "INSERT INTO parcels SELECT n, %d, nullif(n %% 7, 0) / 4.0, 'note ' || n FROM generate_series(%d, %d) n"
                        .formatted(nextStamp++, nextId, nextId + rowCount - 1));
        nextId += rowCount;
    }

    private void changeTable(List<Snapshot> snapshots) {
        String condition = switch (random.nextInt(5)) {
            case 2 -> "id BETWEEN %d AND %d".formatted(random.nextInt(nextId / 2), nextId / 2 + random.nextInt(500));
            case 0 -> "id %% %d = 1".formatted(2 + random.nextInt(30));
            case 1 -> "id / 700 = " + random.nextInt(1 + nextId / 700);
            default ->
                random.ints(1 + random.nextInt(60), 0, nextId)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(", ", "id IN (", ")"));
        };
        switch (random.nextInt(16)) {
            case 0, 1 -> insertRows(1 + random.nextInt(90));
            case 2 -> insertRows(500 + random.nextInt(3000));
            case 3, 4 -> local.execute("DELETE FROM parcels WHERE " + condition);
            case 5, 6, 7 -> cluster.compactTables(databaseName);
            case 8 -> local.execute("VACUUM FULL parcels");
            case 9 -> {
                replacementCount++;
                if (random.nextBoolean()) {
                    local.execute("RESTORE TABLE parcels TO VERSION AS OF "
                            + snapshots.get(random.nextInt(snapshots.size())).version);
                } else {
                    local.execute("TRUNCATE parcels");
                    insertRows(3000);
                }
            }
            case 10 -> local.execute("ALTER TABLE parcels ADD added int DEFAULT 3; ALTER TABLE parcels DROP added");
            default -> local.execute("UPDATE parcels SET stamp = %d WHERE %s".formatted(nextStamp++, condition));
        }
    }

    private void assertChanges(TestSession session, String source, Snapshot start, Snapshot end) {
        Multiset<String> removed = HashMultiset.create();
        Multiset<String> added = HashMultiset.create();
        Multiset<String> updatedIds = HashMultiset.create();
        for (String row :
                session.query("SELECT metadata$action, metadata$isupdate, %s FROM %s".formatted(COLUMNS, source))) {
            List<String> parts = Splitter.on('|').limit(3).splitToList(row);
            (parts.getFirst().equals("INSERT") ? added : removed).add(parts.getLast());
            if (parts.get(1).equals("true")) {
                updatedIds.add(getId(parts.getLast()));
            }
        }
        Set<String> expectedIds = !hasKey ? Set.of() : Sets.intersection(collectIds(removed), collectIds(added));
        assertThat(Sets.symmetricDifference(updatedIds.elementSet(), expectedIds))
                .as(source)
                .isEmpty();
        assertThat(updatedIds.size()).isEqualTo(2 * expectedIds.size());
        if (start.replacementCount != end.replacementCount) {
            Multiset<String> restored = HashMultiset.create(Multisets.intersection(removed, added));
            Multisets.removeOccurrences(removed, restored);
            Multisets.removeOccurrences(added, restored);
        }
        assertSameRows(removed, Multisets.difference(start.rows, end.rows), source);
        assertSameRows(added, Multisets.difference(end.rows, start.rows), source);
    }

    private static void assertSameRows(Multiset<String> actual, Multiset<String> expected, String source) {
        assertThat(Multisets.difference(actual, expected))
                .as("unexpected rows of " + source)
                .isEmpty();
        assertThat(Multisets.difference(expected, actual))
                .as("missing rows of " + source)
                .isEmpty();
    }

    private static String getId(String row) {
        return row.substring(0, row.indexOf('|'));
    }

    private static Set<String> collectIds(Multiset<String> rows) {
        return rows.stream().map(ChangeModelTest::getId).collect(Collectors.toSet());
    }

    private void updateMirror(TestSession session) {
        session.execute(hasKey ? """
                MERGE INTO mirror m USING (SELECT * FROM s WHERE NOT (metadata$action = 'DELETE' AND metadata$isupdate)) c ON m.id = c.id
                WHEN MATCHED AND c.metadata$action = 'DELETE' THEN DELETE
                WHEN MATCHED THEN UPDATE SET stamp = c.stamp, amount = c.amount, note = c.note
                WHEN NOT MATCHED THEN INSERT VALUES (c.id, c.stamp, c.amount, c.note)""" : """
                BEGIN; DELETE FROM mirror USING s WHERE mirror.id = s.id AND metadata$action = 'DELETE';
                INSERT INTO mirror SELECT id, stamp, amount, note FROM s WHERE metadata$action = 'INSERT'; COMMIT""");
    }
}
