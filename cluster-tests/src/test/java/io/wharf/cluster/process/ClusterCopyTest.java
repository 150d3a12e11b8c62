package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCopyTest {
    @Test
    void copyAndOriginalChangeIndependently(@TempDir Path directory, @TempDir Path copyDirectory) throws Exception {
        try (TestCluster original = TestCluster.start(directory, "ingest", "etl")) {
            original.executeSql("etl-0", "CREATE TABLE t AS SELECT 1 AS id");

            // The copy lacks the owner, so that its topology still names the original's.
            try (TestCluster copy = original.startCopy(copyDirectory, "ingest-0")) {
                copy.executeSql("etl-0", "DROP TABLE t");
                original.executeSql("etl-0", "INSERT INTO t VALUES (2)");
                copy.executeSql("etl-0", "CREATE TABLE t AS SELECT 10 AS id");

                assertThat(original.queryLong("ingest-0", "SELECT sum(id) FROM t"))
                        .isEqualTo(3);
                assertThat(copy.queryLong("etl-0", "SELECT sum(id) FROM t")).isEqualTo(10);
            }
        }
    }
}
