package io.wharf.cluster.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.cluster.harness.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** It has its own cluster, because the query can exhaust a worker's memory. */
class LongJsonArrayJoinTest {
    private static final String QUERY = """
            SELECT count(*) FROM lists, json_array_elements_text(list) item JOIN codes ON code = item::int
            WHERE json_typeof(list) = 'array'""";

    @Test
    @KnownIssue(failurePattern = "allocate|memory")
    void joinsTheElementsAfterAComma(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start(directory, "ingest")) {
            cluster.executeSql("ingest-0", """
                    CREATE TABLE codes AS SELECT generate_series(1, 30000) AS code;
                    CREATE TABLE lists AS SELECT json_agg(code) AS list FROM codes""");

            assertThat(cluster.queryLong("ingest-0", QUERY)).isEqualTo(30_000);
        }
    }
}
