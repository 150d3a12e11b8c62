package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Types, functions and generated columns under privileges, concurrent DDL and partial rows. */
class UserObjectTest extends AccessTestBase {
    @AfterEach
    void resetPartialRows() {
        cluster.setMinInheritedColumnCount(Integer.MAX_VALUE);
    }

    @Test
    void secondOfACreateAndTheDropOfItsTypeFails() {
        local.execute("CREATE TYPE mood AS ENUM ('sad')");
        remote.execute("BEGIN; CREATE TABLE people (m mood)");
        local.execute("DROP TYPE mood");
        assertThatThrownBy(() -> remote.execute("COMMIT")).isInstanceOf(WharfException.class);

        local.execute("CREATE TYPE mood AS ENUM ('sad')");
        local.execute("BEGIN; DROP TYPE mood");
        remote.execute("CREATE TABLE people (m mood)");
        assertThatThrownBy(() -> local.execute("COMMIT")).isInstanceOf(WharfException.class);
    }

    @Test
    void cachedPlansFollowNewLabelsAndBodies() {
        local.execute(
                "CREATE TYPE mood AS ENUM ('sad'); CREATE TABLE people (m mood); CREATE FUNCTION f() RETURNS int RETURN 1");
        String insertSql = "INSERT INTO people VALUES " + String.join(", ", Collections.nCopies(200, "('ok')"));
        remote.expectError(insertSql, "22P02");
        assertThat(remote.queryValue("SELECT f()")).isEqualTo("1");
        local.execute("ALTER TYPE mood ADD VALUE 'ok'; CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 2");
        remote.execute(insertSql);
        assertThat(remote.queryValue("SELECT f()")).isEqualTo("2");
    }

    @Test
    void partialRowsKeepGeneratedValuesAndReferences() {
        cluster.setMinInheritedColumnCount(1);
        local.execute("""
            CREATE TABLE lines (id int PRIMARY KEY, account_id bigint REFERENCES accounts ON DELETE CASCADE,
                price int, quantity int, total int GENERATED ALWAYS AS (price * quantity) STORED, note text);
            INSERT INTO lines SELECT g, 2, g, 2 FROM generate_series(1, 3) g""");
        cluster.compactTables(databaseName);
        local.execute("UPDATE lines SET price = NULL WHERE id = 1");
        local.execute(
                "INSERT INTO lines (id, quantity) VALUES (2, 5) ON CONFLICT (id) DO UPDATE SET quantity = excluded.quantity");
        local.expectError("UPDATE lines SET account_id = coalesce(999, account_id)", "23503");
        assertThat(remote.queryValue("SELECT array_agg(total ORDER BY id)::text FROM lines"))
                .isEqualTo("{NULL,10,6}");
        remote.execute("DELETE FROM accounts WHERE id = 2");
        assertThat(local.queryValue("SELECT count(*) FROM lines")).isEqualTo("0");
    }

    @Test
    void functionReadsWithThePrivilegesAndPoliciesOfItsCallerEvenInAView() {
        local.execute("""
            CREATE FUNCTION count_accounts() RETURNS bigint STABLE RETURN (SELECT count(id) FROM accounts);
            CREATE VIEW totals AS SELECT count_accounts();
            GRANT SELECT ON totals TO PUBLIC""");

        first.expectError("SELECT count_accounts()", "42501");
        first.expectError("TABLE totals", "42501");
        first.expectError("DROP FUNCTION count_accounts CASCADE", "42501");
        first.expectError("CREATE OR REPLACE FUNCTION count_accounts() RETURNS bigint RETURN 1", "42501");
        local.execute("GRANT SELECT (balance) ON accounts TO PUBLIC");
        first.expectError("TABLE totals", "42501");
        local.execute(
                "GRANT SELECT ON accounts TO PUBLIC; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (id = 1)");
        assertThat(first.queryValue("TABLE totals")).isEqualTo("1");
    }

