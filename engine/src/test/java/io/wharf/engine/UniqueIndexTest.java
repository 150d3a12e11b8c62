package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Unique indexes under concurrency, and on rows in files. {@code differential/unique.sql} has their SQL. */
class UniqueIndexTest extends StoredIndexTestBase {
    @BeforeEach
    void createTable() {
        local.execute("CREATE TABLE users (id bigint PRIMARY KEY, email text UNIQUE, visits int DEFAULT 0)");
    }

    /** Returns an insert of the ids from {@code firstId}, of which the last has the address {@code lastEmail}. */
    private static String createInsert(int firstId, int rowCount, String lastEmail) {
        return "INSERT INTO users SELECT n, CASE n WHEN %2$d THEN '%3$s' ELSE md5(n::text) END FROM generate_series(%1$d, %2$d) n"
                .formatted(firstId, firstId + rowCount - 1, lastEmail);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 1, false",
        "1, 1, true",
        "1, 3000, false",
        "3000, 1, false",
        "3000, 1, true",
        "3000, 500, false",
        "500, 3000, true"
    })
    void rejectsTheSecondOfTwoConcurrentInserts(int ownRowCount, int otherRowCount, boolean compacts) {
        for (String email : List.of("other", "same")) {
            local.execute("DELETE FROM users");
            local.execute("BEGIN");
            local.execute(createInsert(0, ownRowCount, "same"));
            remote.execute(createInsert(10_000, otherRowCount, email));
            if (compacts) {
                cluster.compactTables(databaseName);
            }
            if (email.equals("same")) {
                local.expectError("COMMIT", "40001");
            } else {
                local.execute("COMMIT");
            }
        }
        assertThat(local.expectError(createInsert(0, ownRowCount, "same"), "23505")
                        .getDetail())
                .isEqualTo("Key (email)=(same) already exists.");
    }

    @Test
    void searchOfUnflushedRowsObeysCancellation() {
        local.execute("INSERT INTO users VALUES (1, 'first'), (2, 'second')");
        try (PinnedSnapshot pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            DatabaseState state = pin.getState();
            TableState table = state.getTableState(state.getCatalog()
                    .findRelation("public", "users")
                    .orElseThrow()
                    .id());
            UniqueSearch search = UniqueSearch.createForTable(
                    state.getStorage(),
                    table,
                    table.getIndexes().listUniqueIndexes().getFirst());
            TableSegment segment = search.segments().getFirst();
            assertThat(search.findViolation(segment, 0)).isEmpty();

            Cancellation cancellation = new Cancellation();
            cancellation.cancel(new WharfException(SqlState.QUERY_CANCELED, "cancelled"));
            TestSession.expectError(
                    () -> {
                        var _ = cancellation.runWithCancellableWaits(() -> search.findViolation(segment, 0));
                    },
                    "57014");
        }
    }

    @Test
    void rejectsADuplicateInTwoFilesOfADistributedWrite() {
        local.execute("CREATE TABLE source AS SELECT n FROM generate_series(1, 20000) n");
        remote.expectError("INSERT INTO users SELECT n, (n % 19999)::text FROM source", "23505");
        remote.execute("INSERT INTO users SELECT n, nullif(n % 2, 0) * n FROM source");
        remote.expectError("INSERT INTO users SELECT -n, (n + 19998)::text FROM source", "23505");
        assertThat(remote.execute("INSERT INTO users SELECT -n, (n % 9000)::text FROM source ON CONFLICT DO NOTHING")
                        .tag())
                .isEqualTo("INSERT 0 4500");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3000, false"})
    void checksRowsThatArriveWhileTheIndexIsCreated(int rowCount, boolean compacts) {
        local.execute(createInsert(0, 3000, "same"));
        for (String email : List.of("SAME", "other")) {
            local.execute("DELETE FROM users WHERE id >= 10000");
            local.execute("BEGIN");
            local.execute(createInsert(5000, 200, "own"));
            local.execute("CREATE UNIQUE INDEX ON users (lower(email))");
            remote.execute(createInsert(10_000, rowCount, email));
            if (compacts) {
                cluster.compactTables(databaseName);
            }
            if (email.equals("SAME")) {
                local.expectError("COMMIT", "23505");
            } else {
                local.execute("COMMIT");
            }
        }
        List.of("Same", "Own", "Other").forEach(email -> remote.expectError(createInsert(-1, 1, email), "23505"));
        assertThat(local.query("SELECT unindexed_files FROM wharf_index_storage"))
                .containsExactly("0", "0");
    }

    @Test
    void holdsInClonesAndRestoredTables() {
        local.execute(createInsert(0, 3000, "kept"));
        local.execute("DELETE FROM users WHERE id % 3 = 0");
        cluster.compactTables(databaseName);
        local.execute(createInsert(5000, 1, "unflushed"));
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("CREATE TABLE copy CLONE users; CREATE UNIQUE INDEX ON copy (upper(email))");
        local.execute("DELETE FROM copy WHERE email <> 'kept' AND id < 5000");
        local.execute("UPDATE users SET email = 'later' WHERE email = 'kept'");
        local.execute("RESTORE TABLE users TO VERSION AS OF " + version);

        for (String tableName : List.of("users", "copy")) {
            List.of("kept", "unflushed")
                    .forEach(email ->
                            remote.expectError(createInsert(-1, 1, email).replace("users", tableName), "23505"));
            remote.execute(createInsert(-1, 1, "later").replace("users", tableName));
        }
        remote.expectError("INSERT INTO copy VALUES (-2, 'KEPT')", "23505");
    }

    @Test
    void catchesUpAMergeWithConcurrentUpserts() {
        local.execute(createInsert(0, 3000, "last"));
        local.execute("BEGIN");
        local.execute(
                "MERGE INTO users u USING generate_series(0, 2999) n ON u.id = n WHEN MATCHED THEN UPDATE SET visits = visits + 1");
        remote.execute(
                "INSERT INTO users VALUES (-1, 'last'), (-2, 'new') ON CONFLICT (email) DO UPDATE SET visits = 10");
        local.execute("COMMIT");

        assertThat(local.queryValue("SELECT sum(visits) FROM users")).isEqualTo("3010");
    }

    /** Row 2 takes the address that row 1 gives up. Then the source loses row 1, whose change the catch-up discards. */
    @Test
    void rejectsACatchUpThatRestoresARowWithATakenKey() {
        local.execute("INSERT INTO users SELECT n, n::text FROM generate_series(1, 3000) n");
        local.execute(
                "CREATE TABLE moves AS SELECT n AS id, CASE n WHEN 2 THEN '1' ELSE 'new' || n END AS email FROM generate_series(1, 3000) n");
        local.execute("BEGIN");
        local.execute("UPDATE users u SET email = m.email FROM moves m WHERE u.id = m.id");
        remote.execute(
                "UPDATE moves SET id = 0 WHERE id = 1; INSERT INTO users VALUES (0, '0'); UPDATE users SET visits = 1 WHERE id = 9");

        local.expectError("COMMIT", "40001");
    }

    @Test
    void keepsKeysUniqueUnderRandomConcurrentWrites() throws Exception {
        runConcurrently(5, threadIndex -> {
            Random random = new Random(threadIndex);
            TestSession session = openSession(threadIndex % 2);
            for (int round = 0; round < 60; round++) {
                int id = random.nextInt(40);
                String email = "e" + random.nextInt(12);
                try {
                    switch (random.nextInt(threadIndex == 0 ? 9 : 6)) {
                        case 0 -> session.execute("INSERT INTO users VALUES (%d, '%s')".formatted(id, email));
                        case 1 ->
                            session.execute(
                                    "INSERT INTO users VALUES (%d, '%s') ON CONFLICT DO NOTHING".formatted(id, email));
                        case 2 ->
                            session.execute(
                                    "INSERT INTO users VALUES (%d, '%s') ON CONFLICT (email) DO UPDATE SET id = excluded.id"
                                            .formatted(id, email));
                        case 3 -> session.execute("UPDATE users SET email = '%s' WHERE id = %d".formatted(email, id));
                        case 4, 5 ->
                            session.execute("DELETE FROM users WHERE email IN ('%s', 'e%d') OR id > 99"
                                    .formatted(email, id % 12));
                        case 6 -> session.execute(createInsert(100, 150, email));
                        case 7 -> session.execute("VACUUM FULL users");
                        default -> advanceIndexes("users", 1);
                    }
                } catch (WharfException error) {
                    assertThat(error.getSqlState().getCode())
                            .as(error.getMessage())
                            .isIn("23505", "40001");
                }
                assertThat(session.query("SELECT email FROM users WHERE email LIKE 'e%'"))
                        .doesNotHaveDuplicates();
            }
        });
        assertSameAsScan(local, "SELECT email FROM users WHERE email LIKE 'e%' ORDER BY 1");
    }

    @Test
    void rejectsAConstantThatDependsOnTheTimeZone() {
        local.execute(
                "SET timezone = 'Asia/Tokyo'; CREATE TABLE events (name text, created_at timestamptz, day date, days date[])");
        for (String definition : List.of(
                "(name) WHERE created_at >= DATE '2024-01-02'",
                "(name) WHERE created_at = ANY (ARRAY[DATE '2024-01-02'])",
                "(name) WHERE day >= (TIMESTAMPTZ '2024-01-02 01:00')::date",
                "(coalesce(created_at, TIMESTAMP '2024-01-02'))")) {
            local.expectError("CREATE UNIQUE INDEX ON events " + definition, "42P17");
        }
        local.expectError("CREATE INDEX ON events ((days::timestamptz[]))", "42P17");
        local.execute("CREATE UNIQUE INDEX ON events (name) WHERE created_at >= '2024-01-02'::timestamptz(0)");
        local.expectError("INSERT INTO events VALUES ('a', '2024-01-02 01:00'), ('a', '2024-06-01')", "23505");
    }

    @Test
    void checksEachExecutionOfABatch() {
        local.execute("INSERT INTO users VALUES (1, 'a'), (2, 'b')");
        assertThatThrownBy(() -> local.executeBatch(
                        local.prepare("UPDATE users SET email = $1 WHERE id = $2"),
                        List.of(List.of("b", 1L), List.of("c", 2L))))
                .hasMessageContaining("users_email_key");
    }

    @Test
    void batchesExecutionsThatFreeNoKey() {
        local.execute("INSERT INTO users VALUES (1, 'a', 0)");
        String sql = "INSERT INTO users VALUES ($1, $2, 1) ON CONFLICT (id) DO UPDATE SET visits = users.visits + 1";
        assertThat(local.canBatch(sql)).isTrue();
        assertThat(local.canBatch(sql + ", email = excluded.email")).isFalse();
        assertThat(local.canBatch("""
        MERGE INTO users USING (VALUES ($1::bigint, $2)) s (key, address) ON id = key WHEN MATCHED AND visits > 1 THEN DELETE
        WHEN MATCHED THEN UPDATE SET visits = 2 WHEN NOT MATCHED THEN INSERT VALUES (key, address)""")).isFalse();
        var _ = local.executeBatch(local.prepare(sql), List.of(List.of(1L, "x"), List.of(2L, "b"), List.of(2L, "a")));
        assertThatThrownBy(() -> local.executeBatch(local.prepare(sql), List.of(List.of(1L, "x"), List.of(3L, "a"))))
                .hasMessageContaining("users_email_key");
        assertThat(local.query("SELECT id, email, visits FROM users ORDER BY id"))
                .containsExactly("1|a|1", "2|b|2");
    }

    @Test
    void checksAGeneratedKeyThatAnUpdateDoesNotAssign() {
        local.execute(
                "CREATE TABLE tags (id int PRIMARY KEY, name text, slug text GENERATED ALWAYS AS (lower(name)) STORED UNIQUE)");
        local.execute("INSERT INTO tags VALUES (1, 'a'), (2, 'b')");
        local.expectError("UPDATE tags SET name = 'A' WHERE id = 2", "23505");
    }

    @Test
    void requiresSelectForOnConflict() {
        local.execute("CREATE USER inserter; GRANT INSERT ON users TO inserter");
        TestSession session = openSession(0, "inserter");
        session.execute("INSERT INTO users VALUES (1, 'a')");
        session.expectError("INSERT INTO users VALUES (2, 'a') ON CONFLICT (email) DO NOTHING", "42501");
        session.expectError("REINDEX TABLE users", "42501");
    }

    @Test
    void losesNoConcurrentUpsert() throws Exception {
        runConcurrently(4, threadIndex -> {
            TestSession session = openSession(threadIndex % 2);
            for (int round = 0; round < 30; round++) {
                session.execute(
                        "INSERT INTO users VALUES (%d, 'e%d', 1) ON CONFLICT (email) DO UPDATE SET visits = users.visits + 1"
                                .formatted(100 * threadIndex + round, round / 3));
            }
        });
        assertThat(local.query("SELECT visits FROM users")).hasSize(10).containsOnly("12");
    }

    @Test
    void indexExpressionWithATableNameSurvivesARename() {
        local.execute(
                "CREATE TABLE tags (name text); CREATE UNIQUE INDEX ON tags (lower(tags.name)) WHERE tags.name > ''");
        local.execute("ALTER TABLE tags RENAME TO labels; INSERT INTO labels VALUES ('a')");
        local.expectError("INSERT INTO labels VALUES ('A')", "23505");
    }
}
