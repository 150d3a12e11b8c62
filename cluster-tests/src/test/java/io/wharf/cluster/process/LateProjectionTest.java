package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateProjectionTest {
    @Test
    @KnownIssue(failurePattern = "division by zero")
    void ignoresErrorOfRemovedRowAfterOtherRows(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", """
                    SET enable_local_executor = off;
                    CREATE TABLE ratios AS SELECT ratio
                    FROM (SELECT n % 2 AS parity, 1 / (5000000 - n) AS ratio FROM generate_series(1, 5000000) n) s
                    JOIN (VALUES (1), (-1)) v(parity) USING (parity)""");
            assertThat(cluster.queryLong("ingest-0", "SELECT count(*) FROM ratios"))
                    .isEqualTo(2_500_000);
        }
    }
}