    @Test
    void refreshReadsWithThePrivilegesAndPoliciesOfTheOwner() {
        first.execute("""
   CREATE SCHEMA own; CREATE FUNCTION own.count_accounts() RETURNS bigint RETURN (SELECT count(*) FROM public.accounts);
   CREATE FUNCTION own.f() RETURNS bigint RETURN 0; CREATE MATERIALIZED VIEW own.totals AS SELECT own.f();
   CREATE OR REPLACE FUNCTION own.f() RETURNS bigint RETURN own.count_accounts(); GRANT USAGE ON SCHEMA own TO PUBLIC; GRANT ALL ON own.totals TO PUBLIC""");
        String refreshSql = "REFRESH MATERIALIZED VIEW own.totals";
        local.expectError(refreshSql, "42501");
        local.execute(
                "GRANT SELECT ON accounts TO PUBLIC; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON accounts USING (id = 1)");
        second.expectError(refreshSql, "42501");
        local.execute(refreshSql);
        assertThat(second.queryValue("TABLE own.totals")).isEqualTo("1");
        local.execute("CREATE POLICY q ON accounts USING (current_user = 'admin')");
        local.execute(refreshSql);
        assertThat(second.queryValue("TABLE own.totals")).isEqualTo("1");
        first.execute(refreshSql);
    }

    @Test
    void refreshNeitherBlocksReadersNorConflictsWithWritersOfItsSource() {
        local.execute(
                "CREATE TABLE events AS SELECT generate_series(1, 50000) AS id; CREATE MATERIALIZED VIEW copied AS TABLE events; DELETE FROM events WHERE id = 1");
        remote.execute("BEGIN; REFRESH MATERIALIZED VIEW copied");
        local.execute("INSERT INTO events VALUES (-1)");
        local.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM copied");
        remote.execute("COMMIT");
        assertThat(local.queryValue("SELECT count(*) FROM copied WHERE id > 0")).isEqualTo("50000");
        local.execute("COMMIT");
        assertThat(local.queryValue("SELECT count(*) FROM copied WHERE id > 0")).isEqualTo("49999");
    }

    @Test
    void droppedPartitionLeavesNoRowOfAConcurrentInsert() {
        String createSql =
                "CREATE TABLE low PARTITION OF events FOR VALUES FROM (0) TO (100000); INSERT INTO low SELECT generate_series(1, 50000)";
        local.execute(
                "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE high PARTITION OF events FOR VALUES FROM (100000) TO (MAXVALUE); "
                        + createSql);
        remote.execute("BEGIN; INSERT INTO events VALUES (0)");
        local.execute("DROP TABLE low");
        assertThatThrownBy(() -> remote.execute("COMMIT")).isInstanceOf(WharfException.class);

        local.execute(createSql);
        remote.execute("BEGIN; DROP TABLE low");
        local.execute("INSERT INTO events VALUES (0), (100000)");
        remote.expectError("COMMIT", "40001");

        runDuringInserts("DROP TABLE low", "events");
        assertThat(local.queryValue("SELECT array_agg(id)::text FROM events")).isEqualTo("{100000}");
    }

    /** Runs {@code sql} while another session inserts ids from 50,001 on, and returns the number of acknowledged inserts. */
    @CanIgnoreReturnValue
    private int runDuringInserts(String sql, String tableName) {
        CompletableFuture<?> statement =
                CompletableFuture.runAsync(() -> remote.execute(sql), Thread::startVirtualThread);
        int rowCount = 0;
        while (!statement.isDone()) {
            try {
                local.execute("INSERT INTO %s VALUES (%d)".formatted(tableName, 50_001 + rowCount));
                rowCount++;
            } catch (WharfException error) {
                assertThat(error.getSqlState()).isIn(SqlState.CHECK_VIOLATION, SqlState.SERIALIZATION_FAILURE);
            }
        }
        statement.join();
        return rowCount;
    }

    @Test
    void attachKeepsTheRowOfAConcurrentInsert() {
        local.execute(
                "CREATE TABLE events (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE staged AS SELECT generate_series(1, 50000) AS id");
        remote.execute("BEGIN; ALTER TABLE events ATTACH PARTITION staged DEFAULT");
        local.execute("INSERT INTO staged VALUES (0)");
        remote.expectError("COMMIT", "40001");
        int rowCount = runDuringInserts("ALTER TABLE events ATTACH PARTITION staged DEFAULT", "staged");
        assertThat(local.queryValue("SELECT count(*) FROM events")).isEqualTo(Integer.toString(50_001 + rowCount));
    }

