package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import org.junit.jupiter.api.Test;

class SystemViewTest extends EngineTestBase {
    @Test
    void showsNodesOwnershipAndStorage() {
        assertThat(remote.query("SELECT node_id, state FROM wharf_nodes ORDER BY 1"))
                .containsExactly("etl-0|up", "ingest-0|up");
        assertThat(remote.queryValue(
                        "SELECT owner_node, epoch FROM wharf_databases WHERE database_name = current_database()"))
                .isEqualTo("ingest-0|1");
        local.execute("UPDATE accounts SET balance = 0 WHERE id = 1");
        assertThat(remote.queryValue("SELECT table_name, live_rows, deleted_rows, file_count FROM wharf_table_storage"))
                .isEqualTo("accounts|2|1|0");
    }

    @Test
    void showsEachOwnerOfTheDatabase() {
        local.execute("ALTER DATABASE " + databaseName + " SET owner_group = 'etl'");

        await().untilAsserted(() -> assertThat(
                        local.query(
                                "SELECT epoch, owner_group, owner_node, first_version, takeover_time <= now() FROM wharf_ownership_history"))
                .containsExactly("1|ingest|ingest-0|1|true", "2|etl|etl-0|4|true"));
    }

    @Test
    void showsAndCancelsRunningStatementOnlyForPermittedUsers() throws Exception {
        local.execute("CREATE USER observer");
        TestSession observer = openSession(0, "observer");
        TestSession sleeper = openSession(0);
        String selectActivity = "SELECT state, query FROM pg_stat_activity WHERE pid = " + sleeper.processId;
        String cancel = "SELECT pg_cancel_backend(%d)".formatted(sleeper.processId);
        runConcurrently(2, threadIndex -> {
            if (threadIndex == 0) {
                sleeper.expectError("SELECT pg_sleep(30)", "57014");
                return;
            }
            await().until(() -> local.queryValue(selectActivity).equals("active|SELECT pg_sleep(30)"));
            assertThat(observer.queryValue(selectActivity)).isEqualTo("null|<insufficient privilege>");
            observer.expectError(cancel, "42501");
            assertThat(local.queryValue(cancel)).isEqualTo("true");
        });
        assertThat(local.queryValue(selectActivity)).isEqualTo("idle|null");
    }

    @Test
    void historyKeepsFailedStatementsAndHidesThoseOfOtherUsers() {
        local.execute("CREATE USER auditor");
        local.execute("UPDATE accounts SET balance = 7");
        local.expectError("SELECT 1 / (id - id) FROM accounts", "22012");
        String selectHistory = """
        SELECT query, changed_rows, failed FROM wharf_statement_history
        WHERE datname = current_database() AND query ~ '^(UPDATE|SELECT 1)' ORDER BY query_start""";
        assertThat(local.query(selectHistory))
                .containsExactly(
                        "UPDATE accounts SET balance = 7|2|false", "SELECT 1 / (id - id) FROM accounts|0|true");
        assertThat(openSession(0, "auditor").query(selectHistory)).isEmpty();
        for (int index = 0; index < 1100; index++) {
            local.query("SELECT 2");
        }
        assertThat(local.query(selectHistory)).contains("SELECT 1 / (id - id) FROM accounts|0|true");
    }

    @Test
    void showsCommitsAndPinsOnlyToSuperusers() {
        local.execute("CREATE USER visitor");
        remote.execute("DELETE FROM accounts");
        assertThat(
                        remote.queryValue(
                                "SELECT transaction_count, written_tables[1], schema_change_count FROM wharf_commits ORDER BY version DESC LIMIT 1"))
                .isEqualTo("1|public.accounts|0");
        assertThat(remote.query("SELECT epoch FROM wharf_commits WHERE is_takeover"))
                .containsExactly("1");
        assertThat(remote.query("SELECT node_id FROM wharf_pins WHERE database_name = current_database() ORDER BY 1"))
                .containsExactly("etl-0", "ingest-0");
        TestSession visitor = openSession(0, "visitor");
        visitor.expectError("TABLE wharf_commits", "42501");
        visitor.expectError("TABLE wharf_pins", "42501");
    }

    @Test
    void privilegeFunctionsFollowNestedMemberships() {
        local.execute("CREATE ROLE readers");
        local.execute("CREATE ROLE team");
        local.execute("CREATE USER member");
        local.execute("GRANT readers TO team");
        local.execute("GRANT team TO member");
        local.execute("GRANT SELECT ON accounts TO readers");
        TestSession member = openSession(0, "member");
        assertThat(member.queryValue("""
        SELECT has_table_privilege('accounts', 'select'), has_table_privilege('accounts', 'INSERT'),
               has_table_privilege('accounts', 'insert, select'), has_table_privilege('admin', 'accounts', 'DELETE'),
               has_table_privilege('pg_class', 'SELECT')""")).isEqualTo("true|false|true|true|true");
        assertThat(member.queryValue("""
        SELECT has_schema_privilege(oid, 'USAGE'), has_schema_privilege(nspname, 'CREATE'),
               has_database_privilege(current_database(), 'temp')
        FROM pg_namespace WHERE nspname = 'public'""")).isEqualTo("true|false|true");
        assertThat(
                        member.query(
                                "SELECT grantee, privilege_type FROM information_schema.role_table_grants WHERE grantee <> grantor"))
                .containsExactly("readers|SELECT");
        assertThat(
                        member.queryValue(
                                "SELECT pg_has_role('readers', 'USAGE'), pg_has_role('team', 'member', 'MEMBER'), pg_has_role('pg_read_all_stats', 'USAGE')"))
                .isEqualTo("true|false|false");
        member.expectError("SELECT has_table_privilege('nobody', 'accounts', 'SELECT')", "42704");
    }

    @Test
    void refusesMalformedTransactionId() {
        local.expectError("SELECT wharf_transaction_status('not an id')", "22P02");
    }
}
