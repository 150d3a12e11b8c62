package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.data.ViewStates;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import io.wharf.table.state.DatabaseState;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormatGateTest {
    @Test
    void storesNoNewFormatUntilTheUpgradeIsFinalized(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                ClusterFormat.PREVIOUS_VERSION)) {
            cluster.createDatabase("old");
            try (TestSession session = new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "old", Map.of())) {
                session.execute("CREATE ROLE readers; CREATE ROLE member; GRANT readers TO member");
                assertThat(cluster.getCatalog().readAccessPolicy().roles().values())
                        .allMatch(role -> role.membershipMicros().isEmpty());
                session.execute("CREATE TABLE parcels (created_at timestamptz, weight int)");
                String sql = "CREATE INDEX ON parcels USING projection (created_at) INCLUDE (weight)";
                session.expectError(sql, "55000");
                session.expectError("CREATE STREAM changes ON TABLE parcels", "55000");
                session.expectError(
                        "ALTER TABLE parcels SET (retention_column = created_at, retention_period = '1 day')", "55000");

                session.execute("CREATE MATERIALIZED VIEW total AS SELECT sum(weight) FROM parcels");
                String refresh = "INSERT INTO parcels VALUES (now(), 1); COMMIT; REFRESH MATERIALIZED VIEW total";
                session.execute(refresh);
                session.expectError(
                        "ALTER MATERIALIZED VIEW total SET (target_lag = '1 hour', compute_group = etl)", "55000");
                DatabaseState state = cluster.openDatabase("old").peekState();
                assertThat(state.getPositions().asMap()).isEmpty();
                assertThat(state.getCatalog().getRelations()).noneMatch(ViewStates::isStateTable);

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                session.execute(sql);
                for (String expectedRow : List.of("2|full", "3|incremental")) {
                    session.execute(refresh);
                    assertThat(session.query("SELECT sum, refresh_mode FROM total, wharf_materialized_views"))
                            .containsExactly(expectedRow);
                }
            }
        }
    }
}
