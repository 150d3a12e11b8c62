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
    void refusesMalformedTransactionId() {
        local.expectError("SELECT wharf_transaction_status('not an id')", "22P02");
    }
}
