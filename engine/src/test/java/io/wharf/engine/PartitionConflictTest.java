package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a partition conflicts with concurrent commits as an ordinary table does. */
class PartitionConflictTest extends EngineTestBase {
    private static final String PARTITIONED = """
            CREATE TABLE events (id int, day int) PARTITION BY LIST (day);
            CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1);
            CREATE TABLE events_2 PARTITION OF events FOR VALUES IN (2)""";
    private static final String OTHER_OBJECTS = """
            CREATE VIEW recent AS TABLE events_1;
            CREATE TABLE archive (id int, day int);
            INSERT INTO events_1 VALUES (1, 1), (2, 1)""";
    private static final String COPY_ROWS = "INSERT INTO archive TABLE events_1";
    private static final String REPLACE_TABLE = "CREATE TABLE replacement AS TABLE events_1;"
            + " ALTER TABLE events_1 RENAME TO replaced; ALTER TABLE replacement RENAME TO events_1";

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void interleavingsEndAsOnAnOrdinaryTable(String level) {
        List<String> reads = List.of(
                COPY_ROWS,
                "SELECT count(*) FROM recent",
                "LOCK TABLE events_1",
                "LOCK TABLE recent IN SHARE MODE",
                "SELECT 1");
        List<String> writes = List.of("TRUNCATE events_1", REPLACE_TABLE, COPY_ROWS);
        List<String> concurrentWrites = List.of(
                "INSERT INTO events_1 VALUES (3, 1)",
                "UPDATE events_1 SET id = 4 WHERE id = 1",
                "DELETE FROM events_1 WHERE id = 2");
        Random random = new Random(level.hashCode());
        for (int round = 0; round < 25; round++) {
            List<String> steps = List.of(
                    "BEGIN ISOLATION LEVEL " + level,
                    reads.get(random.nextInt(reads.size())),
                    writes.get(random.nextInt(writes.size())),
                    "COMMIT");
            String concurrentSql = concurrentWrites.get(random.nextInt(concurrentWrites.size()));
            int concurrentIndex = 2 + random.nextInt(2);
            assertThat(runInterleaving(PARTITIONED, steps, concurrentSql, concurrentIndex))
                    .as("%s with %s before step %d", steps, concurrentSql, concurrentIndex)
                    .isEqualTo(runInterleaving(
                            "CREATE TABLE events_1 (id int, day int)", steps, concurrentSql, concurrentIndex));
        }
    }

    /** Returns the SQLSTATE of the block, if any, and the final rows. */
    private List<Object> runInterleaving(String ddl, List<String> steps, String concurrentSql, int concurrentIndex) {
        local.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + ddl + ";" + OTHER_OBJECTS);
        List<Object> outcome = new ArrayList<>();
        try {
            for (int index = 0; index < steps.size(); index++) {
                if (index == concurrentIndex) {
                    local.execute(concurrentSql);
                }
                remote.execute(steps.get(index));
            }
        } catch (WharfException error) {
            outcome.add(error.getSqlState().getCode());
            remote.execute("ROLLBACK");
        }
        outcome.add(local.query("TABLE events_1 ORDER BY id"));
        outcome.add(local.query("TABLE archive ORDER BY id"));
        return outcome;
    }

    @ParameterizedTest
    @CsvSource({"REPEATABLE READ, SELECT 1", "READ COMMITTED, LOCK TABLE events_1"})
    void writesOfAnotherPartitionAreNoConflict(String level, String firstSql) {
        local.execute(PARTITIONED + ";" + OTHER_OBJECTS);
        remote.execute("BEGIN ISOLATION LEVEL " + level);
        for (String sql : List.of(firstSql, COPY_ROWS, "TRUNCATE events_1", "COMMIT")) {
            local.execute("INSERT INTO events VALUES (1, 2); UPDATE events_2 SET id = id + 1");
            cluster.compactTables(databaseName);
            remote.execute(sql);
        }
        assertThat(local.query("SELECT day, count(*) FROM events GROUP BY day")).containsExactly("2|4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            RANGE # FOR VALUES FROM (MINVALUE) TO (10) # FOR VALUES FROM (10) TO (20) # 10 # 9
            RANGE # FOR VALUES FROM (10) TO (MAXVALUE) # DEFAULT # NULL # 10
            RANGE # DEFAULT # FOR VALUES FROM (10) TO (20) # 19 # NULL
            LIST # FOR VALUES IN (1, NULL) # DEFAULT # 2 # NULL
            LIST # DEFAULT # FOR VALUES IN (1, NULL) # NULL # 2
            """)
    void lockGuardsExactlyTheBound(String kind, String bound, String otherBound, String otherKey, String ownKey) {
        local.execute(("CREATE TABLE t (k int) PARTITION BY %s (k); CREATE TABLE own PARTITION OF t %s;"
                        + " CREATE TABLE other PARTITION OF t %s")
                .formatted(kind, bound, otherBound));
        String lockSql = "BEGIN; LOCK TABLE own; UPDATE accounts SET balance = 0";
        remote.execute(lockSql);
        local.execute("INSERT INTO t VALUES (" + otherKey + ")");
        remote.execute("COMMIT");
        remote.execute(lockSql);
        local.execute("INSERT INTO t VALUES (" + ownKey + ")");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void lockOfATableIncludesItsPartitions() {
        local.execute(PARTITIONED);
        local.execute("BEGIN; LOCK TABLE events");
        remote.expectError("BEGIN; LOCK TABLE events_1 NOWAIT", "55P03");
        local.execute("ROLLBACK; BEGIN; LOCK TABLE events_1");
        remote.execute("ROLLBACK; BEGIN; LOCK TABLE events_2 NOWAIT");
        remote.expectError("LOCK TABLE events NOWAIT", "55P03");
    }

    @Test
    void truncateFailsAfterAnotherTableTookTheNameOfTheReadPartition() {
        local.execute(PARTITIONED + ";" + OTHER_OBJECTS);
        remote.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + COPY_ROWS);
        local.execute(REPLACE_TABLE + "; INSERT INTO events_1 VALUES (3, 1)");
        remote.expectError("TRUNCATE events_1; COMMIT", "40001");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 3})
    void insertsOfAParallelRestoreCatchUpWithANewKey(int rowCount) {
        local.execute(PARTITIONED);
        remote.execute("BEGIN; TRUNCATE events_1");
        for (int id = 0; id < rowCount; id++) {
            remote.execute("INSERT INTO events_1 VALUES (" + id + ", 1)");
        }
        local.execute("ALTER TABLE ONLY events ADD PRIMARY KEY (id, day); INSERT INTO events_2 VALUES (1, 2)");
        remote.execute("COMMIT");
        assertThat(local.query("TABLE events_1")).hasSize(rowCount);
    }

    @Test
    void partitionReportsTheIdentityOfItsTable() {
        local.execute(
                "CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY, n serial) PARTITION BY LIST (id); CREATE TABLE p PARTITION OF t DEFAULT");
        assertThat(local.query("SELECT attname FROM pg_attribute WHERE attrelid = 'p'::regclass AND attidentity = 'a'"))
                .containsExactly("id");
    }
}
