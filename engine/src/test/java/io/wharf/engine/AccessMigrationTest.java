package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaChange;
import io.wharf.table.write.Workspace;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccessMigrationTest extends AccessTestBase {
    @Test
    void movesListsToLogAndKeepsLaterChangesWhenRepeated() {
        local.execute(expandNames("GRANT SELECT ON accounts TO :first"));
        first.execute("CREATE SCHEMA fin; CREATE TABLE fin.ledger (id int)");
        String selectPrivileges = "SELECT * FROM wharf_privileges WHERE object_type IN ('table', 'schema')";
        List<String> expectedPrivileges = local.query(selectPrivileges);
        Map<String, AccessList> policyLists = removeListsFromLog();
        first.expectError("TABLE accounts", "42501");
        storeInPolicy(policyLists);
        assertThat(first.query("TABLE accounts"))
                .as("rows before the migration")
                .hasSize(2);
        runMigration(policyLists);
        assertThat(local.query(selectPrivileges)).containsExactlyInAnyOrderElementsOf(expectedPrivileges);

        // A crash after the commit leaves the lists in the policy.
        storeInPolicy(policyLists);
        local.execute(expandNames("REVOKE SELECT ON accounts FROM :first; DROP SCHEMA fin CASCADE"));
        second.execute("CREATE SCHEMA fin");
        first.expectError("TABLE accounts", "42501");
        runMigration(policyLists);
        first.expectError("TABLE accounts", "42501");
        first.expectError("DROP SCHEMA fin", "42501");
    }

    @Test
    void migratedGrantCoversNoColumnDroppedBeforeMigration() {
        local.execute("ALTER TABLE accounts ADD note text; GRANT SELECT ON accounts TO PUBLIC");
        String source = "accounts FOR VERSION AS OF " + local.queryValue("SELECT current_version FROM wharf_history");
        local.execute(expandNames("ALTER TABLE accounts DROP balance; GRANT SELECT ON accounts TO :first, PUBLIC"));
        Map<String, AccessList> policyLists = removeListsFromLog();
        storeInPolicy(policyLists);
        assertThat(first.query("SELECT id FROM " + source)).hasSize(2);
        first.expectError("SELECT balance FROM " + source, "42501");

        runMigration(policyLists);
        local.execute("ALTER TABLE accounts DROP note");
        assertThat(first.query("SELECT id, note FROM " + source)).hasSize(2);
        first.expectError("SELECT balance FROM " + source, "42501");
        second.expectError("SELECT balance FROM " + source, "42501");
    }

    /** Returns the removed lists by their keys in the policy. */
    private Map<String, AccessList> removeListsFromLog() {
        Database database = cluster.openDatabase(databaseName);
        Map<String, AccessList> policyLists = new HashMap<>();
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            List<SchemaChange> changes = new ArrayList<>();
            pin.getState().getCatalog().getAccessLists().forEach((key, list) -> {
                changes.add(new SchemaChange.ReplaceAccessList(key, list, null));
                String suffix = key instanceof AccessKey.Schema(String name)
                        ? "/schema/" + name
                        : "/relation/" + ((AccessKey.Relation) key).relationId();
                policyLists.put(
                        "database/" + database.getId() + suffix,
                        new AccessList(list.owner(), list.privilegesByGrantee()));
            });
            database.commitTransaction(Workspace.begin(pin.getState()).applySchemaChanges(changes), Workspace::rebase);
        }
        return policyLists;
    }

    private void storeInPolicy(Map<String, AccessList> policyLists) {
        policyLists.forEach(
                (key, list) -> cluster.getCatalog().updateAccessPolicy(policy -> policy.putAccessList(key, list)));
    }

    /** Logs in on both nodes, which then migrate concurrently. */
    private void runMigration(Map<String, AccessList> policyLists) {
        for (int nodeIndex = 0; nodeIndex < 2; nodeIndex++) {
            assertThat(cluster.getEngine(nodeIndex).findVerifier(TestCluster.ADMIN_NAME))
                    .isPresent();
            openSession(nodeIndex);
        }
        await().until(() -> policyLists.keySet().stream()
                .noneMatch(cluster.getCatalog().readAccessPolicy().accessLists()::containsKey));
    }
}
