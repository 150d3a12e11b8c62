package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indirect ways to read or change an object, which have no equivalent in PostgreSQL. */
class PrivilegeCoverageTest extends AccessTestBase {
    private static final String VIEWS = """
            CREATE SCHEMA mart;
            CREATE VIEW staged AS SELECT id, balance FROM accounts;
            CREATE VIEW mart.report AS TABLE staged;
            CREATE TABLE people AS TABLE accounts;
            CREATE VIEW mart.export AS SELECT to_jsonb(people)::text FROM people""";
    private static final String MASKS = """
            CREATE OR REPLACE VIEW staged AS SELECT id, 0::bigint AS balance FROM accounts;
            ALTER TABLE people DROP balance""";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANT USAGE ON SCHEMA mart TO :first                | GRANT SELECT ON mart.report, mart.export TO :first
            GRANT SELECT ON mart.report, mart.export TO :first  | GRANT USAGE ON SCHEMA mart TO :first
            GRANT USAGE ON SCHEMA mart TO :first; GRANT SELECT ON mart.report, mart.export TO :second | GRANT :second TO :first
            """)
    void grantAfterSnapshotDoesNotExposeOldDefinitions(String earlierGrant, String laterGrant) {
        local.execute(VIEWS);
        local.execute(expandNames(earlierGrant));
        first.execute("BEGIN; SELECT count(*) FROM pg_class; SAVEPOINT start");
        local.execute(MASKS);
        local.execute(expandNames(laterGrant));
        first.expectError("TABLE mart.report", "40001");
        first.execute("ROLLBACK TO start");
        first.expectError("TABLE mart.export", "40001");
        first.execute("ROLLBACK");
        assertThat(first.query("TABLE mart.report")).containsExactlyInAnyOrder("1|0", "2|0");
    }

    @Test
    void grantBeforeSnapshotKeepsOldDefinitionsReadable() {
        local.execute(VIEWS);
        local.execute(expandNames("GRANT USAGE ON SCHEMA mart TO :second; GRANT SELECT ON mart.report TO :second"));
        remote.execute(expandNames("GRANT :second TO :first"));
        first.execute("BEGIN; SELECT count(*) FROM pg_class");
        local.execute(MASKS);
        assertThat(first.query("TABLE mart.report")).containsExactlyInAnyOrder("1|100", "2|200");
    }

    @Test
    void revocationWithoutEffectDoesNotBlockDropRole() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames(
                "ALTER DEFAULT PRIVILEGES FOR ROLE :third IN SCHEMA public REVOKE ALL ON TABLES FROM :third"));
        assertThat(local.query("SELECT oid FROM pg_default_acl")).isEmpty();
        local.execute(expandNames("DROP ROLE :third"));
    }

    @Test
    void argumentsCannotReadViews() {
        local.execute("CREATE VIEW constants AS SELECT 'pepper' AS salt");
        first.execute("PREPARE echo(text) AS SELECT $1");
        first.expectError("EXECUTE echo((SELECT salt FROM constants))", "0A000");
        first.expectError("SELECT * FROM accounts FOR VERSION AS OF (SELECT salt::bigint FROM constants)", "0A000");
    }

    @Test
    void recreatedRoleHasNoAccessToSessionsOfDroppedRole() {
        String processId = first.queryValue("SELECT pg_backend_pid() WHERE 'salary' <> ''");
        String countQuery = "SELECT count(*) FROM wharf_statement_history WHERE query LIKE '%sal' || 'ary%'";
        assertThat(first.queryValue(countQuery)).isEqualTo("1");
        remote.execute(expandNames("DROP OWNED BY :first"));
        remote.execute(expandNames("DROP ROLE :first"));
        remote.execute(expandNames("CREATE USER :first"));
        TestSession recreated = openSession(1, expandNames(":first"));
        assertThat(recreated.queryValue(countQuery)).isEqualTo("0");
        assertThat(recreated.queryValue("SELECT query FROM pg_stat_activity WHERE pid = " + processId))
                .isEqualTo("<insufficient privilege>");
        recreated.expectError("SELECT pg_terminate_backend(" + processId + ")", "42501");
    }

    @ParameterizedTest
    @ValueSource(strings = {"(LIKE carriers INCLUDING ALL)", "CLONE carriers"})
    void copyOfReaderHasItsOwnGenerator(String definition) {
        local.execute(expandNames("""
                CREATE TABLE carriers (id smallserial PRIMARY KEY, name text);
                INSERT INTO carriers (name) VALUES ('a'), ('b');
                GRANT SELECT ON carriers TO :first"""));
        first.execute("CREATE TEMPORARY TABLE copied " + definition);
        assertThat(first.queryValue("INSERT INTO copied (name) VALUES ('x') RETURNING id > 2"))
                .isEqualTo("true");
        first.expectError("INSERT INTO copied (name) SELECT 'x' FROM generate_series(1, 32767)", "2200H");
        local.execute("INSERT INTO carriers (name) SELECT 'c' FROM generate_series(1, 1000)");
        assertThat(local.queryValue("SELECT count(*) FROM carriers")).isEqualTo("1002");
    }

    @Test
    void copyOfWriterSharesTheGenerator() {
        local.execute(expandNames("CREATE TABLE carriers (id serial); GRANT SELECT, INSERT ON carriers TO :first"));
        first.execute("CREATE TEMPORARY TABLE copied CLONE carriers");
        assertThat(first.queryValue("INSERT INTO copied DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
        assertThat(first.queryValue("INSERT INTO carriers DEFAULT VALUES RETURNING id"))
                .isEqualTo("2");
    }

    @Test
    void temporaryCopyLosesSharedGeneratorWithInsertPrivilege() {
        local.execute(expandNames("CREATE TABLE carriers (id serial); GRANT SELECT, INSERT ON carriers TO :first"));
        first.execute("CREATE TEMPORARY TABLE copied CLONE carriers");
        remote.execute(expandNames("REVOKE ALL ON carriers FROM :first"));
        first.expectError("INSERT INTO copied DEFAULT VALUES", "42501");
        first.execute("INSERT INTO copied VALUES (7); DELETE FROM copied");
        remote.execute("DROP TABLE carriers");
        assertThat(first.queryValue("INSERT INTO copied DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
    }

    @Test
    void grantDoesNotCommitAfterLossOfOwnerRole() {
        local.execute(expandNames("CREATE ROLE :third"));
        local.execute(expandNames("ALTER TABLE accounts OWNER TO :third"));
        for (String sql : List.of(
                "GRANT SELECT ON accounts TO :second",
                "ALTER DEFAULT PRIVILEGES FOR ROLE :third GRANT SELECT ON TABLES TO :second")) {
            remote.execute(expandNames("GRANT :third TO :first"));
            first.execute(expandNames("BEGIN;" + sql));
            remote.execute(expandNames("REVOKE :third FROM :first"));
            first.expectError("COMMIT", "42501");
        }
        second.expectError("TABLE accounts", "42501");

        remote.execute(expandNames("GRANT :second, :third TO :first"));
        first.execute(expandNames("BEGIN; GRANT SELECT ON accounts TO :second"));
        remote.execute(expandNames("REVOKE :second FROM :first"));
        first.execute("COMMIT");
        assertThat(second.query("TABLE accounts")).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE TABLE own.copied CLONE carriers",
                "CREATE TABLE own.copied (LIKE carriers INCLUDING ALL)",
                "CREATE TABLE own.staged CLONE carriers; CREATE TABLE own.copied CLONE own.staged",
                "CREATE TEMPORARY TABLE staged CLONE carriers; CREATE TABLE own.copied CLONE staged",
                "CREATE TABLE own.staged CLONE carriers; CREATE TEMPORARY TABLE copied CLONE own.staged"
            })
    void permanentCopyLosesSharedGeneratorWithInsertPrivilege(String copySql) {
        local.execute(
                expandNames(
                        "CREATE TABLE carriers (id smallserial, quantity int); GRANT SELECT, INSERT ON carriers TO :first, :second"));
        first.execute("CREATE SCHEMA own; SET search_path = own, public");
        first.execute(copySql);
        assertThat(first.queryValue("INSERT INTO copied DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
        remote.execute(expandNames("REVOKE ALL ON carriers FROM :first"));
        first.expectError("INSERT INTO copied (quantity) SELECT generate_series(1, 40000)", "42501");
        first.expectError("UPDATE copied SET id = DEFAULT", "42501");
        first.execute("INSERT INTO copied VALUES (7); DELETE FROM copied");
        first.execute("CREATE TABLE own.later CLONE copied");
        first.expectError("INSERT INTO later (quantity) SELECT generate_series(1, 40000)", "2200H");
        assertThat(second.queryValue("INSERT INTO carriers DEFAULT VALUES RETURNING id"))
                .isEqualTo("2");
    }

    @Test
    void granteeOfCopyUsesGeneratorWithPrivilegeOfItsOwner() {
        local.execute(expandNames("CREATE TABLE carriers (id serial); GRANT SELECT, INSERT ON carriers TO :first"));
        first.execute(expandNames("CREATE SCHEMA own; CREATE TABLE own.copied CLONE carriers;"
                + "GRANT USAGE ON SCHEMA own TO :second; GRANT INSERT ON own.copied TO :second"));
        second.execute("INSERT INTO own.copied DEFAULT VALUES");
        remote.execute(expandNames("REVOKE INSERT ON carriers FROM :first"));
        second.expectError("INSERT INTO own.copied DEFAULT VALUES", "42501");
        remote.execute("DROP TABLE carriers");
        second.execute("INSERT INTO own.copied DEFAULT VALUES");
    }

    @Test
    void copyThatReplacesSourceKeepsGeneratorBesideBackups() {
        remote.execute(expandNames("CREATE TABLE carriers (id serial); GRANT SELECT, INSERT ON carriers TO :first"));
        first.execute("CREATE SCHEMA own; CREATE TABLE own.replacement CLONE carriers");
        remote.execute(
                "CREATE TABLE earlier_backup CLONE carriers; DROP TABLE carriers; CREATE TABLE later_backup CLONE own.replacement");
        assertThat(first.queryValue("INSERT INTO own.replacement DEFAULT VALUES RETURNING id"))
                .isEqualTo("1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO copied (quantity) SELECT generate_series(1, 500)",
                "BEGIN; INSERT INTO copied (quantity) SELECT generate_series(1, 500); COMMIT",
                "CREATE TABLE later CLONE copied; INSERT INTO later (quantity) SELECT generate_series(1, 500)",
                "UPDATE copied SET id = DEFAULT"
            })
    void copyOfDroppedSourceLeavesGeneratorOfAnotherCopy(String sql) {
        createCopiesOfDroppedSource();
        first.execute(sql);
        assertThat(remote.queryValue("INSERT INTO private_copy DEFAULT VALUES RETURNING id"))
                .isEqualTo("2");
    }

    @Test
    void fixedSnapshotConflictsOnceWithNewGenerator() {
        createCopiesOfDroppedSource();
        String sql = "BEGIN; TABLE copied; INSERT INTO copied DEFAULT VALUES; COMMIT";
        first.expectError(sql, "40001");
        first.execute("ROLLBACK");
        first.execute(sql);
        assertThat(remote.queryValue("INSERT INTO private_copy DEFAULT VALUES RETURNING id"))
                .isEqualTo("2");
    }

    @Test
    void concurrentInsertsGetDistinctValuesFromNewGenerator() throws Exception {
        createCopiesOfDroppedSource();
        runConcurrently(6, index -> {
            TestSession session = index == 0 ? local : openSession(index % 2, expandNames(":first"));
            for (int run = 0; run < 20; run++) {
                session.execute("INSERT INTO own.copied (quantity) SELECT generate_series(1, 50)");
            }
        });
        assertThat(local.queryValue("SELECT count(DISTINCT id) FROM own.copied"))
                .isEqualTo("6001");
    }

    private void createCopiesOfDroppedSource() {
        remote.execute(expandNames("""
                CREATE TABLE carriers (id serial PRIMARY KEY, quantity int); CREATE TABLE private_copy CLONE carriers;
                GRANT SELECT, INSERT ON carriers TO :first"""));
        first.execute("CREATE SCHEMA own; SET search_path = own, public; CREATE TABLE copied CLONE carriers");
        first.execute("INSERT INTO copied DEFAULT VALUES");
        remote.execute("DROP TABLE carriers");
    }

    @Test
    void copyBySuperuserSharesGeneratorAcrossOwners() {
        remote.execute(expandNames("""
                CREATE TABLE carriers (id serial); ALTER TABLE carriers OWNER TO :first;
                CREATE TABLE copied CLONE carriers; ALTER TABLE copied OWNER TO :second"""));
        first.execute("INSERT INTO carriers DEFAULT VALUES");
        second.execute("INSERT INTO copied DEFAULT VALUES");
        assertThat(first.queryValue("INSERT INTO carriers DEFAULT VALUES RETURNING id"))
                .isEqualTo("3");
    }

    @Test
    void copyLosesSharedGeneratorWithMembershipInOwningRole() {
        remote.execute(expandNames("CREATE TABLE carriers (id serial); ALTER TABLE carriers OWNER TO :second"));
        remote.execute(expandNames("GRANT :second TO :first"));
        first.execute(
                "CREATE SCHEMA own; CREATE TABLE own.copied CLONE carriers; INSERT INTO own.copied DEFAULT VALUES");
        remote.execute(expandNames("REVOKE :second FROM :first"));
        first.expectError("INSERT INTO own.copied DEFAULT VALUES", "42501");
    }

    @Test
    void superuserReadsViewWithPrivilegesOfItsOwner() {
        remote.execute(expandNames("CREATE VIEW balances AS TABLE accounts; ALTER VIEW balances OWNER TO :first"));
        remote.execute("CREATE VIEW report AS TABLE balances; CREATE TABLE shaped (LIKE balances)");
        for (String sql : List.of(
                "TABLE balances",
                "TABLE report",
                "CREATE TABLE copied AS TABLE report",
                "INSERT INTO shaped TABLE balances",
                "COPY (TABLE balances) TO STDOUT")) {
            remote.expectError(sql, "42501");
        }
        local.execute(expandNames("GRANT SELECT ON accounts TO :first"));
        assertThat(remote.query("TABLE report")).hasSize(2);
        remote.execute("BEGIN; TABLE report");
        local.execute("CREATE OR REPLACE VIEW balances AS TABLE shaped; DROP TABLE accounts");
        first.execute("SELECT count(*) FROM pg_class");
        assertThat(remote.query("TABLE report")).hasSize(2);
    }

    @Test
    void commitChecksRolesOnlyForWritesThatRemain() {
        local.execute(expandNames(
                "CREATE TABLE notes (id int); GRANT INSERT ON notes TO :first; GRANT INSERT ON accounts TO :second"));
        String undoneWrite =
                "SAVEPOINT outer_point; SAVEPOINT inner_point; INSERT INTO accounts VALUES (3, 0); RELEASE inner_point; ROLLBACK TO outer_point;";
        String keptWrite = "INSERT INTO accounts VALUES (4, 0);";
        for (String writes : List.of(undoneWrite, keptWrite + undoneWrite, undoneWrite + keptWrite)) {
            remote.execute(expandNames("GRANT :second TO :first"));
            first.execute("BEGIN; INSERT INTO notes VALUES (1);" + writes);
            remote.execute(expandNames("REVOKE :second FROM :first"));
            if (writes.contains(keptWrite)) {
                first.expectError("COMMIT", "42501");
            } else {
                first.execute("COMMIT");
            }
        }
        assertThat(local.query("TABLE notes")).hasSize(1);
        assertThat(readAccounts()).hasSize(2);
    }
}
