package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.common.WharfException;
import java.util.Collections;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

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
}
