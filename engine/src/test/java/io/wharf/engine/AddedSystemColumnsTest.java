package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** StoredDefinitionTest in the sql module has the texts of the previous release. */
class AddedSystemColumnsTest extends AccessTestBase {
    @Test
    void newDefinitionsSeeAddedColumns() {
        String query = "SELECT *, 7 AS seven FROM pg_stat_activity WHERE pid = pg_backend_pid()";
        local.execute("CREATE VIEW plain AS %s; CREATE MATERIALIZED VIEW stored AS %1$s".formatted(query));
        local.execute("REFRESH MATERIALIZED VIEW stored");
        local.execute("CREATE VIEW copied AS " + local.queryValue("SELECT pg_get_viewdef('plain'::regclass)"));
        for (String name : new String[] {"plain", "stored", "copied"}) {
            assertThat(local.query(
                            "SELECT seven FROM %s WHERE node_id = current_setting('compute_node')".formatted(name)))
                    .containsExactly("7");
        }
        local.execute("""
                GRANT SELECT ON accounts TO PUBLIC; ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
                CREATE POLICY p ON accounts USING (accounts.id = 1 AND EXISTS (SELECT FROM pg_stat_activity WHERE node_id <> ''));
                CREATE TABLE copy CLONE accounts; GRANT SELECT ON copy TO PUBLIC""");
        assertThat(first.query("SELECT id FROM accounts UNION ALL SELECT id FROM copy"))
                .containsExactly("1", "1");
        assertThat(local.query("SELECT qual FROM pg_policies")).hasSize(2);
    }
}
