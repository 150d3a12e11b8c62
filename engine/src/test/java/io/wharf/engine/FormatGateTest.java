package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.ClusterFormat;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import java.nio.file.Path;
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

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                session.execute(sql);
            }
        }
    }
}
