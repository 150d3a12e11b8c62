package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Conflicts of writes in WITH, of caught errors and of dropped sequences, and constraints that old rows may violate. */
class ConstraintConflictTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE accounts SET balance = 5 WHERE id = 1",
                "UPDATE accounts SET balance = 100 WHERE id + 0 = 1"
            })
    void secondBlockThatChangesARowInWithFails(String update) {
        String sql = "BEGIN; WITH changed AS (" + update + " RETURNING id) TABLE changed";
        remote.execute(sql);
        local.execute(sql + "; COMMIT");
        remote.expectError("COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            INSERT INTO orders VALUES (3) # 23503 # INSERT INTO accounts VALUES (3, 0)
            DELETE FROM accounts WHERE id = 1 # 23001 # DELETE FROM orders
            SET CONSTRAINTS ALL DEFERRED; INSERT INTO orders VALUES (3); SET CONSTRAINTS ALL IMMEDIATE # 23503 # INSERT INTO accounts VALUES (3, 0)
            ALTER TABLE loose ADD FOREIGN KEY (id) REFERENCES accounts # 23503 # INSERT INTO accounts VALUES (3, 0)
            """)
    void serializableCountsACaughtViolationAsARead(String failingSql, String sqlState, String concurrentSql) {
        local.execute("""
                CREATE TABLE orders (account_id bigint REFERENCES accounts ON DELETE RESTRICT DEFERRABLE);
                INSERT INTO orders VALUES (1); CREATE TABLE loose AS SELECT 3 AS id; CREATE TABLE rejections (id int)""");
        remote.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT s");
        remote.expectError(failingSql, sqlState);
        remote.execute("ROLLBACK TO s; INSERT INTO rejections VALUES (1)");
        local.execute(concurrentSql);
        remote.expectError("COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            DROP SEQUENCE numbers # CREATE TABLE invoices (id bigint DEFAULT nextval('numbers'))
            DROP TABLE owners # ALTER TABLE accounts ALTER balance SET DEFAULT nextval('numbers')
            CREATE TABLE invoices (id bigint DEFAULT nextval('numbers')) # DROP SEQUENCE numbers
            ALTER TABLE accounts ALTER balance SET DEFAULT nextval('numbers') # DROP SEQUENCE numbers
            """)
    void dropOfASequenceConflictsWithANewDefault(String blockSql, String concurrentSql) {
        local.execute("CREATE TABLE owners (id bigint); CREATE SEQUENCE numbers OWNED BY owners.id");
        remote.execute("BEGIN;" + blockSql);
        local.execute(concurrentSql);
        remote.expectError("COMMIT", "40001");
    }

    static Stream<Arguments> listSequenceRemovals() {
        return Sets.cartesianProduct(
                        ImmutableSet.of(
                                "DROP TABLE owners",
                                "ALTER TABLE owners DROP number",
                                "RESTORE TABLE owners TO VERSION AS OF :version"),
                        ImmutableSet.of(
                                "ALTER TABLE accounts ALTER balance SET DEFAULT nextval('owners_number_seq')",
                                "CREATE DOMAIN ticket AS bigint DEFAULT nextval('owners_number_seq')",
                                "CREATE FUNCTION take_ticket() RETURNS bigint RETURN nextval('owners_number_seq')"))
                .stream()
                .flatMap(pair -> Stream.of(
                        Arguments.of(pair.getFirst(), pair.getLast()), Arguments.of(pair.getLast(), pair.getFirst())));
    }

    @ParameterizedTest
    @MethodSource("listSequenceRemovals")
    void removalOfASerialColumnConflictsWithANewUseOfItsSequence(String blockSql, String concurrentSql) {
        local.execute("CREATE TABLE owners (id bigint)");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE owners ADD number serial");
        remote.execute("BEGIN;" + blockSql.replace(":version", version));
        local.execute(concurrentSql.replace(":version", version));
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void existingUseOfASerialSequenceIsNoConflict() {
        local.execute(
                "CREATE TABLE owners (id serial); CREATE TABLE invoices (id int DEFAULT nextval('owners_id_seq'))");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        remote.execute("BEGIN; ALTER TABLE invoices ADD note text");
        local.execute("ALTER TABLE owners ALTER id DROP DEFAULT");
        local.execute("RESTORE TABLE owners TO VERSION AS OF " + version);
        remote.execute("COMMIT");
        assertThat(remote.queryValue("INSERT INTO invoices DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "PRIMARY KEY"})
    void notValidKeyAcceptsOnlyTheOldOrphans(String key) {
        local.execute(
                "CREATE TABLE stops (id int " + key + ", account_id int); INSERT INTO stops VALUES (1, 99), (2, 1);"
                        + "ALTER TABLE stops ADD FOREIGN KEY (account_id) REFERENCES accounts NOT VALID");
        local.expectError("UPDATE stops SET account_id = 100 - account_id", "23503");
        local.expectError("WITH gone AS (DELETE FROM stops WHERE id = 1) INSERT INTO stops VALUES (3, 99)", "23503");
        local.expectError(
                "MERGE INTO stops t USING (VALUES (1), (3)) s (id) ON t.id = s.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (3, 99)",
                "23503");
        local.execute("UPDATE stops SET id = id + 1, account_id = account_id + 0");
        local.execute(
                "WITH added AS (UPDATE stops SET account_id = 100 - account_id) INSERT INTO accounts VALUES (99, 0)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            false # DELETE FROM stops; INSERT INTO stops VALUES (3, 99)
            false # DELETE FROM stops; INSERT INTO stops VALUES (1, 99)
            false # INSERT INTO stops VALUES (3, 99); DELETE FROM stops WHERE id = 1
            false # TRUNCATE stops; INSERT INTO stops VALUES (3, 99)
            false # UPDATE stops SET account_id = 100 - account_id
            false # UPDATE stops SET account_id = 1; UPDATE stops SET account_id = 99 WHERE id = 1
            false # UPDATE stops SET note = 1; INSERT INTO stops VALUES (3, 99); DELETE FROM stops WHERE id = 1
            false # UPDATE stops SET note = 1; WITH gone AS (DELETE FROM stops) INSERT INTO stops VALUES (3, 99)
            false # SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM stops; SET CONSTRAINTS ALL DEFERRED; INSERT INTO stops VALUES (3, 99)
            false # SAVEPOINT s; UPDATE stops SET note = 1; ROLLBACK TO s; DELETE FROM stops; INSERT INTO stops VALUES (3, 99)
            false # SELECT FROM stops FOR UPDATE; DELETE FROM stops; INSERT INTO stops VALUES (3, 99)
            false # INSERT INTO stops VALUES (0, 99); UPDATE stops SET id = id - 1 WHERE id < 2; DELETE FROM stops WHERE id = 0
            false # INSERT INTO stops VALUES (3, 99); UPDATE stops SET id = -id; DELETE FROM stops WHERE id = -1
            false # UPDATE stops SET note = 1; INSERT INTO stops VALUES (3, 99, 1); UPDATE stops SET id = 4 - id; DELETE FROM stops WHERE id = 3
            true # INSERT INTO stops VALUES (0, 99); UPDATE stops SET id = id - 1 WHERE id < 2; DELETE FROM stops WHERE id = -1
            true # INSERT INTO stops VALUES (3, 99); UPDATE stops SET id = -id; DELETE FROM stops WHERE id = -3
            true # INSERT INTO stops VALUES (3, 99); UPDATE stops SET note = 1; UPDATE stops SET note = 2; UPDATE stops SET account_id = 1 WHERE id = 3
            true # UPDATE stops SET note = 1; INSERT INTO stops VALUES (3, 99, 1); UPDATE stops SET id = 4 - id; DELETE FROM stops WHERE id = 1
            false # UPDATE stops SET note = 1; ALTER TABLE stops ADD code int; DELETE FROM stops WHERE id = 1; INSERT INTO stops VALUES (3, 99)
            true # UPDATE stops SET note = 1; ALTER TABLE stops DROP note; INSERT INTO stops VALUES (3, 99); DELETE FROM stops WHERE id = 3
            true # INSERT INTO stops VALUES (3, 99); MERGE INTO stops USING (SELECT) s ON id <> 2 WHEN MATCHED AND id = 3 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 3
            true # SELECT FROM stops s JOIN generate_series(1, 2) n ON s.id = n FOR UPDATE OF s; INSERT INTO stops VALUES (3, 1)
            true # DROP TABLE stops; CREATE TABLE stops AS SELECT 98 AS id; ALTER TABLE stops ADD FOREIGN KEY (id) REFERENCES accounts INITIALLY DEFERRED NOT VALID; INSERT INTO stops VALUES (1)
            true # UPDATE stops SET id = id + 10; UPDATE stops SET note = 1
            true # UPDATE stops SET note = 1; INSERT INTO stops VALUES (3, 99); DELETE FROM stops WHERE id = 3
            true # INSERT INTO stops VALUES (3, 99); UPDATE stops SET note = 1 WHERE id = 1; UPDATE stops SET account_id = 1 WHERE id = 3
            true # UPDATE stops SET note = 1; SAVEPOINT s; DELETE FROM stops; ROLLBACK TO s
            true # UPDATE stops SET note = 1; INSERT INTO stops SELECT n, 1 FROM generate_series(3, 30000) n; DELETE FROM stops WHERE id > 1
            true # DELETE FROM stops; INSERT INTO stops VALUES (3, 99); INSERT INTO accounts VALUES (99, 0)
            true # ALTER TABLE stops ALTER note TYPE text; INSERT INTO stops VALUES (3, 1)
            true # ALTER TABLE stops DROP CONSTRAINT known; INSERT INTO stops VALUES (3, 98); ALTER TABLE stops ADD FOREIGN KEY (account_id) REFERENCES accounts INITIALLY DEFERRED NOT VALID; INSERT INTO stops VALUES (4, 1)
            """)
    void deferredNotValidKeyAcceptsOnlyTheOldOrphans(boolean isAccepted, String sql) {
        for (String key : List.of("", "PRIMARY KEY")) {
            createStopsWithOrphan(key);
            local.execute("BEGIN;" + sql);
            if (isAccepted) {
                local.execute("COMMIT; DROP TABLE stops; DELETE FROM accounts WHERE id = 99");
            } else {
                local.expectError("COMMIT", "23503");
                local.execute("DROP TABLE stops");
            }
        }
    }

    @Test
    void catchUpKeepsAnOldOrphanUnderADeferredKey() {
        createStopsWithOrphan("PRIMARY KEY");
        local.execute("INSERT INTO stops SELECT n, 1, 0 FROM generate_series(3, 30000) n");
        remote.execute("BEGIN");
        Supplier<TestSession.Result> _ =
                remote.executeWithheld("UPDATE stops SET note = note + 1 WHERE note IS NOT NULL");
        local.execute("UPDATE stops SET note = 5 WHERE id IN (1, 3)");
        remote.execute("COMMIT");
        assertThat(remote.query("SELECT note FROM stops WHERE id IN (1, 3)")).containsExactly("6", "6");
    }

    @ParameterizedTest
    @CsvSource({"false, 3", "true, 3", "false, 0"})
    void catchUpBesideAnOldOrphanComputesOnlyTheChangedKeys(boolean updatesOrphanFirst, int changedId) {
        createStopsWithOrphan("PRIMARY KEY");
        local.execute("INSERT INTO stops SELECT n, 1, 0 FROM generate_series(3, 30000) n; CREATE SEQUENCE numbers");
        remote.execute("BEGIN");
        if (updatesOrphanFirst) {
            remote.execute("UPDATE stops SET note = 0 WHERE id < 3 OR id > 10");
        }
        Supplier<TestSession.Result> _ = remote.executeWithheld(
                "UPDATE stops SET note = nextval('numbers') WHERE account_id IN (SELECT id FROM accounts WHERE balance > 0 UNION SELECT 99)");
        local.execute(
                "UPDATE stops SET note = 5 WHERE id = " + changedId + "; UPDATE accounts SET balance = 1 WHERE id = 2");
        remote.execute("COMMIT");
        // A complete second run would store numbers above 30000 in all rows.
        assertThat(remote.queryValue("SELECT count(*) FROM stops WHERE id <> 3 AND note BETWEEN 1 AND 30000"))
                .isEqualTo("29999");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            UPDATE stops SET note = 99 WHERE id = 3
            UPDATE stops SET note = CASE id WHEN 1 THEN 1 ELSE 99 END WHERE id IN (1, 3)
            DELETE FROM stops WHERE id = 1; UPDATE stops SET note = 99 WHERE id = 3
            UPDATE stops SET account_id = 1, note = 99 WHERE id = 1
            """)
    void catchUpBesideAnOldOrphanRefusesANewOrphan(String concurrentSql) {
        createStopsWithOrphan("PRIMARY KEY");
        local.execute("INSERT INTO stops SELECT n, 1 FROM generate_series(3, 30000) n");
        remote.execute("BEGIN");
        Supplier<TestSession.Result> _ =
                remote.executeWithheld("UPDATE stops SET account_id = coalesce(note, account_id)");
        local.execute(concurrentSql);
        remote.expectError("COMMIT", "23503");
    }

    @Test
    void statementAfterARecomputationKeepsAnOldOrphan() {
        createStopsWithOrphan("PRIMARY KEY");
        local.execute("INSERT INTO stops SELECT n, 1, 0 FROM generate_series(3, 30000) n");
        remote.execute("BEGIN; UPDATE stops SET note = coalesce(note, 0) + 1");
        remote.execute("UPDATE stops SET note = note + 1 WHERE id = 1");
        local.execute("UPDATE stops SET note = 5 WHERE id = 3");
        remote.execute("COMMIT");
        assertThat(remote.query("SELECT note FROM stops WHERE id IN (1, 3) ORDER BY id"))
                .containsExactly("2", "6");
    }

    static Stream<Arguments> listChildWrites() {
        return Sets.cartesianProduct(
                        ImmutableSet.of("", "DEFERRABLE", "INITIALLY DEFERRED"),
                        ImmutableSet.of(
                                "MERGE INTO children c USING staging s ON c.id = s.id WHEN MATCHED THEN UPDATE SET parent_id = s.parent_id"
                                        + " WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.parent_id)",
                                "INSERT INTO children TABLE staging ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id",
                                "INSERT INTO children VALUES (1, 20), (2, 1) ON CONFLICT (id) DO UPDATE SET parent_id = excluded.parent_id",
                                "UPDATE children SET parent_id = parent_id WHERE parent_id > 0; INSERT INTO children TABLE staging ON CONFLICT DO NOTHING"))
                .stream()
                .map(pair -> Arguments.of(pair.toArray()));
    }

    @ParameterizedTest
    @MethodSource("listChildWrites")
    void catchUpRefusesToRestoreADeletedOrphan(String options, String sql) {
        createChildrenWithOrphan(options);
        executeWithheldBlock(sql);
        local.execute("DELETE FROM children WHERE id = 1");
        remote.expectError("COMMIT", options.equals("INITIALLY DEFERRED") ? "23503" : "40001");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            '' # 40001 # DELETE FROM parents WHERE is_expired
            ON DELETE RESTRICT # 40001 # DELETE FROM parents WHERE is_expired
            INITIALLY DEFERRED # 23503 # DELETE FROM parents WHERE is_expired
            INITIALLY DEFERRED # 23503 # DELETE FROM parents WHERE id IN (SELECT id FROM parents WHERE is_expired LIMIT 10)
            '' # 40001 # UPDATE parents SET code = -code WHERE is_expired
            INITIALLY DEFERRED # 23503 # UPDATE parents SET code = -code WHERE is_expired
            """)
    void catchUpRefusesToRemoveTheNewParentOfAnOrphan(String options, String sqlState, String sql) {
        createChildrenWithOrphan(options);
        executeWithheldBlock(sql);
        insertMissingParent();
        remote.expectError("COMMIT", sqlState);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            ON DELETE CASCADE # DELETE FROM parents WHERE is_expired
            ON DELETE CASCADE INITIALLY DEFERRED # DELETE FROM parents WHERE is_expired
            INITIALLY DEFERRED # DELETE FROM parents WHERE is_expired; DELETE FROM children WHERE parent_id NOT IN (SELECT code FROM parents)
            """)
    void catchUpDeletesTheChildrenOfANewParent(String options, String sql) {
        createChildrenWithOrphan(options);
        executeWithheldBlock(sql);
        insertMissingParent();
        remote.execute("COMMIT");
        assertThat(remote.query("TABLE children")).containsExactly("2|1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            children # UPDATE children SET note = 0 WHERE id = 1; INSERT INTO children VALUES (3, 1)
            parents # UPDATE parents SET note = 0 WHERE id = 1; INSERT INTO parents VALUES (20, 20, true)
            """)
    void catchUpUnderANotValidKeyKeepsUnaffectedChanges(String table, String concurrentSql) {
        createChildrenWithOrphan("");
        local.execute("CREATE SEQUENCE numbers; ALTER TABLE " + table + " ADD note int");
        executeWithheldBlock("UPDATE " + table + " SET note = nextval('numbers')");
        local.execute(concurrentSql);
        remote.execute("COMMIT");
        // A complete second run would store a number above 3.
        assertThat(remote.query("SELECT note <= 3 FROM " + table + " WHERE id = 2"))
                .containsExactly("true");
    }

    private void createChildrenWithOrphan(String options) {
        local.execute("""
                CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, is_expired boolean);
                INSERT INTO parents VALUES (1, 1, false), (2, 2, true), (3, 3, true);
                CREATE TABLE children (id int PRIMARY KEY, parent_id int); INSERT INTO children VALUES (1, 20), (2, 1);
                CREATE TABLE staging (id int PRIMARY KEY, parent_id int); INSERT INTO staging TABLE children;
                ALTER TABLE children ADD FOREIGN KEY (parent_id) REFERENCES parents (code) %s NOT VALID""".formatted(options));
    }

    /** Also updates a row that the open block has changed, so that the block must catch up. */
    private void insertMissingParent() {
        local.execute("INSERT INTO parents VALUES (20, 20, true); UPDATE parents SET is_expired = false WHERE id = 2");
    }

    private void executeWithheldBlock(String sql) {
        remote.execute("BEGIN");
        for (String statement : Splitter.on(';').split(sql)) {
            Supplier<TestSession.Result> _ = remote.executeWithheld(statement);
        }
    }

    private void createStopsWithOrphan(String key) {
        local.execute(
                "CREATE TABLE stops (id int " + key
                        + ", account_id int, note int); INSERT INTO stops VALUES (1, 99), (2, 1);"
                        + "ALTER TABLE stops ADD CONSTRAINT known FOREIGN KEY (account_id) REFERENCES accounts INITIALLY DEFERRED NOT VALID");
    }

    @Test
    void rewriteTestsOnlyNewAndAffectedChecks() {
        local.execute("""
                SET app.level = '1';
                CREATE TABLE offers (id int, level int CHECK (level >= current_setting('app.level')::int));
                INSERT INTO offers VALUES (1, 1); SET app.level = '2'""");
        local.execute("ALTER TABLE offers ADD CHECK (id > 0); ALTER TABLE offers ALTER id TYPE bigint USING id + 1");
        local.expectError("ALTER TABLE offers ADD CHECK (id < 0)", "23514");
        local.expectError("ALTER TABLE offers ALTER id TYPE bigint USING -id", "23514");
        local.expectError("ALTER TABLE offers ALTER level TYPE int USING level - 1", "23514");
        assertThat(local.query("TABLE offers")).containsExactly("2|1");
    }
}
