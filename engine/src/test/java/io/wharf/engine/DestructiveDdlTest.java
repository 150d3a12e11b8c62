package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL never discards a commit that its transaction has not seen. */
class DestructiveDdlTest extends EngineTestBase {
    private static final String COPY_COLUMN =
            "ALTER TABLE accounts ADD cents bigint; UPDATE accounts SET cents = balance";
    private static final String COPY_TABLE = "CREATE TABLE copied AS SELECT * FROM accounts";
    private static final String INSERT = "INSERT INTO accounts VALUES (3, 300)";

    static Stream<Arguments> listMigrations() {
        List<List<String>> migrations = List.of(
                List.of(COPY_COLUMN, "ALTER TABLE accounts DROP balance; ALTER TABLE accounts RENAME cents TO balance"),
                List.of(
                        COPY_COLUMN,
                        "ALTER TABLE accounts RENAME balance TO b; ALTER TABLE accounts RENAME cents TO balance"),
                List.of(COPY_TABLE, "DROP TABLE accounts"),
                List.of(COPY_TABLE, "DROP SCHEMA public CASCADE"),
                List.of(COPY_TABLE, "TRUNCATE accounts; INSERT INTO accounts SELECT * FROM copied"),
                List.of(COPY_TABLE, "ALTER TABLE accounts RENAME TO a; ALTER TABLE copied RENAME TO accounts"),
                List.of("CREATE TABLE copied CLONE accounts", "TRUNCATE accounts"),
                List.of("CREATE VIEW v AS SELECT * FROM accounts; SELECT * FROM v", "TRUNCATE accounts"),
                List.of("SELECT * FROM accounts", "RESTORE TABLE accounts TO VERSION AS OF :version"),
                List.of(
                        "ALTER TABLE accounts RENAME TO a; CREATE TABLE accounts (LIKE a); INSERT INTO accounts SELECT * FROM a",
                        "DROP TABLE a"));
        return Stream.of("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE")
                .flatMap(level -> migrations.stream()
                        .flatMap(steps -> Stream.of(true, false)
                                .map(insertsEarly ->
                                        Arguments.of(level, steps.getFirst(), steps.getLast(), insertsEarly))));
    }

