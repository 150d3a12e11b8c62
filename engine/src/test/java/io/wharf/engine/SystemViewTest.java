package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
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
    void newSessionSeesPreferredGroupThatAnotherNodeHasJustStored() {
        for (String groupName : List.of("science", "dev", "ingest")) {
            cluster.getCatalog()
                    .updateTopology(topology -> topology.updateDatabases(
                            record -> record.name().equals(databaseName),
                            record -> record.withPreferredGroup(groupName)));
            assertThat(
                            openSession(1)
                                    .queryValue(
                                            "SELECT preferred_group FROM wharf_databases WHERE database_name = current_database()"))
                    .isEqualTo(groupName);
        }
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
    void showsSessionsOfOtherNodesWithTheirLockWaits() throws Exception {
        local.execute("CREATE USER analyst");
        TestSession analyst = openSession(1, "analyst");
        TestSession ownSession = openSession(0, "analyst");
        TestSession waiter = openSession(0);
        String selectActivity =
                "SELECT node_id, group_name, state, wait_event_type, wait_event, query FROM pg_stat_activity WHERE pid = ";
        local.execute("BEGIN; LOCK TABLE accounts");
        runConcurrently(2, threadIndex -> {
            if (threadIndex == 0) {
                waiter.execute("BEGIN; LOCK TABLE accounts");
                return;
            }
            try {
                await().untilAsserted(() -> assertThat(remote.queryValue(selectActivity + waiter.processId))
                        .isEqualToIgnoringCase("ingest-0|ingest|active|Lock|relation|LOCK TABLE accounts"));
            } finally {
                local.execute("COMMIT");
            }
        });
        assertThat(remote.queryValue(selectActivity + waiter.processId))
                .isEqualTo("ingest-0|ingest|idle in transaction|null|null|null");
        assertThat(analyst.query(selectActivity + waiter.processId)).isEmpty();
        assertThat(analyst.query(selectActivity + ownSession.processId)).hasSize(1);
    }

    @Test
    void cancelsSessionsOfOtherNodesOnlyWithPermission() throws Exception {
        local.execute("CREATE USER runner");
        local.execute("CREATE USER bystander");
        TestSession sleeper = openSession(0, "runner");
        TestSession bystander = openSession(1, "bystander");
        TestSession sameUser = openSession(1, "runner");
        String selectState = "SELECT state FROM pg_stat_activity WHERE pid = " + sleeper.processId;
        String cancel = "SELECT pg_cancel_backend(%d)".formatted(sleeper.processId);
        String terminate = "SELECT pg_terminate_backend(%d)".formatted(sleeper.processId);
        for (Runnable signal : List.<Runnable>of(
                () -> assertThat(sameUser.queryValue(cancel)).isEqualTo("true"),
                () -> cluster.getEngine(1).cancelStatement(sleeper.processId, TestSession.SECRET_KEY),
                () -> assertThat(remote.queryValue(terminate)).isEqualTo("true"))) {
            assertThat(sleeper.disconnected).isFalse();
            runConcurrently(2, threadIndex -> {
                if (threadIndex == 0) {
                    sleeper.expectError("SELECT pg_sleep(30)", "57014");
                    return;
                }
                await().until(() -> local.queryValue(selectState).equals("active"));
                cluster.getEngine(1).cancelStatement(sleeper.processId, TestSession.SECRET_KEY + 1);
                bystander.expectError(cancel, "42501");
                bystander.expectError(terminate, "42501");
                assertThat(local.queryValue(selectState)).isEqualTo("active");
                signal.run();
            });
        }
        assertThat(sleeper.disconnected).isTrue();
        assertThat(remote.queryValue(
                        "SELECT pg_cancel_backend(%d), pg_cancel_backend(0), pg_cancel_backend(-1), pg_cancel_backend(2147483647)"
                                .formatted(cluster.getEngine(0).allocateProcessId())))
                .isEqualTo("false|false|false|false");
        local.execute("GRANT admin TO bystander");
        openSession(0, "bystander").expectError("SELECT pg_cancel_backend(%d)".formatted(remote.processId), "42501");
    }

    @Test
    void processIdsOfNodesStayDisjointAfterWraparound() {
        List<IntSummaryStatistics> ranges = Stream.of(0, 1)
                .map(nodeIndex -> IntStream.generate(cluster.getEngine(nodeIndex)::allocateProcessId)
                        .limit(300_000)
                        .summaryStatistics())
                .toList();
        assertThat(ranges.getFirst().getMin()).isPositive();
        assertThat(ranges.getFirst().getMax()).isLessThan(ranges.getLast().getMin());
        assertThat(IntStream.generate(cluster.getEngine(0)::allocateProcessId)
                        .limit(300_000)
                        .filter(id -> id == local.processId))
                .isEmpty();
    }

    @Test
    void showsARoleOnlyWhatConcernsIt() {
        String otherDatabaseName = "other_" + databaseName;
        cluster.createDatabase(otherDatabaseName);
        cluster.getEngine(0)
                .supplySystemTable(
                        "wharf_node_usage", () -> List.of(Map.of("node_id", "ingest-0"), Map.of("node_id", "etl-0")));
        Stream.of(
                        "CREATE USER tenant",
                        "CREATE USER neighbor",
                        "GRANT SELECT ON accounts TO neighbor",
                        "GRANT INSERT ON accounts TO tenant",
                        "REVOKE ALL ON DATABASE " + otherDatabaseName + " FROM PUBLIC")
                .forEach(local::execute);
        TestSession tenant = openSession(0, "tenant");
        tenant.execute("CREATE TEMPORARY TABLE scratch (id int)");
        assertThat(tenant.query("SELECT table_name FROM wharf_table_storage")).containsExactly("scratch");
        assertThat(openSession(0, "neighbor").query("SELECT table_name FROM wharf_table_storage"))
                .containsExactly("accounts");
        assertThat(tenant.query("SELECT database_name FROM wharf_databases"))
                .contains(databaseName)
                .doesNotContain(otherDatabaseName);

        String selectGrantees =
                "SELECT DISTINCT grantee FROM wharf_privileges WHERE object_name = 'accounts' ORDER BY 1";
        assertThat(tenant.query(selectGrantees)).containsExactly("tenant");
        assertThat(local.query(selectGrantees)).containsExactly("admin", "neighbor", "tenant");
        assertThat(tenant.queryValue("SELECT has_table_privilege('neighbor', 'accounts', 'SELECT')"))
                .isEqualTo("true");
        for (String sql : List.of(
                "TABLE wharf_effective_privileges",
                "COPY pg_catalog.wharf_all_privileges TO STDOUT",
                "CREATE TEMPORARY VIEW grants AS TABLE wharf_all_privileges",
                "SELECT pg_get_expr((SELECT max(grantee::text) FROM wharf_all_privileges), 0)")) {
            tenant.expectError(sql, "42P01");
        }

        String selectGroups = "SELECT group_name FROM wharf_group_usage ORDER BY 1";
        assertThat(tenant.query(selectGroups)).containsExactly("ingest");
        local.execute("GRANT USAGE ON COMPUTE GROUP etl TO tenant");
        assertThat(tenant.query(selectGroups)).containsExactly("etl", "ingest");
        local.execute("REVOKE USAGE ON COMPUTE GROUP etl FROM PUBLIC");
        List<String> nodeIds = openSession(0, "neighbor").query("SELECT node_id FROM wharf_nodes");
        local.execute("GRANT USAGE ON COMPUTE GROUP etl TO PUBLIC");
        assertThat(nodeIds).containsExactly("ingest-0");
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
    void computesTheSizeOfAnyDatabaseByNameOrOid() {
        String emptyName = "empty_" + databaseName;
        cluster.createDatabase(emptyName);
        assertThat(remote.queryValue("SELECT pg_database_size('%s')".formatted(emptyName)))
                .isEqualTo("0");
        assertThat(remote.queryValue(
                        "SELECT pg_database_size(oid) FROM pg_database WHERE datname = current_database()"))
                .isEqualTo(remote.queryValue("SELECT pg_table_size('accounts')"))
                .isNotEqualTo("0");
        remote.expectError("SELECT pg_database_size('missing')", "3D000");
        local.execute("CREATE USER outsider");
        local.execute("REVOKE ALL ON DATABASE " + emptyName + " FROM PUBLIC");
        TestSession outsider = openSession(0, "outsider");
        outsider.expectError("SELECT pg_database_size('%s')".formatted(emptyName), "42501");
        assertThat(
                        outsider.query(
                                "SELECT datname, CASE WHEN has_database_privilege(datname, 'CONNECT') THEN pg_database_size(datname) > 0 END FROM pg_database"))
                .contains(emptyName + "|null", databaseName + "|true");
    }

    @Test
    void refusesMalformedTransactionId() {
        local.expectError("SELECT wharf_transaction_status('not an id')", "22P02");
    }
}
