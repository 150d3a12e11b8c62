package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a commit is validated on every key that one of its steps relied on, and not only on its net difference. */
@Tag("slow")
class TransientKeyTest extends EngineTestBase {
    private static final String READ_PARENTS = "TABLE parents ORDER BY id";
    private static final String READ_CHILDREN = "TABLE children ORDER BY id";

    /** Each entry is one or more statements, of which a later one may undo an earlier one. */
    private static final List<String> JOB_TEMPLATES = List.of(
            "DELETE FROM parents WHERE id = :a;INSERT INTO parents VALUES (:a, 'new', NULL)",
            "DELETE FROM parents WHERE id + 0 = :a;INSERT INTO parents SELECT g, 'new' FROM generate_series(:a, :a) g",
            "UPDATE parents SET id = 9 WHERE id = :a;UPDATE parents SET id = :a WHERE id = :b",
            "UPDATE parents SET id = 4 - id WHERE id < 4",
            "INSERT INTO children VALUES (20, :a);DELETE FROM children WHERE id = 20",
            "INSERT INTO children VALUES (21, :a);UPDATE children SET parent_id = NULL WHERE id = 21",
            "INSERT INTO parents VALUES (7, 'new', :a);DELETE FROM parents WHERE id = 7",
            "INSERT INTO parents VALUES (8, 'new', :a);UPDATE parents SET code = NULL WHERE id = 8");

    private static final List<String> CONCURRENT_TEMPLATES = List.of(
            "INSERT INTO children VALUES (10, :a)",
            "DELETE FROM parents WHERE id = :a",
            "INSERT INTO parents VALUES (6, 'concurrent', :a)");

    @AfterEach
    void enablePushes() {
        cluster.setPushesEnabled(true);
    }

    private void createTables(String attributes) {
        local.execute("CREATE TABLE parents (id bigint PRIMARY KEY, name text, code bigint UNIQUE);"
                + "CREATE TABLE children (id bigint PRIMARY KEY, parent_id bigint REFERENCES parents " + attributes
                + ")");
        resetRows();
    }

    private void resetRows() {
        local.execute(
                "DELETE FROM children; DELETE FROM parents; INSERT INTO parents VALUES (1, 'a'), (2, 'b'), (3, 'c')");
    }

