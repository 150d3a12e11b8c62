package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaChange;
import io.wharf.table.write.Workspace;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DroppedTemporarySchemaTest extends EngineTestBase {
    @Test
    void aSessionEndsInsteadOfUsingThePermanentTableOfTheSameName() {
        local.execute("CREATE TABLE orders AS SELECT 7 AS id");
        TestSession session = openSession(0);
        session.execute("CREATE TEMPORARY TABLE orders (id int)");

        // The owner commits the same once the session's node has been out of the cluster for too long.
        Database database = cluster.openDatabase(local.queryValue("SELECT current_database()"));
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            RelationDefinition table = pin.getState().getCatalog().getRelations().stream()
                    .filter(relation -> relation.schemaName().startsWith("pg_temp"))
                    .findFirst()
                    .orElseThrow();
            database.commitTransaction(
                    Workspace.begin(pin.getState())
                            .applySchemaChanges(List.of(
                                    new SchemaChange.DropRelation(table.id()),
                                    new SchemaChange.DropSchema(table.schemaName()))),
                    Workspace::rebase);
        }

        session.expectError("DELETE FROM orders", "57P01");
        assertThat(local.query("TABLE orders")).containsExactly("7");
    }

    @Test
    void aSessionContinuesAfterItHasDroppedItsTemporaryTables() {
        local.execute("CREATE ROLE temporary_owner LOGIN");
        try (TestSession session = new TestSession(
                cluster.getEngine(0), "temporary_owner", local.queryValue("SELECT current_database()"), Map.of())) {
            session.execute("BEGIN; CREATE TEMPORARY TABLE staging (id int); ROLLBACK");
            for (String sql : List.of("DROP TABLE staging", "DISCARD ALL")) {
                session.execute("CREATE TEMPORARY TABLE staging (id int)");
                session.execute(sql);
                session.expectError("TABLE staging", "42P01");
            }
            session.execute("CREATE TEMPORARY TABLE staging (id int)");
            session.execute("DROP OWNED BY temporary_owner");
            assertThat(session.queryValue("SELECT 1")).isEqualTo("1");
        }
    }
}
