package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that each key that decides a write's result is validated by the owner or read on a confirmed snapshot. */
class StaleSnapshotTest extends EngineTestBase {
    private static final String ON_CONFLICT = " ON CONFLICT (id) DO UPDATE SET balance = 7";
    private static final String UPSERT = "INSERT INTO accounts VALUES (3, 7)" + ON_CONFLICT;
    private static final String BULK_UPSERT =
            "INSERT INTO accounts SELECT g, 7 FROM generate_series(3, 50000) g" + ON_CONFLICT;

    @AfterEach
    void enablePushes() {
        cluster.setPushesEnabled(true);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            INSERT INTO accounts VALUES (3, 7) ON CONFLICT DO NOTHING; DELETE FROM accounts WHERE id = 3 # 2|201
            INSERT INTO accounts VALUES (1, 7), (4, 7) ON CONFLICT DO NOTHING # 1|7 2|201 3|300 4|7
            INSERT INTO accounts VALUES (1, 7), (4, 7) ON CONFLICT (id) DO UPDATE SET balance = 0 WHERE accounts.balance < 0 # 1|7 2|201 3|300 4|7
            MERGE INTO accounts a USING (VALUES (1), (4)) s(id) ON a.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 7) # 1|7 2|201 3|300 4|7
            BEGIN ISOLATION LEVEL READ COMMITTED; INSERT INTO accounts VALUES (1, 7), (4, 7) ON CONFLICT DO NOTHING; COMMIT # 1|7 2|201 3|300 4|7
            BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE accounts SET balance = 1 / (balance - 200) WHERE id = 2; COMMIT # 2|1 3|300
            INSERT INTO accounts VALUES (4, 7); DELETE FROM accounts WHERE id = 3 # 2|201 4|7
            BEGIN; SELECT 1; DELETE FROM accounts WHERE id = 3; COMMIT # 2|201
            BEGIN; SAVEPOINT s; INSERT INTO accounts VALUES (4, 7); ROLLBACK TO s; INSERT INTO accounts VALUES (1, 7); COMMIT # 1|7 2|201 3|300
            BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16); COMMIT # 2|202 3|301
            EXPLAIN ANALYZE DELETE FROM accounts WHERE balance > 250 # 2|201
            """)
    void writeSeesAcknowledgedCommit(String sql, String expectedRows) {
        TestSession staleSession = openSession(1);
        cluster.setPushesEnabled(false);
        local.execute("DELETE FROM accounts WHERE id = 1; UPDATE accounts SET balance = 201 WHERE id = 2;"
                + " INSERT INTO accounts VALUES (3, 300)");
        staleSession.execute(sql);
        assertThat(String.join(" ", readAccounts())).isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                UPSERT + ";DELETE FROM accounts WHERE id = 3",
                UPSERT + ";UPDATE accounts SET id = 4 WHERE id = 3",
                UPSERT + ";DELETE FROM accounts WHERE balance = 7;UPDATE accounts SET balance = 0 WHERE balance = 100",
                UPSERT
                        + ";DELETE FROM accounts WHERE id = 3;INSERT INTO accounts SELECT g, 0 FROM generate_series(10, 50000) g",
                BULK_UPSERT + ";DELETE FROM accounts WHERE balance = 7",
                BULK_UPSERT + ";DELETE FROM accounts WHERE id % 3 = 0"
            })
    void validatesKeyThatWasInsertedAndDeleted(String job) {
        remote.execute("BEGIN");
        List<Supplier<TestSession.Result>> results =
                Stream.of(job.split(";", -1)).map(remote::executeWithheld).toList();
        local.execute("INSERT INTO accounts VALUES (3, 300)");
        String expectedTag = local.execute("BEGIN;" + job).tag();
        local.execute("ROLLBACK");
        remote.execute("COMMIT");
        assertThat(results.getLast().get().tag()).isEqualTo(expectedTag);
        assertThat(local.query("SELECT * FROM accounts WHERE id = 3")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {UPSERT, BULK_UPSERT})
    void otherKeysDoNotConflictWithDeletedUpdate(String upsert) {
        local.execute("INSERT INTO accounts VALUES (3, 300)");
        remote.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT s; ROLLBACK TO s;" + upsert
                + ";DELETE FROM accounts WHERE balance = 7");
        local.execute("INSERT INTO accounts VALUES (0, 0)");
        remote.execute("SELECT 1; COMMIT");
        assertThat(readAccounts()).containsExactly("0|0", "1|100", "2|200");
    }

    @ParameterizedTest
    @ValueSource(strings = {UPSERT, BULK_UPSERT})
    void otherKeysDoNotConflictWithDeletedInsert(String insert) {
        remote.execute("BEGIN; SAVEPOINT s; ROLLBACK TO s;" + insert + ";DELETE FROM accounts WHERE balance = 7");
        local.execute("INSERT INTO accounts VALUES (0, 0)");
        remote.execute("COMMIT");
        assertThat(readAccounts()).containsExactly("0|0", "1|100", "2|200");
    }
}
