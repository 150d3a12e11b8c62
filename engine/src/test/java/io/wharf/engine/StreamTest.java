package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamTest extends EngineTestBase {
    private static final String CONSUME = "INSERT INTO audit SELECT * FROM s";

    @BeforeEach
    void createStream() {
        local.execute("CREATE TABLE audit (id bigint, balance bigint, action text, is_update boolean)");
        assertThat(local.execute("CREATE STREAM s ON TABLE accounts").tag()).isEqualTo("CREATE STREAM");
    }

    private void changeAccounts() {
        local.execute("INSERT INTO accounts VALUES (3, 300), (4, 400)");
        local.execute("UPDATE accounts SET balance = balance + 1 WHERE id IN (1, 3)");
        local.execute("DELETE FROM accounts WHERE id IN (2, 4)");
    }

    private static void assertChanges(TestSession session, String source) {
        assertThat(session.query("SELECT * FROM " + source))
                .containsExactlyInAnyOrder(
                        "1|100|DELETE|true", "1|101|INSERT|true", "2|200|DELETE|false", "3|301|INSERT|false");
    }

    private String readVersion() {
        return local.queryValue("SELECT current_version FROM wharf_history");
    }

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void returnsNetChangesUntilAWriteConsumesThem(String usesLocalExecutor) {
        remote.execute("SET enable_local_executor = " + usesLocalExecutor);
        assertThat(remote.query("SELECT * FROM s")).isEmpty();
        changeAccounts();
        assertChanges(remote, "s");
        cluster.compactTables(databaseName);
        assertChanges(remote, "s");
        assertThat(
                        remote.query(
                                "SELECT s.id, a.balance FROM s JOIN accounts a USING (id) WHERE METADATA$ACTION = 'DELETE' AND METADATA$ISUPDATE"))
                .containsExactly("1|101");
        assertThat(remote.execute(CONSUME).tag()).isEqualTo("INSERT 0 4");
        assertChanges(local, "audit");
        cluster.compactTables(databaseName);
        assertThat(local.query("SELECT * FROM s")).isEmpty();
    }

    @Test
    void readsChangesBetweenVersionsAndTimes() {
        String start = readVersion();
        String startTime = local.queryValue("SELECT clock_timestamp()::text");
        changeAccounts();
        String end = readVersion();
        assertChanges(remote, "accounts CHANGES (INFORMATION => DEFAULT) AT (VERSION => %s)".formatted(start));
        assertChanges(remote, "accounts CHANGES AT (TIMESTAMP => '%s') c".formatted(startTime));
        local.execute("TRUNCATE accounts");
        assertChanges(remote, "accounts CHANGES AT (VERSION => %s) END (VERSION => %s) AS c".formatted(start, end));
        assertThat(remote.query("SELECT id, metadata$action FROM accounts CHANGES AT (VERSION => %s)".formatted(end)))
                .containsExactlyInAnyOrder("1|DELETE", "3|DELETE");
        assertThat(remote.execute(
                                remote.prepare(
                                        "SELECT id FROM accounts CHANGES (INFORMATION => APPEND_ONLY) AT (VERSION => $1) END (VERSION => $2)"),
                                Long.valueOf(start),
                                Long.valueOf(end))
                        .rows())
                .containsExactly("3");
        assertThat(remote.query("SELECT count(*) FROM accounts CHANGES AT (OFFSET => 0)"))
                .containsExactly("0");
        assertThat(remote.query(
                        "SELECT count(*) FROM accounts CHANGES AT (VERSION => 0) END (VERSION => %s)".formatted(start)))
                .containsExactly("2");
        assertThat(remote.query("SELECT changes.a FROM audit changes (a, b)")).isEmpty();
        remote.expectError(
                "SELECT * FROM accounts CHANGES AT (VERSION => %s) END (VERSION => %s)".formatted(end, start), "22023");
    }

    @Test
    void seesTheSameChangesThroughoutATransaction() {
        changeAccounts();
        remote.execute("BEGIN");
        remote.execute(CONSUME);
        local.execute("INSERT INTO accounts VALUES (5, 500)");
        remote.execute("INSERT INTO accounts VALUES (6, 600)");
        assertChanges(remote, "s");
        remote.execute(CONSUME);
        remote.execute("COMMIT");
        assertThat(local.query("SELECT count(*) FROM audit")).containsExactly("8");
        assertThat(local.query("SELECT id FROM s")).containsExactlyInAnyOrder("5", "6");
    }

    @Test
    void keepsItsPositionUnlessTheWriteCommits() {
        changeAccounts();
        remote.execute("BEGIN; " + CONSUME + "; ROLLBACK");
        remote.execute("BEGIN; SAVEPOINT p; " + CONSUME + "; ROLLBACK TO p; INSERT INTO audit VALUES (0); COMMIT");
        remote.expectError("INSERT INTO audit SELECT id / (id - 3) FROM s", "22012");
        remote.execute("EXPLAIN " + CONSUME);
        remote.execute("CREATE TABLE shape AS SELECT * FROM s WITH NO DATA");
        remote.execute("CREATE TABLE IF NOT EXISTS shape AS SELECT * FROM s");
        remote.execute("CREATE TEMPORARY TABLE staging (LIKE audit)");
        remote.expectError("BEGIN READ ONLY; INSERT INTO staging SELECT * FROM s", "25006");
        remote.execute("ROLLBACK");
        assertChanges(local, "s");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO audit SELECT * FROM s WHERE false",
                "CREATE TABLE copy AS SELECT * FROM s",
                "SELECT * INTO copy FROM s",
                "INSERT INTO audit VALUES ((SELECT count(*) FROM s))",
                "BEGIN; UPDATE accounts SET balance = (SELECT count(*) FROM s) WHERE id = 9; INSERT INTO audit VALUES (1); COMMIT",
                "DELETE FROM audit WHERE id IN (SELECT id FROM s)",
                "WITH added AS (INSERT INTO audit SELECT * FROM s RETURNING 1) SELECT count(*) FROM added",
                "EXPLAIN ANALYZE INSERT INTO audit SELECT * FROM s",
                "BEGIN; SELECT * FROM s; ALTER STREAM s ADVANCE; COMMIT",
                "CREATE OR REPLACE STREAM s ON TABLE accounts"
            })
    void advancesWithEachKindOfWrite(String sql) {
        changeAccounts();
        remote.execute(sql);
        assertThat(local.query("SELECT * FROM s")).isEmpty();
    }

    @Test
    void letsOnlyOneOfTwoConsumersCommit() {
        changeAccounts();
        local.execute("BEGIN; " + CONSUME);
        remote.execute("BEGIN; " + CONSUME);
        TestSession reader = openSession(1);
        reader.execute("SET read_consistency = strong; BEGIN; SELECT * FROM s");
        local.execute("COMMIT");
        remote.expectError("COMMIT", "40001");
        reader.expectError("ALTER STREAM s ADVANCE; COMMIT", "40001");
        assertChanges(local, "audit");
    }

    @Test
    void keepsItsChangesWhenTheConsumerCatchesUp() {
        local.execute("CREATE TABLE totals (id bigint PRIMARY KEY, total bigint); INSERT INTO totals VALUES (1, 0)");
        changeAccounts();
        AtomicBoolean isFirstRequest = new AtomicBoolean(true);
        Thread consumer = Thread.currentThread();
        cluster.beforeRemoteOwnerRequest = () -> {
            if (Thread.currentThread().equals(consumer) && isFirstRequest.getAndSet(false)) {
                local.execute("UPDATE totals SET total = 1000");
                local.execute("UPDATE accounts SET balance = 7 WHERE id = 1");
            }
        };
        remote.execute("BEGIN");
        remote.execute("""
                MERGE INTO totals t USING (SELECT * FROM s WHERE metadata$action = 'INSERT') c ON t.id = c.id
                WHEN MATCHED THEN UPDATE SET total = total + balance WHEN NOT MATCHED THEN INSERT VALUES (c.id, balance)""");
        remote.execute("COMMIT");
        cluster.beforeRemoteOwnerRequest = () -> {};
        assertThat(local.query("SELECT * FROM totals")).containsExactlyInAnyOrder("1|1101", "3|301");
        assertThat(local.query("SELECT balance FROM s")).containsExactlyInAnyOrder("101", "7");
    }

    @Test
    void startsWhereItsOptionsSay() {
        String start = readVersion();
        local.execute("CREATE STREAM appended ON TABLE accounts APPEND_ONLY = TRUE");
        changeAccounts();
        local.execute("CREATE STREAM everything ON TABLE accounts WITH (show_initial_rows, retention = '1 day')");
        local.execute("CREATE STREAM past ON TABLE accounts AT (VERSION => %s)".formatted(start));
        local.execute("CREATE STREAM IF NOT EXISTS s ON TABLE accounts");
        assertChanges(remote, "s");
        assertChanges(remote, "past");
        assertThat(remote.query("SELECT * FROM appended")).containsExactly("3|301|INSERT|false");
        assertThat(remote.query("SELECT * FROM everything"))
                .containsExactlyInAnyOrder("1|101|INSERT|false", "3|301|INSERT|false");
        remote.execute("ALTER STREAM past ADVANCE");
        assertThat(
                        remote.query(
                                "SELECT stream_name, table_name, append_only, retention::text, has_changes, lag > '0', stale FROM wharf_streams"))
                .containsExactlyInAnyOrder(
                        "s|accounts|false|14 days|true|true|false",
                        "appended|accounts|true|14 days|true|true|false",
                        "everything|accounts|false|1 day|true|true|false",
                        "past|accounts|false|14 days|false|false|false");
    }

    @Test
    void canBeCreatedAndConsumedWithItsTable() {
        remote.execute("""
                BEGIN; CREATE TABLE events (id bigint); CREATE STREAM e ON TABLE events; INSERT INTO events VALUES (1), (1);
                INSERT INTO audit SELECT id FROM e; COMMIT""");
        local.execute("UPDATE events SET id = 2");
        assertThat(local.query("SELECT * FROM e")).containsExactly("2|INSERT|false", "2|INSERT|false");
        remote.execute(
                "BEGIN; CREATE STREAM initial ON TABLE events SHOW_INITIAL_ROWS = TRUE; INSERT INTO audit SELECT id FROM initial; COMMIT");
        assertThat(local.query("SELECT id FROM audit UNION ALL SELECT id FROM initial"))
                .containsExactly("2", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO accounts VALUES (3, 300)",
                "UPDATE accounts SET balance = 0",
                "DELETE FROM accounts WHERE id = 1",
                "TRUNCATE accounts",
                "DROP TABLE accounts CASCADE; CREATE TABLE accounts AS SELECT 1 AS id"
            })
    void isNotCreatedAfterAnUncommittedWrite(String sql) {
        remote.execute("BEGIN; " + sql);
        remote.execute("CREATE STREAM initial ON TABLE accounts SHOW_INITIAL_ROWS = TRUE");
        remote.expectError("CREATE STREAM later ON TABLE accounts", "25001");
        remote.execute("ROLLBACK");
    }

    @Test
    void isCreatedAfterStatementsThatChangeNoRow() {
        remote.execute("""
        BEGIN; ALTER TABLE accounts ADD note text DEFAULT 'none'; DELETE FROM accounts WHERE id = 9; INSERT INTO audit VALUES (1);
        CREATE STREAM later ON TABLE accounts; INSERT INTO accounts VALUES (3, 300); COMMIT""");
        assertThat(local.query("SELECT * FROM later")).containsExactly("3|300|none|INSERT|false");
    }

    @Test
    void showsALockedRowAsUpdated() {
        local.query("SELECT * FROM accounts WHERE id = 1 FOR UPDATE");
        assertThat(remote.query("SELECT * FROM s")).containsExactlyInAnyOrder("1|100|DELETE|true", "1|100|INSERT|true");
    }

    @Test
    void followsTheColumnsOfItsTable() {
        local.execute("ALTER TABLE accounts ADD note text DEFAULT 'old', ADD level int");
        local.execute("UPDATE accounts SET note = 'new', level = id");
        local.execute("ALTER TABLE accounts ALTER level SET NOT NULL, ALTER level TYPE bigint, DROP balance");
        local.execute("ALTER TABLE accounts RENAME note TO remark");
        local.execute("ALTER TABLE accounts RENAME TO ledgers");
        local.execute("ALTER STREAM s RENAME TO ledger_changes");
        assertThat(remote.query("SELECT id, remark, level IS NULL, metadata$action FROM ledger_changes WHERE id = 1"))
                .containsExactlyInAnyOrder("1|old|true|DELETE", "1|new|false|INSERT");
        assertThat(
                        remote.query(
                                "SELECT column_name FROM information_schema.columns WHERE table_name = 'ledger_changes' ORDER BY ordinal_position"))
                .containsExactly("id", "remark", "level", "metadata$action", "metadata$isupdate");
        local.execute("ALTER TABLE ledgers ALTER level TYPE text");
        assertThat(remote.query("SELECT level FROM ledger_changes WHERE id = 1"))
                .containsExactlyInAnyOrder("null", "1");
        local.execute("ALTER STREAM ledger_changes ADVANCE");
        local.execute("ALTER TABLE ledgers ALTER level TYPE int USING level::int");
        assertThat(remote.expectError("SELECT * FROM ledger_changes", "55000")).hasMessageContaining("level");
        local.expectError("DROP TABLE ledgers", "2BP01");
        local.execute("DROP TABLE ledgers CASCADE");
        assertThat(cluster.openDatabase(databaseName).peekState().getPositions().asMap())
                .isEmpty();
    }

    @Test
    void readsPartitionedTablesAndTheirPartitions() {
        local.execute("""
                CREATE TABLE parts (id int PRIMARY KEY, zone int) PARTITION BY LIST (id);
                CREATE TABLE low PARTITION OF parts FOR VALUES IN (1, 2); CREATE TABLE high PARTITION OF parts DEFAULT;
                INSERT INTO parts VALUES (1, 1), (2, 2), (9, 9)""");
        local.execute("CREATE STREAM whole ON TABLE parts; CREATE STREAM part ON TABLE low");
        local.execute("UPDATE parts SET zone = 0 WHERE id <> 2");
        local.execute("UPDATE parts SET id = 8 WHERE id = 2");
        assertThat(remote.query("SELECT * FROM part"))
                .containsExactlyInAnyOrder("1|1|DELETE|true", "1|0|INSERT|true", "2|2|DELETE|false");
        local.execute("ALTER STREAM whole ADVANCE");
        local.execute("DROP TABLE low CASCADE");
        assertThat(remote.query("SELECT * FROM whole")).containsExactly("1|0|DELETE|false");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id", "id, kind"})
    void pairsRowsByAKeyThatWasAddedSince(String key) {
        local.execute(
                "CREATE TABLE events (id numeric, kind text); INSERT INTO events VALUES (1.0, 'a'), (1.0, 'a'), (NULL, 'b')");
        local.execute("CREATE STREAM e ON TABLE events; CREATE STREAM appended ON TABLE events APPEND_ONLY = TRUE");
        local.execute(
                "DELETE FROM events; INSERT INTO events VALUES (1, 'a'), (2, 'b'); ALTER TABLE events ADD PRIMARY KEY (%s)"
                        .formatted(key));
        for (String usesLocalExecutor : List.of("on", "off")) {
            remote.execute("SET enable_local_executor = " + usesLocalExecutor);
            assertThat(remote.query("SELECT * FROM e"))
                    .containsExactlyInAnyOrder(
                            "1.0|a|DELETE|true",
                            "1.0|a|DELETE|true",
                            "null|b|DELETE|false",
                            "1|a|INSERT|true",
                            "2|b|INSERT|false");
            assertThat(remote.query("SELECT * FROM appended")).containsExactly("2|b|INSERT|false");
        }
    }

    @Test
    void failsAcrossAttachPartition() {
        String start = readVersion();
        local.execute("CREATE TABLE parts (id bigint PRIMARY KEY, balance bigint NOT NULL) PARTITION BY RANGE (id)");
        local.execute("ALTER TABLE parts ATTACH PARTITION accounts DEFAULT");
        remote.expectError("SELECT * FROM s", "55000");
        remote.expectError("SELECT * FROM accounts CHANGES AT (VERSION => %s)".formatted(start), "55000");
    }

    @Test
    void readsOnlyTheChangedRowsOfALargeTable() {
        local.execute("INSERT INTO accounts SELECT n, n * 7919::bigint % 1000003 FROM generate_series(3, 1500000) n");
        local.execute("ALTER STREAM s ADVANCE");
        local.execute("UPDATE accounts SET balance = -1 WHERE id IN (10, 700000, 1400000)");
        cluster.compactTables(databaseName);
        long initialBytes = cluster.countFetchedBytes();
        assertThat(remote.query("SELECT count(*), sum(id), min(balance) FROM s"))
                .containsExactly("6|4200020|-1");
        assertThat(remote.query("EXPLAIN SELECT * FROM s").getFirst()).isEqualTo("Local executor");
        assertThat(cluster.countFetchedBytes() - initialBytes).isLessThan(200_000);
    }

    @Test
    void hasNoPositionAfterADumpIsRestored() {
        assertThat(local.query("SELECT pg_get_viewdef(oid), reloptions::text FROM pg_class WHERE relname = 's'"))
                .containsExactly(" SELECT * FROM public.accounts;|{stream=true,append_only=false,retention=1209600s}");
        local.execute("DROP VIEW s");
        local.execute(
                "CREATE VIEW s WITH (stream='true', append_only='false', retention='1209600s') AS SELECT * FROM public.accounts");
        local.expectError("SELECT * FROM s", "55000");
        assertThat(local.query("SELECT stale FROM wharf_streams")).containsExactly("true");
        local.execute("CREATE OR REPLACE STREAM s ON TABLE accounts");
        changeAccounts();
        assertChanges(remote, "s");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            CREATE VIEW v AS SELECT * FROM s                                        | 0A000
            CREATE MATERIALIZED VIEW v AS SELECT * FROM s                           | 0A000
            CREATE VIEW v AS SELECT * FROM accounts CHANGES AT (VERSION => 1)       | 0A000
            CREATE FUNCTION f() RETURNS bigint RETURN (SELECT count(*) FROM s)      | 0A000
            CREATE STREAM t ON TABLE s                                              | 0A000
            CREATE STREAM t ON TABLE pg_class                                       | 0A000
            CREATE STREAM s ON TABLE accounts                                       | 42P07
            CREATE STREAM t ON TABLE accounts retention = '1 year'                  | 22023
            CREATE STREAM t ON TABLE accounts insert_only = true                    | 22023
            CREATE OR REPLACE STREAM s ON TABLE audit                               | 42P16
            CREATE OR REPLACE STREAM audit ON TABLE accounts                        | 42809
            CREATE OR REPLACE VIEW s AS SELECT 1                                    | 42809
            DROP STREAM accounts                                                    | 42809
            DELETE FROM s                                                           | 0A000
            SELECT * FROM s FOR UPDATE                                              | 0A000
            """)
    void rejectsInvalidStatements(String sql, String sqlState) {
        local.expectError(sql, sqlState);
    }
}
