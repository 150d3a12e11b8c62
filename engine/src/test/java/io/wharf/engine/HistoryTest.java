package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.engine.api.SqlSession;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTest extends EngineTestBase {
    private static final String TOTALS = "SELECT count(*), sum(id), sum(balance) FROM ";

    private String readVersion() {
        return local.queryValue("SELECT current_version FROM wharf_history");
    }

    private void loadFiles() {
        local.execute("INSERT INTO accounts SELECT id, id FROM generate_series(3, 30000) id");
        local.execute("DELETE FROM accounts WHERE id % 10 = 0");
    }

    @Test
    void readsEveryVersionOnEveryNode() {
        Map<String, List<String>> rowsByVersion = new LinkedHashMap<>();
        for (String sql : List.of(
                "UPDATE accounts SET balance = 5 WHERE id = 1",
                "INSERT INTO accounts SELECT id, id FROM generate_series(3, 20000) id",
                "DELETE FROM accounts WHERE id % 2 = 0",
                "ALTER TABLE accounts ADD COLUMN note text DEFAULT 'x'",
                "ALTER TABLE accounts DROP COLUMN balance",
                "TRUNCATE accounts")) {
            rowsByVersion.put(readVersion(), local.query("SELECT * FROM accounts ORDER BY id"));
            local.execute(sql);
        }
        local.execute("DROP TABLE accounts");

        rowsByVersion.forEach((version, rows) -> {
            String sql = "SELECT * FROM accounts FOR VERSION AS OF " + version + " ORDER BY id";
            assertThat(local.query(sql)).isEqualTo(rows);
            assertThat(remote.query(sql)).isEqualTo(rows);
        });
    }

    @Test
    void resolvesTimesByCommitTime() {
        String before = readVersion();
        local.execute("UPDATE accounts SET balance = 1 WHERE id = 1");
        String time = local.queryValue("SELECT commit_time::text FROM wharf_commits WHERE version = " + readVersion());
        local.execute("UPDATE accounts SET balance = 2 WHERE id = 1");
        String sql = "SELECT balance FROM accounts FOR SYSTEM_TIME AS OF %s WHERE id = 1";

        assertThat(remote.queryValue(sql.formatted("'" + time + "'"))).isEqualTo("1");
        assertThat(remote.queryValue(sql.formatted("timestamptz '" + time + "' - interval '1 microsecond'")))
                .isEqualTo("100");
        assertThat(remote.queryValue(sql.formatted("now()"))).isEqualTo("2");
        remote.expectError(sql.formatted("now() - interval '1 day'"), "42P01");
        remote.expectError(sql.formatted("now() + interval '1 day'"), "22023");
        assertThat(remote.query("SELECT id, old.balance, new.balance FROM accounts FOR VERSION AS OF " + before
                        + " old JOIN accounts new USING (id) WHERE old.balance <> new.balance"))
                .containsExactly("1|100|2");
    }

    @Test
    void bindsTheVersionOfEachExecution() {
        long version = Long.parseLong(readVersion());
        local.execute("UPDATE accounts SET balance = 1 WHERE id = 1");
        SqlSession.PreparedStatement statement =
                remote.prepare("SELECT balance FROM accounts FOR VERSION AS OF $1 WHERE id = $2");

        assertThat(remote.execute(statement, version, 1L).rows()).containsExactly("100");
        assertThat(remote.execute(statement, version + 1, 1L).rows()).containsExactly("1");
        TestSession.expectError(() -> remote.execute(statement, null, 1L), "22004");
        TestSession.expectError(() -> remote.execute(statement, version + 100, 1L), "22023");
    }

    @Test
    void writesFromAPastVersion() {
        loadFiles();
        String totals = local.queryValue(TOTALS + "accounts");
        String past = "accounts FOR VERSION AS OF " + readVersion();
        local.execute("UPDATE accounts SET balance = 0");
        local.execute("DELETE FROM accounts WHERE id > 20000");

        remote.execute(
                "MERGE INTO accounts USING " + past + " old ON old.id = accounts.id"
                        + " WHEN MATCHED THEN UPDATE SET balance = old.balance WHEN NOT MATCHED THEN INSERT VALUES (old.id, old.balance)");

        assertThat(local.queryValue(TOTALS + "accounts")).isEqualTo(totals);
    }

    @Test
    void refusesVersionsOutsideTheRetention() {
        String past = "accounts FOR VERSION AS OF " + readVersion();
        local.execute("ALTER DATABASE " + databaseName + " SET history_retention = '1 hour'");
        local.execute("DELETE FROM accounts");
        assertThat(remote.queryValue("SELECT count(*) FROM " + past)).isEqualTo("2");
        assertThat(remote.queryValue("SELECT retention::text FROM wharf_history"))
                .isEqualTo("01:00:00");
        remote.expectError("SELECT * FROM accounts FOR SYSTEM_TIME AS OF now() - interval '2 hours'", "72000");

        local.execute("ALTER DATABASE " + databaseName + " SET history_retention TO 0");

        remote.expectError("SELECT * FROM " + past, "72000");
        remote.expectError("RESTORE TABLE " + past, "72000");
        remote.expectError("CREATE TABLE copy CLONE " + past, "72000");
        assertThat(remote.queryValue("SELECT oldest_version FROM wharf_history"))
                .isEqualTo(readVersion());
        local.execute("ALTER DATABASE " + databaseName + " RESET history_retention");
        assertThat(remote.queryValue("SELECT retention FROM wharf_history")).isEqualTo("null");
        local.expectError("ALTER DATABASE " + databaseName + " SET history_retention = '1 year'", "22023");
        local.expectError("ALTER DATABASE " + databaseName + " SET history_retention = 'long'", "22007");
    }

    @Test
    void cloneSharesFilesAndChangesIndependently() {
        loadFiles();
        local.execute("CREATE INDEX ON accounts (balance)");
        String totals = local.queryValue(TOTALS + "accounts");

        remote.execute("CREATE TABLE copy CLONE accounts");

        assertThat(local.query("SELECT DISTINCT file_count, file_bytes, live_rows FROM wharf_table_storage"))
                .hasSize(1);
        assertThat(local.query("SELECT indexname FROM pg_indexes WHERE tablename = 'copy'"))
                .containsExactlyInAnyOrder("copy_pkey", "copy_balance_idx");
        local.expectError("INSERT INTO copy VALUES (7, 0)", "23505");
        local.expectError("INSERT INTO copy VALUES (1, 0)", "23505");
        local.execute("INSERT INTO copy VALUES (10, 0)");
        local.execute("DELETE FROM copy WHERE id = 7");
        assertThat(remote.queryValue(TOTALS + "accounts")).isEqualTo(totals);
        assertThat(remote.query("SELECT id, a.balance, c.balance FROM accounts a FULL JOIN copy c USING (id)"
                        + " WHERE a.balance IS DISTINCT FROM c.balance ORDER BY id"))
                .containsExactly("7|7|null", "10|null|0");
        assertThat(local.execute("CREATE TABLE IF NOT EXISTS copy CLONE accounts")
                        .tag())
                .isEqualTo("CREATE TABLE");
        local.expectError("CREATE TABLE copy CLONE accounts", "42P07");
    }

    @Test
    void cloneIncludesUncommittedChangesAndRollsBack() {
        loadFiles();
        local.execute("BEGIN");
        local.execute("INSERT INTO accounts SELECT id, 1 FROM generate_series(40001, 60000) id");
        local.execute("UPDATE accounts SET balance = 0 WHERE id < 100");
        String totals = local.queryValue(TOTALS + "accounts");
        local.execute("CREATE TABLE first CLONE accounts");
        local.execute("CREATE TABLE second CLONE first");
        local.execute("SAVEPOINT before_third");
        local.execute("CREATE TABLE third CLONE first");
        local.execute("ROLLBACK TO before_third");
        local.execute("UPDATE second SET balance = balance WHERE id IN (5, 500, 50000)");
        local.execute("DROP TABLE first");
        remote.execute("CREATE TABLE unrelated (id int)");
        local.execute("COMMIT");

        assertThat(remote.queryValue(TOTALS + "second")).isEqualTo(totals);
        remote.expectError("TABLE third", "42P01");
    }

    @Test
    void restoresRowsAndColumnsInPlace() {
        loadFiles();
        local.execute("CREATE VIEW ids AS SELECT id FROM accounts");
        String totals = local.queryValue(TOTALS + "accounts");
        String version = readVersion();
        local.execute("DELETE FROM accounts WHERE id % 3 = 0");
        for (int index = 0; index < 5; index++) {
            assertThat(local.queryValue(TOTALS + "accounts")).isNotEqualTo(totals);
        }
        local.execute("ALTER TABLE accounts DROP COLUMN balance, ADD COLUMN note text");
        local.execute("CREATE VIEW notes AS SELECT note FROM accounts");
        remote.expectError("RESTORE TABLE accounts TO VERSION AS OF " + version, "2BP01");
        local.execute("DROP VIEW notes");
        String laterVersion = readVersion();

        assertThat(remote.execute("RESTORE TABLE accounts TO VERSION AS OF " + version)
                        .tag())
                .isEqualTo("RESTORE TABLE");

        assertThat(local.queryValue(TOTALS + "accounts")).isEqualTo(totals);
        assertThat(local.queryValue("SELECT count(*) FROM ids")).isEqualTo("27000");
        assertThat(local.execute("UPDATE accounts SET balance = 0 WHERE id = 3").tag())
                .isEqualTo("UPDATE 1");
        local.execute("RESTORE TABLE accounts TO VERSION AS OF " + laterVersion);
        assertThat(remote.queryValue("SELECT count(*), count(note) FROM accounts"))
                .isEqualTo("18000|0");
    }

    @Test
    void restoresATruncatedAndADroppedTable() {
        loadFiles();
        String totals = local.queryValue(TOTALS + "accounts");
        String restore = "RESTORE TABLE accounts TO VERSION AS OF " + readVersion();

        for (String sql : List.of("TRUNCATE accounts", "DROP TABLE accounts")) {
            local.execute(sql);
            remote.execute(restore);
            assertThat(local.queryValue(TOTALS + "accounts")).isEqualTo(totals);
        }
        local.execute("DELETE FROM accounts");
        remote.execute(restore);
        assertThat(local.queryValue(TOTALS + "accounts")).isEqualTo(totals);
        local.execute("DROP TABLE accounts; CREATE TABLE accounts (name text)");
        remote.expectError(restore, "42P07");
    }

    @Test
    void vacuumFullRemovesDeletedRowsAndDroppedColumnsFromLiveSegments() {
        loadFiles();
        local.execute("DELETE FROM accounts WHERE id = 1");
        String totals = local.queryValue(TOTALS + "accounts");
        List<Segment> original = listAccountSegments();
        remote.execute("VACUUM (FULL false) accounts");
        assertThat(listAccountSegments()).isEqualTo(original);

        remote.execute("VACUUM FULL accounts");
        List<Segment> purged = listAccountSegments();
        assertThat(purged).allMatch(segment -> segment.deletions().getDeletedCount() == 0);
        assertThat(local.queryValue(TOTALS + "accounts")).isEqualTo(totals);

        local.execute("ALTER TABLE accounts DROP balance");
        remote.execute("VACUUM (FULL)");
        assertThat(listAccountSegments())
                .hasSameSizeAs(purged)
                .extracting(HistoryTest::getObjectKey)
                .doesNotContainAnyElementsOf(
                        purged.stream().map(HistoryTest::getObjectKey).toList());
        remote.expectError("BEGIN; VACUUM FULL", "25001");
    }

    private static String getObjectKey(Segment segment) {
        return ((DataFile) segment.data()).getObjectKey();
    }

    private List<Segment> listAccountSegments() {
        try (var pin = cluster.openDatabase(databaseName).acquireSnapshot(0, true)) {
            long tableId = pin.getState()
                    .getCatalog()
                    .findRelation("public", "accounts")
                    .orElseThrow()
                    .id();
            return List.copyOf(pin.getState().getTable(tableId).getSegments());
        }
    }

    @Test
    void clonedSerialColumnContinuesAfterTheSource() {
        local.execute(
                "CREATE TABLE events (id serial PRIMARY KEY, kind int); INSERT INTO events (kind) VALUES (1), (2)");
        local.execute("CREATE TEMP TABLE copy CLONE events");
        local.execute("INSERT INTO copy (kind) VALUES (3)");

        assertThat(local.queryValue("SELECT count(DISTINCT id) FROM copy")).isEqualTo("3");
    }

    @Test
    void enforcesCurrentPrivileges() {
        local.execute("CREATE ROLE historian LOGIN");
        local.execute("GRANT CREATE ON SCHEMA public TO historian");
        TestSession historian = openSession(1, "historian");
        String past = "accounts FOR VERSION AS OF " + readVersion();
        for (String sql : List.of(
                "SELECT * FROM " + past,
                "CREATE TABLE copy CLONE accounts",
                "CREATE TABLE copy CLONE " + past,
                "ALTER DATABASE " + databaseName + " SET history_retention = '1 day'")) {
            historian.expectError(sql, "42501");
        }

        local.execute("GRANT ALL ON accounts TO historian");

        historian.expectError("SELECT * FROM " + past, "42501");
        String granted = "accounts FOR VERSION AS OF " + readVersion();
        assertThat(historian.query("SELECT * FROM " + granted)).hasSize(2);
        historian.expectError("RESTORE TABLE " + granted, "42501");
        historian.execute("CREATE TABLE copy CLONE " + granted);
        historian.execute("RESTORE TABLE copy TO TIMESTAMP AS OF now()");
        local.execute("DROP TABLE accounts");
        await().untilAsserted(() -> historian.expectError("SELECT * FROM " + granted, "42501"));
    }

    @Test
    void refusesUnsupportedForms() {
        local.execute("CREATE VIEW ids AS SELECT id FROM accounts");
        String suffix = " FOR VERSION AS OF " + readVersion();

        local.expectError("SELECT * FROM ids" + suffix, "0A000");
        local.expectError("SELECT * FROM pg_class" + suffix, "0A000");
        local.expectError("CREATE VIEW past AS SELECT * FROM accounts" + suffix, "0A000");
        local.expectError("SELECT * FROM accounts FOR VERSION AS OF (SELECT max(id) FROM accounts)", "0A000");
        local.expectError("SELECT * FROM accounts FOR VERSION AS OF now()", "42804");
        local.expectError("CREATE TABLE copy CLONE ids", "42809");
        local.expectError("RESTORE TABLE accounts", "42601");
        local.expectError("SELECT * FROM accounts a" + suffix, "42601");
        local.expectError("BEGIN READ ONLY; RESTORE TABLE accounts" + suffix, "25006");
    }
}
