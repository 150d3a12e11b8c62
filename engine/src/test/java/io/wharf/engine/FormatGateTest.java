package io.wharf.engine;

import io.wharf.common.ClusterFormat;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteLimits;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FormatGateTest {
    @Test
    void refusesAProjectionUntilTheUpgradeIsFinalized(@TempDir Path directory) {
        try (TestCluster cluster = new TestCluster(
                directory,
                WriteLimits.createDefault(),
                SessionMemory.Limits.createDefault(),
                null,
                true,
                ClusterFormat.PREVIOUS_VERSION)) {
            cluster.createDatabase("old");
            try (TestSession session = new TestSession(cluster.getEngine(0), TestCluster.ADMIN_NAME, "old", Map.of())) {
                session.execute("CREATE TABLE parcels (created_at timestamptz, weight int)");
                String sql = "CREATE INDEX ON parcels USING projection (created_at) INCLUDE (weight)";
                session.expectError(sql, "55000");

                cluster.getCatalog()
                        .updateTopology(topology -> topology.withFormatVersion(ClusterFormat.LATEST_VERSION));
                session.execute(sql);
            }
        }
    }
}
