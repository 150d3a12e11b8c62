package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionalAccessTest extends AccessTestBase {
    @Test
    void rolledBackSchemaCreationGivesNoOwnership() {
        first.execute(
                "BEGIN ISOLATION LEVEL READ COMMITTED; SAVEPOINT a; CREATE SCHEMA fin; DROP SCHEMA fin; ROLLBACK TO a");
        second.execute("CREATE SCHEMA fin; CREATE TABLE fin.ledger (id int)");
        first.expectError("DROP TABLE fin.ledger", "42501");
        first.execute("ROLLBACK TO a; COMMIT");
        first.expectError("DROP TABLE fin.ledger", "42501");
        second.execute("DROP SCHEMA fin CASCADE");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP SCHEMA fin",
                "CREATE TABLE fin.ledger (id int)",
                "GRANT ALL ON SCHEMA fin TO PUBLIC",
                "ALTER TABLE own.moved SET SCHEMA fin"
            })
    void changeDoesNotApplyToReplacedSchema(String sql) {
        first.execute("CREATE SCHEMA fin; CREATE SCHEMA own; CREATE TABLE own.moved (id int)");
        first.execute("BEGIN; " + sql);
        local.execute("DROP SCHEMA fin");
        second.execute("CREATE SCHEMA fin");
        first.expectError("COMMIT", "40001");
    }

    @Test
    void grantFollowsCommitRollbackAndSavepoints() {
        local.execute(expandNames("BEGIN; GRANT SELECT ON accounts TO :first"));
        first.expectError("TABLE accounts", "42501");
        local.execute("ROLLBACK");
        local.expectError(expandNames("GRANT SELECT ON accounts TO :first; SELECT 1 / 0"), "22012");
        first.expectError("TABLE accounts", "42501");
        local.execute(expandNames("""
                BEGIN; CREATE TABLE notes AS SELECT 1 AS id; GRANT SELECT ON :database.public.notes TO :first;
                SAVEPOINT a; REVOKE SELECT ON notes FROM :first; GRANT SELECT ON notes TO :second; ROLLBACK TO a; COMMIT"""));
        assertThat(first.query("TABLE notes")).containsExactly("1");
        second.expectError("TABLE notes", "42501");
        local.expectError("GRANT SELECT ON other.public.notes TO PUBLIC", "0A000");
        local.expectError("BEGIN READ ONLY; GRANT SELECT ON notes TO PUBLIC", "25006");
    }

    @Test
    void grantConflictsOnlyWithChangeOfSameList() {
        remote.execute("BEGIN; INSERT INTO accounts VALUES (3, 0)");
        local.execute(expandNames("GRANT SELECT ON accounts TO :first"));
        remote.execute("COMMIT");
        remote.execute(expandNames("BEGIN; GRANT SELECT ON accounts TO :second"));
        local.execute(expandNames("REVOKE SELECT ON accounts FROM :first"));
        remote.expectError("COMMIT", "40001");
        first.expectError("TABLE accounts", "42501");
    }

    @Test
    void concurrentAutocommitGrantsAllApply() throws Exception {
        List<String> privileges = List.of("SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE");
        runConcurrently(
                privileges.size(),
                index -> openSession(index % 2).execute("GRANT " + privileges.get(index) + " ON accounts TO PUBLIC"));
        assertThat(
                        local.query(
                                "SELECT privilege_type FROM wharf_privileges WHERE object_name = 'accounts' AND grantee = 'PUBLIC'"))
                .hasSameElementsAs(privileges);
    }

    @ParameterizedTest
    @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"})
    void grantAndRevokeApplyToOpenTransaction(String isolationLevel) {
        first.execute("RESET read_consistency");
        for (String privilege : List.of("SELECT ON accounts", "USAGE ON SCHEMA public")) {
            first.execute("BEGIN ISOLATION LEVEL " + isolationLevel + "; SELECT 1");
            local.execute("GRANT SELECT ON accounts TO PUBLIC");
            assertThat(first.query("TABLE accounts")).hasSize(2);
            local.execute("REVOKE " + privilege + " FROM PUBLIC");
            awaitDenial(first, "TABLE public.accounts");
            first.execute("ROLLBACK");
        }
    }

    @Test
    void grantOnReplacedViewDoesNotExposeOldDefinition() {
        local.execute("CREATE VIEW visible AS SELECT * FROM accounts");
        first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
        local.execute(
                "CREATE OR REPLACE VIEW visible AS SELECT * FROM accounts WHERE id = 1; GRANT SELECT ON visible TO PUBLIC");
        first.expectError("TABLE visible", "40001");
    }

    @Test
    void revokeAppliesToWritesOfOpenTransaction() {
        local.execute("CREATE TABLE notes (id int); GRANT INSERT ON notes TO PUBLIC");
        first.execute("BEGIN; INSERT INTO notes VALUES (1)");
        local.execute("REVOKE INSERT ON notes FROM PUBLIC");
        awaitDenial(first, "INSERT INTO notes VALUES (1)");
    }

    @Test
    void droppedTableFailsOpenTransactionWithRetryableError() {
        local.execute("GRANT SELECT ON accounts TO PUBLIC");
        first.execute("BEGIN; TABLE accounts");
        remote.execute("REVOKE SELECT ON accounts FROM PUBLIC; DROP TABLE accounts");
        await().untilAsserted(() -> first.expectError("TABLE accounts", "40001"));
    }

    @Test
    void publicSchemaFollowsDatabaseOwner() {
        local.execute(expandNames("ALTER DATABASE :database OWNER TO :first"));
        first.execute("GRANT USAGE ON SCHEMA public TO admin; DROP OWNED BY CURRENT_USER CASCADE");
        assertThat(readAccounts()).hasSize(2);
        remote.execute(expandNames("ALTER DATABASE :database OWNER TO :second"));
        first.expectError("DROP TABLE accounts", "42501");
        second.execute("DROP TABLE accounts");
    }

    @Test
    void revokeAppliesAtOnceOnItsOwnNode() {
        first.execute("RESET read_consistency");
        for (int round = 0; round < 100; round++) {
            local.execute("GRANT SELECT ON accounts TO PUBLIC");
            assertThat(first.query("TABLE accounts")).hasSize(2);
            remote.execute("REVOKE SELECT ON accounts FROM PUBLIC");
            first.expectError("TABLE accounts", "42501");
        }
    }

    @Test
    void recreatedRoleInheritsNothing() {
        local.execute(expandNames("CREATE USER :third"));
        TestSession dropped = openSession(0, expandNames(":third"));
        remote.execute(expandNames("""
                BEGIN; GRANT SELECT ON accounts TO :third; CREATE VIEW orphan AS TABLE accounts;
                GRANT SELECT ON orphan TO PUBLIC; ALTER VIEW orphan OWNER TO :third"""));
        local.execute(expandNames("DROP ROLE :third; CREATE USER :third"));
        remote.execute("COMMIT");
        dropped.expectError("SELECT 1", "28000");
        TestSession recreated = openSession(0, expandNames(":third"));
        recreated.expectError("TABLE accounts", "42501");
        recreated.expectError("TABLE orphan", "42501");
        recreated.expectError("DROP VIEW orphan", "42501");
        assertThat(local.query(expandNames("SELECT 1 FROM wharf_privileges WHERE grantee = ':third'")))
                .isEmpty();
    }

    @Test
    void dropRoleChecksOtherDatabases() {
        local.execute(
                expandNames("CREATE ROLE :third; GRANT SELECT ON accounts TO :third; CREATE DATABASE :database_other"));
        TestSession other =
                new TestSession(cluster.getEngine(1), TestCluster.ADMIN_NAME, databaseName + "_other", Map.of());
        other.expectError(expandNames("DROP ROLE :third"), "2BP01");
        local.execute("DROP TABLE accounts");
        other.execute(expandNames("DROP ROLE :third"));
        other.close();
    }

    @Test
    void transfersOwnership() {
        first.execute("CREATE SCHEMA fin; CREATE TABLE fin.ledger (id int); GRANT USAGE ON SCHEMA fin TO PUBLIC");
        first.expectError(expandNames("ALTER TABLE fin.ledger OWNER TO :second"), "42501");
        for (String sql : List.of(
                "ALTER TABLE fin.ledger OWNER TO CURRENT_USER",
                "ALTER SCHEMA fin OWNER TO CURRENT_USER",
                "ALTER DATABASE :database OWNER TO CURRENT_USER",
                "REASSIGN OWNED BY :first TO :second",
                "DROP OWNED BY :first")) {
            second.expectError(expandNames(sql), "42501");
        }
        local.expectError("ALTER VIEW fin.ledger OWNER TO admin", "42809");
        local.expectError("ALTER TABLE fin.ledger OWNER TO absent", "42704");
        local.execute(
                expandNames("ALTER TABLE IF EXISTS absent OWNER TO admin; ALTER TABLE fin.ledger OWNER TO :second"));
        first.expectError("TABLE fin.ledger", "42501");
        second.execute("ALTER TABLE fin.ledger ADD note text");
        local.execute(expandNames("ALTER DATABASE :database OWNER TO :first"));
        local.expectError(expandNames("BEGIN; REASSIGN OWNED BY :first TO :second"), "25001");
        local.execute("ROLLBACK");
        local.execute(expandNames("REASSIGN OWNED BY :first TO :second"));
        first.expectError(expandNames("GRANT CREATE ON DATABASE :database TO PUBLIC"), "42501");
        first.expectError("CREATE TABLE fin.other (id int)", "42501");
        second.execute("DROP SCHEMA fin CASCADE; CREATE TABLE public.own (id int)");
    }

    @Test
    void dropOwnedRemovesObjectsAndGrants() {
        first.execute(
                "CREATE SCHEMA fin; CREATE TABLE fin.ledger (id int); ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC");
        local.execute(expandNames("GRANT SELECT ON accounts TO :first; CREATE VIEW dependent AS TABLE fin.ledger"));
        local.expectError(expandNames("DROP OWNED BY :first"), "2BP01");
        local.execute(expandNames("DROP OWNED BY :first CASCADE; DROP ROLE :first"));
        assertThat(local.query(
                        "SELECT table_name FROM information_schema.tables WHERE table_schema IN ('fin', 'public')"))
                .containsExactly("accounts");
    }

    @Test
    void appliesDefaultPrivilegesOfCreatorAndSchema() {
        first.execute(expandNames("""
                CREATE SCHEMA fin; CREATE SCHEMA own; GRANT USAGE ON SCHEMA fin, own TO :second;
                ALTER DEFAULT PRIVILEGES IN SCHEMA fin GRANT SELECT ON TABLES TO :second;
                ALTER DEFAULT PRIVILEGES GRANT INSERT ON TABLES TO :second;
                CREATE TABLE fin.ledger (id int); CREATE TABLE own.ledger (id int)"""));
        second.execute("INSERT INTO fin.ledger VALUES (1); INSERT INTO own.ledger TABLE fin.ledger");
        second.expectError("TABLE own.ledger", "42501");
        String revoke =
                expandNames("ALTER DEFAULT PRIVILEGES FOR ROLE :first IN SCHEMA fin REVOKE ALL ON TABLES FROM :second");
        second.expectError(revoke, "42501");
        local.execute("CREATE TABLE fin.by_admin (id int); " + revoke);
        first.execute("CREATE TABLE fin.later (id int)");
        second.expectError("TABLE fin.by_admin", "42501");
        second.expectError("TABLE fin.later", "42501");
    }
}