    @Test
    void refusesTypeChangeOfPartitionColumn() {
        createPartitionedTable();
        local.expectError("ALTER TABLE low ALTER note TYPE text USING upper(note)", "0A000");
        local.execute("ALTER TABLE events ALTER note TYPE text USING upper(note)");
        assertThat(local.queryValue("SELECT note FROM low")).isEqualTo("A");
    }

    @Test
    void likePartitionCopiesConstraintsOfItsTable() {
        createPartitionedTable();
        local.execute("CREATE TABLE copied (LIKE low INCLUDING ALL); INSERT INTO copied VALUES (2, 'a')");
        local.expectError("INSERT INTO copied VALUES (2, 'b')", "23505");
        local.expectError("INSERT INTO copied VALUES (3, '')", "23514");
        local.execute("ALTER TABLE events ATTACH PARTITION copied FOR VALUES IN (2)");
        assertThat(local.queryValue("SELECT count(*) FROM events")).isEqualTo("2");
    }

    private void createPartitionedTable() {
        local.execute("""
            CREATE TABLE events (dropped int, id int PRIMARY KEY, note text CHECK (note <> '')) PARTITION BY LIST (id);
            ALTER TABLE events DROP COLUMN dropped;
            CREATE INDEX ON events (note);
            CREATE TABLE low PARTITION OF events FOR VALUES IN (1);
            INSERT INTO events VALUES (1, 'a')""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TYPE mood RENAME VALUE 'sad' TO 'unhappy'",
                "ALTER TYPE mood RENAME VALUE 'sad' TO 'unhappy'; ALTER TYPE mood ADD VALUE 'sad'",
                "ALTER DOMAIN score ADD CHECK (VALUE > 0)",
                "ALTER DOMAIN score SET NOT NULL"
            })
    void refusesRestoreAndCloneAfterIncompatibleTypeChange(String alterSql) {
        String version = createAndDropTableWithUserTypes();
        local.execute(alterSql);
        local.expectError("RESTORE TABLE people TO VERSION AS OF " + version, "0A000");
        local.expectError("CREATE TABLE copied CLONE people FOR VERSION AS OF " + version, "0A000");
        local.execute(
                "CREATE TABLE copied AS SELECT moods::text[], points::int FROM people FOR VERSION AS OF " + version);
        assertThat(local.queryValue("SELECT moods::text FROM copied WHERE points = -1"))
                .isEqualTo("{sad}");
    }

    @Test
    void restoresAfterCompatibleTypeChanges() {
        String version = createAndDropTableWithUserTypes();
        local.execute("""
            ALTER TYPE mood ADD VALUE 'neutral' BEFORE 'ok'; ALTER TYPE mood RENAME TO feeling;
            ALTER DOMAIN score DROP CONSTRAINT maximum; ALTER DOMAIN amount SET DEFAULT 1; ALTER DOMAIN amount RENAME TO quantity""");
        local.execute("RESTORE TABLE people TO VERSION AS OF " + version);
        assertThat(local.queryValue("SELECT moods::text FROM people WHERE points = -1"))
                .isEqualTo("{sad}");
    }

    /** Returns the last version at which the table exists. */
    private String createAndDropTableWithUserTypes() {
        local.execute("""
            CREATE TYPE mood AS ENUM ('sad', 'ok');
            CREATE DOMAIN amount AS int CHECK (VALUE <> 0);
            CREATE DOMAIN score AS amount CONSTRAINT maximum CHECK (VALUE < 10);
            CREATE TABLE people (moods mood[], points score);
            INSERT INTO people VALUES ('{sad}', -1), (NULL, NULL)""");
        String version = local.queryValue("SELECT current_version FROM wharf_history");
        local.execute("DROP TABLE people");
        return version;
    }
}
