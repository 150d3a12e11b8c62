package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** ALTER COLUMN TYPE with concurrent writes, compaction and history. The script column_types.sql compares it with PostgreSQL. */
class ColumnTypeTest extends EngineTestBase {
    private static final String SUMMARY = "SELECT count(*), sum(v) FROM t";

    @BeforeEach
    void createTableWithFileAndTail() {
        local.execute("CREATE TABLE t (id numeric(9) PRIMARY KEY, v int)");
        local.execute("INSERT INTO t SELECT g, 1 FROM generate_series(1, 9999) g");
        local.execute("INSERT INTO t VALUES (10000, 1)");
    }

    @Test
    void widensWithoutConflictingWithWritesOrCompaction() {
        local.execute("BEGIN; ALTER TABLE t ALTER id TYPE numeric(30), ALTER v TYPE bigint USING v::bigint");
        remote.execute("INSERT INTO t VALUES (-1, 1)");
        cluster.compactTables(databaseName);
        remote.execute("INSERT INTO t VALUES (-2, 1)");
        local.execute("INSERT INTO t VALUES (1e25, 5000000000); COMMIT");
        for (int round = 0; round < 2; round++) {
            for (String key : new String[] {"-2", "-1", "7", "10000", "1e25"}) {
                remote.expectError("INSERT INTO t VALUES (%s, 0)".formatted(key), "23505");
            }
            assertThat(remote.queryValue(SUMMARY)).isEqualTo("10003|5000010002");
            cluster.compactTables(databaseName);
        }
    }

    @Test
    void detectsKeyInsertedWhileKeyIsWidened() {
        local.execute("BEGIN; ALTER TABLE t ALTER id TYPE numeric(30); INSERT INTO t VALUES (-1, 1)");
        remote.execute("INSERT INTO t VALUES (-1, 1)");
        local.expectError("COMMIT", "40001");
    }

    @Test
    void rewritesConcurrentRowOrAborts() {
        local.execute("BEGIN; ALTER TABLE t ALTER v TYPE smallint USING v * 2");
        remote.execute("INSERT INTO t VALUES (-1, 1)");
        local.expectError("COMMIT", "40001");
        local.executeWithoutSync("ALTER TABLE t ALTER v TYPE smallint USING v * 2");
        remote.execute("INSERT INTO t VALUES (-2, 1)");
        local.sync();
        assertThat(remote.queryValue(SUMMARY)).isEqualTo("10002|20004");
    }

    @Test
    void abortsWriteOfFormerType() {
        remote.execute("BEGIN; INSERT INTO t VALUES (-1, 1)");
        local.execute("ALTER TABLE t ALTER v TYPE text");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void abortsReplayWhoseResultTypeChanged() {
        remote.executeWithoutSync("UPDATE t SET v = 2 WHERE id = 1 RETURNING v");
        local.execute("ALTER TABLE t ALTER v TYPE bigint");
        TestSession.expectError(remote::sync, "40001");
    }

    @Test
    void readsAndRestoresVersionWithFormerType() {
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("ALTER TABLE t ALTER id TYPE numeric(30)");
        local.execute("ALTER TABLE t ALTER v TYPE text USING 'x' || v; CREATE VIEW labels AS SELECT v FROM t");
        assertThat(local.queryValue(SUMMARY + " FOR VERSION AS OF " + version)).isEqualTo("10000|10000");
        local.expectError("RESTORE TABLE t TO VERSION AS OF " + version, "2BP01");
        local.execute("DROP VIEW labels; RESTORE TABLE t TO VERSION AS OF " + version);
        assertThat(remote.queryValue(SUMMARY)).isEqualTo("10000|10000");
        remote.expectError("INSERT INTO t VALUES (7, 0)", "23505");
    }

    @Test
    void wideningOfRealValidatesChecks() {
        local.execute(
                "CREATE TABLE levels (level real CHECK (level::numeric <= 99.9)); INSERT INTO levels VALUES (99.9), (99.5)");
        local.expectError("ALTER TABLE levels ALTER level TYPE float8", "23514");
        local.execute("DELETE FROM levels WHERE level > 99.5; ALTER TABLE levels ALTER level TYPE float8");
        assertThat(local.query("TABLE levels")).containsExactly("99.5");
    }

    @Test
    void createTableAsKeepsScaleOfArraySubqueryAndNullIf() {
        local.execute("CREATE TABLE prices (price numeric(10,2));"
                + "CREATE TABLE copied AS SELECT ARRAY(TABLE prices), nullif(price, 0) FROM prices");
        assertThat(local.query("SELECT format_type(atttypid, atttypmod) FROM pg_attribute"
                        + " WHERE attrelid = 'copied'::regclass AND attnum > 0 ORDER BY attnum"))
                .containsExactly("numeric(10,2)[]", "numeric(10,2)");
    }
}