    @ParameterizedTest
    @MethodSource("listMigrations")
    void abortsMigrationThatMissedCommit(String level, String readSql, String discardSql, boolean insertsEarly) {
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("BEGIN ISOLATION LEVEL " + level + "; " + readSql);
        TestSession.expectError(
                () -> {
                    if (insertsEarly) {
                        remote.execute(INSERT);
                    }
                    local.execute(discardSql.replace(":version", version));
                    if (!insertsEarly) {
                        remote.execute(INSERT);
                    }
                    local.execute("SELECT 1; COMMIT");
                },
                "40001");
        local.execute("ROLLBACK");
        assertThat(readAccounts()).containsExactly("1|100", "2|200", "3|300");
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void abortsBlockThatTruncatedBeforeCommit(String level) {
        local.execute("BEGIN ISOLATION LEVEL " + level + "; TRUNCATE accounts");
        remote.execute(INSERT);
        assertThat(local.expectError("COMMIT", "40001")).hasMessageContaining("table \"accounts\"");
        assertThat(readAccounts()).hasSize(3);
    }

    @Test
    void abortsDropOfTableThatReplacedTheOneRead() {
        local.execute("BEGIN ISOLATION LEVEL READ COMMITTED; " + COPY_TABLE);
        remote.execute("DROP TABLE accounts; CREATE TABLE accounts (id int, balance int); " + INSERT);
        local.expectError("DROP TABLE accounts; COMMIT", "40001");
        assertThat(readAccounts()).containsExactly("3|300");
    }

    @Test
    void abortsGrantOnConcurrentlyReplacedTable() {
        local.execute("BEGIN; GRANT SELECT ON accounts TO PUBLIC");
        remote.execute("ALTER TABLE accounts RENAME TO rotated; CREATE TABLE accounts (LIKE rotated)");
        local.expectError("COMMIT", "40001");
    }

    @Test
    void commitsMigrationThatSawCommit() {
        local.execute("BEGIN ISOLATION LEVEL READ COMMITTED; CREATE TABLE copied (LIKE accounts)");
        remote.execute(INSERT);
        local.execute("INSERT INTO copied SELECT * FROM accounts; DROP TABLE accounts; COMMIT");
        assertThat(remote.queryValue("SELECT count(*) FROM copied")).isEqualTo("3");
    }

    @Test
    void ignoresDdlThatWasRolledBackOrDiscardsNothing() {
        local.execute("BEGIN; SAVEPOINT s; TRUNCATE accounts; ROLLBACK TO s");
        local.execute("ALTER TABLE accounts ADD c int; ALTER TABLE accounts DROP c");
        local.execute("ALTER TABLE accounts RENAME TO rotated; CREATE TABLE accounts (LIKE rotated)");
        remote.execute(INSERT);
        local.execute("COMMIT");
        assertThat(remote.queryValue("SELECT count(*) FROM rotated")).isEqualTo("3");
    }

    @ParameterizedTest
    @CsvSource({
        "repeatable read, TRUNCATE accounts",
        "read committed, TRUNCATE accounts",
        "serializable, DROP TABLE accounts",
        "repeatable read, ALTER TABLE accounts DROP balance"
    })
    void commitsSingleStatementAfterConcurrentCommit(String level, String sql) {
        local.execute("SET default_transaction_isolation = '%s'".formatted(level));
        local.executeWithoutSync(sql);
        remote.execute(INSERT);
        local.sync();
        remote.execute(
                "CREATE TABLE IF NOT EXISTS accounts (id int); ALTER TABLE accounts ADD IF NOT EXISTS balance int");
        assertThat(remote.queryValue("SELECT count(balance) FROM accounts")).isEqualTo("0");
    }

    @Test
    void replaysImplicitTransactionOnConcurrentCommit() {
        local.executeWithoutSync("CREATE TABLE copied CLONE accounts");
        local.executeWithoutSync("TRUNCATE accounts");
        remote.execute(INSERT);
        local.sync();
        assertThat(remote.queryValue("SELECT count(*) FROM copied")).isEqualTo("3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE accounts ALTER balance TYPE bigint USING balance + 0",
                "ALTER TABLE accounts RENAME TO a; CREATE TABLE accounts CLONE a; DROP TABLE a"
            })
    void commitsShortMigrationUnderIngestWithoutLosingRows(String sql) throws Exception {
        AtomicBoolean finished = new AtomicBoolean();
        AtomicInteger lastId = new AtomicInteger(2);
        AtomicInteger migrationCount = new AtomicInteger();
        runConcurrently(2, threadIndex -> {
            if (threadIndex == 0) {
                while (!finished.get()) {
                    local.execute("INSERT INTO accounts VALUES (%d, 0)".formatted(lastId.incrementAndGet()));
                }
                return;
            }
            try {
                for (int attempt = 0; attempt < 100 && migrationCount.get() < 5; attempt++) {
                    try {
                        remote.execute(sql);
                        migrationCount.incrementAndGet();
                    } catch (WharfException e) {
                        assertThat(e.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
                    }
                }
            } finally {
                finished.set(true);
            }
        });
        assertThat(migrationCount).hasValue(5);
        assertThat(readAccounts()).hasSize(lastId.get());
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300_000})
    void readsNoCachedValueOfRolledBackColumn(int rowCount) {
        local.execute("INSERT INTO accounts SELECT g, 0 FROM generate_series(3, %d) g".formatted(rowCount));
        local.execute("BEGIN; SAVEPOINT s");
        for (String value : List.of("1", "2", "'x'::text", "'y'::text", "1")) {
            local.execute(
                    "ALTER TABLE accounts ADD c %s DEFAULT %s".formatted(value.length() == 1 ? "int" : "text", value));
            for (int run = 0; run < 4; run++) {
                assertThat(local.queryValue("SELECT count(c) FROM accounts WHERE c = " + value))
                        .isEqualTo(String.valueOf(rowCount));
            }
            local.execute("ROLLBACK TO s");
        }
        local.execute("ALTER TABLE accounts ADD d int; COMMIT");
        local.execute("UPDATE accounts SET balance = 1 WHERE id = 7");
        assertThat(local.queryValue("SELECT count(d) FROM accounts")).isEqualTo("0");
        assertThat(remote.queryValue("SELECT d FROM accounts WHERE id = 7")).isEqualTo("null");
    }
}