    /** Runs the job after {@code BEGIN}, and {@code beforeCommit} before its commit. Returns its tags and the final rows. */
    private List<Object> runJob(TestSession session, String job, Runnable beforeCommit) {
        List<Object> outcome = new ArrayList<>();
        try {
            List<Supplier<TestSession.Result>> results =
                    Stream.of(job.split(";", -1)).map(session::executeWithheld).toList();
            beforeCommit.run();
            session.execute("COMMIT");
            results.forEach(result -> outcome.add(result.get().tag()));
        } catch (WharfException error) {
            outcome.add(error.getSqlState().getCode());
            session.execute("ROLLBACK");
        }
        outcome.add(local.query(READ_PARENTS));
        outcome.add(local.query(READ_CHILDREN));
        return outcome;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "ON DELETE CASCADE ON UPDATE CASCADE",
                "ON DELETE SET NULL ON UPDATE SET NULL",
                "ON DELETE RESTRICT ON UPDATE RESTRICT",
                "ON DELETE CASCADE ON UPDATE CASCADE INITIALLY DEFERRED"
            })
    void blockEqualsARunAfterTheConcurrentCommit(String attributes) {
        createTables(attributes);
        Random random = new Random(attributes.hashCode());
        int committedCount = 0;
        for (String jobTemplate : JOB_TEMPLATES) {
            for (String concurrentTemplate : CONCURRENT_TEMPLATES) {
                String key = String.valueOf(1 + random.nextInt(3));
                String job = "BEGIN ISOLATION LEVEL " + (random.nextBoolean() ? "READ COMMITTED;" : "REPEATABLE READ;")
                        + jobTemplate.replace(":a", key).replace(":b", String.valueOf(1 + random.nextInt(3)));
                String concurrentSql = concurrentTemplate.replace(":a", key);
                resetRows();
                local.execute(concurrentSql);
                List<Object> expected = runJob(local, job, () -> {});
                resetRows();
                List<Object> actual = runJob(remote, job, () -> local.execute(concurrentSql));
                if (!actual.getFirst().equals("40001")) {
                    assertThat(actual).as("%s beside %s", job, concurrentSql).isEqualTo(expected);
                    committedCount++;
                }
            }
        }
        assertThat(committedCount).isGreaterThanOrEqualTo(JOB_TEMPLATES.size());
    }

    /** Point writes of one table run as a shared commit, on a snapshot that lacks the acknowledged commit. */
    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            INSERT INTO children VALUES (1, 2) # DELETE FROM parents WHERE id = 2;INSERT INTO parents VALUES (2, 'new')
            DELETE FROM parents WHERE id = 2 # INSERT INTO children VALUES (1, 2);DELETE FROM children WHERE id = 1
            UPDATE parents SET code = 5 WHERE id = 1 # INSERT INTO parents VALUES (7, 'x', 5);DELETE FROM parents WHERE id = 7
            """)
    void writesOnALaggingNodeEqualASerialRun(String earlierSql, String statements) {
        createTables("ON DELETE CASCADE");
        String job = "BEGIN ISOLATION LEVEL READ COMMITTED;" + statements;
        local.execute(earlierSql);
        List<Object> expected = runJob(local, job, () -> {});
        resetRows();
        TestSession staleSession = openSession(1);
        cluster.setPushesEnabled(false);
        local.execute(earlierSql);
        List<Object> actual = runJob(staleSession, job, () -> {});
        assertThat(actual.getFirst().equals("40001") && expected.size() == 3 ? expected : actual)
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            INSERT INTO parents SELECT g, 'x', g FROM generate_series(10, 60000) g;DELETE FROM parents WHERE id > 9 # INSERT INTO parents VALUES (4, 'y', 777) # INSERT INTO parents VALUES (5, 'y', 5)
            INSERT INTO parents SELECT g, 'x', g FROM generate_series(10, 60000) g;UPDATE parents SET code = -code WHERE id > 9 # INSERT INTO parents VALUES (4, 'y', 777) # INSERT INTO parents VALUES (5, 'y', 5)
            INSERT INTO children SELECT g, 2 FROM generate_series(1, 60000) g;DELETE FROM children # DELETE FROM parents WHERE id = 2 # DELETE FROM parents WHERE id = 3
            DELETE FROM parents WHERE id = 2;INSERT INTO parents SELECT 2 * g, 'x' FROM generate_series(1, 60000) g # INSERT INTO children VALUES (1, 2) # INSERT INTO children VALUES (2, 3)
            """)
    void bulkStepsConflictOnlyOnTheirKeys(String job, String conflictingSql, String unrelatedSql) {
        createTables("");
        // After ROLLBACK TO, any conflict is an error.
        String start = "BEGIN; SAVEPOINT s; ROLLBACK TO s;" + job;
        remote.execute(start);
        local.execute(conflictingSql);
        remote.expectError("COMMIT", "40001");
        resetRows();
        remote.execute(start);
        local.execute(unrelatedSql);
        assertThat(remote.execute("COMMIT").tag()).isEqualTo("COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CASCADE", "SET NULL"})
    void catchUpRunsTheActionOfADeferredKey(String action) {
        createTables("ON DELETE " + action + " INITIALLY DEFERRED");
        remote.execute("BEGIN; DELETE FROM parents WHERE id < 3");
        local.execute("INSERT INTO children VALUES (1, 2)");
        remote.execute("COMMIT");
        assertThat(local.query("SELECT id FROM children WHERE parent_id IS NOT NULL"))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"CASCADE", "SET NULL", "RESTRICT", "NO ACTION"})
    void batchEqualsItsExecutionsOneByOne(String action) {
        createTables("ON DELETE " + action);
        local.execute("ALTER TABLE parents DROP COLUMN code;"
                + "CREATE TABLE notes (parent_id bigint REFERENCES parents ON DELETE CASCADE, child_id bigint)");
        List<String> statements = List.of(
                "MERGE INTO parents USING (VALUES ($1::bigint, $2::bigint)) change (id, kind) ON parents.id = change.id"
                        + " WHEN MATCHED AND change.kind > 2 THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (change.id)",
                "INSERT INTO children VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id",
                "DELETE FROM parents WHERE id = $1 AND $2::bigint > 0");
        Random random = new Random(action.hashCode());
        for (int round = 0; round < 30; round++) {
            if (round == 15) {
                // The delete of one parent now removes the row that would prevent the delete of another.
                local.execute("ALTER TABLE notes ADD FOREIGN KEY (child_id) REFERENCES parents NOT VALID");
            }
            String sql = statements.get(round % statements.size());
            List<List<Object>> parameterRows = Stream.generate(
                            () -> List.<Object>of(1L + random.nextInt(3), 1L + random.nextInt(4)))
                    .limit(5)
                    .toList();
            assertThat(runBatches(sql, List.of(parameterRows)))
                    .as("%s with %s", sql, parameterRows)
                    .isEqualTo(
                            runBatches(sql, parameterRows.stream().map(List::of).toList()));
        }
    }

    private List<Object> runBatches(String sql, List<List<List<Object>>> batches) {
        local.execute("DELETE FROM notes");
        resetRows();
        local.execute("INSERT INTO children VALUES (1, 1); INSERT INTO notes VALUES (2, 3)");
        var statement = local.prepare(sql);
        local.execute("BEGIN");
        try {
            List<Object> outcome = new ArrayList<>();
            batches.forEach(batch -> outcome.addAll(local.executeBatch(statement, batch)));
            outcome.add(local.query(READ_PARENTS));
            outcome.add(local.query(READ_CHILDREN));
            return outcome;
        } catch (WharfException error) {
            return List.of(error.getSqlState().getCode());
        } finally {
            local.execute("ROLLBACK");
        }
    }
}
